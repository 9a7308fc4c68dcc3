import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.control.events import PolicyChanged, ProfileEdited, SkillRegistered
from guildhall.accounting.entries import Reason
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import DenyAll, MaxSkillGain, MaxUpdateNorm
from guildhall.accounting.steps import earlier_schedule
from guildhall.accounting.steps.schedule import (
    compute_max_periods,
    compute_profile_interval,
    compute_step_quotas,
    find_reason_without_visit,
)
from tests.accounting.test_control import apply_changes
from tests.support.replica_chain import Chain


def create_control(probe_sample_count):
    return apply_changes(Chain().control, [SkillRegistered("skill", "1" * 64, probe_sample_count)])


@pytest.mark.parametrize(
    ("rule_count", "probe_sample_count", "expected_interval"),
    [(0, 4096, 1), (2, 256, 1), (8, 64, 1), (9, 64, 2), (32, 1, 16), (1, 4096, 64), (32, 256, 256)],
)
def test_interval_grows_with_the_probe_samples_of_all_rules(
    rule_count, probe_sample_count, expected_interval
):
    rules = [MaxUpdateNorm(1.0), *[MaxSkillGain("skill")] * rule_count]
    assert compute_profile_interval(create_control(probe_sample_count), rules) == expected_interval


@pytest.mark.parametrize(("sample_count", "expected_interval"), [(256, 1), (257, 2), (512, 4)])
def test_samples_with_their_own_labels_count_twice(sample_count, expected_interval):
    skill = SkillRegistered("skill", "1" * 64, sample_count, labels=("high", "low"))
    control = apply_changes(Chain().control, [skill])
    assert compute_profile_interval(control, [MaxSkillGain("skill")]) == expected_interval


def test_operator_can_raise_the_budget():
    control = apply_changes(create_control(4096), [PolicyChanged(TrainingPolicy(probe_sample_budget=4096))])
    assert compute_profile_interval(control, [MaxSkillGain("skill")]) == 1


def test_members_with_equal_intervals_contribute_in_the_same_steps():
    control = create_control(1400)
    edits = [
        ProfileEdited(member_id, member.profile.version + 1, (MaxSkillGain("skill"),))
        for member_id, member in control.members.items()
    ]
    control = apply_changes(control, edits)
    steps = [
        [step for step in range(16) if not find_reason_without_visit(control, member, step)]
        for member in control.list_enrolled_members()[:3]
    ]
    assert steps == [[0, 8]] * 3


def set_rules(control, rules):
    member = control.list_enrolled_members()[1]
    return replace(member, profile=replace(member.profile, rules=rules))


def test_distant_member_with_an_expensive_profile_contributes_in_some_due_steps():
    control = create_control(700)
    member = set_rules(control, (MaxSkillGain("skill"),))

    reasons = [find_reason_without_visit(control, member, step, period=2) for step in range(4)]

    assert reasons == [Reason.NONE, Reason.NOT_DUE, Reason.PROFILE_COST, Reason.NOT_DUE]


def test_deny_all_precedes_the_schedule():
    control = create_control(64)
    assert (
        find_reason_without_visit(control, set_rules(control, (DenyAll(),)), 1, period=2) == Reason.DENY_ALL
    )


def test_earlier_batch_is_constant_and_every_member_supplies_its_quota_on_average():
    generator = np.random.default_rng(0)
    quotas = generator.integers(1, 33, 200)
    quotas[0] = 0
    periods = generator.choice([1, 2, 4, 8], 200, p=[0.88, 0.06, 0.04, 0.02])

    step_quotas = np.array(
        [earlier_schedule.compute_step_quotas(quotas, periods, step) for step in range(4096)]
    )

    assert set(step_quotas.sum(axis=1)) == {quotas.sum()}
    assert step_quotas[:, (periods == 1) & (quotas > 0)].min() == 1
    assert np.abs(step_quotas.mean(axis=0) - quotas).max() < 0.03


def test_without_periods_each_step_has_the_quotas_themselves():
    quotas = np.array([0, 1, 2, 17, 32])
    assert all((compute_step_quotas(quotas, np.ones(5, int), step) == quotas).all() for step in range(50))


def test_period_is_bounded_by_the_size_of_its_visit():
    assert compute_max_periods(TrainingPolicy(), np.array([10, 50, 4036])).tolist() == [128, 28, 1]
