"""Means over a fifth of the ordered votes. They replace medians, which one vote can make jump."""

import bisect
import itertools
from collections.abc import Mapping


def compute_band_mean(values: Mapping[str, int], votes: Mapping[str, int], first_tenth: int = 4) -> int:
    """Return the mean value of two tenths of the ordered votes, rounded down, or 0 without votes."""
    total = sum(votes.values())
    band_start, band_end = first_tenth * total, (first_tenth + 2) * total
    value_sum = end = 0
    for member_id in sorted(values, key=values.__getitem__):
        start, end = end, end + 10 * votes[member_id]
        value_sum += values[member_id] * max(0, min(end, band_end) - max(start, band_start))
    return value_sum // (2 * total or 1)


def compute_band_means_of_others(
    values: Mapping[str, int], votes: Mapping[str, int], first_tenth: int
) -> dict[str, int]:
    """Return, by member_id, compute_band_mean of all other members. It is absent if those have no votes."""
    member_ids = sorted(values, key=values.__getitem__)
    starts = list(itertools.accumulate((10 * votes[key] for key in member_ids), initial=0))
    sums = list(itertools.accumulate((10 * votes[key] * values[key] for key in member_ids), initial=0))

    def sum_other_values(position: int, own_index: int) -> int:
        """Return the sum over the others' first position tenths of a vote."""
        is_past_own = position > starts[own_index]
        position += is_past_own * (starts[own_index + 1] - starts[own_index])
        index = min(bisect.bisect_right(starts, position), len(member_ids)) - 1
        total = sums[index] + (position - starts[index]) * values[member_ids[index]]
        return total - is_past_own * (sums[own_index + 1] - sums[own_index])

    means = {}
    for index, member_id in enumerate(member_ids):
        if total := starts[-1] // 10 - votes[member_id]:
            start, end = (sum_other_values(each * total, index) for each in (first_tenth, first_tenth + 2))
            means[member_id] = (end - start) // (2 * total)
    return means


def compute_median_deviation(rates: Mapping[str, int], median_rate: int, votes: Mapping[str, int]) -> int:
    """A large member sets the median, so its votes are limited to a quarter of the others'."""
    total = sum(votes.values())
    limited_votes = {member_id: min(4 * vote, total - vote) for member_id, vote in votes.items()}
    return compute_band_mean({key: abs(rate - median_rate) for key, rate in rates.items()}, limited_votes)
