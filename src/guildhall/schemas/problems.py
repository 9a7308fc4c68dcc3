"""The HTTP form of errors (RFC 9457), shared by the API server and its client."""

from msgspec import Struct

from guildhall import errors

# Answers 200, or a problem if the server cannot read the ledger.
HEALTH_PATH = "/healthz"
PROBLEM_MEDIA_TYPE = "application/problem+json"
# A download that fails after its status was sent sends this and a Problem before it closes the connection.
STREAM_PROBLEM_PREFIX = b"\nGuildhall-Problem: "
# The message of the only AuthenticationError that can end without another token.
SUSPENDED_TOKEN_MESSAGE = (
    "the token is suspended, because the ledger was restored from a backup; the operator must "
    "review it, beginning with `guildhall restore token`"
)


class AuthenticationError(errors.PermissionDeniedError):
    """The bearer token is missing, unknown or revoked."""


class BodyTooLargeError(errors.InvalidInputError):
    """The request body exceeds the endpoint's limit."""


class SupersededError(errors.ConflictError):
    """A write with a later ticket prevails over this request, including any earlier attempt of it."""


class MissingTicketError(errors.InvalidInputError):
    """The write has no precondition of its own, so it needs the header Guildhall-Ticket."""


ERROR_TYPES_BY_STATUS: dict[int, type[errors.GuildhallError]] = {
    401: AuthenticationError,
    403: errors.PermissionDeniedError,
    404: errors.NotFoundError,
    409: errors.ConflictError,
    410: errors.ExpiredError,
    412: SupersededError,
    413: BodyTooLargeError,
    422: errors.InvalidInputError,
    428: MissingTicketError,
    429: errors.RateLimitError,
    503: errors.UnavailableError,
}
_STATUSES_BY_ERROR_TYPE = {error_type: status for status, error_type in ERROR_TYPES_BY_STATUS.items()}


class Problem(Struct, frozen=True, kw_only=True):
    """The body of every error response."""

    type: str = "about:blank"
    title: str
    status: int
    detail: str


def get_http_status(error: Exception) -> int:
    statuses = (_STATUSES_BY_ERROR_TYPE.get(error_type) for error_type in type(error).__mro__)
    return next(filter(None, statuses), 500)
