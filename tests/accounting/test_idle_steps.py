"""Steps in which nobody could earn do not move pay between members."""

import asyncio
import random

import pytest

from guildhall.accounting import events
from guildhall.accounting.entries import Status, decode_entries
from guildhall.accounting.month_totals import Boundary
from guildhall.accounting.months import get_next_month
from guildhall.accounting.pay_rules import PayRules
from guildhall.accounting.profiles import DenyAll
from guildhall.testing.checks.reference_weights import MemberMonth, compute_reference_weights
from tests.support.memory_ledger import FIRST_MONTH, MEMBER_IDS, MemoryLedger


async def create_ledger(first_counted_step):
    """The replicas' states lack the idle entries before first_counted_step, as after an upgrade."""
    ledger = MemoryLedger()
    get_state = ledger.replicas.get_state

    async def get_upgraded_state(head, version):
        state = await get_state(head, version)
        state.first_counted_step = min(version, first_counted_step)
        boundary = Boundary.create_empty()
        for record in ledger.replicas.records[state.first_counted_step + 1 : version + 1]:
            boundary = boundary.add_entries(decode_entries(record.entries))
        state.idle_entry_counts = boundary.idle_entry_counts
        return state

    ledger.replicas.get_state = get_upgraded_state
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


@pytest.mark.parametrize("first_counted_step", [0, 20, 1000])
def test_newcomer_and_founders_receive_equal_amounts_after_idle_steps(first_counted_step):
    async def settle_second_month():
        ledger = await create_ledger(first_counted_step)
        await ledger.metadata.append_change(events.MemberRemoved(MEMBER_IDS[2]))
        await commit_steps(ledger, 3, MEMBER_IDS)
        await commit_steps(ledger, 45, ())
        await ledger.treasury.end_month(FIRST_MONTH)
        await ledger.metadata.append_change(events.MemberAdmitted(MEMBER_IDS[2]))
        await commit_steps(ledger, 3, MEMBER_IDS)
        return await ledger.treasury.settle_month(get_next_month(FIRST_MONTH), 9000, end_early=True)

    assert asyncio.run(settle_second_month()).amounts == dict.fromkeys(MEMBER_IDS, 3000)


def sum_training_steps(records):
    steps = [entries for record in records if (entries := decode_entries(record.entries))["score"].any()]
    month = {}
    for index, member_id in enumerate(MEMBER_IDS):
        rows = [row for entries in steps for row in entries if row["member_index"] == index]
        applied_count = sum(int(row["status"] == Status.APPLIED) for row in rows)
        month[member_id] = MemberMonth(100 * applied_count, 2000 * applied_count, 0, len(rows))
    return month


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
            months.append(sum_training_steps(records))
            settlement = await ledger.treasury.settle_month(month, 9000, end_early=True)
            weights = {member_id: weight for member_id, weight in settlement.weights.items() if weight}
            expected = compute_reference_weights(settlement, months, "smoothed", None)
            assert weights == {member_id: weight for member_id, weight in expected.items() if weight}
            month = get_next_month(month)

    asyncio.run(settle_months())


def test_steps_of_the_first_release_are_idle():
    entries = decode_entries(asyncio.run(MemoryLedger().commit_step()).entries)
    entries["is_migrated"] = 1
    assert Boundary.create_empty().add_entries(entries).idle_entry_counts.tolist() == [1, 1, 1]
