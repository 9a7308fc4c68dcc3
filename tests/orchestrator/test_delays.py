import numpy as np
import pytest

from guildhall.accounting.entries import Status, decode_entries
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.orchestrator.delays import MAX_DELAY_SHARE, DelayBudget
from guildhall.orchestrator.lags import LagPlanner
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler

STEP_COUNT = 2000


def run_lossless_steps(visit_seconds):
    """Return the elapsed seconds, and how often each member contributed."""
    budget = DelayBudget()
    indexes = np.arange(len(visit_seconds))
    counts = np.zeros_like(indexes)
    now = 0.0
    for _ in range(STEP_COUNT):
        is_visited = ~np.isin(indexes, list(budget.list_suspended_members()))
        durations = np.array(visit_seconds) * is_visited
        now += durations.max()
        counts += is_visited
        budget.record_step(indexes, durations, durations, now)
    return now, counts.tolist()


@pytest.mark.parametrize("slow_seconds", [[1.9], [1.9, 1.8]])
def test_slow_members_contribute_less_often_instead_of_slowing_the_others(slow_seconds):
    elapsed_seconds, counts = run_lossless_steps([0.1, 0.1, 0.1, *slow_seconds])

    allowed_seconds = len(slow_seconds) * MAX_DELAY_SHARE * elapsed_seconds + 10 * max(slow_seconds)
    assert elapsed_seconds - 0.1 * STEP_COUNT < allowed_seconds
    assert counts[:3] == [STEP_COUNT] * 3
    assert min(counts[3:]) >= 5


@pytest.mark.parametrize(
    "visit_seconds",
    [[0.005, 0.005, 0.45], [3, 4, 12], [2, 2, 2], [9]],
    ids=["distant member", "large quota", "all slow", "only member"],
)
def test_distance_or_a_slow_model_suspends_nobody(visit_seconds):
    assert set(run_lossless_steps(visit_seconds)[1]) == {STEP_COUNT}


def test_occasional_timeout_suspends_nobody():
    budget = DelayBudget()
    for now in range(1800):
        wait_seconds = np.array([0.1, 0.1, 0.1 if now % 30 else 3])
        budget.record_step(np.arange(3), np.array([0.1, 0.1, 0]), wait_seconds, now)

        assert not budget.list_suspended_members()


@pytest.mark.parametrize("delay_seconds", [2, 9, 60])
def test_only_repeated_delays_suspend_a_member_however_long_they_are(delay_seconds):
    budget = DelayBudget()
    durations = np.array([0.1, 0.1, delay_seconds])
    suspensions = []
    for step in range(16):
        budget.record_step(np.arange(3), durations, durations, step * delay_seconds)
        suspensions.append(budget.list_suspended_members())

    assert not any(suspensions[:7])
    assert suspensions[-1] == {2}


def test_member_that_alternates_between_fast_and_long_visits_gets_a_lag():
    budget = DelayBudget()
    planner = LagPlanner()
    for step in range(20):
        durations = np.array([0.01, 0.01, 0.01, 0.42 if step % 2 else 0.01])
        budget.record_step(np.arange(4), durations, durations, 0.2 * step)
        planner.record_visits(np.arange(4), durations)

    plan = planner.plan_lags(
        20, np.full(4, 10), TrainingPolicy(max_staleness=4), 0.1, budget.list_erratic_members()
    )

    assert list(plan.lags) == [0, 0, 0, 4]


def count_applied_entries(round_trip_seconds):
    """Return each member's count in 45 virtual seconds. round_trip_seconds is that of the first member."""
    shape = ClusterShape(
        member_count=4, client_count=0, max_staleness=1, member_round_trips=(round_trip_seconds,)
    )
    with simulate_cluster(Scheduler(seed=1), shape) as cluster:
        cluster.scheduler.advance_time(20)
        record_count = len(cluster.checker.records)
        cluster.scheduler.advance_time(45)
        records = cluster.checker.records[record_count:]
        return sum(decode_entries(record.entries)["status"] == Status.APPLIED for record in records)


def test_member_just_inside_the_deadline_does_not_lower_the_step_rate(monkeypatch):
    monkeypatch.setattr("guildhall.testing.simulator.agent.SLOW_COMPUTATION_PROBABILITY", 0)

    slow_count, *other_counts = count_applied_entries(0.9)

    assert slow_count > 0
    assert min(other_counts) > 0.9 * 45 / ClusterShape.min_step_interval_seconds
