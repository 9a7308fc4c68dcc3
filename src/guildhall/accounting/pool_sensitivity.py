"""How much of the pay depends on which samples the validation pool contains."""

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from guildhall.accounting.entries import Status, decode_entries
from guildhall.accounting.records import StepRecord
from guildhall.accounting.validation_draw import HALF_DIFFERENCE_DTYPE

Floats = NDArray[np.float64]


class PoolSensitivity(Struct, frozen=True):
    step_count: int
    # The share of revenue that the two halves of the pool would allocate differently.
    payout_distance: float
    # The estimated part of it that more steps would not average out, and only a larger pool reduces.
    persistent_distance: float


class HalfTotals:
    """Sums the members' scores and half differences over the steps that drew their samples."""

    def __init__(self, member_count: int) -> None:
        self.step_count = 0
        self._scores = np.zeros(member_count)
        # Even and odd steps have independent draws, so their covariance is due to the pool's halves.
        self._differences = np.zeros((2, member_count))

    def add_record(self, record: StepRecord) -> None:
        if not record.half_differences:
            return
        entries = decode_entries(record.entries)
        is_applied = entries["status"] == Status.APPLIED
        member_indexes = entries["member_index"][is_applied]
        self._scores[member_indexes] += entries["score"][is_applied]
        differences = np.frombuffer(record.half_differences, HALF_DIFFERENCE_DTYPE)
        self._differences[self.step_count % 2, member_indexes] += differences
        self.step_count += 1

    def compute_sensitivity(self) -> PoolSensitivity:
        difference = self._differences.sum(axis=0)
        distance = compute_payout_distance(self._scores + difference / 2, self._scores - difference / 2)
        return PoolSensitivity(self.step_count, distance, distance * self._estimate_persistent_fraction())

    def _estimate_persistent_fraction(self) -> float:
        is_paid = self._scores > 0
        differences = self._differences[:, is_paid]
        # A difference that is proportional to the scores changes no share.
        even, odd = differences - np.outer(differences.sum(axis=1), _compute_shares(self._scores[is_paid]))
        covariance = even @ odd
        return float(2 * np.sqrt(covariance) / np.linalg.norm(even + odd)) if covariance > 0 else 0.0


def compute_payout_distance(first_totals: Floats, second_totals: Floats) -> float:
    """Return the share of revenue that two vectors of net scores allocate differently."""
    first, second = _compute_shares(first_totals), _compute_shares(second_totals)
    unallocated_difference = abs(first.sum() - second.sum())
    return float(np.abs(first - second).sum() + unallocated_difference) / 2


def _compute_shares(totals: Floats) -> Floats:
    settlement_weights = totals.clip(min=0)
    return np.asarray(settlement_weights / (settlement_weights.sum() or 1))
