import numpy as np
import pytest

from guildhall.accounting.discounts import MAX_DISCOUNT, compute_discounts
from guildhall.accounting.entries import Status, create_entries
from guildhall.accounting.pay_rules import PayRules
from guildhall.accounting.quotas import Allocation
from guildhall.accounting.standings import AGREEMENT_SCALE, RECENCY_SCALE, advance_standings
from guildhall.formats.standings import STANDING_LAG_STEPS

MEMBER_COUNT = 5
ALLOCATION = Allocation(np.arange(MEMBER_COUNT), {}, np.zeros(MEMBER_COUNT, np.int64))
HONEST_COLUMNS = {
    "member_index": np.arange(MEMBER_COUNT),
    "status": Status.APPLIED,
    "sample_count": 10,
    "update_norm": 0.01,
    "compared_count": 10,
    "agreement_count": 10,
    "expected_agreement": 9 * AGREEMENT_SCALE,
}
DEVIATIONS = {
    "norm": ({"update_norm": 0.06}, 750),
    "repeats": ({"recency": 9 * RECENCY_SCALE}, 894),
    "labels": ({"agreement_count": 5}, MAX_DISCOUNT),
}


class History:
    """standings is indexed by model version."""

    def __init__(self, **columns):
        self._columns = HONEST_COLUMNS | columns
        self.standings = [np.zeros(0)]

    def add_steps(self, step_count, **first_member_columns):
        for _ in range(step_count):
            entries = create_entries(MEMBER_COUNT)
            for name, values in self._columns.items():
                entries[name] = values
            for name, value in first_member_columns.items():
                entries[name][0] = value
            self.standings.append(advance_standings(self.standings[-1], entries))

    def plan_discounts(self, steps_ahead=0):
        return compute_discounts(
            PayRules(), ALLOCATION, self.standings[-1 - steps_ahead], steps_ahead
        ).tolist()


@pytest.mark.parametrize(("columns", "expected"), DEVIATIONS.values(), ids=DEVIATIONS)
def test_only_the_deviating_member_is_discounted_and_it_recovers(columns, expected):
    history = History()
    history.add_steps(300, **columns)
    assert history.plan_discounts() == [pytest.approx(expected, abs=2), 0, 0, 0, 0]
    history.add_steps(300)
    assert history.plan_discounts() == [0] * MEMBER_COUNT


def test_norm_limit_spares_a_member_whose_trunk_gradient_grows_too():
    history = History(trunk_norm=0.008)
    history.add_steps(10, update_norm=0.1, trunk_norm=0.08)
    assert history.plan_discounts() == [0] * MEMBER_COUNT
    history.add_steps(300, update_norm=0.1)
    assert history.plan_discounts()[0] > 900


def test_vetoed_steps_do_not_clear_a_discount():
    history = History()
    history.add_steps(50, agreement_count=5)
    history.add_steps(300, status=Status.VETOED, update_norm=0)
    assert history.plan_discounts()[0] == MAX_DISCOUNT


def test_discounts_do_not_depend_on_the_pipeline_depth():
    history = History()
    history.add_steps(STANDING_LAG_STEPS)
    observed = set()
    for index in range(50):
        history.add_steps(1, update_norm=0.02 + index / 1000)
        expected = history.plan_discounts()
        observed.add(expected[0])
        assert all(
            history.plan_discounts(steps_ahead) == expected for steps_ahead in range(STANDING_LAG_STEPS)
        )
    assert len(observed) > 30
