from types import SimpleNamespace

import numpy as np
import pytest

from guildhall.accounting.entries import Status, create_entries, encode_entries
from guildhall.accounting.pay.pool_sensitivity import HalfTotals, compute_payout_distance


def measure_distances(score, differences):
    """differences has a row per step. Member 0 is skipped, and each other member has a column."""
    entries = create_entries(1 + differences.shape[1])
    entries["member_index"] = np.arange(len(entries))
    entries["status"][1:] = Status.APPLIED
    entries["score"][1:] = score
    totals = HalfTotals(len(entries))
    for row in differences.astype("<f4"):
        totals.add_record(SimpleNamespace(entries=encode_entries(entries), half_differences=row.tobytes()))
    return totals.compute_sensitivity()


@pytest.mark.parametrize(
    ("first", "second", "expected"),
    [
        ([3, 1], [2, 2], 0.25),
        ([1, 2], [10, 20], 0),
        ([5, -9], [1, -1], 0),
        ([1, 1], [-1, 0], 1),
        ([0], [0], 0),
    ],
)
def test_payout_distance_is_the_share_of_revenue_that_moves(first, second, expected):
    assert compute_payout_distance(np.array(first), np.array(second)) == pytest.approx(expected)


def test_noise_distance_is_the_distance_without_an_effect_of_the_pool():
    pool_effects = np.tile([100.0, -100.0], (64, 500))
    noise = np.random.default_rng(0).normal(0, 1000, pool_effects.shape)
    exact, noisy = (measure_distances(1000, values) for values in (pool_effects, pool_effects + noise))
    assert (exact.payout_distance, exact.noise_distance) == pytest.approx((0.05, 0))
    assert noisy.payout_distance > 0.06
    assert noisy.noise_distance == pytest.approx(measure_distances(1000, noise).payout_distance, rel=0.1)


@pytest.mark.filterwarnings("error")
def test_distances_are_zero_when_nobody_is_paid():
    distances = measure_distances(-1000, np.ones((4, 3)))
    assert (distances.payout_distance, distances.noise_distance) == (0, 0)
