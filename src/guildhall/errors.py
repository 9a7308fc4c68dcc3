"""Exceptions that cross process boundaries and reach users as messages."""


class GuildhallError(Exception):
    """Base class. The message is complete without a traceback."""


class InvalidInputError(GuildhallError):
    """A request, file or setting is malformed or exceeds a limit."""


class PermissionDeniedError(GuildhallError):
    """The caller's identity does not allow the operation."""


class ProfileRefusedError(PermissionDeniedError):
    """A node refuses a visit whose request would weaken its member's rules."""


class NotFoundError(GuildhallError):
    """The named object does not exist."""


class ExpiredError(GuildhallError):
    """The retention policy removed the object, or a restore lost it."""


class NotRestoredError(GuildhallError):
    """A replica lacks the file of a model from before a restore or an upgrade. Another may have it."""


class KnownLossError(GuildhallError):
    """Like NotRestoredError, from a replica that has found earlier that all others lack the file too."""


class ConflictError(GuildhallError):
    """The request contradicts committed state and had no effect."""


class RateLimitError(GuildhallError):
    """A rate or queue limit refused the request, which had no effect."""


class UnavailableError(GuildhallError):
    """No current answer is available. A write that raises this may still take effect, at most once."""


class FencedError(GuildhallError):
    """A later epoch superseded the caller's epoch."""


class IntegrityError(GuildhallError):
    """Stored or received data violates a ledger invariant."""


class UndefinedLossError(IntegrityError):
    """The model's loss is not finite at the evaluated weights."""


class UnsupportedFormatError(GuildhallError):
    """Data has a format version that this release cannot read. It is intact, so nothing may repair it."""
