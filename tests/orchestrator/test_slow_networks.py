"""The leader's links to healthy workers stall. Times are virtual."""

import pytest

from guildhall.accounting.entries import decode_entries
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler

SHAPE = ClusterShape(worker_count=3, client_count=0)


@pytest.fixture
def cluster():
    with simulate_cluster(Scheduler(seed=0), SHAPE) as cluster:
        cluster.has_random_failures = False
        cluster.scheduler.advance_time(5)
        yield cluster


def congest_links(cluster, duration_seconds):
    """Every 3 s, bulk traffic holds up the packets between orchestrators and workers for 1.5 s."""

    def delay_packet(packet):
        if {packet.source.split("-")[0], packet.destination.split("-")[0]} == {"orchestrator", "worker"}:
            packet.delay_seconds += max(0, 1.5 - cluster.scheduler.now % 3)

    cluster.network.on_packet = delay_packet
    cluster.scheduler.advance_time(duration_seconds)
    cluster.network.on_packet = None


def test_steps_commit_during_a_congestion_and_all_workers_return_after_it(cluster):
    def has_recovered():
        record = cluster.checker.records[-1]
        is_complete = len(record.workers) == 3 and not decode_entries(record.entries)["reason"].any()
        return record.timestamp > end_time and is_complete

    for _ in range(4):
        version = cluster.checker.model_version
        congest_links(cluster, 15)
        assert cluster.checker.model_version > version
    end_time = cluster.scheduler.now
    assert cluster.scheduler.run_until(has_recovered, 70)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the failure timeout is a constant 1 s")
def test_congestion_aborts_no_step(cluster):
    congest_links(cluster, 9)
    epoch = cluster.get_leader().epoch
    congest_links(cluster, 9)
    assert cluster.get_leader().epoch == epoch
