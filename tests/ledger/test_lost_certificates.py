from guildhall.accounting.control.events import Event, LedgerRestored, NodeEnrolled
from guildhall.accounting.control.state import apply_events
from guildhall.ledger.control.lost_certificates import is_lost_certificate
from guildhall.transport.certificates import _SERIAL_DIGIT_COUNT
from tests.support.memory_ledger import MEMBER_IDS, MemoryLedger

EARLY_SERIAL, LATE_SERIAL = (f"1{expiry:010x}".ljust(_SERIAL_DIGIT_COUNT, "0") for expiry in (1000, 2000))
ENROLLMENT = NodeEnrolled(MEMBER_IDS[0], "node", (EARLY_SERIAL,))


def is_lost_after(*changes):
    control = MemoryLedger().control
    control = apply_events(control, [Event(*each) for each in enumerate(changes, control.sequence + 1)])
    return is_lost_certificate(control, MEMBER_IDS[0], "node", LATE_SERIAL)


def test_enrollment_after_the_latest_restore_prevails_over_a_certificate_that_expires_later():
    assert is_lost_after(ENROLLMENT, LedgerRestored())
    assert not is_lost_after(LedgerRestored(), ENROLLMENT)
    assert is_lost_after(LedgerRestored(), ENROLLMENT, LedgerRestored())
