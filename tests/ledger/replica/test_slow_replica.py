"""ledger-0 lags behind the others, and is then needed for a majority."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from guildhall.ledger.replica import repair, writer
from guildhall.ledger.replica.repair import Repairer
from guildhall.ledger.replica.server import ReplicaServer
from guildhall.ledger.replication import replica_messages as messages
from tests.ledger.replica.test_history_verification import assert_store_holds_chain
from tests.support.coroutines import run_async
from tests.support.replica_set import run_with_replicas


class SlowReplica:
    def __init__(self, monkeypatch):
        self.is_running = asyncio.Event()
        self.is_running.set()
        self.write_count = 0
        self.peer_requests = Counter()
        self.forged_records = None
        handle_request = ReplicaServer._handle_request

        async def handle_slowly(server, request, peer):
            if peer.role == messages.REPLICA_ROLE:
                self.peer_requests[type(request)] += 1
            if server._config.name == "ledger-0" and isinstance(request, messages.StorePayloads):
                await self.is_running.wait()
                self.write_count += 1
                request = replace(request, skipped_records=self.forged_records or request.skipped_records)
            return await handle_request(server, request, peer)

        monkeypatch.setattr(ReplicaServer, "_handle_request", handle_slowly)
        monkeypatch.setattr(writer, "MAX_STORE_INTERVAL_SECONDS", 3600)

    async def skip_steps(self, replicas, step_count):
        await replicas.commit_steps(1)
        await replicas.wait_until_identical()
        self.is_running.clear()
        self.write_count = 0
        self.peer_requests.clear()
        await replicas.commit_steps(step_count, group_size=2)
        await replicas.stop_replicas("ledger-1")
        self.is_running.set()


@pytest.fixture
def slow_replica(monkeypatch):
    return SlowReplica(monkeypatch)


def test_replica_acknowledges_after_skipped_writes_without_its_peers(tmp_path, monkeypatch, slow_replica):
    async def run_scenario(replicas):
        with monkeypatch.context() as patch:
            patch.setattr(Repairer, "_copy_blob", lambda *_: asyncio.Event().wait())
            await slow_replica.skip_steps(replicas, 20)
            await replicas.commit_steps(1)
        assert slow_replica.write_count <= 3
        assert not slow_replica.peer_requests

    run_with_replicas(tmp_path, run_scenario)


@pytest.mark.parametrize("is_forged", [False, True])
def test_replica_stores_only_skipped_records_that_link_to_the_head(tmp_path, slow_replica, is_forged):
    async def run_scenario(replicas):
        aborted_payloads = replicas.chain.create_fork().append_steps(12)
        await slow_replica.skip_steps(replicas, 10)
        if is_forged:
            slow_replica.forged_records = tuple(payload.record for payload in aborted_payloads)
        await replicas.commit_steps(1)
        assert bool(slow_replica.peer_requests[messages.GetRecords]) == is_forged
        await replicas.start_replicas("ledger-1")
        await replicas.wait_until_identical()
        assert_store_holds_chain(tmp_path / "ledger-0", replicas.chain)

    run_with_replicas(tmp_path, run_scenario)


@run_async
async def test_repair_pauses_only_while_the_writer_is_overloaded(monkeypatch):
    monkeypatch.setattr(repair, "MAX_STORE_INTERVAL_SECONDS", 0.01)
    mock_writer = SimpleNamespace(is_overloaded=True)
    repairer = Repairer(SimpleNamespace(store=None, repairs=None), mock_writer, None)
    await asyncio.wait_for(repairer._yield_to_writes(copy_seconds=0.01), 60)
    pause = asyncio.create_task(repairer._yield_to_writes(copy_seconds=3600))
    assert not (await asyncio.wait([pause], timeout=0.05))[0]
    mock_writer.is_overloaded = False
    await asyncio.wait_for(pause, 60)
