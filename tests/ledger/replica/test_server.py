import contextlib
import errno
import os
import shutil
import threading
from unittest.mock import Mock

import pytest

from guildhall.accounting.control.events import RetentionChanged, SkillRegistered
from guildhall.accounting.manifest import RetentionPolicy
from guildhall.errors import ConflictError, ExpiredError, UnavailableError
from guildhall.ledger.keyspace import keys
from guildhall.ledger.months.treasury import Treasury
from guildhall.ledger.replica import server
from guildhall.ledger.replica.capacity import CapacityMonitor
from guildhall.ledger.replica.sweeper import Sweeper
from guildhall.ledger.store.layout import STEPS_PER_SEGMENT, get_segment_index
from guildhall.ledger.store.retention import Retention, RetentionPeriod
from guildhall.ledger.training.training_state import load_training_state
from tests.support.replica_chain import Chain
from tests.support.replica_set import REPLICA_NAMES, read_store_files, run_with_replicas
from tests.support.waiting import wait_until_async


def list_stored_versions(data_directory):
    return sorted(int(path.stem.removeprefix("weights-")) for path in data_directory.rglob("weights-*"))


async def wait_for_stored_versions(directory, expected):
    await wait_until_async(
        lambda: all(list_stored_versions(directory / name) == expected for name in REPLICA_NAMES)
    )


async def list_pause_reasons(replicas):
    statuses = await replicas.client.get_statuses()
    return [status.pause_reason for status in statuses.values() if status and status.pause_reason]


def test_restart_voids_earlier_acknowledgements(tmp_path):
    async def run_scenario(replicas):
        await replicas.stop_replicas("ledger-2")
        await replicas.commit_steps(1)
        await replicas.begin_steps(1)
        incarnations = await replicas.store_steps()
        await replicas.stop_replicas("ledger-0")
        await replicas.start_replicas("ledger-0")

        async def store_again():
            with contextlib.suppress(UnavailableError):
                return await replicas.store_steps()

        assert (await wait_until_async(store_again))["ledger-0"] > incarnations["ledger-0"]
        with pytest.raises(ConflictError):
            await replicas.leadership.commit_steps(
                replicas.epoch, replicas.head, replicas.chain.head, incarnations
            )

    run_with_replicas(tmp_path, run_scenario)


def test_full_disk_is_reported_and_reads_continue(tmp_path, monkeypatch):
    def fail_fsync(_):
        raise OSError(errno.ENOSPC, "No space left on device")

    async def run_scenario(replicas):
        await replicas.commit_steps(2)
        await replicas.wait_until_identical()
        await replicas.begin_steps(1)
        with monkeypatch.context() as patch:
            patch.setattr(os, "fsync", fail_fsync)
            with pytest.raises(UnavailableError, match="free disk space"):
                await replicas.store_steps()
            assert "No space left" in (await list_pause_reasons(replicas))[0]
            assert await replicas.client.get_weights(replicas.head, 2) == replicas.chain.payloads[2].weights
        await replicas.commit_begun_steps()

    run_with_replicas(tmp_path, run_scenario)


def test_storage_limit_pauses_until_a_retention_policy_frees_space(tmp_path):
    async def run_scenario(replicas):
        await replicas.commit_steps(34)
        for name in REPLICA_NAMES:
            assert "retention policy" in await replicas.wait_for_pause_reason(name)
        await replicas.begin_steps(1)
        with pytest.raises(UnavailableError, match="max_storage_bytes=1000000"):
            await replicas.store_steps()
        await replicas.metadata.append_change(RetentionChanged(RetentionPolicy(keep_latest=1)))
        await replicas.commit_begun_steps()
        await wait_for_stored_versions(tmp_path, [32, 33, 34, 35])

    run_with_replicas(tmp_path, run_scenario, Chain(parameter_count=10_000), max_storage_bytes=10**6)


def test_retention_keeps_entries_and_what_recovery_needs(tmp_path):
    async def run_scenario(replicas):
        await replicas.commit_steps(7)
        await Treasury(replicas.store, replicas.metadata, replicas.client).end_month("2999-01")
        await replicas.metadata.append_change(RetentionChanged(RetentionPolicy(keep_latest=2, keep_every=10)))
        await replicas.commit_steps(20)
        await wait_for_stored_versions(tmp_path, [0, 7, 10, 20, 24, 25, 26, 27])
        with pytest.raises(ExpiredError, match="model_version=5"):
            await replicas.client.get_weights(replicas.head, 5)
        weights, _ = await load_training_state(replicas.client, replicas.head, 27)
        assert (weights == replicas.chain.weights[27]).all()
        balances = await replicas.client.get_balances(replicas.head, 5)
        assert balances.get_totals(0) == replicas.chain.sum_scores(0, 5)

    run_with_replicas(tmp_path, run_scenario)


def test_retention_keeps_the_best_version_until_a_better_one_is_committed(tmp_path):
    chain = Chain()
    chain.task_losses_by_version = {1: (0.9,), 3: (0.5,), 5: (0.6,), 27: (0.4,)}

    async def run_scenario(replicas):
        await replicas.metadata.append_change(RetentionChanged(RetentionPolicy(keep_latest=1)))
        await replicas.commit_steps(17)
        await wait_for_stored_versions(tmp_path, [3, 16, 17])
        await replicas.stop_replicas("ledger-0")
        shutil.rmtree(tmp_path / "ledger-0" / "store")
        await replicas.start_replicas("ledger-0")
        await wait_for_stored_versions(tmp_path, [3, 16, 17])
        await replicas.commit_steps(STEPS_PER_SEGMENT + 15)
        await wait_for_stored_versions(tmp_path, [27, STEPS_PER_SEGMENT + 32])

    run_with_replicas(tmp_path, run_scenario, chain)


def test_sweeper_returns_to_the_segment_of_a_replaced_best_version():
    store = Mock()
    sweeper = Sweeper(store)
    periods = (RetentionPeriod(RetentionPolicy(keep_latest=1), 3 * STEPS_PER_SEGMENT),)
    sweeper.delete_expired_blobs(Retention(periods, best_versions=frozenset({3})))
    store.reset_mock()

    retention = Retention(periods, best_versions=frozenset({3 * STEPS_PER_SEGMENT}))
    sweeper.delete_expired_blobs(retention)

    store.delete_expired_blobs.assert_called_once_with(get_segment_index(3), retention)


def test_sweeper_follows_a_policy_that_keeps_more_recent_versions_but_fewer_old_ones():
    store = Mock()
    sweeper = Sweeper(store)
    past_period = RetentionPeriod(RetentionPolicy(keep_latest=8, keep_every=10), 1000)
    for head_version in (1000, 1100):
        store.reset_mock()
        retention = Retention((past_period, RetentionPeriod(RetentionPolicy(keep_latest=1000), head_version)))
        sweeper.delete_expired_blobs(retention)

    assert not retention.is_retained(50)
    store.delete_expired_blobs.assert_any_call(get_segment_index(50), retention)


def test_replica_at_its_storage_limit_copies_nothing_until_the_limit_is_lifted(tmp_path, monkeypatch, caplog):
    full_names = set()

    def get_limit_reason(monitor):
        return "the store is full" if monitor._name in full_names else None

    async def run_scenario(replicas):
        async def wait_for_refusals(*action_names):
            messages = {f"{name} failed and will be retried: the store is full" for name in action_names}
            await wait_until_async(lambda: messages <= set(caplog.messages), 30)

        await replicas.commit_steps(2)
        initial_files = await replicas.wait_until_identical()
        full_names.add("ledger-2")
        await replicas.commit_steps(STEPS_PER_SEGMENT)
        probe = await replicas.client.put_asset(b"probe")
        await replicas.metadata.append_change(SkillRegistered("skill", probe, 1))
        await wait_for_refusals("repair_assets")
        assert read_store_files(tmp_path / "ledger-2") == initial_files
        full_names.clear()
        await replicas.commit_steps(1)
        await replicas.wait_until_identical()

        await replicas.stop_replicas("ledger-2")
        for name in ("00000001/records", "00000002/weights-257.safetensors"):
            (tmp_path / "ledger-2/store/segments" / name).unlink()
        remaining_files = read_store_files(tmp_path / "ledger-2")
        full_names.add("ledger-2")
        await replicas.start_replicas("ledger-2")
        await wait_for_refusals("repair_segments", "repair_blobs")
        assert read_store_files(tmp_path / "ledger-2") == remaining_files
        full_names.clear()
        await replicas.wait_until_identical()

    monkeypatch.setattr(CapacityMonitor, "get_limit_reason", get_limit_reason)
    run_with_replicas(tmp_path, run_scenario)


def test_deleted_versions_stay_expired_after_the_policy_is_lifted(tmp_path):
    async def run_scenario(replicas):
        await replicas.metadata.append_change(RetentionChanged(RetentionPolicy(keep_latest=1)))
        await replicas.commit_steps(9)
        await wait_for_stored_versions(tmp_path, [8, 9])
        await replicas.metadata.append_change(RetentionChanged(RetentionPolicy()))
        await replicas.commit_steps(11)
        await replicas.stop_replicas("ledger-0")
        shutil.rmtree(tmp_path / "ledger-0" / "store")
        await replicas.start_replicas("ledger-0")
        await replicas.wait_until_identical()
        assert list_stored_versions(tmp_path / "ledger-0") == list(range(8, 21))
        with pytest.raises(ExpiredError):
            await replicas.client.get_weights(replicas.head, 7)

    run_with_replicas(tmp_path, run_scenario)


@pytest.mark.parametrize("file_kind", ["blob", "records", "asset"])
def test_status_reports_a_disk_write_until_it_completes(tmp_path, monkeypatch, file_kind):
    fsync, is_released = os.fsync, threading.Event()
    marker = {"blob": "weights-", "records": "records", "asset": "assets"}[file_kind]

    def block_fsync(descriptor):
        path = os.readlink(f"/proc/self/fd/{descriptor}").removeprefix(str(tmp_path))
        if "ledger-1" in path and marker in path:
            is_released.wait()
        fsync(descriptor)

    async def run_scenario(replicas):
        async def is_stall_reported(is_expected):
            status = (await replicas.client.get_statuses())["ledger-1"]
            return status and ("disk write of ledger-1" in (status.pause_reason or "")) == is_expected

        await replicas.commit_steps(2)
        await replicas.wait_until_identical()
        monkeypatch.setattr(os, "fsync", block_fsync)
        try:
            await (replicas.client.put_asset(b"probe") if file_kind == "asset" else replicas.commit_steps(1))
            await wait_until_async(lambda: is_stall_reported(True))
        finally:
            is_released.set()
        await wait_until_async(lambda: is_stall_reported(False))

    monkeypatch.setattr(server, "STALLED_WRITE_SECONDS", 0.2)
    run_with_replicas(tmp_path, run_scenario)


def test_replica_counts_for_commits_again_after_another_process_has_registered_its_name(tmp_path):
    async def run_scenario(replicas):
        await replicas.commit_steps(1)
        await replicas.wait_until_identical()
        await replicas.metadata.register_replica("ledger-2")
        await replicas.stop_replicas("ledger-0")
        await replicas.commit_steps(1)

    run_with_replicas(tmp_path, run_scenario)


def test_superseded_replica_reports_it_and_leaves_the_name_to_the_process_at_its_address(tmp_path):
    async def run_scenario(replicas):
        await replicas.commit_steps(1)
        await replicas.wait_until_identical()
        old_server = replicas.create_server("ledger-2", replicas.client, tmp_path / "returned")
        await old_server._register_incarnation()
        await replicas.stop_replicas("ledger-0")
        await replicas.commit_steps(1)
        expected = replicas.store.values[keys.INCARNATIONS + "ledger-2"]

        for _ in range(2):
            await old_server._poll_head()

        assert "another process has registered as ledger-2" in old_server._get_status().pause_reason
        assert replicas.store.values[keys.INCARNATIONS + "ledger-2"] == expected

    run_with_replicas(tmp_path, run_scenario)
