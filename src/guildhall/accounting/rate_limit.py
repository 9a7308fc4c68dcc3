"""The limit on what a month pays per applied sample. All arithmetic is exact."""

from collections.abc import Mapping
from fractions import Fraction


def compute_excess_scores(
    net_scores: Mapping[str, int], sample_counts: Mapping[str, int], max_rate_percent: int
) -> dict[str, int]:
    """Return the part of each net score above the limit, for the members that have such a part.

    The limit per sample is max_rate_percent of the median rate among the members with a positive net score.
    """
    rates = {
        member_id: Fraction(net_score, sample_counts[member_id])
        for member_id, net_score in net_scores.items()
        if net_score > 0 and sample_counts[member_id]
    }
    max_rate = _find_median_rate(rates, sample_counts) * max_rate_percent / 100
    return {
        member_id: net_scores[member_id] - int(max_rate * sample_counts[member_id])
        for member_id, rate in rates.items()
        if rate > max_rate
    }


def _find_median_rate(rates: Mapping[str, Fraction], sample_counts: Mapping[str, int]) -> Fraction:
    """Every sample has one vote, so that neither many tiny members nor mostly vetoed ones set the limit."""
    remaining_votes = sum(sample_counts[member_id] for member_id in rates)
    for member_id in sorted(rates, key=rates.__getitem__):
        remaining_votes -= 2 * sample_counts[member_id]
        if remaining_votes <= 0:
            return rates[member_id]
    return Fraction(0)
