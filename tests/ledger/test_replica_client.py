import asyncio
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from guildhall.accounting.records import compute_sha256
from guildhall.errors import (
    FencedError,
    NotFoundError,
    NotRestoredError,
    UnavailableError,
    UnsupportedFormatError,
)
from guildhall.ledger.replica.server import ReplicaServer
from guildhall.ledger.replication import replica_group, replica_transfer
from guildhall.ledger.replication.replica_client import MAX_STEP_BACKLOG_LENGTH, ReplicaClient
from guildhall.ledger.replication.replica_messages import GetBalances, GetBlob, PutAsset
from guildhall.transport import connection
from tests.support.replica_chain import Chain
from tests.support.replica_set import REPLICA_NAMES, run_with_replicas


def test_write_needs_a_majority_and_names_the_missing_replicas(tmp_path):
    async def run_scenario(replicas):
        await replicas.stop_replicas("ledger-0", "ledger-2")
        await replicas.begin_steps(1)
        with pytest.raises(UnavailableError, match=r"ledger-0.*ledger-2"):
            await replicas.store_steps()

    run_with_replicas(tmp_path, run_scenario)


def test_superseded_leader_is_fenced(tmp_path):
    async def run_scenario(replicas):
        head, stale_payloads = replicas.head, replicas.chain.create_fork().append_steps(1)
        await replicas.acquire_epoch()
        await replicas.commit_steps(1)
        with pytest.raises(FencedError):
            await replicas.client.store_payloads(1, head, stale_payloads)

    run_with_replicas(tmp_path, run_scenario)


def test_asset_is_absent_only_if_every_replica_says_so(tmp_path):
    async def run_scenario(replicas):
        for name in REPLICA_NAMES:
            await replicas.stop_replicas(name)
            sha256 = await replicas.client.put_asset(name.encode())
            with pytest.raises(UnavailableError):
                await replicas.client.get_asset(compute_sha256(b"unknown"))
            await replicas.start_replicas(name)
            assert await replicas.client.get_asset(sha256) == name.encode()
        with pytest.raises(NotFoundError):
            await replicas.client.get_asset(compute_sha256(b"unknown"))

    run_with_replicas(tmp_path, run_scenario)


@pytest.mark.parametrize("error_type", [NotRestoredError, UnsupportedFormatError])
def test_model_that_only_one_replica_can_read_is_served_and_never_expired(tmp_path, monkeypatch, error_type):
    holder_names = []
    handle_request = ReplicaServer._handle_request

    async def fail_on_other_replicas(server, request, peer):
        if isinstance(request, GetBlob) and server._config.name != holder_names[-1]:
            raise error_type("the file is unusable")
        return await handle_request(server, request, peer)

    async def run_scenario(replicas):
        for name in REPLICA_NAMES:
            holder_names.append(name)
            assert await replicas.client.get_weights(replicas.head, 0) == replicas.chain.payloads[0].weights
        await replicas.stop_replicas(holder_names[-1])
        with pytest.raises(UnavailableError):
            await replicas.client.get_weights(replicas.head, 0)

    monkeypatch.setattr(ReplicaServer, "_handle_request", fail_on_other_replicas)
    run_with_replicas(tmp_path, run_scenario)


def test_unresponsive_replica_blocks_neither_writes_nor_reads(tmp_path, monkeypatch):
    gates = {}
    handle_request = ReplicaServer._handle_request

    async def handle_after_gate(server, request, peer):
        if gate := gates.get(server._config.name):
            await gate.wait()
        return await handle_request(server, request, peer)

    async def run_scenario(replicas):
        for name in REPLICA_NAMES:
            gates[name] = asyncio.Event()
            await replicas.commit_steps(3 * replica_group.MAX_BACKLOG_LENGTH, group_size=1)
            weights = await replicas.client.get_weights(replicas.head, replicas.head.model_version)
            assert weights == replicas.chain.payloads[-1].weights
            writes = [task for task in asyncio.all_tasks() if task.get_coro().__name__ == "_write_to_replica"]
            assert len(writes) == MAX_STEP_BACKLOG_LENGTH
            gates.pop(name).set()
            await replicas.wait_until_identical()

    monkeypatch.setattr(ReplicaServer, "_handle_request", handle_after_gate)
    monkeypatch.setattr(replica_group, "FRAGMENT_TIMEOUT_SECONDS", 3600)
    run_with_replicas(tmp_path, run_scenario)


def test_failed_write_discards_the_backlog_of_its_replica(tmp_path, monkeypatch):
    call_replica = replica_group.ReplicaGroup._call_replica
    has_timed_out = asyncio.Event()
    failed_requests = []

    async def fail_first_replica(group, name, request, *arguments):
        if name != "ledger-0" or b"asset-" not in request:
            return await call_replica(group, name, request, *arguments)
        await has_timed_out.wait()
        failed_requests.append(request)
        raise UnavailableError("the connection timed out")

    async def run_scenario(replicas):
        for index in range(replica_group.MAX_BACKLOG_LENGTH):
            await replicas.client.put_asset(b"asset-%d" % index)
        await replicas.stop_replicas("ledger-1")
        has_timed_out.set()
        with pytest.raises(UnavailableError):
            await replicas.client.put_asset(b"asset-last")
        assert len(failed_requests) == 2

    monkeypatch.setattr(replica_group.ReplicaGroup, "_call_replica", fail_first_replica)
    run_with_replicas(tmp_path, run_scenario)


def test_replica_that_the_majority_needs_skips_its_backlog(tmp_path, monkeypatch):
    call_replica = replica_group.ReplicaGroup._call_replica
    has_resumed = asyncio.Event()
    delayed_requests = []

    async def delay_first_replica(group, name, request, *arguments):
        if name == "ledger-0" and b"asset-" in request:
            await has_resumed.wait()
            delayed_requests.append(request)
        if name == "ledger-1" and b"asset-last" in request:
            asyncio.get_running_loop().call_soon(has_resumed.set)
            raise UnavailableError("the connection was refused")
        return await call_replica(group, name, request, *arguments)

    async def run_scenario(replicas):
        for index in range(replica_group.MAX_BACKLOG_LENGTH):
            await replicas.client.put_asset(b"asset-%d" % index)
        await replicas.client.put_asset(b"asset-last")
        assert len(delayed_requests) == 2

    monkeypatch.setattr(replica_group.ReplicaGroup, "_call_replica", delay_first_replica)
    run_with_replicas(tmp_path, run_scenario)


def test_large_model_is_sent_in_bounded_frames(tmp_path, monkeypatch):
    frame_sizes = []
    send_frame = connection.Connection.send_frame

    def record_frame(self, frame):
        frame_sizes.append(len(frame))
        send_frame(self, frame)

    async def run_scenario(replicas):
        await replicas.stop_replicas("ledger-2")
        await replicas.commit_steps(4)
        await replicas.start_replicas("ledger-2")
        await replicas.wait_until_identical()
        weights = await replicas.client.get_weights(replicas.head, 4)
        assert weights == replicas.chain.payloads[4].weights
        assert max(frame_sizes) < replica_transfer.FRAGMENT_BYTES + 1024 < len(weights) / 2

    monkeypatch.setattr(connection.Connection, "send_frame", record_frame)
    run_with_replicas(tmp_path, run_scenario, Chain(member_count=1, parameter_count=2_500_000))


def test_reads_across_regions_start_at_the_replica_whose_status_arrives_first(tmp_path, monkeypatch):
    nearest_names, queried_names = [], []
    handle_request = ReplicaServer._handle_request

    async def handle_with_distance(server, request, peer):
        if isinstance(request, GetBalances):
            queried_names.append(server._config.name)
        if nearest_names and server._config.name != nearest_names[-1]:
            await asyncio.sleep(0.5)
        return await handle_request(server, request, peer)

    async def run_scenario(replicas):
        topology = replace(replicas.topology, round_trip_seconds=5.0)
        async with ReplicaClient(topology, replicas.certificates.create_service_tls("api", "api")) as client:
            for name in REPLICA_NAMES:
                nearest_names.append(name)
                await client.get_statuses()
                await client.get_balances(replicas.head, 0)
        assert queried_names == list(REPLICA_NAMES)

    monkeypatch.setattr(ReplicaServer, "_handle_request", handle_with_distance)
    run_with_replicas(tmp_path, run_scenario)


def test_write_of_several_requests_encodes_one_at_a_time(tmp_path, monkeypatch):
    """A model change writes up to eight models, on the event loop that sends its heartbeats."""

    async def run_scenario(replicas):
        actions, send_request = [], replica_group.send_request

        def encode_request(request):
            if isinstance(request, PutAsset):
                actions.append("encode")
            return msgspec.msgpack.encode(request)

        async def record_request(*arguments):
            actions.append("send")
            return await send_request(*arguments)

        codec = SimpleNamespace(encode=encode_request, decode=msgspec.msgpack.decode)
        monkeypatch.setattr(replica_group, "msgspec", SimpleNamespace(msgpack=codec))
        monkeypatch.setattr(replica_group, "send_request", record_request)
        await replicas.client._group.write_to_majority([PutAsset(b"%d" % i) for i in range(8)], type(None))
        assert actions.count("encode") == 8
        assert "encode encode" not in " ".join(actions)

    run_with_replicas(tmp_path, run_scenario)
