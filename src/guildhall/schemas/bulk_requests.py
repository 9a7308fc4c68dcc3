"""The requests that have a long deadline and a lower rate on the server, and a long client timeout."""

import re

BULK_OPERATIONS = (
    "GET /v1/certificates",
    "GET /v1/export",
    "GET /v1/held-out-set",
    "PUT /v1/held-out-set",
    "GET /v1/history",
    "GET /v1/members/{member_id}/explanation",
    "POST /v1/members/{member_id}/nodes/{node_id}/enrollment",
    "GET /v1/members/{member_id}/steps/{step}/inputs",
    "GET /v1/models/{version}/optimizer-state",
    "GET /v1/models/{version}/weights",
    "GET /v1/months/{month}/breakdowns/{member_id}",
    "POST /v1/months/{month}/end",
    "POST /v1/months/{month}/settlement",
    "GET /v1/months/{month}/settlement/preview",
    "POST /v1/restore/reconciliation",
    "POST /v1/restore/review",
    "POST /v1/signed-checkpoints",
    "PUT /v1/skills/{name}",
    "GET /v1/skills/{name}/probe",
    "GET /v1/standings",
    "GET /v1/validation-set",
    "PUT /v1/validation-set",
    "GET /v1/validation-set/sensitivity",
)
# Extends both the deadline and the timeout, because the server tokenizes an upload before it answers.
UPLOAD_SECONDS_PER_BYTE = 3e-6
_BULK_PATTERN = re.compile(re.sub(r"\{\w+\}", "[^/]+", "|".join(BULK_OPERATIONS)))


def is_bulk_request(method: str, path: str) -> bool:
    """path is either a request's path without its query, or an operation's path template."""
    return _BULK_PATTERN.fullmatch(f"{method} {path}") is not None
