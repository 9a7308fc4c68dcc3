"""The settlement rules, which turn monthly totals into weights. All arithmetic is exact.

docs/credit-and-settlement.md defines both rules, and journal/settlement-rule.md has the measurements.
"""

import itertools
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from fractions import Fraction

from guildhall.accounting.month_totals import MonthTotals
from guildhall.accounting.pay_rules import SettlementRule
from guildhall.accounting.rate_limit import compute_excess_scores, compute_paid_rates, find_median_member

# In version 1, which release 0.3.0 used, the smoothed rule also counts the steps in which nobody could earn.
RULE_VERSION = 2
# The smoothed rule counts the latest months with applied samples this many times, the latest first.
MONTH_MULTIPLIERS = (4, 2, 1)
# Earlier months count with the last multiplier until the counted ones have this share of all applied samples.
MIN_COUNTED_SHARE = Fraction(1, 20)
# A member's value reaches 0 no sooner than this many median deviations below the median rate.
MIN_SCALE_DEVIATIONS = 5
# This many median deviations of a negative rate cost nothing further. A converged model has memorized the
# earlier members' rows, so a new member's scores have several times their noise.
IGNORED_NEGATIVE_DEVIATIONS = 10


@dataclass(frozen=True)
class MonthValues:
    """One counted month. A member's weight is the sum over such months of factor * limited_value."""

    totals: MonthTotals
    # The value of one unit of SampleCounts at the median rate.
    median_value: Fraction
    # All by member_id. limited_values are the values after the rate limit.
    values: Mapping[str, int]
    limited_values: Mapping[str, int]
    factors: Mapping[str, Fraction]


def value_months(
    history: Sequence[MonthTotals],
    rule: SettlementRule,
    max_rate_percent: int | None,
    rule_version: int = RULE_VERSION,
) -> list[MonthValues]:
    """Return the months that count for history[0]. history continues with earlier months, the latest first.

    The smoothed rule needs them until is_history_complete holds. Months without steps may be omitted.
    """
    if rule == "monthly":
        return [_value_net_scores(history[0], max_rate_percent)]
    counted: list[MonthTotals] = []
    for totals in history:
        if totals.applied_count and not is_history_complete(counted):
            counted.append(totals)
    if not counted:
        # Entries from version 0.1 have scores, but add no sample counts.
        scored = [totals for totals in history if max(totals.net_scores.values(), default=0) > 0]
        return [_value_net_scores(totals, max_rate_percent) for totals in scored[:1]]
    multipliers = itertools.chain(MONTH_MULTIPLIERS, itertools.repeat(MONTH_MULTIPLIERS[-1]))
    months = list(zip(multipliers, counted, strict=False))

    def count_steps(totals: MonthTotals, member_id: str) -> int:
        idle_count = totals.idle_entry_counts.get(member_id, 0) if rule_version > 1 else 0
        return totals.entry_counts.get(member_id, 0) - idle_count

    # Dividing by a member's own enrolled steps keeps the months before its admission from diluting its pay.
    step_ratios = {
        member_id: Fraction(
            count_steps(counted[0], member_id),
            sum(multiplier * count_steps(totals, member_id) for multiplier, totals in months) or 1,
        )
        for member_id in counted[0].entry_counts
    }
    return [
        _value_samples(
            totals, max_rate_percent, {key: multiplier * each for key, each in step_ratios.items()}
        )
        for multiplier, totals in months
    ]


def is_history_complete(history: Sequence[MonthTotals]) -> bool:
    """Return whether the smoothed rule counts no month before history, which has the latest month first."""
    counts = [count for totals in history if (count := totals.applied_count)]
    if len(counts) < len(MONTH_MULTIPLIERS):
        return False
    return sum(counts) >= MIN_COUNTED_SHARE * (sum(counts) + history[-1].earlier_applied_count)


def compute_weight(months: Sequence[MonthValues], member_id: str, is_limited: bool = True) -> int:
    """Rounds up, so that a member with a positive value has a positive weight."""
    return math.ceil(
        sum(
            month.factors.get(member_id, 0)
            * (month.limited_values if is_limited else month.values).get(member_id, 0)
            for month in months
        )
    )


def _value_net_scores(totals: MonthTotals, max_rate_percent: int | None) -> MonthValues:
    values = {member_id: max(0, net_score) for member_id, net_score in totals.net_scores.items()}
    excess = compute_excess_scores(values, totals.sample_counts, max_rate_percent) if max_rate_percent else {}
    rates = compute_paid_rates(values, totals.sample_counts)
    return MonthValues(
        totals=totals,
        median_value=rates[find_median_member(rates, totals.sample_counts)] if rates else Fraction(0),
        values=values,
        limited_values={member_id: value - excess.get(member_id, 0) for member_id, value in values.items()},
        factors=dict.fromkeys(values, Fraction(1)),
    )


def _value_samples(
    totals: MonthTotals, max_rate_percent: int | None, factors: Mapping[str, Fraction]
) -> MonthValues:
    counts = totals.sample_counts
    values = {
        member_id: math.floor(counts[member_id].applied * relative_rate)
        for member_id, relative_rate in _compute_relative_rates(totals).items()
    }
    limited_values = {
        member_id: min(value, sum(counts[member_id]) * max_rate_percent // 100) if max_rate_percent else value
        for member_id, value in values.items()
    }
    return MonthValues(totals, Fraction(1), values, limited_values, factors)


def _compute_relative_rates(totals: MonthTotals) -> dict[str, Fraction]:
    """Return the value of an applied sample by member_id: 1 near the median rate, and never negative.

    While the model learns, scale is the median rate, so a net score of 0 has value 0. After convergence the
    deviations are noise that exceeds the median rate, and the larger scale moves every value toward 1.
    """
    counts = totals.sample_counts
    rates = {
        member_id: Fraction(net_score, counts[member_id].applied)
        for member_id, net_score in totals.net_scores.items()
        if counts[member_id].applied
    }
    median_id = find_median_member(rates, counts)
    median_rate = rates[median_id]
    # The median member's deviation is 0 by definition, so it says nothing about the noise.
    deviations = {key: abs(rate - median_rate) for key, rate in rates.items() if key != median_id}
    tolerance = deviations[find_median_member(deviations, counts)] if deviations else Fraction(0)
    scale = max(abs(median_rate), MIN_SCALE_DEVIATIONS * tolerance)
    relative_rates = {}
    for member_id, rate in rates.items():
        difference = rate - min(max(rate, median_rate - tolerance), median_rate + tolerance)
        shortfall = max(Fraction(0), min(Fraction(0), median_rate - tolerance) - rate)
        difference += min(shortfall, IGNORED_NEGATIVE_DEVIATIONS * tolerance)
        # scale is 0 only if most net scores are exactly 0, and the rate then has no unit.
        change = difference / (scale - tolerance) if scale else Fraction(0)
        relative_rates[member_id] = max(Fraction(0), 1 + change)
    return relative_rates
