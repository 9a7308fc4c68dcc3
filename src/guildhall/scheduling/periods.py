"""Chooses the members' periods, so that waiting costs the others a bounded share of their time.

Periods are powers of two, and a member is due in the multiples of its period, so distant members share their
waits. accounting.schedule says what follows from a period. Arrays have one element per enrolled member.
"""

import numpy as np

from guildhall.accounting.manifest import MAX_PERIOD
from guildhall.scheduling.durations import HIDDEN_SHARE, Floats, Integers

# Waiting for all distant members together may lengthen the average step by this fraction.
WAIT_BUDGET = 1 / 16
# A member with a shorter round trip is in every step, however short the steps are.
MIN_DISTANT_SECONDS = 0.06
# In every step, the members of period 1 supply at least this fraction of their quota beyond one sample.
MIN_NEARBY_SHARE = 0.25
# The factor between two consecutive candidates for the wait per step that one member may cause.
WAIT_GROWTH = 1.25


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
    is_unknown, budget = np.isnan(round_trip_seconds), WAIT_BUDGET * step_seconds
    limits = np.where(is_unknown, np.minimum(max_periods, previous_periods), max_periods)
    limits = np.left_shift(1, np.log2(limits).astype(np.int64))
    is_distant = round_trip_seconds >= MIN_DISTANT_SECONDS
    waits = np.where(is_distant, round_trip_seconds - HIDDEN_SHARE * step_seconds, 0.0) * (quotas > 0)
    allowance = budget
    while _compute_mean_wait(waits, _compute_periods(waits, allowance)) > budget:
        allowance /= WAIT_GROWTH
    waits = np.where(is_unknown, budget * (previous_periods - 0.5) * (quotas > 0), waits)
    # This tests the periods that the members will reach, so that none grows in vain.
    while not _fits_into_batch(quotas, targets := _compute_periods(waits, allowance).clip(max=limits)):
        allowance *= WAIT_GROWTH
    # Every step waits this long anyway, so a member that is hardly slower gains the others nothing.
    targets[waits < WAIT_GROWTH * waits.max(initial=0.0, where=(targets == 1) & ~is_unknown)] = 1
    # step & -step is the largest power of two that divides step.
    periods = targets.clip(max=step & -step or MAX_PERIOD)
    return np.asarray(np.where(step % previous_periods == 0, periods, previous_periods), np.int64)


def _compute_periods(wait_seconds: Floats, allowance_seconds: float) -> Integers:
    """Return the smallest powers of two N such that one wait in N steps is at most allowance_seconds each."""
    return np.left_shift(
        1, np.ceil(np.log2(np.maximum(wait_seconds / allowance_seconds, 1))).astype(np.int64)
    )


def _compute_mean_wait(wait_seconds: Floats, periods: Integers) -> float:
    """A step waits for its slowest due member. A longer wait must have no shorter period."""
    order = np.argsort(wait_seconds)
    return float((np.diff(wait_seconds[order].clip(0), prepend=0) / periods[order]).sum())


def _fits_into_batch(quotas: Integers, periods: Integers) -> bool:
    """Return whether the members of period 1 can make room in a step in which all others are due."""
    spare_count = int((quotas[(periods == 1) & (quotas > 0)] - 1).sum())
    return int((quotas * (periods - 1)).sum()) <= (1 - MIN_NEARBY_SHARE) * spare_count
