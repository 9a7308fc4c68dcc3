"""Steps in which nobody could earn do not move pay between members."""

import asyncio
import random
from unittest.mock import Mock

import pytest

from guildhall.accounting.control import events
from guildhall.accounting.control.months import get_next_month
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.entries import decode_entries
from guildhall.accounting.pay.weighted_totals import measure_step
from guildhall.accounting.profiles import DenyAll
from guildhall.ledger.months import earlier_totals
from guildhall.ledger.months.month_history import prepare_month_histories
from guildhall.testing.checks.reference_weights import ReferenceStep, compute_reference_weights
from tests.support.coroutines import run_async
from tests.support.memory_ledger import FIRST_MONTH, MEMBER_IDS, MemoryLedger


async def create_ledger(first_weighted_step):
    """The replicas' states lack the weighted totals before first_weighted_step, as after an upgrade."""
    ledger = MemoryLedger()
    get_totals = ledger.replicas.get_totals

    async def get_upgraded_totals(head, version):
        totals, step = await get_totals(head, version), min(version, first_weighted_step)
        weighted_totals = totals.weighted_totals - (await get_totals(head, step)).weighted_totals
        return totals._replace(weighted_totals=weighted_totals, first_weighted_step=step)

    ledger.replicas.get_totals = get_upgraded_totals
    await ledger.metadata.append_change(
        events.PayRulesScheduled(PayRules(settlement_rule="smoothed"), FIRST_MONTH)
    )
    return ledger


async def commit_steps(ledger, step_count, applied_ids):
    control = (await ledger.metadata.read_view()).control
    for member in control.list_enrolled_members():
        rules = () if member.member_id in applied_ids else (DenyAll(),)
        await ledger.metadata.append_change(
            events.ProfileEdited(member.member_id, member.profile.version + 1, rules)
        )
    return [await ledger.commit_step(dict.fromkeys(MEMBER_IDS, 100)) for _ in range(step_count)]


@pytest.mark.parametrize("first_weighted_step", [0, 20, 1000])
def test_idle_steps_before_an_admission_change_no_amount(first_weighted_step):
    async def settle_second_month(idle_step_count):
        ledger = await create_ledger(first_weighted_step)
        await ledger.metadata.append_change(events.MemberRemoved(MEMBER_IDS[2]))
        await commit_steps(ledger, 3, MEMBER_IDS)
        await commit_steps(ledger, idle_step_count, ())
        await ledger.treasury.end_month(FIRST_MONTH)
        await ledger.metadata.append_change(events.MemberAdmitted(MEMBER_IDS[2]))
        await commit_steps(ledger, 3, MEMBER_IDS)
        return await ledger.treasury.settle_month(get_next_month(FIRST_MONTH), 9000, end_early=True)

    assert asyncio.run(settle_second_month(45)).amounts == asyncio.run(settle_second_month(0)).amounts


@pytest.mark.parametrize("seed", range(10))
def test_random_months_agree_with_the_reference(seed):
    async def settle_months():
        generator = random.Random(seed)
        ledger = await create_ledger(generator.randrange(30))
        month, months = FIRST_MONTH, []
        for _ in range(5):
            records = []
            for _ in range(3):
                member = (await ledger.metadata.read_view()).control.members[generator.choice(MEMBER_IDS[1:])]
                change_type = events.MemberRemoved if member.is_enrolled else events.MemberAdmitted
                await ledger.metadata.append_change(change_type(member.member_id))
                applied_ids = generator.sample(MEMBER_IDS, generator.randint(0, 3))
                records += await commit_steps(ledger, generator.randint(1, 4), applied_ids)
            months.append([ReferenceStep(decode_entries(each.entries), each.batch_size) for each in records])
            settlement = await ledger.treasury.settle_month(month, 9000, end_early=True)
            weights = {member_id: weight for member_id, weight in settlement.weights.items() if weight}
            expected = compute_reference_weights(settlement, MEMBER_IDS, months, "smoothed", None)
            assert weights == {member_id: weight for member_id, weight in expected.items() if weight}
            month = get_next_month(month)

    asyncio.run(settle_months())


@run_async
async def test_totals_of_earlier_steps_are_read_once_for_all_processes(monkeypatch):
    monkeypatch.setattr(earlier_totals, "MIN_STORED_STEP_COUNT", 1)
    add_records = Mock(wraps=earlier_totals._add_records)
    monkeypatch.setattr(earlier_totals, "_add_records", add_records)
    ledger = await create_ledger(first_weighted_step=1000)
    results = []
    for step_count in 3, 0, 2:
        if step_count:
            await commit_steps(ledger, step_count, MEMBER_IDS[:step_count])
        earlier_totals._get_scan.cache_clear()
        add_records.reset_mock()
        results.append((await ledger.treasury.preview_settlement(FIRST_MONTH, 1300), add_records.called))
    assert [has_scanned for _, has_scanned in results] == [True, False, True]
    assert results[0][0] == results[1][0]
    assert results[2][0].amounts == dict(zip(MEMBER_IDS, (500, 500, 300), strict=True))


@run_async
async def test_first_settlement_after_an_upgrade_scans_no_records(monkeypatch):
    monkeypatch.setattr(earlier_totals, "MIN_STORED_STEP_COUNT", 1)
    ledger = await create_ledger(first_weighted_step=3)
    await commit_steps(ledger, 3, MEMBER_IDS)
    await prepare_month_histories(ledger.store, ledger.replicas, ledger.metadata.read_view)
    await commit_steps(ledger, 2, MEMBER_IDS)
    earlier_totals._get_scan.cache_clear()
    monkeypatch.setattr(
        earlier_totals, "_add_records", add_records := Mock(wraps=earlier_totals._add_records)
    )

    settlement = await ledger.treasury.settle_month(FIRST_MONTH, 900, end_early=True)

    assert sum(settlement.amounts.values()) == 900
    add_records.assert_not_called()


def test_steps_of_the_first_release_are_idle():
    entries = decode_entries(asyncio.run(MemoryLedger().commit_step()).entries)
    entries["is_migrated"] = 1
    assert measure_step(entries, batch_size=6).weight == 0
