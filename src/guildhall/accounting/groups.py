"""The minimum group: how much a step must apply so that its sum hides each member's words from the others.

A step is withheld if it is below the minimum and includes a protected update, which is one from a node that
has not consented to disclosure to members. Only those updates have noise, so only they count toward the
minimum. See journal/minimum-group.md and journal/bug-words-in-model-versions.md.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from guildhall.accounting.entries import Entries, Reason, Status
from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.noise_floor import NOISE_LEVEL as NOISE_LEVEL
from guildhall.accounting.noise_floor import get_min_sample_count as get_min_sample_count
from guildhall.formats.entries import DISCOUNT_SCALE

# A member can subtract its own update from the sum, so it counts for at most this fraction of the minimum.
MIN_MEMBER_COUNT = 8
# The columns that only an applied entry has.
_APPLIED_COLUMNS = ("fingerprint", "update_norm", "trunk_norm", "skill_gains")


class GroupCounts(NamedTuple):
    """Sums over the updates that passed their rules. Integers, so that all hosts and the leader agree."""

    sample_count: int = 0
    # Of the protected updates; see count_masking_samples.
    masking_count: int = 0
    protected_update_count: int = 0
    # See compute_noise_weight.
    noise_weight: int = 0

    def is_withheld(self, spec: ModelSpec) -> bool:
        return self.protected_update_count > 0 and self.masking_count < get_min_sample_count(spec)


def add_group_counts(terms: Iterable[GroupCounts]) -> GroupCounts:
    return GroupCounts(*map(sum, zip(*terms, strict=True)))


def describe_minimum_group(spec: ModelSpec) -> str:
    return f"{get_min_sample_count(spec):,} samples from at least {MIN_MEMBER_COUNT} members"


def count_masking_samples(spec: ModelSpec, sample_counts: ArrayLike, discounts: ArrayLike) -> int:
    """Return how many samples these updates count for. Each argument has one element per member.

    An update masks the others by its variance, which a discount lowers quadratically.
    """
    factors = np.square(DISCOUNT_SCALE - np.asarray(discounts, np.int64))
    counts = np.asarray(sample_counts, np.int64) * factors // DISCOUNT_SCALE**2
    return int(np.minimum(counts, get_min_sample_count(spec) // MIN_MEMBER_COUNT).sum())


def compute_noise_weight(sample_counts: ArrayLike, discounts: ArrayLike) -> int:
    """Return the variance of these updates' noise. An undiscounted sample contributes DISCOUNT_SCALE**2."""
    factors = np.square(DISCOUNT_SCALE - np.asarray(discounts, np.int64))
    return int((np.asarray(sample_counts, np.int64) * factors).sum())


def withhold_entries(entries: Entries) -> None:
    """Turn the applied entries, which have no score yet, into skipped ones. Their paths remain."""
    is_applied = entries["status"] == Status.APPLIED
    entries["status"][is_applied] = Status.SKIPPED
    entries["reason"][is_applied] = Reason.SMALL_GROUP
    for name in _APPLIED_COLUMNS:
        entries[name][is_applied] = 0
