"""Months, settlements and payouts."""

import time
from collections.abc import Iterable
from typing import TypeVar

from msgspec import UNSET
from msgspec.structs import replace

from guildhall import schemas
from guildhall.accounting.control.adjustments import Adjustment
from guildhall.accounting.control.events import CurrencyDecimalsRecorded
from guildhall.accounting.control.months import Month, parse_month
from guildhall.accounting.pay.bank_identifiers import is_damaged_reference
from guildhall.accounting.pay.currencies import Currency
from guildhall.accounting.pay.settlement import Payout, Settlement
from guildhall.api.access import READERS, can_access_member
from guildhall.api.context import RequestContext
from guildhall.api.operations import ETCD_SCAN_COST_SECONDS, OperationGroup
from guildhall.errors import ConflictError, InvalidInputError
from guildhall.schemas.pay_schemas import AdjustmentRequest

Row = TypeVar("Row")

group = OperationGroup("months")

# Holds the member_id of every member.
MAX_BATCH_BODY_BYTES = 1 << 20


@group.add_operation("PUT", "/v1/currency", ("treasurer",))
async def confirm_currency(context: RequestContext, body: schemas.CurrencyConfirmation) -> Currency:
    """Record the decimal places of a currency that lacks them. Idempotent; another count gets 409."""
    currency = context.view.control.currency
    # The control log also accepts the count of a new ledger, which would change the meaning of stored cents.
    if currency.decimal_count not in (None, body.decimal_count):
        raise ConflictError(
            f"currency={currency.code} has decimal_count={currency.decimal_count} permanently; "
            f"received decimal_count={body.decimal_count}"
        )
    if currency.decimal_count is None:
        await context.append_change(CurrencyDecimalsRecorded(body.decimal_count))
        await context.refresh_view()
    return context.view.control.currency


@group.add_operation("GET", "/v1/months", READERS)
async def list_months(context: RequestContext) -> list[Month]:
    """List the months in order. The last one is open and has no end_step."""
    return list(context.view.months)


@group.add_operation("POST", "/v1/months/{month}/end", ("treasurer",))
async def end_month(context: RequestContext, month: str) -> Month:
    """Fix the month's step range now and open the next month. Idempotent."""
    return await context.treasury.end_month(month)


@group.add_operation("GET", "/v1/months/{month}/settlement/preview", READERS)
async def preview_settlement(context: RequestContext, month: str, revenue_cents: int) -> Settlement:
    """Compute a settlement without storing it. An open month covers the steps committed so far.

    A member receives only its own amount.
    """
    settlement = await context.ledger.treasury.preview_settlement(month, revenue_cents)
    return _select_visible_amounts(context, settlement)


@group.add_operation("POST", "/v1/months/{month}/settlement", ("treasurer",))
async def settle_month(context: RequestContext, month: str, body: schemas.SettlementRequest) -> Settlement:
    """Settle a month, once. An open month needs end_early.

    An identical retry returns the settlement again, and another revenue gets 409.
    """
    return await context.treasury.settle_month(month, body.revenue_cents, body.end_early)


@group.add_operation(
    "GET", "/v1/months/{month}/settlement", READERS, base_cost_seconds=ETCD_SCAN_COST_SECONDS
)
async def get_settlement(context: RequestContext, month: str) -> Settlement:
    """Return a month's settlement, or 404 until it is settled. A member receives only its own amount."""
    return _select_visible_amounts(context, await context.ledger.treasury.get_settlement(month))


@group.add_operation(
    "PUT",
    "/v1/months/{month}/adjustments/{member_id}",
    ("operator",),
    base_cost_seconds=ETCD_SCAN_COST_SECONDS,
)
async def adjust_member(
    context: RequestContext, month: str, member_id: str, body: AdjustmentRequest
) -> Adjustment:
    """Discount or exclude the member's weight in this month. Idempotent; 409 once the month is settled."""
    adjustment = Adjustment(
        member_id=member_id,
        discount_percent=body.discount_percent,
        reason=body.reason,
        timestamp=time.time(),
        token_sha256=context.caller.token_sha256,
    )
    return await context.treasury.adjust_member(month, adjustment)


@group.add_operation(
    "GET", "/v1/months/{month}/adjustments", READERS, base_cost_seconds=ETCD_SCAN_COST_SECONDS
)
async def list_adjustments(context: RequestContext, month: str) -> list[Adjustment]:
    """List the operator's decisions in order. A member's last one counts. A member receives only its own."""
    parse_month(month)
    return _select_visible_adjustments(context, await context.ledger.treasury.list_adjustments(month))


@group.add_operation("GET", "/v1/months/{month}/payouts", READERS, base_cost_seconds=ETCD_SCAN_COST_SECONDS)
async def list_payouts(
    context: RequestContext, month: str, include_unrequested: bool = False
) -> list[Payout]:
    """List the month's requested or paid payouts. A member receives only its own.

    include_unrequested adds every other positive amount. Pay amount_cents of the unpaid ones: after a
    restore, it can be less than the settled amount, so that the payments do not exceed the revenue.
    409 after a restore until the treasurer has reconciled, because a paid amount could appear unpaid.
    """
    parse_month(month)
    payouts = await context.ledger.treasury.list_due_payouts(month, include_unrequested)
    return [payout for payout in payouts if can_access_member(context.caller, payout.member_id)]


@group.add_operation(
    "POST", "/v1/months/{month}/payouts/{member_id}", ("member",), base_cost_seconds=ETCD_SCAN_COST_SECONDS
)
async def request_payout(context: RequestContext, month: str, member_id: str) -> schemas.PayoutReceipt:
    """Request the member's one payout. Idempotent; 409 unless the month is settled."""
    payout = await context.treasury.request_payout(month, member_id)
    return schemas.PayoutReceipt(payout.payout_id, payout.month, payout.member_id, payout.amount_cents)


@group.add_operation("PUT", "/v1/months/{month}/payouts/{member_id}/payment", ("treasurer",))
async def mark_paid(
    context: RequestContext, month: str, member_id: str, body: schemas.PaymentRequest
) -> Payout:
    """Record the transfer of a payout. Idempotent; another payment_reference gets 409."""
    _require_intact_reference(body.payment_reference)
    return await context.treasury.mark_paid(month, member_id, body.payment_reference)


@group.add_operation(
    "PUT", "/v1/months/{month}/payments", ("treasurer",), max_body_bytes=MAX_BATCH_BODY_BYTES
)
async def mark_all_paid(
    context: RequestContext, month: str, body: schemas.BatchPaymentRequest
) -> list[Payout]:
    """Record the transfers of several members' payouts. Idempotent, so repeat it after an interruption.

    409 if one of them is paid with another payment_reference.
    """
    _require_intact_reference(body.payment_reference)
    return await context.treasury.mark_all_paid(month, body.member_ids, body.payment_reference)


def _require_intact_reference(payment_reference: str) -> None:
    if is_damaged_reference(payment_reference):
        raise InvalidInputError(
            f"{payment_reference=} is a value that a spreadsheet has changed; "
            "copy the reference from the bank's record"
        )


def _select_visible_adjustments(
    context: RequestContext, adjustments: Iterable[Adjustment]
) -> list[Adjustment]:
    return [each for each in adjustments if can_access_member(context.caller, each.member_id)]


def _select_visible_amounts(context: RequestContext, settlement: Settlement) -> Settlement:
    if (member_id := context.caller.member_id) is None:
        return settlement

    def select_rows(table: dict[str, Row]) -> dict[str, Row]:
        return {member_id: table[member_id]} if member_id in table else {}

    earlier_adjustments = {
        month: visible
        for month, log in (settlement.earlier_adjustments or {}).items()
        if (visible := tuple(_select_visible_adjustments(context, log)))
    }
    return replace(
        settlement,
        earlier_adjustments=earlier_adjustments or UNSET,
        amounts=select_rows(settlement.amounts),
        weights=select_rows(settlement.weights),
        excess_scores=select_rows(settlement.excess_scores),
        net_scores=select_rows(settlement.net_scores),
        verified_data=select_rows(settlement.verified_data or {}) or UNSET,
        adjustments=tuple(_select_visible_adjustments(context, settlement.adjustments)),
    )
