"""The expected digests were computed with release 0.4.0."""

import hashlib

import numpy as np
import pytest

from guildhall.accounting.audit.legacy_discounts import LegacyDiscounts
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.control.quotas import Allocation
from guildhall.accounting.entries import Reason, Status, create_entries

MEMBER_COUNT = 12
DIGESTS = {3: "3fd3d88b72902588", 4: "7cdbff7f44609f87"}
RELEASED_RULES = PayRules(min_agreement_percent=60)


def generate_steps(step_count=400):
    """Yield allocations and entries with every kind of visit and of evidence, and with a late member."""
    random = np.random.RandomState(0)
    for step in range(step_count):
        indexes = np.arange(MEMBER_COUNT - (step < 50))
        entries = create_entries(len(indexes))
        is_applied = random.random_sample(len(indexes)) < 0.8
        counts = random.randint(2, 33, len(indexes)) * is_applied
        entries["member_index"], entries["sample_count"] = indexes, counts
        entries["status"] = np.where(is_applied, Status.APPLIED, Status.SKIPPED)
        entries["reason"] = np.where(is_applied, Reason.NONE, Reason.SMALL_GROUP)
        entries["discount"] = indexes % 2
        entries["is_protected"] = (indexes % 3 == 0) & is_applied
        norms = random.randint(1, 1000, len(indexes)) * counts / 2**20
        entries["trunk_norm"] = norms * (indexes % 3 == 1)
        entries["update_norm"] = norms * np.where(indexes < 3, 8, 2)
        entries["compared_count"] = counts * (indexes != 3)
        entries["agreement_count"] = entries["compared_count"] * np.where(indexes % 4 == 0, 2, 3) // 3
        entries["expected_agreement"] = 14 * entries["compared_count"]
        entries["recency"] = (
            entries["compared_count"] * random.randint(100, size=len(indexes)) * (indexes > 8)
        )
        yield Allocation(indexes, {}, 300 * (indexes == 5)), entries


@pytest.mark.parametrize("format_version", DIGESTS)
def test_discounts_equal_those_of_the_releases(format_version):
    replay, digest = LegacyDiscounts(), hashlib.sha256()
    for allocation, entries in generate_steps():
        for values in replay.replay_step(RELEASED_RULES, allocation, entries, format_version).values():
            digest.update(values.tobytes())
    assert digest.hexdigest()[:16] == DIGESTS[format_version]
