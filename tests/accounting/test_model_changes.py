import pytest
from msgspec.structs import replace

from guildhall.accounting import profiles
from guildhall.accounting.control import events
from guildhall.accounting.manifest import Task
from guildhall.accounting.records import decode_record
from guildhall.accounting.steps.verification import verify_entries
from guildhall.errors import ConflictError, IntegrityError, InvalidInputError
from guildhall.ledger.control.admission import normalize_change
from tests.accounting.test_control import apply_changes
from tests.support.replica_chain import Chain

MEMBER_ID = "member-0"
SKILL = events.SkillRegistered("own", "a" * 64, 8, MEMBER_ID)
MANIFEST = Chain().control.manifest
(TASK,) = MANIFEST.model.tasks


def create_change(tasks=(TASK,), **fields):
    change = events.ModelChanged(
        manifest=replace(MANIFEST, model=replace(MANIFEST.model, tasks=tasks)),
        validation_set="b" * 64,
        held_out_set=None,
        probes={"own": "c" * 64},
        keeps_weights=True,
    )
    return replace(change, **fields)


def apply_after_rule(rule, *changes):
    return apply_changes(Chain().control, [SKILL, events.ProfileEdited(MEMBER_ID, 1, (rule,)), *changes])


@pytest.mark.parametrize(
    ("rule", "fields"),
    [
        (profiles.MaxSkillGain("own"), {"probes": {}}),
        (profiles.MaxSkillLoss("own"), {"probes": {}}),
        (profiles.MaxTotalSkillGain("own"), {"probes": {}}),
        (profiles.MaxTotalSkillGain("own"), {"keeps_weights": False}),
        (profiles.ExcludeTask(TASK.name), {"tasks": (TASK, Task("text", kind="masked-token"))}),
        (profiles.ExcludeTask(TASK.name), {"tasks": (TASK, replace(TASK, name="new", is_default=True))}),
        (profiles.ExcludeTask(TASK.name), {"tasks": (TASK, replace(TASK, name="new"))}),
        (profiles.ExcludeTask(TASK.name), {"tasks": (TASK, Task("new", TASK.labels, kind="multi-label"))}),
        (profiles.MaxUpdateNorm(1), {"keeps_weights": False}),
        (profiles.ExcludeTask(TASK.name), {"tasks": (replace(TASK, name="renamed"),)}),
        (profiles.ExcludeTask(TASK.name), {"tasks": (replace(TASK, labels=(TASK.labels[0], "other")),)}),
    ],
)
def test_only_a_rule_that_cannot_be_carried_over_withholds_its_member(rule, fields):
    extension = create_change(
        (Task("new", ("a", "b")), replace(TASK, labels=(*TASK.labels, "new"), is_default=True))
    )
    assert not apply_after_rule(rule, extension).members[MEMBER_ID].withholding_reason
    members = apply_after_rule(rule, create_change(**fields)).members
    assert [name for name, member in members.items() if member.withholding_reason] == [MEMBER_ID]
    assert members[MEMBER_ID].profile.rules == (rule,)


def test_neither_readmission_nor_a_later_change_confirms_a_profile():
    control = apply_after_rule(
        profiles.MaxUpdateNorm(1),
        events.MemberRemoved(MEMBER_ID),
        create_change(keeps_weights=False),
        create_change(),
        events.MemberAdmitted(MEMBER_ID),
    )
    assert control.members[MEMBER_ID].withholding_reason


def test_confirmation_needs_the_owner_to_register_an_outdated_skill_again():
    control = apply_after_rule(profiles.MaxSkillGain("own"), create_change(probes={}))
    confirmation = events.ProfileConfirmed(MEMBER_ID, 1)
    with pytest.raises(InvalidInputError, match="earlier model"):
        apply_changes(control, [confirmation])
    with pytest.raises(InvalidInputError, match="no probe to carry over"):
        apply_changes(control, [create_change()])
    with pytest.raises(ConflictError, match="immutable"):
        apply_changes(control, [replace(SKILL, owner_id=None)])
    assert (
        apply_changes(control, [replace(SKILL, owner_id="member-1")]).skills["own"] == control.skills["own"]
    )
    control = apply_changes(control, [SKILL])
    assert control.members[MEMBER_ID].withholding_reason
    assert not apply_changes(control, [confirmation]).members[MEMBER_ID].withholding_reason
    with pytest.raises(ConflictError, match="immutable"):
        apply_changes(control, [SKILL])


def test_members_with_one_skill_name_keep_their_own_probes():
    rules, other_skill = (profiles.MaxSkillGain("own"),), replace(SKILL, owner_id="member-1", probe="e" * 64)
    edit, change = (
        events.ProfileEdited("member-1", 1, rules),
        create_change(probes={"own@member-1": "f" * 64}),
    )
    with pytest.raises(InvalidInputError, match="not registered"):
        apply_after_rule(rules[0], edit)
    control = apply_changes(apply_after_rule(rules[0], other_skill), [edit])
    assert control.get_probes(MEMBER_ID, rules) == {"own": SKILL.probe}
    assert control.get_probes("member-1", rules) == {"own": other_skill.probe}
    control = apply_changes(control, [normalize_change(change)])
    assert control.get_probes("member-1", rules) == {"own": "f" * 64}
    assert [control.members[each].needs_confirmation for each in (MEMBER_ID, "member-1")] == [True, False]


def test_change_of_the_currency_is_refused():
    with pytest.raises(InvalidInputError, match="currency='EUR'"):
        apply_after_rule(profiles.DenyAll(), create_change(manifest=replace(MANIFEST, currency="EUR")))


def test_step_that_changes_the_model_may_apply_nothing():
    chain = Chain()
    record = decode_record(chain.append_step(create_change(probes={})).record)
    with pytest.raises(IntegrityError, match="only skipped entries"):
        verify_entries(record, chain.entries[-1], chain.control)


@pytest.mark.parametrize(
    ("tasks", "is_withheld"),
    [
        ((TASK,), False),
        ((TASK, Task("lost", ("a", "b"))), True),
        ((replace(TASK, labels=(*TASK.labels, "lost")),), True),
    ],
)
def test_restored_ledger_withholds_members_whose_lost_rules_may_name_a_new_output(tasks, is_withheld):
    review = [
        events.LedgerRestored(),
        events.MemberReinstated(MEMBER_ID),
        events.ProfileConfirmed(MEMBER_ID, 0),
    ]
    control = apply_changes(Chain().control, [*review, create_change(tasks, probes={})])
    assert control.members[MEMBER_ID].needs_confirmation == is_withheld
