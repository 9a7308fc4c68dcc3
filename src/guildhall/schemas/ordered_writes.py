"""The writes that replace an earlier decision, and that the server therefore orders by their tickets."""

import re

# Its value is a ticket from POST /v1/tickets, a period, and the number of the attempt.
TICKET_HEADER = "Guildhall-Ticket"

# Writes with the same subject can undo each other. The fields are path parameters.
SUBJECTS_BY_OPERATION = {
    "PUT /v1/held-out-set": "held-out-set",
    "PUT /v1/members/{member_id}": "membership/{member_id}",
    "DELETE /v1/members/{member_id}": "membership/{member_id}",
    "POST /v1/members/{member_id}/nodes/{node_id}/certificates": "renewal/{member_id}/{node_id}",
    "DELETE /v1/members/{member_id}/nodes/{node_id}/certificates": "node/{member_id}/{node_id}",
    "POST /v1/members/{member_id}/nodes/{node_id}/enrollment": "node/{member_id}/{node_id}",
    "PUT /v1/members/{member_id}/profile": "profile/{member_id}",
    "PUT /v1/members/{member_id}/sample-limit": "sample-limit/{member_id}",
    "PUT /v1/months/{month}/adjustments/{member_id}": "adjustment/{month}/{member_id}",
    "PUT /v1/pay-rules": "pay-rules",
    "PUT /v1/training/pause": "pause",
    "PUT /v1/training/policy": "policy",
    "PUT /v1/training/retention": "retention",
    "PUT /v1/validation-set": "validation-set",
}
# A delayed copy fails on its base_version or current_serial, so the ticket of these is optional.
_CONDITIONAL_OPERATIONS = (
    "PUT /v1/members/{member_id}/profile",
    "POST /v1/members/{member_id}/nodes/{node_id}/certificates",
)
_ORDERED_PATTERN = re.compile(re.sub(r"\{\w+\}", "[^/]+", "|".join(SUBJECTS_BY_OPERATION)))


def is_ordered_write(method: str, path: str) -> bool:
    """path is either a request's path without its query, or an operation's path template."""
    return _ORDERED_PATTERN.fullmatch(f"{method} {path}") is not None


def requires_ticket(method: str, path_template: str) -> bool:
    operation = f"{method} {path_template}"
    return operation in SUBJECTS_BY_OPERATION and operation not in _CONDITIONAL_OPERATIONS
