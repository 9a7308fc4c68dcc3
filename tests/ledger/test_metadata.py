import asyncio
from collections import Counter
from itertools import pairwise

import pytest

from guildhall.accounting.control.events import MemberAdmitted, NodeDataChanged, NodeEnrolled, ProfileEdited
from guildhall.accounting.profiles import DenyAll, MaxUpdateNorm
from guildhall.accounting.steps.verification import verify_successor
from guildhall.errors import ConflictError, FencedError, InvalidInputError, UnavailableError
from guildhall.ledger.control.control_log import RETAINED_EVENT_COUNT
from guildhall.ledger.control.metadata import DUMP_PAGE_KEY_COUNT, MetadataStore
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Delete, Put, RevisionCondition
from guildhall.ledger.keyspace.write_guard import StaleReadError, WriteGuard
from guildhall.testing.memory_store import MemoryStore
from tests.support.coroutines import run_async
from tests.support.faulty_store import FAULTS, InterleavingStore
from tests.support.memory_ledger import MemoryLedger


async def admit_members(metadata, count):
    changes = [MemberAdmitted(f"member-{index}") for index in range(count)]
    return await asyncio.gather(*map(metadata.append_change, changes))


@run_async
async def test_concurrent_reads_cost_one_transaction_and_reuse_decoded_state():
    ledger = MemoryLedger()
    first = await ledger.metadata.read_view()
    await ledger.commit_step()
    ledger.store.transaction_count = 0
    views = await asyncio.gather(*(ledger.metadata.read_view() for _ in range(50)))
    assert (ledger.store.transaction_count, ledger.replicas.control_load_count) == (1, 1)
    assert views[-1].head == ledger.head
    assert views[-1].control is first.control
    assert views[-1].months is first.months


@run_async
async def test_read_does_not_share_a_transaction_sent_before_it_started():
    ledger, later_reads = MemoryLedger(), []

    async def commit_and_read(result):
        if keys.CALENDAR in result.values:
            await ledger.commit_step()
            later_reads.append(asyncio.create_task(metadata.read_view()))
            await asyncio.sleep(0)

    metadata = ledger.create_metadata(InterleavingStore(ledger.store, commit_and_read))
    assert (await metadata.read_view()).head.model_version == 0
    assert (await later_reads[0]).head.model_version == 1


@run_async
async def test_append_after_a_read_costs_one_transaction_and_detects_an_outdated_view():
    ledger = MemoryLedger()
    other = ledger.create_metadata()
    await asyncio.gather(ledger.metadata.read_view(), other.read_view())
    ledger.store.transaction_count = 0
    await ledger.metadata.append_change(MemberAdmitted("elm"), has_read_view=True)
    assert ledger.store.transaction_count == 1
    with pytest.raises(ConflictError, match="already enrolled"):
        await other.append_change(MemberAdmitted("elm"), has_read_view=True)


@run_async
async def test_append_reads_the_state_for_its_retry_and_for_the_next_append():
    ledger = MemoryLedger()
    other = ledger.create_metadata()
    await asyncio.gather(ledger.metadata.read_view(), other.read_view())
    transaction_counts = []
    for index, metadata in enumerate([ledger.metadata, ledger.metadata, other]):
        ledger.store.transaction_count = 0
        await metadata.append_change(MemberAdmitted(f"member-{index}"), has_read_view=True)
        transaction_counts.append(ledger.store.transaction_count)
    assert transaction_counts == [1, 1, 2]


@run_async
async def test_later_read_overtakes_a_slow_one_whose_result_then_reverts_nothing():
    ledger, is_slow, release = MemoryLedger(), asyncio.Event(), asyncio.Event()

    async def delay_first_view(result):
        if keys.CALENDAR in result.values and not is_slow.is_set():
            is_slow.set()
            await release.wait()

    store = InterleavingStore(ledger.store, delay_first_view)
    metadata = MetadataStore(store, ledger.replicas.get_control_state, max_running_reads=2)
    slow_read = asyncio.create_task(metadata.read_view())
    await is_slow.wait()
    await ledger.metadata.append_change(ProfileEdited("alder", 1, ()))
    assert (await metadata.read_view()).control.members["alder"].profile.version == 1
    release.set()
    assert (await slow_read).control.members["alder"].profile.version == 0
    # The state of the slow read would refuse this version.
    await metadata.append_change(ProfileEdited("alder", 2, ()), has_read_view=True)


@run_async
async def test_appends_adapt_to_a_step_that_begins_during_each_transaction():
    ledger, failure_counts = MemoryLedger(), Counter()

    async def commit_step(result):
        failure_counts[version] += not result.succeeded and keys.CALENDAR not in result.values
        await ledger.commit_step()

    metadata = ledger.create_metadata(InterleavingStore(ledger.store, commit_step))
    for version in (1, 2, 3):
        await metadata.append_change(ProfileEdited("alder", version, ()))
    assert failure_counts == {1: 1, 2: 0, 3: 0}


@run_async
async def test_cancelled_reader_does_not_affect_the_others():
    ledger = MemoryLedger()
    first, second = (asyncio.create_task(ledger.metadata.read_view()) for _ in range(2))
    while ledger.store.transaction_count == 0:
        await asyncio.sleep(0)
    first.cancel()
    assert (await second).head == ledger.head


@run_async
async def test_reader_reloads_the_control_state_only_after_a_trim():
    ledger = MemoryLedger()
    lagging = ledger.create_metadata()
    sequence = (await lagging.read_view()).control.sequence
    await admit_members(ledger.metadata, RETAINED_EVENT_COUNT + 1)
    await ledger.commit_step()
    assert sum(key.startswith(keys.EVENTS) for key in ledger.store.values) == RETAINED_EVENT_COUNT
    ledger.replicas.control_load_count = 0
    view = await lagging.read_view()
    assert view == await ledger.metadata.read_view()
    assert (view.control, view.pending_events, ledger.replicas.control_load_count) == (ledger.control, (), 1)
    with pytest.raises(FencedError, match="trimmed"):
        await ledger.leadership.read_events(sequence)


@run_async
async def test_reader_discards_its_cache_after_a_restore():
    ledger = MemoryLedger()
    dumped_keys = await ledger.metadata.dump_keys()
    await ledger.metadata.append_change(MemberAdmitted("before-restore"))
    await ledger.metadata.read_view()
    ledger.store.values = MemoryStore(keys.create_restored_keys(dumped_keys)).values
    await ledger.create_metadata().append_change(MemberAdmitted("after-restore"))
    assert list((await ledger.metadata.read_view()).control.members)[3:] == ["after-restore"]


@run_async
async def test_uninitialized_ledger_is_unavailable():
    metadata = MemoryLedger().create_metadata(MemoryStore())
    for operation in (metadata.read_view(), metadata.register_replica("ledger-0"), metadata.dump_keys()):
        with pytest.raises(UnavailableError, match="not initialized"):
            await operation


@run_async
async def test_concurrent_changes_share_transactions():
    events = await admit_members(MemoryLedger().metadata, 250)
    assert [event.change.member_id for event in events] == [f"member-{index}" for index in range(250)]
    assert len({event.revision for event in events}) == 5


@run_async
async def test_refused_change_does_not_affect_its_batch():
    metadata = MemoryLedger().metadata
    changes = [ProfileEdited("alder", 1, ()), ProfileEdited("alder", 1, (DenyAll(),)), MemberAdmitted("elm")]
    first, refusal, last = await asyncio.gather(*map(metadata.append_change, changes), return_exceptions=True)
    assert isinstance(refusal, ConflictError)
    assert (await metadata.read_view()).pending_events == (first, last)


@pytest.mark.parametrize(
    "change",
    [
        MemberAdmitted("Upper Case"),
        MemberAdmitted("\ud800"),
        ProfileEdited("alder", 1, (MaxUpdateNorm(float("nan")),)),
        ProfileEdited("alder", 1, (MaxUpdateNorm(-1.0),)),
        ProfileEdited("alder", 1, (DenyAll(),) * 34),
        NodeDataChanged("alder", "node", 2**70, ""),
        NodeDataChanged("alder", "node", "many", ""),
        NodeEnrolled("alder", "node", ("1" * 20000,)),
    ],
)
@run_async
async def test_change_that_would_not_decode_is_refused(change):
    ledger = MemoryLedger()
    with pytest.raises(InvalidInputError, match=type(change).__name__):
        await ledger.metadata.append_change(change)
    assert ledger.store.transaction_count == 0


@pytest.mark.parametrize("fault", FAULTS)
@run_async
async def test_append_recognizes_its_own_event(fault):
    ledger = MemoryLedger()
    ledger.store.scheduled_faults = [fault]
    event = await ledger.metadata.append_change(ProfileEdited("alder", 1, ()))
    ledger.store.replay_writes()
    assert ledger.store.fault_counts[fault] == 1
    assert (await ledger.metadata.read_view()).pending_events == (event,)


@run_async
async def test_failed_attempt_that_succeeds_after_an_election_is_not_refused():
    ledger = MemoryLedger()
    await ledger.start_epoch()

    async def interfere(result):
        if keys.CALENDAR in result.values:
            await ledger.leadership.begin_step(ledger.epoch, 0, ledger.control.sequence)
        elif not result.succeeded and ledger.epoch == 1:
            await ledger.start_epoch()
            ledger.store.replay_writes()

    metadata = ledger.create_metadata(InterleavingStore(ledger.store, interfere))
    event = await metadata.append_change(ProfileEdited("alder", 1, ()))
    assert (ledger.epoch, event.effective_step) == (2, 0)
    assert (await ledger.metadata.read_view()).pending_events == (event,)


@run_async
async def test_append_whose_event_was_trimmed_is_unknown_and_not_repeated():
    ledger = MemoryLedger()

    class StalledStore:
        async def run_transaction(self, *transaction):
            try:
                return await ledger.store.run_transaction(*transaction)
            except UnavailableError:
                await admit_members(ledger.metadata, RETAINED_EVENT_COUNT)
                await ledger.commit_step()
                raise

    ledger.store.scheduled_faults = ["lost_reply"]
    with pytest.raises(UnavailableError, match="is unknown"):
        await ledger.create_metadata(StalledStore()).append_change(ProfileEdited("alder", 1, ()))
    assert ledger.control.members["alder"].profile.version == 1


@run_async
async def test_append_completes_when_several_steps_begin_per_round_trip():
    ledger = MemoryLedger()

    async def commit_three_steps(_):
        for _ in range(3):
            await ledger.commit_step()

    metadata = ledger.create_metadata(InterleavingStore(ledger.store, commit_three_steps))
    event = await metadata.append_change(ProfileEdited("alder", 1, ()))
    (record,) = (record for record in ledger.replicas.records if event in record.events)
    assert record.step <= event.effective_step <= record.step + 3


@pytest.mark.parametrize("seed", range(30))
@run_async
async def test_contending_writers_under_random_faults(seed):
    ledger, outcomes = MemoryLedger(seed), {}
    ledger.store.fault_probability = 0.4

    async def append_changes(metadata, writer_index):
        for index in range(10):
            # Validation accepts this change repeatedly, so only the protocol prevents a second event.
            change = NodeDataChanged("alder", "node", 1 + index, f"{writer_index:064}")
            (outcomes[change],) = await asyncio.gather(metadata.append_change(change), return_exceptions=True)

    servers = [ledger.create_metadata() for _ in range(3)]
    writers = asyncio.gather(*(append_changes(servers[index % 3], index) for index in range(6)))
    while not writers.done():
        if (await ledger.commit_step()).step % 3 == 0:
            await ledger.start_epoch()
    ledger.store.replay_writes()
    await ledger.commit_step()

    log = [event for record in ledger.replicas.records[1:] for event in record.events]
    assert all(ledger.store.fault_counts[fault] for fault in FAULTS)
    assert set(Counter(event.change for event in log).values()) == {1}
    assert all(isinstance(outcome, UnavailableError) or outcome in log for outcome in outcomes.values())
    for parent, record in pairwise(ledger.replicas.records):
        verify_successor(parent, record.parent_hash, record)
    for server in servers:
        assert (await server.read_view()).control == ledger.control


@run_async
async def test_each_caller_receives_its_own_refusal_when_a_retried_batch_accepts_nothing():
    ledger = MemoryLedger()
    await ledger.metadata.read_view()
    await MetadataStore(ledger.store, ledger.replicas.get_control_state).append_change(
        MemberAdmitted("first")
    )
    await ledger.store.run_transaction([], [Put("ticket", b"")])
    guard = WriteGuard((RevisionCondition("ticket", 0),))
    errors = await asyncio.gather(
        ledger.metadata.append_change(MemberAdmitted("first"), has_read_view=True),
        ledger.metadata.append_change(MemberAdmitted("other"), has_read_view=True, guard=guard),
        return_exceptions=True,
    )
    assert list(map(type, errors)) == [ConflictError, StaleReadError]


@run_async
async def test_dump_reads_one_revision_in_bounded_pages_beside_writes():
    ledger, value_counts = MemoryLedger(), []
    payout_keys = [f"{keys.PAYOUTS}{index:05}" for index in range(5 * DUMP_PAGE_KEY_COUNT)]
    for key in payout_keys:
        ledger.store.execute_transaction([], [Put(key, b"requested")])
    expected = {key: stored.value for key, stored in ledger.store.values.items()}

    async def write_keys(result):
        value_counts.append(len(result.values))
        writes = [
            Put(payout_keys[-1] + "-new", b""),
            Put(payout_keys.pop(), b"paid"),
            Delete(payout_keys.pop()),
        ]
        ledger.store.execute_transaction([], writes)

    assert await ledger.create_metadata(InterleavingStore(ledger.store, write_keys)).dump_keys() == expected
    assert max(value_counts) <= DUMP_PAGE_KEY_COUNT
