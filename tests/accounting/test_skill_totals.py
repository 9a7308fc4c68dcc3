import pytest

from guildhall.accounting.control.events import MemberAdmitted, MemberRemoved, ProfileEdited, SkillRegistered
from guildhall.accounting.entries import Status, create_entries
from guildhall.accounting.profiles import ExcludeTask, MaxSkillGain, MaxTotalSkillGain, MaxUpdateNorm
from guildhall.accounting.steps.skill_totals import MIN_TOTAL, advance_skill_totals, verify_skill_gains
from guildhall.errors import IntegrityError, InvalidInputError
from tests.accounting.test_control import apply_changes
from tests.support.replica_chain import Chain

MEMBER_ID = "member-0"
SKILLS = ("first", "second", "third", "fourth", "fifth")
# The limits are 100 and 0 units.
FIRST_RULE = MaxTotalSkillGain("first", 1e-7)
SECOND_RULE = MaxTotalSkillGain("second")
PROJECTED_RULE = MaxSkillGain("first", is_projected=True)


class TotalsLedger:
    """The totals of a cooperative with one member."""

    def __init__(self, *rules):
        registrations = [SkillRegistered(name, "1" * 64, 64) for name in SKILLS]
        self.control = apply_changes(Chain(member_count=1).control, registrations)
        self.totals = {}
        self.edit_profile(*rules)

    def edit_profile(self, *rules):
        version = self.control.members[MEMBER_ID].profile.version + 1
        self.control = apply_changes(self.control, [ProfileEdited(MEMBER_ID, version, rules)])

    def append_step(self, *gains, status=Status.APPLIED):
        """Return the member's totals after the step."""
        entries = create_entries(len(self.control.list_enrolled_members()))
        entries["status"] = status
        entries["skill_gains"][:, : len(gains)] = gains
        verify_skill_gains(0, self.totals, self.control, entries)
        self.totals = advance_skill_totals(self.totals, self.control, entries)
        return self.totals.get(0, {})


def test_limit_holds_to_the_unit():
    ledger = TotalsLedger(FIRST_RULE, SECOND_RULE)
    ledger.append_step(60, -5)
    for gains in (41, 5), (40, 6):
        with pytest.raises(IntegrityError, match="allowed_gain"):
            ledger.append_step(*gains)
    assert ledger.append_step(40, 5) == {"first": 100}


def test_losses_are_banked_only_up_to_a_bound():
    ledger = TotalsLedger(SECOND_RULE)
    assert ledger.append_step(-(1 << 63)) == ledger.append_step(-1) == {"second": MIN_TOTAL}
    with pytest.raises(IntegrityError):
        ledger.append_step(1 - MIN_TOTAL)


def test_held_out_total_has_no_limit_and_no_bank_and_is_apart_from_the_skills_own():
    ledger = TotalsLedger(PROJECTED_RULE, FIRST_RULE)
    assert ledger.append_step(10**9, 7) == {"first/held-out": 10**9, "first": 7}
    assert ledger.append_step(-3 * 10**9, 0)["first/held-out"] == -2 * 10**9
    assert [ledger.append_step(2**63 - 1) for _ in range(2)][1]["first/held-out"] == 2**63 - 1


def test_projection_needs_rows_to_hold_out():
    ledger = TotalsLedger()
    ledger.control = apply_changes(ledger.control, [SkillRegistered("small", "2" * 64, 15)])
    with pytest.raises(InvalidInputError, match="sample_count=15; a projected rule needs at least 16"):
        ledger.edit_profile(MaxSkillGain("small", is_projected=True))


def test_total_follows_its_skill_through_unrelated_edits_and_reordering():
    ledger = TotalsLedger(FIRST_RULE)
    ledger.append_step(60)
    ledger.edit_profile(MaxUpdateNorm(1.0), SECOND_RULE, FIRST_RULE)
    assert ledger.append_step(-1, 2) == {"first": 62, "second": -1}


def test_lowered_limit_keeps_the_total_and_allows_no_further_gain():
    ledger = TotalsLedger(FIRST_RULE)
    ledger.append_step(60)
    ledger.edit_profile(MaxTotalSkillGain("first"))
    assert ledger.append_step(-10) == {"first": 50}
    with pytest.raises(IntegrityError):
        ledger.append_step(1)


def test_total_restarts_only_after_a_step_without_the_rule():
    ledger = TotalsLedger(FIRST_RULE)
    ledger.append_step(60)
    ledger.edit_profile()
    ledger.edit_profile(FIRST_RULE)
    assert ledger.append_step(1) == {"first": 61}
    ledger.edit_profile()
    ledger.append_step(status=Status.SKIPPED)
    ledger.edit_profile(FIRST_RULE)
    assert ledger.append_step(1) == {"first": 1}


def test_total_survives_leaving_and_rejoining():
    ledger = TotalsLedger(FIRST_RULE)
    ledger.append_step(60)
    for change in MemberRemoved(MEMBER_ID), MemberAdmitted(MEMBER_ID):
        ledger.control = apply_changes(ledger.control, [change])
        assert ledger.append_step() == {"first": 60}


def test_step_leaves_the_totals_of_its_parent_unchanged():
    ledger = TotalsLedger(FIRST_RULE)
    ledger.append_step(60)
    parent_totals = ledger.totals
    ledger.append_step(1)
    assert parent_totals == {0: {"first": 60}}


@pytest.mark.parametrize(("gains", "status"), [((-1,), Status.VETOED), ((0, -1), Status.APPLIED)])
def test_gain_needs_an_applied_entry_and_a_rule(gains, status):
    with pytest.raises(IntegrityError, match="skill_gains"):
        TotalsLedger(FIRST_RULE).append_step(*gains, status=status)


@pytest.mark.parametrize(
    ("rules", "expected_message"),
    [
        ((FIRST_RULE, MaxTotalSkillGain("first")), "each with a different skill"),
        (tuple(map(MaxTotalSkillGain, SKILLS)), "at most 4 rules"),
        ((PROJECTED_RULE, MaxSkillGain("first", 1, True)), "expected different skills"),
        ((PROJECTED_RULE, *map(MaxTotalSkillGain, SKILLS[:4])), "at most 4 projected and"),
        ((MaxTotalSkillGain("unknown"),), "is not registered"),
        ((ExcludeTask("Task"),), r"task='Task' does not exist; the tasks are \['task'\]"),
    ],
)
def test_invalid_rules_are_refused(rules, expected_message):
    with pytest.raises(InvalidInputError, match=expected_message):
        TotalsLedger(*rules)
