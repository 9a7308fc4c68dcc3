"""The invariants of the smoothed rule, on seeded histories from the production scheduler."""

import dataclasses
import functools
import random

import pytest

from guildhall.accounting.pay.valuation import RULE_VERSION
from tests.support.random_steps import get_percentages, settle_months
from tests.support.scheduled_steps import Behavior, count_applied_samples, schedule_steps

STEP_COUNT = 256
SEEDS = range(6)


def settle_steps(*months, version=RULE_VERSION):
    """Return the percentages of the last of months."""
    member_count = max(len(step.entries) for month in months for step in month)
    return get_percentages(settle_months(*months, version=version), member_count)


def draw_behavior(generator):
    """It has a distance, an interval, vetoes and an outage after which it has time to catch up."""
    outage_start = generator.randrange(8, 64)
    return Behavior(
        is_distant=generator.random() < 0.3,
        interval=generator.choice((1, 1, 2, 4)),
        vetoed_steps=generator.choice(((), (), range(STEP_COUNT), range(generator.randrange(STEP_COUNT)))),
        absent_steps=range(outage_start, outage_start + generator.choice((0, 0, 32))),
    )


@functools.cache
def create_mixed_steps(seed):
    generator = random.Random(seed)
    behaviors = [Behavior(), Behavior(is_distant=True), Behavior(interval=2)]
    behaviors += (draw_behavior(generator) for _ in range(generator.randint(2, 9)))
    return schedule_steps(behaviors, STEP_COUNT)


def measure_pay_per_sample(steps, version=RULE_VERSION):
    """Return the lowest pay per applied sample, relative to the highest."""
    counts = count_applied_samples(steps)
    prices = settle_steps(steps, [], version=version)[counts > 0] / counts[counts > 0]
    return prices.min() / prices.max()


@pytest.mark.parametrize("seed", SEEDS)
def test_sample_earns_the_same_whatever_the_periods_intervals_vetoes_and_outages(seed):
    assert measure_pay_per_sample(create_mixed_steps(seed)) == pytest.approx(1, abs=1e-6)


def test_those_histories_are_paid_unequally_by_version_3():
    assert min(measure_pay_per_sample(create_mixed_steps(seed), version=3) for seed in SEEDS) < 0.7


@pytest.mark.parametrize("member_count", [3, 5])
def test_members_with_one_interval_earn_the_same_whatever_their_index(member_count):
    percentages = settle_steps(schedule_steps([Behavior(interval=2)] * member_count, 64))
    assert percentages == pytest.approx([100 / member_count] * member_count)


@pytest.mark.parametrize("field", ["vetoed_steps", "absent_steps"])
def test_distant_member_loses_nothing_by_what_other_distant_members_do(field):
    others = [Behavior(is_distant=True, **{field: range(STEP_COUNT)})] * 2
    steps = schedule_steps([*[Behavior()] * 5, Behavior(is_distant=True), *others], STEP_COUNT)
    assert settle_steps(steps)[:6] == pytest.approx([100 / 6] * 6)


@pytest.mark.parametrize("absent_count", [1, 2, 4])
@pytest.mark.parametrize("behavior", [Behavior(interval=2), Behavior(interval=4), Behavior(is_distant=True)])
def test_outage_changes_no_ratio_between_the_members_that_stay_online(behavior, absent_count):
    absent = Behavior(absent_steps=range(STEP_COUNT // 2, STEP_COUNT))
    steps = schedule_steps([Behavior(), behavior, *[absent] * absent_count], STEP_COUNT)
    first, second = settle_steps(steps)[:2] / count_applied_samples(steps)[:2]
    assert first == pytest.approx(second, rel=0.001)


@pytest.mark.parametrize("outage_step_count", [20, 55, 64])
def test_member_that_stays_online_in_the_others_outage_earns_like_them(outage_step_count):
    absent = Behavior(absent_steps=range(10, 10 + outage_step_count))
    steps = schedule_steps([Behavior(), *[absent] * 5], 10 + 5 * outage_step_count)
    assert settle_steps(steps) == pytest.approx([100 / 6] * 6)


@pytest.mark.parametrize("seed", SEEDS)
def test_admission_date_changes_no_pay_in_any_later_month(seed):
    generator = random.Random(seed)
    start_step = generator.choice((100, 400))
    late = Behavior(admission_step=start_step)
    early = dataclasses.replace(late, admission_step=generator.randrange(start_step), start_step=start_step)
    steps = schedule_steps([*[Behavior()] * 3, early, late], start_step + generator.choice((20, 128)))
    month_end = generator.choice((start_step, start_step - 10))
    for paused_months in [], [[]]:
        percentages = settle_steps(steps[:month_end], steps[month_end:], *paused_months)
        assert percentages[3] == pytest.approx(percentages[4]) and percentages[3] > 0


@pytest.mark.parametrize("seed", SEEDS)
def test_member_gains_at_most_15_percent_by_training_alone(seed):
    generator = random.Random(seed)
    member_count, first_step = generator.randint(3, 8), generator.choice((100, 300))
    other = Behavior(absent_steps=range(first_step, 10**6))
    steps = schedule_steps([Behavior(), *[other] * (member_count - 1)], 3 * first_step)
    month_end = generator.choice((0, first_step, 2 * first_step))
    assert member_count * settle_steps(steps[:month_end], steps[month_end:])[0] <= 115


def test_groups_that_train_by_day_and_by_night_earn_the_same():
    day, night = Behavior(absent_steps=range(200, 400)), Behavior(absent_steps=range(200))
    assert settle_steps(schedule_steps([day] * 2 + [night] * 8, 400)) == pytest.approx([10] * 10)


def test_founder_that_misses_a_short_resumption_keeps_its_pay():
    steps = schedule_steps([*[Behavior()] * 5, Behavior(absent_steps=range(2000, 2020))], 2020)
    assert settle_steps(steps[:2000], steps[2000:], []) == pytest.approx([100 / 6] * 6, rel=0.01)


@pytest.mark.parametrize("seed", SEEDS)
def test_equal_members_with_noisy_scores_earn_the_same_per_sample_within_5_percent(seed):
    generator = random.Random(seed)
    behaviors = [dataclasses.replace(draw_behavior(generator), deviation=2000) for _ in range(9)]
    steps = schedule_steps([Behavior(deviation=2000), *behaviors], STEP_COUNT, seed)
    assert measure_pay_per_sample(steps) >= 0.95


@pytest.mark.parametrize("behavior", [Behavior(), Behavior(interval=2), Behavior(is_distant=True)])
def test_useless_member_earns_at_most_a_fifth_whatever_its_schedule(behavior):
    behaviors = [dataclasses.replace(behavior, rate=rate, deviation=300) for rate in (0, 1000)]
    steps = schedule_steps([*behaviors, *[Behavior(deviation=300)] * 6], STEP_COUNT)
    useless, honest = settle_steps(steps)[:2]
    assert useless <= 0.2 * honest
