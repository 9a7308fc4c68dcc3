"""Rollbacks beyond the tolerance, which a replica's disk or a running process can still prove."""

import shutil
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from guildhall.errors import UnavailableError
from guildhall.ledger.etcd.client.gateway import ResponseHeader
from guildhall.ledger.etcd.client.rollback import RollbackDetector
from guildhall.ledger.etcd.supervisor.commit_position import (
    CommitPosition,
    GenerationOrigin,
    read_commit_position,
)
from guildhall.ledger.etcd.supervisor.generations import create_cluster_id
from guildhall.ledger.etcd.supervisor.recovery import RecoveryBlockedError, choose_seed
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Get
from tests.ledger.etcd.test_recovery import BOOTSTRAP, LOST, SHORT, create_report
from tests.support.commands import run_guildhall
from tests.support.coroutines import run_async
from tests.support.etcd import copy_directory, retry_until_available, with_etcd_cluster
from tests.support.etcd_simulation import create_configuration
from tests.support.waiting import wait_until_async

ORIGIN = GenerationOrigin(SHORT.position, round_digest=1)


def create_position(generation, index, ledger_id=7):
    return CommitPosition(create_cluster_id(ledger_id, generation), index, ORIGIN)


async def save_disks_and_commit(cluster, *indexes):
    """Save the disks of indexes, and commit an entry that the position of every replica includes."""
    with cluster.pause_replicas(*cluster.indexes):
        for index in indexes:
            cluster.save_disk(index)
    await cluster.increment_counter()
    await cluster.wait_until_serving(*cluster.indexes)
    status = await retry_until_available(cluster.create_gateway(0).read_status)
    await wait_for_positions(cluster, status.commit_index)


async def wait_for_positions(cluster, min_index):
    def has_recorded_commit():
        positions = [read_commit_position(cluster.get_data_directory(index)) for index in cluster.indexes]
        return all(position and position.index >= min_index for position in positions)

    await wait_until_async(has_recorded_commit)


def replace_replica(cluster, index, *options):
    run_guildhall("ledger", "replace", "--config", cluster.directory / f"ledger-{index}.toml", *options)


async def read_rollback_reason(cluster):
    gateway = cluster.create_gateway(0)
    result = await retry_until_available(lambda: gateway.run_transaction([], [Get(keys.ROLLBACK)]))
    return keys.get_rollback_reason(result)


def test_recovery_needs_a_log_with_every_reported_commit_of_its_ledger():
    def choose_seed_name(position):
        reports = {"a": replace(LOST, commit_position=position), "b": SHORT, "c": SHORT}
        return choose_seed(create_configuration(3), reports)[0]

    for position in (None, create_position(1, 5), create_position(9, 99, ledger_id=8)):
        assert choose_seed_name(position) == "b"
    for position in (create_position(1, 6), create_position(2, 5)):
        with pytest.raises(RecoveryBlockedError, match="lacks entries that were committed on a: reattach"):
            choose_seed_name(position)


def test_outdated_status_of_a_peer_does_not_show_a_loss():
    position, cluster_ids = create_position(3, 9), (create_cluster_id(7, number) for number in (2, 3, 4))
    is_lost = [position.is_lost_in_generation(cluster_id, ORIGIN) for cluster_id in cluster_ids]
    assert is_lost == [False, False, True]


@run_async
async def test_only_a_majority_with_a_lower_revision_of_the_same_ledger_pauses_it():
    detector, gateway = RollbackDetector(quorum_size=2), AsyncMock()

    async def verify_commit(member_id, revision, ledger_id=7, earlier_header=None):
        header = ResponseHeader(create_cluster_id(ledger_id, 1), member_id, revision)
        await detector.verify_commit(gateway, header, earlier_header or detector.latest_header)

    await verify_commit(1, 100, ledger_id=8)
    await verify_commit(1, 10)
    earlier_header = detector.latest_header
    await verify_commit(1, 20)
    # A delayed answer may be older than a concurrent one.
    await verify_commit(2, 15, earlier_header=earlier_header)
    for member_id, expected_write_count in ((3, 0), (3, 0), (2, 1)):
        with pytest.raises(UnavailableError, match="revision=19 is lower than the earlier revision=20"):
            await verify_commit(member_id, 19)
        assert gateway.run_transaction.await_count == expected_write_count


@with_etcd_cluster()
async def test_two_old_disks_and_a_lost_log_wait_for_that_log(cluster):
    await save_disks_and_commit(cluster, 0, 1)
    cluster.kill_replicas(0, 1, 2)
    cluster.restore_disk(0)
    cluster.restore_disk(1)
    cluster.save_disk(2)
    shutil.rmtree(cluster.get_data_directory(2) / "etcd")
    cluster.start_replicas(0, 1, 2)
    await cluster.wait_for_output(0, "lacks entries that were committed on ledger-2")
    cluster.kill_replicas(2)
    cluster.restore_disk(2)
    cluster.start_replicas(2)
    assert await cluster.read_counter() == 1
    assert await read_rollback_reason(cluster) is None


@with_etcd_cluster(replica_count=5)
async def test_replica_that_missed_a_recovery_from_old_disks_pauses_the_ledger_and_keeps_its_log(cluster):
    await save_disks_and_commit(cluster, 0, 1, 2, 3)
    cluster.kill_replicas(*cluster.indexes)
    expected_directories = cluster.list_member_directories(4)
    for index in range(4):
        cluster.restore_disk(index)
    await cluster.start_and_wait(0, 1, 2, 3)
    assert await read_rollback_reason(cluster) is None
    cluster.start_replicas(4)
    await cluster.wait_for_output(4, "has lost committed entries")
    assert "ledger-4" in await read_rollback_reason(cluster)
    assert cluster.list_member_directories(4) == expected_directories


async def assert_missed_recovery_pauses(cluster, restart_count):
    cluster.kill_replicas(*cluster.indexes)
    for index in range(4):
        cluster.save_disk(index)
    for _ in range(restart_count):
        await cluster.start_and_wait(*cluster.indexes)
        await save_disks_and_commit(cluster)
        cluster.kill_replicas(*cluster.indexes)
    for index in range(4):
        cluster.restore_disk(index)
    await cluster.start_and_wait(0, 1, 2, 3)
    cluster.start_replicas(4)
    await cluster.wait_for_output(4, "has lost committed entries")
    assert "ledger-4" in await read_rollback_reason(cluster)


@with_etcd_cluster(replica_count=5)
async def test_old_disks_that_reuse_a_generation_are_detected(cluster):
    await assert_missed_recovery_pauses(cluster, restart_count=1)


@with_etcd_cluster(replica_count=5)
async def test_old_disks_that_start_an_earlier_generation_are_detected(cluster):
    await assert_missed_recovery_pauses(cluster, restart_count=2)


@with_etcd_cluster()
async def test_log_of_a_rolled_back_generation_does_not_replace_the_reattached_logs(cluster):
    await save_disks_and_commit(cluster, 0, 1, 2)
    cluster.kill_replicas(0, 1, 2)
    last_index = max(read_commit_position(cluster.get_data_directory(index)).index for index in (0, 1))
    for index in cluster.indexes:
        copy_directory(cluster.get_data_directory(index), cluster.directory / f"current-{index}")
        cluster.restore_disk(index)
    await cluster.start_and_wait(0, 1, 2)
    await wait_for_positions(cluster, last_index + 1)
    cluster.kill_replicas(0, 1, 2)
    for index in (0, 1):
        cluster.erase_disk(index)
        (cluster.directory / f"current-{index}").rename(cluster.get_data_directory(index))
    cluster.start_replicas(0, 1, 2)
    await cluster.wait_for_output(0, "guildhall ledger replace --force")
    cluster.kill_replicas(2)
    replace_replica(cluster, 2, "--force")
    cluster.start_replicas(2)
    assert await cluster.read_counter() == 1


@with_etcd_cluster()
async def test_replaced_replica_still_shows_that_the_other_disks_are_old(cluster):
    await save_disks_and_commit(cluster, 0, 1)
    cluster.kill_replicas(0, 1, 2)
    cluster.restore_disk(0)
    cluster.restore_disk(1)
    replace_replica(cluster, 2)
    cluster.start_replicas(0, 1, 2)
    await cluster.wait_for_output(0, "lacks entries that were committed on ledger-2")


def test_log_of_an_earlier_release_counts_as_damaged_unless_it_precedes_the_commits_of_its_ledger():
    def choose_seed_name(position, generation=2, other=SHORT):
        earlier_report = replace(create_report(9, generation=2), is_from_earlier_release=True)
        report = replace(create_report(5, generation), commit_position=position)
        return choose_seed(create_configuration(3), {"a": report, "b": earlier_report, "c": other})[0]

    assert choose_seed_name(None) == choose_seed_name(create_position(1, 5, ledger_id=8)) == "b"
    assert choose_seed_name(create_position(1, 5)) == choose_seed_name(create_position(2, 5)) == "a"
    assert choose_seed_name(create_position(3, 5), generation=3, other=LOST) == "a"
    with pytest.raises(RecoveryBlockedError, match="absent or corrupt on b, c"):
        choose_seed_name(create_position(2, 5), other=LOST)


def test_contradictory_commits_of_an_abandoned_ledger_do_not_block_its_restore():
    position = create_position(2, 9, ledger_id=8)
    positions = (position, position, replace(position, origin=replace(ORIGIN, round_digest=2)))
    for report in (BOOTSTRAP, SHORT):
        reports = {
            name: replace(report, commit_position=each) for name, each in zip("abc", positions, strict=True)
        }
        assert choose_seed(create_configuration(3), reports)[0] == "a"
