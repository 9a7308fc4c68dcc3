"""A process's cached view equals that of a process that has just started, whatever it has written."""

import asyncio
import random

import pytest

from guildhall.accounting.control.events import MemberAdmitted
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.ledger.keyspace.write_guard import WriteGuard
from guildhall.ledger.months.pay_schedule import schedule_next_pay_rules
from guildhall.ledger.months.treasury import Treasury
from tests.support.coroutines import run_async
from tests.support.memory_ledger import MemoryLedger


async def write_pay_rules(ledger, metadata, number):
    async def append_change(change, precondition, condition):
        await metadata.append_change(change, precondition, guard=WriteGuard((condition,)))

    await schedule_next_pay_rules(metadata, PayRules(max_rate_percent=100 + number), append_change)


async def admit_member(ledger, metadata, number):
    await metadata.append_change(MemberAdmitted(f"member-{number}"))


async def settle_open_month(ledger, metadata, number):
    month = (await metadata.read_view()).open_month
    await Treasury(ledger.store, metadata, ledger.replicas).settle_month(month, 100, end_early=True)


@pytest.mark.parametrize("seed", range(10))
@run_async
async def test_cached_view_equals_a_new_one_after_concurrent_writes(seed):
    ledger, generator = MemoryLedger(seed), random.Random(seed)
    servers = [ledger.create_metadata() for _ in range(3)]
    for number in range(0, 36, 3):
        await ledger.commit_step()
        writes = generator.choices([write_pay_rules, admit_member, settle_open_month], k=3)
        await asyncio.gather(
            *(write(ledger, servers[index], number + index) for index, write in enumerate(writes))
        )

        expected = await ledger.create_metadata().read_view()
        assert set(expected.settlement_digests) == {each.month for each in expected.months if each.is_settled}
        for metadata in servers:
            assert await metadata.read_view() == expected
    assert expected.settlement_digests
