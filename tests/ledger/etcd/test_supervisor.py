"""Supervisors in separate processes, with real etcd members."""

import asyncio
import mmap
import os
import re
import signal
import struct
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.errors import UnavailableError
from guildhall.ledger.etcd.log_files.raft_log import SNAPSHOT_PATH, WAL_PATH, read_log
from guildhall.ledger.etcd.supervisor.bootstrap import write_bootstrap
from guildhall.ledger.etcd.supervisor.verification import _read_revision_sums
from guildhall.ledger.keyspace.transactions import Delete, Get, Put
from guildhall.testing.faults.processes import has_exited
from tests.support.etcd import (
    COUNTER_KEY,
    copy_directory,
    create_replica_endpoint,
    retry_until_available,
    with_etcd_cluster,
)
from tests.support.waiting import wait_until_async

# Longer than every timeout of the guard.
LONG_PAUSE_SECONDS = 25
MARKER = b"a value that occurs nowhere else"


async def create_snapshots(cluster):
    """Commit until every member has a snapshot, so that its database is no longer derivable from its log."""
    directories = [cluster.list_member_directories(index)[-1] / SNAPSHOT_PATH for index in cluster.indexes]
    while not all(any(directory.glob("*.snap")) for directory in directories):
        await asyncio.gather(*(cluster.run_transaction([], []) for _ in range(50)))


def hide_marker_record(database):
    """Drop the marker's element from its bbolt leaf pages, which leaves every checksum valid."""
    data = bytearray(database.read_bytes())
    for page in {match.start() - match.start() % mmap.PAGESIZE for match in re.finditer(MARKER, data)}:
        (element_count,) = struct.unpack_from("<H", data, page + 10)
        # Each row has the flags, the key's offset from that row, the key size and the value size.
        rows = np.frombuffer(data, "<u4", 4 * element_count, page + 16).reshape(-1, 4)
        key_offsets = page + 16 * np.arange(1, element_count + 1) + rows[:, 1]
        index = np.searchsorted(key_offsets, data.index(MARKER, page)) - 1
        rows[index:-1] = rows[index + 1 :] + np.array([0, 16, 0, 0])
        struct.pack_into("<H", data, page + 10, element_count - 1)
    database.write_bytes(data)


async def extend_only_the_leaders_log(cluster):
    """Return the leader's directory with every replica suspended, or None if it had lost its leadership."""
    leader = await cluster.find_leader()
    followers = [index for index in cluster.indexes if index != leader]
    cluster.suspend_replicas(*followers)
    with pytest.raises(UnavailableError):
        await cluster.create_gateway(leader, 1).run_transaction([], [Put("uncommitted", b"")])
    cluster.suspend_replicas(leader)
    directories = [cluster.list_member_directories(index)[-1] for index in (leader, *followers)]
    leader_position, *other_positions = (read_log(directory).position for directory in directories)
    if leader_position > max(other_positions):
        return directories[0]
    cluster.resume_replicas(*cluster.indexes)
    return None


async def list_members(cluster, index):
    return (await cluster.post_request(index, "cluster/member/list"))["members"]


@with_etcd_cluster(started_indexes=[0, 1])
async def test_new_cluster_waits_for_every_replica_and_writes_keys_in_order(cluster):
    await cluster.wait_for_output(0, "start or reconnect ledger-2")
    cluster.start_replicas(2)
    result = await cluster.run_transaction([], [Get("a", "z")])
    # The members may have adopted their configuration already.
    values = (value for key, value in result.values.items() if not key.startswith("cluster-configuration/"))
    assert {value.key: value.mod_revision for value in values} == {"first": 2, COUNTER_KEY: 3}


@with_etcd_cluster()
async def test_replica_with_empty_disk_rejoins_the_running_generation(cluster):
    generation = await cluster.get_generation(1)
    cluster.kill_replicas(0)
    cluster.erase_disk(0)
    await cluster.increment_counter()
    await cluster.start_and_wait(0)
    cluster.kill_replicas(1)
    await cluster.increment_counter()
    assert await cluster.get_generation(0) == generation
    assert len(await list_members(cluster, 0)) == 3


@with_etcd_cluster()
async def test_data_of_another_ledger_is_refused_and_kept(cluster):
    cluster.kill_replicas(0)
    cluster.erase_disk(0)
    write_bootstrap(cluster.get_data_directory(0), {"other": b"ledger"})
    directory = cluster.get_data_directory(0) / "etcd"
    expected_files = {path: path.read_bytes() for path in directory.iterdir()}
    cluster.start_replicas(0)
    await cluster.wait_for_output(0, "belongs to another ledger")
    assert {path: path.read_bytes() for path in directory.iterdir()} == expected_files


@with_etcd_cluster()
async def test_rolled_back_replica_and_lagging_replica_wait_for_the_third(cluster):
    await cluster.increment_counter()
    with cluster.pause_replicas(1):
        cluster.save_disk(1)
    cluster.kill_replicas(2)
    await cluster.increment_counter()
    cluster.kill_replicas(0, 1)
    cluster.restore_disk(1)
    positions = [read_log(cluster.list_member_directories(index)[-1]).position for index in cluster.indexes]
    assert positions[0] > max(positions[1:])

    cluster.start_replicas(1, 2)
    await cluster.wait_for_output(1, "start or reconnect ledger-0")
    with pytest.raises(UnavailableError):
        await cluster.client.run_transaction([], [Get(COUNTER_KEY)])
    cluster.start_replicas(0)
    assert await cluster.read_counter() == 2


@with_etcd_cluster(started_indexes=[])
async def test_disks_from_before_the_first_start_do_not_create_a_second_cluster(cluster):
    cluster.save_disk(0)
    cluster.save_disk(1)
    cluster.start_replicas(0, 1, 2)
    await cluster.increment_counter()
    await cluster.wait_until_serving(2)
    cluster.kill_replicas(0, 1, 2)
    copy_directory(cluster.get_data_directory(1), cluster.directory / "current")
    cluster.restore_disk(0)
    cluster.restore_disk(1)
    cluster.start_replicas(0, 1, 2)
    # A restore that omitted ledger-2 leaves the same disks.
    await cluster.wait_for_output(0, "another, used one is on ledger-2")
    with pytest.raises(UnavailableError):
        await cluster.client.run_transaction([], [Get(COUNTER_KEY)])
    cluster.kill_replicas(1)
    cluster.erase_disk(1)
    (cluster.directory / "current").rename(cluster.get_data_directory(1))
    await cluster.start_and_wait(1)
    await cluster.wait_until_serving(0)
    assert await cluster.read_counter() == 1


@with_etcd_cluster()
async def test_graceful_restart_preserves_revisions_and_deletes_old_directories(cluster):
    await cluster.increment_counter()
    expected = await cluster.run_transaction([], [Get(COUNTER_KEY)])
    old_directories = cluster.list_member_directories(0)
    children = [child for process in cluster.processes.values() for child in process.children()]
    for process in cluster.processes.values():
        process.terminate()
    assert [process.wait() for process in cluster.processes.values()] == [0, 0, 0]
    assert len(children) == 3 and all(map(has_exited, children))
    cluster.start_replicas(0, 1, 2)
    assert (await cluster.run_transaction([], [Get(COUNTER_KEY)])).values == expected.values
    await wait_until_async(lambda: not any(directory.exists() for directory in old_directories))


@with_etcd_cluster()
async def test_etcd_is_replaced_after_a_crash_and_dies_with_its_supervisor(cluster):
    (crashed_child,) = cluster.processes[0].children()
    crashed_child.send_signal(signal.SIGKILL)
    await cluster.wait_for_output(0, "exit_status=-9")
    await cluster.wait_until_serving(0)
    (child,) = cluster.processes[0].children()
    assert child.pid != crashed_child.pid
    supervisor = cluster.processes.pop(0)
    supervisor.kill()
    supervisor.wait()
    await wait_until_async(lambda: has_exited(child))


@with_etcd_cluster()
async def test_restart_of_all_during_a_replacement_survives_an_empty_disk(cluster):
    member_id = (await cluster.post_request(2, "maintenance/status"))["header"]["member_id"]
    cluster.kill_replicas(2)
    await cluster.increment_counter()
    await cluster.post_request(0, "cluster/member/remove", {"ID": member_id})
    await cluster.increment_counter()
    assert len(await list_members(cluster, 0)) == 2
    cluster.kill_replicas(0, 1)
    cluster.erase_disk(0)
    cluster.start_replicas(0, 1, 2)
    assert await cluster.read_counter() == 2


@with_etcd_cluster()
async def test_corrupt_log_and_empty_disk_together_pause_and_name_both(cluster):
    await cluster.run_transaction([], [Put("marker", MARKER)])
    await cluster.wait_until_serving(0)
    cluster.kill_replicas(0, 1, 2)
    (segment,) = (cluster.list_member_directories(0)[-1] / WAL_PATH).glob("*.wal")
    segment.write_bytes(segment.read_bytes().replace(MARKER, MARKER.upper()))
    cluster.save_disk(1)
    cluster.erase_disk(1)
    cluster.start_replicas(0, 1, 2)
    await cluster.wait_for_output(2, "absent or corrupt on ledger-0, ledger-1")
    cluster.kill_replicas(1)
    cluster.restore_disk(1)
    cluster.start_replicas(1)
    assert (await cluster.run_transaction([], [Get("marker")])).values["marker"].value == MARKER


@with_etcd_cluster()
async def test_corrupt_database_is_never_the_seed(cluster):
    await cluster.run_transaction([], [Put("marker", MARKER)])
    await create_snapshots(cluster)
    for corrupt in (lambda data: data.replace(MARKER, MARKER.upper()), lambda data: data[::-1]):
        # Replica 0 stops last, so that no log is longer than its own.
        cluster.kill_replicas(2, 1, 0)
        database = cluster.list_member_directories(0)[-1] / SNAPSHOT_PATH / "db"
        database.write_bytes(corrupt(database.read_bytes()))
        await cluster.start_and_wait(0, 1, 2)
        assert "the etcd database is corrupt" in cluster.read_output(0)
        assert (await cluster.run_transaction([], [Get("marker")])).values["marker"].value == MARKER


@with_etcd_cluster()
async def test_hidden_record_in_the_database_of_the_only_longest_log_is_recovered(cluster):
    await cluster.run_transaction([], [Put("marker", MARKER)])
    # Enough records that bbolt stores them in a page of their own.
    await cluster.run_transaction([], [Put(f"key-{index}", b"value") for index in range(30)])
    await create_snapshots(cluster)
    directory = await wait_until_async(lambda: extend_only_the_leaders_log(cluster))
    cluster.kill_replicas(0, 1, 2)

    hide_marker_record(directory / SNAPSHOT_PATH / "db")
    await cluster.start_and_wait(0, 1, 2)
    assert (await cluster.run_transaction([], [Get("marker")])).values["marker"].value == MARKER


@with_etcd_cluster()
async def test_revision_sums_do_not_depend_on_the_page_size(cluster):
    for index in range(40):
        await cluster.run_transaction([], [Put(f"key-{index:02}", b"")])
    await cluster.run_transaction([], [Delete("key-05", "key-30")])
    expected = await _read_revision_sums(cluster.create_gateway(0, 60))
    with patch("guildhall.ledger.etcd.client.gateway.SCAN_PAGE_KEY_COUNT", 3):
        assert await _read_revision_sums(cluster.create_gateway(0, 60)) == expected


@with_etcd_cluster()
async def test_running_member_with_a_corrupt_value_is_replaced(cluster):
    await cluster.run_transaction([], [Put("marker", MARKER)])
    # bbolt may read a bucket that has no page of its own from a copy, until the next commit.
    await cluster.run_transaction([], [Put(f"key-{index}", b"value") for index in range(60)])
    # Without a snapshot, the value reaches the file only after BACKEND_BATCH_INTERVAL_SECONDS.
    await create_snapshots(cluster)
    database = cluster.list_member_directories(0)[-1] / SNAPSHOT_PATH / "db"
    assert MARKER in database.read_bytes()

    def corrupt_until_detected():
        if "checksum mismatch" in cluster.read_output(0):
            return True
        with database.open("r+b", buffering=0) as file:
            for match in re.finditer(MARKER, file.read()):
                os.pwrite(file.fileno(), b"A", match.start())
        return False

    await wait_until_async(corrupt_until_detected)
    result = await retry_until_available(
        lambda: cluster.create_gateway(0).run_transaction([], [Get("marker")])
    )
    assert result.values["marker"].value == MARKER


@with_etcd_cluster()
async def test_recovery_proceeds_beside_a_full_disk_and_its_replica_rejoins_later(cluster):
    await cluster.increment_counter()
    (child,) = cluster.processes[0].children()
    with cluster.fill_disks(0):
        await cluster.increment_counter()
        await wait_until_async(lambda: has_exited(child))
        cluster.kill_replicas(1, 2)
        cluster.start_replicas(1, 2)
        assert await cluster.read_counter() == 2
    await cluster.wait_until_serving(0)


@with_etcd_cluster(replica_count=5)
async def test_five_replicas_replace_two_members_and_recover_from_four_reports(cluster):
    cluster.kill_replicas(0, 1)
    await cluster.increment_counter()
    await cluster.start_and_wait(0, 1)
    assert len(await list_members(cluster, 0)) == 5
    cluster.kill_replicas(0, 1, 2, 3, 4)
    cluster.erase_disk(0)
    cluster.start_replicas(0, 1, 2)
    await cluster.wait_for_output(0, "start or reconnect 1 of ledger-3, ledger-4")
    cluster.start_replicas(3)
    assert await cluster.read_counter() == 1


@with_etcd_cluster(replica_count=5)
async def test_member_that_was_paused_during_a_recovery_joins_the_new_generation(cluster):
    old_generation = await cluster.get_generation(4)
    with cluster.pause_replicas(4):
        cluster.kill_replicas(0, 1, 2)
        cluster.start_replicas(0, 1, 2)
        await cluster.increment_counter()
    await cluster.wait_until_serving(4)
    assert await cluster.get_generation(4) > old_generation
    assert await cluster.read_counter() == 1


@with_etcd_cluster()
async def test_replacement_at_a_new_address_is_not_evicted_by_the_old_machine(cluster):
    old_topology = cluster.topology
    cluster.kill_replicas(2)
    cluster.save_disk(2)
    cluster.erase_disk(2)
    new_replica = create_replica_endpoint("ledger-2")
    cluster.topology = replace(old_topology, replicas=(*old_topology.replicas[:2], new_replica))
    await cluster.start_and_wait(2)
    for index in (0, 1):
        cluster.kill_replicas(index)
        await cluster.increment_counter()
        await cluster.start_and_wait(index)

    cluster.kill_replicas(2)
    cluster.restore_disk(2)
    cluster.topology = old_topology
    cluster.start_replicas(2)
    await cluster.wait_for_output(2, "stop this process if it was replaced")
    peer_urls = [member["peerURLs"][0] for member in await list_members(cluster, 0)]
    assert any(url.endswith(f":{new_replica.etcd_peer_port}") for url in peer_urls)


@with_etcd_cluster()
async def test_replica_returns_from_a_long_pause_as_another_is_paused(cluster):
    """A majority runs at all times, and none of its members has restarted."""
    with cluster.pause_replicas(2):
        await asyncio.sleep(LONG_PAUSE_SECONDS)
        await cluster.increment_counter()
        cluster.suspend_replicas(1)
    await cluster.increment_counter()
    assert await cluster.read_counter() == 2


@with_etcd_cluster()
async def test_replica_that_cannot_reach_the_peer_ports_changes_no_membership(cluster):
    expected_ids = {member["ID"] for member in await list_members(cluster, 0)}
    cluster.kill_replicas(2)
    *peers, replica = cluster.topology.replicas
    peers = [replace(peer, etcd_peer_port=create_replica_endpoint(peer.name).port) for peer in peers]
    cluster.topology = replace(cluster.topology, replicas=(*peers, replica))
    cluster.start_replicas(2)
    await cluster.wait_for_output(2, "cannot connect to etcd_peer_port")
    assert {member["ID"] for member in await list_members(cluster, 0)} == expected_ids


@with_etcd_cluster()
async def test_restart_beside_an_unreachable_replica_pauses_loses_nothing_and_resumes(cluster):
    with cluster.pause_replicas(2):
        await cluster.increment_counter()
        cluster.kill_replicas(1)
        cluster.start_replicas(1)
        await cluster.wait_for_output(1, "start or reconnect ledger-2")
        with pytest.raises(UnavailableError):
            await cluster.client.run_transaction([], [Get(COUNTER_KEY)])
    await cluster.increment_counter()
    await cluster.wait_until_serving(0, 1, 2)
    assert await cluster.read_counter() == 2
