"""Prices the difference between a member's amount and that of an average member without losses. No I/O."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from fractions import Fraction
from typing import NamedTuple

from guildhall.accounting.control import ControlState
from guildhall.accounting.sample_losses import (
    LossCause,
    MemberEntries,
    attribute_losses,
    compute_average_quota,
    estimate_applied_count,
    remove_idle_entries,
)
from guildhall.accounting.settlement import Settlement, allocate_revenue
from guildhall.accounting.valuation import MonthValues, compute_weight
from guildhall.formats.entries import DISCOUNT_SCALE

NOT_ENROLLED = LossCause("absence", "not_enrolled")
SCORE = LossCause("score", "score")
RATE_LIMIT = LossCause("rate_limit", "rate_limit")
ADJUSTMENT = LossCause("adjustment", "adjustment")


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
    controls: Mapping[str, ControlState],
    samples: Mapping[str, MemberEntries],
) -> list[Cost]:
    """Return the costs, the largest first. months are those of settlement; the mappings are by month.

    The reference is a member with the average quota and the median rate, enrolled and applied in every step.
    """
    weights, step_counts = (
        defaultdict[LossCause, Fraction](Fraction),
        defaultdict[LossCause, Fraction](Fraction),
    )
    for month in months:
        totals, control = month.totals, controls[month.totals.month]
        average_count = DISCOUNT_SCALE * compute_average_quota(control)
        sample_value = month.median_value
        if not totals.applied_count and (total_count := average_count * sum(totals.entry_counts.values())):
            # Release 0.1.0 recorded no totals of samples, so the mean rate stands in for the median.
            sample_value = sum(month.values.values()) / total_count
        # Steps in which nobody earned cost nothing, except under version 1 of the smoothed rule.
        idle_counts = totals.idle_entry_counts if settlement.rule_version > 1 and totals.applied_count else {}
        idle_count = idle_counts.get(member_id, 0)
        entry_count = totals.entry_counts.get(member_id, 0) - idle_count
        if month is months[0]:
            step_count = totals.end_step - totals.start_step - max(idle_counts.values(), default=0)
            step_counts[NOT_ENROLLED] += step_count - entry_count
            weights[NOT_ENROLLED] = sample_value * average_count * step_counts[NOT_ENROLLED]
        if not (entry_count and (factor := month.factors[member_id])):
            continue
        sample = remove_idle_entries(samples[totals.month], Fraction(idle_count, entry_count + idle_count))
        applied_count = totals.sample_counts[member_id].applied
        if not totals.applied_count:
            applied_count = estimate_applied_count(sample, entry_count)
        missing_count = average_count * entry_count - applied_count
        losses = attribute_losses(control, member_id, sample, entry_count, missing_count)
        for cause, loss in losses.items():
            weights[cause] += factor * sample_value * loss.sample_count
            step_counts[cause] += loss.step_count
        value = month.values.get(member_id, 0)
        weights[SCORE] += factor * (sample_value * applied_count - value)
        weights[RATE_LIMIT] += factor * (value - month.limited_values.get(member_id, 0))
    weights[ADJUSTMENT] += compute_weight(months, member_id) - settlement.weights.get(member_id, 0)
    price = _compute_price(settlement, member_id, sum(weights.values(), Fraction(0)))
    costs = (
        Cost(cause, round(price * weight), round(step_counts[cause])) for cause, weight in weights.items()
    )
    return sorted((cost for cost in costs if cost.cents or cost.step_count), key=lambda cost: -cost.cents)


def divide_amount(settlement: Settlement, member_id: str, months: Sequence[MonthValues]) -> dict[str, int]:
    """Return, by counted month in calendar order, the part of the member's amount that pays for it."""
    weights = {each.totals.month: compute_weight([each], member_id) for each in reversed(months)}
    return allocate_revenue(settlement.amounts.get(member_id, 0), weights)


def _compute_price(settlement: Settlement, member_id: str, lost_weight: Fraction) -> Fraction:
    """Return the cents per unit of weight between the member's amount and its amount without lost_weight.

    Other members' weights stay fixed, so a price at the actual weight would overstate a large loss.
    """
    total_weight = sum(settlement.weights.values())
    if total_weight == 0:
        return settlement.revenue_cents / lost_weight if lost_weight > 0 else Fraction(0)
    if (other_weight := total_weight - settlement.weights.get(member_id, 0)) == 0:
        return Fraction(0)
    return settlement.revenue_cents * other_weight / (total_weight * (total_weight + lost_weight))
