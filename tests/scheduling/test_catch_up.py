"""A member supplies the samples of missed visits later, and never more than without the misses."""

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.audit.pay_audit import PayAuditor
from guildhall.accounting.control import events
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.entries import Reason, create_entries, decode_entries
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.records import decode_record
from guildhall.accounting.steps.schedule import list_backlogs, write_backlogs
from guildhall.errors import IntegrityError
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler
from guildhall.testing.simulator.model import PAY_RULES, create_genesis
from tests.orchestrator.test_plans import build_plans, create_membership
from tests.support.worker import NODE_IDS

SHAPE = ClusterShape(nodes_per_member=1, target_batch_size=24, has_pay_rules=True, client_count=0)


@pytest.mark.parametrize(
    ("backlog", "reason", "sample_count", "period", "expected_backlog"),
    [
        (5, Reason.LATE, 0, 1, 15),
        (635, Reason.ABSENT, 0, 1, 640),
        (700, Reason.ABSENT, 0, 1, 700),
        (5, Reason.UNRESPONSIVE, 0, 128, 10),
        (5, Reason.NO_CUSTODIAN, 13, 1, 15),
        (5, Reason.SMALL_GROUP, 0, 1, 15),
        (5, Reason.UNDEFINED_LOSS, 0, 1, 15),
        (5, Reason.NONE, 13, 1, 2),
        (5, Reason.MAX_SKILL_GAIN, 13, 1, 2),
        # The node has fewer rows than the quota.
        (5, Reason.NONE, 4, 1, 5),
        (5, Reason.DENY_ALL, 0, 1, 5),
        (5, Reason.PROFILE_COST, 0, 1, 5),
        (5, Reason.NODE_ERROR, 0, 1, 5),
        (5, Reason.UNCONFIRMED, 0, 1, 0),
    ],
)
def test_only_missed_visits_add_to_a_bounded_backlog(backlog, reason, sample_count, period, expected_backlog):
    entries = create_entries(1)
    entries["reason"], entries["sample_count"] = reason, sample_count
    entries["period_exponent"] = period.bit_length() - 1
    write_backlogs(entries, np.array([backlog]), np.array([10]))
    assert entries["backlog"].tolist() == [expected_backlog]


def test_member_that_has_never_been_visited_has_no_backlog():
    entries, backlogs = create_entries(0), []
    for reason in Reason.ABSENT, Reason.ABSENT, Reason.NONE, Reason.ABSENT, Reason.ABSENT:
        previous_backlogs, entries = list_backlogs(entries, 1), create_entries(1)
        entries["reason"], entries["sample_count"] = reason, 10 * (reason == Reason.NONE)
        write_backlogs(entries, previous_backlogs, np.array([10]))
        backlogs.append(entries["backlog"][0])
    assert backlogs == [0, 0, 0, 10, 20]


@pytest.mark.parametrize(
    ("disclosure", "member_count", "quota", "row_count", "expected_quota"),
    [
        ("members", 6, 200, 10**5, 250),
        ("protected", 64, 200, 10**5, 250),
        # These visits raise the noise floor.
        ("protected", 6, 300, 10**5, 375),
        ("operator", 6, 120, 10**5, 150),
        ("protected", 64, 1000, 2100, 1050),
    ],
)
def test_catch_up_is_limited_only_by_the_rows_of_a_protected_node(
    disclosure, member_count, quota, row_count, expected_quota
):
    reports = [
        events.NodeDataChanged(f"member-{index}", node_id, row_count, f"{index}-{node_id}")
        for index in range(member_count)
        for node_id in NODE_IDS
    ]
    policy = events.PolicyChanged(TrainingPolicy(target_batch_size=1 << 17, max_quota=quota))
    membership = create_membership([disclosure] * member_count, policy, *reports)
    (plan,) = build_plans(membership, [0], backlog=1000)
    assert plan.quotas[:2].tolist() == [expected_quota, quota]


@pytest.fixture(scope="module")
def records():
    """The only node of member 0 is paused three times."""
    with simulate_cluster(Scheduler(seed=0), SHAPE) as cluster:
        cluster.has_random_failures = False
        node = cluster.processes["member-0-node-0"]
        for _ in range(3):
            cluster.scheduler.advance_time(3)
            node.pause_process()
            cluster.scheduler.advance_time(2)
            node.resume_process()
        committed = cluster.checker.records

        def has_caught_up():
            return not any(decode_entries(record.entries)["backlog"].any() for record in committed[-2:])

        assert cluster.scheduler.run_until(has_caught_up, 120, interval_seconds=1)
    return cluster.checker.records


def test_briefly_paused_member_supplies_its_whole_quota(records):
    entries = np.stack([decode_entries(record.entries) for record in records])
    assert np.count_nonzero(entries["reason"][:, 0] == Reason.LATE) == 3
    assert entries["sample_count"].max(axis=0).tolist() == [10, 8, 8]
    step_counts = np.count_nonzero(entries["reason"] != Reason.NODE_ERROR, axis=0)
    assert step_counts.min() > len(entries) - 3
    assert (entries["sample_count"].sum(axis=0) == 8 * step_counts).all()


@pytest.mark.parametrize(
    ("column", "message"),
    [
        ("backlog", "backlog=1; expected 0"),
        ("sample_count", "quota=8"),
        ("awaits_first_visit", "awaits_first_visit=1; expected 0"),
    ],
)
def test_audit_replays_the_backlogs(records, column, message):
    genesis = create_genesis(SHAPE.get_node_ids(), target_batch_size=24, pay_rules=PAY_RULES)
    control = apply_events(None, decode_record(genesis.record).events)
    auditor = PayAuditor(control)
    for record in records[:-1]:
        control = apply_events(control, record.events)
        auditor.verify_step(record, decode_entries(record.entries), control)
    entries = decode_entries(records[-1].entries)
    entries[column][0] += 1
    with pytest.raises(IntegrityError, match=message):
        auditor.verify_step(replace(records[-1], events=()), entries, control)
