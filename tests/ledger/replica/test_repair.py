import os
import shutil

import pytest

from guildhall.accounting.control.events import SkillRegistered
from guildhall.errors import UnavailableError
from guildhall.ledger.replica import server
from guildhall.ledger.replica.repair import Repairer
from guildhall.ledger.store.layout import STEPS_PER_SEGMENT
from tests.support.replica_set import REPLICA_NAMES, corrupt_file, read_store_files, run_with_replicas
from tests.support.waiting import wait_until_async

FILE_FAULTS = {
    "removed": os.remove,
    "corrupt": corrupt_file,
    "truncated": lambda path: os.truncate(path, path.stat().st_size // 2),
}


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    monkeypatch.setattr(server, "SCRUB_INTERVAL_SECONDS", 0.5)
    monkeypatch.setattr(server, "POLL_INTERVAL_SECONDS", 0.2)


async def register_skill(replicas, name):
    probe = await replicas.client.put_asset(f"probe of {name}".encode())
    await replicas.metadata.append_change(SkillRegistered(name, probe, 1))


@pytest.mark.parametrize("is_running", [False, True], ids=["stopped", "running"])
@pytest.mark.parametrize("fault", FILE_FAULTS)
def test_replica_restores_every_damaged_file(tmp_path, fault, is_running):
    async def run_scenario(replicas):
        await register_skill(replicas, "skill")
        await replicas.commit_steps(STEPS_PER_SEGMENT + 10)
        await replicas.commit_steps(1)
        expected = await replicas.wait_until_identical()
        restarted_names = [] if is_running else ["ledger-1"]
        await replicas.stop_replicas(*restarted_names)
        for path in expected:
            FILE_FAULTS[fault](tmp_path / "ledger-1" / path)
        await replicas.start_replicas(*restarted_names)
        assert await replicas.wait_until_identical() == expected
        await replicas.stop_replicas("ledger-0")
        await replicas.commit_steps(1)

    run_with_replicas(tmp_path, run_scenario)


def test_old_disk_with_an_aborted_suffix_converges(tmp_path):
    async def run_scenario(replicas):
        await replicas.commit_steps(3)
        committed_chain = replicas.chain.create_fork()
        await replicas.stop_replicas("ledger-0")
        await replicas.begin_steps(4)
        assert set(await replicas.store_steps()) == {"ledger-1", "ledger-2"}
        await replicas.stop_replicas("ledger-1")
        await replicas.start_replicas("ledger-0")
        replicas.chain = committed_chain
        await replicas.acquire_epoch()
        await register_skill(replicas, "skill")
        await replicas.commit_steps(10)
        await replicas.start_replicas("ledger-1")
        await replicas.wait_until_identical()
        await replicas.stop_replicas("ledger-0", "ledger-2")
        assert await replicas.client.get_weights(replicas.head, 5) == replicas.chain.payloads[5].weights

    run_with_replicas(tmp_path, run_scenario)


def test_empty_replica_acknowledges_before_it_has_copied_the_history(tmp_path, monkeypatch):
    async def skip_repair(_):
        pass

    async def run_scenario(replicas):
        await replicas.stop_replicas("ledger-1")
        shutil.rmtree(tmp_path / "ledger-1" / "store")
        await replicas.commit_steps(2 * STEPS_PER_SEGMENT + 5)
        await replicas.stop_replicas("ledger-0")
        with monkeypatch.context() as patch:
            patch.setattr(Repairer, "repair_blobs", skip_repair)
            patch.setattr(Repairer, "repair_segments", skip_repair)
            await replicas.start_replicas("ledger-1")
        await replicas.commit_steps(2)
        assert len(read_store_files(tmp_path / "ledger-1")) < 10
        await replicas.stop_replicas("ledger-1")
        await replicas.start_replicas("ledger-0", "ledger-1")
        assert len(await replicas.wait_until_identical()) > 2 * STEPS_PER_SEGMENT

    run_with_replicas(tmp_path, run_scenario)


def test_rolled_back_and_lagging_replicas_wait_for_the_one_with_the_head(tmp_path):
    async def run_scenario(replicas):
        await replicas.stop_replicas("ledger-2")
        await replicas.commit_steps(3)
        await replicas.stop_replicas("ledger-0", "ledger-1")
        shutil.rmtree(tmp_path / "ledger-1" / "store" / "segments" / "00000001")
        await replicas.start_replicas("ledger-1", "ledger-2")
        await replicas.begin_steps(1)
        with pytest.raises(UnavailableError):
            await replicas.store_steps()
        with pytest.raises(UnavailableError):
            await replicas.client.get_balances(replicas.head, 0)
        assert "ledger-0" in await replicas.wait_for_pause_reason("ledger-1")
        await replicas.start_replicas("ledger-0")
        await replicas.commit_begun_steps()
        balances = await replicas.client.get_balances(replicas.head, 4)
        assert balances.get_totals(0) == replicas.chain.sum_scores(0, 4)

    run_with_replicas(tmp_path, run_scenario)


def test_snapshots_lost_on_all_replicas_are_rebuilt_from_records(tmp_path):
    async def run_scenario(replicas):
        await replicas.commit_steps(2 * STEPS_PER_SEGMENT)
        await replicas.commit_steps(1)
        expected = await replicas.wait_until_identical()
        await replicas.stop_replicas(*REPLICA_NAMES)
        for path in tmp_path.glob("*/store/segments/0000000[01]/snapshot"):
            path.unlink()
        assert read_store_files(tmp_path / "ledger-0") != expected
        await replicas.start_replicas("ledger-0")
        await wait_until_async(lambda: read_store_files(tmp_path / "ledger-0") == expected)

    run_with_replicas(tmp_path, run_scenario)


def test_segment_damaged_at_a_different_offset_on_every_replica_is_merged(tmp_path):
    async def run_scenario(replicas):
        await replicas.commit_steps(STEPS_PER_SEGMENT)
        await replicas.commit_steps(1)
        expected = await replicas.wait_until_identical()
        await replicas.stop_replicas(*REPLICA_NAMES)
        for index, name in enumerate(REPLICA_NAMES):
            path = tmp_path / name / "store/segments/00000001/records"
            content = bytearray(path.read_bytes())
            content[index * len(content) // len(REPLICA_NAMES)] ^= 0xFF
            path.write_bytes(content)
        await replicas.start_replicas(*REPLICA_NAMES)
        assert await replicas.wait_until_identical() == expected

    run_with_replicas(tmp_path, run_scenario)


def test_disk_of_another_history_is_never_served_or_extended(tmp_path):
    async def commit_other_history(replicas):
        await replicas.commit_steps(STEPS_PER_SEGMENT)
        await replicas.commit_steps(1)
        await replicas.wait_until_identical()

    async def run_scenario(replicas):
        await replicas.stop_replicas("ledger-1")
        await register_skill(replicas, "skill")
        await replicas.commit_steps(3 * STEPS_PER_SEGMENT)
        shutil.copytree(tmp_path / "other" / "ledger-1", tmp_path / "ledger-1", dirs_exist_ok=True)
        await replicas.start_replicas("ledger-1")
        assert "guildhall ledger replace" in await replicas.wait_for_pause_reason("ledger-1")
        await replicas.stop_replicas("ledger-0", "ledger-2")
        with pytest.raises(UnavailableError):
            await replicas.client.get_balances(replicas.head, 100)

    run_with_replicas(tmp_path / "other", commit_other_history)
    run_with_replicas(tmp_path, run_scenario)
