"""A step closes without nodes that have stopped, and waits for those that are only queued or busy."""

import math
from itertools import cycle, pairwise

import numpy as np
import pytest

from guildhall.accounting.entries import Reason, decode_entries
from guildhall.scheduling.deadlines import StepCloser, compute_grace_fraction
from guildhall.scheduling.durations import MAX_OVERRUN_SHARE, DurationEstimate, Visits
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler
from guildhall.wire.agent_messages import Pong
from guildhall.wire.step_messages import CloseStep, ShardProgress, StepKey, WorkerStatus
from tests.support.worker import WorkerHarness

MEMBER_IDS = [f"member-{index}" for index in range(16)]
LINKS = [(member_id, "first") for member_id in MEMBER_IDS]


def create_worker():
    """Each member has one connected node."""
    worker = WorkerHarness(MEMBER_IDS)
    for member_id in MEMBER_IDS:
        worker.disconnect_agent((member_id, "second"))
    return worker


def start_step(worker, silent_links, scale=1, **fields):
    worker.silent_links = set(silent_links)
    defaults = {
        "grace_fraction": 0.6,
        "typical_visit_seconds": 0.05 * scale,
        "visit_seconds": (0.05 * scale,) * 16,
        "round_trip_seconds": (0.001,) * 16,
        "local_flags": bytes([1] * 16),
    }
    worker.start_step(**defaults | fields)


def list_overdue_counts(worker):
    return [report.overdue_count for report in worker.list_actions(ShardProgress)]


def close_step(worker):
    worker.perform_actions(worker.shard.close_step(CloseStep(StepKey(1, worker.step)), worker.now))


def finish_step(worker):
    """Return the reason of the first member."""
    return worker.finish_step()[MEMBER_IDS[0]].verdict.reason


def answer_requests(worker, link, message_type=object):
    for item in [each for each in worker.unanswered if each[0] == link and isinstance(each[1], message_type)]:
        worker.unanswered.remove(item)
        worker.deliver_reply(*item)


def miss_step(worker):
    start_step(worker, LINKS[:1])
    worker.advance_time(0.07)
    close_step(worker)
    assert finish_step(worker) == Reason.LATE


@pytest.mark.parametrize("scale", [1, 10])
def test_stopped_node_is_overdue_after_a_time_that_follows_the_step(scale):
    worker = create_worker()
    start_step(worker, LINKS[:1], scale)
    worker.advance_time(0.04 * scale)
    close_step(worker)
    assert not list_overdue_counts(worker) and not worker.shard.is_complete

    worker.advance_time(0.02 * scale)
    assert worker.list_actions(ShardProgress) == [ShardProgress(StepKey(1, 0), 15, 1)]
    assert not worker.shard.is_complete
    close_step(worker)
    assert finish_step(worker) == Reason.LATE


@pytest.mark.parametrize(("scale", "interval_seconds"), [(1, 0.02), (40, 0.2)])
def test_queued_visits_that_answer_no_ping_are_not_late_while_others_finish(scale, interval_seconds):
    worker = create_worker()
    start_step(worker, LINKS, scale)
    for link in reversed(LINKS):
        worker.advance_time(interval_seconds)
        answer_requests(worker, link)

    assert list_overdue_counts(worker) == [0]
    assert {decision.verdict.reason for decision in worker.finish_step().values()} == {Reason.NONE}


def test_node_that_answers_a_ping_before_the_step_closes_is_awaited():
    worker = create_worker()
    start_step(worker, LINKS[:1])
    worker.advance_time(0.07)
    answer_requests(worker, LINKS[0], Pong)
    close_step(worker)
    worker.advance_time(0.5)
    worker.answer_requests()
    decision = worker.finish_step()[MEMBER_IDS[0]]
    assert (decision.verdict.reason, decision.visit_seconds) == (Reason.NONE, 0)


def test_paused_node_returns_at_once_and_is_awaited_the_next_time():
    worker = create_worker()
    miss_step(worker)
    worker.advance_time(0.2)
    worker.answer_requests()
    worker.advance_time(0.02)
    assert not any(
        MEMBER_IDS[0] not in each.message.ready_member_ids for each in worker.list_actions(WorkerStatus)
    )

    start_step(worker, LINKS[:1])
    worker.advance_time(0.5)
    assert not list_overdue_counts(worker)
    worker.answer_requests()
    assert finish_step(worker) == Reason.NONE


def test_node_that_had_stopped_for_seconds_is_not_awaited_the_next_time():
    worker = create_worker()
    miss_step(worker)
    worker.advance_time(3)
    worker.answer_requests()
    worker.advance_time(1.1)
    miss_step(worker)


def test_delayed_node_counts_as_distant_only_after_many_times_its_delay():
    worker = create_worker()
    miss_step(worker)
    for seconds, expected_reason in (20, Reason.UNRESPONSIVE), (5, Reason.NONE):
        worker.advance_time(seconds)
        worker.deliver_reply(LINKS[0], Pong(worker.now - 1.5))
        start_step(worker, LINKS[:1])
        worker.advance_time(1.5 * (expected_reason == Reason.NONE))
        answer_requests(worker, LINKS[0], worker.list_attempts(MEMBER_IDS[1])[0].reply_type)
        assert finish_step(worker) == expected_reason


def test_long_timeout_of_the_first_step_readmits_no_delayed_node():
    worker = create_worker()
    start_step(worker, LINKS[:1], typical_visit_seconds=0, visit_seconds=(0,) * 16)
    worker.advance_time(10.1)
    assert finish_step(worker) == Reason.LATE
    worker.deliver_reply(LINKS[0], Pong(worker.now - 3))
    start_step(worker, LINKS[:1])
    assert finish_step(worker) == Reason.UNRESPONSIVE


def test_member_that_was_late_at_another_worker_costs_no_second_wait():
    worker = create_worker()
    start_step(worker, LINKS[:1], late_steps={0: -1, 1: -1})
    reasons = [decision.verdict.reason for decision in worker.finish_step().values()]
    assert reasons == [Reason.UNRESPONSIVE] + [Reason.NONE] * 15


def test_member_that_timed_out_in_the_first_step_returns_only_after_a_prompt_ping():
    worker, fields = create_worker(), {"visit_seconds": (2.25,) * 16, "round_trip_seconds": (math.inf,) * 16}
    start_step(worker, LINKS[:1], late_steps={0: -1}, **fields)
    finish_step(worker)
    worker.deliver_reply(LINKS[0], Pong(worker.now - 1.5))
    start_step(worker, [], **fields)
    assert finish_step(worker) == Reason.UNRESPONSIVE


def test_stopped_node_on_a_slow_link_is_hedged_before_its_reply_is_due():
    worker = WorkerHarness()
    fields = {"visit_seconds": (0.42, 0.05), "round_trip_seconds": (0.4, 0.001), "local_flags": bytes([1, 1])}
    session = worker.run_step(**fields)["archive"].attempt.session
    session.least_ping_seconds = 0.06
    for seconds in [0.03] * 99 + [2]:
        worker.sessions.pong_delays.record_delay(seconds)
    worker.silent_links = {session.link}
    worker.start_step(**fields)
    worker.advance_time(0.1)
    assert not worker.shard.is_complete
    worker.advance_time(0.02)
    assert worker.finish_step()["archive"].attempt.session is not session


def test_step_closes_after_the_grace_period_only_without_less_than_one_percent_of_its_visits():
    assert [StepCloser().can_close_step(0, 376, count) for count in (1, 3, 4)] == [True, True, False]
    closer, counts = StepCloser(), [(0, 3), (2, 1), (3, 4), (3, 3)]
    expected = [True, False, False, True]
    assert [closer.can_close_step(step, 376, count) for step, count in counts] == expected
    assert compute_grace_fraction(100) == 0


@pytest.mark.parametrize(
    ("silence_seconds", "silence_fraction", "expected_seconds"),
    [(0.2, 0.1, 0.27), (0.1, 0.4, 0.47), (5, 0, 1.05)],
)
def test_step_without_a_grace_period_waits_for_the_silence_timeout(
    silence_seconds, silence_fraction, expected_seconds
):
    worker = create_worker()
    worker.run_step()
    fields = {"silence_seconds": silence_seconds, "silence_fraction": silence_fraction}
    start_step(worker, LINKS[:3], grace_fraction=0, **fields)
    worker.advance_time(expected_seconds - 0.02)
    assert not worker.shard.is_complete
    worker.advance_time(0.04)
    assert finish_step(worker) == Reason.LATE


def test_node_that_returned_soon_after_a_silence_timeout_is_awaited_longer():
    worker, fields = create_worker(), {"grace_fraction": 0, "silence_seconds": 0.2, "silence_fraction": 0}
    worker.run_step()
    for expected_reason in Reason.LATE, Reason.NONE:
        start_step(worker, LINKS[:1], **fields)
        worker.advance_time(0.6)
        worker.answer_requests()
        assert finish_step(worker) == expected_reason


def test_silence_timeout_follows_the_visits_and_the_longest_delay_of_a_pong():
    worker, estimate, indexes, ones = (
        create_worker(),
        DurationEstimate(),
        np.arange(16),
        np.ones(16, np.int64),
    )
    estimate.add_members(16)

    def record_steps(count, *ping_durations):
        for seconds in ping_durations:
            worker.deliver_reply(LINKS[0], Pong(worker.now - seconds))
        for _ in range(count):
            visits = Visits(indexes, 0 * ones, ones, ones, 0.02 * ones, 0.001 * ones)
            estimate.record_step(visits._replace(pong_delay_seconds=worker.sessions.take_pong_delay()), 0.1)
        return estimate.silence_seconds, estimate.silence_fraction

    assert record_steps(128, 0.001, 0.5) == pytest.approx((0.08, 0.5))
    assert record_steps(1, 0.001, 0.1, 3) == pytest.approx((0.4, 0.5), 0.02)
    assert record_steps(100)[0] > 0.38


@pytest.mark.parametrize(("ping_seconds", "expected_reason"), [(0.1, Reason.NONE), (3, Reason.UNRESPONSIVE)])
def test_first_step_admits_a_long_transfer_but_no_longer_round_trip(ping_seconds, expected_reason):
    worker = create_worker()
    start_step(worker, LINKS[:1], typical_visit_seconds=0, visit_seconds=(0,) * 16)
    worker.advance_time(3)
    answer_requests(worker, LINKS[0])
    assert finish_step(worker) == Reason.NONE
    worker.advance_time(ping_seconds)
    answer_requests(worker, LINKS[0])
    start_step(worker, [])
    assert finish_step(worker) == expected_reason


@pytest.mark.parametrize("protected_member_count", [0, 6])
def test_simulated_step_closes_without_a_paused_node(protected_member_count):
    """The simulator lets a step of five members close early. A timeout would take more than a second."""
    shape = ClusterShape(
        member_count=6,
        protected_member_count=protected_member_count,
        nodes_per_member=1,
        target_batch_size=48,
        client_count=0,
    )
    with simulate_cluster(Scheduler(seed=0), shape) as cluster:
        cluster.has_random_failures = False
        cluster.scheduler.advance_time(4)
        first_step = cluster.checker.model_version
        cluster.processes["member-0-node-0"].pause_process()
        cluster.scheduler.advance_time(2)
        cluster.processes["member-0-node-0"].resume_process()
        cluster.scheduler.advance_time(3)

    records = cluster.checker.records[first_step:]
    assert max(later.timestamp - earlier.timestamp for earlier, later in pairwise(records)) < 0.7
    entries = [decode_entries(record.entries) for record in records]
    assert [each["reason"][0] for each in entries].count(Reason.LATE) == 1
    assert not any(each["reason"][1:].any() for each in entries)
    assert entries[-1]["sample_count"].tolist() == [10, 8, 8, 8, 8, 8]


def test_node_beyond_the_longest_round_trip_delays_only_the_first_step():
    worker, fields = create_worker(), {"round_trip_seconds": (math.inf,) * 16}
    start_step(worker, LINKS[:1], typical_visit_seconds=0, visit_seconds=(0,) * 16, **fields)
    worker.advance_time(2.5)
    answer_requests(worker, LINKS[0])
    assert finish_step(worker) == Reason.NONE
    start_step(worker, LINKS[:1], **fields)
    assert finish_step(worker) == Reason.UNRESPONSIVE


def list_visit_times(durations, has_transfer):
    """Run steps of 0.5 s with three near members. durations has the first member's transits, in a cycle."""
    estimate, indexes, ones = DurationEstimate(), np.arange(4), np.ones(4, np.int64)
    estimate.add_members(4)
    now, visit_times, transits = 0.0, [], cycle(durations)
    while now < 2000:
        is_visited = ~estimate.find_slow_members(now)
        estimate.record_plan(is_visited, now)
        round_trips = np.array([next(transits) if is_visited[0] else 0, 0.01, 0.01, 0.01])
        columns = indexes, 0 * ones, ones, ones, round_trips + 0.02, round_trips
        visit_times += [(now, round_trips[0])] * int(is_visited[0])
        step_seconds = 0.5 + round_trips[0]
        visits = Visits(*(each[is_visited] for each in columns), has_transfer=has_transfer)
        estimate.record_step(visits, step_seconds)
        now += step_seconds
    return visit_times


@pytest.mark.parametrize("durations", [[2.4], [7], [28], [7, 0.01], [28] + [0.01] * 5, [3, 9, 0.01]])
def test_long_transfers_take_a_bounded_share_of_the_time_in_any_pattern(durations):
    long_seconds = sum(
        seconds for _, seconds in list_visit_times(durations, has_transfer=True) if seconds > 2
    )
    assert 0.5 * MAX_OVERRUN_SHARE < long_seconds / 2000 < 1.2 * MAX_OVERRUN_SHARE


@pytest.mark.parametrize(
    ("durations", "has_transfer"), [([5, 5] + [1.2] * 100, True), ([20] + [1.2] * 200, True), ([3.8], False)]
)
def test_occasional_whole_model_or_distance_alone_postpones_no_visit(durations, has_transfer):
    visits = list_visit_times(durations, has_transfer)
    assert all(
        later[0] - earlier[0] == pytest.approx(earlier[1] + 0.5) for earlier, later in pairwise(visits)
    )


def compute_stall_share(durations, is_completed):
    """Return the share of time that steps wait for the first member, whose computations take durations.

    Each step is planned before the previous one is recorded.
    """
    estimate, indexes, ones = DurationEstimate(), np.arange(4), np.ones(4, np.int64)
    estimate.add_members(4)
    now, stall_seconds, computations, is_planned = 0.0, 0.0, cycle(durations), np.ones(4, bool)
    while now < 2000:
        is_visited, is_planned = is_planned, ~estimate.find_slow_members(now)
        estimate.record_plan(is_planned, now)
        seconds = np.array([next(computations) if is_visited[0] else 0, 0, 0, 0])
        round_trips = 0.01 * ((seconds == 0) | is_completed)
        columns = indexes, 0 * ones, ones, ones, seconds + 0.03, round_trips
        estimate.record_step(Visits(*(each[is_visited] for each in columns)), 0.5 + seconds[0])
        now += 0.5 + seconds[0]
        stall_seconds += seconds[0]
    return stall_seconds / now


@pytest.mark.parametrize("is_completed", [False, True])
@pytest.mark.parametrize("durations", [[8], [8, 0], [7, 0, 0], [3, 9, 0], [20] + [0] * 5])
def test_stalling_disk_takes_a_bounded_share_of_the_time_in_any_pattern(durations, is_completed):
    assert 0.5 * MAX_OVERRUN_SHARE < compute_stall_share(durations, is_completed) < 1.25 * MAX_OVERRUN_SHARE
