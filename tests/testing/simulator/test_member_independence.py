"""No member's veto, exclusion, absence, period or size withholds another member's update."""

import numpy as np
import pytest

from guildhall.accounting.control.events import ProfileEdited
from guildhall.accounting.entries import Reason, Status, decode_entries
from guildhall.accounting.profiles import ExcludeTask, MaxUpdateNorm
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler
from guildhall.testing.simulator.network import Partition

VETO = MaxUpdateNorm(0)
PROTECTED_INDEXES = (6, 7, 8)


def run_steps(rules=None, absent_indexes=(), consenting_count=3, **fields):
    """Return the entries of the later steps, as an array with the axes step and member.

    The last three of the nine members are protected, and those after the consenting ones have "operator".
    """
    shape = ClusterShape(
        member_count=9,
        protected_member_count=3,
        operator_member_count=6 - consenting_count,
        nodes_per_member=1,
        target_batch_size=36,
        client_count=0,
        **fields,
    )
    edits = [ProfileEdited(f"member-{index}", 1, (rule,)) for index, rule in (rules or {}).items()]
    with simulate_cluster(Scheduler(seed=0), shape) as cluster:
        cluster.has_random_failures = False
        absent_names = frozenset(f"member-{index}-node-0" for index in absent_indexes)
        cluster.network.add_partition(Partition(absent_names, frozenset(cluster.list_hosts("worker"))), 1000)
        cluster.append_changes(lambda _: edits)
        assert cluster.scheduler.run_until(lambda: cluster.checker.model_version >= 48, 120)
    return np.stack([decode_entries(record.entries) for record in cluster.checker.records[24:]])


@pytest.mark.parametrize("consenting_count", [0, 6])
@pytest.mark.parametrize(
    ("arguments", "reason"),
    [
        ({"rules": dict.fromkeys(PROTECTED_INDEXES, VETO)}, Reason.MAX_UPDATE_NORM),
        ({"absent_indexes": PROTECTED_INDEXES}, Reason.ABSENT),
    ],
)
def test_six_members_are_applied_in_every_step_without_the_protected_three(
    arguments, reason, consenting_count
):
    entries = run_steps(consenting_count=consenting_count, **arguments)
    assert (entries["status"][:, :6] == Status.APPLIED).all()
    assert (entries["reason"][:, 6:] == reason).all()


def test_exclusion_and_vetoes_leave_the_last_protected_member_applied():
    entries = run_steps({3: VETO, 6: ExcludeTask("common"), 7: VETO})
    assert entries["excluded_count"][:, 6].any()
    assert (entries["status"][:, [0, 1, 2, 4, 5, 8]] == Status.APPLIED).all()


def test_distant_or_small_member_with_noise_costs_no_other_member_a_step():
    entries = run_steps(
        {1: VETO, 6: VETO}, consenting_count=0, member_round_trips=(0.6,), small_member_count=1
    )
    is_due = entries["reason"][:, 0] != Reason.NOT_DUE
    assert 0 < is_due.sum() < len(entries) and (entries["status"][is_due, 0] == Status.APPLIED).all()
    assert (entries["status"][:, [2, 3, 4, 5, 7, 8]] == Status.APPLIED).all()
