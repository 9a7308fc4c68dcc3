import asyncio

from guildhall.accounting.control.events import MemberAdmitted, NodeEnrolled
from guildhall.ledger.control.admission import MAX_CHANGE_BYTES
from guildhall.ledger.control.control_log import MAX_APPEND_SIZE, RETAINED_EVENT_COUNT
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.configuration import (
    CONFIGURATION_READ,
    create_configuration_writes,
    decode_configuration,
)
from guildhall.ledger.keyspace.transactions import Get, Put, RevisionCondition
from guildhall.ledger.training.leadership import LeaderStatus
from guildhall.testing.memory_store import MemoryStore
from tests.support.coroutines import run_async
from tests.support.etcd import EtcdCluster
from tests.support.faulty_store import retry_until_available
from tests.support.memory_ledger import FIRST_MONTH, MemoryLedger


class ComparingStore:
    """Executes each transaction twice on etcd and twice in memory, and compares the second results.

    The etcd client may repeat a transaction itself, so only the result of a repetition is deterministic.
    """

    def __init__(self, client, revision):
        self._client = client
        self._lock = asyncio.Lock()
        self._memory = MemoryStore()
        self._memory.revision = revision

    async def run_transaction(self, *transaction):
        async with self._lock:
            for _ in range(2):
                expected = await retry_until_available(self._client.run_transaction, *transaction)
                actual = self._memory.execute_transaction(*transaction)
        assert actual == expected
        return actual


@run_async
async def test_repeated_ledger_transactions_have_the_same_results_as_on_etcd(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        cluster.start_replicas(*cluster.indexes)
        await cluster.wait_until_serving(*cluster.indexes)
        store = ComparingStore(cluster.client, (await cluster.client.run_transaction([], [])).revision)
        # The real ledger has adopted a configuration, which the memory store must have too.
        configuration = decode_configuration(await cluster.client.run_transaction([], [CONFIGURATION_READ]))
        await store.run_transaction(
            [RevisionCondition("copied", 0)],
            [Put("copied", b""), *create_configuration_writes(configuration)],
        )
        ledger = MemoryLedger()
        for key, value in keys.create_initial_keys(ledger.head, FIRST_MONTH).items():
            await store.run_transaction([RevisionCondition(key, 0)], [Put(key, value)])
        ledger.connect_store(store)

        await ledger.metadata.register_replica("ledger-0")
        await ledger.commit_step()
        await ledger.leadership.send_heartbeat(ledger.epoch, LeaderStatus(agent_count=3))
        largest_change = NodeEnrolled("alder", "node", ("1" * (MAX_CHANGE_BYTES - 200),))
        admissions = [MemberAdmitted(f"member-{index}") for index in range(RETAINED_EVENT_COUNT)]
        await asyncio.gather(
            *map(ledger.metadata.append_change, [largest_change] * MAX_APPEND_SIZE + admissions)
        )
        earlier_revision = (await ledger.metadata.read_view()).revision
        await ledger.commit_step()
        await ledger.treasury.settle_month(FIRST_MONTH, 100, end_early=True)
        await ledger.treasury.mark_paid(FIRST_MONTH, "alder", "transfer")

        view = await ledger.metadata.read_view()
        assert (view.head, view.control, view.leader_status.agent_count) == (ledger.head, ledger.control, 3)
        event_keys = [key for key in await ledger.metadata.dump_keys() if key.startswith(keys.EVENTS)]
        assert len(event_keys) == RETAINED_EVENT_COUNT
        earlier_read = Get(keys.EVENTS, keys.HEAD + "\0", revision=earlier_revision)
        assert keys.get_head(await store.run_transaction([], [earlier_read])).model_version == 1
