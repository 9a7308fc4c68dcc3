"""API tokens. A token is renewed by issuing a new one, storing it, and then revoking the old one."""

from typing import Annotated

from msgspec import Meta
from msgspec.structs import replace

from guildhall import schemas
from guildhall.accounting.control.events import TokenIssued, TokenRevoked
from guildhall.accounting.control.state import ControlState
from guildhall.accounting.control.tokens import create_token, create_token_change, get_expiry_time
from guildhall.api.access import ALL_ROLES, READERS
from guildhall.api.context import RequestContext
from guildhall.api.operations import OperationGroup
from guildhall.errors import ConflictError, NotFoundError, PermissionDeniedError

group = OperationGroup("tokens")

# Bounds the control state. Counts the unrevoked tokens with the same role and member.
MAX_TOKEN_COUNT = 128
# In hexadecimal digits. The server draws each token, so nobody can choose an origin.
ORIGIN_LENGTH = 16


@group.add_operation("GET", "/v1/identity", ALL_ROLES)
async def get_identity(context: RequestContext) -> schemas.TokenInfo:
    """Describe the token of this request."""
    return describe_token(context.caller)


@group.add_operation("GET", "/v1/tokens", READERS)
async def list_tokens(context: RequestContext) -> list[schemas.TokenInfo]:
    """List the unrevoked tokens that the caller may revoke, expired and suspended ones included."""
    tokens = _get_revocable_tokens(context.view.control).values()
    return [describe_token(token) for token in tokens if _can_manage(context.caller, token)]


@group.add_operation("POST", "/v1/tokens", READERS)
async def issue_token(context: RequestContext, body: schemas.TokenRequest) -> schemas.IssuedToken:
    """Issue a token that expires after validity_days.

    The operator issues any token, a member its own member and single-use enrollment tokens, and the
    treasurer and the auditor tokens of their own role.
    """
    secret = create_token()
    token = create_token_change(secret, body.role, body.member_id, body.validity_days)
    _require_management(context.caller, token)
    if token.member_id is not None:
        is_operator = context.caller.role == "operator"
        origin = token.token_sha256[:ORIGIN_LENGTH] if is_operator else context.caller.origin
        token = replace(token, origin=origin)
    await context.append_change(token, lambda control: _check_token_limit(control, token))
    return schemas.IssuedToken(
        token.token_sha256, token.role, token.member_id, get_expiry_time(token), token=secret
    )


@group.add_operation("DELETE", "/v1/tokens/{token_sha256}", READERS)
async def revoke_token(
    context: RequestContext, token_sha256: Annotated[str, Meta(pattern="^[0-9a-f]{64}$")]
) -> None:
    """Revoke a token that the caller could issue. Succeeds if it is already revoked.

    Revoking an operator token takes another operator token, so a usable one always remains.
    """
    if token := _get_revocable_tokens(context.view.control).get(token_sha256):
        _require_management(context.caller, token)
        if token == context.caller and token.role == "operator":
            raise ConflictError("an operator token cannot revoke itself; issue another one and use that")
        try:
            await context.append_change(TokenRevoked(token_sha256))
        except NotFoundError:
            # A concurrent request can revoke the token first.
            if token_sha256 in _get_revocable_tokens((await context.refresh_view()).control):
                raise


def _get_revocable_tokens(control: ControlState) -> dict[str, TokenIssued]:
    return control.restore.suspended_tokens | control.tokens


def _check_token_limit(control: ControlState, token: TokenIssued) -> None:
    tokens = control.tokens.values()
    if (
        sum((other.role, other.member_id) == (token.role, token.member_id) for other in tokens)
        >= MAX_TOKEN_COUNT
    ):
        raise ConflictError(
            f"role={token.role} with member_id={token.member_id!r} has {MAX_TOKEN_COUNT} tokens, the limit; "
            "revoke one first"
        )


def _can_manage(caller: TokenIssued, token: TokenIssued) -> bool:
    if caller.role == "member":
        return token.member_id == caller.member_id and token.role in ("member", "enrollment")
    return caller.role in ("operator", token.role)


def _require_management(caller: TokenIssued, token: TokenIssued) -> None:
    if not _can_manage(caller, token):
        raise PermissionDeniedError(
            f"role={caller.role} with member_id={caller.member_id!r} cannot manage tokens of "
            f"role={token.role} with member_id={token.member_id!r}"
        )


def describe_token(token: TokenIssued) -> schemas.TokenInfo:
    return schemas.TokenInfo(token.token_sha256, token.role, token.member_id, get_expiry_time(token))
