"""The plan, the periods and the pause reason agree on who can contribute, in any mix of disclosures."""

import itertools
import random

import numpy as np
import pytest

from guildhall.accounting.control import events
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.entries import create_entries
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import DenyAll, MaxSkillGain
from guildhall.formats.weights import Checkpoint
from guildhall.orchestrator.membership import Membership
from guildhall.orchestrator.plans import Planner, is_exchanged
from guildhall.orchestrator.step import PlannerState
from guildhall.orchestrator.workers import WorkerPool
from guildhall.protection.shares import describe_row_shortage
from guildhall.scheduling.durations import ROUND_TRIP_COUNT, Visits
from guildhall.transport.routes import Router
from guildhall.wire.step_messages import SessionKey, WorkerStatus
from tests.support.worker import NODE_IDS, create_control

SESSION_KEY = SessionKey(bytes(32), bytes(64))
NOW = 100.0


def create_membership(disclosures, *changes, session_keys=(SESSION_KEY,), min_counts=()):
    """Each element of disclosures names those of one member's ready nodes.

    min_counts has the min_member_count of the first members' nodes.
    """
    kinds = {f"member-{index}": set(each.split()) for index, each in enumerate(disclosures)}

    counts = dict(zip(kinds, min_counts, strict=False))

    def select_minimums(disclosure):
        return {member_id: counts.get(member_id, 1) for member_id in kinds if disclosure in kinds[member_id]}

    status = WorkerStatus(
        1,
        len(kinds),
        frozenset(kinds),
        (),
        noisy_member_ids=frozenset(member_id for member_id in kinds if "members" not in kinds[member_id]),
        protected_minimums=select_minimums("protected"),
        operator_minimums=select_minimums("operator"),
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


def build_plans(membership, steps, backlog=0):
    """backlog is that of the first member."""
    entries = create_entries(1)
    entries["backlog"] = backlog
    planner = Planner(membership, b"", random.Random(0))
    state = PlannerState(
        Checkpoint(np.ones(4, np.float32), np.zeros(0, np.int64)), membership.control, {}, entries=entries
    )
    return [planner.build_plan(step, step, (step, state), NOW) for step in steps]


def record_distant_members(membership, distant_count, visit_count=ROUND_TRIP_COUNT, **fields):
    indexes = np.arange(len(membership.control.members))
    ones, round_trips = np.ones_like(indexes), np.where(indexes < distant_count, 0.5, 0.001)
    membership.pool.durations.add_members(len(indexes))
    for _ in range(visit_count):
        visits = Visits(indexes, 0 * ones, ones, 32 * ones, round_trips + 0.1, round_trips, **fields)
        membership.pool.durations.record_step(visits, 0.7)


def create_expensive_profiles(indexes, probe_sample_count=1024):
    """By default, each of these members is visited in every fourth step."""
    edits = [events.ProfileEdited(f"member-{index}", 1, (MaxSkillGain("skill"),)) for index in indexes]
    return events.SkillRegistered("skill", "1" * 64, probe_sample_count), *edits


@pytest.mark.parametrize("session_keys", [(SESSION_KEY,), ()])
def test_member_without_a_demand_depends_only_on_its_own_custodian(session_keys):
    kinds = "members", "operator", "protected", "operator protected", "members protected"
    for disclosures in itertools.chain(*(itertools.product(kinds, repeat=count) for count in (1, 2, 3))):
        membership = create_membership(disclosures, session_keys=session_keys)
        expected = [bool(session_keys) or each != "protected" for each in disclosures]
        assert membership.can_contribute.tolist() == expected
        assert (membership.get_pause_reason(NOW) is None) == any(expected)


@pytest.mark.parametrize(
    ("disclosures", "min_counts", "expected_flags", "expected_counts"),
    [
        (["protected"] * 3, [3, 3, 3], [True] * 3, (3, 3)),
        (["protected"] * 3, [4, 3], [False, False, True], (1, 1)),
        # The operator sees the other updates, so they hide no protected one from it.
        (["protected", "operator", "members"], [2], [False, True, True], (0, 1)),
        (["operator", "protected", "members"], [2], [True] * 3, (1, 2)),
        (["operator", "protected", "members"], [3], [False, True, True], (1, 1)),
    ],
)
def test_min_member_count_skips_only_the_nodes_that_demand_it(
    disclosures, min_counts, expected_flags, expected_counts
):
    membership = create_membership(disclosures, min_counts=min_counts)
    (plan,) = build_plans(membership, [0])
    assert membership.can_contribute.tolist() == expected_flags
    assert (plan.message.protected_member_count, plan.message.noisy_member_count) == expected_counts
    assert (plan.message.session_key is None) == (plan.message.protected_member_count == 0)


def test_training_pauses_while_deny_all_leaves_no_demand_met():
    membership = create_membership(["operator"] * 2, min_counts=[2, 2])
    assert "min_member_count" in apply_changes(membership, events.ProfileEdited("member-0", 1, (DenyAll(),)))
    assert apply_changes(membership, events.ProfileEdited("member-0", 2, ())) is None


@pytest.mark.parametrize("probe_sample_count", [1024, 64 * 32])
def test_protected_member_with_an_expensive_profile_is_visited_whenever_it_is_due(probe_sample_count):
    policy = events.PolicyChanged(TrainingPolicy(probe_sample_budget=64))
    profiles = create_expensive_profiles(range(1, 4), probe_sample_count)
    plans = build_plans(create_membership(["members"] + ["protected"] * 3, policy, *profiles), range(1024))
    due_counts = [plan.reasons[1:].count(0) for plan in plans]
    assert [plan.message.protected_member_count for plan in plans] == due_counts and any(due_counts)


def test_training_pauses_while_every_connected_member_has_deny_all():
    membership = create_membership(["members"] * 2, events.ProfileEdited("member-0", 1, (DenyAll(),)))
    assert "deny_all" in apply_changes(membership, events.ProfileEdited("member-1", 1, (DenyAll(),)))
    assert apply_changes(membership, events.ProfileEdited("member-0", 2, ())) is None


@pytest.mark.parametrize("disclosure", ["protected", "operator", "members"])
def test_periods_and_expensive_profiles_do_not_depend_on_disclosures_or_rules(disclosure):
    membership = create_membership(
        [disclosure] * 36 + ["members"] * 36, *create_expensive_profiles(range(12, 36))
    )
    record_distant_members(membership, 12)
    plans = build_plans(membership, range(1024, 1028))
    assert all(plans[0].period_exponents[:12]) and not any(plans[0].period_exponents[12:])
    assert [plan.reasons[12:36].count(0) for plan in plans] == [24, 0, 0, 0]


@pytest.mark.parametrize(("rule", "expected_periods"), [("smoothed", [4, 32, 32]), ("monthly", [1, 2, 4])])
def test_periods_are_shorter_in_the_first_steps_and_where_raw_scores_are_paid(rule, expected_periods):
    scheduled = events.PayRulesScheduled(PayRules(settlement_rule=rule), "2030-01")
    membership = create_membership(["members"] * 100, scheduled, events.PayRulesAdopted("2030-01"))
    record_distant_members(membership, 1)
    plans = (build_plans(membership, [step])[0] for step in (16, 32, 1024))
    assert [1 << plan.period_exponents[0] for plan in plans] == expected_periods


@pytest.mark.parametrize(("visit_count", "has_periods"), [(3, False), (7, False), (8, True)])
def test_short_congestion_after_a_takeover_gives_no_member_a_period(visit_count, has_periods):
    membership = create_membership(["members"] * 100)
    record_distant_members(membership, 4, visit_count)
    (plan,) = build_plans(membership, [1024])
    assert any(plan.period_exponents) == has_periods


@pytest.mark.parametrize(
    ("slow_ping_count", "last_node_offset", "has_periods"), [(15, 0, False), (16, 0, True), (8, 100, True)]
)
def test_slow_transfers_give_no_period_while_the_nodes_in_use_answer_pings_at_once(
    slow_ping_count, last_node_offset, has_periods
):
    membership = create_membership(["members"] * 100)
    record_distant_members(membership, 4, has_near_ping=True)
    record_distant_members(membership, 4, slow_ping_count - 1)
    record_distant_members(membership, 4, 1, node_indexes=np.arange(100) + last_node_offset)
    (plan,) = build_plans(membership, [1024])
    assert any(plan.period_exponents) == has_periods


@pytest.mark.parametrize("node_offset", [0, 100])
@pytest.mark.parametrize(
    ("step_seconds", "nearby_seconds", "congested_seconds", "visit_count", "has_periods"),
    [
        (0.6, 0.002, 0.3, 40, False),
        (0.6, 0.002, 0.3, 100, True),
        (0.15, 0.04, 0.07, 40, False),
        (0.1, 0.002, 0.9, ROUND_TRIP_COUNT, True),
    ],
)
def test_nearby_member_gets_a_period_only_after_the_steps_have_long_waited_for_it(
    node_offset, step_seconds, nearby_seconds, congested_seconds, visit_count, has_periods
):
    """A fault congests a host and changes the node in use, and no ping is prompt."""
    membership = create_membership(["members"] * 100)
    indexes, ones, estimate = np.arange(100), np.ones(100, np.int64), membership.pool.durations
    estimate.add_members(100)
    for count, seconds, offset in (16, nearby_seconds, 0), (visit_count, congested_seconds, node_offset):
        round_trips = np.where(indexes < 4, seconds, nearby_seconds)
        visits = Visits(indexes, 0 * ones, ones, 32 * ones, round_trips + 0.01, round_trips)
        for _ in range(count):
            estimate.record_step(
                visits._replace(node_indexes=indexes + offset), seconds + 0.75 * step_seconds
            )
    (plan,) = build_plans(membership, [1024])
    assert any(plan.period_exponents) == has_periods


@pytest.mark.parametrize(
    ("distant_row_count", "nearby_row_count", "expected_period"),
    [(10**5, 10**5, 4), (4400, 10**5, 2), (2100, 10**5, 1), (10**5, 1130, 4)],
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
    assert set(membership.table.allocation.quotas.values()) == {560}
    record_distant_members(membership, 1)
    plans = build_plans(membership, range(1024, 1032))
    for plan in plans:
        for row_count, quota in zip(row_counts, plan.quotas, strict=True):
            assert describe_row_shortage(membership.control.manifest.model, row_count, quota) is None
    assert {1 << plan.period_exponents[0] for plan in plans} == {expected_period}


@pytest.mark.parametrize(("holders_per_host", "expected"), [(0.5, False), (1.4, True), (14, False)])
def test_probe_is_exchanged_only_if_most_hosts_need_it_for_few_samples(holders_per_host, expected):
    assert is_exchanged(holders_per_host, mean_quota=10, probe_sample_count=64) == expected
