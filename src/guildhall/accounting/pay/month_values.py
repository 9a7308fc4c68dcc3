"""What every settlement rule returns for a counted month, and the value of a rate under the smoothed ones."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from fractions import Fraction

from msgspec import Struct

from guildhall.accounting.pay.month_totals import MonthTotals

# Most values are integers, whose arithmetic is much faster.
Rational = Fraction | int

# Rates, relative norms and coefficients are floored to multiples of its inverse.
PRECISION = 10**15
# The unit of quantities in thousandths.
SCALE = 1000
# A member's value reaches 0 no sooner than this many deviations below the median rate.
MIN_SCALE_DEVIATIONS = 5
# This many tolerances of a negative rate cost nothing further. A converged model has memorized the earlier
# members' rows, so a new member's scores have several times their noise.
IGNORED_NEGATIVE_DEVIATIONS = 10


class ModelTasks(Struct, frozen=True):
    """The model's tasks at the end of a month; see model_tasks.measure_model_tasks."""

    has_heads: bool
    # By the name of each task, in thousandths: the evidence that its labels are wrong.
    suspicions: dict[str, int]
    # Likewise, the evidence that some task's labels have made it worse than it was untrained.
    harm: int = 0
    # Likewise, the suspicion of all tasks while the label test has hardly started.
    early_suspicion: int = 0


# Describes a model with one task, which it has learned.
SINGLE_TASK = ModelTasks(has_heads=False, suspicions={"task": 0})


@dataclass(frozen=True)
class MonthValues:
    """One counted month. A member's weight sums limited_value, times the three kinds of factor."""

    totals: MonthTotals
    # The value of one unit of SampleCounts at the median rate.
    median_value: Fraction
    # All by member_id. limited_values are the values after the rate limit.
    values: Mapping[str, int]
    limited_values: Mapping[str, int]
    factors: Mapping[str, Fraction]
    # Both kinds of value include this factor for rows that the model has memorized. The default is 1.
    novelty_factors: Mapping[str, Rational] = field(default_factory=dict)
    # The paid period includes each member's enrollment in this month this many times.
    paid_fraction: Fraction = Fraction(0)
    # Whether the values count each sample with its step's weight.
    is_weighted: bool = False
    # Both kinds of value include this factor for the verified length of the samples. The default is 1.
    length_factors: Mapping[str, Fraction] = field(default_factory=dict)
    # The values include neither of these. The second is for the operator's adjustment of this month, if a
    # later one is settled. The default is 1.
    attendance_factors: Mapping[str, Rational] = field(default_factory=dict)
    adjustment_factors: Mapping[str, Rational] = field(default_factory=dict)


def compute_weight(months: Sequence[MonthValues], member_id: str, is_limited: bool = True) -> int:
    """Rounds up, so that a member with a positive value has a positive weight."""
    # Fraction would reduce every term, which takes ten times as long.
    numerator, denominator = 0, 1
    for month in months:
        value = (month.limited_values if is_limited else month.values).get(member_id, 0)
        top, bottom = month.factors.get(member_id, 0).as_integer_ratio()
        for factors in month.attendance_factors, month.adjustment_factors:
            if (factor := factors.get(member_id)) is not None:
                top, bottom = top * factor.numerator, bottom * factor.denominator
        numerator, denominator = numerator * bottom + top * value * denominator, denominator * bottom
    return -(-numerator // denominator)


def compute_ramp(value: int, start: int, end: int) -> Rational:
    """Return 0 up to start, 1 from end on, and the linear interpolation between them."""
    return 0 if value <= start else 1 if value >= end else Fraction(value - start, end - start)


def value_rate(
    rate: Rational, median_rate: Rational, deviation: Rational, min_tolerance: int = 0
) -> Rational:
    """Return the value of an applied sample: 1 within the tolerance of median_rate, and never negative.

    While the model learns, scale is the median rate, so a rate of 0 has value 0. After convergence the
    deviations are noise that exceeds the median rate, and the larger scale moves every value toward 1.
    """
    scale: Rational = max(median_rate, -median_rate, MIN_SCALE_DEVIATIONS * deviation)
    tolerance: Rational = max(deviation, min_tolerance)
    difference = rate - min(max(rate, median_rate - tolerance), median_rate + tolerance)
    shortfall = max(0, min(0, median_rate - tolerance) - rate)
    difference += min(shortfall, IGNORED_NEGATIVE_DEVIATIONS * tolerance)
    # scale is 0 only if most scores are exactly 0, and the rate then has no unit.
    return max(Fraction(0), 1 + Fraction(difference, scale - tolerance)) if scale and difference else 1
