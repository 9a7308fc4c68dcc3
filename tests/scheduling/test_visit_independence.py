"""A visit depends only on its own member: on its quota, its period, its interval and its backlog."""

import random

import numpy as np
import pytest

from guildhall.accounting.entries import Status
from guildhall.formats.entries import get_periods
from tests.support.scheduled_steps import QUOTA, Behavior, count_applied_samples, schedule_steps

# A multiple of every period times every interval.
CYCLE_STEP_COUNT = 64


def draw_behaviors(generator):
    return [
        Behavior(is_distant=generator.random() < 0.2, interval=generator.choice((1, 1, 2, 4)))
        for _ in range(generator.randint(3, 20))
    ]


@pytest.fixture(scope="module")
def cooperatives():
    """Each has its behaviors, and the entries of one cycle after the periods have settled."""
    all_behaviors = [draw_behaviors(random.Random(seed)) for seed in range(20)]
    return [
        (behaviors, np.stack([each.entries for each in schedule_steps(behaviors, 2 * CYCLE_STEP_COUNT)]))
        for behaviors in all_behaviors
    ]


def test_each_visit_has_the_quota_of_its_period(cooperatives):
    assert {1, 2, 4} <= {period for _, entries in cooperatives for period in get_periods(entries[-1])}
    for _, entries in cooperatives:
        visits = entries[entries["status"] == Status.APPLIED]
        assert (visits["sample_count"] == QUOTA * get_periods(visits)).all()


def test_each_member_supplies_its_quota_divided_by_its_interval(cooperatives):
    for behaviors, entries in cooperatives:
        expected = [QUOTA / each.interval for each in behaviors]
        assert entries["sample_count"][CYCLE_STEP_COUNT:].mean(axis=0).tolist() == expected


def test_all_members_meet_in_one_step_of_each_cycle(cooperatives):
    for _, entries in cooperatives:
        assert (entries["status"][CYCLE_STEP_COUNT] == Status.APPLIED).all()


@pytest.mark.parametrize("seed", range(10))
def test_missed_visits_cost_no_samples_whatever_their_order_and_cause(seed):
    generator = random.Random(seed)
    behaviors = draw_behaviors(generator)
    missing = []
    for each in behaviors:
        first, middle, last = sorted(generator.choices(range(8, 56), k=3))
        ranges = generator.sample([range(first, middle), range(middle, last)], 2)
        missing.append(Behavior(each.is_distant, each.interval, (), *ranges))
    expected, actual = (count_applied_samples(schedule_steps(each, 272)) for each in (behaviors, missing))
    assert actual.tolist() == expected.tolist()


@pytest.mark.parametrize("behavior", [{}, {"interval": 2}, {"is_distant": True}])
def test_member_has_no_backlog_before_its_first_visit(behavior):
    steps = schedule_steps([Behavior(absent_steps=range(16), **behavior), *[Behavior()] * 7], 16)
    assert not any(each.entries["backlog"].any() for each in steps)
