"""Prices the difference between a member's amount and an equal part of the revenue. No I/O."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import replace
from fractions import Fraction
from typing import NamedTuple

import numpy as np

from guildhall.accounting.entries import Status
from guildhall.accounting.pay.month_values import MonthValues, Rational, compute_weight
from guildhall.accounting.pay.sample_losses import LossCause, MemberEntries, MonthQuotas, attribute_losses
from guildhall.accounting.pay.settlement import Settlement, allocate_revenue
from guildhall.formats.entries import DISCOUNT_SCALE, count_used_samples

NOT_ENROLLED = LossCause("absence", "not_enrolled")
MEMORIZED_ROWS = LossCause("discount", "memorized_rows")
SAMPLE_LENGTH = LossCause("quota", "sample_length")
SCORE = LossCause("score", "score")
RATE_LIMIT = LossCause("rate_limit", "rate_limit")
ADJUSTMENT = LossCause("adjustment", "adjustment")
TRAINING_ALONE = LossCause("rate_limit", "training_alone")
# The subject of such a cause is the month.
EARLIER_ADJUSTMENT_CODE = "earlier_adjustment"
SCALING = LossCause("scaling", "scaling")


class Cost(NamedTuple):
    cause: LossCause
    # Negative for a gain.
    cents: int
    # The affected steps of the counted months; 0 for a cause that has no entries.
    step_count: int


def compute_costs(
    settlement: Settlement,
    member_id: str,
    months: Sequence[MonthValues],
    quotas: Mapping[str, MonthQuotas],
    samples: Mapping[str, MemberEntries],
) -> list[Cost]:
    """Return the costs, the largest first. months are those of settlement; the mappings are by month.

    The costs lead to the amount from the reference, which is the same for all members: what one that was
    always enrolled would receive if all had the average quota, the median rate and no loss.
    """
    own_enrollment = total_enrollment = full_enrollment = counted_enrollment = full_weight = Fraction(0)
    weights: defaultdict[LossCause, Fraction] = defaultdict(Fraction)
    step_counts: defaultdict[LossCause, Fraction] = defaultdict(Fraction)
    for month in months:
        enrollments, max_enrollment = _count_enrollments(settlement, month)
        own_enrollment += month.paid_fraction * enrollments.get(member_id, 0)
        total_enrollment += month.paid_fraction * sum(enrollments.values())
        full_enrollment += month.paid_fraction * max_enrollment
        if not (enrollments.get(member_id) and (factor := month.factors.get(member_id))):
            continue
        totals, sample = month.totals, samples[month.totals.month]
        entry_count = totals.entry_counts[member_id]
        sample, full_count, applied_count, sample_value = _measure_month(settlement, member_id, month, sample)
        losses = attribute_losses(
            quotas[totals.month], member_id, sample, entry_count, full_count, applied_count
        )
        for cause, loss in losses.items():
            weights[cause] += factor * sample_value * loss.sample_count
            step_counts[cause] += loss.step_count
        value, novelty = month.values.get(member_id, 0), month.novelty_factors.get(member_id, 1)
        full_weight += factor * sample_value * full_count
        weights[MEMORIZED_ROWS] += factor * sample_value * applied_count * (1 - novelty)
        novel_value, length = sample_value * applied_count * novelty, month.length_factors.get(member_id, 1)
        weights[SAMPLE_LENGTH] += factor * novel_value * (1 - length)
        weights[SCORE] += factor * (int(novel_value * length) - value)
        limited_weight = factor * month.limited_values.get(member_id, 0)
        weights[RATE_LIMIT] += factor * value - limited_weight
        attendance_factor = month.attendance_factors.get(member_id, 1)
        weights[TRAINING_ALONE] += limited_weight * (1 - attendance_factor)
        cause = LossCause("adjustment", EARLIER_ADJUSTMENT_CODE, totals.month)
        weights[cause] += (
            limited_weight * attendance_factor * (1 - month.adjustment_factors.get(member_id, 1))
        )
        counted_enrollment += factor * enrollments[member_id]
    weights[ADJUSTMENT] += compute_weight(months, member_id) - settlement.weights.get(member_id, 0)
    enrollment_price = (settlement.revenue_cents - settlement.unallocated_cents) / (total_enrollment or 1)
    price = enrollment_price * own_enrollment / (full_weight or 1)
    if _counts_plain_samples(settlement, months):
        # Every member's samples have one price, and its factors say which of its steps as a member count.
        price, own_enrollment = enrollment_price, counted_enrollment
    costs = [Cost(cause, round(price * each), round(step_counts[cause])) for cause, each in weights.items()]
    costs.append(Cost(NOT_ENROLLED, round(enrollment_price * (full_enrollment - own_enrollment)), 0))
    unscaled_cents = round(enrollment_price * full_enrollment) - sum(cost.cents for cost in costs)
    costs.append(Cost(SCALING, unscaled_cents - settlement.amounts.get(member_id, 0), 0))
    return sorted((cost for cost in costs if cost.cents or cost.step_count), key=lambda cost: -cost.cents)


def divide_amount(settlement: Settlement, member_id: str, months: Sequence[MonthValues]) -> dict[str, int]:
    """Return, by counted month in calendar order, the part of the member's amount that pays for it."""
    weights = {each.totals.month: compute_weight([each], member_id) for each in reversed(months)}
    return allocate_revenue(settlement.amounts.get(member_id, 0), weights)


def _counts_plain_samples(settlement: Settlement, months: Sequence[MonthValues]) -> bool:
    """Return whether version 4 of the smoothed rule has valued months."""
    return bool(settlement.model_tasks) and all(each.totals.applied_count for each in months)


def _count_enrollments(settlement: Settlement, month: MonthValues) -> tuple[Mapping[str, Rational], Rational]:
    """Return the enrollments by member_id, and that of a member that was always enrolled."""
    totals = month.totals
    if month.is_weighted:
        return {key: each.enrollment for key, each in totals.members.items()}, totals.cooperative.enrollment
    if _counts_plain_samples(settlement, [month]):
        quota = Fraction(totals.cooperative.enrollment, totals.cooperative.weight)
        return {
            key: quota * each.step_count for key, each in totals.members.items()
        }, quota * totals.step_count
    return totals.entry_counts, totals.end_step - totals.start_step


def _measure_month(
    settlement: Settlement, member_id: str, month: MonthValues, sample: MemberEntries
) -> tuple[MemberEntries, Fraction | int, Fraction | int, Fraction]:
    """Return sample with the step weights of the month's rule, the samples of the average quota, the member's
    applied samples, and the value of one sample."""
    totals = month.totals
    if month.is_weighted:
        return sample, totals.members[member_id].enrollment, totals.members[member_id].applied, Fraction(1)
    # Steps in which nobody earned cost nothing, except under version 1 of the smoothed rule.
    counts_all_steps = settlement.rule_version == 1 or not totals.applied_count
    sample = replace(sample, weights=np.maximum(sample.weights.clip(max=1), counts_all_steps))
    scale = Fraction(totals.entry_counts[member_id], len(sample.entries))
    full_count = scale * int(sample.weights @ sample.average_quotas)
    if totals.applied_count:
        return sample, full_count, totals.sample_counts[member_id].applied, month.median_value
    # Release 0.1.0 recorded no totals of samples, so the mean rate stands in for the median.
    applied_count = int(count_used_samples(sample.entries)[sample.entries["status"] == Status.APPLIED].sum())
    total_count = int(sample.average_quotas.mean()) * sum(totals.entry_counts.values())
    mean_value = Fraction(sum(month.values.values()), total_count or 1)
    return sample, full_count, scale * DISCOUNT_SCALE * applied_count, mean_value
