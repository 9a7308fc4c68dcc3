import pytest

from guildhall.accounting.entries import Reason, Status
from guildhall.accounting.events import ProfileEdited
from guildhall.accounting.profiles import ExcludeTask
from guildhall.accounting.records import decode_record
from guildhall.accounting.verification import verify_entries
from guildhall.errors import IntegrityError
from tests.support.replica_chain import Chain

EXCLUSION = (ExcludeTask("task"),)
SKIPPED = {"status": Status.SKIPPED, "score": 0}


def verify_entry(rules, **columns):
    """Verify a step in which an applied entry of 2 samples, under profile version 1, gets columns."""
    chain = Chain()
    payload = chain.append_step(ProfileEdited("member-0", 1, rules))
    entries = chain.entries[-1]
    for name, value in columns.items():
        entries[name][0] = value
    verify_entries(decode_record(payload.record), entries, chain.control)


@pytest.mark.parametrize(
    ("rules", "columns"),
    [
        ((), {"excluded_count": 1, "exclusion_version": 1}),
        (EXCLUSION, {"excluded_count": 1}),
        (EXCLUSION, {"excluded_count": 1, "exclusion_version": 2}),
        (EXCLUSION, {"excluded_count": 2, "exclusion_version": 1}),
        (EXCLUSION, {"excluded_count": 3, "exclusion_version": 1}),
        (EXCLUSION, SKIPPED | {"reason": Reason.ALL_EXCLUDED}),
    ],
)
def test_inconsistent_exclusion_is_refused(rules, columns):
    verify_entry(EXCLUSION, excluded_count=1, exclusion_version=1)
    with pytest.raises(IntegrityError, match="excluded_count"):
        verify_entry(rules, **columns)


def test_inexpensive_profile_cannot_be_skipped_for_its_cost():
    with pytest.raises(IntegrityError, match="profile_cost"):
        verify_entry(EXCLUSION, **SKIPPED, reason=Reason.PROFILE_COST)
