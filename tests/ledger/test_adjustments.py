"""The operator's decisions on a member's month."""

import asyncio

import msgspec
import pytest

from guildhall.accounting.control.adjustments import Adjustment
from guildhall.errors import ConflictError, IntegrityError, InvalidInputError, NotFoundError
from guildhall.ledger.keyspace import keys
from tests.support.coroutines import run_async
from tests.support.memory_ledger import FIRST_MONTH, MEMBER_IDS, MemoryLedger, audit_ledger


def create_adjustment(discount_percent, member_id="alder", reason="Copied rows", timestamp=1.0):
    return Adjustment(
        member_id=member_id,
        discount_percent=discount_percent,
        reason=reason,
        timestamp=timestamp,
        token_sha256="0" * 64,
    )


async def create_ended_ledger(seed=0):
    ledger = MemoryLedger(seed)
    await ledger.commit_step(dict.fromkeys(MEMBER_IDS, 100))
    await ledger.treasury.end_month(FIRST_MONTH)
    return ledger


@run_async
async def test_last_decision_counts_and_the_audit_reproduces_it(tmp_path):
    ledger = await create_ended_ledger()
    decisions = tuple(
        create_adjustment(percent, member_id)
        for percent, member_id in ((100, "alder"), (100, "birch"), (50, "alder"), (20, "cedar"), (0, "cedar"))
    )
    for decision in decisions:
        assert await ledger.treasury.adjust_member(FIRST_MONTH, decision) == decision
    preview = await ledger.treasury.preview_settlement(FIRST_MONTH, 600)
    settlement = await ledger.treasury.settle_month(FIRST_MONTH, 600)
    assert settlement == preview
    assert (settlement.amounts, settlement.adjustments) == (
        {"alder": 200, "birch": 0, "cedar": 400},
        decisions,
    )
    assert (await audit_ledger(ledger, tmp_path / "export")).settlements == {FIRST_MONTH: settlement}

    concealed = msgspec.structs.replace(settlement, adjustments=decisions[2:])
    (sha256,) = ledger.replicas.assets
    ledger.replicas.assets[sha256] = keys.encode_value(concealed)
    ledger.treasury = ledger.create_treasury()
    with pytest.raises(IntegrityError, match="differs from its recomputation in amounts"):
        await audit_ledger(ledger, tmp_path / "export")


@run_async
async def test_retry_records_nothing_and_a_settled_month_refuses_a_new_decision():
    ledger = await create_ended_ledger()
    first = await ledger.treasury.adjust_member(FIRST_MONTH, create_adjustment(50))
    assert await ledger.treasury.adjust_member(FIRST_MONTH, create_adjustment(50, timestamp=2.0)) == first
    await ledger.treasury.settle_month(FIRST_MONTH, 600)
    with pytest.raises(ConflictError, match="is settled"):
        await ledger.treasury.adjust_member(FIRST_MONTH, create_adjustment(0))
    assert await ledger.treasury.list_adjustments(FIRST_MONTH) == (first,)


@pytest.mark.parametrize(
    ("month", "adjustment", "error_type"),
    [
        (FIRST_MONTH, create_adjustment(101), InvalidInputError),
        (FIRST_MONTH, create_adjustment(-1), InvalidInputError),
        (FIRST_MONTH, create_adjustment(5, reason=" "), InvalidInputError),
        (FIRST_MONTH, create_adjustment(5, reason="two\nlines"), InvalidInputError),
        (FIRST_MONTH, create_adjustment(5, reason="x" * 501), InvalidInputError),
        (FIRST_MONTH, create_adjustment(5, member_id="unknown"), NotFoundError),
        ("2030-01", create_adjustment(5), ConflictError),
    ],
)
@run_async
async def test_invalid_decision_is_refused(month, adjustment, error_type):
    ledger = await create_ended_ledger()
    with pytest.raises(error_type):
        await ledger.treasury.adjust_member(month, adjustment)
    assert await ledger.treasury.list_adjustments(month) == ()


@run_async
async def test_settlement_contains_exactly_the_acknowledged_decisions():
    async def adjust_after(ledger, yield_count):
        for _ in range(yield_count):
            await asyncio.sleep(0)
        try:
            return (await ledger.create_treasury().adjust_member(FIRST_MONTH, create_adjustment(100)),)
        except ConflictError:
            return ()

    outcomes = set()
    for yield_count in range(60):
        ledger = await create_ended_ledger(yield_count)
        settlement, acknowledged = await asyncio.gather(
            ledger.treasury.settle_month(FIRST_MONTH, 600), adjust_after(ledger, yield_count)
        )
        assert settlement.adjustments == acknowledged == await ledger.treasury.list_adjustments(FIRST_MONTH)
        outcomes.add(len(acknowledged))
    assert outcomes == {0, 1}


@run_async
async def test_full_log_has_room_to_revoke_every_decision(monkeypatch):
    monkeypatch.setattr("guildhall.ledger.months.adjustment_log.MAX_LOG_BYTES", 4096)
    ledger = await create_ended_ledger()
    with pytest.raises(InvalidInputError, match="the limit is"):
        for index in range(100):
            await ledger.treasury.adjust_member(
                FIRST_MONTH, create_adjustment(100, MEMBER_IDS[index % 3], str(index))
            )
    for member_id in MEMBER_IDS:
        await ledger.treasury.adjust_member(FIRST_MONTH, create_adjustment(0, member_id, "x" * 60, 1e9 / 0.7))
    assert (await ledger.treasury.settle_month(FIRST_MONTH, 600)).amounts == dict.fromkeys(MEMBER_IDS, 200)
