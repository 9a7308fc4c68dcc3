"""Reads the monthly totals of a settlement: one replica state per month boundary, whatever the step count."""

import asyncio
from dataclasses import dataclass

from guildhall.accounting.control import ControlState
from guildhall.accounting.month_totals import Boundary, MonthTotals, compute_month_totals
from guildhall.accounting.months import Month
from guildhall.accounting.pay_rules import SettlementRule
from guildhall.accounting.valuation import RULE_VERSION, is_history_complete
from guildhall.ledger.control.metadata import LedgerView
from guildhall.ledger.keyspace.transactions import TransactionStore
from guildhall.ledger.months.earlier_totals import load_earlier_totals
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.store.state import LedgerState

# Most settlements count this many months, whose boundaries are read concurrently.
MONTH_BATCH_SIZE = 3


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
    store: TransactionStore,
    replicas: ReplicaClient,
    view: LedgerView,
    month: Month,
    rule: SettlementRule,
    rule_version: int = RULE_VERSION,
) -> MonthHistory:
    """An open month covers the steps up to the head of view."""
    months = [month]
    if rule == "smoothed":
        earlier = (each for each in reversed(view.months) if each.month < month.month)
        months += (each for each in earlier if each.start_step != each.end_step)
    ranges = [
        (each.start_step, view.head.model_version if each.end_step is None else each.end_step)
        for each in months
    ]
    history = MonthHistory([], {})
    states: dict[int, LedgerState] = {}
    for index, (start_step, end_step) in enumerate(ranges):
        if start_step not in states:
            batch = ranges[index : index + MONTH_BATCH_SIZE]
            versions = sorted({version for steps in batch for version in steps} - states.keys())
            loaded = await asyncio.gather(*(replicas.get_state(view.head, version) for version in versions))
            states.update(zip(versions, loaded, strict=True))
        start, end = (
            Boundary(state.balances, state.entry_counts, state.weighted_totals)
            for state in (states[start_step], states[end_step])
        )
        first_weighted_step = states[end_step].first_weighted_step
        if rule == "smoothed" and rule_version > 1 and start_step < first_weighted_step:
            # A caller can truncate the open month.
            steps, is_whole = range(start_step, first_weighted_step), months[index] in view.months
            scanned = await load_earlier_totals(store, replicas, view.head, steps, is_whole)
            end = end._replace(weighted_totals=end.weighted_totals + scanned)
        name, member_ids = months[index].month, list(view.control.members)
        history.totals.append(compute_month_totals(name, start_step, end_step, member_ids, start, end))
        history.controls[name] = states[end_step].control
        if is_history_complete(history.totals, rule_version):
            break
    return history
