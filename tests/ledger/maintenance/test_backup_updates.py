"""An update that reports success restores whole, and one that would lose a fact changes nothing."""

import copy
import errno
import itertools

import pytest

from guildhall.accounting.control.adjustments import Adjustment
from guildhall.accounting.control.events import ProfileEdited, RetentionChanged
from guildhall.accounting.manifest import RetentionPolicy
from guildhall.accounting.profiles import DenyAll
from guildhall.errors import ConflictError, ExpiredError
from guildhall.ledger.maintenance import backup
from guildhall.ledger.maintenance.restore import restore_replica
from guildhall.ledger.months.treasury import Treasury
from guildhall.ledger.store.files import FileTree
from guildhall.ledger.store.layout import STEPS_PER_SEGMENT
from tests.support.replica_chain import Chain
from tests.support.replica_set import REPLICA_NAMES, corrupt_file, run_with_replicas
from tests.support.waiting import wait_until_async

MONTH = "2999-01"
ADJUSTMENT = Adjustment(
    member_id="member-0", discount_percent=50, reason="copied data", timestamp=0, token_sha256="0" * 64
)


async def create_backup(replicas, directory):
    return await backup.create_backup(replicas.metadata, replicas.client, directory)


def restore_replicas(backup_directory, directory):
    for name in REPLICA_NAMES:
        restore_replica(backup_directory, directory / name)


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.parametrize(
    "pattern", ["00000001/snapshot", "00000001/records", "weights-3.*", "checkpoint-8.*"]
)
def test_update_repairs_a_damaged_file(tmp_path, pattern):
    async def run_scenario(replicas):
        await replicas.commit_steps(STEPS_PER_SEGMENT + 30)
        await create_backup(replicas, tmp_path / "backup")
        corrupt_file(next((tmp_path / "backup").rglob(pattern)))
        await replicas.commit_steps(STEPS_PER_SEGMENT)
        await create_backup(replicas, tmp_path / "backup")

        assert restore_replica(tmp_path / "backup", tmp_path / "restored")[:2] == (replicas.head, [])

    run_with_replicas(tmp_path / "original", run_scenario)


def test_update_replaces_the_models_that_an_interrupted_update_of_an_abandoned_history_left(tmp_path):
    manifest, chains = tmp_path / "backup" / "manifest", []

    async def run_original(replicas):
        await replicas.commit_steps(135)
        await create_backup(replicas, manifest.parent)
        chains.append(replicas.chain.create_fork())
        previous_manifest = manifest.read_bytes()
        await replicas.commit_steps(95)
        await create_backup(replicas, manifest.parent)
        manifest.write_bytes(previous_manifest)

    async def run_restored(replicas):
        for step_count in 10, 95:
            await replicas.commit_steps(step_count)
            await create_backup(replicas, manifest.parent)

    run_with_replicas(tmp_path / "original", run_original)
    restore_replicas(manifest.parent, tmp_path / "restored")
    run_with_replicas(tmp_path / "restored", run_restored, chains[0])

    assert restore_replica(manifest.parent, tmp_path / "final")[:2] == (chains[0].head, [])


# Each fact requires the earlier ones. The key is part of the refusal.
FACTS = {
    "ProfileEdited": lambda metadata, _: metadata.append_change(ProfileEdited("member-1", 1, (DenyAll(),))),
    "no longer ends": lambda _, treasury: treasury.end_month(MONTH),
    "adjustment": lambda _, treasury: treasury.adjust_member(MONTH, ADJUSTMENT),
    "settlement": lambda _, treasury: treasury.settle_month(MONTH, 1000),
    "member-0 was lost": lambda _, treasury: treasury.request_payout(MONTH, "member-0"),
    "payout_id": lambda _, treasury: treasury.mark_paid(MONTH, "member-0", "wire"),
}


@pytest.mark.parametrize("name", FACTS)
def test_backup_with_a_fact_that_the_ledger_lacks_is_refused_unchanged(tmp_path, name):
    chain = Chain()

    async def run_original(replicas):
        treasury = Treasury(replicas.store, replicas.metadata, replicas.client)
        await replicas.commit_steps(5)
        for each in list(FACTS)[: list(FACTS).index(name)]:
            await FACTS[each](replicas.metadata, treasury)
        await create_backup(replicas, tmp_path / "older")
        await create_backup(replicas, tmp_path / "current")
        await FACTS[name](replicas.metadata, treasury)
        await create_backup(replicas, tmp_path / "current")

    async def run_restored(replicas):
        for step_count in 0, 3:
            await replicas.commit_steps(step_count)
            with pytest.raises(ConflictError, match=f"another history: .*{name}"):
                await create_backup(replicas, tmp_path / "current")
            assert await create_backup(replicas, tmp_path / "older") == replicas.head

    run_with_replicas(tmp_path / "original", run_original, chain)
    expected_files = read_files(tmp_path / "current")
    restore_replicas(tmp_path / "older", tmp_path / "restored")
    run_with_replicas(tmp_path / "restored", run_restored, chain)
    assert read_files(tmp_path / "current") == expected_files


@pytest.mark.parametrize("can_retry", [True, False])
def test_backup_whose_best_version_expires_meanwhile_retries_or_fails(tmp_path, monkeypatch, can_retry):
    chain = Chain()
    chain.task_losses_by_version = {1: (0.9,), 3: (0.5,), 62: (0.1,)}

    async def run_scenario(replicas):
        await replicas.metadata.append_change(RetentionChanged(RetentionPolicy(keep_latest=20)))
        await replicas.commit_steps(60)

        async def dump_keys_and_train():
            del replicas.metadata.dump_keys
            key_values = await replicas.metadata.dump_keys()
            await replicas.commit_steps(4)
            await wait_until_async(has_deleted_best_weights)
            return key_values

        async def has_deleted_best_weights():
            return not list(replicas.directory.rglob("weights-3.*"))

        replicas.metadata.dump_keys = dump_keys_and_train
        await create_backup(replicas, tmp_path / "backup")

    if can_retry:
        run_with_replicas(tmp_path / "original", run_scenario, chain)
        assert restore_replica(tmp_path / "backup", tmp_path / "restored")[:2] == (chain.head, [])
    else:
        monkeypatch.setattr(backup, "MAX_ATTEMPTS", 1)
        with pytest.raises(ExpiredError, match="model_version=3 during the backup"):
            run_with_replicas(tmp_path / "original", run_scenario, chain)
        assert not (tmp_path / "backup" / "manifest").exists()


def test_restore_keeps_the_versions_that_the_ledger_expired_after_they_were_copied(tmp_path):
    async def run_scenario(replicas):
        await replicas.metadata.append_change(RetentionChanged(RetentionPolicy(keep_latest=20)))
        await replicas.commit_steps(40)
        metadata = copy.copy(replicas.metadata)

        async def train_and_read_view(**options):
            if list((tmp_path / "backup").rglob("weights-16.*")):
                await replicas.commit_steps(16)
            return await replicas.metadata.read_view(**options)

        metadata.read_view = train_and_read_view
        await backup.create_backup(metadata, replicas.client, tmp_path / "backup")

    run_with_replicas(tmp_path / "original", run_scenario)
    restore_replica(tmp_path / "backup", tmp_path / "restored")
    assert len(list((tmp_path / "restored").rglob("weights-*"))) == len(range(16, 41))


def test_failed_write_leaves_the_previous_backup_restorable(tmp_path, monkeypatch):
    replace_file, write_counter = FileTree.replace_file, itertools.count()

    def fail_every_third_write(files, path, data):
        if path.is_relative_to(tmp_path / "backup") and next(write_counter) % 3 == 0:
            raise OSError(errno.ENOSPC, "No space left on device")
        replace_file(files, path, data)

    async def run_scenario(replicas):
        await replicas.commit_steps(5)
        heads = [await create_backup(replicas, tmp_path / "backup")]
        await replicas.commit_steps(12)
        monkeypatch.setattr(FileTree, "replace_file", fail_every_third_write)
        while heads[-1] != replicas.head and len(heads) < 50:
            try:
                heads.append(await create_backup(replicas, tmp_path / "backup"))
            except OSError:
                heads.append(heads[0])
            assert restore_replica(tmp_path / "backup", tmp_path / f"{len(heads)}")[:2] == (heads[-1], [])
        assert heads[1] != heads[-1] == replicas.head

    run_with_replicas(tmp_path / "original", run_scenario)
