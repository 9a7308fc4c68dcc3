import numpy as np
import pytest

from guildhall.accounting.entries import Status, decode_entries
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.etcd import ETCD_HOST
from guildhall.testing.simulator.loop import Scheduler
from guildhall.testing.simulator.network import Partition

FAULT_SECONDS = 8.0
SNAPSHOT_TAG = b"ModelSnapshot"
SHAPE = ClusterShape(
    member_count=8,
    protected_member_count=8,
    nodes_per_member=1,
    worker_count=4,
    workers_per_machine=2,
    target_batch_size=16,
    client_count=0,
    member_round_trips=8 * (0.45,),
    max_scoring_seconds=0.01,
)


def list_processes(cluster, machine):
    if machine == "leader":
        return [cluster.get_leader().name, "ledger-0"]
    if machine == "custodian":
        return ["custodian-0"]
    record = cluster.checker.records[-1]
    name = record.workers[decode_entries(record.entries)["worker_index"][0]]
    host = next(worker.host for worker in cluster.topology.workers if worker.name == name)
    return [worker.name for worker in cluster.topology.workers if worker.host == host]


def kill_processes(cluster, names):
    for name in names:
        cluster.processes[name].kill_process()


def pause_processes(cluster, names):
    for name in names:
        cluster.processes[name].pause_process()


def cut_off_processes(cluster, names):
    inside, outside = frozenset(names), frozenset(cluster.identities.keys() - names | {ETCD_HOST})
    for sides in (inside, outside), (outside, inside):
        cluster.network.add_partition(Partition(*sides), FAULT_SECONDS)


@pytest.mark.parametrize(
    ("machine", "phase"), [("leader", 0.9), ("workers", 0.9), ("custodian", 0.3), ("custodian", 0.9)]
)
@pytest.mark.parametrize("inject_fault", [kill_processes, pause_processes, cut_off_processes])
def test_failure_costs_two_seconds_and_one_step_but_no_visit_and_no_model(machine, inject_fault, phase):
    with simulate_cluster(Scheduler(seed=0), SHAPE) as cluster:
        cluster.has_random_failures = False
        records, scheduler, times, packets = cluster.checker.records, cluster.scheduler, [], []

        def wait_for_step():
            start_count = len(records)
            assert scheduler.run_until(lambda: len(records) > start_count, 30, interval_seconds=0.02)
            times.append(scheduler.now)

        for _ in range(5):
            wait_for_step()
        step_seconds, first_step = times[-1] - times[-2], len(records)
        cluster.network.on_packet = packets.append

        def is_release_requested():
            return machine == "custodian" and any(b"ReleaseSum" in packet.data for packet in packets)

        # A custodian that fails after it has released the sum costs no step.
        scheduler.run_until(is_release_requested, phase * step_seconds, interval_seconds=0.0002)
        inject_fault(cluster, list_processes(cluster, machine))
        for _ in range(3):
            wait_for_step()

    assert step_seconds < np.diff(times[4:]).max() <= 2 + step_seconds
    assert records[-1].epoch == records[first_step - 1].epoch + 1
    for record in records[first_step:]:
        assert Status.SKIPPED not in decode_entries(record.entries)["status"]
    assert not [packet.destination for packet in packets if SNAPSHOT_TAG in packet.data]


@pytest.mark.parametrize("machine", ["leader", "workers"])
def test_stall_in_the_first_step_after_a_failure_causes_no_further_epoch(machine):
    with simulate_cluster(Scheduler(seed=0), SHAPE) as cluster:
        cluster.has_random_failures = False
        records, scheduler, packets = cluster.checker.records, cluster.scheduler, []
        assert scheduler.run_until(lambda: len(records) >= 6, 30)
        epoch, names = records[-1].epoch, list_processes(cluster, machine)[:1]
        cluster.network.on_packet = packets.append
        cluster.processes["custodian-0"].kill_process()
        assert scheduler.run_until(lambda: any(b"StartTraining" in each.data for each in packets), 30, 0.01)

        pause_processes(cluster, names)
        scheduler.advance_time(2)
        cluster.processes[names[0]].resume_process()
        step_count = len(records)
        assert scheduler.run_until(lambda: len(records) >= step_count + 3, 30)

    assert records[-1].epoch == epoch + 1
