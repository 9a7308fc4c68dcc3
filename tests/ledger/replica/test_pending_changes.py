"""An acknowledged change counts before a step embeds it, and a replica reports only what it knows."""

import asyncio
import shutil

import pytest

from guildhall.accounting.control.events import (
    LedgerRestored,
    RetentionChanged,
    SkillRegistered,
    ValidationSetReplaced,
)
from guildhall.accounting.manifest import RetentionPolicy
from guildhall.errors import ExpiredError, UnavailableError
from guildhall.ledger.replica import server
from tests.support.replica_set import REPLICA_NAMES, corrupt_file, read_store_files, run_with_replicas
from tests.support.waiting import wait_until_async


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    monkeypatch.setattr(server, "SCRUB_INTERVAL_SECONDS", 0.5)
    monkeypatch.setattr(server, "POLL_INTERVAL_SECONDS", 0.2)


async def replace_disk(replicas, name):
    """Return the new disk's files at the first status without pending repairs."""
    await replicas.stop_replicas(name)
    shutil.rmtree(replicas.directory / name / "store")
    await replicas.start_replicas(name)
    async with asyncio.timeout(60):
        while not (status := (await replicas.client.get_statuses())[name]) or status.pending_repair_count:
            pass
    return read_store_files(replicas.directory / name)


def test_assets_of_pending_events_survive_the_replacement_of_every_disk(tmp_path):
    async def run_scenario(replicas):
        await replicas.commit_steps(3)
        probe, pool = [await replicas.client.put_asset(data) for data in (b"probe", b"pool")]
        await replicas.metadata.append_change(SkillRegistered("skill", probe, 1))
        await replicas.metadata.append_change(ValidationSetReplaced(pool))
        expected = await replicas.wait_until_identical()
        for name in REPLICA_NAMES:
            assert await replace_disk(replicas, name) == expected

    run_with_replicas(tmp_path, run_scenario)


def test_scrubber_repairs_the_asset_of_a_pending_event(tmp_path):
    async def run_scenario(replicas):
        probe = await replicas.client.put_asset(b"probe")
        await replicas.metadata.append_change(SkillRegistered("skill", probe, 1))
        expected = await replicas.wait_until_identical()
        corrupt_file(tmp_path / "ledger-0/store/assets" / probe)
        assert await replicas.wait_until_identical() == expected

    run_with_replicas(tmp_path, run_scenario)


def test_versions_stay_expired_when_a_policy_is_relaxed_within_one_pause(tmp_path):
    async def run_scenario(replicas):
        await replicas.commit_steps(9)
        await replicas.wait_until_identical()
        await replicas.metadata.append_change(RetentionChanged(RetentionPolicy(keep_latest=1)))
        await wait_until_async(lambda: not any(tmp_path.rglob("*-[0-7].safetensors")))
        expected = await replicas.wait_until_identical()
        await replicas.metadata.append_change(RetentionChanged(RetentionPolicy(keep_latest=5000)))
        for name in REPLICA_NAMES:
            assert await replace_disk(replicas, name) == expected
        with pytest.raises(ExpiredError):
            await replicas.client.get_weights(replicas.head, 7)

    run_with_replicas(tmp_path, run_scenario)


def test_model_that_a_restore_lost_is_no_pending_repair_while_a_replica_is_down(tmp_path, monkeypatch):
    scrub_store, scrubbed_histories = server.scrub_store, []

    async def record_scrub(history):
        await scrub_store(history)
        scrubbed_histories.append(history)

    async def run_scenario(replicas):
        async def count_complete_replicas():
            statuses = (await replicas.client.get_statuses()).values()
            return sum(status.pending_repair_count == 0 for status in statuses if status)

        await replicas.commit_steps(9)
        await replicas.metadata.append_change(LedgerRestored())
        await replicas.wait_until_identical()
        await replicas.stop_replicas(*REPLICA_NAMES)
        for path in tmp_path.rglob("weights-3.*"):
            path.unlink()
        await replicas.start_replicas(*REPLICA_NAMES)
        await replicas.wait_until_identical()
        await replicas.stop_replicas("ledger-2")
        scrubbed_histories.clear()
        await wait_until_async(lambda: len(set(scrubbed_histories)) == 2 and len(scrubbed_histories) >= 4)
        await wait_until_async(count_complete_replicas, 20)

    monkeypatch.setattr(server, "scrub_store", record_scrub)
    run_with_replicas(tmp_path, run_scenario)


def test_replica_that_cannot_read_etcd_reports_a_pending_repair(tmp_path, monkeypatch):
    async def fail_read(**_):
        raise UnavailableError("etcd does not answer")

    async def run_scenario(replicas):
        async def have_pending_repairs():
            return all(s and s.pending_repair_count for s in (await replicas.client.get_statuses()).values())

        await replicas.wait_until_identical()
        with monkeypatch.context() as patch:
            patch.setattr(replicas.metadata, "read_view", fail_read)
            await wait_until_async(have_pending_repairs)
        await replicas.wait_until_identical()

    monkeypatch.setattr(server, "scrub_store", lambda _: asyncio.sleep(0))
    run_with_replicas(tmp_path, run_scenario)
