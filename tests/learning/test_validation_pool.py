import numpy as np
import pytest

from guildhall.accounting.steps.validation_draw import ValidationDraw
from guildhall.learning.validation_pool import PartEvaluation, combine_parts, expand_draw, split_draw


def test_recorded_draw_always_expands_to_the_same_rows():
    assert expand_draw(ValidationDraw(2**63 - 1, 6), 65536).tolist() == [
        19360,
        44631,
        56405,
        51666,
        55792,
        64745,
    ]


@pytest.mark.parametrize("pool_size", [1, 2, 7, 8])
def test_pool_within_the_draw_size_is_drawn_whole(pool_size):
    assert sorted(expand_draw(ValidationDraw(5, 8), pool_size)) == list(range(pool_size))


def test_rows_are_distinct_equally_likely_and_stay_in_their_half():
    draws = np.array([expand_draw(ValidationDraw(seed, 10), 40) for seed in range(4000)])
    assert all(len(set(rows)) == 10 for rows in draws)
    assert np.bincount(draws.ravel()) == pytest.approx([1000] * 40, rel=0.12)
    assert set(draws[:, :5].ravel()).isdisjoint(draws[:, 5:].ravel())


def test_halves_follow_neither_sorted_nor_alternating_tasks():
    first_half = expand_draw(ValidationDraw(0, 2000), 2000)[:1000]
    assert [np.mean(first_half < 1000), np.mean(first_half % 2)] == pytest.approx([0.5, 0.5], abs=0.05)


@pytest.mark.parametrize(("sample_count", "parts_per_half"), [(1, 1), (2, 3), (11, 1), (11, 2), (64, 5)])
def test_combined_evaluation_does_not_depend_on_the_parts(sample_count, parts_per_half):
    gradients = np.random.default_rng(0).standard_normal((sample_count, 3), np.float32)
    losses = np.arange(sample_count, dtype=np.float64)
    parts = split_draw(sample_count, parts_per_half)
    result = combine_parts([PartEvaluation(losses[part], gradients[part].mean(0)) for part in parts])
    first, second = np.split(gradients, [sample_count // 2])
    expected_difference = first.mean(0) - second.mean(0) if len(first) else 0
    assert result.losses.tolist() == losses.tolist()
    assert result.gradient == pytest.approx(gradients.mean(0), abs=1e-6)
    assert result.half_difference_gradient == pytest.approx(expected_difference, abs=1e-6)
