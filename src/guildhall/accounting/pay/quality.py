"""The value of each member's samples under version 4 of the smoothed rule. See journal/settlement-rule-4.md.

Scores differ by orders of magnitude, and even in sign, between tasks. So they are compared only among peers,
which are known to have one task, or if there is evidence against a member's data.
"""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from fractions import Fraction
from typing import NamedTuple

from msgspec.structs import replace

from guildhall.accounting.control.pay_rules import VerifiedData
from guildhall.accounting.pay.band_means import compute_band_mean, compute_median_deviation
from guildhall.accounting.pay.month_totals import MonthTotals
from guildhall.accounting.pay.month_values import (
    PRECISION,
    SCALE,
    ModelTasks,
    Rational,
    compute_ramp,
    value_rate,
)
from guildhall.accounting.pay.weighted_totals import FULL_STEP_WEIGHT, MemberTotals

# Chance explains this many mean absolute errors of a rate, which are 3.2 standard deviations.
NOISE_ERROR_COUNT = 4
# A rate may differ from that of the peers by 1 / this of it.
PEER_TOLERANCE_DIVISOR = 2
# A suspected member's rate may be this much below the reference, which is the band from 60 to 80% of all.
SUSPECT_TOLERANCE_DIVISOR = 3
# The following are in thousandths. The suspicion rises between these results of _list_new_discounts.
DISCOUNT_RANGE = (100, 250)
# Between these, the member's undiscounted samples lose their value too, whatever their scores.
HEAVY_DISCOUNT_RANGE = (250, 600)
# The suspicion ends as the net score rises between these fractions of the sum of the absolute scores.
NET_SCORE_RANGE = (300, 600)
# The same for an unlearned task, which need not be the member's. Honest slow tasks have reached 200 to 400.
OTHER_TASK_NET_SCORE_RANGE = (130, 250)
# An unlearned task is evidence as the reference rate rises between these fractions of the typical noise.
REFERENCE_SIGNAL_RANGE = (1250, 2000)
# A member's samples count less if its relative norm is below this fraction of the lowest ordinary one.
MIN_NORM_FRACTION = Fraction(1, 5)

_UNVERIFIED = VerifiedData()
_NO_TOTALS = MemberTotals()


class Quality(NamedTuple):
    """The value of one sample of one month, where 1 is typical."""

    value: Rational
    # After the rate limit.
    limited_value: Rational
    # A further factor, for rows that the model has memorized.
    novelty_factor: Rational


class _Rates(NamedTuple):
    """Scores per sample, times PRECISION. All but mean are by member_id."""

    mean: int
    rates: dict[str, int]
    noises: dict[str, int]
    # The applied samples, times the size of the scores in their steps relative to that in all steps.
    effective_counts: dict[str, int]


def measure_qualities(
    months: Sequence[MonthTotals],
    multipliers: Sequence[int],
    max_rate_percent: int | None,
    verified_data: Mapping[str, VerifiedData],
    model_tasks: ModelTasks,
) -> dict[str, dict[str, Quality]]:
    """Return the qualities by month, for the members with applied samples. multipliers are in thousandths."""
    members, net_scores, absolute_scores = _pool_months(months, multipliers)
    total_score = sum(
        each * totals.cooperative.score for each, totals in zip(multipliers, months, strict=True)
    )
    rates = _measure_rates(members, total_score)
    reference_rate = compute_band_mean(rates.rates, _count_votes(members), first_tenth=6)
    # Overfitting raises the held-out losses too, but then reference_rate does not clearly exceed the noise.
    typical_noise = max(1, compute_band_mean(rates.noises, _count_votes(members)))
    task_factor = compute_ramp(SCALE * reference_rate // typical_noise, *REFERENCE_SIGNAL_RANGE)
    suspicions = {name: int(task_factor * each) for name, each in model_tasks.suspicions.items()}
    model_tasks = replace(model_tasks, suspicions=suspicions)
    groups: defaultdict[str, dict[str, MemberTotals]] = defaultdict(dict)
    has_one_task = len(model_tasks.suspicions) == 1
    for member_id, member in members.items():
        task = verified_data.get(member_id, _UNVERIFIED).task
        groups[task if task in model_tasks.suspicions and not has_one_task else ""][member_id] = member
    qualities: dict[str, dict[str, Quality]] = {totals.month: {} for totals in months}
    for task, group in groups.items():
        is_one_task = has_one_task or bool(task)
        ratios = _measure_size_ratios(group, verified_data)
        peer_values = _compare_with_peers(group, rates, ratios) if is_one_task else {}
        # The norms of honest updates differ up to a hundredfold between kinds of task.
        compares_norms = is_one_task or not model_tasks.has_heads
        novelty_factors = _compute_novelty_factors(months if compares_norms else (), ratios)
        for member_id, member in group.items():
            net_share = SCALE * net_scores[member_id] // max(1, absolute_scores[member_id])
            rate = max(rates.rates[member_id], rates.rates[member_id] * ratios[member_id] // SCALE)
            score_value = _value_suspect(rate, reference_rate, rates.noises[member_id])
            # By discount. Most members have the same one in every month.
            values: dict[int, tuple[Rational, Rational]] = {}
            for totals, discount in zip(
                months, _list_new_discounts(months, multipliers, member_id), strict=True
            ):
                if discount not in values:
                    value = peer_values.get(member_id, 1)
                    suspect_value = min(score_value, 1 - compute_ramp(discount, *HEAVY_DISCOUNT_RANGE))
                    if value > suspect_value:
                        value -= _measure_suspicion(discount, net_share, task, model_tasks) * (
                            value - suspect_value
                        )
                    values[discount] = value, _limit_value(value, member, max_rate_percent)
                novelty_factor = novelty_factors.get(member_id, {}).get(totals.month, 1)
                qualities[totals.month][member_id] = Quality(*values[discount], novelty_factor)
    return qualities


def _pool_months(
    months: Sequence[MonthTotals], multipliers: Sequence[int]
) -> tuple[dict[str, MemberTotals], dict[str, int], dict[str, int]]:
    """Return the totals, the net scores and the absolute scores of the members with applied samples."""
    rows: dict[str, list[int]] = {}
    for multiplier, totals in zip(multipliers, months, strict=True):
        for key, member in totals.members.items():
            terms = (totals.net_scores[key], totals.absolute_scores[key], *member)
            sums = rows.get(key, [0] * len(terms))
            rows[key] = [total + multiplier * term for total, term in zip(sums, terms, strict=True)]
    members = {key: member for key, row in rows.items() if (member := MemberTotals(*row[2:])).applied}
    return members, {key: rows[key][0] for key in members}, {key: rows[key][1] for key in members}


def _count_votes(members: Mapping[str, MemberTotals]) -> dict[str, int]:
    return {member_id: member.applied for member_id, member in members.items()}


def _measure_rates(members: Mapping[str, MemberTotals], total_score: int) -> _Rates:
    total_count = sum(each.applied for each in members.values())
    mean_magnitude = max(1, PRECISION * sum(each.magnitude for each in members.values()) // total_count)
    result = _Rates(PRECISION * total_score // total_count, {}, {}, {})
    for key, member in members.items():
        result.effective_counts[key] = PRECISION * member.magnitude // mean_magnitude
        # A member whose steps had larger scores than all steps has larger differences too, so these shrink.
        divisor = max(member.applied, result.effective_counts[key])
        result.rates[key] = result.mean + PRECISION * member.excess_score // divisor
        spread = PRECISION * (member.absolute_excess - abs(member.excess_score)) // divisor
        root_of_weight = math.isqrt(FULL_STEP_WEIGHT * max(FULL_STEP_WEIGHT, member.applied_weight // SCALE))
        result.noises[key] = NOISE_ERROR_COUNT * FULL_STEP_WEIGHT * spread // root_of_weight
    return result


def _measure_size_ratios(
    group: Mapping[str, MemberTotals], verified_data: Mapping[str, VerifiedData]
) -> dict[str, int]:
    """Return the factor, in thousandths, between each member's visit size and length and the typical ones.

    They can change its score and its squared norm per sample by up to that factor, in either direction.
    """
    visit_sizes = {key: each.undiscounted // each.applied_weight for key, each in group.items()}
    lengths = {key: verified_data.get(key, _UNVERIFIED).relative_length for key in group}
    votes, ratios = _count_votes(group), dict.fromkeys(group, SCALE)
    for values in visit_sizes, lengths:
        typical = compute_band_mean(values, votes)
        for key, value in values.items():
            ratios[key] = ratios[key] * max(value, typical) // min(value, typical)
    return ratios


def _compare_with_peers(
    group: Mapping[str, MemberTotals], all_rates: _Rates, size_ratios: Mapping[str, int]
) -> dict[str, Rational]:
    votes, counts = _count_votes(group), {key: all_rates.effective_counts[key] for key in group}
    # A member whose steps had small scores has nearly the mean rate, which is not typical of its task.
    excess_rates = {key: PRECISION * each.excess_score // max(1, counts[key]) for key, each in group.items()}
    offset = compute_band_mean(excess_rates, counts)
    rates = {
        key: all_rates.rates[key] + offset * max(0, vote - counts[key]) // vote for key, vote in votes.items()
    }
    median_rate, noises = compute_band_mean(rates, votes), {key: all_rates.noises[key] for key in group}
    deviation = max(compute_median_deviation(rates, median_rate, votes), compute_band_mean(noises, votes))
    min_tolerance = abs(median_rate) // PEER_TOLERANCE_DIVISOR
    values = {}
    for key, rate in rates.items():
        # The rate nearest to the median that its visit size and length can explain.
        _, nearest_rate, _ = sorted(
            (rate * SCALE // size_ratios[key], median_rate, rate * size_ratios[key] // SCALE)
        )
        # The rate of a member with few applied steps is noisier than the others'.
        values[key] = value_rate(nearest_rate, median_rate, max(deviation, noises[key]), min_tolerance)
    return values


def _list_new_discounts(
    months: Sequence[MonthTotals], multipliers: Sequence[int], member_id: str
) -> list[int]:
    """Return, by month and in thousandths, the discount that is evidence against its undiscounted samples.

    A discount that starts late says that the earlier samples were as bad. So this is the variation of the
    discount in that month and the later ones, less its mean in the earlier ones. A constant discount, such as
    that of a small dataset, gives 0, and so does one that has ended.
    """
    rows = [
        (each * member.undiscounted, each * member.applied, each * member.twice_discounted)
        for each, totals in zip(multipliers, months, strict=True)
        for member in [totals.members.get(member_id, _NO_TOTALS)]
    ]
    total_count, total_applied, _ = map(sum, zip(*rows, strict=True))
    discounts, count, applied, twice_discounted = [], 0, 0, 0
    for row in rows:
        count, applied, twice_discounted = count + row[0], applied + row[1], twice_discounted + row[2]
        variation = SCALE - SCALE * applied**2 // (count * max(1, twice_discounted)) if count else 0
        earlier_count, earlier_applied = total_count - count, total_applied - applied
        # The second term of the divisor keeps a few earlier samples from deciding.
        earlier_discount = SCALE * (earlier_count - earlier_applied) // max(1, earlier_count + count // 4)
        discounts.append(max(0, variation - earlier_discount))
    return discounts


def _limit_value(value: Rational, member: MemberTotals, max_rate_percent: int | None) -> Rational:
    """Vetoed samples count, because a rule that withholds a member's worst updates raises its rate."""
    if not max_rate_percent or value <= 1:
        return value
    return min(value, Fraction(max_rate_percent * (member.applied + member.vetoed), 100 * member.applied))


def _measure_suspicion(discount: int, net_share: int, task: str, model_tasks: ModelTasks) -> Rational:
    """Return the evidence against a member's data, from 0 to 1. task is its recorded task, or empty."""
    effect = compute_ramp(net_share, *NET_SCORE_RANGE)
    early_suspicion = Fraction(model_tasks.early_suspicion, SCALE)
    suspicion = max(early_suspicion, compute_ramp(discount, *DISCOUNT_RANGE)) * (1 - effect)
    if task:
        return max(suspicion, Fraction(model_tasks.suspicions[task], SCALE))
    # The member may have any task. With task heads, one that is learned can have lasting negative scores.
    effect = compute_ramp(net_share, *OTHER_TASK_NET_SCORE_RANGE)
    if model_tasks.has_heads:
        effect += compute_ramp(-net_share, *OTHER_TASK_NET_SCORE_RANGE) * Fraction(
            SCALE - model_tasks.harm, SCALE
        )
    return max(suspicion, Fraction(max(model_tasks.suspicions.values(), default=0), SCALE) * (1 - effect))


def _value_suspect(rate: int, reference_rate: int, noise: int) -> Rational:
    """The value is 0 at a quarter of the fully paid rate, unless noise dominates, as after convergence."""
    full_rate = reference_rate - max(noise, abs(reference_rate) // SUSPECT_TOLERANCE_DIVISOR)
    return compute_ramp(rate, full_rate - max(1, 3 * full_rate // 4, noise), full_rate)


def _compute_novelty_factors(
    months: Sequence[MonthTotals], size_ratios: Mapping[str, int]
) -> dict[str, dict[str, Rational]]:
    """Rows that the model has memorized have almost no gradient, whether or not their node is protected."""
    factors: defaultdict[str, dict[str, Rational]] = defaultdict(dict)
    for totals in months:
        members = {key: each for key in size_ratios if (each := totals.members.get(key)) and each.applied}
        norms = {key: PRECISION * member.relative_norm // member.applied for key, member in members.items()}
        # Newcomers have about five times the founders' norm, and can be the majority.
        min_norm = MIN_NORM_FRACTION * compute_band_mean(norms, _count_votes(members), first_tenth=1)
        min_ordinary_norm = math.ceil(min_norm)
        for key, norm in norms.items():
            if (scaled_norm := norm * size_ratios[key] // SCALE) < min_ordinary_norm:
                factors[key][totals.month] = (scaled_norm / min_norm) ** 2
    return factors
