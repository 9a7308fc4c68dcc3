import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from guildhall.accounting.manifest import TrainingPolicy
from guildhall.orchestrator.lags import HISTORY_LENGTH, LagPlanner

STEP_SECONDS = 0.1


def record_visits(planner, durations, step_count=HISTORY_LENGTH):
    for _ in range(step_count):
        planner.record_visits(np.arange(len(durations)), np.array(durations, np.float64))
    return planner


def list_lags(planner, member_count=4, **policy):
    return list(
        planner.plan_lags(
            0,
            np.full(member_count, 10),
            TrainingPolicy(**{"max_staleness": 4, "max_stale_share": 0.5} | policy),
            STEP_SECONDS,
        ).lags
    )


@pytest.mark.parametrize(
    ("durations", "policy", "expected_lags"),
    [
        ([0.01, 0.01, 0.12, 0.32], {}, [0, 0, 1, 3]),
        ([0.01, 0.01, 0.12, 0.32], {"max_staleness": 2}, [0, 0, 1, 2]),
        ([0.01, 0.01, 0.12, 0.32], {"max_staleness": 0}, [0, 0, 0, 0]),
        ([0.01, 0.01, 0.12, 0.32], {"max_stale_share": 0.25}, [0, 0, 0, 3]),
        ([0.01, 0.01, 0.01, 0.04], {}, [0, 0, 0, 0]),
        # The step must wait for two of these in any case.
        ([0.30, 0.30, 0.31, 0.32], {}, [0, 0, 0, 0]),
    ],
)
def test_only_members_that_would_delay_the_step_lag(durations, policy, expected_lags):
    assert list_lags(record_visits(LagPlanner(), durations), **policy) == expected_lags


def test_lag_ignores_outliers_and_skipped_steps_but_follows_a_recovery():
    planner = record_visits(LagPlanner(), [0.01, 0.01, 0.01, 0.22])

    assert list_lags(record_visits(planner, [5, 0.01, 0.01, 0], step_count=6)) == [0, 0, 0, 2]
    # The visit that has already started joins one more step.
    assert list_lags(record_visits(planner, [0.01] * 4, step_count=6)) == [0, 0, 0, 1]
    assert list_lags(planner) == [0, 0, 0, 0]


def test_unmeasured_member_does_not_lag():
    assert list_lags(LagPlanner()) == [0, 0, 0, 0]
    assert list_lags(record_visits(LagPlanner(), [0.22, 0.01])) == [2, 0, 0, 0]


@given(
    st.lists(st.tuples(st.integers(0, 32), st.floats(0, 3)), min_size=1, max_size=20),
    st.integers(0, 4),
    st.floats(0, 1),
    st.none() | st.floats(0.001, 5),
)
def test_plan_stays_within_the_policy(members, max_staleness, max_stale_share, step_seconds):
    quotas, durations = map(np.array, zip(*members, strict=True))
    policy = TrainingPolicy(max_staleness=max_staleness, max_stale_share=max_stale_share)

    planner = record_visits(LagPlanner(), durations)

    for step in range(3):
        plan = planner.plan_lags(step, quotas, policy, step_seconds)
        lags = np.frombuffer(plan.lags, np.uint8)
        assert lags.max() <= max_staleness
        assert plan.spare_stale_share >= 0
        stale_count = quotas[lags > 0].sum() + plan.spare_stale_share * quotas[lags == 0].sum()
        assert stale_count <= max_stale_share * quotas.sum() + 1e-9


def test_by_default_every_member_lags_equally_often_and_the_distant_ones_together():
    quotas = np.array([2, 30, 10, 10, 8, 20, 5, 15])
    planner = record_visits(LagPlanner(), [0.3, 0.01, 0.01, 0.01, 0.2, 0.01, 0.01, 0.01])

    plans = [planner.plan_lags(step, quotas, TrainingPolicy(), STEP_SECONDS) for step in range(41)]

    assert np.sum([list(plan.lags) for plan in plans], axis=0).tolist() == [20] * len(quotas)
    assert all(plan.lags[0] == plan.lags[4] for plan in plans)
    assert [plan.lags for plan in plans[1:]] == [plan.early_visit_counts for plan in plans[:-1]]
