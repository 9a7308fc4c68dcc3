"""Reads the monthly totals of a settlement: one replica state per month boundary, whatever the step count."""

import asyncio
from dataclasses import dataclass

from guildhall.accounting.control import ControlState
from guildhall.accounting.month_totals import Boundary, MonthTotals, compute_month_totals
from guildhall.accounting.months import Month
from guildhall.accounting.pay_rules import SettlementRule
from guildhall.accounting.valuation import MONTH_MULTIPLIERS, RULE_VERSION, is_history_complete
from guildhall.ledger.control.metadata import LedgerView
from guildhall.ledger.months.idle_entries import scan_idle_entries
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.store.state import LedgerState


@dataclass(frozen=True)
class MonthHistory:
    # The argument history of value_months.
    totals: list[MonthTotals]
    # By month: the control state that its last step pinned.
    controls: dict[str, ControlState]

    @property
    def max_rate_percent(self) -> int | None:
        rules = self.controls[self.totals[0].month].pay_rules
        return rules.max_rate_percent if rules else None


async def load_month_history(
    replicas: ReplicaClient,
    view: LedgerView,
    month: Month,
    rule: SettlementRule,
    rule_version: int = RULE_VERSION,
) -> MonthHistory:
    """An open month covers the steps up to the head of view."""
    remaining = [month]
    if rule == "smoothed":
        earlier = (each for each in reversed(view.months) if each.month < month.month)
        remaining += (each for each in earlier if each.start_step != each.end_step)
    history = MonthHistory([], {})
    states: dict[int, LedgerState] = {}
    member_ids = list(view.control.members)
    while remaining and not is_history_complete(history.totals):
        trained_count = sum(each.applied_count > 0 for each in history.totals)
        missing_count = max(1, len(MONTH_MULTIPLIERS) - trained_count)
        batch, remaining = remaining[:missing_count], remaining[missing_count:]
        ranges = {
            each.month: (each.start_step, view.head.model_version if each.end_step is None else each.end_step)
            for each in batch
        }
        versions = sorted({version for steps in ranges.values() for version in steps} - states.keys())
        loaded = await asyncio.gather(*(replicas.get_state(view.head, version) for version in versions))
        states.update(zip(versions, loaded, strict=True))
        for name, (start_step, end_step) in ranges.items():
            start, end = (
                Boundary(state.balances, state.entry_counts, state.idle_entry_counts)
                for state in (states[start_step], states[end_step])
            )
            totals = compute_month_totals(name, start_step, end_step, member_ids, start, end)
            first_counted_step = states[end_step].first_counted_step
            if (
                rule == "smoothed"
                and rule_version > 1
                and totals.applied_count
                and start_step < first_counted_step
            ):
                counts = await scan_idle_entries(replicas, view.head, start_step, first_counted_step)
                for member_id, count in zip(member_ids, counts.tolist(), strict=False):
                    totals.idle_entry_counts[member_id] += count
            history.totals.append(totals)
            history.controls[name] = states[end_step].control
    return history
