"""A fault that never heals costs training one interruption, and no further ones. Times are virtual."""

from itertools import pairwise

import pytest

from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.faults import Phase
from guildhall.testing.simulator.loop import Scheduler
from guildhall.testing.simulator.network import Partition

SETTLING_SECONDS = 15
OBSERVED_SECONDS = 30


def observe_steps(cluster):
    """Return the steps that commit in OBSERVED_SECONDS, after SETTLING_SECONDS."""
    cluster.scheduler.advance_time(SETTLING_SECONDS)
    first_step = cluster.checker.model_version
    cluster.scheduler.advance_time(OBSERVED_SECONDS)
    return cluster.checker.records[first_step:]


def assert_uninterrupted(records):
    assert len({record.epoch for record in records}) == 1
    assert len(records) >= 2 * OBSERVED_SECONDS
    assert max(later.timestamp - earlier.timestamp for earlier, later in pairwise(records)) < 2


@pytest.mark.parametrize("delay_seconds", [0.6, 0.9])
def test_worker_that_handles_each_epoch_late_causes_no_further_epoch(delay_seconds):
    delayed_packets = []

    def delay_start_epoch(packet):
        if packet.destination == "worker-1" and Phase.START_EPOCH.matches_packet(packet):
            packet.delay_seconds += delay_seconds
            delayed_packets.append(packet)

    with simulate_cluster(Scheduler(seed=0), ClusterShape(member_count=4, client_count=0)) as cluster:
        cluster.network.on_packet = delay_start_epoch
        cluster.scheduler.advance_time(3)
        cluster.processes[cluster.get_leader().name].kill_process()
        records = observe_steps(cluster)

    assert len(delayed_packets) >= 2
    assert_uninterrupted(records)
    assert records[-1].workers == ("worker-0", "worker-1")


@pytest.mark.parametrize(("worker_count", "workers_per_machine"), [(2, 1), (3, 1), (6, 2)])
def test_cut_link_between_two_hosts_stalls_commits_once(worker_count, workers_per_machine):
    shape = ClusterShape(
        worker_count=worker_count, workers_per_machine=workers_per_machine, member_count=6, client_count=0
    )
    with simulate_cluster(Scheduler(seed=0), shape) as cluster:
        first_host, second_host = (
            frozenset(worker.name for worker in cluster.topology.workers if worker.host == host)
            for host in ("machine-0", "machine-1")
        )
        cluster.scheduler.advance_time(3)
        outage_seconds = SETTLING_SECONDS + OBSERVED_SECONDS
        cluster.network.add_partition(Partition(first_host, second_host), outage_seconds)
        cluster.network.add_partition(Partition(second_host, first_host), outage_seconds)
        records = observe_steps(cluster)

        assert_uninterrupted(records)
        assert len(records[-1].workers) == worker_count - workers_per_machine
        assert cluster.scheduler.run_until(
            lambda: len(cluster.checker.records[-1].workers) == worker_count, 10
        )
