import numpy as np
import pytest

from guildhall.accounting.entries import Status, decode_entries
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler
from guildhall.testing.simulator.network import Partition

FAULT_SECONDS = 8.0


def kill_custodian(cluster):
    cluster.processes["custodian-0"].kill_process()


def pause_custodian(cluster):
    cluster.processes["custodian-0"].pause_process()


def cut_off_custodian(cluster):
    custodian, workers = frozenset(["custodian-0"]), frozenset(cluster.list_hosts("worker"))
    for sides in (custodian, workers), (workers, custodian):
        cluster.network.add_partition(Partition(*sides), FAULT_SECONDS)


@pytest.mark.parametrize("inject_fault", [kill_custodian, pause_custodian, cut_off_custodian])
@pytest.mark.parametrize("phase", [0.3, 0.9])
def test_gap_between_complete_steps_is_at_most_two_seconds_and_one_step(inject_fault, phase):
    shape = ClusterShape(
        member_count=3,
        protected_member_count=3,
        nodes_per_member=1,
        client_count=0,
        member_round_trips=3 * (0.45,),
        max_scoring_seconds=0.01,
    )
    with simulate_cluster(Scheduler(seed=0), shape) as cluster:
        cluster.has_random_failures = False
        records, scheduler, times = cluster.checker.records, cluster.scheduler, []

        def wait_for_complete_step():
            def is_complete():
                statuses = [decode_entries(record.entries)["status"] for record in records[start_count:]]
                return any((each != Status.SKIPPED).all() for each in statuses)

            start_count = len(records)
            assert scheduler.run_until(is_complete, 30, interval_seconds=0.02)
            times.append(scheduler.now)

        for _ in range(5):
            wait_for_complete_step()
        step_seconds = times[-1] - times[-2]
        scheduler.advance_time(phase * step_seconds)
        inject_fault(cluster)
        for _ in range(3):
            wait_for_complete_step()

    gap_seconds = np.diff(times[4:]).max()
    assert 1.5 * step_seconds < gap_seconds <= 2 + step_seconds
