"""Version 2 of the smoothed rule, with which release 0.4.0 settled."""

from typing import NamedTuple

import pytest

from guildhall.accounting.pay.month_totals import MonthTotals
from guildhall.accounting.pay.rate_limit import SampleCounts
from guildhall.accounting.pay.settlement import settle_totals
from guildhall.accounting.pay.weighted_totals import CooperativeTotals, MemberTotals

FULL_COUNT = 1000


class MemberMonth(NamedTuple):
    net_score: int
    applied_count: int
    vetoed_count: int
    entry_count: int


def create_month(**rows):
    """A row is a MemberMonth, or the net score of a member with FULL_COUNT samples in 100 steps."""
    return {
        key: row if isinstance(row, MemberMonth) else MemberMonth(row, FULL_COUNT, 0, 100)
        for key, row in rows.items()
    }


def settle_months(*months, rule="smoothed"):
    """Settle the last of months."""
    history, rows = [], {}
    for month in months:
        rows = dict.fromkeys(rows, MemberMonth(0, 0, 0, 0)) | month
        net_scores = {key: row.net_score for key, row in rows.items()}
        sample_counts = {key: SampleCounts(row.applied_count, row.vetoed_count) for key, row in rows.items()}
        entry_counts = {key: row.entry_count for key, row in rows.items()}
        earlier_count = sum(totals.applied_count for totals in history)
        members = {key: MemberTotals(step_count=count) for key, count in entry_counts.items()}
        tables = members, net_scores, sample_counts, entry_counts
        history.insert(0, MonthTotals("2027-01", 0, 0, earlier_count, CooperativeTotals(), *tables))
    return settle_totals(history, 10_000, rule, 120, rule_version=2)


LEARNING_MONTH = create_month(a=1000, b=1100, c=900, d=1000, e=1050)


def test_learning_month_pays_by_score_beyond_the_tolerance():
    settlement = settle_months(LEARNING_MONTH | create_month(useless=0, half=450, crafted=90_000))
    assert settlement.weights == dict.fromkeys("abcde", 1000) | {"useless": 0, "half": 500, "crafted": 1200}
    assert list(settlement.excess_scores) == ["crafted"]


@pytest.mark.parametrize("offset", [0, -500], ids=["converged", "overfitted"])
def test_noise_does_not_separate_equal_members(offset):
    scores = {"a": 849, "b": -400, "c": 20, "d": -300, "e": 350}
    month = create_month(**{key: score + offset for key, score in scores.items()})
    assert min(settle_months(month, rule="monthly").amounts.values()) == 0
    amounts = settle_months(month).amounts.values()
    assert 1800 < min(amounts) <= max(amounts) < 2400


def test_negative_score_within_the_noise_costs_as_much_as_a_score_of_zero():
    converged_month = create_month(a=30, b=70, c=50, d=90, e=100, f=60, zero=0, joiner=-300, harmful=-900)
    weights = settle_months(converged_month).weights
    assert 800 < weights["joiner"] == weights["zero"] < weights["c"]
    assert weights["harmful"] == 0
    assert settle_months(LEARNING_MONTH | create_month(harmful=-300)).weights["harmful"] == 0


@pytest.mark.parametrize("paused_month", [{}, create_month(a=MemberMonth(0, 0, 0, 3))])
def test_month_without_applied_updates_repeats_the_last_weights(paused_month):
    months = LEARNING_MONTH, create_month(a=5, b=-9, c=0, d=MemberMonth(0, 0, FULL_COUNT, 100), e=4)
    settlement = settle_months(*months, *[paused_month] * 5)
    assert (settlement.amounts, settlement.unallocated_cents) == (settle_months(*months).amounts, 0)


def test_paused_month_pays_for_entries_without_sample_counts():
    month = create_month(a=MemberMonth(300, 0, 0, 9), b=MemberMonth(100, 0, 0, 9))
    assert settle_months(month, {}).amounts == {"a": 7500, "b": 2500}


def test_joiner_is_paid_in_full_and_departed_member_is_not():
    month = create_month(a=10, b=10, joiner=10, late_joiner=MemberMonth(5, FULL_COUNT // 2, 0, 50))
    weights = settle_months(LEARNING_MONTH, LEARNING_MONTH, month).weights
    assert [weights[key] for key in ("a", "joiner", "late_joiner", "d")] == [1000, 1000, 500, 0]


def test_vetoed_samples_earn_nothing_and_their_cost_is_spread_over_three_months():
    month = LEARNING_MONTH | create_month(a=MemberMonth(0, 0, FULL_COUNT, 100))
    weights = [settle_months(*[LEARNING_MONTH] * 2, *[month] * count).weights["a"] for count in (1, 2, 3)]
    assert weights == [429, 143, 0]


def test_short_month_does_not_cost_a_distant_member_its_pay():
    month = create_month(a=MemberMonth(0, 0, 0, 2), d=MemberMonth(7, 20, 0, 2))
    weights = settle_months(LEARNING_MONTH, month).weights
    assert weights["a"] == weights["d"] == 20


def test_months_of_one_step_do_not_replace_the_month_that_trained_the_model():
    trained_month = LEARNING_MONTH | create_month(idle=MemberMonth(0, 0, 0, 100))
    short_month = dict.fromkeys("abcde", MemberMonth(0, 0, 0, 1)) | {"idle": MemberMonth(0, 10, 0, 1)}
    amounts = settle_months(trained_month, *[short_month] * 6).amounts
    assert 0 < amounts["idle"] < amounts["a"] / 4
