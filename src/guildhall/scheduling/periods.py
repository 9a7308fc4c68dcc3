"""Chooses the members' periods, so that waiting costs the others a bounded share of their time.

Periods are powers of two, and a member is due in the multiples of its period, so distant members share their
waits. accounting.steps.schedule says what follows from a period. Arrays have one element per enrolled member.

Let w[j] be the longest wait of a member whose period is at most 2**j. One step in 2**(j + 1) waits for w[j],
and the members beyond it add 2**j times their quota to the fullest step. So for a given price of a sample in
seconds, each w[j] can be optimized by itself, and a bisection finds the price.
"""

import numpy as np

from guildhall.accounting.manifest import MAX_PERIOD
from guildhall.scheduling.durations import HIDDEN_SHARE, MIN_DISTANT_SECONDS, Floats, Integers

# Waiting for all distant members together may lengthen the average step by this fraction.
WAIT_BUDGET = 1 / 16
# The periods add at most this fraction of the other members' quotas, beyond one sample each, to a step.
MAX_ADDED_SHARE = 0.75
# If the bounds on the periods cause a wait beyond the budget, this multiple of that wait is enough.
FORCED_WAIT_FACTOR = 1.25
# The base 2 logarithms of the lowest and the highest price.
LOG_PRICE_RANGE = (-48.0, 8.0)
BISECTION_COUNT = 12


def choose_periods(
    step: int,
    quotas: Integers,
    previous_periods: Integers,
    round_trip_seconds: Floats,
    step_seconds: float,
    max_periods: Integers | int,
) -> Integers:
    """Return the shortest periods that meet WAIT_BUDGET, or else the longest that fit into the batch.

    A member whose round trip is NaN keeps its period if that still fits. A period changes only at a multiple
    of both values, so each step's quota is supplied exactly once.
    """
    limits = np.left_shift(1, np.log2(max_periods * np.ones_like(quotas)).astype(np.int64))
    targets = np.where(np.isnan(round_trip_seconds) & (quotas > 0), np.minimum(limits, previous_periods), 1)
    while not _fits_into_batch(quotas, targets):
        targets = (targets // 2).clip(1)
    waits = round_trip_seconds - HIDDEN_SHARE * step_seconds
    rows = np.flatnonzero((round_trip_seconds >= MIN_DISTANT_SECONDS) & (waits > 0) & (quotas > 0))
    if len(rows):
        rows = rows[np.argsort(-waits[rows])]
        targets = _extend_periods(
            targets, quotas, rows, waits[rows], limits[rows], WAIT_BUDGET * step_seconds
        )
    # step & -step is the largest power of two that divides step.
    periods = targets.clip(max=step & -step or MAX_PERIOD)
    return np.asarray(np.where(step % previous_periods == 0, periods, previous_periods), np.int64)


def _extend_periods(
    periods: Integers, quotas: Integers, rows: Integers, waits: Floats, limits: Integers, budget: float
) -> Integers:
    """Return periods with those of the distant members in rows, whose waits are in descending order."""
    lengths = 1 << np.arange(int(limits.max()).bit_length())[:, np.newaxis]
    # Element [j, k] concerns the choice that the first k members have a period above 2**j.
    is_allowed = np.pad(np.minimum.accumulate(limits) > lengths, ((0, 0), (1, 0)), constant_values=True)
    frequencies = 1 / np.minimum(2 * lengths, lengths[-1])
    mean_waits = np.where(is_allowed, frequencies * np.append(waits, 0), np.inf)
    added_counts = lengths * np.append(0, np.cumsum(quotas[rows]))
    budget = max(budget, FORCED_WAIT_FACTOR * mean_waits.min(axis=1).sum())
    (low, high), has_met_budget = LOG_PRICE_RANGE, False
    for _ in range(BISECTION_COUNT):
        middle = (low + high) / 2
        counts = (mean_waits + 2**middle * added_counts).argmin(axis=1)[:, np.newaxis]
        candidate = np.copy(periods)
        candidate[rows] = 1 << (np.arange(len(rows)) < counts).sum(axis=0)
        if not _fits_into_batch(quotas, candidate):
            low = middle
        elif np.take_along_axis(mean_waits, counts, axis=1).sum() <= budget:
            periods, low, has_met_budget = candidate, middle, True
        else:
            periods, high = periods if has_met_budget else candidate, middle
    return periods


def _fits_into_batch(quotas: Integers, periods: Integers) -> bool:
    """Return whether a step in which all members are due exceeds the batch by at most MAX_ADDED_SHARE."""
    spare_count = int((quotas[(periods == 1) & (quotas > 0)] - 1).sum())
    return int((quotas * (periods - 1)).sum()) <= MAX_ADDED_SHARE * spare_count
