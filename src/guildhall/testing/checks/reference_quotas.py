"""The quotas, computed independently of accounting.control.quotas. Arrays have one element per member."""

import functools
import heapq
from collections.abc import Sequence
from fractions import Fraction

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.manifest import TrainingPolicy

Integers = NDArray[np.int64]


def compute_quotas(
    sizes: Integers,
    is_verified: NDArray[np.bool_],
    policy: TrainingPolicy,
    has_pay_rules: bool,
    floor_sample_count: int,
    is_language_model: bool = False,
    length_ratios: Sequence[Fraction] = (),
) -> tuple[Integers, list[Integers]]:
    """Return the quotas of step 0, and each group of member indexes within which they rotate.

    length_ratios are the lengths that count toward the members' sizes, relative to the median length.
    """
    if not sizes.any():
        return np.zeros_like(sizes), []
    ranking = np.sort(sizes[sizes > 0])
    member_count, median_size = len(ranking), int(ranking[(len(ranking) - 1) // 2])
    batch_size, max_quota = policy.target_batch_size, policy.max_quota
    if max_quota is None:
        divisor = max(6, member_count) * (3 if is_language_model else 1)
        grown_quota = min(-(-floor_sample_count // divisor), median_size // 4)
        batch_size = min(batch_size, member_count * max(32, grown_quota))
        share = max(policy.min_quota, batch_size // member_count)
        max_quota = max(32, share, min(3 * share, floor_sample_count // 4))
    max_quotas = np.full(len(sizes), max_quota)
    if has_pay_rules:
        equal_share = np.clip(batch_size // member_count, policy.min_quota, max_quota)
        sizes = sizes.copy()
        for index, ratio in enumerate(length_ratios):
            size = int(sizes[index])
            factor = min(ratio, Fraction(median_size, 8 * int(equal_share)))
            sizes[index] = max(size, min(median_size, int(size * factor)))
        size_bounds = 2 * equal_share * sizes // median_size
        max_quotas = np.minimum(size_bounds, np.where(is_verified, max_quota, equal_share))
    quotas = _apportion_samples(
        tuple(sizes.tolist()), tuple(max_quotas.tolist()), policy.min_quota, batch_size
    )
    max_quotas = max_quotas.clip(policy.min_quota)
    distinct_sizes, member_counts = np.unique(sizes, return_counts=True)
    return quotas, [
        np.flatnonzero((sizes == size) & (max_quotas >= quotas[sizes == size].max()))
        for size in distinct_sizes[member_counts > 1]
    ]


def rotate_quotas(quotas: Integers, groups: list[Integers], step: int) -> Integers:
    """Rotate each group by the fractional part of step times the golden ratio, which has 32 bits."""
    fraction = Fraction(step * int(2**32 * (5**0.5 - 1) / 2), 2**32) % 1
    rotated = quotas.copy()
    for indexes in groups:
        positions = (np.arange(len(indexes)) + int(fraction * len(indexes))) % len(indexes)
        rotated[indexes[positions]] = quotas[indexes]
    return rotated


def compute_step_quota_bounds(quotas: Integers, periods: Integers, step: int) -> tuple[Integers, Integers]:
    """Return each member's exact share of step's batch before format version 6, rounded down and up.

    A member with a period supplies the period's samples at its start. Each other member with data supplies
    one sample, and they divide the rest of the batch in proportion to quota - 1.
    """
    fixed_counts = np.where(step % periods == 0, quotas * periods, 0)
    weights = np.where(periods == 1, np.maximum(quotas - 1, 0), 0)
    fixed_counts -= weights
    rest = max(0, int(quotas.sum() - fixed_counts.sum()))
    parts, remainders = np.divmod(weights * rest, max(1, int(weights.sum())))
    return fixed_counts + parts, fixed_counts + parts + (remainders > 0)


@functools.lru_cache(maxsize=1)
def _apportion_samples(
    member_sizes: tuple[int, ...], max_quotas: tuple[int, ...], min_quota: int, batch_size: int
) -> Integers:
    """Apply Webster's method one sample at a time, independently of the planner's bisection."""
    quotas = [min_quota if size else 0 for size in member_sizes]
    heap = sorted((-size / (quotas[index] + 0.5), index) for index, size in enumerate(member_sizes) if size)
    remaining_count = batch_size - sum(quotas)
    while heap and remaining_count > 0:
        _, index = heapq.heappop(heap)
        if quotas[index] < max_quotas[index]:
            quotas[index] += 1
            remaining_count -= 1
            heapq.heappush(heap, (-member_sizes[index] / (quotas[index] + 0.5), index))
    return np.array(quotas, np.int64)
