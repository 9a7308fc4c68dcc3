"""Open misses of the targets for faults. Each test asserts what meeting the target needs."""

import asyncio
from dataclasses import replace

import pytest

from guildhall.ledger.client import MAX_RUNNING_READS
from guildhall.ledger.etcd.client.gateway import SPARE_CONNECTIONS_PER_MEMBER
from guildhall.ledger.etcd.client.store import EtcdClient
from guildhall.testing.simulator.cluster import simulate_cluster
from guildhall.testing.simulator.etcd import ETCD_HOST
from guildhall.testing.simulator.loop import Scheduler
from tests.ledger.etcd.test_slow_members import DEAD_INDEX, MockMembers
from tests.orchestrator.test_slow_processes import SHAPE, count_steps
from tests.support.coroutines import run_async
from tests.support.waiting import wait_until_async

PERIOD_SECONDS = 0.2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each begin waits for the previous one")
def test_rate_stays_above_70_percent_while_every_majority_needs_a_slow_replica():
    """That replica runs once per period. Times are virtual."""

    def delay_packet(packet):
        if packet.destination == ETCD_HOST:
            packet.delay_seconds += PERIOD_SECONDS - cluster.scheduler.now % PERIOD_SECONDS

    with simulate_cluster(Scheduler(seed=0), replace(SHAPE, min_step_interval_seconds=0.1)) as cluster:
        cluster.has_random_failures = False
        cluster.scheduler.advance_time(3)
        usual_count = count_steps(cluster, 3)
        cluster.network.on_packet = delay_packet
        cluster.scheduler.advance_time(2)
        assert count_steps(cluster, 3) >= 0.7 * usual_count > 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each stalled read takes another connection")
@run_async
async def test_reads_during_an_election_need_no_burst_of_handshakes(tmp_path, monkeypatch):
    async def has_hedged():
        return members.transaction_counts.total() > MAX_RUNNING_READS

    members = MockMembers(tmp_path, monkeypatch)
    members.has_resumed.set()
    client = EtcdClient(members.cluster.topology, members.cluster.tls)
    client._rank_members()
    client._set_leader(client._members[DEAD_INDEX])
    for _ in range(MAX_RUNNING_READS):
        members.tasks.start_redundant_task(client.run_transaction([], []))
    await wait_until_async(has_hedged)
    await asyncio.sleep(0.2)
    await members.tasks.close()
    await client.close()
    del members.transaction_counts[DEAD_INDEX]
    assert max(members.transaction_counts.values()) <= SPARE_CONNECTIONS_PER_MEMBER
