import pytest

from guildhall.accounting.control import events
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.profiles import DenyAll
from guildhall.errors import ConflictError
from tests.accounting.test_control import apply_changes
from tests.support.replica_chain import Chain

MEMBER_ID = "member-0"


@pytest.fixture
def control():
    changes = [events.NodeEnrolled(MEMBER_ID, "extra", ("serial",)), events.MemberRemoved(MEMBER_ID)]
    return apply_changes(Chain().control, changes)


def test_readmission_honors_the_veto_and_revocation_of_a_departed_member(control):
    changes = [
        events.ProfileEdited(MEMBER_ID, 1, (DenyAll(),)),
        events.NodeEnrolled(MEMBER_ID, "extra", ()),
        events.MemberAdmitted(MEMBER_ID),
    ]
    member = apply_changes(control, changes).members[MEMBER_ID]
    assert (member.profile.rules, member.nodes["extra"].certificate_serials) == ((DenyAll(),), ())


@pytest.mark.parametrize(
    ("node_id", "serials"), [("extra", ("serial", "renewed")), ("new", ("a",)), ("new", ())]
)
def test_departed_member_cannot_enroll_or_renew_a_node(control, node_id, serials):
    with pytest.raises(ConflictError, match="has left"):
        apply_changes(control, [events.NodeEnrolled(MEMBER_ID, node_id, serials)])


@pytest.mark.parametrize(("format_version", "needs_review"), [(3, False), (4, True)])
def test_readmission_after_a_restore_needs_a_review(control, format_version, needs_review):
    control = apply_changes(control, [events.LedgerRestored()])
    event = events.Event(
        control.sequence + 1, events.MemberAdmitted(MEMBER_ID), format_version=format_version
    )
    assert apply_events(control, [event]).members[MEMBER_ID].needs_review == needs_review
