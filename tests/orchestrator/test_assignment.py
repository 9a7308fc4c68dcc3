import pytest

from guildhall.formats.wire.step_messages import WorkerStatus
from guildhall.orchestrator.assignment import LoadModel, assign_members, list_candidates
from guildhall.orchestrator.workers import MAX_WARM_UP_SECONDS, WARM_UP_SECONDS, WorkerPool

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


def test_slower_of_traversal_and_scoring_determines_the_slowdown():
    model, end_times = LoadModel(), {"first": (1, 2), "second": (1.5, 2), "third": (0.25, 1)}
    model.start_shards(0, dict.fromkeys(end_times, 1), now=0)
    for name, (traversal_end_time, scoring_end_time) in end_times.items():
        model.finish_traversal(name, 0, traversal_end_time)
        model.finish_scoring(name, 0, scoring_end_time)

    assert model.estimate_slowdowns() == {"first": 1, "second": 1.5, "third": 0.75}


def test_time_spent_on_earlier_shards_does_not_count_as_slowness():
    model = LoadModel()
    for step in range(3):
        model.start_shards(step, {"first": 10, "second": 10, "third": 5}, now=0)
    for step in range(3):
        for name, seconds in {"first": 1, "second": 1.5, "third": 0.5}.items():
            model.finish_scoring(name, step, now=(step + 1) * seconds)

    assert model.estimate_slowdowns() == pytest.approx({"first": 1, "second": 1.5, "third": 1})


def test_warming_worker_serves_only_members_that_are_ready_nowhere_else():
    readiness = {"first": {"a"}, "second": {"a", "b"}}

    assert list_candidates(dict.fromkeys("ab", NAMES), readiness, {"second"}) == {
        "a": ["first"],
        "b": ["second"],
    }


@pytest.mark.parametrize(
    ("growth_seconds", "expected_end"), [(3, 3 + WARM_UP_SECONDS), (99, MAX_WARM_UP_SECONDS)]
)
def test_reconnected_worker_warms_up_until_its_agents_have_connected(growth_seconds, expected_end):
    pool = WorkerPool(1)
    for name in NAMES:
        pool.add_connection(name, 0)
    pool.remove_connection("second")
    pool.add_connection("second", 0)

    for now in range(100):
        pool.record_status("second", WorkerStatus(1, min(now, growth_seconds), frozenset(), ()), now)
        assert pool.list_warming_workers(now) == ({"second"} if now < expected_end else set())


def test_member_is_served_in_its_region_while_it_is_ready_there():
    routes = dict.fromkeys(["local", "unready", "unlabelled"], NAMES)
    readiness = {"first": set(routes), "second": {"local", "unlabelled"}}
    member_regions, worker_regions = {"local": "west", "unready": "west"}, {"first": "east", "second": "west"}

    candidates = list_candidates(routes, readiness, set(), member_regions, worker_regions)

    assert candidates == {"local": ["second"], "unready": ["first"], "unlabelled": list(NAMES)}
