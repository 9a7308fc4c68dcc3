"""The sums over steps from which the smoothed rule settles a month. A step's scores count with its weight.

journal/continuous-settlement.md and journal/settlement-rule-4.md define them.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.entries import Entries, Reason, Status
from guildhall.errors import IntegrityError
from guildhall.formats.entries import (
    DISCOUNT_SCALE,
    compute_sample_discounts,
    count_used_samples,
    get_periods,
)

FULL_STEP_WEIGHT = 1000
MEDIAN_NORM_RATIO = 1000
# This bounds the effect of one step on a member's mean.
MAX_NORM_RATIO = 5 * MEDIAN_NORM_RATIO
# An entry with one of these stands for no visit that its member could have made.
UNSCHEDULED_REASONS = (Reason.NOT_DUE, Reason.PROFILE_COST, Reason.NO_DATA)


class StepScale(NamedTuple):
    # From 0 to FULL_STEP_WEIGHT.
    weight: int
    # In thousandths of a sample.
    average_quota: int


class MemberTotals(NamedTuple):
    """Every term but those of the four counts is multiplied by its step's weight."""

    # The steps with a positive weight in which the member was enrolled.
    step_count: int = 0
    # The average quota of those steps.
    enrollment: int = 0
    # The number of applied entries.
    applied_weight: int = 0
    # Samples, each counted DISCOUNT_SCALE minus its sample discount times.
    applied: int = 0
    vetoed: int = 0
    # The score, less that of as many applied samples at the step's mean rate.
    excess_score: int = 0
    # The same terms without their signs.
    absolute_excess: int = 0
    # The absolute score of as many applied samples at the step's mean absolute rate.
    magnitude: int = 0
    # applied with only the discount for the dataset's size, which is no evidence against its data.
    undiscounted: int = 0
    # applied with the rest of each discount applied twice.
    twice_discounted: int = 0
    # The steps of step_count in which the member had data.
    data_step_count: int = 0
    # In quarters of a step of its period: the visits that were due, and those that completed. A visit
    # that leaves a backlog is a quarter larger, and counts for that much more.
    due_count: int = 0
    visit_count: int = 0
    # applied, times the update's squared norm per sample relative to the step's median.
    relative_norm: int = 0


class CooperativeTotals(NamedTuple):
    weight: int = 0
    # That of a member that was enrolled in every step.
    enrollment: int = 0
    score: int = 0


@dataclass(frozen=True, eq=False)
class WeightedTotals:
    """The sums wrap around, so the difference of two prefixes is exact whenever it fits int64."""

    # The fields of CooperativeTotals.
    cooperative: NDArray[np.int64]
    # One row per field of MemberTotals, and one column per member index.
    members: NDArray[np.int64]

    @classmethod
    def create_empty(cls, member_count: int = 0) -> "WeightedTotals":
        return cls(
            np.zeros(len(CooperativeTotals._fields), np.int64),
            np.zeros((len(MemberTotals._fields), member_count), np.int64),
        )

    def __add__(self, other: "WeightedTotals") -> "WeightedTotals":
        narrow, wide = sorted((self.members, other.members), key=np.size)
        members = wide.copy()
        members[:, : narrow.shape[1]] += narrow
        return WeightedTotals(self.cooperative + other.cooperative, members)

    def __sub__(self, other: "WeightedTotals") -> "WeightedTotals":
        return self + WeightedTotals(-other.cooperative, -other.members)

    def add_step(self, entries: Entries, batch_size: int) -> "WeightedTotals":
        weight, average_quota = measure_step(entries, batch_size)
        if not weight:
            return self
        is_applied = entries["status"] == Status.APPLIED
        counts = count_used_samples(entries) * (DISCOUNT_SCALE - compute_sample_discounts(entries))
        applied, scores = counts * is_applied, weight * entries["score"]
        total_score = int(scores.sum())
        expected_scores = _divide_by_samples(total_score, applied)
        due_periods = get_periods(entries) * ~np.isin(entries["reason"], UNSCHEDULED_REASONS)
        size_factors = DISCOUNT_SCALE - entries["size_discount"].astype(np.int64)
        step = WeightedTotals.create_empty(int(entries["member_index"].max()) + 1)
        step.cooperative[:] = weight, weight * average_quota, total_score
        step.members[:, entries["member_index"]] = (
            np.ones_like(applied),
            np.full_like(applied, weight * average_quota),
            weight * is_applied,
            weight * applied,
            weight * (counts - applied) * (entries["status"] == Status.VETOED),
            scores - expected_scores,
            np.abs(scores - expected_scores),
            _divide_by_samples(int(np.abs(scores).sum()), applied),
            weight * size_factors * is_applied * count_used_samples(entries),
            weight * applied * (DISCOUNT_SCALE - compute_sample_discounts(entries)) // size_factors,
            entries["reason"] != Reason.NO_DATA,
            4 * due_periods,
            (4 + (entries["backlog"] > 0)) * due_periods * (entries["sample_count"] > 0),
            weight * applied * _compute_norm_ratios(entries, is_applied) // MEDIAN_NORM_RATIO,
        )
        return self + step

    def list_relative_norms(self) -> list[int]:
        return self.list_rows()[-1]

    def replace_relative_norms(self, relative_norms: list[int]) -> "WeightedTotals":
        if len(relative_norms) != (member_count := self.members.shape[1]):
            raise IntegrityError(
                f"relative_norms has {len(relative_norms)} elements; expected {member_count=}"
            )
        return self.create_from_rows([*self.list_rows()[:-1], relative_norms])

    def list_rows(self) -> list[list[int]]:
        """Return the stored form."""
        return [self.cooperative.tolist(), *self.members.tolist()]

    @classmethod
    def create_from_rows(cls, rows: list[list[int]]) -> "WeightedTotals":
        return cls(np.array(rows[0], np.int64), np.array(rows[1:], np.int64)) if rows else cls.create_empty()


def measure_step(entries: Entries, batch_size: int) -> StepScale:
    """A step has the full weight if it applied two thirds of batch_size. Below that, the weight is quadratic.

    So the scores of a step that few members shared are weak evidence.
    """
    member_count = int(np.count_nonzero(entries["reason"] != Reason.NO_DATA))
    average_quota = DISCOUNT_SCALE * batch_size // max(1, member_count)
    # Entries of release 0.1.0 add no sample counts to the balances.
    is_counted = (entries["status"] == Status.APPLIED) & (entries["is_migrated"] == 0)
    applied_count = int(count_used_samples(entries)[is_counted].sum())
    weight = -(-FULL_STEP_WEIGHT * (3 * applied_count) ** 2 // (2 * max(1, batch_size)) ** 2)
    return StepScale(min(FULL_STEP_WEIGHT, weight), average_quota)


def _divide_by_samples(total: int, counts: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return total * counts // counts.sum() without an overflow."""
    total_count = max(1, int(counts.sum()))
    quotient, remainder = divmod(total, total_count)
    return counts * quotient + counts * remainder // total_count


def _compute_norm_ratios(entries: Entries, is_applied: NDArray[np.bool_]) -> NDArray[np.int64]:
    """Every operation is elementwise and correctly rounded, so every machine computes the same integers."""
    squares = np.square(entries["update_norm"], dtype=np.float64) / count_used_samples(entries).clip(1)
    ordered = np.sort(squares[is_applied])
    if not (median := ordered[len(ordered) // 2]):
        return np.full(len(entries), MEDIAN_NORM_RATIO)
    return np.asarray(np.minimum(MEDIAN_NORM_RATIO * squares / median, MAX_NORM_RATIO), np.int64)
