"""Starts, restarts and pauses in a simulated cluster. All durations are virtual time."""

import asyncio
from unittest.mock import patch

import pytest

from guildhall.accounting.control.events import NodeDataChanged
from guildhall.accounting.entries import Reason, decode_entries
from guildhall.ledger.training.genesis import create_genesis_payload
from guildhall.orchestrator.warm_up import MAX_WARM_UP_SECONDS, WARM_UP_SECONDS, WarmUpTracker
from guildhall.schemas import WarmUp
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler
from guildhall.wire.step_messages import WorkerStatus

SHAPE = ClusterShape(
    worker_count=4,
    member_count=10,
    nodes_per_member=1,
    client_count=0,
    max_scoring_seconds=0.05,
)
HALF_OF_THE_WORKERS = ["worker-0", "worker-1"]


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setattr("guildhall.testing.simulator.agent.SLOW_COMPUTATION_PROBABILITY", 0)
    with simulate_cluster(Scheduler(seed=1), SHAPE) as cluster:
        assert cluster.scheduler.run_until(lambda: cluster.checker.model_version > 3, 4)
        yield cluster


def measure_commit_gap(cluster, duration_seconds):
    """Advance the time, and return the longest interval without a commit."""
    scheduler = cluster.scheduler
    end_time = scheduler.now + duration_seconds
    gaps = []
    while (start_time := scheduler.now) < end_time:
        wait_for_commit(cluster)
        gaps.append(scheduler.now - start_time)
    return max(gaps)


def wait_for_commit(cluster):
    version = cluster.checker.model_version
    assert cluster.scheduler.run_until(lambda: cluster.checker.model_version > version, 30)


def count_absences(records):
    return sum((decode_entries(record.entries)["reason"] == Reason.ABSENT).sum() for record in records)


def kill_processes(cluster, names):
    for name in names:
        cluster.processes[name].kill_process()


def start_processes(cluster, names, interval_seconds=0):
    for name in names:
        cluster.start_process(name)
        cluster.scheduler.advance_time(interval_seconds)


def restart_without_agents(cluster):
    kill_processes(cluster, cluster.identities)
    for role in ("ledger", "orchestrator", "worker"):
        start_processes(cluster, cluster.list_hosts(role))


def test_first_step_after_a_total_restart_waits_for_the_members_and_shows_progress(cluster):
    agent_names = cluster.list_hosts("agent")
    restart_without_agents(cluster)

    start_processes(cluster, agent_names[:7], interval_seconds=1)
    assert cluster.get_leader().status.warm_up == WarmUp("members", 7, 10)
    start_processes(cluster, agent_names[7:], interval_seconds=1)

    assert measure_commit_gap(cluster, 1) < 1
    assert count_absences(cluster.checker.records) == 0
    assert cluster.get_leader().status.warm_up is None


def test_offline_member_delays_the_first_step_only_briefly(cluster):
    restart_without_agents(cluster)
    cluster.scheduler.advance_time(3)

    start_processes(cluster, cluster.list_hosts("agent")[1:])

    assert measure_commit_gap(cluster, 1) < WARM_UP_SECONDS + 1


def test_member_that_was_long_absent_does_not_delay_the_first_step(cluster, monkeypatch):
    monkeypatch.setattr("guildhall.accounting.steps.absences.LONG_ABSENCE_STEP_COUNT", 3)
    absent_name, *agent_names = cluster.list_hosts("agent")
    kill_processes(cluster, [absent_name])
    cluster.scheduler.advance_time(3)
    restart_without_agents(cluster)
    cluster.scheduler.advance_time(3)

    start_processes(cluster, agent_names)

    assert measure_commit_gap(cluster, 1) < WARM_UP_SECONDS / 2


def test_leader_that_has_yielded_to_starting_workers_leads_as_soon_as_they_listen(cluster):
    kill_processes(cluster, cluster.identities)
    start_processes(cluster, [*cluster.list_hosts("ledger"), "orchestrator-0"])
    epoch = cluster.get_leader().epoch
    assert cluster.scheduler.run_until(lambda: cluster.get_leader().epoch > epoch, 10)
    cluster.scheduler.advance_time(0.8)

    start_processes(cluster, cluster.list_hosts("worker") + cluster.list_hosts("agent"))

    assert measure_commit_gap(cluster, 1) < 2


@pytest.fixture
def new_cluster(monkeypatch):
    """No agent runs, and the genesis has no sizes, as when all nodes read files."""

    def create_genesis_without_sizes(changes, *arguments, **options):
        changes = [change for change in changes if not isinstance(change, NodeDataChanged)]
        return create_genesis_payload(changes, *arguments, **options)

    monkeypatch.setattr("guildhall.testing.simulator.agent.SLOW_COMPUTATION_PROBABILITY", 0)
    monkeypatch.setattr(
        "guildhall.testing.simulator.model.create_genesis_payload", create_genesis_without_sizes
    )
    with simulate_cluster(Scheduler(seed=1), SHAPE) as cluster:
        kill_processes(cluster, cluster.list_hosts("agent"))
        cluster.scheduler.advance_time(3)
        yield cluster


def test_step_0_waits_for_the_members_that_are_indexing(new_cluster):
    agent_names = new_cluster.list_hosts("agent")

    start_processes(new_cluster, agent_names[:2])
    new_cluster.scheduler.advance_time(4 * WARM_UP_SECONDS)
    assert new_cluster.checker.model_version == 0
    assert new_cluster.get_leader().status.warm_up == WarmUp("members", 2, 10)
    start_processes(new_cluster, agent_names[2:-1], interval_seconds=2 * WARM_UP_SECONDS)
    start_processes(new_cluster, agent_names[-1:])

    assert measure_commit_gap(new_cluster, 1) < 2
    record = next(record for record in new_cluster.checker.records if record.step == 0)
    assert decode_entries(record.entries)["sample_count"].all()


def test_member_that_never_reports_a_size_delays_only_step_0(new_cluster):
    agent_names = new_cluster.list_hosts("agent")[1:]
    start_processes(new_cluster, agent_names)
    assert new_cluster.scheduler.run_until(lambda: new_cluster.checker.model_version > 0, 62)

    restart_without_agents(new_cluster)
    new_cluster.scheduler.advance_time(3)
    start_processes(new_cluster, agent_names)

    assert measure_commit_gap(new_cluster, 1) < WARM_UP_SECONDS


@pytest.mark.parametrize("name", ["worker-0", "worker-3"])
def test_commits_resume_within_two_seconds_of_a_worker_being_paused_or_resumed(cluster, name):
    cluster.processes[name].pause_process()
    assert measure_commit_gap(cluster, 3) < 2

    cluster.processes[name].resume_process()

    assert measure_commit_gap(cluster, WARM_UP_SECONDS + 3) < 1
    assert name in cluster.checker.records[-1].workers
    assert count_absences(cluster.checker.records) == 0


def test_returning_workers_join_together_once_they_have_their_assets(cluster):
    kill_processes(cluster, HALF_OF_THE_WORKERS)
    assert measure_commit_gap(cluster, 4) < 2
    records = cluster.checker.records
    record_count = len(records)
    epoch = records[-1].epoch

    with patch("guildhall.worker.server.preload_assets", lambda *_: asyncio.sleep(12)):
        start_processes(cluster, HALF_OF_THE_WORKERS, interval_seconds=1)
        assert measure_commit_gap(cluster, 9) < 1
    assert (records[-1].epoch, records[-1].workers) == (epoch, ("worker-2", "worker-3"))
    assert cluster.get_leader().status.warm_up is None

    assert measure_commit_gap(cluster, WARM_UP_SECONDS + 4) < 1
    assert (records[-1].epoch, len(records[-1].workers)) == (epoch + 1, 4)
    assert count_absences(records[record_count:]) == 0


def test_restarting_agent_costs_no_epoch(cluster):
    epoch = cluster.get_leader().epoch
    kill_processes(cluster, ["member-0-node-0"])
    start_processes(cluster, ["member-0-node-0"])

    assert measure_commit_gap(cluster, 2) < 1
    assert cluster.get_leader().epoch == epoch


def test_new_leader_uses_all_workers_without_a_warm_up(cluster):
    for _ in range(2):
        names = [cluster.get_leader().name]
        kill_processes(cluster, names)
        start_processes(cluster, names)

        assert measure_commit_gap(cluster, 2) < 2

    assert {len(record.workers) for record in cluster.checker.records if record.epoch} == {4}


@pytest.mark.parametrize(
    ("growth_seconds", "is_loading", "expected_end"),
    [(3, False, 3 + WARM_UP_SECONDS), (99, False, MAX_WARM_UP_SECONDS), (3, True, MAX_WARM_UP_SECONDS)],
)
def test_joining_worker_warms_up_until_its_agents_have_connected(growth_seconds, is_loading, expected_end):
    tracker = WarmUpTracker()
    for now in range(100):
        statuses = {
            "warm": WorkerStatus(2, 1, frozenset(["member"]), (), trained_epoch=1),
            "joining": WorkerStatus(2, min(now, growth_seconds), frozenset(), (), is_loading=is_loading),
        }
        for name, status in statuses.items():
            tracker.record_status(name, status, 1, now)
        tracker.update_workers(statuses, statuses.keys(), ["member"], now)

        assert tracker.warming_names == ({"joining"} if now < expected_end else set())
