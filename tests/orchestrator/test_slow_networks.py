"""The links of healthy workers stall. Times are virtual."""

import pytest

from guildhall.accounting.entries import decode_entries
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler
from guildhall.testing.simulator.network import Partition
from guildhall.transport.congestion import STALL_WINDOW_SECONDS

SHAPE = ClusterShape(worker_count=3, client_count=0)
ROLES = {"orchestrator", "worker"}


@pytest.fixture
def cluster():
    with simulate_cluster(Scheduler(seed=0), SHAPE) as cluster:
        cluster.has_random_failures = False
        cluster.scheduler.advance_time(5)
        yield cluster


def get_roles(packet):
    return {packet.source.split("-")[0], packet.destination.split("-")[0]}


def is_on_orchestrator_link(packet):
    return get_roles(packet) == ROLES


def is_on_orchestrator_or_peer_link(packet):
    return get_roles(packet) <= ROLES


def congest_links(cluster, duration_seconds, is_delayed=is_on_orchestrator_link):
    """Every 3 s, bulk traffic holds up the packets that is_delayed selects for 1.5 s."""

    def delay_packet(packet):
        if is_delayed(packet):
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


def test_congestion_aborts_no_step(cluster):
    congest_links(cluster, 9)
    epoch = cluster.get_leader().epoch
    congest_links(cluster, 9)
    assert cluster.get_leader().epoch == epoch


def test_congestion_between_workers_too_leaves_all_of_them_in_every_step(cluster):
    congest_links(cluster, 30, is_on_orchestrator_or_peer_link)
    epoch, version = cluster.get_leader().epoch, cluster.checker.model_version
    congest_links(cluster, STALL_WINDOW_SECONDS, is_on_orchestrator_or_peer_link)
    assert cluster.get_leader().epoch == epoch
    assert {len(record.workers) for record in cluster.checker.records[version + 1 :]} == {3}


def measure_detection_seconds(cluster):
    """Return how long the leader takes to drop a worker whose packets stop."""
    epoch, start_time = cluster.get_leader().epoch, cluster.scheduler.now
    names = frozenset(["worker-1"])
    cluster.network.add_partition(Partition(names, frozenset(cluster.identities) - names), 10)
    assert cluster.scheduler.run_until(lambda: cluster.get_leader().epoch > epoch, 10, interval_seconds=0.05)
    return cluster.scheduler.now - start_time


@pytest.mark.parametrize(
    ("congestion_seconds", "quiet_seconds", "max_seconds"),
    [(3, 10, 1.5), (15, 10, 4.5), (15, STALL_WINDOW_SECONDS, 1.5)],
)
def test_failure_detection_is_slower_only_soon_after_repeated_stalls(
    cluster, congestion_seconds, quiet_seconds, max_seconds
):
    cluster.scheduler.advance_time(1)
    congest_links(cluster, congestion_seconds, is_on_orchestrator_or_peer_link)
    cluster.scheduler.advance_time(quiet_seconds)
    assert max_seconds - 1 < measure_detection_seconds(cluster) < max_seconds


def test_steps_do_not_wait_for_one_congested_worker(cluster):
    def is_delayed(packet):
        return "worker-1" in (packet.source, packet.destination)

    congest_links(cluster, 15, is_delayed)
    version = cluster.checker.model_version
    congest_links(cluster, 15, is_delayed)
    assert {len(record.workers) for record in cluster.checker.records[version + 1 :]} == {2}
