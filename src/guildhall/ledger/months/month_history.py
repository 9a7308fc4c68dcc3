"""Reads the monthly totals of a settlement: one replica read per month boundary, whatever the step count."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from guildhall.accounting.control.adjustments import Adjustment
from guildhall.accounting.control.months import Month
from guildhall.accounting.control.pay_rules import SettlementRule, VerifiedData, get_verified_data
from guildhall.accounting.pay.model_tasks import (
    WINDOW_STEP_COUNT,
    interpolate_model_tasks,
    list_measurement_steps,
    list_sampled_steps,
    measure_model_tasks,
)
from guildhall.accounting.pay.month_totals import Boundary, MonthTotals, compute_month_totals
from guildhall.accounting.pay.month_values import SINGLE_TASK, ModelTasks, MonthValues
from guildhall.accounting.pay.settlement import (
    AdjustmentLogs,
    Settlement,
    compute_adjustment_factors,
    settle_totals,
)
from guildhall.accounting.pay.valuation import (
    FIRST_CALENDAR_RULE_VERSION,
    RULE_VERSION,
    is_history_complete,
    list_rule_versions,
    value_months,
)
from guildhall.accounting.records import decode_record, decode_record_header
from guildhall.errors import GuildhallError
from guildhall.ledger.control.metadata import LedgerView
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Get, TransactionStore
from guildhall.ledger.months.adjustment_log import read_adjustments
from guildhall.ledger.months.earlier_totals import load_earlier_totals
from guildhall.ledger.replication.replica_client import ReplicaClient

# Most settlements count this many months, whose boundaries are read concurrently.
MONTH_BATCH_SIZE = 3
RETRY_INTERVAL_SECONDS = 10.0

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class SettlementTerms:
    """The arguments of value_months that do not depend on the members' totals or adjustments."""

    rule: SettlementRule
    rule_version: int
    max_rate_percent: int | None
    verified_data: dict[str, VerifiedData]
    model_tasks: ModelTasks


@dataclass(frozen=True)
class MonthHistory:
    # The argument history of value_months.
    totals: list[MonthTotals]
    terms: SettlementTerms

    def settle_month(
        self, revenue_cents: int, adjustments: tuple[Adjustment, ...], earlier_adjustments: AdjustmentLogs
    ) -> Settlement:
        terms = self.terms
        return settle_totals(
            self.totals,
            revenue_cents,
            terms.rule,
            terms.max_rate_percent,
            adjustments,
            terms.rule_version,
            terms.verified_data,
            terms.model_tasks,
            earlier_adjustments,
        )

    def value_months(
        self, adjustments: tuple[Adjustment, ...], earlier_adjustments: AdjustmentLogs
    ) -> list[MonthValues]:
        terms = self.terms
        return value_months(
            self.totals,
            terms.rule,
            terms.max_rate_percent,
            terms.rule_version,
            terms.verified_data,
            terms.model_tasks,
            compute_adjustment_factors(adjustments, earlier_adjustments),
        )

    async def read_earlier_adjustments(self, store: TransactionStore) -> AdjustmentLogs:
        """Return the current ones of the earlier months, except for those that have none."""
        months = [totals.month for totals in self.totals[1:]]
        logs = await asyncio.gather(*(read_adjustments(store, month) for month in months))
        return {month: log.adjustments for month, log in zip(months, logs, strict=True) if log.adjustments}


async def _select_rule_version(
    store: TransactionStore, replicas: ReplicaClient, view: LedgerView, month: Month
) -> int:
    """A month that an earlier release ended keeps the rule of the release that committed its last step.

    After going back, that release accepts payments of such a month only if it computes the same amounts.
    """
    # A caller can truncate the open month.
    if month.end_step is None or month not in view.months:
        return RULE_VERSION
    result = await store.run_transaction([], [Get(key := keys.RULE_VERSIONS + month.month)])
    if key in result.values:
        return keys.decode_number(result, key)
    [record] = await replicas.get_records(view.head, month.end_step - 1, month.end_step)
    return min(list_rule_versions(decode_record_header(record).format_version))


async def select_terms(
    replicas: ReplicaClient, view: LedgerView, month: Month, rule_version: int
) -> SettlementTerms:
    """Decide with which pay rules rule_version settles month.

    For one generation of the ledger, the result depends only on the month's name, its last step and
    rule_version.
    """
    rule, end_step = view.control.get_settlement_rule(month.month), _get_end_step(view, month)
    model_tasks = SINGLE_TASK
    if rule_version < FIRST_CALENDAR_RULE_VERSION:
        rules = await replicas.get_pay_rules(view.head, end_step)
    else:
        rules = view.control.get_pay_rules(month.month)
        if rule == "smoothed":
            model_tasks = await _load_model_tasks(replicas, view, end_step)
    max_rate_percent = rules.max_rate_percent if rules else None
    return SettlementTerms(rule, rule_version, max_rate_percent, get_verified_data(rules), model_tasks)


async def prepare_month_histories(
    store: TransactionStore, replicas: ReplicaClient, read_view: Callable[[], Awaitable[LedgerView]]
) -> None:
    """Scan the records from before format version 6 that a settlement will need. That can take minutes."""
    while True:
        try:
            view = await read_view()
            if (await replicas.get_totals(view.head, view.head.model_version)).first_weighted_step:
                for month in (each for each in view.months if not each.is_settled):
                    await load_month_history(store, replicas, view, month)
            return
        except GuildhallError as error:
            logger.debug("the scan of earlier records is postponed: %s", error)
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)


async def load_month_history(
    store: TransactionStore,
    replicas: ReplicaClient,
    view: LedgerView,
    month: Month,
    rule_version: int | None = None,
) -> MonthHistory:
    """An open month covers the steps up to the head of view.

    rule_version is that of a settlement to reproduce, or None for a new one.
    """
    rule_version = rule_version or await _select_rule_version(store, replicas, view, month)
    history = MonthHistory([], await select_terms(replicas, view, month, rule_version))
    rule = history.terms.rule
    months = [month]
    if rule == "smoothed":
        earlier = (each for each in reversed(view.months) if each.month < month.month)
        months += (each for each in earlier if each.start_step != each.end_step)
    ranges = [(each.start_step, _get_end_step(view, each)) for each in months]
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


def _get_end_step(view: LedgerView, month: Month) -> int:
    return view.head.model_version if month.end_step is None else month.end_step


async def _load_model_tasks(replicas: ReplicaClient, view: LedgerView, end_step: int) -> ModelTasks:
    stops, encoded_records = list_measurement_steps(end_step), list[bytes]()
    steps = range(max(0, stops[0] - WINDOW_STEP_COUNT), stops[1])
    while len(encoded_records) < len(steps):
        encoded_records += await replicas.get_records(view.head, steps[len(encoded_records)], steps.stop)
    sampled_steps = {step for stop in stops for step in list_sampled_steps(stop) if step not in steps}
    for page in await asyncio.gather(
        *(replicas.get_records(view.head, step, step + 1) for step in sampled_steps)
    ):
        encoded_records += page
    records = await asyncio.to_thread(lambda: list(map(decode_record, encoded_records)))
    previous, latest = (measure_model_tasks(view.control, stop, records) for stop in stops)
    return interpolate_model_tasks(previous, latest, end_step)
