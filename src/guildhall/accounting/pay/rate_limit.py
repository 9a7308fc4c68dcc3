"""The limit on what a month pays per sample. All arithmetic is exact."""

from collections.abc import Mapping
from fractions import Fraction
from typing import NamedTuple


class SampleCounts(NamedTuple):
    applied: int
    vetoed: int = 0


def compute_excess_scores(
    net_scores: Mapping[str, int], sample_counts: Mapping[str, SampleCounts], max_rate_percent: int
) -> dict[str, int]:
    """Return the part of each net score above the limit, for the members that have such a part.

    The limit per sample is max_rate_percent of the median rate among the members with a positive net score.
    """
    if not (rates := compute_paid_rates(net_scores, sample_counts)):
        return {}
    max_rate = rates[find_median_member(rates, sample_counts)] * max_rate_percent / 100
    # Vetoed samples count here, because a rule that withholds a member's worst updates raises its rate.
    limits = {member_id: int(max_rate * sum(sample_counts[member_id])) for member_id in rates}
    return {
        member_id: net_scores[member_id] - limit
        for member_id, limit in limits.items()
        if net_scores[member_id] > limit
    }


def compute_paid_rates(
    net_scores: Mapping[str, int], sample_counts: Mapping[str, SampleCounts]
) -> dict[str, Fraction]:
    """Return the net score per applied sample of each member whose net score is positive."""
    return {
        member_id: Fraction(net_score, sample_counts[member_id].applied)
        for member_id, net_score in net_scores.items()
        if net_score > 0 and sample_counts[member_id].applied
    }


def find_median_member(values: Mapping[str, Fraction], sample_counts: Mapping[str, SampleCounts]) -> str:
    """Return the member_id of the lower median of values, which must not be empty. Ties order by member_id.

    Each applied sample has one vote, so neither many tiny members nor mostly vetoed ones set the median.
    """
    remaining_votes = sum(sample_counts[member_id].applied for member_id in values)
    for member_id in sorted(sorted(values), key=values.__getitem__):
        remaining_votes -= 2 * sample_counts[member_id].applied
        if remaining_votes <= 0:
            break
    return member_id
