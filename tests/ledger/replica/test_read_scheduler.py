import asyncio
import threading
import time

import pytest

from guildhall.errors import UnavailableError
from guildhall.ledger.replica import read_scheduler, server
from guildhall.ledger.replica.read_scheduler import MAX_QUEUED_READS, ReadCost, ReadScheduler
from guildhall.ledger.replication import replica_messages as messages
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.replication.replica_group import CALL_COST_SECONDS
from guildhall.ledger.request_cost import attribute_cost
from tests.support.coroutines import run_async
from tests.support.replica_set import REPLICA_NAMES, run_with_replicas


def connect_as_api(replicas):
    return ReplicaClient(replicas.topology, replicas.certificates.create_service_tls("api-0", "api"))


def test_blocked_client_scans_delay_no_commit_and_are_dropped_when_abandoned(tmp_path, monkeypatch):
    answer_query = server.answer_query
    is_released = threading.Event()
    started_scans = []

    def block_scan(history, request):
        if isinstance(request, messages.GetSnapshot) and request.model_version == 0:
            started_scans.append(request)
            is_released.wait(60)
        return answer_query(history, request)

    async def run_scenario(replicas):
        async with connect_as_api(replicas) as client:
            scans = [
                asyncio.create_task(client.get_state(replicas.head, 0)) for _ in range(4 * MAX_QUEUED_READS)
            ]
            try:
                with pytest.raises(UnavailableError, match="overloaded"):
                    await next(asyncio.as_completed(scans))
                await replicas.commit_steps(2)
                await replicas.client.put_asset(b"asset")
                assert (await replicas.client.get_state(replicas.head, 1)).model_version == 1
                assert await client.get_weights(replicas.head, 2) == replicas.chain.payloads[2].weights
                for scan in scans:
                    scan.cancel()
                await asyncio.gather(*scans, return_exceptions=True)
                for _ in range(2):
                    await client.get_statuses()
            finally:
                is_released.set()
            await client.get_state(replicas.head, 1)
            assert len(started_scans) == len(REPLICA_NAMES)

    monkeypatch.setattr(server, "answer_query", block_scan)
    run_with_replicas(tmp_path, run_scenario)


def test_caller_is_charged_the_cpu_time_of_the_replica(tmp_path, monkeypatch):
    costs = []

    async def run_scenario(replicas):
        async with connect_as_api(replicas) as client:
            with attribute_cost(costs.append):
                await client.get_state(replicas.head, 0)
        assert sum(costs) >= 7 + CALL_COST_SECONDS

    monkeypatch.setattr(time, "thread_time", iter(range(0, 7000, 7)).__next__)
    run_with_replicas(tmp_path, run_scenario)


@run_async
async def test_scan_pauses_during_a_write(monkeypatch):
    monkeypatch.setattr(read_scheduler, "WRITE_PRIORITY_SECONDS", 60)
    scheduler = ReadScheduler()
    with scheduler.prioritize_write():
        scan = asyncio.create_task(
            scheduler.run_read(scheduler.yield_to_writer, ReadCost.SCAN, is_for_client=True)
        )
        await scheduler.run_read(scheduler.yield_to_writer, ReadCost.FILE, is_for_client=True)
        done, _ = await asyncio.wait([scan], timeout=0.05)
        assert not done
    await scan
    scheduler.close()
