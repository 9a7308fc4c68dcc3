import msgspec
import pytest

from guildhall.formats.heads import encode_stored_head
from guildhall.formats.versions import ETCD_VALUES_FORMAT
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Put
from guildhall.ledger.training.leadership import EarlierReleaseError, Leadership
from guildhall.wire.protocols import REPLICA_PROTOCOL
from tests.support.replica_set import REPLICA_NAMES, run_with_replicas


def test_head_is_upgraded_only_once_a_majority_of_replicas_answers_as_this_release(tmp_path):
    async def check_upgrade(replicas):
        fields = {"format_version": ETCD_VALUES_FORMAT.version - 1, "head": replicas.head}
        await replicas.stop_replicas(*REPLICA_NAMES[1:])
        await replicas.store.run_transaction([], [Put(keys.HEAD, msgspec.json.encode(fields))])
        leadership = Leadership(replicas.store, "upgraded", replicas.client)
        leader = await leadership.read_leader()
        with pytest.raises(EarlierReleaseError, match="install one release on all hosts"):
            await leadership.acquire_epoch(leader)
        assert await leadership.read_leader() == leader
        assert (await replicas.metadata.dump_keys())[keys.HEAD] == msgspec.json.encode(fields)

        await replicas.start_replicas(REPLICA_NAMES[1])
        assert await leadership.acquire_epoch(leader) == (leader.epoch + 1, replicas.head)
        assert (await replicas.metadata.dump_keys())[keys.HEAD] == encode_stored_head(replicas.head)

    run_with_replicas(tmp_path, check_upgrade)


def test_replicas_that_cannot_read_the_head_have_another_protocol_version():
    assert REPLICA_PROTOCOL.version >= ETCD_VALUES_FORMAT.version
