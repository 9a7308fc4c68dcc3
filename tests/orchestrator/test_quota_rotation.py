"""Quotas rotate among members of one size, except in a step that this would harm."""

import numpy as np

from guildhall.accounting.control import events
from guildhall.accounting.manifest import TrainingPolicy
from tests.orchestrator.test_plans import build_plans, create_membership


def create_verified_membership(disclosures, **policy):
    limits = (events.SampleLimitChanged(f"member-{index}", 10**6) for index in range(len(disclosures)))
    return create_membership(disclosures, events.PolicyChanged(TrainingPolicy(**policy)), *limits)


def test_members_of_one_size_supply_equally_many_samples():
    plans = build_plans(create_verified_membership(["protected"] * 40), range(64))
    assert np.ptp(np.mean([plan.quotas for plan in plans], axis=0)) < 0.1


def test_rotation_gives_members_with_and_without_periods_equally_many_samples():
    membership = create_verified_membership(["members"] * 16, target_batch_size=40, max_period_share=1)
    membership.pool.durations.estimate_distances = lambda _: np.where(np.arange(16) < 10, 0.001, 0.9)
    plans = build_plans(membership, range(1024, 1536))
    assert any(plans[0].period_exponents)
    assert max(sum(plan.quotas) for plan in plans) <= 1.75 * 40
    assert np.ptp(np.mean([plan.quotas for plan in plans], axis=0)) < 0.1
