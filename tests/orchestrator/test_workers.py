import pytest
from msgspec.structs import replace

from guildhall.orchestrator.workers import WorkerPool
from guildhall.wire.step_messages import WorkerStatus

STATUS = WorkerStatus(1, 6, frozenset(), ())


def create_pool(*names):
    pool = WorkerPool(failure_timeout_seconds=1)
    for name in names:
        pool.add_connection(name, 0)
        pool.statuses[name] = STATUS
    return pool


def test_backoff_starts_with_the_second_failure_and_grows():
    pool = create_pool("stable", "flapping")
    durations = []
    for now in (0, 20, 40, 60, 1000):
        pool.record_failure("flapping", "reason", now)
        pool.record_commit()
        durations.append(next(delay for delay in range(20) if "flapping" in pool.get_readiness(now + delay)))

    assert durations == [0, 2, 4, 8, 0]


def test_only_worker_is_used_during_its_backoff():
    pool = create_pool("only")
    pool.record_failure("only", "reason", 1)
    pool.record_failure("only", "reason", 2)

    assert list(pool.get_readiness(2)) == ["only"]


def test_worker_that_trains_during_its_backoff_is_not_displaced_when_another_backoff_ends():
    pool = create_pool("first", "second")
    for name in ("first", "first", "second", "second", "second"):
        pool.record_failure(name, "reason", 1)
    pool.record_training(pool.get_readiness(1))

    assert list(pool.get_readiness(4)) == ["first", "second"]


def test_new_leader_waits_for_statuses_until_none_has_arrived_for_half_the_failure_timeout():
    pool = create_pool("fast", "slow")
    pool.start_epoch(5, 10)
    pool.record_status("fast", STATUS, 4, 10.2)
    assert pool.is_discovering(10.6)
    assert not pool.is_discovering(10.8)

    pool.record_status("slow", STATUS, 4, 10.3)
    assert not pool.is_discovering(10.3)


def test_late_first_status_does_not_make_its_worker_the_only_one():
    pool = create_pool("first", "second")
    pool.start_epoch(5, 10)
    pool.record_status("first", STATUS, 4, 10.8)
    assert pool.is_discovering(11.2)


def test_leader_keeps_statuses_through_its_own_epochs_only():
    pool = create_pool("late")
    pool.start_epoch(5, 10)
    pool.record_status("late", STATUS, 4, 12)

    pool.start_epoch(6, 13)
    assert (pool.is_discovering(13), list(pool.get_readiness(13))) == (False, ["late"])

    pool.start_epoch(8, 14)
    assert (pool.is_discovering(14), list(pool.get_readiness(14))) == (True, [])


def test_worker_that_joins_during_an_epoch_delays_nothing():
    pool = create_pool("initial")
    pool.start_epoch(5, 10)
    pool.record_status("initial", STATUS, 4, 10)

    pool.add_connection("joining", 10.1)

    assert not pool.is_discovering(10.1)


@pytest.mark.parametrize(
    ("reports", "expected_names"),
    [
        ({"a0": {"b0"}}, {"a0", "a1", "c0"}),
        ({"a0": {"b0"}, "b0": {"a0", "c0"}, "c0": {"b0"}}, {"a0", "a1", "c0"}),
        ({"a0": {"a1"}}, {"a0", "b0", "b1", "c0"}),
        ({"a0": {"disconnected"}}, {"a0", "a1", "b0", "b1", "c0"}),
    ],
)
def test_one_end_of_a_broken_link_is_left_out_with_its_machine(reports, expected_names):
    pool = create_pool("a0", "a1", "b0", "b1", "c0")
    for name in pool.statuses:
        peers = frozenset(reports.get(name, ()))
        pool.statuses[name] = replace(STATUS, sharing_domain=name[0], unreachable_peers=peers)

    assert pool.get_readiness(1000).keys() == expected_names


def test_agent_with_several_connections_counts_once():
    pool = create_pool(*"abcd")
    for index, name in enumerate(pool.statuses):
        pool.statuses[name] = replace(STATUS, node_indexes=frozenset({index, 8, 9}))
    assert [len(each.get_connected_node_indexes()) for each in (create_pool(), pool)] == [0, 6]
