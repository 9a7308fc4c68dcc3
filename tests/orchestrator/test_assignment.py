import numpy as np
import pytest

from guildhall.orchestrator.assignment import SHARD_COST, LoadModel, assign_members, choose_candidates

NAMES = ("first", "second")


def assign_to_two_workers(costs, slowdowns=(1, 1), previous=None):
    candidates = np.tile([0, 1], (len(costs), 1))
    arrays = map(np.array, (costs, slowdowns, previous or [-1] * len(costs)))
    return assign_members(candidates, *arrays, can_rebalance=True).tolist()


def test_shards_are_proportional_to_speed():
    assert assign_to_two_workers([1] * 30, (1, 2)).count(0) == 20


def test_shards_have_equal_cost():
    assert assign_to_two_workers([1, 4, 1, 1, 1]) in ([0, 1, 0, 0, 0], [1, 0, 1, 1, 1])


def test_balanced_shards_are_retained():
    assert assign_to_two_workers([1] * 4, (1.1, 1), [1, 1, 0, 0]) == [1, 1, 0, 0]


def test_slowdown_is_the_relative_cpu_time_of_equal_shards_within_bounds():
    model = LoadModel()
    for name, cpu_seconds in {"a": 0.01, "b": 1.5, "c": 2, "d": 3, "e": 100}.items():
        model.record_shard(name, 10, cpu_seconds)

    assert model.estimate_slowdowns() == pytest.approx({"a": 0.5, "b": 0.75, "c": 1, "d": 1.5, "e": 2})


def test_larger_shard_does_not_count_as_slowness():
    model = LoadModel()
    for name, cost in zip(NAMES, (5, 50), strict=True):
        model.record_shard(name, cost, SHARD_COST + cost)

    assert model.estimate_slowdowns() == dict.fromkeys(NAMES, 1)


@pytest.mark.parametrize(
    ("first_count", "new_count", "expected_move_count"), [(53, 0, 0), (60, 0, 10), (53, 1, 1)]
)
def test_members_move_only_for_a_clear_gain(first_count, new_count, expected_move_count):
    previous = [0] * first_count + [1] * (100 - first_count - new_count) + [-1] * new_count

    assigned = assign_to_two_workers([1] * 100, previous=previous)

    assert np.count_nonzero(np.subtract(assigned, previous)) == expected_move_count


def test_later_preference_decides_only_between_workers_that_the_earlier_ones_rank_equally():
    is_ready = np.array([[1, 1], [0, 1], [1, 1], [0, 0], [1, 1]], bool)
    is_in_region = np.array([[0, 0], [1, 0], [0, 1], [0, 1], [1, 1]], bool)
    is_not_avoided = np.array([[1, 0]] * 4 + [[1, 1]], bool)

    candidates = choose_candidates(np.tile([0, 1], (5, 1)), is_ready, is_in_region, is_not_avoided)

    assert candidates.tolist() == [[0, 0], [1, 1], [1, 1], [1, 1], [0, 1]]
