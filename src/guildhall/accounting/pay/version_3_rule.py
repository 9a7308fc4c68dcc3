"""Version 3 of the smoothed rule, which reproduces the settlements of release 0.5.0.

journal/continuous-settlement.md defines it, and has the measurements.
"""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from fractions import Fraction

from guildhall.accounting.control.pay_rules import LENGTH_SCALE, VerifiedData
from guildhall.accounting.pay.band_means import compute_band_mean, compute_median_deviation
from guildhall.accounting.pay.month_totals import MonthTotals
from guildhall.accounting.pay.month_values import PRECISION, MonthValues, Rational, value_rate
from guildhall.accounting.pay.smoothed_rule import MAX_MULTIPLIER, MIN_PERIOD_WEIGHT, compute_month_size
from guildhall.accounting.pay.weighted_totals import FULL_STEP_WEIGHT, MemberTotals

# A member's samples count less if its relative norm is below this fraction of the lowest ordinary one.
MIN_NORM_FRACTION = Fraction(1, 5)
# Chance explains this many mean absolute errors of a rate. Scores have heavy tails, so 2 is too few.
NOISE_ERROR_COUNT = 3
# Honest data on a rare task differs from the median rate by up to 1 / this of it.
MIN_TOLERANCE_DIVISOR = 3
# The members of a task are compared with at least 1 / this of the overall median, so that a task's only
# member earns little for clearly useless data. Honest kinds differed by up to a factor of 11.
MIN_TASK_RATE_DIVISOR = 16


def value_months(
    months: Sequence[MonthTotals], max_rate_percent: int | None, verified_data: Mapping[str, VerifiedData]
) -> list[MonthValues]:
    """A member receives its value per unit of enrollment in months, for its enrollment in the paid period.

    So neither the months before its admission nor a change of the batch size dilute its pay.
    """
    latest = months[0].cooperative
    multipliers, paid_fractions = [], []
    multiplier, missing_weight = Fraction(MAX_MULTIPLIER), max(MIN_PERIOD_WEIGHT, latest.weight)
    for totals in months:
        paid_weight = min(missing_weight, totals.cooperative.weight)
        multipliers.append(multiplier)
        # An earlier month's part of the paid period counts at the latest month's average quota.
        paid_enrollment = Fraction(paid_weight * latest.enrollment, latest.weight)
        paid_fractions.append(paid_enrollment / totals.cooperative.enrollment)
        multiplier -= compute_month_size(totals)
        missing_weight -= paid_weight

    # Only the quotient of two sums is needed, so their coefficients can be scaled to integers.
    scale = math.lcm(*(each.denominator for each in (*multipliers, *paid_fractions)))
    paid_coefficients, counted_coefficients = (
        [int(scale * each) for each in fractions] for fractions in (paid_fractions, multipliers)
    )

    def sum_enrollment(member_id: str, coefficients: Sequence[int]) -> int:
        return sum(
            coefficient * totals.members[member_id].enrollment
            for coefficient, totals in zip(coefficients, months, strict=True)
            if coefficient and member_id in totals.members
        )

    ratios = {
        member_id: Fraction(sum_enrollment(member_id, paid_coefficients), enrollment)
        for member_id in months[0].members
        if (enrollment := sum_enrollment(member_id, counted_coefficients))
    }
    return [
        _value_month(
            totals,
            max_rate_percent,
            verified_data,
            {key: each * ratio for key, ratio in ratios.items()},
            fraction,
        )
        for totals, each, fraction in zip(months, multipliers, paid_fractions, strict=True)
    ]


def _value_month(
    totals: MonthTotals,
    max_rate_percent: int | None,
    verified_data: Mapping[str, VerifiedData],
    factors: Mapping[str, Fraction],
    paid_fraction: Fraction,
) -> MonthValues:
    members = {member_id: member for member_id, member in totals.members.items() if member.applied}
    votes = {member_id: member.applied for member_id, member in members.items()}
    mean_rate = PRECISION * totals.cooperative.score // sum(votes.values())
    mean_magnitude = sum(each.magnitude for each in members.values()) * PRECISION // sum(votes.values())
    # A member whose steps had larger scores than the month's has larger differences too, so these shrink.
    effective_counts = {
        key: PRECISION * each.magnitude // max(1, mean_magnitude) for key, each in members.items()
    }
    divisors = {key: max(each.applied, effective_counts[key]) for key, each in members.items()}
    rates = {key: mean_rate + PRECISION * each.excess_score // divisors[key] for key, each in members.items()}
    noises = {key: _estimate_noise(each, divisors[key]) for key, each in members.items()}
    length_factors = {
        key: Fraction(each.relative_length, LENGTH_SCALE) for key, each in verified_data.items()
    }
    # Rates are per token, so a length that the scores do not support earns little while the model learns.
    for key in length_factors.keys() & members.keys():
        rates[key] //= length_factors[key]
        noises[key] //= length_factors[key]
    overall_rate = compute_band_mean(rates, votes)
    min_rate, references = min(overall_rate, overall_rate // MIN_TASK_RATE_DIVISOR), {}
    for task_votes in _group_by_task(votes, verified_data):
        if verified_data:
            # A member whose steps had small scores has nearly mean_rate, which is not typical of its task.
            counts = {key: effective_counts[key] for key in task_votes}
            full_rates = {
                key: (mean_rate + PRECISION * members[key].excess_score // max(1, count))
                // length_factors.get(key, 1)
                for key, count in counts.items()
            }
            task_rate = max(min_rate, compute_band_mean(full_rates, counts))
            for key, vote in task_votes.items():
                offset = task_rate - mean_rate // length_factors.get(key, 1)
                rates[key] += offset * max(0, vote - counts[key]) // vote
        task_rates, task_noises = ({key: each[key] for key in task_votes} for each in (rates, noises))
        median_rate = compute_band_mean(task_rates, task_votes)
        deviation = max(
            compute_median_deviation(task_rates, median_rate, task_votes),
            compute_band_mean(task_noises, task_votes),
        )
        references.update(dict.fromkeys(task_votes, (max(median_rate, min_rate), deviation)))
    novelty_factors = _compute_novelty_factors(members, votes)
    values, limited_values = {}, {}
    for member_id, member in members.items():
        median_rate, deviation = references[member_id]
        percent = limited_percent = (
            100
            * member.applied
            * value_rate(
                rates[member_id],
                median_rate,
                # The rate of a member with few applied steps is noisier than the others'.
                max(deviation, noises[member_id]),
                abs(median_rate) // MIN_TOLERANCE_DIVISOR,
            )
        )
        if max_rate_percent:
            # Vetoed samples count, because a rule that withholds a member's worst updates raises its rate.
            limited_percent = min(percent, (member.applied + member.vetoed) * max_rate_percent)
        factor = novelty_factors[member_id] * length_factors.get(member_id, 1)
        values[member_id] = factor * percent // 100
        limited_values[member_id] = factor * limited_percent // 100
    return MonthValues(
        totals,
        Fraction(1),
        values,
        limited_values,
        factors,
        novelty_factors,
        paid_fraction,
        is_weighted=True,
        length_factors=length_factors,
    )


def _group_by_task(
    votes: Mapping[str, int], verified_data: Mapping[str, VerifiedData]
) -> list[dict[str, int]]:
    groups: defaultdict[str, dict[str, int]] = defaultdict(dict)
    for member_id, vote in votes.items():
        groups[verified_data[member_id].task if member_id in verified_data else ""][member_id] = vote
    return list(groups.values())


def _estimate_noise(member: MemberTotals, divisor: int) -> int:
    """Return the difference of a rate that chance explains. A few members' rates alone can coincide."""
    spread = PRECISION * (member.absolute_excess - abs(member.excess_score)) // divisor
    root_of_weight = math.isqrt(FULL_STEP_WEIGHT * max(FULL_STEP_WEIGHT, member.applied_weight))
    return NOISE_ERROR_COUNT * FULL_STEP_WEIGHT * spread // root_of_weight


def _compute_novelty_factors(
    members: Mapping[str, MemberTotals], votes: Mapping[str, int]
) -> dict[str, Rational]:
    """Rows that the model has memorized have almost no gradient, whether or not their node is protected."""
    norms = {key: PRECISION * member.relative_norm // member.applied for key, member in members.items()}
    # Newcomers have about five times the founders' norm, and can be the majority.
    min_norm = MIN_NORM_FRACTION * compute_band_mean(norms, votes, first_tenth=1)
    min_ordinary_norm = math.ceil(min_norm)
    return {
        member_id: (norm / min_norm) ** 2 if norm < min_ordinary_norm else 1
        for member_id, norm in norms.items()
    }
