"""Two etcd clusters that start from equal bootstraps, as after two restores of one backup."""

import asyncio

import pytest

from guildhall.accounting.control.epochs import derive_unique_epoch, get_generation, get_restored_epoch
from guildhall.errors import UnavailableError
from guildhall.ledger.etcd.log_files.raft_log import read_log
from guildhall.ledger.etcd.log_files.wal_end import WAL_END_FILE_NAME
from guildhall.ledger.etcd.supervisor.bootstrap import write_bootstrap
from guildhall.ledger.etcd.supervisor.commit_position import COMMIT_POSITION_FILE_NAME
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Get
from tests.ledger.etcd.test_rollback import wait_for_positions
from tests.support.etcd import COUNTER_KEY, copy_directory, with_etcd_cluster

RESTORED_EPOCH = get_restored_epoch(5)


async def restore_cluster(cluster):
    """Return the epoch with which the restored ledger starts."""
    cluster.acknowledged_count = 0
    key_values = {COUNTER_KEY: b"0", keys.EPOCH: keys.encode_number(RESTORED_EPOCH)}
    for index in cluster.indexes:
        cluster.erase_disk(index)
        write_bootstrap(cluster.get_data_directory(index), key_values)
    await cluster.start_and_wait(*cluster.indexes)
    return await read_epoch(cluster)


async def read_epoch(cluster):
    return keys.decode_number(await cluster.run_transaction([], [Get(keys.EPOCH)]), keys.EPOCH)


@with_etcd_cluster(started_indexes=[])
async def test_second_restore_has_later_epochs_and_refuses_a_disk_of_the_first(cluster):
    first_epoch = await restore_cluster(cluster)
    # The restart gives the abandoned disk a higher term than the second ledger has.
    cluster.kill_replicas(0, 1, 2)
    await cluster.start_and_wait(0, 1, 2)
    assert await read_epoch(cluster) == first_epoch
    cluster.kill_replicas(0, 1, 2)
    cluster.save_disk(0)

    second_epoch = await restore_cluster(cluster)
    assert get_generation(second_epoch) > get_generation(first_epoch) >= get_generation(RESTORED_EPOCH)
    await cluster.increment_counter()
    cluster.kill_replicas(0, 1, 2)
    cluster.restore_disk(0)
    expected_logs = [read_log(directory) for directory in cluster.list_member_directories(0)]
    cluster.start_replicas(0, 1, 2)
    assert (await cluster.read_counter(), await read_epoch(cluster)) == (1, second_epoch)
    await cluster.wait_for_output(0, "Register failed")
    await cluster.wait_for_output(0, "the etcd member of ledger-0 is not serving: data_directory=")
    # This replica already has a pause_reason when the cause becomes known.
    cluster.kill_replicas(0, 1, 2)
    cluster.start_replicas(0)
    await cluster.wait_for_output(0, "start or reconnect")
    await cluster.start_and_wait(1, 2)
    await cluster.wait_for_output(0, "the etcd member of ledger-0 is not serving: data_directory=")
    with pytest.raises(UnavailableError):
        await cluster.create_gateway(0).run_transaction([], [])
    assert [read_log(directory) for directory in cluster.list_member_directories(0)] == expected_logs


@with_etcd_cluster()
async def test_abandoned_disk_of_an_earlier_release_with_the_same_ledger_id_is_not_the_seed(cluster):
    cluster.kill_replicas(0, 1, 2)
    for index in cluster.indexes:
        cluster.save_disk(index)
    # The abandoned history gets a later generation and a longer log than the current one will have.
    for _ in range(2):
        await cluster.start_and_wait(0, 1, 2)
        await asyncio.gather(*(cluster.run_transaction([], []) for _ in range(100)))
        await cluster.wait_until_serving(0)
        cluster.kill_replicas(0, 1, 2)
    copy_directory(cluster.get_data_directory(0), abandoned_directory := cluster.directory / "abandoned")
    # Releases before 0.4.0 write neither file.
    for name in (WAL_END_FILE_NAME, COMMIT_POSITION_FILE_NAME):
        for path in abandoned_directory.rglob(name):
            path.unlink()

    for index in cluster.indexes:
        cluster.restore_disk(index)
        (cluster.get_data_directory(index) / COMMIT_POSITION_FILE_NAME).unlink(missing_ok=True)
    await cluster.start_and_wait(0, 1, 2)
    await cluster.increment_counter()
    await wait_for_positions(cluster, min_index=0)
    cluster.kill_replicas(0, 1, 2)
    cluster.erase_disk(0)
    abandoned_directory.rename(cluster.get_data_directory(0))
    cluster.start_replicas(0, 1, 2)
    assert await cluster.read_counter() == 1


def test_epochs_are_unique_and_increase_although_the_clock_is_behind_the_backup():
    restored_epoch = get_restored_epoch(derive_unique_epoch(RESTORED_EPOCH, 2_000_000_000, ledger_id=1))
    epochs = [derive_unique_epoch(restored_epoch, 1_800_000_000, ledger_id) for ledger_id in (0, 2**32 - 1)]
    assert get_generation(epochs[0]) != get_generation(epochs[1])
    assert all(restored_epoch <= epoch < 2**63 for epoch in epochs)
