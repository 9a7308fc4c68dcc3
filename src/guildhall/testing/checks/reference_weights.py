"""The weights of docs/credit-and-settlement.md, computed without the product's accounting code."""

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from fractions import Fraction
from typing import NamedTuple

from guildhall.accounting.settlement import Settlement


class MemberMonth(NamedTuple):
    """Sample counts are in thousandths, after the discount."""

    net_score: int
    applied_count: int
    vetoed_count: int
    entry_count: int


# By member_id.
ReferenceMonth = Mapping[str, MemberMonth]


def compute_reference_weights(
    settlement: Settlement, months: Sequence[ReferenceMonth], rule: str, max_rate_percent: int | None
) -> dict[str, int]:
    """months are all months up to that of settlement, in order. Only its adjustments are read."""
    weights = (
        _weigh_by_month(months[-1], max_rate_percent)
        if rule == "monthly"
        else _weigh_smoothly(months, max_rate_percent)
    )
    percentages = {each.member_id: 100 - each.discount_percent for each in settlement.adjustments}
    return {key: weight * percentages.get(key, 100) // 100 for key, weight in weights.items()}


def _weigh_by_month(month: ReferenceMonth, max_rate_percent: int | None) -> dict[str, int]:
    weights = {key: row.net_score for key, row in month.items() if row.net_score > 0}
    rates = {key: rate for key, rate in _compute_rates(month).items() if rate > 0}
    if max_rate_percent and rates:
        max_rate = rates[_find_median(rates, month)] * max_rate_percent / 100
        for key in rates:
            limit = math.floor(max_rate * (month[key].applied_count + month[key].vetoed_count))
            weights[key] = min(weights[key], limit)
    return weights


def _weigh_smoothly(months: Sequence[ReferenceMonth], max_rate_percent: int | None) -> dict[str, int]:
    counted = [month for month in months if _compute_rates(month)]
    total_count = _count_applied_samples(counted)
    while len(counted) > 3 and 20 * _count_applied_samples(counted[1:]) >= total_count:
        del counted[0]
    values, step_counts = Counter[str](), Counter[str]()
    # Each of the last two months counts twice as much as the one before it.
    for index, month in enumerate(counted, min(0, 3 - len(counted))):
        shift = max(0, index)
        values.update({key: value << shift for key, value in _value_month(month, max_rate_percent).items()})
        step_counts.update({key: row.entry_count << shift for key, row in month.items()})
    return {
        key: -(-value * counted[-1][key].entry_count // step_counts[key]) for key, value in values.items()
    }


def _count_applied_samples(months: Sequence[ReferenceMonth]) -> int:
    return sum(row.applied_count for month in months for row in month.values())


def _value_month(month: ReferenceMonth, max_rate_percent: int | None) -> dict[str, int]:
    rates = _compute_rates(month)
    median_key = _find_median(rates, month)
    median = rates[median_key]
    deviations = {key: abs(rate - median) for key, rate in rates.items() if key != median_key}
    tolerance = deviations[_find_median(deviations, month)] if deviations else Fraction(0)
    scale = max(abs(median), 5 * tolerance)
    values = {}
    for key in rates:
        rate = max(rates[key], min(Fraction(0), median, rates[key] + 10 * tolerance))
        change = max(Fraction(0), abs(rate - median) - tolerance) / (scale - tolerance) if scale else 0
        value = math.floor(month[key].applied_count * (1 + change if rate > median else 1 - change))
        if max_rate_percent:
            value = min(value, (month[key].applied_count + month[key].vetoed_count) * max_rate_percent // 100)
        values[key] = max(0, value)
    return values


def _compute_rates(month: ReferenceMonth) -> dict[str, Fraction]:
    return {
        key: Fraction(row.net_score, row.applied_count) for key, row in month.items() if row.applied_count
    }


def _find_median(values: Mapping[str, Fraction], month: ReferenceMonth) -> str:
    """Return the first member, by value and then by member_id, that completes half of the applied samples."""
    total_count, running_count = sum(month[key].applied_count for key in values), 0
    for _, key in sorted((value, key) for key, value in values.items()):
        running_count += month[key].applied_count
        if 2 * running_count >= total_count:
            break
    return key
