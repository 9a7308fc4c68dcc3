"""How the server and the client treat each operation of the API. Its handler has the roles and types."""

import re
from typing import Literal, NamedTuple

# Its value is a ticket from POST /v1/tickets, a period, and the number of the attempt.
TICKET_HEADER = "Guildhall-Ticket"
# Extends both the deadline and the timeout of a bulk request, because the server tokenizes an upload first.
UPLOAD_SECONDS_PER_BYTE = 3e-6


class Traits(NamedTuple):
    # A bulk request transfers a model or a dataset, or runs many ledger operations. It has a long deadline
    # and a lower rate. Edits are a kind of their own, so that a member's other requests never delay its veto.
    # None is an ordinary read or write.
    kind: Literal["bulk", "edit"] | None = None
    # What a write replaces. Writes with the same subject can undo each other, so the server orders them by
    # their tickets. The fields are path parameters.
    subject: str | None = None
    # A delayed copy fails on its base_version or current_serial, so the ticket is optional.
    is_conditional: bool = False
    # `guildhall profile apply` sends this request. A member's nodes keep training after its token has
    # expired, so that token can still submit a veto.
    serves_veto: bool = False
    # A model change also replaces the subject.
    is_set_by_model_change: bool = False
    # A repetition of a successful request is refused, and only the first response has its result.
    is_single_use: bool = False

    @property
    def requires_ticket(self) -> bool:
        return self.subject is not None and not self.is_conditional


# Every other operation has the defaults.
TRAITS_BY_OPERATION = {
    "GET /v1/certificates": Traits("bulk"),
    "GET /v1/cooperative": Traits(serves_veto=True),
    "GET /v1/export": Traits("bulk"),
    "GET /v1/held-out-set": Traits("bulk"),
    "PUT /v1/held-out-set": Traits("bulk", subject="held-out-set", is_set_by_model_change=True),
    "GET /v1/history": Traits("bulk"),
    "GET /v1/identity": Traits(serves_veto=True),
    "DELETE /v1/members/{member_id}": Traits(subject="membership/{member_id}"),
    "PUT /v1/members/{member_id}": Traits(subject="membership/{member_id}"),
    "GET /v1/members/{member_id}/explanation": Traits("bulk"),
    "DELETE /v1/members/{member_id}/nodes/{node_id}/certificates": Traits(
        subject="node/{member_id}/{node_id}"
    ),
    "POST /v1/members/{member_id}/nodes/{node_id}/certificates": Traits(
        subject="renewal/{member_id}/{node_id}", is_conditional=True
    ),
    "POST /v1/members/{member_id}/nodes/{node_id}/enrollment": Traits(
        "bulk", subject="node/{member_id}/{node_id}", is_single_use=True
    ),
    "GET /v1/members/{member_id}/profile": Traits(serves_veto=True),
    "PUT /v1/members/{member_id}/profile": Traits(
        "edit", subject="profile/{member_id}", is_conditional=True, serves_veto=True
    ),
    "PUT /v1/members/{member_id}/sample-limit": Traits(subject="sample-limit/{member_id}"),
    "GET /v1/members/{member_id}/signing-context": Traits("edit", serves_veto=True),
    "GET /v1/members/{member_id}/steps/{step}/inputs": Traits("bulk"),
    "DELETE /v1/members/{member_id}/trial": Traits(subject="trial/{member_id}"),
    "GET /v1/members/{member_id}/trial": Traits("bulk"),
    "PUT /v1/members/{member_id}/trial": Traits(subject="trial/{member_id}"),
    "DELETE /v1/members/{member_id}/webhook": Traits(subject="webhook/{member_id}"),
    "PUT /v1/members/{member_id}/webhook": Traits(subject="webhook/{member_id}"),
    "GET /v1/models/{version}/optimizer-state": Traits("bulk"),
    "GET /v1/models/{version}/weights": Traits("bulk"),
    "PUT /v1/months/{month}/adjustments/{member_id}": Traits(subject="adjustment/{month}/{member_id}"),
    "GET /v1/months/{month}/breakdowns/{member_id}": Traits("bulk"),
    "POST /v1/months/{month}/end": Traits("bulk"),
    "PUT /v1/months/{month}/payments": Traits("bulk"),
    "POST /v1/months/{month}/settlement": Traits("bulk"),
    "GET /v1/months/{month}/settlement/preview": Traits("bulk"),
    "PUT /v1/pay-rules": Traits(subject="pay-rules"),
    "POST /v1/probe-examples": Traits("bulk"),
    "GET /v1/probe-format": Traits("bulk"),
    "GET /v1/quality": Traits("bulk"),
    "POST /v1/restore/reconciliation": Traits("bulk"),
    "POST /v1/restore/review": Traits("bulk"),
    "POST /v1/signed-checkpoints": Traits("bulk"),
    "GET /v1/skills": Traits(serves_veto=True),
    "PUT /v1/skills/{name}": Traits("bulk"),
    "GET /v1/skills/{name}/probe": Traits("bulk"),
    "GET /v1/standings": Traits("bulk"),
    "GET /v1/status": Traits(serves_veto=True),
    "POST /v1/tickets": Traits(serves_veto=True),
    "PUT /v1/training/pause": Traits(subject="pause"),
    "PUT /v1/training/policy": Traits(subject="policy"),
    "PUT /v1/training/retention": Traits(subject="retention"),
    "GET /v1/validation-set": Traits("bulk"),
    "PUT /v1/validation-set": Traits("bulk", subject="validation-set", is_set_by_model_change=True),
    "GET /v1/validation-set/sensitivity": Traits("bulk"),
}
# One group for each operation.
_PATTERN = re.compile(re.sub(r"\{\w+\}", "[^/]+", "|".join(f"({name})" for name in TRAITS_BY_OPERATION)))
_TRAITS_BY_GROUP = dict(enumerate(TRAITS_BY_OPERATION.values(), 1))


def get_traits(method: str, path: str) -> Traits:
    """path is either a request's path without its query, or an operation's path template."""
    match = _PATTERN.fullmatch(f"{method} {path}")
    return _TRAITS_BY_GROUP[match.lastindex] if match and match.lastindex else Traits()
