import pytest
from msgspec.structs import replace

from guildhall.accounting.control import events
from guildhall.accounting.control.tokens import create_token_change
from guildhall.accounting.profiles import DenyAll, ExcludeTask, MaxSkillGain
from guildhall.errors import InvalidInputError, RateLimitError
from guildhall.ledger.control.admission import (
    MAX_PENDING_EVENTS,
    MAX_PENDING_EVENTS_PER_MEMBER,
    RESERVE_EVENTS,
    RESERVE_EVENTS_PER_MEMBER,
    ChangeAdmission,
)
from tests.support.memory_ledger import MemoryLedger

TOKEN_SHA256 = "0" * 64


@pytest.fixture
def full_admission():
    pending_events = [events.Event(1, events.PauseChanged(True))] * (MAX_PENDING_EVENTS - 3)
    admission = ChangeAdmission(MemoryLedger().control, pending_events)
    admission.admit_change(events.PauseChanged(True))
    admission.admit_change(events.TokenIssued(TOKEN_SHA256, "auditor"))
    admission.admit_change(events.ProfileEdited("alder", 1, ()))
    return admission


@pytest.mark.parametrize(
    ("exempt_change", "refused_change"),
    [
        (events.PauseChanged(False), events.PauseChanged(False)),
        (events.TokenRevoked(TOKEN_SHA256), events.TokenIssued(TOKEN_SHA256, "auditor")),
        (events.MemberRemoved("birch"), events.MemberAdmitted("birch")),
        (events.NodeEnrolled("birch", "node", ()), events.NodeEnrolled("birch", "node", ())),
        (events.ProfileEdited("birch", 1, ()), events.ProfileEdited("birch", 2, ())),
        (events.ProfileEdited("alder", 2, (DenyAll(),)), events.ProfileEdited("alder", 3, (DenyAll(),))),
    ],
)
def test_full_log_admits_each_protective_change_once(full_admission, exempt_change, refused_change):
    full_admission.admit_change(exempt_change)
    with pytest.raises(RateLimitError, match="pending_event_count"):
        full_admission.admit_change(refused_change)


def test_full_log_admits_one_resumption_after_convergence():
    control = MemoryLedger().control
    policy = replace(control.policy, pause_on_convergence=True)
    control = replace(control, policy=policy, sequence=control.sequence + MAX_PENDING_EVENTS)
    pending_events = [events.Event(1, events.SampleLimitChanged("alder", None))] * MAX_PENDING_EVENTS
    admission = ChangeAdmission(control, pending_events)
    with pytest.raises(RateLimitError, match="guildhall training resume"):
        admission.admit_change(events.MemberAdmitted("elm"))
    admission.admit_change(events.PauseChanged(False))
    with pytest.raises(RateLimitError):
        admission.admit_change(events.PauseChanged(False))


def test_full_log_admits_an_operator_token_only_as_a_recovery(full_admission):
    full_admission.admit_change(create_token_change("lost", "operator"), is_recovery=True)
    full_admission.admit_change(create_token_change("recovered", "operator"), is_recovery=True)
    with pytest.raises(RateLimitError, match="pending_event_count"):
        full_admission.admit_change(create_token_change("additional", "operator"))


def test_full_log_admits_a_rule_beside_deny_all(full_admission):
    full_admission.admit_change(events.ProfileEdited("alder", 2, (DenyAll(),)))
    full_admission.admit_change(events.ProfileEdited("alder", 3, (DenyAll(), ExcludeTask("task"))))
    with pytest.raises(RateLimitError):
        full_admission.admit_change(events.ProfileEdited("alder", 4, (DenyAll(),)))


def test_full_log_of_a_backup_admits_one_reconciliation(full_admission):
    full_admission.admit_change(events.LedgerRestored(), is_recovery=True)
    full_admission.admit_change(events.TreasuryReconciled())
    with pytest.raises(RateLimitError):
        full_admission.admit_change(events.TreasuryReconciled())


def test_each_resumption_admits_a_bounded_number_of_further_changes(full_admission):
    def count_admissions(create_change):
        for count in range(2 * RESERVE_EVENTS):
            try:
                full_admission.admit_change(create_change(count))
            except RateLimitError:
                return count
        return None

    for version in (2, 3):
        assert full_admission.needs_resumption
        full_admission.admit_change(events.PauseChanged(False))
        assert not full_admission.needs_resumption
        counts = [
            count_admissions(
                lambda count, version=version: events.ProfileEdited("alder", version + count, ())
            ),
            count_admissions(lambda count: events.NodeEnrolled("birch", "new", (str(count),))),
            count_admissions(lambda count: events.PauseChanged(True)),
        ]
        assert (counts[:2], sum(counts)) == ([1, RESERVE_EVENTS_PER_MEMBER], RESERVE_EVENTS)


def test_profile_edits_of_one_member_do_not_fill_the_log():
    admission = ChangeAdmission(MemoryLedger().control, [])
    for version in range(1, MAX_PENDING_EVENTS_PER_MEMBER + 1):
        admission.admit_change(events.ProfileEdited("alder", version, ()))
    with pytest.raises(RateLimitError):
        admission.admit_change(events.ProfileEdited("alder", MAX_PENDING_EVENTS_PER_MEMBER + 1, ()))
    with pytest.raises(RateLimitError):
        admission.admit_change(events.TokenIssued(TOKEN_SHA256, "member", "alder"))
    admission.admit_change(events.MemberAdmitted("elm"))
    admission.admit_change(events.ProfileEdited("birch", 1, ()))
    admission.admit_change(events.ProfileEdited("birch", 2, ()))


def test_profile_with_too_many_probe_samples_is_refused():
    admission = ChangeAdmission(MemoryLedger().control, [])
    rules = tuple(MaxSkillGain(f"large-{index}") for index in range(3))
    for rule in rules:
        admission.admit_change(events.SkillRegistered(rule.skill, "1" * 64, 4096, "alder"))
    admission.admit_change(events.ProfileEdited("alder", 1, rules[:2] * 2))
    with pytest.raises(InvalidInputError, match="sample_count=12288"):
        admission.admit_change(events.ProfileEdited("alder", 2, rules))
