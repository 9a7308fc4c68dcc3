"""How much of the pay depends on which samples the validation pool contains."""

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from guildhall.accounting.entries import Status, decode_entries
from guildhall.accounting.records import StepRecord
from guildhall.accounting.steps.validation_draw import HALF_DIFFERENCE_DTYPE

Floats = NDArray[np.float64]

# Interleaved groups of steps share the pool and differ in their draws.
STEP_GROUP_COUNT = 32


class PoolSensitivity(Struct, frozen=True):
    step_count: int
    # The share of revenue that the two halves of the pool would allocate differently.
    payout_distance: float
    # Its expected value for an unlimited pool, which is due to the steps' draws and averages out.
    noise_distance: float


class HalfTotals:
    """Sums the members' scores and half differences over the steps that drew their samples."""

    def __init__(self, member_count: int) -> None:
        self.step_count = 0
        self._scores = np.zeros(member_count)
        self._differences = np.zeros((STEP_GROUP_COUNT, member_count))

    def add_record(self, record: StepRecord) -> None:
        if not record.half_differences:
            return
        entries = decode_entries(record.entries)
        is_applied = entries["status"] == Status.APPLIED
        member_indexes = entries["member_index"][is_applied]
        self._scores[member_indexes] += entries["score"][is_applied]
        differences = np.frombuffer(record.half_differences, HALF_DIFFERENCE_DTYPE)
        self._differences[self.step_count % STEP_GROUP_COUNT, member_indexes] += differences
        self.step_count += 1

    def compute_sensitivity(self) -> PoolSensitivity:
        """Requires a step_count of at least 2."""
        difference = self._differences.sum(axis=0)
        distance = compute_payout_distance(self._scores + difference / 2, self._scores - difference / 2)
        return PoolSensitivity(self.step_count, distance, distance * self._estimate_noise_ratio())

    def _estimate_noise_ratio(self) -> float:
        """Return the standard error of the total difference, relative to its norm."""
        is_paid = self._scores > 0
        differences = self._differences[: self.step_count, is_paid]
        # A difference that is proportional to the scores changes no share.
        differences -= np.outer(differences.sum(axis=1), _compute_shares(self._scores[is_paid]))
        variance = len(differences) * differences.var(axis=0, ddof=1).sum()
        norm = np.linalg.norm(differences.sum(axis=0))
        return float(np.sqrt(variance) / norm) if norm else 0.0


def compute_payout_distance(first_totals: Floats, second_totals: Floats) -> float:
    """Return the share of revenue that two vectors of net scores allocate differently."""
    first, second = _compute_shares(first_totals), _compute_shares(second_totals)
    unallocated_difference = abs(first.sum() - second.sum())
    return float(np.abs(first - second).sum() + unallocated_difference) / 2


def _compute_shares(totals: Floats) -> Floats:
    settlement_weights = totals.clip(min=0)
    return np.asarray(settlement_weights / (settlement_weights.sum() or 1))
