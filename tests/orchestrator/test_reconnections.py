from msgspec.structs import replace

from guildhall.accounting.entries import create_entries
from tests.orchestrator.test_minimum_group import NOW, create_membership


def test_reconnection_of_a_node_is_remembered_until_the_next_step():
    membership = create_membership(["members"] * 2)

    def report_nodes(*node_indexes):
        status = replace(membership.pool.statuses["worker"], node_indexes=frozenset(node_indexes))
        membership.pool.record_status("worker", status, 0, NOW)
        membership.get_pause_reason(NOW)
        return membership.reconnected_indexes

    report_nodes(0, 2)
    membership.record_entries(create_entries(0))
    assert report_nodes(0) == set()
    assert report_nodes(0, 2) == {1}
