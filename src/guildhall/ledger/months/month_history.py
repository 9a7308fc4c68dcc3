"""Reads the monthly totals of a settlement: one replica read per month boundary, whatever the step count."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from guildhall.accounting.control.months import Month
from guildhall.accounting.control.pay_rules import SettlementRule, VerifiedData, get_verified_data
from guildhall.accounting.pay.month_totals import Boundary, MonthTotals, compute_month_totals
from guildhall.accounting.pay.valuation import RULE_VERSION, is_history_complete
from guildhall.errors import GuildhallError
from guildhall.ledger.control.metadata import LedgerView
from guildhall.ledger.keyspace.transactions import TransactionStore
from guildhall.ledger.months.earlier_totals import load_earlier_totals
from guildhall.ledger.replication.replica_client import ReplicaClient

# Most settlements count this many months, whose boundaries are read concurrently.
MONTH_BATCH_SIZE = 3
RETRY_INTERVAL_SECONDS = 10.0

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class MonthHistory:
    # The argument history of value_months.
    totals: list[MonthTotals]
    # Those of the pay rules which the last step of the first of these months pinned.
    max_rate_percent: int | None
    verified_data: dict[str, VerifiedData]


async def prepare_month_histories(
    store: TransactionStore, replicas: ReplicaClient, read_view: Callable[[], Awaitable[LedgerView]]
) -> None:
    """Scan the records from before format version 5 that a settlement will need. That can take minutes."""
    while True:
        try:
            view = await read_view()
            if (await replicas.get_totals(view.head, view.head.model_version)).first_weighted_step:
                for month in (each for each in view.months if not each.is_settled):
                    rule = view.control.get_settlement_rule(month.month)
                    await load_month_history(store, replicas, view, month, rule)
            return
        except GuildhallError as error:
            logger.debug("the scan of earlier records is postponed: %s", error)
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)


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
    rules = await replicas.get_pay_rules(view.head, ranges[0][1])
    history = MonthHistory([], rules.max_rate_percent if rules else None, get_verified_data(rules))
    boundaries: dict[int, Boundary] = {}
    for index, (start_step, end_step) in enumerate(ranges):
        if start_step not in boundaries:
            batch = ranges[index : index + MONTH_BATCH_SIZE]
            versions = sorted({version for steps in batch for version in steps} - boundaries.keys())
            loaded = await asyncio.gather(*(replicas.get_totals(view.head, version) for version in versions))
            boundaries.update(zip(versions, loaded, strict=True))
        start, end = boundaries[start_step], boundaries[end_step]
        first_weighted_step = end.first_weighted_step
        if rule == "smoothed" and rule_version > 1 and start_step < first_weighted_step:
            # A caller can truncate the open month.
            steps, is_whole = range(start_step, first_weighted_step), months[index] in view.months
            scanned = await load_earlier_totals(store, replicas, view.head, steps, is_whole)
            end = end._replace(weighted_totals=end.weighted_totals + scanned)
        name, member_ids = months[index].month, list(view.control.members)
        arguments = name, start_step, end_step, member_ids, start, end
        history.totals.append(await asyncio.to_thread(compute_month_totals, *arguments))
        if is_history_complete(history.totals, rule_version):
            break
    return history
