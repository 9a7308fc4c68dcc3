import contextlib
import itertools
import random
from types import SimpleNamespace

import msgspec
import pytest

from guildhall.accounting.control import events
from guildhall.accounting.profiles import MAX_RULE_COUNT, DenyAll, MaxUpdateNorm
from guildhall.errors import ConflictError, RateLimitError
from guildhall.ledger.control import record_budget
from tests.support.coroutines import run_async
from tests.support.memory_ledger import MemoryLedger

LIMITS = {
    "BURST_BYTES": 20_000,
    "BYTES_PER_DAY": 20_000,
    "TIGHTENING_RESERVE_BYTES": 5_000,
    "REPORT_INTERVAL_BYTES": 1_000,
}


@pytest.fixture(autouse=True)
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(record_budget, "time", SimpleNamespace(time=lambda: clock.now))
    for name, value in LIMITS.items():
        monkeypatch.setattr(record_budget, name, value)
    return clock


async def edit_profile(metadata, rules, member_id="alder"):
    version = (await metadata.read_view()).control.members[member_id].profile.version
    return await metadata.append_change(events.ProfileEdited(member_id, version + 1, tuple(rules)))


async def exhaust_budget(append_change):
    """Return the bytes of the events that append_change(index) added before its first refusal."""
    byte_count = 0
    with pytest.raises(RateLimitError, match="member_id='alder' exceed bytes_per_day"):
        for index in range(400):
            byte_count += len(msgspec.msgpack.encode(await append_change(index)))
    return byte_count


@pytest.mark.parametrize(
    "create_change",
    [
        lambda index: events.ProfileEdited("alder", index + 1, ()),
        lambda index: events.TokenIssued(f"{index:064x}", "enrollment", "alder"),
        lambda index: events.NodeEnrolled("alder", "node", (str(index),)),
        lambda index: events.NodeDataChanged("alder", "node", index, "digest"),
    ],
)
@run_async
async def test_all_processes_share_one_budget(create_change):
    ledger = MemoryLedger()
    stores = itertools.cycle([ledger.create_metadata() for _ in range(3)])
    byte_count = await exhaust_budget(lambda index: next(stores).append_change(create_change(index)))
    assert LIMITS["BURST_BYTES"] / 3 < byte_count <= LIMITS["BURST_BYTES"]
    await edit_profile(ledger.metadata, (), "birch")


@run_async
async def test_exhausted_member_can_still_restrict_and_recovers(clock):
    metadata = MemoryLedger().metadata
    await exhaust_budget(lambda _: edit_profile(metadata, [MaxUpdateNorm(2)]))
    await edit_profile(metadata, [MaxUpdateNorm(1)])
    await exhaust_budget(lambda index: edit_profile(metadata, [MaxUpdateNorm(1 / (index + 2))]))
    rules = (await metadata.read_view()).control.members["alder"].profile.rules
    await edit_profile(metadata, [*rules, MaxUpdateNorm(0)])
    await edit_profile(metadata, [DenyAll()])
    await metadata.append_change(events.NodeEnrolled("alder", "node", ()))
    await metadata.append_change(events.TokenIssued("0" * 64, "member", "alder"), is_by_staff=True)
    await metadata.append_change(events.TokenRevoked("0" * 64))
    with pytest.raises(RateLimitError):
        await edit_profile(metadata, [])
    clock.now += 86_400 / 2
    await edit_profile(metadata, [])


@run_async
async def test_exempt_edits_cannot_repeat_without_end():
    metadata = MemoryLedger().metadata
    await exhaust_budget(lambda index: edit_profile(metadata, [MaxUpdateNorm(1 / (index + 1))]))
    generator = random.Random(0)
    accepted_count = 0
    for index in range(800):
        rules = (await metadata.read_view()).control.members["alder"].profile.rules
        rule = DenyAll() if index > 200 and generator.random() < 0.5 else MaxUpdateNorm(generator.random())
        with contextlib.suppress(RateLimitError):
            await edit_profile(metadata, generator.choice([[rule], [rule, *rules][:MAX_RULE_COUNT], rules]))
            accepted_count += 1
    # The profile grows to its limit, is replaced by deny_all, and grows to its limit again.
    assert accepted_count == 2 * MAX_RULE_COUNT - 1


@run_async
async def test_refused_changes_cost_nothing():
    metadata = MemoryLedger().metadata
    for _ in range(400):
        with pytest.raises(ConflictError):
            await metadata.append_change(events.ProfileEdited("alder", 7, ()))
    await edit_profile(metadata, [])


@run_async
async def test_assets_count_across_processes():
    ledger = MemoryLedger()
    await ledger.metadata.record_budget.charge_asset("alder", 15_000)
    with pytest.raises(RateLimitError):
        await ledger.create_metadata().record_budget.charge_asset("alder", 15_000)
    await edit_profile(ledger.metadata, [])


@run_async
async def test_retried_asset_counts_once():
    budget = MemoryLedger().metadata.record_budget
    for _ in range(3):
        await budget.charge_asset("alder", 15_000, "a" * 64)
    with pytest.raises(RateLimitError):
        await budget.charge_asset("alder", 15_000, "b" * 64)
