"""A replica seals, serves and copies only records that link by hash to a head from etcd."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from guildhall.accounting.control.epochs import EPOCHS_PER_GENERATION
from guildhall.accounting.records import decode_record
from guildhall.errors import FencedError, UnavailableError
from guildhall.ledger.replica import history, server
from guildhall.ledger.replica.core import MAX_UNCOMMITTED_STEPS, ReplicaCore
from guildhall.ledger.replica.repair import Repairer
from guildhall.ledger.replication import replica_messages as messages
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.store.layout import STEPS_PER_SEGMENT
from guildhall.ledger.store.step_store import StepStore
from tests.support.replica_set import REPLICA_NAMES, read_store_files, run_with_replicas
from tests.support.waiting import wait_until_async


@pytest.fixture(autouse=True)
def disable_scrubber(monkeypatch):
    """On a real store, the scrubber may need days to reach a file."""
    monkeypatch.setattr(server, "scrub_store", skip_action)
    monkeypatch.setattr(server, "POLL_INTERVAL_SECONDS", 0.2)


async def skip_action(_):
    pass


def connect_replica(replicas, name, role="api"):
    endpoint = replicas.topology.replicas[REPLICA_NAMES.index(name)]
    tls = replicas.certificates.create_service_tls("reader", role)
    return ReplicaClient(replace(replicas.topology, replicas=(endpoint,)), tls)


def write_records(data_directory, chain):
    core = ReplicaCore(StepStore(data_directory))
    core.recover_from_storage()
    core.import_records([payload.record for payload in chain.payloads[core.committed_version + 1 :]])


async def abort_steps_on_first_replica(replicas, step_count):
    """Leave ledger-0 stopped, with step_count stored steps that never commit."""
    committed_chain = replicas.chain.create_fork()
    await replicas.stop_replicas("ledger-1")
    await replicas.begin_steps(step_count)
    assert "ledger-0" in await replicas.store_steps()
    await replicas.stop_replicas("ledger-0")
    await replicas.start_replicas("ledger-1")
    replicas.chain = committed_chain
    await replicas.acquire_epoch()


def assert_store_holds_chain(data_directory, chain):
    store = StepStore(data_directory)
    records = [record for index in range(5) for record in store.read_segment(index)]
    assert records == [payload.record for payload in chain.payloads]
    assert all(store.read_blob(decode_record(record), "weights") for record in records)


def test_aborted_steps_across_a_segment_boundary_are_replaced_after_a_long_absence(tmp_path):
    async def run_scenario(replicas):
        await replicas.commit_steps(STEPS_PER_SEGMENT - 2)
        await abort_steps_on_first_replica(replicas, 4)
        await replicas.commit_steps(2 * STEPS_PER_SEGMENT + 5)
        await replicas.start_replicas("ledger-0")
        await replicas.wait_until_identical()
        assert_store_holds_chain(tmp_path / "ledger-0", replicas.chain)

    run_with_replicas(tmp_path, run_scenario)


def test_weights_of_aborted_steps_are_replaced_despite_lost_records_and_a_restart(tmp_path, monkeypatch):
    async def run_scenario(replicas):
        await replicas.commit_steps(MAX_UNCOMMITTED_STEPS + 5)
        await abort_steps_on_first_replica(replicas, 4)
        (tmp_path / "ledger-0/store/segments/00000001/records").unlink()
        await replicas.commit_steps(10)

        async def has_copied_records():
            status = (await replicas.client.get_statuses())["ledger-0"]
            return status and status.model_version == replicas.head.model_version

        with monkeypatch.context() as patch:
            patch.setattr(Repairer, "repair_blobs", skip_action)
            await replicas.start_replicas("ledger-0")
            await wait_until_async(has_copied_records)
            await replicas.stop_replicas("ledger-0")
        await replicas.start_replicas("ledger-0")
        await replicas.wait_until_identical()
        assert_store_holds_chain(tmp_path / "ledger-0", replicas.chain)

    run_with_replicas(tmp_path, run_scenario)


def test_replica_that_restarts_before_it_has_copied_the_latest_weights_copies_them(tmp_path):
    async def run_scenario(replicas):
        await replicas.commit_steps(5)
        expected = await replicas.wait_until_identical()
        await replicas.stop_replicas("ledger-0")
        (tmp_path / "ledger-0/store/segments/00000001/weights-3.safetensors").unlink()
        await replicas.start_replicas("ledger-0")

        async def is_complete():
            status = (await replicas.client.get_statuses())["ledger-0"]
            return status and status.pending_repair_count == 0

        await wait_until_async(is_complete)
        assert read_store_files(tmp_path / "ledger-0") == expected

    run_with_replicas(tmp_path, run_scenario)


@pytest.mark.parametrize(("wrong_count", "max_linked_count"), [(1, 64), (2, 64), (1, 1)])
def test_wrongly_sealed_segments_are_never_served_and_are_repaired(
    tmp_path, monkeypatch, wrong_count, max_linked_count
):
    async def run_scenario(replicas):
        await replicas.commit_steps(STEPS_PER_SEGMENT - 2)
        aborted_chain = replicas.chain.create_fork()
        aborted_chain.append_steps((wrong_count - 1) * STEPS_PER_SEGMENT + 2)
        write_records(tmp_path / "aborted", aborted_chain)
        await replicas.commit_steps(2 * STEPS_PER_SEGMENT + 5)
        await replicas.commit_steps(1)
        expected = await replicas.wait_until_identical()
        await replicas.stop_replicas("ledger-0")
        shutil.copytree(tmp_path / "aborted", tmp_path / "ledger-0", dirs_exist_ok=True)
        # An index of the committed segment links to the head, and would answer correctly.
        for index_file in list((tmp_path / "ledger-0").glob("**/member-index-*/*")):
            index_file.unlink()

        with monkeypatch.context() as patch:
            patch.setattr(Repairer, "repair_segments", skip_action)
            await replicas.start_replicas("ledger-0")
            async with connect_replica(replicas, "ledger-0") as client:
                head, version = replicas.head, STEPS_PER_SEGMENT
                await client.get_balances(head, head.model_version)
                for read in (
                    client.get_balances(head, version),
                    client.get_records(head, version - 1, version),
                    client.get_member_entries(head, 0, version - 1, 1),
                ):
                    with pytest.raises(UnavailableError, match="segment_index"):
                        await read
                assert (await client.get_statuses())["ledger-0"].pending_repair_count > 0
            await replicas.stop_replicas("ledger-0")

        await replicas.start_replicas("ledger-0")
        assert await replicas.wait_until_identical() == expected

    monkeypatch.setattr(history, "MAX_LINKED_SEGMENTS_PER_READ", max_linked_count, raising=False)
    run_with_replicas(tmp_path, run_scenario)


def test_peer_records_that_do_not_link_to_the_head_are_not_copied(tmp_path, monkeypatch):
    answer_query = server.answer_query

    async def run_scenario(replicas):
        aborted_payloads = replicas.chain.create_fork().append_steps(STEPS_PER_SEGMENT)

        def answer_with_aborted_records(history, request):
            if isinstance(request, messages.GetRecords) and request.start_step == 0:
                return [payload.record for payload in aborted_payloads]
            return answer_query(history, request)

        await replicas.commit_steps(STEPS_PER_SEGMENT)
        await replicas.commit_steps(1)
        expected = await replicas.wait_until_identical()
        await replicas.stop_replicas("ledger-0")
        (tmp_path / "ledger-0/store/segments/00000001/records").unlink()
        monkeypatch.setattr(server, "answer_query", answer_with_aborted_records)
        await replicas.start_replicas("ledger-0")
        assert await replicas.wait_until_identical() == expected

    run_with_replicas(tmp_path, run_scenario)


def test_disk_that_is_ahead_of_etcd_is_refused_unchanged_and_affects_no_peer(tmp_path):
    async def run_scenario(replicas):
        await replicas.commit_steps(3)
        await replicas.wait_until_identical()
        abandoned_chain = replicas.chain.create_fork()
        abandoned_chain.append_steps(STEPS_PER_SEGMENT + 10)
        await replicas.stop_replicas("ledger-2")
        write_records(tmp_path / "ledger-2", abandoned_chain)
        abandoned_files = read_store_files(tmp_path / "ledger-2")
        await replicas.start_replicas("ledger-2")

        assert "another history" in await replicas.wait_for_pause_reason("ledger-2")
        for name in REPLICA_NAMES:
            async with connect_replica(replicas, name, role="ledger") as client:
                with pytest.raises(UnavailableError):
                    await client.get_records(abandoned_chain.heads[STEPS_PER_SEGMENT], 3, 4)
        await replicas.client.announce_head(abandoned_chain.head)
        await replicas.client.put_asset(b"probe")
        await replicas.commit_steps(5)

        async def have_healthy_replicas_advanced():
            statuses = list((await replicas.client.get_statuses()).values())[:2]
            return all(s and (s.model_version, s.pause_reason) == (8, None) for s in statuses)

        await wait_until_async(have_healthy_replicas_advanced)
        assert "another history" in await replicas.wait_for_pause_reason("ledger-2")
        assert read_store_files(tmp_path / "ledger-2") == abandoned_files

    run_with_replicas(tmp_path, run_scenario)


def test_higher_epoch_of_another_generation_is_fenced(tmp_path):
    async def run_scenario(replicas):
        await replicas.commit_steps(1)
        await replicas.wait_until_identical()
        epoch = replicas.epoch + EPOCHS_PER_GENERATION
        payloads = replicas.chain.create_fork().append_steps(1, epoch=epoch)
        with pytest.raises(FencedError):
            await replicas.client.store_payloads(epoch, replicas.head, payloads)
        await replicas.commit_steps(1)

    run_with_replicas(tmp_path, run_scenario)


def test_replica_is_inactive_until_its_ledger_is_confirmed(tmp_path, monkeypatch):
    is_confirmed = asyncio.Event()

    async def run_scenario(replicas):
        await replicas.stop_replicas("ledger-0")
        initial_files = read_store_files(tmp_path / "ledger-0")
        monkeypatch.setattr(
            "tests.support.replica_set.ReplicaServer",
            lambda *arguments: server.ReplicaServer(*arguments, is_confirmed),
        )
        await replicas.start_replicas("ledger-0")
        await replicas.commit_steps(3)
        async with connect_replica(replicas, "ledger-0") as client:
            with pytest.raises(UnavailableError, match="not verified"):
                await client.put_asset(b"probe")
            assert (await client.get_statuses())["ledger-0"].pending_repair_count > 0
        assert read_store_files(tmp_path / "ledger-0") == initial_files
        is_confirmed.set()
        await replicas.wait_until_identical()

    run_with_replicas(tmp_path, run_scenario)


def test_open_segment_damaged_at_a_different_offset_on_every_replica_is_merged(tmp_path):
    async def run_scenario(replicas):
        await replicas.commit_steps(20)
        expected = await replicas.wait_until_identical()
        await replicas.stop_replicas(*REPLICA_NAMES)
        for index, name in enumerate(REPLICA_NAMES):
            path = tmp_path / name / "store/segments/00000001/records"
            content = bytearray(path.read_bytes())
            content[index * len(content) // len(REPLICA_NAMES)] ^= 0xFF
            path.write_bytes(content)
        await replicas.start_replicas(*REPLICA_NAMES)
        assert await replicas.wait_until_identical() == expected
        await replicas.commit_steps(1)

    run_with_replicas(tmp_path, run_scenario)
