"""Month ends, settlements and payouts. Every operation names its month and is idempotent."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Mapping, Sequence

import msgspec
from msgspec.structs import replace

from guildhall.accounting.control.adjustments import Adjustment, validate_adjustment
from guildhall.accounting.control.events import TreasuryReconciled
from guildhall.accounting.control.months import (
    Month,
    find_month,
    get_calendar_month,
    get_started_month,
    has_calendar_month_ended,
)
from guildhall.accounting.pay.payouts import (
    complete_payouts,
    record_transfer,
    require_reference,
    validate_reference,
)
from guildhall.accounting.pay.settlement import (
    Payment,
    Payout,
    Settlement,
    create_payout,
    validate_revenue,
)
from guildhall.accounting.pay.valuation import RULE_VERSION, list_rule_versions
from guildhall.accounting.records import decode_record_header
from guildhall.errors import ConflictError, NotFoundError, RateLimitError, UnavailableError
from guildhall.ledger.control.metadata import LedgerView, MetadataStore
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import (
    Condition,
    Get,
    Put,
    RevisionCondition,
    TransactionStore,
    ValueCondition,
)
from guildhall.ledger.keyspace.write_guard import GuardedStore, WriteGuard
from guildhall.ledger.months.adjustment_log import AdjustmentLog, append_adjustment, read_adjustments
from guildhall.ledger.months.calendar import start_month_end
from guildhall.ledger.months.lost_months import LostMonths, read_lost_months
from guildhall.ledger.months.month_history import load_month_history
from guildhall.ledger.months.pay_schedule import adopt_due_pay_rules
from guildhall.ledger.months.payout_table import (
    create_difference_permission,
    get_payout_key,
    read_payouts,
    store_payments,
)
from guildhall.ledger.months.reconciliation import MonthReconciliation, create_paid_payouts
from guildhall.ledger.months.settlement_store import SettlementStore
from guildhall.ledger.replication.replica_client import ReplicaClient

logger = logging.getLogger(__name__)

CALENDAR_INTERVAL_SECONDS = 2.0


class Treasury:
    def __init__(
        self,
        store: TransactionStore,
        metadata: MetadataStore,
        replicas: ReplicaClient,
        guard: WriteGuard | None = None,
        settlements: SettlementStore | None = None,
    ) -> None:
        self._store = GuardedStore(store, guard) if guard else store
        # For derived values, whose writes must not consume the guard.
        self._unguarded_store = store
        self._guard = guard
        self._metadata = metadata
        self._replicas = replicas
        self._settlements = settlements or SettlementStore(replicas)

    def bind_guard(self, guard: WriteGuard) -> "Treasury":
        """Return a treasury whose writes raise StaleReadError once guard has failed."""
        return Treasury(self._unguarded_store, self._metadata, self._replicas, guard, self._settlements)

    async def end_month(self, month: str) -> Month:
        """Fix the step range of month and open the next one, unless that has happened already."""
        while True:
            view = await self._metadata.read_view()
            if (current := get_started_month(view.months, month)).state != "open":
                await self._adopt_due_pay_rules(view)
                return current
            await start_month_end(self._store, view.months)

    async def end_elapsed_months(self) -> None:
        """End each month whose own calendar end has passed on the clocks of replicas that can commit.

        A restored ledger waits for reconcile_payments, so that lost pay rules can still be scheduled.
        """
        view = await self._metadata.read_view()
        if view.control.restore.needs_reconciliation:
            return
        statuses = await self._replicas.get_statuses()
        clock_times = {name: status.clock_time for name, status in statuses.items() if status is not None}
        time_zone = view.control.manifest.time_zone

        def has_ended(month: str) -> bool:
            names = [
                name for name, now in clock_times.items() if has_calendar_month_ended(month, time_zone, now)
            ]
            return self._replicas.tracker.configuration.has_majority(names)

        while has_ended(view.open_month):
            ended = await self.end_month(view.open_month)
            logger.info("month=%s ended at end_step=%s", ended.month, ended.end_step)
            view = await self._metadata.read_view()

    async def run_calendar(self) -> None:
        """End months on time until cancelled. Any number of processes may run this concurrently."""
        while True:
            await asyncio.sleep(CALENDAR_INTERVAL_SECONDS)
            try:
                view = self._metadata.latest_view or await self._metadata.read_view()
                # Completes an end_month that was interrupted.
                await self._adopt_due_pay_rules(view)
                # Every replica runs this loop, so only those whose own month has ended poll the clocks.
                if has_calendar_month_ended(view.open_month, view.control.manifest.time_zone, time.time()):
                    await self.end_elapsed_months()
            except UnavailableError as error:
                logger.debug("calendar check failed: %s", error)

    async def preview_settlement(self, month: str, revenue_cents: int) -> Settlement:
        """Compute a settlement without storing it. An open month covers the steps committed so far."""
        view = await self._metadata.read_view()
        return await self._preview_settlement(view, get_started_month(view.months, month), revenue_cents)

    async def adjust_member(self, month: str, adjustment: Adjustment) -> Adjustment:
        """Record adjustment, unless the member's last one in month is the same decision. Return either.

        Raises ConflictError for a settled or future month.
        """
        validate_adjustment(adjustment)
        while True:
            view = await self._metadata.read_view()
            current = get_started_month(view.months, month)
            view.control.get_member(adjustment.member_id)
            log = await read_adjustments(self._store, month)
            # A concurrent decision may have followed this call's own append.
            if adjustment in log.adjustments:
                return adjustment
            own = [each for each in log.adjustments if each.member_id == adjustment.member_id]
            if own and own[-1].decision == adjustment.decision:
                return own[-1]
            if current.is_settled:
                raise ConflictError(f"month={month} is settled, so its amounts are final")
            await append_adjustment(self._store, view.months, month, log, adjustment)

    async def list_adjustments(self, month: str) -> tuple[Adjustment, ...]:
        """Return every decision on month in order, including those that a later one replaced."""
        return (await read_adjustments(self._store, month)).adjustments

    async def settle_month(self, month: str, revenue_cents: int, end_early: bool = False) -> Settlement:
        """Store the one settlement of month, or return it if it exists with the same revenue.

        Raises ConflictError for another revenue, a future month, an open month without end_early, or a
        restored ledger before reconcile_payments.
        """
        validate_revenue(revenue_cents)
        (await self._metadata.read_view()).control.restore.require_reconciliation()
        if end_early:
            await self.end_month(month)
        return await self._settle_ended_month(month, revenue_cents)

    async def reconcile_payments(
        self, revenue_cents_by_month: Mapping[str, int], payments: Sequence[Payment], accept_differences: bool
    ) -> list[Payout]:
        """Record the settlements and payments that a restore lost, and then allow new ones.

        A month that lost steps settles to other amounts than were paid. Those payments require
        accept_differences, and are returned. They can lower what is due to the unpaid members.
        A lost settlement also requires accept_differences unless the payments confirm all its amounts.
        All arguments are validated before the first write.
        """
        while True:
            view = await self._metadata.read_view()
            if view.control.restore.step is None and (revenue_cents_by_month or payments):
                raise ConflictError("the ledger was not restored from a backup, so it has lost no payment")
            lost_months, is_unchanged = await read_lost_months(self._store)
            reconciliations = [
                await self._prepare_reconciliation(
                    view, lost_months, month, revenue_cents_by_month.get(month), payments
                )
                for month in sorted({*revenue_cents_by_month, *(payment.month for payment in payments)})
            ]
            for reconciliation in reconciliations:
                reconciliation.validate_amounts(accept_differences)
            if await self._store_reconciliations(reconciliations):
                break
        # Last, so that an interrupted reconciliation releases nothing.
        if view.control.restore.needs_reconciliation:
            last_month = max(
                view.open_month, get_calendar_month(time.time(), view.control.manifest.time_zone)
            )
            write = Put(keys.LOST_MONTHS, keys.encode_value(replace(lost_months, last_month=last_month)))
            guard = WriteGuard((is_unchanged, *(self._guard.conditions if self._guard else ())), (write,))
            await self._metadata.append_change(TreasuryReconciled(), guard=guard)
            await self.end_elapsed_months()
        return [payout for each in reconciliations for payout in each.differences]

    async def get_settlement(self, month: str) -> Settlement:
        """Raises NotFoundError unless month is settled."""
        view = await self._metadata.read_view()
        if not _is_settled(view, month):
            raise NotFoundError(f"month={month} has no settlement")
        return await self._read_settlement(view, month)

    async def request_payout(self, month: str, member_id: str) -> Payout:
        """Record the member's one payout, and return it as due, even if it is paid by now.

        Raises ConflictError unless month is settled, and for a restored ledger before reconcile_payments.
        """
        settlement, is_restored = await self._read_payable_settlement(month, member_id)
        payout = create_payout(settlement, member_id)
        await self._store_payout(payout, RevisionCondition(get_payout_key(payout), 0))
        # Only a restore makes a transfer differ, so other ledgers skip the read of all payouts.
        if not is_restored:
            return payout
        due = complete_payouts(settlement, await self.list_payouts(month))[member_id]
        return replace(payout, amount_cents=due.payment_cents)

    async def mark_paid(self, month: str, member_id: str, payment_reference: str) -> Payout:
        """Record the transfer of a payout, requested or not. Raises ConflictError for a second reference."""
        validate_reference(payment_reference)
        settlement, is_restored = await self._read_payable_settlement(month, member_id)
        if is_restored:
            return (await self.mark_all_paid(month, [member_id], payment_reference))[0]
        stored = await self._store_payment(create_payout(settlement, member_id), payment_reference)
        require_reference(stored, payment_reference)
        return stored

    async def mark_all_paid(
        self, month: str, member_ids: Sequence[str], payment_reference: str
    ) -> list[Payout]:
        """Like mark_paid for each distinct member, with the amounts that the month's other payments leave."""
        validate_reference(payment_reference)
        settlement, _ = await self._read_payable_settlement(month, *member_ids)
        while True:
            table = await read_payouts(self._store, month)
            current, paid, added = complete_payouts(settlement, table.payouts), [], []
            for member_id in dict.fromkeys(member_ids):
                unpaid = create_payout(settlement, member_id)
                if not (payout := current.get(member_id, unpaid)).is_paid:
                    added.append(payout := record_transfer(unpaid, payout.amount_cents, payment_reference))
                require_reference(payout, payment_reference)
                paid.append(payout)
            if await store_payments(self._store, table, added):
                return paid

    async def list_due_payouts(self, month: str, include_unrequested: bool) -> list[Payout]:
        """Like list_payouts, but amount_cents of an unpaid payout is what is due; see complete_payouts.

        Raises ConflictError for a restored ledger before reconcile_payments.
        """
        view = await self._metadata.read_view()
        view.control.restore.require_reconciliation()
        if not _is_settled(view, month):
            return []
        stored = await self.list_payouts(month)
        payouts = complete_payouts(await self._read_settlement(view, month), stored)
        return list(payouts.values()) if include_unrequested else [payouts[each.member_id] for each in stored]

    async def list_payouts(self, month: str) -> list[Payout]:
        """Return the requested or paid payouts of month as stored, ordered by member_id."""
        return (await read_payouts(self._store, month)).payouts

    async def _prepare_reconciliation(
        self,
        view: LedgerView,
        lost_months: LostMonths,
        month: str,
        revenue_cents: int | None,
        payments: Sequence[Payment],
    ) -> MonthReconciliation:
        current, restore = get_started_month(view.months, month), view.control.restore
        restored_step = restore.step or 0
        payments = [payment for payment in payments if payment.month == month]
        table, log = await read_payouts(self._store, month), None
        is_later = month > (lost_months.last_month or month) or (
            current.start_step > restored_step and not restore.needs_reconciliation
        )
        is_earlier = month < (lost_months.first_month or month) or (current.end_step or 0) < restored_step
        may_have_lost_steps = not (is_earlier or is_later)
        # Only a lost settlement can have paid other amounts, and the request states one by its revenue.
        if may_have_lost_steps and revenue_cents is not None:
            table = table._replace(allows_differences=True)
        if current.is_settled:
            settlement = await self._read_settlement(view, month)
            if revenue_cents is not None:
                _require_revenue(settlement, revenue_cents)
        elif is_later:
            raise ConflictError(f"month={month} began after the restore, so it has lost no settlement")
        elif current.end_step is None:
            raise ConflictError(f"month={month} is open; end it with `guildhall month end` first")
        elif revenue_cents is None:
            raise ConflictError(f"month={month} has payments but no settlement; state its revenue")
        else:
            log = await read_adjustments(self._store, month)
            settlement = await self._recompute_settlement(view, current, revenue_cents, log, payments)
        for payment in payments:
            view.control.get_member(payment.member_id)
        paid_payouts = create_paid_payouts(settlement, table.payouts, payments)
        return MonthReconciliation(settlement, log, table, paid_payouts, may_have_lost_steps)

    async def _recompute_settlement(
        self,
        view: LedgerView,
        month: Month,
        revenue_cents: int,
        log: AdjustmentLog,
        payments: Sequence[Payment],
    ) -> Settlement:
        """Use an earlier release's rule if that release trained the month, and it gives the payments."""

        async def compute_settlement(rule_version: int) -> Settlement:
            return await self._compute_settlement(view, month, revenue_cents, log.adjustments, rule_version)

        latest = await compute_settlement(RULE_VERSION)
        (last_record,) = await self._replicas.get_records(view.head, latest.end_step - 1, latest.end_step)
        for rule_version in list_rule_versions(decode_record_header(last_record).format_version):
            settlement = latest if rule_version == RULE_VERSION else await compute_settlement(rule_version)
            if all(settlement.amounts.get(each.member_id, 0) == each.amount_cents for each in payments):
                return settlement
        return latest

    async def _store_reconciliations(self, reconciliations: Sequence[MonthReconciliation]) -> bool:
        """Return False as soon as a write finds that something has changed since the validation."""
        for each in reconciliations:
            if each.adjustment_log:
                view, month = await self._metadata.read_view(), each.settlement.month
                writes = [create_difference_permission(month)] if each.table.allows_differences else []
                if not _is_settled(view, month):
                    await self._store_settlement(view, each.adjustment_log, each.settlement, *writes)
        # The payments are validated again, against the stored settlements.
        if any(each.adjustment_log for each in reconciliations):
            return False
        for each in reconciliations:
            if not await store_payments(self._store, each.table, each.new_payouts):
                return False
        return True

    async def _settle_ended_month(self, month: str, revenue_cents: int) -> Settlement:
        view = await self._metadata.read_view()
        while (current := get_started_month(view.months, month)).state == "ended":
            log = await read_adjustments(self._store, month)
            settlement = await self._compute_settlement(view, current, revenue_cents, log.adjustments)
            await self._store_settlement(view, log, settlement)
            view = await self._metadata.read_view()
        if current.state == "open":
            raise ConflictError(f"month={month} is still open; settling it now requires end_early")
        return _require_revenue(await self._read_settlement(view, month), revenue_cents)

    async def _adopt_due_pay_rules(self, view: LedgerView) -> None:
        # run_calendar retries after a rate limit.
        with contextlib.suppress(RateLimitError):
            await adopt_due_pay_rules(self._metadata, view)

    async def _preview_settlement(self, view: LedgerView, month: Month, revenue_cents: int) -> Settlement:
        adjustments = await self.list_adjustments(month.month)
        return await self._compute_settlement(view, month, revenue_cents, adjustments)

    async def _compute_settlement(
        self,
        view: LedgerView,
        month: Month,
        revenue_cents: int,
        adjustments: tuple[Adjustment, ...],
        rule_version: int | None = None,
        earlier_counts: Sequence[tuple[str, int]] | None = None,
    ) -> Settlement:
        """earlier_counts limits the earlier months' adjustments; see SettlementDigest."""
        history = await load_month_history(self._unguarded_store, self._replicas, view, month, rule_version)
        earlier = await history.read_earlier_adjustments(self._unguarded_store)
        if earlier_counts is not None:
            earlier = {name: earlier.get(name, ())[:count] for name, count in earlier_counts}
        return await asyncio.to_thread(history.settle_month, revenue_cents, adjustments, earlier)

    async def _store_settlement(
        self, view: LedgerView, log: AdjustmentLog, settlement: Settlement, *writes: Put
    ) -> None:
        """Settle the month, unless the calendar of view, log or the replicas have changed."""
        await self._settlements.store_settlement(self._store, view, settlement, log.is_unchanged, writes)

    async def _read_settlement(self, view: LedgerView, month: str) -> Settlement:
        async def recompute(digest: keys.SettlementDigest) -> Settlement:
            settled, adjustments = get_started_month(view.months, month), await self.list_adjustments(month)
            return await self._compute_settlement(
                view,
                settled,
                digest.revenue_cents,
                adjustments,
                digest.rule_version,
                digest.earlier_adjustment_counts,
            )

        return await self._settlements.read_settlement(self._store, view, month, recompute)

    async def _read_payable_settlement(self, month: str, *member_ids: str) -> tuple[Settlement, bool]:
        """Return the settlement of month, and whether the ledger was ever restored."""
        view = await self._metadata.read_view()
        view.control.restore.require_reconciliation()
        for member_id in member_ids:
            view.control.get_member(member_id)
        if not _is_settled(view, month):
            raise ConflictError(f"month={month} is not settled, so it has no payouts yet")
        return await self._read_settlement(view, month), view.control.restore.step is not None

    async def _store_payment(self, unpaid: Payout, payment_reference: str) -> Payout:
        """Record the transfer of the settled amount, and return it or an earlier payment."""
        payout, key = replace(unpaid, payment_reference=payment_reference), get_payout_key(unpaid)
        stored = await self._store_payout(payout, RevisionCondition(key, 0))
        if not stored.is_paid:
            stored = await self._store_payout(payout, ValueCondition(key, keys.encode_value(unpaid)))
        return stored

    async def _store_payout(self, payout: Payout, condition: Condition) -> Payout:
        """Write payout if condition holds, and return the stored payout in either case."""
        key = get_payout_key(payout)
        write = Put(key, keys.encode_value(payout))
        result = await self._store.run_transaction([condition], [write, Get(key)], [Get(key)])
        return msgspec.json.decode(result.values[key].value, type=Payout)


def _is_settled(view: LedgerView, month: str) -> bool:
    found = find_month(view.months, month)
    return found is not None and found.is_settled


def _require_revenue(settlement: Settlement, revenue_cents: int) -> Settlement:
    if settlement.revenue_cents != revenue_cents:
        raise ConflictError(
            f"month={settlement.month} is already settled with revenue_cents={settlement.revenue_cents}; "
            f"received revenue_cents={revenue_cents}"
        )
    return settlement
