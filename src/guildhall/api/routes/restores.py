"""Review, confirmation and reconciliation after a restore from a backup."""

import asyncio
import contextlib

from msgspec import UNSET

from guildhall import schemas
from guildhall.accounting.control.epochs import get_generation
from guildhall.accounting.control.events import MemberReinstated, ProfileConfirmed, TokenReinstated
from guildhall.accounting.control.state import ControlState
from guildhall.accounting.pay.settlement import Payout
from guildhall.accounting.profiles import Profile
from guildhall.api.access import STAFF
from guildhall.api.context import RequestContext
from guildhall.api.operations import OperationGroup
from guildhall.api.routes.tokens import describe_token
from guildhall.api.webhooks.sender import decode_outbox
from guildhall.errors import ConflictError, NotFoundError
from guildhall.ledger.keyspace import keys

group = OperationGroup("restores")

# One reconciliation must list every lost payment. This holds those of all members for a year.
MAX_BODY_BYTES = 32 << 20


@group.add_operation("GET", "/v1/restore", STAFF)
async def get_restore_status(context: RequestContext) -> schemas.RestoreStatus:
    """List what a restore has suspended and nobody has reviewed, confirmed or reconciled yet."""
    restore = context.view.control.restore
    members = context.view.control.list_enrolled_members()
    return schemas.RestoreStatus(
        step=restore.step,
        suspended_tokens=[describe_token(token) for token in restore.suspended_tokens.values()],
        unreviewed_member_ids=[member.member_id for member in members if member.needs_review],
        unconfirmed_member_ids=[member.member_id for member in members if member.needs_confirmation],
        needs_reconciliation=restore.needs_reconciliation,
        suspended_webhook_member_ids=[] if restore.step is None else await _list_suspended_webhooks(context),
    )


async def _list_suspended_webhooks(context: RequestContext) -> list[str]:
    result = await context.store.run_transaction([], [keys.create_prefix_read(keys.WEBHOOKS)])
    return [
        member_id
        for member_id, member in context.view.control.members.items()
        if (outbox := decode_outbox(result.values.get(keys.WEBHOOKS + member_id)))
        and outbox.is_suspended(context.view, member)
    ]


@group.add_operation("POST", "/v1/restore/review", ("operator",), max_body_bytes=MAX_BODY_BYTES)
async def reinstate_credentials(
    context: RequestContext, body: schemas.ReviewRequest
) -> schemas.RestoreStatus:
    """Reinstate members and tokens that were not removed or revoked after the backup. Idempotent."""
    control = context.view.control
    changes: list[MemberReinstated | TokenReinstated] = [
        MemberReinstated(member_id)
        for member_id in body.member_ids
        if control.get_enrolled_member(member_id).needs_review
    ]
    for token_sha256 in body.token_sha256s:
        if token_sha256 in control.restore.suspended_tokens:
            changes.append(TokenReinstated(token_sha256))
        elif token_sha256 not in control.tokens:
            raise NotFoundError(f"token_sha256={token_sha256} does not exist or is revoked")

    async def append_change(change: MemberReinstated | TokenReinstated) -> None:
        # A concurrent request has reinstated or revoked it, and a revocation must prevail.
        with contextlib.suppress(ConflictError):
            await context.append_change(change)

    await asyncio.gather(*map(append_change, changes))
    await context.refresh_view()
    return await get_restore_status(context)


@group.add_operation("POST", "/v1/members/{member_id}/profile/confirmation", ("member",))
async def confirm_profile(
    context: RequestContext,
    member_id: str,
    body: schemas.ProfileConfirmation,
    first_model_version: int | None = None,
    epoch: int | None = None,
) -> Profile:
    """Allow training after a restore or a model change. Idempotent; another version gets 409.

    An edit is no confirmation, because a program that edits the restored rules may not know the lost ones.
    Read first_model_version (GET /cooperative) and epoch (GET /status) before checking the rules; a model
    change or a restore since then gets 409.
    """

    def require_same_model(control: ControlState) -> None:
        if first_model_version not in (None, control.first_model_version):
            raise ConflictError(
                f"the model has changed since first_model_version={first_model_version}; "
                "check its tasks and confirm again"
            )

    if epoch is not None and get_generation(epoch) != get_generation(context.view.epoch):
        raise ConflictError(f"the ledger was restored since epoch={epoch}; check and confirm again")
    require_same_model(context.view.control)
    member = context.view.control.get_enrolled_member(member_id)
    # A new signature is stored even if the ledger needs none, because a node may wait for it.
    is_newly_signed = body.signed_profile not in (UNSET, member.signed_profile)
    if member.needs_confirmation or member.profile.version != body.version or is_newly_signed:
        change = ProfileConfirmed(member_id, body.version, body.signed_profile)
        try:
            await context.append_change(change, require_same_model)
        except ConflictError:
            # The conflicting signature can be that of a concurrent duplicate of this request.
            member = (await context.refresh_view()).control.get_member(member_id)
            if (
                member.signed_profile != body.signed_profile
                or member.needs_confirmation
                or not is_newly_signed
            ):
                raise
        await context.refresh_view()
    return await context.services.reader.get_profile(context.view, member_id, body.version)


@group.add_operation("POST", "/v1/restore/reconciliation", ("treasurer",), max_body_bytes=MAX_BODY_BYTES)
async def reconcile_payments(context: RequestContext, body: schemas.ReconciliationRequest) -> list[Payout]:
    """Record the settlements and payments that a restore lost, and allow new ones. Idempotent.

    Returns the payouts whose transferred_cents differ from their amount_cents.
    """
    return await context.treasury.reconcile_payments(
        body.revenue_cents_by_month, body.payments, body.accept_differences
    )
