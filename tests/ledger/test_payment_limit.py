"""A restored ledger pays no more than a month's revenue."""

import random

import pytest
from msgspec.structs import replace

from guildhall.accounting.audit.exports import audit_export
from guildhall.accounting.pay.payouts import complete_payouts
from guildhall.accounting.pay.settlement import Payment, allocate_revenue, compute_settlement, create_payout
from guildhall.errors import ConflictError
from guildhall.ledger.export import stream_export
from guildhall.ledger.months.payout_table import read_payouts
from tests.support.coroutines import run_async
from tests.support.memory_ledger import FIRST_MONTH, MemoryLedger

REVENUES = {FIRST_MONTH: 1000}


async def create_restored_ledger():
    """Its month settles to alder=500, birch=300 and cedar=200."""
    ledger = MemoryLedger()
    await ledger.commit_step({"alder": 5, "birch": 3, "cedar": 2})
    await ledger.restore_from_dump()
    await ledger.treasury.end_month(FIRST_MONTH)
    return ledger


def create_payments(**amounts):
    return [Payment(FIRST_MONTH, member_id, cents, "wire") for member_id, cents in amounts.items()]


@pytest.mark.parametrize(
    ("transferred_cents", "expected_amounts"),
    [
        (1000, {"birch": 0, "cedar": 0}),
        (750, {"birch": 150, "cedar": 100}),
        (400, {"birch": 300, "cedar": 200}),
    ],
)
@run_async
async def test_members_outside_the_payment_file_divide_the_remaining_revenue(
    tmp_path, transferred_cents, expected_amounts
):
    ledger = await create_restored_ledger()
    treasury = ledger.treasury
    await treasury.reconcile_payments(REVENUES, create_payments(alder=transferred_cents), True)
    assert (await treasury.request_payout(FIRST_MONTH, "birch")).amount_cents == expected_amounts["birch"]
    _, *unpaid = await treasury.list_due_payouts(FIRST_MONTH, include_unrequested=True)
    assert {payout.member_id: payout.amount_cents for payout in unpaid} == expected_amounts
    for member_id, expected_cents in [*expected_amounts.items()] * 2:
        assert (await treasury.mark_paid(FIRST_MONTH, member_id, "batch")).payment_cents == expected_cents
        assert (await treasury.request_payout(FIRST_MONTH, member_id)).amount_cents == expected_cents
    path = tmp_path / "export"
    path.write_bytes(b"".join([chunk async for chunk in stream_export(ledger)]))
    assert sum(payout.payment_cents for payout in audit_export(path).payouts.values()) <= 1000


@run_async
async def test_batch_records_the_due_amounts_or_nothing():
    treasury = (await create_restored_ledger()).treasury
    await treasury.reconcile_payments(REVENUES, create_payments(alder=750), True)
    with pytest.raises(ConflictError, match="already paid"):
        await treasury.mark_all_paid(FIRST_MONTH, ["birch", "alder"], "batch")
    assert len(await treasury.list_payouts(FIRST_MONTH)) == 1
    for _ in range(2):
        payouts = await treasury.mark_all_paid(FIRST_MONTH, ["birch", "cedar", "birch"], "batch")
        assert [(each.amount_cents, each.payment_cents) for each in payouts] == [(300, 150), (200, 100)]
        assert payouts == (await treasury.list_payouts(FIRST_MONTH))[1:]


@run_async
async def test_batch_does_not_replace_a_concurrent_single_payment(monkeypatch):
    ledger = MemoryLedger()
    await ledger.commit_step({"alder": 5, "birch": 3})
    await ledger.treasury.settle_month(FIRST_MONTH, 800, end_early=True)

    async def read_payouts_before_payment(store, month):
        table = await read_payouts(store, month)
        await ledger.treasury.mark_paid(FIRST_MONTH, "birch", "wire")
        return table

    monkeypatch.setattr("guildhall.ledger.months.treasury.read_payouts", read_payouts_before_payment)
    with pytest.raises(ConflictError, match="already paid"):
        await ledger.treasury.mark_all_paid(FIRST_MONTH, ["alder", "birch"], "batch")
    assert [payout.payment_reference for payout in await ledger.treasury.list_payouts(FIRST_MONTH)] == [
        "wire"
    ]


@run_async
async def test_transfers_above_the_revenue_are_refused_in_one_call_or_several():
    treasury = (await create_restored_ledger()).treasury
    with pytest.raises(ConflictError, match="transferred_cents=1001, which exceeds revenue_cents=1000"):
        await treasury.reconcile_payments(REVENUES, create_payments(alder=900, birch=101), True)
    await treasury.reconcile_payments(REVENUES, create_payments(alder=900), True)
    with pytest.raises(ConflictError, match="exceeds revenue_cents=1000"):
        await treasury.reconcile_payments({}, create_payments(birch=300), False)


@run_async
async def test_no_payout_is_marked_before_the_reconciliation():
    ledger = await create_restored_ledger()
    await ledger.treasury.reconcile_payments(REVENUES, [], True)
    await ledger.restore_from_dump()
    with pytest.raises(ConflictError, match="restore reconcile"):
        await ledger.treasury.mark_paid(FIRST_MONTH, "birch", "wire")


@pytest.mark.parametrize("seed", range(10))
def test_due_amounts_do_not_depend_on_the_order_of_payments(seed):
    generator = random.Random(seed)
    revenue_cents = generator.choice((50, 10**4, 10**30))
    weights, lost_weights = ({f"m{index}": generator.randrange(9) for index in range(30)} for _ in range(2))
    settlement = compute_settlement(FIRST_MONTH, 0, 1, revenue_cents, weights)
    transfers = allocate_revenue(revenue_cents, lost_weights)
    paid = [
        replace(create_payout(settlement, member_id), payment_reference="wire", transferred_cents=cents)
        for member_id, cents in transfers.items()
        if cents > settlement.amounts[member_id]
    ]
    unpaid = [payout for payout in complete_payouts(settlement, paid).values() if not payout.is_paid]
    assert sum(payout.payment_cents for payout in paid + unpaid) == revenue_cents
    generator.shuffle(unpaid)
    for payout in unpaid:
        assert payout.amount_cents <= settlement.amounts[payout.member_id]
        assert complete_payouts(settlement, paid)[payout.member_id] == payout
        paid.append(replace(payout, payment_reference="batch"))
