"""A settlement's weights, from entries and without the product's accounting code.

journal/settlement-rule-4.md has the formulas, and journal/continuous-settlement.md those of version 3.
"""

import functools
import math
import statistics
from collections import Counter
from collections.abc import Mapping, Sequence
from fractions import Fraction
from typing import NamedTuple

from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.entries import Entries, Reason, Status
from guildhall.accounting.pay.settlement import Settlement
from guildhall.testing.checks.reference_smoothed_rule import MonthSums, average_band, weigh_samples


class ReferenceStep(NamedTuple):
    entries: Entries
    batch_size: int


def compute_reference_weights(
    settlement: Settlement,
    member_ids: Sequence[str],
    months: Sequence[Sequence[ReferenceStep]],
    rule: str,
    max_rate_percent: int | None,
    pay_rules: PayRules | None = None,
) -> dict[str, int]:
    """months are all months up to that of settlement, in order.

    Only the rule version, the adjustments and the model's tasks of settlement are read, and only the token
    counts and tasks of pay_rules.
    """
    # It is empty only if pay_rules name no member.
    tasks: dict[str, str | None] = {}
    if pay_rules:
        tasks = {**dict.fromkeys(pay_rules.mean_token_counts or ()), **(pay_rules.member_tasks or {})}
    lengths = dict.fromkeys(member_ids, Fraction(1))
    if pay_rules and pay_rules.default_token_count:
        for key, count in (pay_rules.mean_token_counts or {}).items():
            lengths[key] = Fraction(math.ceil(Fraction(1000 * count, pay_rules.default_token_count)), 1000)
    percentages = {each.member_id: 100 - each.discount_percent for each in settlement.adjustments}
    if rule == "monthly":
        weights = _weigh_by_month(member_ids, months[-1], max_rate_percent)
    else:
        sums = [_sum_steps(member_ids, steps) for steps in months]
        if settlement.rule_version == 3:
            weights = _weigh_smoothly(sums, max_rate_percent, lengths, tasks)
        else:
            weights = weigh_samples(settlement, sums, max_rate_percent, lengths, tasks)
    return {key: weight * percentages.get(key, 100) // 100 for key, weight in weights.items()}


def _read_rows(member_ids: Sequence[str], entries: Entries) -> list[tuple[str, int, int, int, int, float]]:
    """Return each entry's member_id, status, samples, paid thousandths of samples, score and norm."""
    counts = entries["sample_count"].astype(int) - entries["excluded_count"]
    paid_counts = counts * (1000 - entries["discount"].astype(int) + entries["norm_discount"])
    columns = entries["status"], counts, paid_counts, entries["score"], entries["update_norm"]
    keys = [member_ids[index] for index in entries["member_index"].tolist()]
    return list(zip(keys, *(column.tolist() for column in columns), strict=True))


def _weigh_by_month(
    member_ids: Sequence[str], steps: Sequence[ReferenceStep], max_rate_percent: int | None
) -> dict[str, int]:
    scores, counts = Counter[str](), {status: Counter[str]() for status in Status}
    for entries, _ in steps:
        for key, status, _, paid_count, score, _ in _read_rows(member_ids, entries):
            scores[key] += score
            counts[Status(status)][key] += paid_count
    weights, applied, vetoed = dict(+scores), counts[Status.APPLIED], counts[Status.VETOED]
    rates = sorted((Fraction(weights[key], applied[key]), key) for key in weights if applied[key])
    total_count, running_count = sum(applied[key] for _, key in rates), 0
    for rate, median_key in rates:
        running_count += applied[median_key]
        if max_rate_percent and 2 * running_count >= total_count:
            max_rate = rate * max_rate_percent / 100
            limits = {key: math.floor(max_rate * (applied[key] + vetoed[key])) for _, key in rates}
            return {key: min(weight, limits.get(key, weight)) for key, weight in weights.items()}
    return weights


def _sum_steps(member_ids: Sequence[str], steps: Sequence[ReferenceStep]) -> MonthSums:
    sums = MonthSums(*(Counter[str]() for _ in MonthSums._fields))
    for entries, batch_size in steps:
        rows = _read_rows(member_ids, entries)
        if not (applied_rows := [row for row in rows if row[1] == Status.APPLIED]):
            continue
        _, _, counts, paid_counts, scores, norms = zip(*applied_rows, strict=True)
        total_count, total_score = sum(paid_counts), sum(scores)
        total_magnitude = sum(map(abs, scores))
        weight = min(1000, math.ceil(1000 * Fraction(3 * sum(counts), 2 * batch_size) ** 2))
        average_quota = 1000 * batch_size // (len(rows) - entries["reason"].tolist().count(Reason.NO_DATA))
        median_square = statistics.median_high(
            norm**2 / count for norm, count in zip(norms, counts, strict=True)
        )
        sums.total.update(weight=weight, score=weight * total_score, unweighted=total_count)
        sums.total["quota"] += weight * average_quota
        schedule = entries[["reason", "period_exponent", "sample_count", "backlog"]].tolist()
        for (key, *_), (reason, exponent, sample_count, backlog) in zip(rows, schedule, strict=True):
            sums.steps[key] += 1
            sums.data_steps[key] += reason != Reason.NO_DATA
            if reason not in (Reason.NOT_DUE, Reason.PROFILE_COST, Reason.NO_DATA):
                sums.due[key] += 4 * 2**exponent
                sums.visits[key] += (5 if backlog else 4) * 2**exponent if sample_count else 0
        size_factors = (1000 - entries["size_discount"].astype(int)).tolist()
        for (key, status, count, paid_count, score, norm), size_factor in zip(
            rows, size_factors, strict=True
        ):
            sums.enrollment[key] += weight * average_quota
            if status == Status.VETOED:
                sums.vetoed[key] += weight * paid_count
            if status == Status.APPLIED:
                ratio = min(5000, int(1000 * (norm**2 / count) / median_square)) if median_square else 1000
                sums.applied_weight[key] += weight
                sums.applied[key] += weight * paid_count
                sums.undiscounted[key] += weight * size_factor * count
                sums.twice_discounted[key] += weight * paid_count**2 // (size_factor * count)
                sums.samples[key] += paid_count
                sums.net_score[key] += score
                sums.absolute_score[key] += abs(score)
                excess = weight * score - weight * paid_count * total_score // total_count
                sums.score[key] += excess
                sums.spread[key] += abs(excess)
                sums.magnitude[key] += weight * paid_count * total_magnitude // total_count
                sums.norm[key] += weight * paid_count * ratio // 1000
    return sums


def _weigh_smoothly(
    months: Sequence[MonthSums],
    max_rate_percent: int | None,
    lengths: Mapping[str, Fraction],
    tasks: Mapping[str, str | None],
) -> dict[str, int]:
    months = [month for month in months if month.applied]
    values, enrollment, paid_enrollment = (dict[str, Fraction]() for _ in range(3))
    age, later_weight = Fraction(0), 0
    for index, month in reversed(list(enumerate(months))):
        if age >= 3:
            break
        weight = month.total["weight"]
        latest_quota = Fraction(months[-1].total["quota"], months[-1].total["weight"])
        paid_weight = min(weight, max(0, 100_000 - later_weight)) if later_weight else weight
        for sums, terms, coefficient in (
            (values, _value_month(month, max_rate_percent, lengths, tasks), 3 - age),
            (enrollment, month.enrollment, 3 - age),
            (paid_enrollment, month.enrollment, paid_weight * latest_quota / month.total["quota"]),
        ):
            sums.update({key: sums.get(key, 0) + coefficient * term for key, term in terms.items()})
        count_so_far = sum(each.total["unweighted"] for each in months[: index + 1])
        age += min(
            Fraction(1), Fraction(weight, 100_000), Fraction(month.applied.total(), 100 * count_so_far)
        )
        later_weight += weight
    return {key: math.ceil(value * paid_enrollment[key] / enrollment[key]) for key, value in values.items()}


def _value_month(
    month: MonthSums,
    max_rate_percent: int | None,
    lengths: Mapping[str, Fraction],
    tasks: Mapping[str, str | None],
) -> dict[str, int]:
    applied = month.applied
    mean_rate = 10**15 * month.total["score"] // applied.total()
    magnitude_rate = 10**15 * month.magnitude.total() // applied.total() or 1
    divisors = {key: max(applied[key], 10**15 * month.magnitude[key] // magnitude_rate) for key in applied}
    rates = {key: (mean_rate + 10**15 * month.score[key] // divisors[key]) // lengths[key] for key in applied}
    spreads = {key: 10**15 * (month.spread[key] - abs(month.score[key])) // divisors[key] for key in applied}
    roots = {key: math.isqrt(1000 * max(1000, month.applied_weight[key])) for key in applied}
    noises = {key: 3000 * spread // roots[key] // lengths[key] for key, spread in spreads.items()}
    norms = {key: 10**15 * month.norm[key] // applied[key] for key in applied}
    low_norm = average_band(norms, applied, 10)
    values = {}
    overall_median = average_band(rates, applied, 40)
    min_rate = min(overall_median, overall_median // 16)
    effective = {key: 10**15 * month.magnitude[key] // magnitude_rate for key in applied}
    full_rates = {
        key: (mean_rate + 10**15 * month.score[key] // (effective[key] or 1)) // lengths[key]
        for key in applied
    }
    for task in {tasks.get(key) for key in applied} if tasks else ():
        counts = {key: count for key, count in effective.items() if tasks.get(key) == task}
        typical = max(min_rate, average_band({key: full_rates[key] for key in counts}, counts, 40))
        for key, count in counts.items():
            rates[key] += (typical - mean_rate // lengths[key]) * max(0, applied[key] - count) // applied[key]

    @functools.cache
    def measure_task(task: str | None) -> tuple[int, int]:
        peers = Counter({key: count for key, count in applied.items() if tasks.get(key) == task})
        median = average_band({key: rates[key] for key in peers}, peers, 40)
        votes = {key: min(Fraction(peers[key]), Fraction(peers.total() - peers[key], 4)) for key in peers}
        spread = average_band({key: abs(rates[key] - median) for key in peers}, votes, 40)
        noise = average_band({key: noises[key] for key in peers}, peers, 40)
        return max(median, min_rate), max(spread, noise)

    for key in rates:
        median, common_deviation = measure_task(tasks.get(key))
        deviation = max(common_deviation, noises[key])
        scale, tolerance = max(abs(median), 5 * deviation), max(deviation, abs(median) // 3)
        rate = max(rates[key], min(0, median, rates[key] + 10 * tolerance))
        change = Fraction(max(0, abs(rate - median) - tolerance), scale - tolerance) if scale else Fraction(0)
        value = max(Fraction(0), applied[key] * (1 + change if rate > median else 1 - change))
        if max_rate_percent:
            value = min(value, Fraction(max_rate_percent, 100) * (applied[key] + month.vetoed[key]))
        value *= lengths[key]
        values[key] = math.floor(value * min(1, Fraction(5 * norms[key], low_norm) ** 2 if low_norm else 1))
    return values
