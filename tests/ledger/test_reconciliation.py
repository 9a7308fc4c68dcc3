"""A reconciliation changes no amount silently, and none of a month that has lost nothing."""

import asyncio
import contextlib
from datetime import UTC, datetime

import pytest
from msgspec.structs import replace

from guildhall.accounting.pay.payouts import sum_transfers
from guildhall.accounting.pay.settlement import Payment, settle_totals
from guildhall.errors import ConflictError
from guildhall.ledger.months import payout_table
from tests.ledger.test_payment_limit import REVENUES, create_payments, create_restored_ledger
from tests.support.coroutines import run_async
from tests.support.faulty_store import retry_until_available
from tests.support.memory_ledger import FIRST_MONTH, MemoryLedger

ALL_PAYMENTS = create_payments(alder=500, birch=300, cedar=200)


@pytest.mark.parametrize("payment_count", range(3))
@run_async
async def test_lost_settlement_needs_acceptance_unless_payments_confirm_every_amount(payment_count):
    ledger = await create_restored_ledger()
    revision = ledger.store.revision
    with pytest.raises(ConflictError, match="may differ from the lost settlement"):
        await ledger.treasury.reconcile_payments(REVENUES, ALL_PAYMENTS[:payment_count], False)
    assert ledger.store.revision == revision
    assert await ledger.treasury.reconcile_payments(REVENUES, ALL_PAYMENTS, False) == []


@pytest.mark.parametrize(
    "case", ["ended_in_pause", "ended_before_backup", "settled_before_backup", "settled_after_restore"]
)
@run_async
async def test_month_that_lost_nothing_accepts_no_difference(case):
    ledger = MemoryLedger()
    await ledger.commit_step({"alder": 5, "birch": 3, "cedar": 2})
    await ledger.treasury.end_month(FIRST_MONTH)
    if case == "ended_before_backup":
        await ledger.commit_step()
    if case == "settled_before_backup":
        await ledger.treasury.settle_month(FIRST_MONTH, 1000)
    await ledger.restore_from_dump()
    if case == "settled_after_restore":
        await ledger.treasury.reconcile_payments({}, [], False)
        await ledger.treasury.settle_month(FIRST_MONTH, 1000)
    with pytest.raises(ConflictError, match="has lost no step"):
        await ledger.treasury.reconcile_payments(REVENUES, create_payments(alder=1000), True)
    assert await ledger.treasury.reconcile_payments(REVENUES, ALL_PAYMENTS, False) == []


@pytest.mark.parametrize("is_paused", [False, True])
@run_async
async def test_month_that_began_after_the_restore_has_no_lost_settlement(monkeypatch, is_paused):
    monkeypatch.setattr("guildhall.ledger.months.treasury.get_calendar_month", lambda *_: FIRST_MONTH)
    ledger = await create_restored_ledger()
    await ledger.treasury.reconcile_payments({}, [], False)
    for month in ("2027-02", "2027-03"):
        if not is_paused:
            await ledger.commit_step()
        await ledger.treasury.end_month(month)
    with pytest.raises(ConflictError, match="began after the restore"):
        await ledger.treasury.reconcile_payments({month: 10}, [Payment(month, "alder", 10, "wire")], True)


@pytest.mark.parametrize(
    ("format_version", "paid_version", "expected_version"),
    [(3, 1, 1), (3, 2, 2), (4, 2, 2), (4, 1, 4), (5, 2, 4), (3, 3, 3), (5, 3, 3), (6, 3, 4)],
)
@run_async
async def test_lost_settlement_of_an_earlier_release_keeps_its_rule(
    monkeypatch, format_version, paid_version, expected_version
):
    def settle_by_version(*arguments):
        settlement = settle_totals(*arguments)
        is_paid = settlement.rule_version == paid_version
        return replace(settlement, amounts={"alder": 1000}) if is_paid else settlement

    monkeypatch.setattr("guildhall.ledger.months.month_history.settle_totals", settle_by_version)
    ledger = await create_restored_ledger()
    ledger.replicas.records[:] = (
        replace(each, format_version=format_version) for each in ledger.replicas.records
    )
    await ledger.treasury.reconcile_payments(REVENUES, create_payments(alder=1000), True)
    assert (await ledger.treasury.get_settlement(FIRST_MONTH)).rule_version == expected_version


@run_async
async def test_forgotten_payment_is_recorded_after_an_ordinary_settlement():
    treasury = (await create_restored_ledger()).treasury
    await treasury.reconcile_payments({}, [], False)
    await treasury.settle_month(FIRST_MONTH, 1000)
    await treasury.reconcile_payments(REVENUES, create_payments(alder=750), True)
    assert (await treasury.request_payout(FIRST_MONTH, "birch")).amount_cents == 150


@run_async
async def test_wrong_payment_lowers_no_payout_of_a_month_without_a_lost_settlement():
    treasury = (await create_restored_ledger()).treasury
    await treasury.reconcile_payments({}, [], False)
    await treasury.settle_month(FIRST_MONTH, 1000)
    await treasury.reconcile_payments({}, create_payments(cedar=200), True)
    with pytest.raises(ConflictError, match="no lost settlement"):
        await treasury.reconcile_payments({}, create_payments(alder=800), True)
    assert (await treasury.request_payout(FIRST_MONTH, "birch")).amount_cents == 300


@run_async
async def test_clock_ends_no_month_before_the_reconciliation():
    ledger = MemoryLedger()
    await ledger.restore_from_dump()
    ledger.replicas.clock_times = [datetime(2027, 2, 2, tzinfo=UTC).timestamp()] * 3
    await ledger.treasury.end_elapsed_months()
    assert (await ledger.metadata.read_view()).open_month == FIRST_MONTH
    await ledger.treasury.reconcile_payments({}, [], False)
    assert (await ledger.metadata.read_view()).open_month == "2027-02"


@run_async
async def test_concurrent_payments_stay_within_the_revenue():
    async def run_after(yield_count, request):
        for _ in range(yield_count):
            await asyncio.sleep(0)
        with contextlib.suppress(ConflictError):
            await request

    totals = set()
    for yield_count in range(-30, 30):
        ledger = await create_restored_ledger()
        await ledger.treasury.reconcile_payments(REVENUES, [], True)
        await asyncio.gather(
            run_after(yield_count, ledger.treasury.reconcile_payments({}, create_payments(alder=900), True)),
            run_after(-yield_count, ledger.treasury.mark_paid(FIRST_MONTH, "birch", "batch")),
        )
        totals.add(sum_transfers(await ledger.treasury.list_payouts(FIRST_MONTH)))
    assert totals == {300, 960}


@pytest.mark.parametrize("fault_probability", [0, 0.5])
@run_async
async def test_payments_of_several_transactions_are_stored_once(monkeypatch, fault_probability):
    monkeypatch.setattr(payout_table, "MAX_PAYMENTS_PER_WRITE", 1)
    ledger = await create_restored_ledger()
    ledger.store.fault_probability = fault_probability
    await retry_until_available(ledger.treasury.reconcile_payments, REVENUES, ALL_PAYMENTS, False)
    ledger.store.replay_writes()
    payouts = await ledger.treasury.list_payouts(FIRST_MONTH)
    assert [payout.payment_cents for payout in payouts if payout.is_paid] == [500, 300, 200]
