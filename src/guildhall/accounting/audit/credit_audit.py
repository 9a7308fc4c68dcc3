"""Compares the balances, settlements and payouts that an export states with its entries."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import chain, pairwise

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from guildhall.accounting.control.adjustments import validate_adjustment
from guildhall.accounting.control.months import Month, find_month, get_next_month
from guildhall.accounting.entries import Entries, Status
from guildhall.accounting.export_format import Frame, HeaderFrame, MembersFrame, SettlementFrame
from guildhall.accounting.pay.month_totals import Boundary, MonthTotals, compute_month_totals
from guildhall.accounting.pay.month_values import SINGLE_TASK
from guildhall.accounting.pay.settlement import (
    Payout,
    Settlement,
    create_payout,
    settle_totals,
)
from guildhall.accounting.pay.valuation import RULE_VERSION, list_counted_months
from guildhall.accounting.records import Head
from guildhall.accounting.steps.balances import Balances
from guildhall.errors import IntegrityError, InvalidInputError


class CreditAuditor:
    """Call add_entries for each step in order, then verify_totals."""

    def __init__(self, header: HeaderFrame) -> None:
        self.status_counts = np.zeros(len(Status), np.int64)
        self.settlements: dict[str, Settlement] = {}
        self.payouts: dict[str, Payout] = {}
        # What verify_totals could not verify.
        self.unverified: list[str] = []
        self._header = header
        # Those of the previous export. The caller verifies that their months still have the same steps.
        self._recomputed_settlements: dict[str, Settlement] = {}
        self._step_count = 0
        self._totals = Boundary.create_empty()
        self._start_steps = {month.start_step for month in header.months}
        self._boundaries = {0: self._totals}

    def continue_export(self, header: HeaderFrame) -> None:
        """Expect the steps from the last header's head to that of header, and all settlements again."""
        self._recomputed_settlements = self.settlements
        self._header, self.settlements, self.payouts = header, {}, {}
        self._start_steps = {month.start_step for month in header.months}
        if self._step_count in self._start_steps:
            self._boundaries[self._step_count] = self._totals

    def add_entries(
        self, step: int, entries: Entries, batch_size: int, relative_norms: list[int] | None = None
    ) -> None:
        """relative_norms replaces the sums of the entries' norms; see EntriesFrame."""
        if step != self._step_count:
            raise IntegrityError(f"the export has entries of step={step}; expected {self._step_count}")
        self._step_count += 1
        self._totals = self._totals.add_entries(entries, batch_size)
        if relative_norms is not None:
            weighted_totals = self._totals.weighted_totals.replace_relative_norms(relative_norms)
            self._totals = self._totals._replace(weighted_totals=weighted_totals)
        self.status_counts += np.bincount(entries["status"], minlength=len(Status))
        if self._step_count in self._start_steps:
            self._boundaries[self._step_count] = self._totals

    def verify_totals(self, members: MembersFrame, balances: Balances, frames: Iterable[Frame]) -> None:
        """frames are those after the balances."""
        _verify_months(self._header.months, members.first_month, self._header.head)
        self._verify_balances(members, balances)
        history = self._compute_history(members)
        for frame in frames:
            if not isinstance(frame, SettlementFrame):
                raise IntegrityError(f"the export has a {type(frame).__name__} out of order")
            self._verify_settlement(history, frame.settlement)
            _verify_payouts(frame)
            self.payouts |= {payout.payout_id: payout for payout in frame.payouts}
        for month in self._header.months:
            if month.is_settled and month.month not in self.settlements:
                raise IntegrityError(f"the settlement of month={month.month} is missing")
        self.unverified = [
            statement
            for settlement in self.settlements.values()
            for statement in _verify_earlier_adjustments(settlement, self.settlements, history)
        ]

    def _verify_balances(self, members: MembersFrame, balances: Balances) -> None:
        if self._step_count != self._header.head.model_version:
            raise IntegrityError(
                f"the export has {self._step_count} steps; the ledger is at {self._header.head}"
            )
        for index, member_id in enumerate(members.member_ids):
            expected = self._totals.balances.get_totals(index)
            if (actual := balances.get_totals(index)) != expected:
                raise IntegrityError(
                    f"member_id={member_id!r} has the balance (credit, penalty)={actual}; "
                    f"its entries sum to {expected}"
                )

    def _compute_history(self, members: MembersFrame) -> list[MonthTotals]:
        """Return the totals of every ended month, the latest first."""
        history = []
        for month, successor in pairwise(self._header.months):
            steps = month.start_step, successor.start_step
            start, end = (self._boundaries[step] for step in steps)
            history.append(compute_month_totals(month.month, *steps, list(members.member_ids), start, end))
        return history[::-1]

    def _verify_settlement(self, history: list[MonthTotals], settlement: Settlement) -> None:
        month = find_month(self._header.months, settlement.month)
        if month is None or month.end_step is None or not month.is_settled:
            raise IntegrityError(f"month={settlement.month} has a settlement but is not settled")
        if month.month in self.settlements:
            raise IntegrityError(f"month={month.month} has a second settlement")
        if self._recomputed_settlements.get(month.month) == settlement:
            self.settlements[month.month] = settlement
            return
        _verify_adjustments(settlement)
        # A credit export has no events. In a whole export, PayAuditor verifies the terms of the pay rules.
        expected = settle_totals(
            [totals for totals in history if totals.month <= month.month],
            settlement.revenue_cents,
            settlement.settlement_rule,
            settlement.max_rate_percent,
            settlement.adjustments,
            min(max(1, settlement.rule_version), RULE_VERSION),
            settlement.verified_data or None,
            settlement.model_tasks or SINGLE_TASK,
            settlement.earlier_adjustments or None,
        )
        for name in Settlement.__struct_fields__:
            if getattr(settlement, name) != getattr(expected, name):
                raise IntegrityError(
                    f"the settlement of month={month.month} differs from its recomputation in {name}"
                )
        self.settlements[month.month] = expected


def _verify_months(months: tuple[Month, ...], first_month: str, head: Head) -> None:
    """Verify that consecutive months partition the steps below head."""
    if not months or (months[0].month, months[0].start_step) != (first_month, 0):
        raise IntegrityError(f"the months do not start with first_month={first_month} at step=0")
    for month, successor in pairwise(months):
        is_contiguous = month.start_step <= successor.start_step == month.end_step
        if not is_contiguous or successor.month != get_next_month(month.month):
            raise IntegrityError(f"{successor} does not continue {month}")
    if months[-1].state != "open" or months[-1].start_step > head.model_version:
        raise IntegrityError(f"{months[-1]} is not open at model_version={head.model_version}")


def _verify_adjustments(settlement: Settlement) -> None:
    for adjustment in chain(settlement.adjustments, *(settlement.earlier_adjustments or {}).values()):
        try:
            validate_adjustment(adjustment)
        except InvalidInputError as error:
            raise IntegrityError(f"month={settlement.month} has an invalid adjustment: {error}") from error


def _verify_earlier_adjustments(
    settlement: Settlement, settlements: Mapping[str, Settlement], history: Sequence[MonthTotals]
) -> Iterator[str]:
    """Yield what is unverified. A month that was settled after a later one can have further adjustments."""
    if settlement.model_tasks is UNSET:
        return
    history = [totals for totals in history if totals.month <= settlement.month]
    for totals in list_counted_months(history, settlement.rule_version):
        if (month := totals.month) == settlement.month:
            continue
        log = (settlement.earlier_adjustments or {}).get(month, ())
        statement = f"the settlement of month={settlement.month} applies {len(log)} adjustments of {month=}"
        if month not in settlements:
            yield from [f"{statement}, which is not settled"] if log else []
        elif (final_log := settlements[month].adjustments)[: len(log)] != log:
            raise IntegrityError(f"{statement}, which that month does not have")
        elif final_log != log:
            yield f"{statement} instead of {len(final_log)}, which is right only if it was settled first"


def _verify_payouts(frame: SettlementFrame) -> None:
    payout_counts = Counter(payout.member_id for payout in frame.payouts)
    for payout in frame.payouts:
        if payout_counts[payout.member_id] > 1:
            raise IntegrityError(f"member_id={payout.member_id!r} has two payouts for month={payout.month}")
        expected = create_payout(frame.settlement, payout.member_id)
        if replace(payout, payment_reference=None, transferred_cents=UNSET) != expected:
            raise IntegrityError(f"{payout} differs from the settlement; expected {expected}")
        if payout.transferred_cents is not UNSET and (not payout.is_paid or payout.transferred_cents < 0):
            raise IntegrityError(f"{payout} has a negative transfer, or one without a payment_reference")
