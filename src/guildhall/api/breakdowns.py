"""Reads what a member's breakdown needs. The reads are bounded, whatever the month's step count."""

import asyncio
import functools
from collections import Counter

import numpy as np

from guildhall.accounting.control.adjustments import Adjustment, select_effective_adjustments
from guildhall.accounting.control.epochs import get_generation
from guildhall.accounting.control.months import Month
from guildhall.accounting.control.state import Member
from guildhall.accounting.entries import Entries, Status
from guildhall.accounting.pay.breakdown import (
    ADJUSTMENT,
    EARLIER_ADJUSTMENT_CODE,
    Cost,
    compute_costs,
    divide_amount,
)
from guildhall.accounting.pay.month_totals import MonthTotals
from guildhall.accounting.pay.month_values import MonthValues
from guildhall.accounting.pay.sample_losses import MemberEntries, MonthQuotas
from guildhall.accounting.pay.settlement import AdjustmentLogs, Settlement
from guildhall.accounting.profiles import Rules
from guildhall.api.cost_wording import describe_cost
from guildhall.ledger.client import LedgerClient
from guildhall.ledger.control.metadata import LedgerView
from guildhall.ledger.months.month_history import MonthHistory, load_month_history
from guildhall.schemas.pay_schemas import Breakdown
from guildhall.system.loading_cache import LoadingCache

# A member with more entries in a month is sampled in PAGE_COUNT evenly spaced pages.
MAX_ENTRY_COUNT = 30_000
PAGE_COUNT = 64
# The longest period, so that every page has a due step of a distant member.
PAGE_SIZE = 128
MAX_PROFILE_COUNT = 32
# A replica returns at most this many entries at once.
MAX_PAGE_SIZE = 10_000
# A settlement counts at most 30 months that have the same number of samples.
CACHED_MONTH_COUNT = 32


class BreakdownReader:
    def __init__(self, ledger: LedgerClient) -> None:
        self._ledger = ledger
        # The statements of all members share one entry of each cache.
        self._histories: LoadingCache[MonthHistory] = LoadingCache(max_size=4)
        self._counted_months: LoadingCache[list[MonthValues]] = LoadingCache(max_size=4)
        self._settlements: LoadingCache[Settlement] = LoadingCache(max_size=4)
        self._quotas: LoadingCache[MonthQuotas] = LoadingCache(max_size=CACHED_MONTH_COUNT)

    async def create_breakdown(
        self, view: LedgerView, month: Month, member: Member, revenue_cents: int, names_subjects: bool
    ) -> Breakdown:
        """names_subjects requires a caller that may read the member's profile."""
        ledger = self._ledger
        stored = await ledger.treasury.get_settlement(month.month) if month.is_settled else None
        rule_version = stored.rule_version if stored else None
        # These determine the terms: the pay rules of a month that has opened are final.
        end_step = view.head.model_version if month.end_step is None else month.end_step
        key = get_generation(view.epoch), month.month, end_step, rule_version
        history = await self._histories.get_value(
            key, lambda: load_month_history(ledger.store, ledger.replicas, view, month, rule_version)
        )
        earlier: AdjustmentLogs
        if stored:
            adjustments, earlier = stored.adjustments, stored.earlier_adjustments or {}
        else:
            adjustments = await ledger.treasury.list_adjustments(month.month)
            earlier = await history.read_earlier_adjustments(ledger.store)
        values_key = key, adjustments, tuple(earlier.items())
        months = await self._counted_months.get_value(
            values_key, lambda: asyncio.to_thread(history.value_months, adjustments, earlier)
        )
        settlement = await self._settlements.get_value(
            (values_key, revenue_cents),
            lambda: asyncio.to_thread(history.settle_month, revenue_cents, adjustments, earlier),
        )
        samples = {
            each.totals.month: await self._read_entries(view, member, each.totals, names_subjects)
            for each in months
            if each.totals.entry_counts.get(member.member_id)
        }
        quotas = {
            each.totals.month: await self._read_quotas(view, each.totals.end_step)
            for each in months
            if each.totals.month in samples
        }
        costs = await asyncio.to_thread(compute_costs, settlement, member.member_id, months, quotas, samples)
        return _describe_costs(settlement, month, member.member_id, months, costs)

    async def _read_quotas(self, view: LedgerView, end_step: int) -> MonthQuotas:
        async def load_quotas() -> MonthQuotas:
            control = await self._ledger.replicas.get_control_state(view.head, end_step)
            return await asyncio.to_thread(MonthQuotas, control)

        return await self._quotas.get_value((get_generation(view.epoch), end_step), load_quotas)

    async def _read_entries(
        self, view: LedgerView, member: Member, totals: MonthTotals, names_subjects: bool
    ) -> MemberEntries:
        read_page = functools.partial(
            self._ledger.replicas.get_member_entries, view.head, member.index, includes_scales=True
        )
        if (entry_count := totals.entry_counts[member.member_id]) > MAX_ENTRY_COUNT:
            spacing = (totals.end_step - totals.start_step) // PAGE_COUNT
            pages = [
                await read_page(totals.start_step + page * spacing, PAGE_SIZE) for page in range(PAGE_COUNT)
            ]
        else:
            pages, start_step = [], totals.start_step
            for offset in range(0, entry_count, MAX_PAGE_SIZE):
                pages.append(await read_page(start_step, min(MAX_PAGE_SIZE, entry_count - offset)))
                start_step = pages[-1][0][-1] + 1
        # A page that starts while the member is not enrolled continues at its next entry.
        steps, rows = np.unique([step for page in pages for step in page[0]], return_index=True)
        is_in_month = steps < totals.end_step
        entries = np.concatenate([page[1] for page in pages])[rows[is_in_month]]
        rules = await self._read_rules(view, member, entries) if names_subjects else {}
        weights, average_quotas = np.concatenate([page[3] for page in pages])[rows[is_in_month]].T
        return MemberEntries(steps[is_in_month], entries, weights, average_quotas, rules)

    async def _read_rules(self, view: LedgerView, member: Member, entries: Entries) -> dict[int, Rules]:
        versions = Counter(entries["profile_version"][entries["status"] == Status.VETOED].tolist())
        versions.update(entries["exclusion_version"][entries["excluded_count"] > 0].tolist())
        return {
            version: (await self._ledger.replicas.get_profile(view.head, member.member_id, version)).rules
            for version, _ in versions.most_common(MAX_PROFILE_COUNT)
        }


def _describe_costs(
    settlement: Settlement, month: Month, member_id: str, months: list[MonthValues], costs: list[Cost]
) -> Breakdown:
    adjustment = select_effective_adjustments(settlement.adjustments).get(member_id)
    # The member must see the operator's reason even if the decision cost nothing.
    if adjustment and all(cost.cause != ADJUSTMENT for cost in costs):
        costs = [*costs, Cost(ADJUSTMENT, 0, 0)]
    amount_cents = settlement.amounts.get(member_id, 0)
    return Breakdown(
        month=month.month,
        member_id=member_id,
        is_settled=month.is_settled,
        settlement_rule=settlement.settlement_rule,
        counted_months=[each.totals.month for each in reversed(months)],
        counted_step_count=sum(each.totals.end_step - each.totals.start_step for each in months),
        is_sampled=any(each.totals.entry_counts.get(member_id, 0) > MAX_ENTRY_COUNT for each in months),
        revenue_cents=settlement.revenue_cents,
        unallocated_cents=settlement.unallocated_cents,
        reference_cents=amount_cents + sum(cost.cents for cost in costs),
        amount_cents=amount_cents,
        cents_by_month=divide_amount(settlement, member_id, months),
        lines=[
            describe_cost(cost, _find_adjustment(settlement, member_id, cost) or adjustment) for cost in costs
        ],
    )


def _find_adjustment(settlement: Settlement, member_id: str, cost: Cost) -> Adjustment | None:
    """Return the adjustment of an earlier month that has caused cost, if any."""
    if cost.cause.code != EARLIER_ADJUSTMENT_CODE or not settlement.earlier_adjustments:
        return None
    return select_effective_adjustments(settlement.earlier_adjustments[cost.cause.subject or ""])[member_id]
