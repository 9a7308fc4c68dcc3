from msgspec.structs import replace

from guildhall.accounting.entries import Reason, create_entries
from tests.orchestrator.test_minimum_group import NOW, create_membership


def test_reconnection_of_a_node_is_remembered_until_its_member_is_due():
    membership = create_membership(["members"] * 2)

    def report_nodes(*node_indexes):
        status = replace(membership.pool.statuses["worker"], node_indexes=frozenset(node_indexes))
        membership.pool.record_status("worker", status, 0, NOW)
        membership.get_pause_reason(NOW)
        return membership.reconnected_indexes

    def record_step(reason):
        entries = create_entries(2)
        entries["member_index"], entries["reason"][1] = (0, 1), reason
        membership.record_entries(entries)

    report_nodes(0, 2)
    record_step(Reason.NODE_ERROR)
    assert report_nodes(0) == set()
    assert report_nodes(0, 2) == {1}
    for reason in Reason.NOT_DUE, Reason.PROFILE_COST, Reason.SLOW_NODES:
        record_step(reason)
        assert report_nodes(0, 2) == {1}
    record_step(Reason.NODE_ERROR)
    assert report_nodes(0, 2) == set()
