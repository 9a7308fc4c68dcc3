"""A step that closes early waits for the others' progress, not for a timeout."""

import pytest

from guildhall.accounting.entries import Reason, Status
from tests.support.worker import NODE_IDS, WorkerHarness

MEMBER_IDS = [f"member-{index}" for index in range(12)]
LINKS = [(member_id, NODE_IDS[0]) for member_id in MEMBER_IDS]
EXPECTED_SECONDS = 0.2


@pytest.fixture
def worker():
    worker = WorkerHarness(MEMBER_IDS)
    for member_id in MEMBER_IDS:
        for node_id in NODE_IDS[1:]:
            worker.disconnect_agent((member_id, node_id))
    return worker


def start_step(worker, silent_count, closes_early=True, first_seconds=EXPECTED_SECONDS):
    worker.silent_links = set(LINKS[:silent_count])
    visit_seconds = (first_seconds, *[EXPECTED_SECONDS] * 11)
    worker.start_step(closes_early=closes_early, visit_seconds=visit_seconds)


def measure_wait(worker):
    start_time = worker.now
    while not worker.shard.is_complete:
        timer_time = worker.shard.get_timer_time(worker.now)
        worker.advance_time(0.05)
        assert not worker.shard.is_complete or timer_time <= worker.now
    return worker.now - start_time


def answer_member(worker, link):
    worker.silent_links.remove(link)
    for each in [each for each in worker.unanswered if each[0] == link]:
        worker.unanswered.remove(each)
        worker.deliver_reply(*each)


@pytest.mark.parametrize(
    ("silent_count", "closes_early", "first_seconds", "expected_seconds"),
    [(3, True, 0.2, 0.3), (3, False, 0.2, 1.2), (4, True, 0.2, 1.2), (1, True, 0.6, 0.9)],
    ids=["stragglers", "rare stragglers", "no bulk", "distant member"],
)
def test_last_visits_get_half_their_expected_time_more(
    worker, silent_count, closes_early, first_seconds, expected_seconds
):
    start_step(worker, silent_count, closes_early, first_seconds)
    assert measure_wait(worker) == pytest.approx(expected_seconds, abs=0.051)
    reasons = [decision.verdict.reason for decision in worker.finish_step().values()]
    assert reasons == [Reason.LATE] * silent_count + [Reason.NONE] * (12 - silent_count)


def test_queued_visits_are_not_late_while_replies_keep_arriving(worker):
    start_step(worker, 12)
    for link in LINKS:
        worker.advance_time(0.05)
        answer_member(worker, link)
    assert {decision.verdict.status for decision in worker.finish_step().values()} == {Status.APPLIED}


def test_slow_node_that_answers_a_ping_gets_the_whole_timeout(worker):
    start_step(worker, 1)
    worker.advance_time(0.25)
    worker.deliver_reply(*worker.unanswered.pop())
    worker.advance_time(0.6)
    worker.answer_requests()
    assert worker.finish_step()[MEMBER_IDS[0]].verdict.status == Status.APPLIED


def test_node_whose_route_has_grown_gets_the_whole_timeout_in_its_next_visit(worker):
    start_step(worker, 1)
    measure_wait(worker)
    worker.finish_step()
    worker.answer_requests()
    start_step(worker, 1)
    worker.advance_time(0.8)
    worker.answer_requests()
    assert worker.finish_step()[MEMBER_IDS[0]].verdict.status == Status.APPLIED
