"""Authentication of bearer tokens and authorization by role. No I/O."""

from guildhall.accounting.control.events import (
    Change,
    MemberKeysChanged,
    ProfileConfirmed,
    ProfileEdited,
    TokenIssued,
    TokenRole,
)
from guildhall.accounting.control.state import ControlState
from guildhall.accounting.control.tokens import get_expiry_time, hash_token, is_expired
from guildhall.accounting.profiles import list_relaxed_rules
from guildhall.errors import PermissionDeniedError
from guildhall.ledger.control.restrictions import is_veto
from guildhall.schemas.operations import Traits
from guildhall.schemas.problems import SUSPENDED_TOKEN_MESSAGE, AuthenticationError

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
    """Accepts an expired member token, which check_operation_expiry and authorize_change then restrict."""
    caller = get_unrevoked_token(control, hash_token(token))
    if caller.role != "member" and is_expired(caller):
        raise _create_expiry_error(caller)
    return caller


def check_operation_expiry(caller: TokenIssued, traits: Traits) -> None:
    if is_expired(caller) and not traits.serves_veto:
        raise _create_expiry_error(caller)


def authorize_change(control: ControlState, token_sha256: str, change: Change) -> None:
    """Raise PermissionDeniedError unless the token may append change directly after control."""
    caller = get_unrevoked_token(control, token_sha256)
    if is_expired(caller) and not is_veto(control, change):
        raise _create_expiry_error(caller)
    _authorize_keyless_change(control, caller, change)


def _authorize_keyless_change(control: ControlState, caller: TokenIssued, change: Change) -> None:
    """The operator can issue a token for any member, so only the token that made a rule stands for a key."""
    if not isinstance(change, ProfileEdited | ProfileConfirmed | MemberKeysChanged):
        return
    member = control.get_member(change.member_id)
    if member.signed_profile:
        return
    has_made_rules = not member.profile.rules or (caller.origin or "") == member.rule_origin
    # Any first signature registers its keys, which enrolled nodes adopt and which then govern later rules.
    # A revoked node does not: renew_node requires a pin first.
    has_nodes = any(node.certificate_serials for node in member.nodes.values())
    if change.signed_profile and has_nodes and (caller.origin or not has_made_rules):
        raise PermissionDeniedError(
            f"member_id={member.member_id!r} has no keys but enrolled nodes, so only its first token, or one "
            "that descends from it, can create keys, and only if it has made all of the rules. Otherwise "
            "revoke the member's nodes, run `guildhall key create`, and restore the nodes; see docs/keys.md"
        )
    if has_made_rules or isinstance(change, MemberKeysChanged):
        return
    if isinstance(change, ProfileEdited) and not list_relaxed_rules(member.profile.rules, change.rules):
        return
    raise PermissionDeniedError(
        f"member_id={member.member_id!r} has no keys, so only the token that made all of its rules, or one "
        "that descends from it, can relax or confirm them. Without that token, revoke the member's nodes, "
        "run `guildhall key create`, and restore the nodes; see docs/keys.md"
    )


def _create_expiry_error(token: TokenIssued) -> AuthenticationError:
    remedies = {
        "operator": "run `guildhall token recover`",
        "member": "it can only make the profile stricter, so keep the existing rules beside new ones, "
        "or ask the operator for a new token",
        "enrollment": "issue another with `guildhall token issue enrollment`",
    }
    remedy = remedies.get(token.role, "ask the operator for a new token")
    return AuthenticationError(f"the {token.role} token expired at {get_expiry_time(token)}; {remedy}")


def get_unrevoked_token(control: ControlState, token_sha256: str) -> TokenIssued:
    caller = control.tokens.get(token_sha256)
    if token_sha256 in control.restore.suspended_tokens:
        raise AuthenticationError(SUSPENDED_TOKEN_MESSAGE)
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
