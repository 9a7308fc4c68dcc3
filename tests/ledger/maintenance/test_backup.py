import shutil
from types import SimpleNamespace

import numpy as np
import pytest

from guildhall.accounting.control.events import RetentionChanged, SkillRegistered
from guildhall.accounting.export_format import StepFrame, read_export
from guildhall.accounting.manifest import RetentionPolicy
from guildhall.dataplane.models import ModelKey, ModelStore
from guildhall.errors import ConflictError, ExpiredError, IntegrityError, InvalidInputError
from guildhall.ledger.export import stream_export
from guildhall.ledger.maintenance.backup import create_backup
from guildhall.ledger.maintenance.restore import restore_replica
from guildhall.ledger.store.layout import STEPS_PER_SEGMENT
from guildhall.ledger.training.training_state import load_training_state
from tests.support.replica_chain import Chain
from tests.support.replica_set import REPLICA_NAMES, corrupt_file, read_store_files, run_with_replicas
from tests.support.waiting import wait_until_async


@pytest.fixture
def backup_directory(tmp_path):
    async def run_scenario(replicas):
        await replicas.commit_steps(10)
        await create_backup(replicas.metadata, replicas.client, tmp_path / "backup")

    run_with_replicas(tmp_path / "original", run_scenario)
    return tmp_path / "backup"


def test_incremental_backup_restores_history_and_pending_events(tmp_path):
    chain, backup = Chain(), tmp_path / "backup"

    async def run_original(replicas):
        for step_count in (0, 5, 2 * STEPS_PER_SEGMENT, 3):
            await replicas.commit_steps(step_count)
            probe = await replicas.client.put_asset(b"probe %d" % step_count)
            await replicas.metadata.append_change(SkillRegistered(f"skill-{step_count}", probe, 1))
            assert await create_backup(replicas.metadata, replicas.client, backup) == replicas.head
        assert len(list(backup.rglob("weights-*"))) == len(chain.payloads)

    async def run_restored(replicas):
        await replicas.commit_steps(2)
        assert await replicas.client.get_asset(chain.control.skills["skill-3"].probe) == b"probe 3"
        assert await replicas.client.get_weights(replicas.head, 100) == chain.payloads[100].weights

    run_with_replicas(tmp_path / "original", run_original, chain)
    for name in REPLICA_NAMES:
        assert restore_replica(backup, tmp_path / "restored" / name)[:2] == (chain.head, [])
        assert read_store_files(tmp_path / "restored" / name) == read_store_files(backup)
    run_with_replicas(tmp_path / "restored", run_restored, chain)


def test_restore_keeps_the_best_version_and_the_pause_on_convergence(tmp_path):
    chain, backup = Chain(), tmp_path / "backup"
    chain.task_losses_by_version = {1: (0.9,), 3: (0.1,), 100: (0.5,), 304: (0.6,)}
    progresses = []

    async def run_original(replicas):
        await replicas.metadata.append_change(RetentionChanged(RetentionPolicy(keep_latest=1)))
        await replicas.commit_steps(304)
        await create_backup(replicas.metadata, replicas.client, backup)
        progresses.append(await replicas.client.get_progress(replicas.head))

    async def run_restored(replicas):
        progress = await replicas.client.get_progress(replicas.head)
        assert [progress] == progresses
        assert progress.has_converged((await replicas.metadata.read_view()).control)
        assert (
            await replicas.client.get_weights(replicas.head, progress.best.version)
            == chain.payloads[3].weights
        )

    run_with_replicas(tmp_path / "original", run_original, chain)
    restore_replicas(backup, tmp_path / "restored")
    run_with_replicas(tmp_path / "restored", run_restored, chain)


def test_interrupted_update_leaves_the_previous_backup_restorable(tmp_path):
    manifest = tmp_path / "backup" / "manifest"

    async def run_scenario(replicas):
        await replicas.commit_steps(5)
        await create_backup(replicas.metadata, replicas.client, manifest.parent)
        previous_manifest = manifest.read_bytes()
        await replicas.commit_steps(STEPS_PER_SEGMENT)
        await create_backup(replicas.metadata, replicas.client, manifest.parent)
        manifest.write_bytes(previous_manifest)
        assert restore_replica(manifest.parent, tmp_path / "restored")[:2] == (replicas.chain.heads[5], [])
        assert len(list((tmp_path / "restored").rglob("snapshot"))) == 1

    run_with_replicas(tmp_path / "original", run_scenario)


def test_backup_of_another_history_is_not_overwritten(tmp_path, backup_directory):
    async def run_scenario(replicas):
        await replicas.commit_steps(12)
        with pytest.raises(ConflictError, match="another history"):
            await create_backup(replicas.metadata, replicas.client, backup_directory)

    expected = read_store_files(backup_directory)
    run_with_replicas(tmp_path / "other", run_scenario, Chain(member_count=2))
    assert read_store_files(backup_directory) == expected


@pytest.mark.parametrize(
    "pattern", ["manifest", "00000001/records", "weights-10.*", "checkpoint-8.*", "assets/*"]
)
def test_damaged_backup_is_refused_and_leaves_no_data(tmp_path, backup_directory, pattern):
    corrupt_file(next(backup_directory.rglob(pattern)))
    with pytest.raises(IntegrityError, match="damaged"):
        restore_replica(backup_directory, tmp_path / "restored")
    assert list(tmp_path.glob("restored/*")) == []


def test_damaged_old_weights_are_reported_without_blocking_the_restore(tmp_path, backup_directory):
    corrupt_file(next(backup_directory.rglob("weights-3.*")))
    head, lost_versions, *_ = restore_replica(backup_directory, tmp_path / "restored")
    assert (head.model_version, lost_versions) == (10, [3])


def test_new_replica_becomes_complete_beside_a_lost_model_and_a_dead_replica(tmp_path):
    chain, backup = Chain(), tmp_path / "backup"

    async def run_original(replicas):
        await replicas.commit_steps(10)
        await create_backup(replicas.metadata, replicas.client, backup)

    async def run_restored(replicas):
        async def are_complete(*names):
            statuses = await replicas.client.get_statuses()
            return all(statuses[name] and not statuses[name].pending_repair_count for name in names)

        await wait_until_async(lambda: are_complete(*REPLICA_NAMES))
        await replicas.stop_replicas("ledger-1", "ledger-2")
        shutil.rmtree(replicas.directory / "ledger-1/store")
        await replicas.start_replicas("ledger-1")
        await wait_until_async(lambda: are_complete("ledger-1"))
        with pytest.raises(ExpiredError):
            await replicas.client.get_weights(replicas.head, 3)

    run_with_replicas(tmp_path / "original", run_original, chain)
    corrupt_file(next(backup.rglob("weights-3.*")))
    for name in REPLICA_NAMES:
        restore_replica(backup, tmp_path / "restored" / name)
    run_with_replicas(tmp_path / "restored", run_restored, chain)


def test_restore_refuses_existing_data_and_other_directories(tmp_path, backup_directory):
    with pytest.raises(ConflictError, match="not empty"):
        restore_replica(backup_directory, tmp_path / "original" / "ledger-0")
    with pytest.raises(InvalidInputError, match="not a completed backup"):
        restore_replica(tmp_path / "original", tmp_path / "restored")


def restore_replicas(backup_directory, directory):
    for name in REPLICA_NAMES:
        restore_replica(backup_directory, directory / name)


async def assert_exports_and_backs_up(replicas, directory, expected_versions):
    """expected_versions are those whose weights the export must hold."""
    await replicas.wait_until_identical()
    ledger = SimpleNamespace(metadata=replicas.metadata, replicas=replicas.client)
    path = directory / "ledger.export"
    path.write_bytes(b"".join([chunk async for chunk in stream_export(ledger, weights_from=0)]))
    frames = [frame for frame in read_export(path) if isinstance(frame, StepFrame)]
    assert [version for version, frame in enumerate(frames) if frame.weights] == list(expected_versions)
    assert await create_backup(replicas.metadata, replicas.client, directory / "next") == replicas.head


def test_backup_during_deletions_restores_to_a_ledger_that_exports_and_backs_up(tmp_path):
    async def run_original(replicas):
        await replicas.metadata.append_change(RetentionChanged(RetentionPolicy(keep_latest=20)))
        await replicas.commit_steps(40)
        key_values = await replicas.metadata.dump_keys()

        async def dump_keys_and_train():
            await replicas.commit_steps(16)
            await wait_until_async(has_deleted_weights)
            return key_values

        async def has_deleted_weights():
            return not list(replicas.directory.rglob("weights-31.*"))

        replicas.metadata.dump_keys = dump_keys_and_train
        await create_backup(replicas.metadata, replicas.client, tmp_path / "backup")

    async def run_restored(replicas):
        # At model version 40, the policy keeps the versions from 16 on.
        await assert_exports_and_backs_up(replicas, tmp_path, range(32, 41))

    run_with_replicas(tmp_path / "original", run_original)
    restore_replicas(tmp_path / "backup", tmp_path / "restored")
    run_with_replicas(tmp_path / "restored", run_restored)


def test_restored_ledger_omits_only_the_versions_that_no_replica_has(tmp_path, backup_directory):
    corrupt_file(next(backup_directory.rglob("weights-3.*")))
    restore_replicas(backup_directory, tmp_path / "restored")
    for name in REPLICA_NAMES[:2]:
        next((tmp_path / "restored" / name).rglob("weights-5.*")).unlink()

    async def run_restored(replicas):
        await assert_exports_and_backs_up(replicas, tmp_path, sorted(set(range(11)) - {3}))
        await replicas.wait_until_identical()
        await replicas.stop_replicas(REPLICA_NAMES[0])
        with pytest.raises(ExpiredError, match="backup of an earlier restore lacked it"):
            await replicas.client.get_weights(replicas.head, 3)

    run_with_replicas(tmp_path / "restored", run_restored)


@pytest.mark.parametrize("version", [8, 9])
def test_training_resumes_without_a_damaged_model_since_the_last_checkpoint(tmp_path, version):
    chain = Chain()

    async def run_original(replicas):
        await replicas.commit_steps(12)
        await create_backup(replicas.metadata, replicas.client, tmp_path / "backup")

    async def run_restored(replicas):
        await assert_exports_and_backs_up(replicas, tmp_path, sorted(set(range(13)) - {version}))
        model = await ModelStore(replicas.client).load_committed_model(ModelKey(1, 12), replicas.head)
        assert np.array_equal(model.weights, chain.weights[12])
        assert model.second_moment == pytest.approx(chain.checkpoints[12].second_moment, rel=0.3)
        # Members receive only an exact optimizer state.
        with pytest.raises(ExpiredError):
            await load_training_state(replicas.client, replicas.head, 12)
        await replicas.commit_steps(8)

    run_with_replicas(tmp_path / "original", run_original, chain)
    corrupt_file(next((tmp_path / "backup").rglob(f"weights-{version}.*")))
    assert restore_replica(tmp_path / "backup", tmp_path / "spare")[:2] == (chain.head, [version])
    restore_replicas(tmp_path / "backup", tmp_path / "restored")
    run_with_replicas(tmp_path / "restored", run_restored, chain)


def test_export_has_the_best_version_and_follows_two_retention_changes_in_a_pause(tmp_path):
    chain = Chain()
    chain.task_losses_by_version = {1: (0.9,), 3: (0.1,)}

    async def run_scenario(replicas):
        async def has_deleted_weights():
            return not list(replicas.directory.rglob("weights-31.*"))

        await replicas.commit_steps(40)
        await replicas.metadata.append_change(RetentionChanged(RetentionPolicy(keep_latest=8)))
        await wait_until_async(has_deleted_weights)
        await assert_exports_and_backs_up(replicas, tmp_path, [3, *range(32, 41)])
        await replicas.metadata.append_change(RetentionChanged(RetentionPolicy(keep_latest=1000)))
        await assert_exports_and_backs_up(replicas, replicas.directory, [3, *range(32, 41)])

    run_with_replicas(tmp_path / "original", run_scenario, chain)


def test_restarted_majority_backs_up_without_a_version_that_the_restore_lacked(tmp_path, backup_directory):
    corrupt_file(next(backup_directory.rglob("weights-3.*")))
    restore_replicas(backup_directory, tmp_path / "restored")

    async def run_restored(replicas):
        async def is_majority_complete():
            statuses = (await replicas.client.get_statuses()).values()
            return sum(bool(status) and not status.pending_repair_count for status in statuses) == 2

        await replicas.wait_until_identical()
        await replicas.stop_replicas(*REPLICA_NAMES)
        await replicas.start_replicas(*REPLICA_NAMES[:2])
        await wait_until_async(is_majority_complete)
        assert await create_backup(replicas.metadata, replicas.client, tmp_path / "next") == replicas.head

    run_with_replicas(tmp_path / "restored", run_restored)


def test_retention_that_is_tightened_during_a_backup_removes_no_model_from_its_restore(tmp_path):
    async def run_scenario(replicas):
        await replicas.commit_steps(40)
        await create_backup(replicas.metadata, replicas.client, tmp_path / "backup")
        key_values = await replicas.metadata.dump_keys()

        async def dump_keys_and_tighten_retention():
            await replicas.metadata.append_change(RetentionChanged(RetentionPolicy(keep_latest=1)))
            return key_values

        replicas.metadata.dump_keys = dump_keys_and_tighten_retention
        await create_backup(replicas.metadata, replicas.client, tmp_path / "backup")

    run_with_replicas(tmp_path / "original", run_scenario)
    assert restore_replica(tmp_path / "backup", tmp_path / "restored").lost_versions == []
    assert len(list((tmp_path / "restored").rglob("weights-*"))) == 41


@pytest.mark.parametrize("step_count", [0, 1])
def test_restore_omits_the_models_that_expired_between_two_updates(tmp_path, step_count):
    async def run_scenario(replicas):
        await replicas.commit_steps(40)
        await create_backup(replicas.metadata, replicas.client, tmp_path / "backup")
        await replicas.metadata.append_change(RetentionChanged(RetentionPolicy(keep_latest=8)))
        await replicas.commit_steps(step_count)
        await create_backup(replicas.metadata, replicas.client, tmp_path / "backup")

    run_with_replicas(tmp_path / "original", run_scenario)
    assert restore_replica(tmp_path / "backup", tmp_path / "restored").lost_versions == []
    assert len(list((tmp_path / "restored").rglob("weights-*"))) == 9 + step_count
