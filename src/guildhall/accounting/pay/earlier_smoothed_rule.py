"""Versions 1 and 2 of the smoothed rule, which reproduce the settlements of releases 0.3.0 and 0.4.0."""

import itertools
import math
from collections.abc import Mapping, Sequence
from fractions import Fraction

from guildhall.accounting.pay.month_totals import MonthTotals
from guildhall.accounting.pay.month_values import MonthValues, value_rate
from guildhall.accounting.pay.rate_limit import find_median_member

# The latest months with applied samples count this many times, the latest first.
MONTH_MULTIPLIERS = (4, 2, 1)
# Earlier months count with the last multiplier until the counted ones have this share of all applied samples.
MIN_COUNTED_SHARE = Fraction(1, 20)


def is_history_complete(months: Sequence[MonthTotals]) -> bool:
    """Return whether no earlier month counts. months have applied samples, and the latest is first."""
    if len(months) < len(MONTH_MULTIPLIERS):
        return False
    count = sum(totals.applied_count for totals in months)
    return count >= MIN_COUNTED_SHARE * (count + months[-1].earlier_applied_count)


def value_months(
    months: Sequence[MonthTotals], max_rate_percent: int | None, rule_version: int
) -> list[MonthValues]:
    def count_steps(totals: MonthTotals, member_id: str) -> int:
        if member_id not in totals.members:
            return 0
        # Version 1 also counts the steps in which nobody could earn.
        return totals.entry_counts[member_id] if rule_version == 1 else totals.members[member_id].step_count

    multipliers = itertools.chain(MONTH_MULTIPLIERS, itertools.repeat(MONTH_MULTIPLIERS[-1]))
    pairs = list(zip(multipliers, months, strict=False))
    ratios = {
        member_id: Fraction(
            count_steps(months[0], member_id),
            sum(multiplier * count_steps(totals, member_id) for multiplier, totals in pairs) or 1,
        )
        for member_id in months[0].members
    }
    return [
        _value_samples(
            totals,
            max_rate_percent,
            {member_id: multiplier * ratio for member_id, ratio in ratios.items()},
            Fraction(totals is months[0]),
        )
        for multiplier, totals in pairs
    ]


def _value_samples(
    totals: MonthTotals,
    max_rate_percent: int | None,
    factors: Mapping[str, Fraction],
    paid_fraction: Fraction,
) -> MonthValues:
    counts = totals.sample_counts
    rates = {
        member_id: Fraction(net_score, counts[member_id].applied)
        for member_id, net_score in totals.net_scores.items()
        if counts[member_id].applied
    }
    median_id = find_median_member(rates, counts)
    deviations = {key: abs(rate - rates[median_id]) for key, rate in rates.items() if key != median_id}
    tolerance = deviations[find_median_member(deviations, counts)] if deviations else Fraction(0)
    values = {
        member_id: math.floor(counts[member_id].applied * value_rate(rate, rates[median_id], tolerance))
        for member_id, rate in rates.items()
    }
    limited_values = {
        member_id: min(value, sum(counts[member_id]) * max_rate_percent // 100) if max_rate_percent else value
        for member_id, value in values.items()
    }
    return MonthValues(totals, Fraction(1), values, limited_values, factors, paid_fraction=paid_fraction)
