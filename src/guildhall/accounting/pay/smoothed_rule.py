"""Version 4 of the smoothed rule: weight = samples * length * quality * attendance factor.

A sample counts the same in every step, so no member's pay depends on who shared its steps. Every quantity is
continuous in the totals, so a few steps change little. journal/settlement-rule-4.md has the formulas.
"""

import math
import operator
from collections.abc import Iterable, Mapping, Sequence
from fractions import Fraction

from guildhall.accounting.control.pay_rules import LENGTH_SCALE, VerifiedData
from guildhall.accounting.pay.band_means import compute_band_mean, compute_band_means_of_others
from guildhall.accounting.pay.month_totals import MonthTotals
from guildhall.accounting.pay.month_values import PRECISION, SCALE, ModelTasks, MonthValues, Rational
from guildhall.accounting.pay.quality import Quality, measure_qualities
from guildhall.accounting.pay.weighted_totals import FULL_STEP_WEIGHT

# A month's scores count this many times, less the sizes of the later months.
MAX_MULTIPLIER = 3
# The paid period has at least this weight. A month has size 1 if it has both this weight and this fraction
# of all samples that were applied until its end.
MIN_PERIOD_WEIGHT = 100 * FULL_STEP_WEIGHT
FULL_MONTH_FRACTION = Fraction(1, 10)
# In steps that most members miss, a member is paid for at most this multiple of the others' attendance.
MAX_ATTENDANCE_RATIO = Fraction(115, 100)

# By month, the latest first, in multiples of 1 / PRECISION.
Coefficients = list[int]


def is_history_complete(months: Sequence[MonthTotals]) -> bool:
    """Return whether no earlier month counts. months have applied samples, and the latest is first."""
    return sum(map(compute_month_size, months)) >= MAX_MULTIPLIER


def compute_month_size(totals: MonthTotals) -> Fraction:
    applied = Fraction(sum(member.applied for member in totals.members.values()), FULL_STEP_WEIGHT)
    return min(
        Fraction(1),
        Fraction(totals.cooperative.weight, MIN_PERIOD_WEIGHT),
        applied / (FULL_MONTH_FRACTION * (totals.earlier_applied_count + totals.applied_count)),
    )


def value_months(
    months: Sequence[MonthTotals],
    max_rate_percent: int | None,
    verified_data: Mapping[str, VerifiedData],
    model_tasks: ModelTasks,
    adjustment_factors: Mapping[str, Mapping[str, Fraction]],
) -> list[MonthValues]:
    """adjustment_factors are by month and member_id, and default to 1."""
    multipliers, paid, retained = _compute_coefficients(months)
    qualities = measure_qualities(months, multipliers, max_rate_percent, verified_data, model_tasks)
    attendance_factors = _compute_attendance_factors(months, paid, retained)
    lengths = {key: Fraction(each.relative_length, LENGTH_SCALE) for key, each in verified_data.items()}
    # An earlier month's part of the paid period counts at the latest month's average quota.
    quotas = [totals.average_quota for totals in months]
    paid_fractions = [each * quotas[0] // quota for each, quota in zip(paid, quotas, strict=True)]
    retained_count = _sum_products(retained, (each.average_quota * each.step_count for each in months))
    factors: list[dict[str, Fraction]] = [{} for _ in months]
    results = [
        _value_month(
            totals, qualities, lengths, month_factors, fraction, attendance_factors, adjustment_factors
        )
        for totals, month_factors, fraction in zip(months, factors, paid_fractions, strict=True)
    ]
    for key in months[0].members:
        step_counts = (each.members[key].step_count if key in each.members else 0 for each in months)
        paid_count = quotas[0] * _sum_products(paid, step_counts)
        # Its values of the retained period, scaled to its steps as a member in the paid period.
        retained_fractions = [each * paid_count // retained_count for each in retained]
        values = [each.limited_values.get(key, 0) * each.adjustment_factors.get(key, 1) for each in results]
        is_retained = sum(map(operator.mul, retained_fractions, values)) > sum(
            map(operator.mul, paid_fractions, values)
        )
        for month_factors, fraction in zip(
            factors, retained_fractions if is_retained else paid_fractions, strict=True
        ):
            month_factors[key] = Fraction(SCALE * fraction, PRECISION)
    return results


def _compute_coefficients(months: Sequence[MonthTotals]) -> tuple[list[int], Coefficients, Coefficients]:
    """Return the months' multipliers in thousandths, and their parts in the paid and the retained period.

    The paid period is the latest month, and at least 100 full steps. The retained period is the latest full
    month's worth of training, so that a short resumption does not replace the month that trained the model.
    """
    multipliers, paid, retained = [], [], []
    multiplier, missing_size = Fraction(MAX_MULTIPLIER), Fraction(1)
    missing_weight = max(MIN_PERIOD_WEIGHT, months[0].cooperative.weight)
    for totals in months:
        paid_weight, size = min(missing_weight, totals.cooperative.weight), compute_month_size(totals)
        multipliers.append(math.ceil(SCALE * multiplier / MAX_MULTIPLIER))
        paid.append(PRECISION * paid_weight // totals.cooperative.weight)
        retained.append(max(0, math.floor(PRECISION * min(multiplier, missing_size))))
        multiplier, missing_weight = multiplier - size, missing_weight - paid_weight
        # A month displaces earlier ones only as far as the median member attended.
        missing_size -= size * compute_band_mean(*_measure_attendances([totals], [1])) / PRECISION
    return multipliers, paid, retained


def _measure_attendances(
    months: Sequence[MonthTotals], coefficients: Sequence[int]
) -> tuple[dict[str, int], dict[str, int]]:
    """Return each member's completed fraction of its due visits, times PRECISION, and its votes.

    The votes are its steps with data, so they do not depend on how often it is due.
    """
    due_counts, visit_counts, votes = (dict.fromkeys(months[0].members, 0) for _ in range(3))
    for coefficient, totals in zip(coefficients, months, strict=True):
        for key, member in totals.members.items() if coefficient else ():
            due_counts[key] += coefficient * member.due_count
            visit_counts[key] += coefficient * member.visit_count
            votes[key] += coefficient * member.data_step_count
    fractions = {key: PRECISION * visit_counts[key] // max(1, due) for key, due in due_counts.items()}
    return {key: min(PRECISION, fraction) for key, fraction in fractions.items()}, votes


def _compute_attendance_factors(
    months: Sequence[MonthTotals], paid: Coefficients, retained: Coefficients
) -> dict[str, Rational]:
    """Return the factors below 1. They limit the gain from training while the others are absent."""
    paid_attendances, votes = _measure_attendances(months, paid)
    retained_attendances, _ = _measure_attendances(months, retained)
    attendances = {key: max(each, retained_attendances[key]) for key, each in paid_attendances.items()}
    # Absences of a small part of the batch leave nobody alone. The bound is the same for all members.
    total_weight = _sum_products(retained, (each.cooperative.weight for each in months))
    step_count = _sum_products(retained, (each.step_count for each in months))
    min_factor = Fraction(total_weight, FULL_STEP_WEIGHT * step_count) ** 2
    return {
        key: min(Fraction(1), max(min_factor, limit / attendances[key]))
        for key, reference in compute_band_means_of_others(attendances, votes, first_tenth=6).items()
        if (limit := MAX_ATTENDANCE_RATIO * reference) < attendances[key]
    }


def _value_month(
    totals: MonthTotals,
    qualities: Mapping[str, Mapping[str, Quality]],
    lengths: Mapping[str, Fraction],
    factors: Mapping[str, Fraction],
    paid_fraction: int,
    attendance_factors: Mapping[str, Rational],
    adjustment_factors: Mapping[str, Mapping[str, Fraction]],
) -> MonthValues:
    values, limited_values, novelty_factors = {}, {}, {}
    for key, counts in totals.sample_counts.items():
        if quality := qualities[totals.month].get(key):
            novelty_factors[key] = quality.novelty_factor
            count = counts.applied * novelty_factors[key] * lengths.get(key, 1)
            values[key] = math.floor(count * quality.value)
            limited_values[key] = math.floor(count * quality.limited_value)
    return MonthValues(
        totals,
        Fraction(1),
        values,
        limited_values,
        factors,
        novelty_factors,
        Fraction(SCALE * paid_fraction, PRECISION),
        length_factors=lengths,
        attendance_factors=attendance_factors,
        adjustment_factors=adjustment_factors.get(totals.month, {}),
    )


def _sum_products(coefficients: Sequence[int], terms: Iterable[int]) -> int:
    return sum(coefficient * term for coefficient, term in zip(coefficients, terms, strict=True))
