import copy

import pytest

from guildhall.accounting.control import apply_events
from guildhall.accounting.events import Event, MemberAdmitted, TokenIssued
from guildhall.errors import ConflictError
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
