from guildhall.accounting.control import events
from tests.accounting.test_control import apply_changes
from tests.support.replica_chain import Chain


def test_confirmed_member_does_not_train_before_the_reconciliation():
    changes = [
        events.LedgerRestored(),
        events.MemberReinstated("member-0"),
        events.ProfileConfirmed("member-0", 0),
    ]
    control = apply_changes(Chain().control, changes)
    assert "has not reconciled" in (control.pause_reason or "")
    assert apply_changes(control, [events.TreasuryReconciled()]).pause_reason is None
