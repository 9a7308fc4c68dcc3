import pytest
from guildhall.accounting.profile_cost import compute_contribution_period, is_throttled

from guildhall.accounting.events import PolicyChanged, ProfileEdited, SkillRegistered
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import MaxSkillGain, MaxUpdateNorm
from tests.accounting.test_control import apply_changes
from tests.support.replica_chain import Chain


def create_control(probe_sample_count):
    return apply_changes(Chain().control, [SkillRegistered("skill", "1" * 64, probe_sample_count)])


@pytest.mark.parametrize(
    ("rule_count", "probe_sample_count", "expected_period"),
    [(0, 4096, 1), (2, 256, 1), (8, 64, 1), (9, 64, 2), (32, 1, 16), (1, 4096, 64), (32, 256, 256)],
)
def test_period_grows_with_the_probe_samples_of_all_rules(rule_count, probe_sample_count, expected_period):
    rules = [MaxUpdateNorm(1.0), *[MaxSkillGain("skill")] * rule_count]
    assert compute_contribution_period(create_control(probe_sample_count), rules) == expected_period


def test_operator_can_raise_the_budget():
    control = apply_changes(create_control(4096), [PolicyChanged(TrainingPolicy(probe_sample_budget=4096))])
    assert compute_contribution_period(control, [MaxSkillGain("skill")]) == 1


def test_members_with_equal_periods_contribute_in_different_steps():
    control = create_control(1400)
    edits = [
        ProfileEdited(member_id, member.profile.version + 1, (MaxSkillGain("skill"),))
        for member_id, member in control.members.items()
    ]
    control = apply_changes(control, edits)
    steps = [
        [step for step in range(16) if not is_throttled(control, member, step)]
        for member in control.list_enrolled_members()[:3]
    ]
    assert steps == [[0, 8], [7, 15], [6, 14]]
