"""Deadlines and hedging when an exchange takes seconds, because many agents share few cores."""

import pytest

from guildhall.accounting.entries import Reason
from guildhall.learning.verdict import PASSED
from guildhall.wire.agent_messages import Pong
from guildhall.worker.visits import RequestForward
from tests.support.worker import TICK_SECONDS, WorkerHarness

MEMBER_IDS = [f"member-{index}" for index in range(4)]


class SlowAgentHarness(WorkerHarness):
    """exchange_seconds has one value per member."""

    def __init__(self, exchange_seconds, ping_seconds=0.1):
        super().__init__(MEMBER_IDS, sample_seconds=sorted(exchange_seconds)[1] / 2)
        self.ping_seconds = ping_seconds
        self._exchange_seconds = dict(zip(MEMBER_IDS, exchange_seconds, strict=True))
        self._scheduled_replies = []

    def send_reply(self, link, reply):
        if link not in self.silent_links:
            delay_seconds = self.ping_seconds if isinstance(reply, Pong) else self._exchange_seconds[link[0]]
            self._scheduled_replies.append((self.now + delay_seconds, link, reply))
            self._scheduled_replies.sort(key=lambda scheduled: scheduled[0])

    def run_step(self, **fields):
        self.start_step(**fields)
        while not self.shard.is_complete:
            self.advance_time(TICK_SECONDS)
            while self._scheduled_replies and self._scheduled_replies[0][0] <= self.now:
                self.deliver_reply(*self._scheduled_replies.pop(0)[1:])
        return list(self.finish_step().values())


UNMEASURED = {"typical_visit_seconds": 0, "visit_seconds": (0,) * 4}


@pytest.mark.parametrize("seconds", [0.5, 3, 15])
def test_no_healthy_visit_is_hedged_or_skipped(seconds):
    exchange_seconds = [ratio * seconds for ratio in (0.4, 1, 1.3, 2)]
    worker = SlowAgentHarness(exchange_seconds)
    measured = {
        "typical_visit_seconds": 2 * seconds,
        "visit_seconds": [2 * each for each in exchange_seconds],
    }
    # The first step has no measurement, and the third is that of a new leader.
    for fields in (UNMEASURED, measured, UNMEASURED):
        decisions = worker.run_step(**fields)

        assert [decision.verdict for decision in decisions] == [PASSED] * 4
        assert len(worker.list_actions(RequestForward)) == 4
        worker.ping_seconds = 2 * seconds


def test_stopped_node_is_hedged_within_the_minimum_deadline_in_the_first_step():
    worker = SlowAgentHarness([0.01] * 4)
    worker.silent_links = {(member_id, "first") for member_id in MEMBER_IDS}

    assert [decision.verdict for decision in worker.run_step(**UNMEASURED)] == [PASSED] * 4
    assert worker.now < 1.2


def test_member_that_answers_only_pings_delays_the_first_step_by_one_deadline():
    worker = SlowAgentHarness([0.01, 0.01, 0.01, 1000])

    assert [decision.verdict.reason for decision in worker.run_step(**UNMEASURED)] == [Reason.NONE] * 3 + [
        Reason.LATE
    ]
    assert worker.now < 10.5


@pytest.mark.parametrize(("ping_seconds", "max_step_seconds"), [(4, 1.7), (0.01, 1.7)])
def test_first_step_of_a_joining_worker_has_the_deadlines_of_the_cluster(ping_seconds, max_step_seconds):
    worker = SlowAgentHarness([0.01, 0.01, 0.01, 4], ping_seconds)

    assert worker.run_step(**UNMEASURED | {"typical_visit_seconds": 0.03})[-1].verdict.reason == Reason.LATE
    assert worker.now < max_step_seconds


SLOW_MODEL = {"typical_visit_seconds": 4, "visit_seconds": (4,) * 4, "round_trip_seconds": (0.05,) * 4}


def test_absent_member_does_not_delay_a_step_of_a_slow_model():
    worker = SlowAgentHarness([2] * 4, ping_seconds=0.9)
    worker.silent_links = {link for link in worker.sessions.by_link if link[0] == MEMBER_IDS[3]}

    decisions = worker.run_step(**SLOW_MODEL)

    assert [decision.verdict.reason for decision in decisions] == [Reason.NONE] * 3 + [Reason.LATE]
    assert worker.now < 4.6


def test_ping_may_wait_for_the_transfers_of_a_slow_link():
    worker = SlowAgentHarness([4] * 4, ping_seconds=3.5)

    decisions = worker.run_step(**SLOW_MODEL | {"round_trip_seconds": (1.5,) * 4})

    assert [decision.attempt.key.attempt for decision in decisions] == [0] * 4


def test_large_visit_is_not_late_in_the_first_step_of_a_new_leader():
    worker, sizes = SlowAgentHarness([0.25, 0.25, 0.25, 3], ping_seconds=0.01), (32, 32, 32, 384)
    measured = {"typical_visit_seconds": 0.5, "typical_visit_size": 32, "visit_seconds": (0.5, 0.5, 0.5, 6)}

    for fields in (measured, UNMEASURED):
        assert [each.verdict for each in worker.run_step(**fields, visit_sizes=sizes)] == [PASSED] * 4


def create_single_node_worker(exchange_seconds):
    worker = SlowAgentHarness(exchange_seconds)
    for member_id in MEMBER_IDS:
        worker.disconnect_agent((member_id, "second"))
    return worker


LOCAL_VISITS = SLOW_MODEL | {"local_flags": bytes([1] * 4)}
LAST_LINK = MEMBER_IDS[3], "first"


@pytest.mark.parametrize("ping_seconds", [1.3, 1.5, 1.7, 1.9, 3.6])
def test_node_whose_pongs_all_arrive_late_does_not_delay_a_step(ping_seconds):
    worker = create_single_node_worker([4, 4, 4, 8])
    worker.ping_seconds = ping_seconds

    assert worker.run_step(**LOCAL_VISITS)[-1].verdict.reason == Reason.LATE
    assert worker.now < 4.9


def test_node_that_recovered_during_a_long_step_takes_part_in_the_next():
    worker = create_single_node_worker([4] * 4)
    worker.silent_links = {LAST_LINK}
    assert worker.run_step(**LOCAL_VISITS)[-1].verdict.reason == Reason.LATE
    worker.silent_links = set()

    assert [decision.verdict for decision in worker.run_step(**LOCAL_VISITS)] == [PASSED] * 4


def test_node_that_is_still_stopped_is_skipped_before_the_others_finish():
    worker = create_single_node_worker([4] * 4)
    worker.silent_links = {LAST_LINK}
    worker.run_step(**LOCAL_VISITS)
    start_time = worker.now

    assert worker.run_step(**LOCAL_VISITS)[-1].verdict.reason == Reason.UNRESPONSIVE
    assert worker.now - start_time < 4.1


def test_brief_failure_does_not_make_a_step_wait_for_the_whole_timeout():
    worker = create_single_node_worker([4] * 4)
    for silent_links in {LAST_LINK}, set(), {LAST_LINK}:
        worker.silent_links, start_time = silent_links, worker.now
        worker.run_step(**LOCAL_VISITS)

    assert 4.6 < worker.now - start_time < 8


@pytest.mark.parametrize("ping_seconds", [0.1, 1.9])
def test_stopped_node_of_unknown_distance_fails_after_the_longest_round_trip(ping_seconds):
    worker = create_single_node_worker([0.01, 0.01, 4 if ping_seconds > 1 else 0.01, 0.01])
    worker.ping_seconds, worker.silent_links = ping_seconds, {LAST_LINK}

    decisions = worker.run_step(**UNMEASURED, local_flags=bytes([1] * 4))

    assert [decision.verdict.reason for decision in decisions] == [Reason.NONE] * 3 + [Reason.LATE]
    assert worker.now < 4.1


@pytest.mark.parametrize(("ping_seconds", "expected_seconds"), [(0.1, 3), (3.5, 4)])
def test_long_silence_ends_a_step_at_once_only_if_the_other_nodes_answer_pings(
    ping_seconds, expected_seconds
):
    worker = create_single_node_worker([3] * 4)
    worker.ping_seconds, worker.silent_links = ping_seconds, {LAST_LINK}
    fields = {"grace_fraction": 0.4, "visit_seconds": (8,) * 4}

    assert worker.run_step(**LOCAL_VISITS | fields)[-1].verdict.reason == Reason.LATE
    assert worker.now == pytest.approx(expected_seconds, abs=0.05)
