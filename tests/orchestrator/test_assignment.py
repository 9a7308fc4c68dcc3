import pytest

from guildhall.orchestrator.assignment import (
    SHARD_COST,
    LoadModel,
    assign_members,
    list_candidates,
    should_reassign,
)

NAMES = ("first", "second")


def test_shards_are_proportional_to_speed():
    candidates = {f"member-{index}": NAMES for index in range(30)}

    shards = assign_members(candidates, dict.fromkeys(candidates, 1), {"second": 2}, {})

    assert [len(shards[name]) for name in NAMES] == [20, 10]


def test_shards_have_equal_cost():
    costs = {"a": 1, "b": 4, "c": 1, "d": 1, "e": 1}

    assert sorted(assign_members(dict.fromkeys(costs, NAMES), costs, {}, {}).values()) == [
        list("acde"),
        ["b"],
    ]


def test_balanced_shards_are_retained():
    costs, previous = dict.fromkeys("abcd", 1), {"first": ["c", "d"], "second": ["a", "b"]}

    assert assign_members(dict.fromkeys(costs, NAMES), costs, {"first": 1.1}, previous) == previous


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
    ("first_count", "assigned_count", "is_expected"), [(51, 100, False), (60, 100, True), (50, 99, True)]
)
def test_assignment_changes_only_for_a_clear_gain_or_a_new_member(first_count, assigned_count, is_expected):
    member_ids = [f"member-{index}" for index in range(100)]
    candidates = dict.fromkeys(member_ids, NAMES)
    costs = dict.fromkeys(member_ids, 1)
    previous = {"first": member_ids[:first_count], "second": member_ids[first_count:assigned_count]}

    shards = assign_members(candidates, costs, {}, previous)

    assert should_reassign(shards, previous, candidates, costs, {}) == is_expected


def test_avoided_worker_serves_only_members_that_are_ready_nowhere_else():
    readiness = {"first": {"a"}, "second": {"a", "b"}}

    assert list_candidates(dict.fromkeys("ab", NAMES), readiness, {"second"}) == {
        "a": ["first"],
        "b": ["second"],
    }


def test_member_is_served_in_its_region_while_it_is_ready_there():
    routes = dict.fromkeys(["local", "unready", "unlabelled"], NAMES)
    readiness = {"first": set(routes), "second": {"local", "unlabelled"}}
    member_regions, worker_regions = {"local": "west", "unready": "west"}, {"first": "east", "second": "west"}

    candidates = list_candidates(routes, readiness, set(), member_regions, worker_regions)

    assert candidates == {"local": ["second"], "unready": ["first"], "unlabelled": list(NAMES)}
