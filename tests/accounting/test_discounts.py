import numpy as np
import pytest

from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.control.quotas import Allocation
from guildhall.accounting.entries import Status, create_entries
from guildhall.accounting.pay.discounts import MAX_DISCOUNT, compute_discounts, compute_norm_discounts
from guildhall.accounting.steps.standings import RECENCY_SCALE, UNIT, advance_standings
from guildhall.formats.entries import DISCOUNT_SCALE
from guildhall.formats.standings import STANDING_LAG_STEPS

MEMBER_COUNT = 5
ALLOCATION = Allocation(np.arange(MEMBER_COUNT), {}, np.zeros(MEMBER_COUNT, np.int64))
HONEST_COLUMNS = {
    "member_index": np.arange(MEMBER_COUNT),
    "status": Status.APPLIED,
    "sample_count": 10,
    "update_norm": 0.01,
    "compared_count": 10,
    "label_weight": 10 * UNIT,
}
DEVIATIONS = {
    "norm": ({"update_norm": 0.06}, 750),
    "repeats": ({"recency": 9 * RECENCY_SCALE}, 894),
    "labels": ({"wrong_label_weight": 9 * UNIT}, MAX_DISCOUNT),
}


class History:
    """standings is indexed by model version."""

    def __init__(self, **columns):
        self._columns = HONEST_COLUMNS | columns
        self.standings = [np.zeros(0, np.int64)]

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


def simulate_converged_discounts(protected_count, unprotected_count, first_norm_factor=1):
    """Return the discounts by step and member index. The protected members have the first indexes.

    Norms are exponentially distributed, so their mean square is about 4 times their median square.
    """
    indexes = np.arange(protected_count + unprotected_count)
    allocation = Allocation(indexes, {}, np.zeros(len(indexes), np.int64))
    generator, standings, discounts = np.random.default_rng(0), np.zeros(0, np.int64), []
    entries = create_entries(len(indexes))
    entries["member_index"], entries["status"], entries["sample_count"] = indexes, Status.APPLIED, 32
    entries["is_protected"] = indexes < protected_count
    for _ in range(600):
        entries["update_norm"] = generator.exponential(0.01, len(indexes))
        entries["trunk_norm"] = np.where(entries["is_protected"], 0, 0.8 * entries["update_norm"])
        entries["update_norm"][0] *= first_norm_factor
        standings = advance_standings(standings, entries)
        discounts.append(compute_discounts(PayRules(), allocation, standings))
    # The earlier standings cover less than one horizon.
    return np.array(discounts[200:])


COHORT_SIZES = [(40, 360), (40, 40), (40, 0)]


@pytest.mark.parametrize(("protected_count", "unprotected_count"), COHORT_SIZES)
def test_skewed_norms_discount_no_honest_member(protected_count, unprotected_count):
    assert not simulate_converged_discounts(protected_count, unprotected_count).any()


@pytest.mark.parametrize("norm_factor", [2, 10, 100])
@pytest.mark.parametrize(("protected_count", "unprotected_count"), COHORT_SIZES)
def test_scaled_protected_update_is_discounted_to_the_norm_limit(
    protected_count, unprotected_count, norm_factor
):
    discounts = simulate_converged_discounts(protected_count, unprotected_count, norm_factor)
    applied_percent = 100 * norm_factor * (1 - discounts[:, 0].mean() / DISCOUNT_SCALE)
    assert applied_percent == pytest.approx(PayRules().max_norm_percent, rel=0.1)
    assert not discounts[:, 1:].any()


def test_unlabelled_text_is_not_compared_with_protected_updates():
    history = History(is_protected=[0, 0, 1, 1, 1], update_norm=[3, 3, 1, 1, 1])
    history.add_steps(300)
    assert not any(history.plan_discounts())


def test_inflated_unlabelled_text_is_discounted_beside_protected_updates():
    history = History(is_protected=[0, 0, 0, 1, 1], update_norm=[18, 3, 3, 1, 1])
    history.add_steps(300)
    assert history.plan_discounts() == [pytest.approx(750, abs=2), 0, 0, 0, 0]


def test_inflated_protected_update_is_discounted_beside_unlabelled_text():
    history = History(is_protected=[1, 1, 1, 0, 0], update_norm=[4, 1, 1, 3, 3])
    history.add_steps(300)
    assert history.plan_discounts() == [pytest.approx(625, abs=2), 0, 0, 0, 0]


def test_vetoed_steps_do_not_clear_a_discount():
    history = History()
    history.add_steps(50, wrong_label_weight=9 * UNIT)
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


def test_one_visit_is_too_little_evidence_for_a_norm_discount():
    history = History(trunk_norm=0.005)
    history.add_steps(1, update_norm=0.018)
    history.add_steps(2, update_norm=0)
    assert history.plan_discounts()[0] == 0
    history.add_steps(6, update_norm=0.018)
    assert history.plan_discounts()[0] == pytest.approx(250, abs=2)


def test_one_visit_of_a_far_too_large_norm_is_discounted():
    history = History(trunk_norm=0.005)
    history.add_steps(1, update_norm=1)
    history.add_steps(2, update_norm=0)
    assert history.plan_discounts()[0] > 970


def test_inflated_update_that_is_clipped_to_the_median_norm_is_fully_discounted():
    history = History(trunk_norm=0.009)
    history.add_steps(5, trunk_norm=0.00003)
    assert history.plan_discounts()[0] == MAX_DISCOUNT


def test_wrong_labels_of_a_protected_member_lower_its_paid_samples():
    history = History(is_protected=1, compared_count=0)
    history.add_steps(100, update_norm=0.1, wrong_label_weight=9 * UNIT)
    assert history.plan_discounts()[0] == MAX_DISCOUNT
    assert not compute_norm_discounts(PayRules(), ALLOCATION, history.standings[-1]).any()


def test_one_visit_of_ten_wrong_labels_is_too_little_evidence():
    history = History()
    history.add_steps(1, wrong_label_weight=10 * UNIT)
    history.add_steps(2, update_norm=0)
    assert history.plan_discounts()[0] == 0


def test_extreme_columns_do_not_overflow():
    history = History(update_norm=2e-30, trunk_norm=1e-30, sample_count=1)
    history.add_steps(600, update_norm=3e38, label_weight=2**32 - 1, wrong_label_weight=-(2**31))
    assert history.plan_discounts()[1:] == [0] * 4
    history = History(update_norm=2e-4, trunk_norm=1e-4, sample_count=1)
    history.add_steps(3000, update_norm=10)
    assert history.plan_discounts() == [MAX_DISCOUNT, 0, 0, 0, 0]


def test_standings_of_an_earlier_release_are_no_history():
    history = History()
    history.standings = [np.full(19 * MEMBER_COUNT, 7.0)]
    assert not any(history.plan_discounts())
    history.add_steps(1)
    expected = History()
    expected.add_steps(1)
    np.testing.assert_array_equal(history.standings[-1], expected.standings[-1])
