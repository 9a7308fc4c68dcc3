"""Chooses the members' periods, so that waiting costs the others a bounded share of their time. No I/O.

accounting.schedule says what follows from a period. Arrays have one element per enrolled member.
"""

import numpy as np

from guildhall.accounting.manifest import MAX_PERIOD
from guildhall.orchestrator.durations import HIDDEN_SHARE, Floats, Integers

# Waiting for a member may lengthen the average step by this fraction.
MAX_WAIT_SHARE = 0.12
# A member with a shorter round trip is in every step, however short the steps are.
MIN_DISTANT_SECONDS = 0.06
# In every step, the members of period 1 supply at least this fraction of their quota beyond one sample.
MIN_NEARBY_SHARE = 0.25
# If the periods do not fit into one batch, the share of waiting grows by this factor until they do.
WAIT_SHARE_GROWTH = 1.25


def _compute_periods(wait_seconds: Floats, step_seconds: float, share: float) -> Integers:
    """Return the smallest powers of two N such that one wait in N steps takes at most share of their time."""
    ratios = np.clip(wait_seconds / (share * step_seconds), 1, MAX_PERIOD)
    return np.left_shift(1, np.ceil(np.log2(ratios)).astype(np.int64))


def choose_periods(
    step: int,
    quotas: Integers,
    previous_periods: Integers,
    round_trip_seconds: Floats,
    step_seconds: float,
    max_period: Integers | int,
) -> Integers:
    """Return the periods in step. A member whose round trip is NaN keeps its period if that still fits.

    A period changes only at a multiple of both values, so each step's quota is supplied exactly once.
    """
    is_due = step % previous_periods == 0
    limits = np.left_shift(1, np.log2(max_period).astype(np.int64))
    waits = np.where(
        round_trip_seconds >= MIN_DISTANT_SECONDS, round_trip_seconds - HIDDEN_SHARE * step_seconds, 0.0
    )
    waits = np.where(
        np.isnan(round_trip_seconds), MAX_WAIT_SHARE * step_seconds * (previous_periods - 0.5), waits
    )
    waits *= quotas > 0
    share = MAX_WAIT_SHARE
    # This tests the periods that the members will reach, so that none grows in vain.
    while not _fits_into_batch(
        quotas, targets := _compute_periods(waits, step_seconds, share).clip(max=limits)
    ):
        share *= WAIT_SHARE_GROWTH
    # Every step waits this long anyway, so a member that is hardly slower gains the others nothing.
    longest_wait = waits.max(initial=0.0, where=targets == 1)
    targets[waits < WAIT_SHARE_GROWTH * longest_wait] = 1
    # step & -step is the largest power of two that divides step.
    return np.asarray(
        np.where(is_due, targets.clip(max=step & -step or MAX_PERIOD), previous_periods), np.int64
    )


def _fits_into_batch(quotas: Integers, periods: Integers) -> bool:
    """Return whether the members of period 1 can make room in a step in which all others are due."""
    spare_count = int((quotas[(periods == 1) & (quotas > 0)] - 1).sum())
    return int((quotas * (periods - 1)).sum()) <= (1 - MIN_NEARBY_SHARE) * spare_count
