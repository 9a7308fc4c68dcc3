import asyncio

import pytest

from guildhall.accounting.control.events import MemberAdmitted
from guildhall.accounting.records import Head
from guildhall.errors import ConflictError, FencedError, UnavailableError
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Put
from guildhall.ledger.training.leadership import Leadership, LeaderStatus
from tests.support.coroutines import run_async
from tests.support.faulty_store import FAULTS, InterleavingStore, retry_until_available
from tests.support.memory_ledger import MemoryLedger


async def create_ledger():
    ledger = MemoryLedger()
    await ledger.start_epoch()
    return ledger


async def begin_step(ledger, step):
    return await ledger.leadership.begin_step(ledger.epoch, step, ledger.control.sequence)


async def commit_first_step(ledger, incarnations):
    head = Head(1, "first", ledger.control.sequence)
    await ledger.leadership.commit_steps(ledger.epoch, ledger.head, head, incarnations)
    return head


async def elect_standby(store):
    standby = Leadership(store, "orchestrator-1")
    return await standby.acquire_epoch(await standby.read_leader())


@run_async
async def test_no_step_begins_after_a_reported_rollback():
    ledger = await create_ledger()
    await ledger.store.run_transaction([], [Put(keys.ROLLBACK, b"entries are lost")])
    with pytest.raises(UnavailableError, match="entries are lost"):
        await begin_step(ledger, 0)


@pytest.mark.parametrize("names", [("a", "b", "c"), ("a", "a", "a")])
@run_async
async def test_one_of_several_duplicated_elections_wins(names):
    ledger = MemoryLedger()
    observed = await ledger.leadership.read_leader()
    ledger.store.scheduled_faults = ["duplicate"] * 3
    elections = [Leadership(ledger.store, name).acquire_epoch(observed) for name in names]
    results = await asyncio.gather(*elections, return_exceptions=True)
    assert [result for result in results if not isinstance(result, FencedError)] == [(1, ledger.head)]


@run_async
async def test_election_returns_a_head_that_commits_meanwhile_and_aborts_begun_steps():
    ledger = await create_ledger()

    async def commit_two_steps(_):
        if ledger.head.model_version < 2:
            await ledger.commit_step()
            await begin_step(ledger, ledger.head.model_version)

    epoch, head = await elect_standby(InterleavingStore(ledger.store, commit_two_steps))
    view = await ledger.metadata.read_view()
    assert (epoch, head.model_version) == (2, 2)
    assert (view.head, view.leader, view.steps_in_flight) == (head, "orchestrator-1", 0)


@run_async
async def test_superseded_leader_writes_nothing():
    ledger = await create_ledger()
    await elect_standby(ledger.store)
    revision = ledger.store.revision
    heartbeat = ledger.leadership.send_heartbeat(ledger.epoch, LeaderStatus())
    for operation in (heartbeat, begin_step(ledger, 0), commit_first_step(ledger, {})):
        with pytest.raises(FencedError, match="epoch=1 was superseded by epoch=2"):
            await operation
    assert ledger.store.revision == revision


@run_async
async def test_each_heartbeat_is_observable_and_a_late_one_is_ignored():
    ledger = await create_ledger()
    ledger.store.scheduled_faults = ["delayed", "duplicate"]
    with pytest.raises(UnavailableError):
        await ledger.leadership.send_heartbeat(ledger.epoch, LeaderStatus(pause_reason="no workers"))
    status, observations = LeaderStatus(("worker-0",), 10), []
    for _ in range(2):
        await ledger.leadership.send_heartbeat(ledger.epoch, status)
        observations.append(await ledger.leadership.read_leader())
    ledger.store.replay_writes()
    assert observations[0] != observations[1] == await ledger.leadership.read_leader()
    assert (await ledger.metadata.read_view()).leader_status == status


@pytest.mark.parametrize("fault", ["lost_reply", "delayed"])
@run_async
async def test_repeated_begin_pins_events_acknowledged_since_the_first_attempt(fault):
    ledger = await create_ledger()
    ledger.store.scheduled_faults = [fault]
    with pytest.raises(UnavailableError):
        await begin_step(ledger, 0)
    event = await ledger.metadata.append_change(MemberAdmitted("elm"))
    revision, events = await begin_step(ledger, 0)
    assert events == (event,)
    assert revision >= event.revision


@run_async
async def test_late_begin_does_not_lower_the_begun_step():
    ledger = await create_ledger()
    for step in range(3):
        await begin_step(ledger, step)
    revision = ledger.store.revision
    ledger.store.replay_writes()
    assert ledger.store.revision == revision
    assert (await ledger.metadata.read_view()).steps_in_flight == 3


@pytest.mark.parametrize("fault", FAULTS)
@run_async
async def test_commit_with_unknown_outcome_is_resolved_by_hash(fault):
    ledger = await create_ledger()
    ledger.store.scheduled_faults = [fault]
    head = await retry_until_available(commit_first_step, ledger, {})
    assert ledger.store.fault_counts[fault] == 1
    assert await ledger.metadata.read_head() == (1, head)
    with pytest.raises(ConflictError, match="not the current head"):
        await ledger.leadership.commit_steps(1, ledger.head, Head(1, "other", head.control_sequence), {})


@run_async
async def test_delayed_commit_has_no_effect_after_an_election():
    ledger = await create_ledger()
    ledger.store.scheduled_faults = ["delayed"]
    with pytest.raises(UnavailableError):
        await commit_first_step(ledger, {})
    await elect_standby(ledger.store)
    ledger.store.replay_writes()
    assert await ledger.metadata.read_head() == (2, ledger.head)


@run_async
async def test_acknowledgement_from_before_a_replica_restart_does_not_count():
    ledger = await create_ledger()
    ledger.store.scheduled_faults = ["duplicate", "duplicate"]
    assert await ledger.metadata.register_replica("ledger-0") == (1, 1, ledger.head)
    assert await ledger.metadata.register_replica("ledger-0") == (2, 1, ledger.head)
    ledger.store.replay_writes()
    with pytest.raises(ConflictError, match="restarted"):
        await commit_first_step(ledger, {"ledger-0": 1})
    head = await commit_first_step(ledger, {"ledger-0": 2})
    assert await ledger.metadata.read_head() == (1, head)
