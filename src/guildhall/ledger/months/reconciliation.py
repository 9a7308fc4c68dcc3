"""Decides whether the bank's payments may be recorded for a month of a restored ledger. No I/O."""

from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from guildhall.accounting.pay.payouts import record_transfer, require_reference, sum_transfers
from guildhall.accounting.pay.settlement import MAX_REVENUE_CENTS, Payment, Payout, Settlement, create_payout
from guildhall.errors import ConflictError, InvalidInputError
from guildhall.ledger.months.adjustment_log import AdjustmentLog
from guildhall.ledger.months.payout_table import PayoutTable


@dataclass(frozen=True)
class MonthReconciliation:
    settlement: Settlement
    # The adjustments with which settlement was recomputed; None if it is stored already.
    adjustment_log: AdjustmentLog | None
    table: PayoutTable
    # One for each distinct payment of the request.
    paid_payouts: list[Payout]
    may_have_lost_steps: bool

    @property
    def differences(self) -> list[Payout]:
        return [payout for payout in self.paid_payouts if payout.transferred_cents is not msgspec.UNSET]

    @property
    def new_payouts(self) -> list[Payout]:
        stored = set(self.table.payouts)
        return [payout for payout in self.paid_payouts if payout not in stored]

    def validate_amounts(self, accept_differences: bool) -> None:
        """Raise ConflictError unless the payments confirm settlement, or may differ and are accepted."""
        month, revenue_cents = self.settlement.month, self.settlement.revenue_cents
        transferred_cents = sum_transfers([*self.table.payouts, *self.new_payouts])
        if self.paid_payouts and transferred_cents > revenue_cents:
            raise ConflictError(
                f"the payments of month={month} total {transferred_cents=}, which exceeds "
                f"{revenue_cents=}; check the revenue and the payment files"
            )
        is_repetition = set(self.differences) <= set(self.table.payouts)
        may_differ = self.table.allows_differences or is_repetition
        if (differences := self.differences) and not (accept_differences and may_differ):
            if may_differ:
                remedy = "set accept_differences if the restore lost steps of that month"
            elif self.may_have_lost_steps:
                remedy = (
                    "the payment files, because no lost settlement of that month is recorded. If it was also "
                    "settled before the restore, state its revenue too (--settled), with accept_differences"
                )
            else:
                remedy = "the payment files and adjustments, because that month has lost no step"
            first = differences[0]
            raise ConflictError(
                f"{len(differences)} payments differ from their settlement: payout_id={first.payout_id} has "
                f"amount_cents={first.amount_cents} and transferred_cents={first.transferred_cents}; check "
                f"the revenue, and {remedy}"
            )
        # Lost steps, adjustments or pay rules change the amounts, and only the payments can reveal that.
        if self.adjustment_log and transferred_cents < revenue_cents and not accept_differences:
            raise ConflictError(
                f"the payments of month={month} confirm only {transferred_cents=} of {revenue_cents=}, so "
                "the other amounts may differ from the lost settlement; compare `guildhall month preview` "
                "with your records, and then set accept_differences"
            )


def create_paid_payouts(
    settlement: Settlement, stored: Sequence[Payout], payments: Sequence[Payment]
) -> list[Payout]:
    """Return the paid payout of each distinct payment. Raises ConflictError for a second transfer."""
    paid = {payout.payout_id: payout for payout in stored if payout.is_paid}
    payouts = {}
    for payment in payments:
        if not 0 <= payment.amount_cents <= MAX_REVENUE_CENTS:
            raise InvalidInputError(
                f"amount_cents={payment.amount_cents} must be from 0 to {MAX_REVENUE_CENTS}"
            )
        unpaid = create_payout(settlement, payment.member_id)
        payout = record_transfer(unpaid, payment.amount_cents, payment.payment_reference)
        earlier = paid.setdefault(payout.payout_id, payout)
        require_reference(earlier, payout.payment_reference)
        if earlier != payout:
            raise ConflictError(
                f"payout_id={payout.payout_id} is already paid with another amount than "
                f"amount_cents={payment.amount_cents}"
            )
        payouts[payout.payout_id] = payout
    return list(payouts.values())
