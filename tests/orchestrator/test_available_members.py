"""Which members the leader tries during a pause on convergence."""

import pytest
from msgspec.structs import replace

from guildhall.accounting.control import events
from guildhall.accounting.entries import Reason, Status, create_entries
from guildhall.orchestrator.membership import MAX_RETURN_COUNT, RETRY_INTERVAL_SECONDS
from tests.orchestrator.test_plans import NOW, apply_changes, create_membership


def skip_second_member(membership, reason):
    entries = create_entries(2)
    entries["member_index"], entries["status"][0], entries["reason"][1] = (0, 1), Status.APPLIED, reason
    membership.record_entries(entries, NOW)


def report_nodes(membership, *node_indexes):
    status = replace(membership.pool.statuses["worker"], node_indexes=frozenset(node_indexes))
    membership.pool.record_status("worker", status, 0, NOW)
    membership.get_pause_reason(NOW)


@pytest.mark.parametrize("reason", [Reason.NODE_ERROR, Reason.LATE, Reason.INVALID, Reason.SLOW_NODES])
def test_failing_member_is_tried_again_after_the_interval_or_a_reconnection(reason):
    membership = create_membership(["members"] * 2)
    report_nodes(membership, 0, 2)
    skip_second_member(membership, reason)
    assert membership.list_available_members(NOW + RETRY_INTERVAL_SECONDS - 1) == {0}
    assert membership.list_available_members(NOW + RETRY_INTERVAL_SECONDS) == {0, 1}
    report_nodes(membership, 0)
    assert membership.list_available_members(NOW) == {0}
    report_nodes(membership, 0, 2)
    assert membership.list_available_members(NOW) == {0, 1}


def test_late_member_is_tried_again_when_it_answers_pings_unless_it_always_fails():
    membership = create_membership(["members"] * 2)
    status = membership.pool.statuses["worker"]
    remaining_ids = status.ready_member_ids - {membership.table.members[1].member_id}

    def fail_and_return():
        skip_second_member(membership, Reason.LATE)
        for ready_ids in remaining_ids, status.ready_member_ids:
            assert membership.list_available_members(NOW) == {0}
            membership.pool.record_status("worker", replace(status, ready_member_ids=ready_ids), 0, NOW)
            membership.get_pause_reason(NOW)
        return 1 in membership.list_available_members(NOW)

    assert [fail_and_return() for _ in range(MAX_RETURN_COUNT + 1)] == [True] * MAX_RETURN_COUNT + [False]
    entries = create_entries(2)
    entries["member_index"], entries["status"] = (0, 1), Status.APPLIED
    membership.record_entries(entries, NOW)
    assert fail_and_return()


@pytest.mark.parametrize("reason", [Reason.NOT_DUE, Reason.PROFILE_COST, Reason.ABSENT, Reason.NO_CUSTODIAN])
def test_connected_member_stays_available_until_a_step_has_tried_it(reason):
    membership = create_membership(["members"] * 2)
    skip_second_member(membership, reason)
    assert membership.list_available_members(NOW) == {0, 1}


def test_member_is_unavailable_while_it_is_withheld_or_lacks_a_custodian():
    membership = create_membership(["protected", "members"], session_keys=())
    assert membership.list_available_members(NOW) == {1}
    apply_changes(membership, events.LedgerRestored())
    membership.update_routes(0.0)
    assert not membership.list_available_members(NOW)
