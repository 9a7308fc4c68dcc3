"""Authentication of bearer tokens and authorization by role. No I/O."""

from guildhall.accounting.control import ControlState
from guildhall.accounting.events import TokenIssued, TokenRole
from guildhall.accounting.tokens import hash_token
from guildhall.errors import PermissionDeniedError
from guildhall.schemas.problems import AuthenticationError

Roles = tuple[TokenRole, ...]

STAFF: Roles = ("operator", "treasurer", "auditor")
READERS: Roles = (*STAFF, "member")
ALL_ROLES: Roles = (*READERS, "enrollment")
# The roles that may read profiles and probes: members only their own.
PROFILE_READERS: Roles = ("operator", "auditor", "member")


def parse_bearer_token(authorization: str) -> str:
    scheme, _, token = authorization.partition(" ")
    if scheme.lower() != "bearer" or not token.strip():
        raise AuthenticationError("the request needs the header 'Authorization: Bearer TOKEN'")
    return token.strip()


def authenticate_token(control: ControlState, token: str) -> TokenIssued:
    return get_unrevoked_token(control, hash_token(token))


def get_unrevoked_token(control: ControlState, token_sha256: str) -> TokenIssued:
    caller = control.tokens.get(token_sha256)
    if token_sha256 in control.restore.suspended_tokens:
        raise AuthenticationError(
            "the token is suspended, because the ledger was restored from a backup; the operator must "
            "review it, beginning with `guildhall restore token`"
        )
    if caller is None:
        raise AuthenticationError("the token is unknown, revoked or an enrollment token that is already used")
    return caller


def can_access_member(caller: TokenIssued, member_id: str) -> bool:
    return caller.member_id in (None, member_id)


def authorize_caller(caller: TokenIssued, roles: Roles, member_id: str | None) -> None:
    """Raise PermissionDeniedError unless caller has one of roles and may access member_id, if given."""
    if caller.role not in roles:
        raise PermissionDeniedError(f"role={caller.role} is not allowed; expected {' or '.join(roles)}")
    if member_id is not None and not can_access_member(caller, member_id):
        raise PermissionDeniedError(
            f"a token of member_id={caller.member_id!r} cannot access member_id={member_id!r}"
        )
