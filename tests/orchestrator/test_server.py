"""Scenarios for whole orchestrators in a simulated cluster. All durations are virtual time."""

import errno
import math
from unittest.mock import patch

import numpy as np
import pytest
from prometheus_client import REGISTRY

from guildhall.accounting.control.events import NodeDataChanged, PauseChanged
from guildhall.accounting.entries import Status, decode_entries
from guildhall.backends.interface import SampleEvaluation
from guildhall.ledger.keyspace import keys
from guildhall.ledger.store.step_store import StepStore
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.etcd import ETCD_HOST
from guildhall.testing.simulator.loop import Scheduler
from guildhall.testing.simulator.network import Partition

SHAPE = ClusterShape(
    worker_count=3, member_count=6, client_count=0, min_step_interval_seconds=0, max_scoring_seconds=0.4
)


@pytest.fixture
def cluster():
    with simulate_cluster(Scheduler(seed=1), SHAPE) as cluster:
        cluster.scheduler.advance_time(4)
        assert cluster.checker.model_version > 0
        yield cluster


def partition_hosts(cluster, names, other_names, duration_seconds=1000):
    for sides in ((names, other_names), (other_names, names)):
        cluster.network.add_partition(Partition(*map(frozenset, sides)), duration_seconds)


def wait_for_new_step(cluster, timeout_seconds):
    start_time, records = cluster.scheduler.now, cluster.checker.records
    assert cluster.scheduler.run_until(lambda: records[-1].timestamp > start_time, timeout_seconds)
    return records[-1]


def append_change(cluster, change):
    process = cluster.processes["worker-0"]
    _, metadata, _ = cluster.connect_ledger(process)
    process.start_main(lambda: metadata.append_change(change))


def test_commits_resume_within_three_seconds_of_losing_the_machine_with_both_leaders(cluster):
    leader = cluster.get_leader()
    for name in (leader.name, "worker-0", "ledger-0"):
        cluster.processes[name].pause_process()
    partition_hosts(cluster, [ETCD_HOST], cluster.processes, duration_seconds=0.9)

    record = wait_for_new_step(cluster, 2.7)

    assert record.epoch == leader.epoch + 1
    assert (decode_entries(record.entries)["status"] == Status.APPLIED).all()


def test_former_leader_stands_by_after_it_resumes(cluster):
    process = cluster.processes[cluster.get_leader().name]
    process.pause_process()
    epoch = wait_for_new_step(cluster, 3).epoch

    process.resume_process()
    cluster.scheduler.advance_time(4)

    assert wait_for_new_step(cluster, 2).epoch == epoch


def test_leader_commits_without_reaching_the_replicas_because_workers_upload(cluster):
    partition_hosts(cluster, [cluster.get_leader().name], cluster.list_hosts("ledger"))

    for _ in range(5):
        wait_for_new_step(cluster, 2)


def test_leader_that_reaches_etcd_but_no_worker_yields(cluster):
    leader = cluster.get_leader()

    partition_hosts(cluster, [leader.name], cluster.list_hosts("worker"))

    wait_for_new_step(cluster, 5)
    assert cluster.get_leader().name != leader.name


def test_worker_rejoins_with_one_new_epoch(cluster):
    cluster.processes["worker-1"].kill_process()
    record = wait_for_new_step(cluster, 2)
    assert "worker-1" not in record.workers

    cluster.start_process("worker-1")

    assert cluster.scheduler.run_until(lambda: "worker-1" in cluster.checker.records[-1].workers, 10)
    assert cluster.get_leader().epoch == record.epoch + 1


def test_etcd_election_does_not_depose_the_leader(cluster):
    epoch = cluster.get_leader().epoch

    for duration_seconds in (0.7, 0.9, 1.1, 1.6):
        partition_hosts(cluster, [ETCD_HOST], cluster.processes, duration_seconds)
        cluster.scheduler.advance_time(3.07)

    assert wait_for_new_step(cluster, 2).epoch == epoch


def test_workers_that_cannot_reach_each_other_all_continue(cluster):
    epoch = cluster.get_leader().epoch

    partition_hosts(cluster, ["worker-0"], ["worker-2"])
    cluster.scheduler.advance_time(0.5)

    record = wait_for_new_step(cluster, 2.5)
    assert record.epoch > epoch
    assert (decode_entries(record.entries)["status"] == Status.APPLIED).all()


def test_status_gives_the_reason_for_repeated_aborts(cluster):
    with (
        patch("guildhall.scoring.jobs.evaluate_samples", return_value=SampleEvaluation(np.array([math.nan]))),
        patch.object(cluster.checker, "_check_commit"),
    ):
        cluster.scheduler.advance_time(4)

    assert "is not finite" in cluster.get_leader().status.pause_reason


def test_flapping_worker_does_not_stop_progress(cluster):
    version, epoch = cluster.checker.model_version, cluster.get_leader().epoch

    for _ in range(25):
        cluster.processes["worker-1"].kill_process()
        cluster.start_process("worker-1")
        cluster.scheduler.advance_time(0.6)

    assert cluster.get_leader().epoch - epoch <= 2
    assert cluster.checker.model_version - version >= 30


def test_full_disks_pause_training_with_a_reason_until_they_have_space(cluster):
    epoch = cluster.get_leader().epoch
    with patch.object(
        StepStore, "write_group_blobs", side_effect=OSError(errno.ENOSPC, "No space left on device")
    ):
        cluster.scheduler.advance_time(5)
        assert "free disk space" in cluster.get_leader().status.pause_reason

    assert wait_for_new_step(cluster, 3).epoch == epoch
    assert cluster.get_leader().status.pause_reason is None


def test_operator_pauses_and_resumes_training(cluster):
    append_change(cluster, PauseChanged(True))
    cluster.scheduler.advance_time(2)
    version = cluster.checker.model_version
    cluster.scheduler.advance_time(2)
    assert cluster.checker.model_version == int(cluster.store.values[keys.NEXT_STEP].value) == version
    assert "operator" in cluster.get_leader().status.pause_reason

    append_change(cluster, PauseChanged(False))

    wait_for_new_step(cluster, 2)


def test_no_step_begins_without_a_ready_member(cluster):
    for name in cluster.list_hosts("agent"):
        cluster.processes[name].kill_process()

    cluster.scheduler.advance_time(4)

    assert cluster.scheduler.now - cluster.checker.records[-1].timestamp > 3
    assert "no member" in cluster.get_leader().status.pause_reason


def test_each_reported_data_change_is_appended_once(cluster):
    changes = [event.change for record in cluster.checker.records for event in record.events]

    assert all(isinstance(change, NodeDataChanged) for change in changes)
    assert sorted(change.node_id for change in changes) == [f"member-{index}-node-1" for index in range(6)]


def test_every_stage_is_timed(cluster):
    def count_observations():
        stages = ("begin", "parent_wait", "traversal", "reduce", "scoring_wait", "store", "commit")
        return [
            REGISTRY.get_sample_value("guildhall_step_stage_seconds_count", {"stage": stage})
            for stage in stages
        ]

    before = count_observations()
    wait_for_new_step(cluster, 2)

    assert all(count > previous for count, previous in zip(count_observations(), before, strict=True))
