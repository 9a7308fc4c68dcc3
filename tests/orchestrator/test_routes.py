from collections import Counter

import numpy as np
from msgspec.structs import replace

from guildhall.config import Endpoint
from guildhall.orchestrator.assignment import assign_members, choose_candidates
from guildhall.transport.routes import Router, name_routes

WORKERS = [Endpoint(name=f"worker-{index}", host=f"host-{index // 2}", port=1) for index in range(8)]
HOSTS = {worker.name: worker.host for worker in WORKERS}
MEMBER_IDS = [f"member-{index:03d}" for index in range(400)]
ALL_READY = dict.fromkeys(HOSTS, frozenset(MEMBER_IDS))


def compute_indexes(readiness, workers=WORKERS, member_regions=None):
    is_ready = np.array([[member_id in each for each in readiness.values()] for member_id in MEMBER_IDS])
    return Router(workers).compute_routes(
        tuple(MEMBER_IDS), list(readiness), member_regions or {}, is_ready
    ), is_ready


def compute_routes(readiness, *arguments):
    return name_routes(MEMBER_IDS, np.array(list(readiness))[compute_indexes(readiness, *arguments)[0]])


def assign_equal_members(readiness):
    """Return the size of each nonempty shard."""
    routes, is_ready = compute_indexes(readiness)
    candidates = choose_candidates(routes, np.take_along_axis(is_ready, routes, axis=1))
    ones = np.ones(len(routes), np.int64)
    assigned = assign_members(candidates, ones, np.ones(len(readiness)), -ones, can_rebalance=False)
    return Counter(list(readiness)[index] for index in assigned)


def test_routes_span_two_hosts_and_use_all_workers():
    routes = compute_routes(ALL_READY)

    assert all(HOSTS[first] != HOSTS[second] for first, second in routes.values())
    counts = Counter(name for route in routes.values() for name in route)
    assert all(70 <= counts[name] <= 130 for name in HOSTS)


def test_routes_stay_in_the_region_of_the_member_while_it_has_workers():
    workers = [
        replace(worker, region="east" if index < 4 else "west") for index, worker in enumerate(WORKERS)
    ]
    member_regions, names = dict.fromkeys(MEMBER_IDS, "east"), list(HOSTS)

    for live_names, expected_names in (names, names[:4]), (names[4:], names[4:]):
        routes = compute_routes({name: ALL_READY[name] for name in live_names}, workers, member_regions)
        assert {name for route in routes.values() for name in route} == set(expected_names)


def test_routes_do_not_depend_on_the_order_of_workers():
    readiness = dict(reversed(ALL_READY.items()))

    assert compute_routes(readiness, WORKERS[::-1]) == compute_routes(ALL_READY)


def test_losing_a_worker_changes_only_its_routes_and_retains_their_other_worker():
    before = compute_routes(ALL_READY)
    readiness = {name: {member_id for member_id in MEMBER_IDS if name in before[member_id]} for name in HOSTS}
    del readiness["worker-3"]

    for member_id, route in compute_routes(readiness).items():
        assert len(set(route)) == 2
        assert set(before[member_id]) - set(route) == {"worker-3"} & set(before[member_id])


def test_route_retains_the_only_worker_at_which_the_member_is_ready():
    readiness = dict.fromkeys(HOSTS, frozenset()) | {"worker-5": frozenset(MEMBER_IDS)}

    routes = compute_routes(readiness)

    assert all("worker-5" in route for route in routes.values())
    assert assign_equal_members(readiness) == {"worker-5": len(MEMBER_IDS)}


def test_assignment_is_balanced():
    assert all(48 <= count <= 52 for count in assign_equal_members(ALL_READY).values())


def test_members_that_are_ready_nowhere_are_assigned():
    assert assign_equal_members({"worker-0": frozenset()}) == {"worker-0": len(MEMBER_IDS)}
