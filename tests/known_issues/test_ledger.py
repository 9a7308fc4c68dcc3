"""Open bugs of the ledger. Each test asserts the promised behavior."""

import pytest

from guildhall.accounting.control.events import LedgerRestored
from guildhall.config.cluster import ClusterConfiguration
from guildhall.ledger.control.control_log import decode_events
from guildhall.ledger.etcd.supervisor.membership import Membership, RemoveMember, plan_membership_step
from guildhall.ledger.keyspace.transactions import Get, KeyValue, TransactionResult
from guildhall.ledger.maintenance.backup import read_manifest
from tests.ledger.etcd.test_rollback import read_rollback_reason, save_disks_and_commit
from tests.support.etcd import COUNTER_KEY, EtcdCluster, retry_until_available, with_etcd_cluster
from tests.support.released import RELEASE_0_1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that release restores these keys unchanged")
def test_restore_under_release_0_1_requires_a_review(tmp_path):
    RELEASE_0_1.extract_files(tmp_path, "backup")
    key_values = read_manifest(tmp_path / "backup").key_values
    result = TransactionResult(True, 0, {key: KeyValue(key, value, 0) for key, value in key_values.items()})
    assert LedgerRestored() in [event.change for event in decode_events(result)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the state equals that after a power loss")
@with_etcd_cluster()
async def test_rollback_of_every_disk_without_a_running_client_loses_nothing_or_pauses(cluster):
    await save_disks_and_commit(cluster, 0, 1, 2)
    cluster.kill_replicas(0, 1, 2)
    for index in cluster.indexes:
        cluster.restore_disk(index)
    await cluster.start_and_wait(0, 1, 2)
    # Unlike cluster.client, a gateway remembers no revision.
    gateway = cluster.create_gateway(0)
    result = await retry_until_available(lambda: gateway.run_transaction([], [Get(COUNTER_KEY)]))
    assert result.values[COUNTER_KEY].value == b"1" or await read_rollback_reason(cluster)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the removal precedes the addition")
def test_replacement_of_the_last_older_member_never_leaves_only_newer_ones(tmp_path):
    """etcd raises its series for good once every member answers with the later one."""
    configuration = ClusterConfiguration.from_topology(EtcdCluster(tmp_path).topology)
    member_ids = {"ledger-0": 1, "ledger-1": 2, "ledger-2": 3}
    membership = Membership(configuration, claimed_member_id=1, claim_revision=7, member_ids=member_ids)
    assert plan_membership_step("ledger-0", membership) != RemoveMember(1)
