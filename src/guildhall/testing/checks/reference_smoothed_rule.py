"""Version 4 of the smoothed rule as journal/settlement-rule-4.md states it, one member at a time."""

import functools
import math
import operator
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from fractions import Fraction
from typing import NamedTuple

from guildhall.accounting.pay.settlement import Settlement

_P = 10**15


class MonthSums(NamedTuple):
    """The counters are by member_id. Those up to undiscounted have the step's weight in each term."""

    total: Counter[str]
    enrollment: Counter[str]
    applied_weight: Counter[str]
    applied: Counter[str]
    vetoed: Counter[str]
    score: Counter[str]
    spread: Counter[str]
    magnitude: Counter[str]
    norm: Counter[str]
    twice_discounted: Counter[str]
    undiscounted: Counter[str]
    data_steps: Counter[str]
    samples: Counter[str]
    net_score: Counter[str]
    absolute_score: Counter[str]
    steps: Counter[str]
    due: Counter[str]
    visits: Counter[str]


class _Month(NamedTuple):
    name: str
    sums: MonthSums
    quota: int
    multiplier: int
    paid: int
    retained: int


def weigh_samples(
    settlement: Settlement,
    all_sums: Sequence[MonthSums],
    max_rate_percent: int | None,
    lengths: Mapping[str, Fraction],
    tasks: Mapping[str, str | None],
) -> dict[str, int]:
    """Return the weights before the settled month's adjustments. all_sums ends with that month."""
    if not (months := _list_counted_months(settlement.month, all_sums)):
        return {}
    pooled = MonthSums(
        *(_sum_months(months, name, lambda each: each.multiplier) for name in MonthSums._fields)
    )
    scores = _Scores(settlement, pooled, lengths, tasks)
    attendances = _measure_attendances(months, lambda each: each.paid)
    attendances |= _measure_attendances(months, lambda each: each.retained)
    paid_steps, votes = (
        _sum_months(months, name, lambda each: each.paid) for name in ("steps", "data_steps")
    )
    mean_weight = Fraction(
        sum(month.retained * month.sums.total["weight"] for month in months),
        sum(month.retained * max(month.sums.steps.values()) for month in months),
    )
    capacity = sum(month.retained * month.quota * max(month.sums.steps.values()) for month in months)
    weights = {}
    for key in pooled.applied:
        factor, others = Fraction(1), {other: attendances[other] for other in votes if other != key}
        if any(votes[other] for other in others) and attendances[key]:
            reference = average_band(others, {other: votes[other] for other in others}, 60)
            floor = (mean_weight / 1000) ** 2
            factor = min(factor, max(floor, Fraction(115 * reference, 100 * attendances[key])))
        recent = [month.paid * months[0].quota // month.quota for month in months]
        earlier = [month.retained * months[0].quota * paid_steps[key] // capacity for month in months]
        values = []
        for index, month in enumerate(months):
            value = scores.value_samples(
                key, _measure_discount(months[: index + 1], months[index + 1 :], key)
            )
            if max_rate_percent:
                value = min(
                    value, max_rate_percent * (1 + Fraction(pooled.vetoed[key], pooled.applied[key])) / 100
                )
            value *= month.sums.samples[key] * lengths[key] * scores.rate_novelty(month.sums, key)
            values.append(math.floor(value) * _find_adjustment_factor(settlement, month.name, key))
        weight = max(sum(map(operator.mul, coefficients, values)) for coefficients in (recent, earlier))
        weights[key] = math.ceil(factor * weight / 10**12)
    return weights


def average_band(values: Mapping[str, int], votes: Mapping[str, Fraction | int], percent: int) -> int:
    """Return the mean value of the fifth of the ordered votes that begins at percent."""
    mean, position, total = Fraction(0), Fraction(-percent, 20), sum(votes.values()) or 1
    for value, key in sorted((value, key) for key, value in values.items()):
        next_position = position + Fraction(5 * votes[key], total)
        mean += value * max(Fraction(0), min(Fraction(1), next_position) - max(Fraction(0), position))
        position = next_position
    return math.floor(mean)


class _Scores:
    def __init__(
        self,
        settlement: Settlement,
        pooled: MonthSums,
        lengths: Mapping[str, Fraction],
        tasks: Mapping[str, str | None],
    ) -> None:
        assert settlement.model_tasks
        self._has_heads, self._suspicions = (
            settlement.model_tasks.has_heads,
            settlement.model_tasks.suspicions,
        )
        self._early_suspicion = settlement.model_tasks.early_suspicion
        self._harm, self._sums, applied = settlement.model_tasks.harm, pooled, pooled.applied
        self._has_one_task = len(self._suspicions) == 1
        self._tasks = {
            key: tasks.get(key) if tasks.get(key) in self._suspicions and not self._has_one_task else None
            for key in applied
        }
        self._sizes = {key: pooled.undiscounted[key] // pooled.applied_weight[key] for key in applied}
        self._lengths = {key: int(1000 * lengths[key]) for key in applied}
        magnitude_rate = _P * pooled.magnitude.total() // applied.total() or 1
        self._effective = {key: _P * pooled.magnitude[key] // magnitude_rate for key in applied}
        self._rates, self._noises = {}, {}
        for key in applied:
            divisor = max(applied[key], self._effective[key])
            self._rates[key] = (
                _P * pooled.total["score"] // applied.total() + _P * pooled.score[key] // divisor
            )
            spread = _P * (pooled.spread[key] - abs(pooled.score[key])) // divisor
            self._noises[key] = (
                4000 * spread // math.isqrt(1000 * max(1000, pooled.applied_weight[key] // 1000))
            )
        self._reference = average_band(self._rates, applied, 60)
        signal = _ramp(1000 * self._reference // (average_band(self._noises, applied, 40) or 1), 1250, 2000)
        self._suspicions = {task: int(signal * each) for task, each in self._suspicions.items()}
        self._measure_group = functools.cache(self._compute_group_terms)
        self._find_low_norm = functools.cache(self._compute_low_norm)
        self._month_sums: dict[int, MonthSums] = {}

    def value_samples(self, key: str, discount: int) -> Fraction:
        sums, task, value = self._sums, self._tasks[key], Fraction(1)
        if task or self._has_one_task:
            value += self._compare_with_peers(key)
        net_share = 1000 * sums.net_score[key] // (sums.absolute_score[key] or 1)
        if task:
            task_suspicion = Fraction(self._suspicions[task], 1000)
        else:
            effect = _ramp(abs(net_share), 130, 250)
            if net_share < 0:
                effect *= self._has_heads * Fraction(1000 - self._harm, 1000)
            task_suspicion = (1 - effect) * max(self._suspicions.values()) / 1000
        general = max(_ramp(discount, 100, 250), Fraction(self._early_suspicion, 1000))
        suspicion = max(task_suspicion, general * (1 - _ramp(net_share, 300, 600)))
        noise = self._noises[key]
        full_rate = self._reference - max(noise, abs(self._reference) // 3)
        rate = self._rates[key] * (self._measure_ratio(key) if self._rates[key] > 0 else 1000) // 1000
        shortfall = _ramp(full_rate - rate, 0, max(1, 3 * full_rate // 4, noise))
        strict_value = 1 - max(shortfall, _ramp(discount, 250, 600))
        return (1 - suspicion) * value + suspicion * min(value, strict_value)

    def rate_novelty(self, month: MonthSums, key: str) -> Fraction:
        task = self._tasks[key]
        if not month.applied[key] or (self._has_heads and not (task or self._has_one_task)):
            return Fraction(1)
        self._month_sums[id(month)] = month
        low_norm = self._find_low_norm(id(month), task)
        norm = _P * month.norm[key] // month.applied[key] * self._measure_ratio(key) // 1000
        return min(Fraction(1), Fraction(5 * norm, low_norm) ** 2) if low_norm else Fraction(1)

    def _compute_low_norm(self, month_id: int, task: str | None) -> int:
        month = self._month_sums[month_id]
        votes = {key: count for key, count in month.applied.items() if self._tasks[key] == task}
        return average_band({key: _P * month.norm[key] // count for key, count in votes.items()}, votes, 10)

    def _compute_group_terms(self, task: str | None) -> tuple[dict[str, int], int, int, int, int]:
        """Return the group's rates, their median and deviation, and its typical visit size and length."""
        votes = Counter({key: count for key, count in self._sums.applied.items() if self._tasks[key] == task})
        counts = {key: self._effective[key] for key in votes}
        offset = average_band(
            {key: _P * self._sums.score[key] // (counts[key] or 1) for key in votes}, counts, 40
        )
        rates = {
            key: self._rates[key] + offset * max(0, votes[key] - counts[key]) // votes[key] for key in votes
        }
        median, noise, size, length = (
            average_band({key: values[key] for key in votes}, votes, 40)
            for values in (rates, self._noises, self._sizes, self._lengths)
        )
        limited = {
            key: min(Fraction(count), Fraction(votes.total() - count, 4)) for key, count in votes.items()
        }
        spread = average_band({key: abs(rate - median) for key, rate in rates.items()}, limited, 40)
        return rates, median, max(spread, noise), size, length

    def _measure_ratio(self, key: str) -> int:
        _, _, _, size, length = self._measure_group(self._tasks[key])
        sizes, lengths = (self._sizes[key], size), (self._lengths[key], length)
        return 1000 * max(sizes) // min(sizes) * max(lengths) // min(lengths)

    def _compare_with_peers(self, key: str) -> Fraction:
        """Return the change of the value, which is at least -1."""
        rates, median, deviation, _, _ = self._measure_group(self._tasks[key])
        deviation = max(deviation, self._noises[key])
        scale, tolerance = max(abs(median), 5 * deviation), max(deviation, abs(median) // 2)
        bounds = rates[key] * 1000 // self._measure_ratio(key), rates[key] * self._measure_ratio(key) // 1000
        rate = min(max(median, min(bounds)), max(bounds))
        rate = max(rate, min(0, median, rate + 10 * tolerance))
        change = Fraction(max(0, abs(rate - median) - tolerance), scale - tolerance) if scale else Fraction(0)
        return change if rate > median else -min(Fraction(1), change)


def _list_counted_months(last_name: str, all_sums: Sequence[MonthSums]) -> list[_Month]:
    """Return the latest first."""
    months: list[_Month] = []
    year, number = map(int, last_name.split("-"))
    age, displaced, later_weight = Fraction(0), Fraction(0), 0
    for offset, sums in enumerate(reversed(all_sums)):
        if not sums.applied or age >= 3:
            continue
        weight, (years, month_index) = sums.total["weight"], divmod(number - 1 - offset, 12)
        paid_weight = min(weight, max(0, 100_000 - later_weight)) if months else weight
        month = _Month(
            name=f"{year + years}-{month_index + 1:02}",
            sums=sums,
            quota=sums.total["quota"] // weight,
            multiplier=math.ceil(1000 * (1 - age / 3)),
            paid=_P * paid_weight // weight,
            retained=max(0, math.floor(_P * min(3 - age, 1 - displaced))),
        )
        months.append(month)
        count_so_far = sum(each.total["unweighted"] for each in all_sums[: len(all_sums) - offset])
        size = min(Fraction(1), Fraction(weight, 100_000), Fraction(sums.applied.total(), 100 * count_so_far))
        attendances = _measure_attendances([month], lambda _: 1)
        attendance = average_band({key: attendances[key] for key in sums.data_steps}, sums.data_steps, 40)
        age, displaced, later_weight = age + size, displaced + size * attendance / _P, later_weight + weight
    return months


def _sum_months(
    months: Sequence[_Month], name: str, get_coefficient: Callable[[_Month], int]
) -> Counter[str]:
    total = Counter[str]()
    for month in months:
        total.update({key: get_coefficient(month) * term for key, term in getattr(month.sums, name).items()})
    return total


def _measure_attendances(months: Sequence[_Month], get_coefficient: Callable[[_Month], int]) -> Counter[str]:
    visits, due = (_sum_months(months, name, get_coefficient) for name in ("visits", "due"))
    return Counter({key: min(_P, _P * visits[key] // count) for key, count in due.items() if count})


def _measure_discount(later: Sequence[_Month], earlier: Sequence[_Month], key: str) -> int:
    def sum_terms(months: Sequence[_Month], name: str) -> int:
        return sum(month.multiplier * getattr(month.sums, name)[key] for month in months)

    if not (count := sum_terms(later, "undiscounted")):
        return 0
    uniformity = (
        1000 * sum_terms(later, "applied") ** 2 // (count * (sum_terms(later, "twice_discounted") or 1))
    )
    earlier_count = sum_terms(earlier, "undiscounted")
    earlier_discount = 1000 * (earlier_count - sum_terms(earlier, "applied")) // (earlier_count + count // 4)
    return max(0, 1000 - uniformity - earlier_discount)


def _find_adjustment_factor(settlement: Settlement, month: str, key: str) -> Fraction:
    logs = (settlement.earlier_adjustments or {}).get(month, ()), settlement.adjustments
    earlier, current = (
        {each.member_id: 100 - each.discount_percent for each in log}.get(key, 100) for log in logs
    )
    return Fraction(min(earlier, current), current) if current else Fraction(1)


def _ramp(value: int, start: int, end: int) -> Fraction:
    return min(Fraction(1), max(Fraction(0), Fraction(value - start, end - start)))
