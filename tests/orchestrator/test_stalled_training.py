"""A wrong estimate of the visits heals, and a model that accepts no update pauses training."""

from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from guildhall.accounting.control import events
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.entries import Reason, create_entries
from guildhall.accounting.profiles import MaxSkillGain
from guildhall.formats.weights import Checkpoint
from guildhall.orchestrator.step import PendingStep, PlannerState
from guildhall.scheduling.deadlines import TimerSettings
from guildhall.scheduling.durations import DurationEstimate, Visits
from guildhall.wire.step_messages import ShardUpdate, StepKey
from tests.orchestrator.test_plans import NOW, apply_changes, build_plans, create_membership
from tests.support.worker import NODE_IDS

ONES = np.ones(2, np.int64)


def run_visits(estimate, sample_counts, required_seconds):
    """Record one step of two members, and return the timeouts that the worker gave them."""
    estimate.add_members(2)
    settings = TimerSettings(1.0, 10.0, 0.001)
    plan = SimpleNamespace(
        key=StepKey(1, 0),
        batch_size=64,
        typical_visit_seconds=estimate.typical_visit_seconds,
        silence_seconds=estimate.silence_seconds,
        silence_fraction=estimate.silence_fraction,
        typical_visit_size=estimate.typical_visit_size,
        visit_seconds=dict(enumerate(estimate.estimate_visit_seconds(ONES))),
        round_trip_seconds=0.001 * ONES,
        visit_sizes=sample_counts * ONES,
    )
    settings.start_step(plan)
    timeouts = np.array([settings.compute_timers(index, is_local=True).timeout_seconds for index in (0, 1)])
    seconds, round_trips = np.minimum(required_seconds, timeouts), 0.001 * (required_seconds < timeouts)
    estimate.record_step(
        Visits(np.arange(2), 0 * ONES, ONES, sample_counts * ONES, seconds, round_trips), None
    )
    return timeouts


def test_no_visit_misses_its_timeout_after_an_increase_of_the_quotas():
    estimate = DurationEstimate()
    for _ in range(5):
        run_visits(estimate, 32, 1.0)
    assert min(run_visits(estimate, 2048, 64.0).min() for _ in range(6)) > 64
    assert not estimate.overrun_seconds.any()


@pytest.mark.parametrize("measured_seconds", [1.0, 8.0])
def test_timeouts_recover_after_all_nodes_have_become_thirty_times_slower(measured_seconds):
    estimate = DurationEstimate()
    run_visits(estimate, 32, measured_seconds)
    timeouts = [run_visits(estimate, 32, 30 * measured_seconds).min() for _ in range(4)]
    assert timeouts[0] < 30 * measured_seconds < timeouts[-1]


def test_timeouts_recover_under_a_leader_that_has_measured_no_visit():
    estimate = DurationEstimate()
    assert max(run_visits(estimate, 2048, 100.0).min() for _ in range(4)) > 100


def test_nodes_that_never_answer_raise_the_timeouts_only_to_a_bound():
    estimate = DurationEstimate()
    run_visits(estimate, 32, 0.05)
    assert max(run_visits(estimate, 32, np.inf).max() for _ in range(50)) <= 40


@pytest.mark.parametrize("used_count", [0, 1])
def test_excluded_samples_of_one_member_do_not_make_another_slow(used_count):
    estimate, sample_counts = DurationEstimate(), np.array([used_count, 32])
    for _ in range(10):
        assert run_visits(estimate, sample_counts, 0.002 + 0.1 * sample_counts)[1] > 3.3
        assert not estimate.overrun_seconds.any()


def test_size_of_a_visit_has_a_protected_nodes_probes_and_no_excluded_samples():
    edits = [events.ProfileEdited(f"member-{index}", 1, (MaxSkillGain("skill"),)) for index in range(3)]
    membership = create_membership(["protected"] * 32, events.SkillRegistered("skill", "1" * 64, 256), *edits)
    (plan,) = build_plans(membership, [0])
    assert plan.visit_sizes[:4].tolist() == [288, 288, 288, 32]
    step = PendingStep(plan, SimpleNamespace(control=membership.control), {"worker": range(32)}, ())
    entries = create_entries(32)
    entries["member_index"], entries["is_protected"][:4] = range(32), [1, 0, 1, 1]
    entries["excluded_count"][:4] = [0, 0, 32, 10]
    durations = (1,) * 4 + (0,) * 28
    step.record_update("worker", ShardUpdate(step.key, entries.tobytes(), b"", durations, (0.1,) * 32, 0))
    parent = PlannerState(Checkpoint(np.zeros(0, np.float32), np.zeros(0, np.int64)), membership.control, {})
    assert step.reduce_shards(parent, Mock()).quotas.tolist() == [288, 32, 0, 22]


@pytest.mark.parametrize("token_count", [16, 256])
@pytest.mark.parametrize("is_verified", [False, True])
def test_member_with_long_samples_is_slow_only_without_a_known_length(token_count, is_verified):
    rules = PayRules(mean_token_counts={"member-0": token_count}, default_token_count=16)
    reports = [
        events.NodeDataChanged(f"member-{index}", node_id, 100, "data", "", 4 if index else token_count // 4)
        for index in range(32)
        for node_id in NODE_IDS
    ]
    changes = [events.PayRulesScheduled(rules, "2999-01")] if is_verified else reports
    membership = create_membership(["members"] * 32, *changes)
    (plan,) = build_plans(membership, [0])
    assert plan.visit_sizes[:2].tolist() == [2 * token_count, 32]
    step = PendingStep(plan, SimpleNamespace(control=membership.control), {"worker": range(32)}, ())
    entries = create_entries(32)
    entries["member_index"] = range(32)
    durations = (16, 1, 1, 1) + (0,) * 28
    step.record_update("worker", ShardUpdate(step.key, entries.tobytes(), b"", durations, (0.1,) * 32, 0))
    parent = PlannerState(Checkpoint(np.zeros(0, np.float32), np.zeros(0, np.int64)), membership.control, {})
    visits, estimate = step.reduce_shards(parent, Mock()), DurationEstimate()
    estimate.add_members(4)
    for _ in range(10):
        estimate.record_step(visits, 16.0)
    assert estimate.find_slow_members(1.0).tolist() == [token_count == 16, False, False, False]


@pytest.mark.parametrize("other_reason", [Reason.INVALID, Reason.NOT_DUE, Reason.NONE])
def test_training_pauses_until_a_change_only_if_every_member_stays_invalid(other_reason):
    membership = create_membership(["members"] * 2)
    entries = create_entries(2)
    entries["member_index"], entries["reason"] = [0, 1], [Reason.INVALID, other_reason]
    entries["sample_count"] = entries["reason"] != Reason.NOT_DUE
    for _ in range(64):
        assert membership.get_pause_reason(NOW) is None
        membership.record_entries(entries, NOW)
    assert ("diverged" in (membership.get_pause_reason(NOW) or "")) == (other_reason == Reason.INVALID)
    assert apply_changes(membership, events.PauseChanged(False)) is None
