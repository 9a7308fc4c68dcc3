"""Reproduces the quotas, discounts and rate limits of an export from its events and earlier entries."""

from collections.abc import Iterable, Sequence

import numpy as np

from guildhall.accounting.control import ControlState
from guildhall.accounting.discounts import compute_discounts
from guildhall.accounting.entries import Entries
from guildhall.accounting.events import PayRulesAdopted
from guildhall.accounting.months import Month, get_month_of_step
from guildhall.accounting.quotas import QUOTA_CHANGES, allocate_batch
from guildhall.accounting.records import GENESIS_STEP, StepRecord
from guildhall.accounting.settlement import Settlement
from guildhall.accounting.standings import advance_standings
from guildhall.errors import IntegrityError


class PayAuditor:
    """Call verify_step for each step after the genesis, in order, and then verify_months."""

    def __init__(self, genesis: ControlState) -> None:
        self._allocation = allocate_batch(genesis)
        self._standings = np.zeros(0)
        # Both by the first step that pinned the adoption.
        self._rules = {GENESIS_STEP: genesis.pay_rules}
        self._first_months: dict[int, str] = {}

    def verify_step(self, record: StepRecord, entries: Entries, control: ControlState) -> None:
        """entries must have passed verify_entries with control."""
        changes = [event.change for event in record.events]
        if any(isinstance(change, QUOTA_CHANGES) for change in changes):
            self._allocation = allocate_batch(control)
        for change in changes:
            if isinstance(change, PayRulesAdopted):
                self._rules[record.step] = control.pay_rules
                self._first_months[record.step] = change.first_month
        if control.pay_rules:
            self._verify_quotas(record, entries)
        discounts = compute_discounts(control.pay_rules, self._allocation, self._standings)
        for row in np.flatnonzero(entries["discount"] != discounts):
            raise IntegrityError(
                f"step={record.step}: entry of member_id={list(self._allocation.quotas)[row]!r} has "
                f"discount={entries['discount'][row]}; expected {discounts[row]}"
            )
        self._standings = advance_standings(self._standings, entries)

    def verify_months(self, months: Sequence[Month], settlements: Iterable[Settlement]) -> None:
        for step, first_month in self._first_months.items():
            if (month := get_month_of_step(months, step).month) < first_month:
                raise IntegrityError(f"{step=} of {month=} adopts the pay rules of {first_month=}")
        for settlement in settlements:
            rules = self._rules[max(step for step in self._rules if step < settlement.end_step)]
            expected = rules.max_rate_percent if rules else None
            if settlement.max_rate_percent != expected:
                raise IntegrityError(
                    f"the settlement of month={settlement.month} has "
                    f"max_rate_percent={settlement.max_rate_percent}; expected {expected}"
                )

    def _verify_quotas(self, record: StepRecord, entries: Entries) -> None:
        quotas = self._allocation.quotas
        if record.batch_size != sum(quotas.values()):
            raise IntegrityError(
                f"step={record.step} has batch_size={record.batch_size}; expected {sum(quotas.values())}"
            )
        for row in np.flatnonzero(entries["sample_count"] > list(quotas.values())):
            member_id = list(quotas)[row]
            raise IntegrityError(
                f"step={record.step}: entry of {member_id=} has sample_count={entries['sample_count'][row]} "
                f"with quota={quotas[member_id]}"
            )
