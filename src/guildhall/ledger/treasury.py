"""Month ends, settlements and payouts. Every operation names its month and is idempotent."""

import asyncio
import logging
import time

import msgspec
from msgspec.structs import replace

from guildhall.accounting.months import Month, find_month, has_calendar_month_ended
from guildhall.accounting.settlement import (
    Payout,
    Settlement,
    compute_settlement,
    compute_weights,
    create_payout,
    validate_revenue,
    verify_total,
)
from guildhall.errors import ConflictError, InvalidInputError, NotFoundError, UnavailableError
from guildhall.ledger import keys
from guildhall.ledger.calendar import replace_calendar, start_month_end
from guildhall.ledger.metadata import LedgerView, MetadataStore
from guildhall.ledger.replica_client import ReplicaClient
from guildhall.ledger.transactions import (
    Condition,
    Get,
    Put,
    RevisionCondition,
    TransactionStore,
    ValueCondition,
)

logger = logging.getLogger(__name__)

CALENDAR_INTERVAL_SECONDS = 2.0
MAX_REFERENCE_LENGTH = 140


class Treasury:
    """quorum_size is the number of replica clocks that must pass a month's calendar end to end it."""

    def __init__(
        self, store: TransactionStore, metadata: MetadataStore, replicas: ReplicaClient, quorum_size: int
    ) -> None:
        self._store = store
        self._metadata = metadata
        self._replicas = replicas
        self._quorum_size = quorum_size

    async def end_month(self, month: str) -> Month:
        """Fix the step range of month and open the next one, unless that has happened already."""
        while True:
            view = await self._metadata.read_view()
            if (current := _get_started_month(view, month)).state != "open":
                return current
            await start_month_end(self._store, view.months)

    async def end_elapsed_months(self) -> None:
        """End each month whose own calendar end has passed on a majority of the replicas' clocks."""
        view = await self._metadata.read_view()
        statuses = await self._replicas.get_statuses()
        clock_times = [status.clock_time for status in statuses.values() if status is not None]
        time_zone = view.control.manifest.time_zone
        while has_calendar_month_ended(view.open_month, time_zone, clock_times, self._quorum_size):
            ended = await self.end_month(view.open_month)
            logger.info("month=%s ended at end_step=%s", ended.month, ended.end_step)
            view = await self._metadata.read_view()

    async def run_calendar(self) -> None:
        """End months on time until cancelled. Any number of processes may run this concurrently."""
        while True:
            await asyncio.sleep(CALENDAR_INTERVAL_SECONDS)
            try:
                view = self._metadata.latest_view or await self._metadata.read_view()
                # Every replica runs this loop, so only those whose own month has ended poll the clocks.
                if has_calendar_month_ended(
                    view.open_month, view.control.manifest.time_zone, [time.time()], 1
                ):
                    await self.end_elapsed_months()
            except UnavailableError as error:
                logger.debug("calendar check failed: %s", error)

    async def preview_settlement(self, month: str, revenue_cents: int) -> Settlement:
        """Compute a settlement without storing it. An open month covers the steps committed so far."""
        view = await self._metadata.read_view()
        return await self._compute_settlement(view, _get_started_month(view, month), revenue_cents)

    async def settle_month(self, month: str, revenue_cents: int, end_early: bool = False) -> Settlement:
        """Store the one settlement of month, or return it if it exists with the same revenue.

        Raises ConflictError for another revenue, a future month, or an open month without end_early.
        """
        validate_revenue(revenue_cents)
        if end_early:
            await self.end_month(month)
        view = await self._metadata.read_view()
        while (current := _get_started_month(view, month)).state == "ended":
            await self._store_settlement(view, await self._compute_settlement(view, current, revenue_cents))
            view = await self._metadata.read_view()
        if current.state == "open":
            raise ConflictError(f"month={month} is still open; settling it now requires end_early")
        settlement = await self._read_settlement(month)
        if settlement.revenue_cents != revenue_cents:
            raise ConflictError(
                f"month={month} is already settled with revenue_cents={settlement.revenue_cents}; "
                f"received revenue_cents={revenue_cents}"
            )
        return settlement

    async def get_settlement(self, month: str) -> Settlement:
        """Raises NotFoundError unless month is settled."""
        if not _is_settled(await self._metadata.read_view(), month):
            raise NotFoundError(f"month={month} has no settlement")
        return await self._read_settlement(month)

    async def request_payout(self, month: str, member_id: str) -> Payout:
        """Record the member's one payout, and return it as first requested, even if it is paid by now.

        Raises ConflictError unless month is settled.
        """
        view = await self._metadata.read_view()
        view.control.get_member(member_id)
        if not _is_settled(view, month):
            raise ConflictError(f"month={month} is not settled, so it has no payouts yet")
        payout = create_payout(await self._read_settlement(month), member_id)
        await self._store_payout(payout, RevisionCondition(_get_payout_key(payout), 0))
        return payout

    async def mark_paid(self, month: str, member_id: str, payment_reference: str) -> Payout:
        """Record the transfer of a payout, requested or not. Raises ConflictError for a second reference."""
        _validate_reference(payment_reference)
        payout = await self.request_payout(month, member_id)
        is_unpaid = ValueCondition(_get_payout_key(payout), keys.encode_value(payout))
        payout = await self._store_payout(replace(payout, payment_reference=payment_reference), is_unpaid)
        if payout.payment_reference != payment_reference:
            raise ConflictError(
                f"payout_id={payout.payout_id} is already paid with "
                f"payment_reference={payout.payment_reference!r}; received {payment_reference!r}"
            )
        return payout

    async def list_payouts(self, month: str) -> list[Payout]:
        """Return the requested or paid payouts of month, ordered by member_id."""
        result = await self._store.run_transaction([], [keys.create_prefix_read(f"{keys.PAYOUTS}{month}/")])
        return [msgspec.json.decode(result.values[key].value, type=Payout) for key in sorted(result.values)]

    async def _compute_settlement(self, view: LedgerView, month: Month, revenue_cents: int) -> Settlement:
        end_step = view.head.model_version if month.end_step is None else month.end_step
        start = await self._replicas.get_balances(view.head, month.start_step)
        end = await self._replicas.get_balances(view.head, end_step)
        weights = compute_weights(view.control.members, start, end)
        return compute_settlement(month.month, month.start_step, end_step, revenue_cents, weights)

    async def _store_settlement(self, view: LedgerView, settlement: Settlement) -> None:
        """Write settlement and mark its month as settled, unless the calendar has changed since view."""
        months = tuple(
            replace(month, is_settled=True) if month.month == settlement.month else month
            for month in view.months
        )
        write = Put(keys.SETTLEMENTS + settlement.month, keys.encode_value(settlement))
        await replace_calendar(self._store, keys.Calendar(view.months), keys.Calendar(months), write)

    async def _read_settlement(self, month: str) -> Settlement:
        key = keys.SETTLEMENTS + month
        result = await self._store.run_transaction([], [Get(key)])
        settlement = msgspec.json.decode(result.values[key].value, type=Settlement)
        verify_total(settlement)
        return settlement

    async def _store_payout(self, payout: Payout, condition: Condition) -> Payout:
        """Write payout if condition holds, and return the stored payout in either case."""
        key = _get_payout_key(payout)
        write = Put(key, keys.encode_value(payout))
        result = await self._store.run_transaction([condition], [write, Get(key)], [Get(key)])
        return msgspec.json.decode(result.values[key].value, type=Payout)


def _get_started_month(view: LedgerView, month: str) -> Month:
    if (found := find_month(view.months, month)) is None:
        raise ConflictError(
            f"month={month} is outside the ledger's months, {view.months[0].month} to {view.open_month}"
        )
    return found


def _is_settled(view: LedgerView, month: str) -> bool:
    found = find_month(view.months, month)
    return found is not None and found.is_settled


def _get_payout_key(payout: Payout) -> str:
    return f"{keys.PAYOUTS}{payout.month}/{payout.member_id}"


def _validate_reference(reference: str) -> None:
    if not (reference.strip() and reference.isprintable() and len(reference) <= MAX_REFERENCE_LENGTH):
        raise InvalidInputError(
            f"payment_reference={reference[:MAX_REFERENCE_LENGTH]!r} must have "
            f"1 to {MAX_REFERENCE_LENGTH} printable characters"
        )
