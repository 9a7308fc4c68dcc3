"""Processes are slow but alive. Times are virtual."""

from dataclasses import replace

import pytest

from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler

SHAPE = ClusterShape(
    worker_count=2,
    nodes_per_member=1,
    client_count=0,
    max_latency_seconds=0.001,
    max_scoring_seconds=0.02,
    min_step_interval_seconds=0.4,
)


@pytest.fixture
def cluster():
    with simulate_cluster(Scheduler(seed=0), SHAPE) as cluster:
        cluster.has_random_failures = False
        cluster.scheduler.advance_time(6)
        yield cluster


def count_steps(cluster, duration_seconds):
    version = cluster.checker.model_version
    cluster.scheduler.advance_time(duration_seconds)
    return cluster.checker.model_version - version


def test_slow_worker_is_avoided_until_it_recovers(cluster):
    cluster.processes["worker-0"].throttle_process(25, period_seconds=0.8, running_fraction=0.1)
    cluster.scheduler.advance_time(8)
    epoch = cluster.get_leader().epoch

    assert (step_count := count_steps(cluster, 16)) >= 35
    assert {tuple(record.workers) for record in cluster.checker.records[-step_count:]} == {("worker-1",)}
    assert cluster.get_leader().epoch == epoch
    assert cluster.scheduler.run_until(lambda: len(cluster.checker.records[-1].workers) == 2, 20)


def test_slow_leader_is_replaced_once(cluster):
    name = cluster.get_leader().name
    cluster.processes[name].throttle_process(25, period_seconds=0.5, running_fraction=0.1)
    cluster.scheduler.advance_time(8)
    leader = cluster.get_leader()

    assert leader.name != name
    assert count_steps(cluster, 16) >= 35
    assert cluster.get_leader().epoch == leader.epoch


@pytest.mark.parametrize("role", ["worker", "orchestrator"])
@pytest.mark.parametrize(("step_seconds", "expected_epoch_count"), [(0.125, 1), (0.4, 0)])
def test_brief_stalls_start_an_epoch_only_if_they_lower_the_rate(role, step_seconds, expected_epoch_count):
    with simulate_cluster(
        Scheduler(seed=0), replace(SHAPE, min_step_interval_seconds=step_seconds)
    ) as cluster:
        cluster.has_random_failures = False
        cluster.scheduler.advance_time(12)
        leader = cluster.get_leader()
        name = "worker-0" if role == "worker" else leader.name
        cluster.processes[name].throttle_process(25, period_seconds=0.1, running_fraction=0.1)
        cluster.scheduler.advance_time(8)

        assert count_steps(cluster, 40 * step_seconds) >= 35
        assert cluster.get_leader().epoch == leader.epoch + expected_epoch_count


def test_quota_with_the_period_of_the_probes_makes_no_process_an_outlier(cluster):
    epoch, names = (
        cluster.get_leader().epoch,
        cluster.list_hosts("worker") + cluster.list_hosts("orchestrator"),
    )
    for name, period_seconds in zip(names, (0.1713, 0.1895, 0.1896, 0.1106), strict=True):
        cluster.processes[name].throttle_process(30, period_seconds, running_fraction=0.2)

    assert count_steps(cluster, 30)
    assert cluster.get_leader().epoch == epoch


def test_nothing_is_replaced_if_every_process_is_slow(cluster):
    epoch = cluster.get_leader().epoch
    for name in cluster.list_hosts("worker") + cluster.list_hosts("orchestrator"):
        period_seconds = cluster.scheduler.random.uniform(0.1, 0.2)
        cluster.processes[name].throttle_process(30, period_seconds, running_fraction=0.2)

    assert count_steps(cluster, 30)
    assert cluster.get_leader().epoch == epoch
