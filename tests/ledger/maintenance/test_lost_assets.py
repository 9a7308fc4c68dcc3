"""A probe or validation set that every replica lacks is reported, and blocks no other operation."""

import shutil
from unittest.mock import Mock

import pytest

from guildhall.accounting.control.events import SkillRegistered
from guildhall.accounting.records import compute_sha256
from guildhall.errors import NotFoundError, UnavailableError
from guildhall.ledger.maintenance.backup import IncompleteBackupError, create_backup
from guildhall.ledger.maintenance.restore import restore_replica
from guildhall.ledger.replica import server
from guildhall.ledger.store.step_store import StepStore
from tests.support.replica_set import REPLICA_NAMES, read_store_files, run_with_replicas
from tests.support.waiting import wait_until_async

PROBE = b"probe"
SHA256 = compute_sha256(PROBE)


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    monkeypatch.setattr(server, "SCRUB_INTERVAL_SECONDS", 0.5)
    monkeypatch.setattr(server, "POLL_INTERVAL_SECONDS", 0.2)


async def wait_for_reported_loss(replicas, names=REPLICA_NAMES):
    async def is_loss_reported():
        statuses = map((await replicas.client.get_statuses()).get, names)
        return all(s and (s.lost_assets, s.pending_repair_count) == ((SHA256,), 1) for s in statuses)

    await wait_until_async(is_loss_reported)


@pytest.mark.parametrize("step_count", [0, 1])
def test_backup_without_a_lost_probe_is_restorable_and_reported_as_incomplete(tmp_path, step_count):
    async def run_scenario(replicas):
        await replicas.metadata.append_change(SkillRegistered("skill", SHA256, 1))
        await replicas.commit_steps(step_count)
        with pytest.raises(IncompleteBackupError, match=SHA256):
            await create_backup(replicas.metadata, replicas.client, tmp_path / "backup")
        restored = restore_replica(tmp_path / "backup", tmp_path / "incomplete")
        assert (restored.head, restored.lost_assets) == (replicas.head, [SHA256])

        await wait_for_reported_loss(replicas)
        (replicas.directory / "ledger-1/store/assets" / SHA256).write_bytes(PROBE)
        assert PROBE in (await replicas.wait_until_identical()).values()
        assert await create_backup(replicas.metadata, replicas.client, tmp_path / "backup") == replicas.head
        assert restore_replica(tmp_path / "backup", tmp_path / "complete").lost_assets == []

    run_with_replicas(tmp_path / "ledger", run_scenario)


def test_update_of_a_backup_keeps_a_probe_that_the_replicas_have_lost(tmp_path):
    async def run_scenario(replicas):
        await replicas.client.put_asset(PROBE)
        await replicas.metadata.append_change(SkillRegistered("skill", SHA256, 1))
        await create_backup(replicas.metadata, replicas.client, tmp_path / "backup")
        await replicas.wait_until_identical()
        await replicas.stop_replicas(*REPLICA_NAMES)
        for path in replicas.directory.rglob(SHA256):
            path.unlink(missing_ok=True)
        await replicas.start_replicas(*REPLICA_NAMES)
        await wait_for_reported_loss(replicas)
        await create_backup(replicas.metadata, replicas.client, tmp_path / "backup")

    run_with_replicas(tmp_path / "ledger", run_scenario)
    assert restore_replica(tmp_path / "backup", tmp_path / "restored").lost_assets == []
    assert PROBE in read_store_files(tmp_path / "restored").values()


def test_loss_stays_known_while_one_replica_is_down_and_another_is_replaced(tmp_path):
    async def run_scenario(replicas):
        await replicas.metadata.append_change(SkillRegistered("skill", SHA256, 1))
        await wait_for_reported_loss(replicas)
        await replicas.stop_replicas("ledger-1", "ledger-2")
        shutil.rmtree(replicas.directory / "ledger-1/store")
        await replicas.start_replicas("ledger-1")
        await wait_for_reported_loss(replicas, REPLICA_NAMES[:2])
        with pytest.raises(NotFoundError):
            await replicas.client.get_asset(SHA256)

    run_with_replicas(tmp_path, run_scenario)


def test_probe_that_a_peer_has_again_is_not_lost_although_it_cannot_be_written(tmp_path, monkeypatch):
    async def run_scenario(replicas):
        await replicas.metadata.append_change(SkillRegistered("skill", SHA256, 1))
        await wait_for_reported_loss(replicas)

        async def have_pending_repairs():
            statuses = map((await replicas.client.get_statuses()).get, REPLICA_NAMES[1:])
            return all(s and s.pending_repair_count and not s.lost_assets for s in statuses)

        with monkeypatch.context() as patch:
            patch.setattr(StepStore, "write_asset", Mock(side_effect=OSError("the write failed")))
            (replicas.directory / "ledger-0/store/assets" / SHA256).write_bytes(PROBE)
            await wait_until_async(have_pending_repairs)
        assert PROBE in (await replicas.wait_until_identical()).values()

    run_with_replicas(tmp_path, run_scenario)


def test_probe_is_not_lost_while_its_only_holder_is_down(tmp_path):
    async def run_scenario(replicas):
        await replicas.stop_replicas("ledger-2")
        (replicas.directory / "ledger-2/store/assets" / SHA256).write_bytes(PROBE)
        await replicas.metadata.append_change(SkillRegistered("skill", SHA256, 1))

        async def have_pending_repairs():
            statuses = map((await replicas.client.get_statuses()).get, REPLICA_NAMES[:2])
            return all(s and s.pending_repair_count and not s.lost_assets for s in statuses)

        await wait_until_async(have_pending_repairs)
        with pytest.raises(UnavailableError):
            await create_backup(replicas.metadata, replicas.client, tmp_path / "backup")
        await wait_until_async(have_pending_repairs)
        await replicas.start_replicas("ledger-2")
        assert PROBE in (await replicas.wait_until_identical()).values()

    run_with_replicas(tmp_path / "ledger", run_scenario)
