from guildhall.formats.wire.step_messages import WorkerStatus
from guildhall.orchestrator.workers import WorkerPool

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
        pool.record_failure("flapping", now)
        durations.append(next(delay for delay in range(20) if "flapping" in pool.get_readiness(now + delay)))

    assert durations == [0, 2, 4, 8, 0]


def test_only_worker_is_used_during_its_backoff():
    pool = create_pool("only")
    pool.record_failure("only", 1)
    pool.record_failure("only", 2)

    assert list(pool.get_readiness(2)) == ["only"]


def test_new_epoch_waits_for_all_statuses_up_to_half_the_failure_timeout():
    pool = create_pool("fast", "slow")
    pool.start_epoch(10)
    pool.statuses["fast"] = STATUS
    assert pool.is_discovering(10.4)
    assert not pool.is_discovering(10.5)

    pool.statuses["slow"] = STATUS
    assert not pool.is_discovering(10.1)


def test_worker_that_joins_during_an_epoch_delays_nothing():
    pool = create_pool("initial")
    pool.start_epoch(10)
    pool.statuses["initial"] = STATUS

    pool.add_connection("joining", 10.1)

    assert not pool.is_discovering(10.1)


def test_agent_with_two_connections_counts_once():
    assert [create_pool(*names).count_agents() for names in ("", "a", "ab", "abcd")] == [0, 6, 6, 12]
