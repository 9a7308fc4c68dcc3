"""A slow member beside a dead one. The members are mocks whose answers the tests release."""

import asyncio
import time
from collections import Counter
from unittest.mock import AsyncMock

import pytest

from guildhall.ledger.etcd.client.gateway import Gateway, MemberStatus, ResponseHeader, get_client_url
from guildhall.ledger.etcd.client.local_reads import LocalReadClient
from guildhall.ledger.etcd.client.probes import MemberProber
from guildhall.ledger.etcd.client.store import FAILOVER_DELAY_SECONDS, EtcdClient, _Member
from guildhall.ledger.etcd.supervisor.failover import LeaderFailover, replace_slow_leader
from guildhall.system.task_set import TaskSet
from tests.support.coroutines import run_async
from tests.support.etcd import EtcdCluster
from tests.support.waiting import wait_until_async

SLOW_INDEX, DEAD_INDEX, FAST_INDEX = range(3)


class MockMembers:
    def __init__(self, directory, monkeypatch):
        self.cluster = EtcdCluster(directory)
        self.replicas = self.cluster.topology.replicas
        self.leader_index = DEAD_INDEX
        self.has_resumed = asyncio.Event()
        self.transaction_counts = Counter()
        self.tasks = TaskSet()
        self.prober = MemberProber(None, self.cluster.topology, self.tasks.start_task)
        indexes = {get_client_url(replica): index for index, replica in enumerate(self.replicas)}

        async def request_version(_, replica):
            if replica == self.replicas[SLOW_INDEX]:
                await self.has_resumed.wait()
            return replica != self.replicas[DEAD_INDEX]

        async def read_status(gateway):
            if (index := indexes[gateway._url]) != FAST_INDEX:
                await self.has_resumed.wait()
            return MemberStatus(ResponseHeader(member_id=index + 1), "3.4", self.leader_index + 1)

        async def commit_transaction(gateway, *_):
            self.transaction_counts[indexes[gateway._url]] += 1
            await asyncio.Event().wait()

        monkeypatch.setattr(MemberProber, "_request_version", request_version)
        monkeypatch.setattr(Gateway, "read_status", read_status)
        monkeypatch.setattr(Gateway, "commit_transaction", commit_transaction)

    async def wait_until_detected(self, prober):
        async def is_detected():
            for replica in self.replicas:
                prober.start_probe(replica)
            return prober.is_slow(self.replicas[SLOW_INDEX])

        await wait_until_async(is_detected)


@pytest.fixture
def members(tmp_path, monkeypatch):
    return MockMembers(tmp_path, monkeypatch)


@run_async
async def test_fast_member_campaigns_before_the_slow_one_has_answered(members):
    async def start_campaign(replica, *_):
        members.leader_index = members.replicas.index(replica)

    failover = LeaderFailover(members.prober, members.cluster.topology, 0, members.replicas[DEAD_INDEX])
    failover._start_campaign = start_campaign
    assert await asyncio.wait_for(failover.replace_leader(), 30) == members.replicas[FAST_INDEX]


@run_async
async def test_slow_leader_hands_over_to_the_fast_member(members, monkeypatch):
    monkeypatch.setattr(Gateway, "transfer_leadership", transfer := AsyncMock())
    await members.wait_until_detected(members.prober)
    for index in FAST_INDEX, SLOW_INDEX:
        await replace_slow_leader(members.prober, members.cluster.topology, members.replicas[index])
    transfer.assert_awaited_once_with(FAST_INDEX + 1)


@run_async
async def test_stall_of_the_client_makes_no_member_slow(members):
    members.has_resumed.set()
    await members.prober.start_probe(members.replicas[FAST_INDEX])
    probe = members.prober.start_probe(members.replicas[SLOW_INDEX])
    asyncio.get_running_loop().call_soon(time.sleep, 0.2)
    assert await probe
    assert not members.prober.is_slow(members.replicas[SLOW_INDEX])


@run_async
async def test_stalled_transactions_flood_neither_the_slow_member_nor_the_others(members):
    members.leader_index, transaction_count = FAST_INDEX, 10
    client = EtcdClient(members.cluster.topology, members.cluster.tls)
    client._rank_members()
    await members.wait_until_detected(client._prober)
    for _ in range(transaction_count):
        members.tasks.start_redundant_task(client.run_transaction([], []))
    await asyncio.sleep(1)
    attempt_counts = [len(request.pending) for request in client._requests]
    await members.tasks.close()
    await client.close()
    assert members.transaction_counts[SLOW_INDEX] <= 1
    assert len(attempt_counts) == transaction_count
    assert max(attempt_counts[1:]) <= 2


def test_one_stall_does_not_pass_for_the_usual_latency_but_lasting_slowness_does():
    member = _Member(None, None, latency_seconds=0.005)
    for index in range(16):
        member.record_latency(start_time=index / 50, end_time=4.0)
    assert member.latency_seconds < FAILOVER_DELAY_SECONDS + 0.005
    for index in range(4, 14):
        member.record_latency(start_time=index, end_time=index + 1)
    assert member.latency_seconds > 0.8


@run_async
async def test_stalled_local_read_starts_the_failover_without_waiting_for_the_log(members, monkeypatch):
    async def run_logged(client, *_):
        return client._failover

    monkeypatch.setattr(Gateway, "read_locally", lambda *_: asyncio.Event().wait())
    monkeypatch.setattr(EtcdClient, "run_transaction", run_logged)
    client = LocalReadClient(members.cluster.topology, members.cluster.tls)
    failover = await client.run_transaction([], [])
    await client.close()
    assert isinstance(failover, LeaderFailover)
