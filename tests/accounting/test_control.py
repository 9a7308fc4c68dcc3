import copy

import pytest

from guildhall.accounting.control.events import Event, MemberAdmitted, NodeEnrolled, TokenIssued
from guildhall.accounting.control.state import MAX_NODES_PER_MEMBER, apply_events
from guildhall.errors import ConflictError, InvalidInputError
from tests.support.replica_chain import Chain


def apply_changes(control, changes):
    return apply_events(control, (Event(*item) for item in enumerate(changes, control.sequence + 1)))


def test_events_leave_the_earlier_state_unchanged_even_if_one_is_refused():
    control = Chain().control
    expected = copy.deepcopy(control)
    changes = [MemberAdmitted("elm"), TokenIssued("a" * 64, "member", "elm")]
    successor = apply_changes(control, changes)
    with pytest.raises(ConflictError):
        apply_changes(control, [*changes, MemberAdmitted("elm")])
    assert "elm" in successor.members and "a" * 64 in successor.tokens
    assert control == expected


def test_unchanged_tables_are_shared():
    control = Chain().control
    assert apply_changes(control, []) is control
    assert apply_changes(control, [MemberAdmitted("elm")]).tokens is control.tokens


def replace_nodes(control, indexes):
    changes = (NodeEnrolled("elm", f"old-{index}", serials) for index in indexes for serials in (("1",), ()))
    return apply_changes(control, changes)


def test_only_nodes_with_a_certificate_count_toward_the_limit():
    control = replace_nodes(apply_changes(Chain().control, [MemberAdmitted("elm")]), range(100))
    enrollments = [NodeEnrolled("elm", f"new-{index}", ("2",)) for index in range(MAX_NODES_PER_MEMBER)]
    control = apply_changes(control, [*enrollments, NodeEnrolled("elm", "new-0", ("2", "3"))])
    for node_id in "old-0", "further":
        with pytest.raises(InvalidInputError, match="has 64 nodes"):
            apply_changes(control, [NodeEnrolled("elm", node_id, ("4",))])


def test_member_that_has_used_all_node_ids_can_enroll_a_revoked_one():
    control = replace_nodes(apply_changes(Chain().control, [MemberAdmitted("elm")]), range(256))
    with pytest.raises(InvalidInputError, match="node_id of a revoked node"):
        replace_nodes(control, [256])
    assert len(replace_nodes(control, [0]).members["elm"].nodes) == 256
