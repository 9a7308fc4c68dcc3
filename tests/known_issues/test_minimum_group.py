"""Members that miss their minimum group because of other members. See docs/privacy.md."""

import pytest

from guildhall.accounting import events
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import ExcludeTask
from tests.orchestrator.test_minimum_group import (
    SESSION_KEY,
    apply_changes,
    build_plans,
    create_expensive_profiles,
    create_membership,
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a visit stays in its block of 256 steps")
def test_group_with_a_profile_interval_above_256_is_visited_together():
    policy = TrainingPolicy(target_batch_size=1 << 17, max_quota=128, probe_sample_budget=64)
    profiles = create_expensive_profiles(range(252, 261), 64 * 32)
    disclosures = ["members"] * 252 + ["protected"] * 9
    membership = create_membership(disclosures, events.PolicyChanged(policy), *profiles)
    assert SESSION_KEY in [plan.session_key for plan in build_plans(membership, range(0, 1024, 256))]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the others alone are below the minimum")
def test_loss_of_the_custodian_skips_only_protected_members():
    membership = create_membership(["protected"] * 32 + ["operator"] * 8, session_keys=())
    assert membership.can_contribute[32:].all()


@pytest.mark.parametrize(
    "exclusion_count",
    [
        0,
        pytest.param(
            1,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the leader assumes that it omits every sample"
            ),
        ),
    ],
)
def test_exclusion_that_leaves_enough_samples_costs_no_step_its_group(exclusion_count):
    policy = TrainingPolicy(target_batch_size=1 << 17, max_quota=768)
    profiles = create_expensive_profiles(range(7, 11))
    membership = create_membership(["protected"] * 11, events.PolicyChanged(policy), *profiles)
    rules = (ExcludeTask(membership.control.manifest.model.tasks[0].name),)
    apply_changes(membership, *[events.ProfileEdited("member-0", 1, rules)] * exclusion_count)
    assert [plan.session_key for plan in build_plans(membership, range(4))] == [SESSION_KEY] * 4
