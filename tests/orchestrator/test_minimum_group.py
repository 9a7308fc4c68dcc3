"""The plan, the periods and the pause reason agree on who can form the minimum group of 32 members."""

import random
from types import SimpleNamespace

import numpy as np
import pytest

from guildhall.accounting import events
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import DenyAll, ExcludeTask, MaxSkillGain, MaxUpdateNorm
from guildhall.formats.weights import Checkpoint
from guildhall.formats.wire.step_messages import SessionKey, WorkerStatus
from guildhall.orchestrator.durations import ROUND_TRIP_COUNT, Visits
from guildhall.orchestrator.membership import Membership
from guildhall.orchestrator.plans import Planner
from guildhall.orchestrator.workers import WorkerPool
from guildhall.protection.shares import describe_row_shortage
from guildhall.transport.routes import Router
from tests.support.worker import NODE_IDS, create_control

SESSION_KEY = SessionKey(bytes(32), bytes(64))
NOW = 100.0


def create_membership(disclosures, *changes, session_keys=(SESSION_KEY,)):
    """Each element of disclosures names those of one member's ready nodes."""
    kinds = {f"member-{index}": set(each.split()) for index, each in enumerate(disclosures)}

    def select_members(predicate):
        return frozenset(member_id for member_id in kinds if predicate(kinds[member_id]))

    status = WorkerStatus(
        1,
        len(kinds),
        frozenset(kinds),
        (),
        protected_member_ids=select_members(lambda each: "members" not in each),
        share_member_ids=select_members(lambda each: "protected" in each),
        mixed_member_ids=select_members(lambda each: each > {"protected"}),
        session_keys=session_keys,
    )
    pool = WorkerPool(1)
    pool.add_connection("worker", 0)
    pool.record_status("worker", status, 0, 0)
    membership = Membership(1, create_control(kinds), pool, Router([]))
    apply_changes(membership, *changes)
    return membership


def apply_changes(membership, *changes):
    numbered = enumerate(changes, membership.control.sequence + 1)
    membership.add_events(tuple(events.Event(*each) for each in numbered))
    return membership.get_pause_reason(NOW)


def build_plans(membership, steps):
    planner = Planner(membership, b"", random.Random(0))
    state = SimpleNamespace(checkpoint=Checkpoint(np.ones(4, np.float32), np.zeros(0, np.int64)))
    return [planner.build_plan(step, step, (step, state), NOW) for step in steps]


def record_distant_members(membership, distant_count, visit_count=ROUND_TRIP_COUNT):
    indexes = np.arange(len(membership.control.members))
    ones, round_trips = np.ones_like(indexes), np.where(indexes < distant_count, 0.5, 0.001)
    membership.pool.durations.add_members(len(indexes))
    for _ in range(visit_count):
        visits = Visits(indexes, 0 * ones, ones, 32 * ones, round_trips + 0.1, round_trips)
        membership.pool.durations.record_step(visits, 0.7)


def create_expensive_profiles(indexes, probe_sample_count=1024):
    """By default, each of these members is visited in every fourth step."""
    edits = [events.ProfileEdited(f"member-{index}", 1, (MaxSkillGain("skill"),)) for index in indexes]
    return events.SkillRegistered("skill", "1" * 64, probe_sample_count), *edits


def test_training_pauses_if_neither_kind_of_node_reaches_the_minimum():
    membership = create_membership(["protected"] * 20 + ["operator"] * 20)
    assert "must reach that minimum by themselves" in membership.get_pause_reason(NOW)


@pytest.mark.parametrize(("operator_count", "is_admitted"), [(31, False), (32, True)])
def test_nodes_without_noise_do_not_complete_the_minimum_group(operator_count, is_admitted):
    (plan,) = build_plans(create_membership(["operator"] * operator_count + ["members"] * 40), [0])
    assert plan.admits_protected_nodes == is_admitted


def test_training_pauses_while_deny_all_leaves_too_few_members():
    membership = create_membership(["operator"] * 32)
    assert "from 31 of the members" in apply_changes(
        membership, events.ProfileEdited("member-0", 1, (DenyAll(),))
    )
    assert apply_changes(membership, events.ProfileEdited("member-0", 2, ())) is None


@pytest.mark.parametrize(("mixed_count", "session_keys"), [(1, (SESSION_KEY,)), (32, ())])
def test_unusable_protected_node_does_not_disqualify_its_sibling(mixed_count, session_keys):
    disclosures = ["operator protected"] * mixed_count + ["operator"] * (32 - mixed_count)
    membership = create_membership(disclosures, session_keys=session_keys)
    (plan,) = build_plans(membership, [0])
    assert membership.get_pause_reason(NOW) is None
    assert plan.admits_protected_nodes


@pytest.mark.parametrize(("pure_count", "prefers_shares"), [(10, True), (32, False)])
def test_mixed_members_send_shares_only_if_the_group_needs_them(pure_count, prefers_shares):
    (plan,) = build_plans(create_membership(["protected"] * pure_count + ["protected members"] * 30), [0])
    assert (plan.session_key, plan.prefers_shares) == (SESSION_KEY, prefers_shares)


@pytest.mark.parametrize(("protected_count", "has_periods"), [(36, False), (140, True)])
def test_distant_members_get_periods_only_if_the_others_keep_their_group(protected_count, has_periods):
    membership = create_membership(["protected"] * protected_count + ["members"] * 36)
    record_distant_members(membership, 12)
    (plan,) = build_plans(membership, [1024])
    assert any(plan.period_exponents) == has_periods


@pytest.mark.parametrize("disclosure", ["operator", "protected"])
@pytest.mark.parametrize(("rule_count", "has_periods"), [(0, True), (4, True), (24, False)])
def test_period_shrinks_no_group_that_depends_on_members_with_rules(disclosure, rule_count, has_periods):
    membership = create_membership(["members"] * 36 + [disclosure] * 64)
    rules = (ExcludeTask(membership.control.manifest.model.tasks[0].name),)
    edits = [events.ProfileEdited(f"member-{36 + index}", 1, rules) for index in range(rule_count)]
    apply_changes(membership, *edits)
    record_distant_members(membership, 12)
    (plan,) = build_plans(membership, [1024])
    assert any(plan.period_exponents) == has_periods


@pytest.mark.parametrize("first_disclosure", ["protected", "operator"])
def test_rules_prevent_no_period_in_a_large_group(first_disclosure):
    edits = [events.ProfileEdited(f"member-{index}", 1, (MaxUpdateNorm(1),)) for index in range(400)]
    membership = create_membership([first_disclosure] + ["protected"] * 399, *edits)
    record_distant_members(membership, 12)
    (plan,) = build_plans(membership, [1024])
    assert any(plan.period_exponents)


@pytest.mark.parametrize(("member_count", "expected_counts"), [(40, [40, 0, 0, 0]), (62, [32] * 4)])
def test_expensive_members_are_visited_together_only_if_their_group_needs_it(member_count, expected_counts):
    membership = create_membership(["protected"] * member_count, *create_expensive_profiles(range(40)))
    plans = build_plans(membership, range(4))
    assert [plan.reasons.count(0) for plan in plans] == expected_counts
    assert plans[0].session_key == SESSION_KEY


@pytest.mark.parametrize("disclosure", ["operator", "protected"])
@pytest.mark.parametrize(
    ("member_count", "exclusion_count", "is_aligned"),
    [(33, 0, False), (33, 1, True), (33, 3, True), (34, 1, False)],
)
def test_expensive_members_are_visited_together_if_exclusions_can_leave_no_other_step_a_group(
    disclosure, member_count, exclusion_count, is_aligned
):
    membership = create_membership([disclosure] * member_count, *create_expensive_profiles([0, 2]))
    rules = (ExcludeTask(membership.control.manifest.model.tasks[0].name),)
    edits = [events.ProfileEdited(f"member-{3 + index}", 1, rules) for index in range(exclusion_count)]
    apply_changes(membership, *edits)
    plans = build_plans(membership, range(4))
    assert max(plan.reasons.count(0) for plan in plans) == member_count - (not is_aligned)


def test_training_pauses_if_the_only_consenting_member_has_deny_all():
    edit = events.ProfileEdited("member-0", 1, (DenyAll(),))
    assert create_membership(["members"] + ["operator"] * 4, edit).get_pause_reason(NOW)


def test_training_pauses_while_every_connected_member_has_deny_all():
    membership = create_membership(["members"] * 2, events.ProfileEdited("member-0", 1, (DenyAll(),)))
    assert "deny_all" in apply_changes(membership, events.ProfileEdited("member-1", 1, (DenyAll(),)))
    assert apply_changes(membership, events.ProfileEdited("member-0", 2, ())) is None


@pytest.mark.parametrize(("cheap_count", "has_periods"), [(29, False), (50, True)])
def test_periods_beside_expensive_profiles_leave_every_step_its_group(cheap_count, has_periods):
    profiles = create_expensive_profiles(range(cheap_count, cheap_count + 12))
    membership = create_membership(["protected"] * (cheap_count + 12) + ["members"] * 60, *profiles)
    record_distant_members(membership, 4)
    plans = build_plans(membership, range(1024, 1040))
    assert [plan.session_key for plan in plans] == [SESSION_KEY] * 16
    assert any(plans[0].period_exponents) == has_periods


def test_expensive_members_are_visited_together_if_discounts_require_it(monkeypatch):
    membership = create_membership(["protected"] * 62, *create_expensive_profiles(range(40)))
    discounts = iter([0] * 8 + [100] * 24)
    monkeypatch.setattr("guildhall.orchestrator.plans.compute_discounts", lambda *_: next(discounts))
    plans = build_plans(membership, range(32))
    assert all(plan.session_key for plan in plans[:8])
    assert [plan.reasons.count(0) for plan in plans[16:] if plan.session_key] == [62] * 4


@pytest.mark.parametrize(("visit_count", "has_periods"), [(3, False), (7, False), (8, True)])
def test_short_congestion_after_a_takeover_gives_no_member_a_period(visit_count, has_periods):
    membership = create_membership(["members"] * 100)
    record_distant_members(membership, 4, visit_count)
    (plan,) = build_plans(membership, [1024])
    assert any(plan.period_exponents) == has_periods


def test_alignment_changes_only_between_cycles():
    edits = [events.ProfileEdited(f"member-{index}", 1, (MaxSkillGain("skill"),)) for index in range(40)]
    membership = create_membership(
        ["protected"] * 40, events.SkillRegistered("skill", "1" * 64, 1024), *edits
    )
    assert [plan.is_aligned for plan in build_plans(membership, range(2, 6))] == [False, False, True, True]


@pytest.mark.parametrize("interval", [16, 32, 256, 1024])
@pytest.mark.parametrize("first_index", [1, 257])
def test_members_with_a_long_profile_interval_reach_their_group(interval, first_index):
    policy = TrainingPolicy(target_batch_size=1 << 17, max_quota=128, probe_sample_budget=64)
    profiles = create_expensive_profiles(range(first_index, first_index + 9), int(64 * interval**0.5))
    disclosures = ["members"] * first_index + ["protected"] * 9
    membership = create_membership(disclosures, events.PolicyChanged(policy), *profiles)
    # Alignment keeps each visit within its block of 256 steps.
    (plan,) = build_plans(membership, [(1024 - first_index) // 256 * 256])
    assert (plan.session_key, plan.reasons.count(0)) == (SESSION_KEY, first_index + 9)


@pytest.mark.parametrize("interval", [16, 32, 256])
def test_periods_do_not_split_the_group_of_a_long_profile_interval(interval):
    profiles = create_expensive_profiles(range(32), int(512 * interval**0.5))
    membership = create_membership(["protected"] * 32 + ["members"] * 90, *profiles)
    record_distant_members(membership, 4)
    plans = build_plans(membership, [1024, 1024 + interval])
    assert [plan.session_key for plan in plans] == [SESSION_KEY] * 2


@pytest.mark.parametrize(
    ("distant_row_count", "nearby_row_count", "expected_period"),
    [(10**5, 10**5, 4), (4400, 10**5, 2), (2100, 10**5, 1), (10**5, 1130, 1)],
)
def test_periods_enlarge_no_protected_visit_beyond_its_nodes_rows(
    distant_row_count, nearby_row_count, expected_period
):
    policy = TrainingPolicy(target_batch_size=1 << 17, max_quota=560, max_period=4)
    row_counts = [distant_row_count, nearby_row_count] + [10**5] * 62
    reports = [
        events.NodeDataChanged(f"member-{index}", node_id, row_count, f"{index}-{node_id}")
        for index, row_count in enumerate(row_counts)
        for node_id in NODE_IDS
    ]
    membership = create_membership(["protected"] * 64, events.PolicyChanged(policy), *reports)
    assert set(membership.allocation.quotas.values()) == {560}
    record_distant_members(membership, 1)
    plans = build_plans(membership, range(1024, 1032))
    for plan in plans:
        for row_count, quota in zip(row_counts, plan.quotas, strict=True):
            assert describe_row_shortage(membership.control.manifest.model, row_count, quota) is None
    assert {1 << plan.period_exponents[0] for plan in plans} == {expected_period}
