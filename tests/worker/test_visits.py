import pytest

from guildhall.accounting.control import events
from guildhall.accounting.entries import Reason, Status
from guildhall.accounting.profiles import DenyAll, ExcludeTask, MaxSkillGain
from guildhall.config import Disclosure
from guildhall.wire.agent_messages import BackwardRequest, ForwardReply, Hello, LocalReply, Pong, VisitFailed
from guildhall.wire.step_messages import WorkerStatus
from guildhall.worker.attempts import LocalAttempt
from guildhall.worker.shard import FilterJob, Shard
from guildhall.worker.visits import RequestForward, TrunkJob
from tests.support.worker import ARCHIVE_LINKS, EMPTY, MEMBER_IDS, QUOTA, WorkerHarness, get_initial_cursor


def list_reasons(decisions):
    return [decision.verdict.reason for decision in decisions.values()]


@pytest.mark.parametrize("is_local", [False, True])
def test_duplicate_replies_count_once(worker, is_local):
    worker.reply_count = 3

    assert list_reasons(worker.run_step(local_flags=bytes([is_local] * 2))) == [Reason.NONE] * 2
    assert len(worker.list_actions(TrunkJob)) == len(worker.list_actions(FilterJob)) == 2
    assert len(worker.list_actions(BackwardRequest)) == (0 if is_local else 2)


def test_step_of_another_epoch_reads_other_samples_from_the_same_node():
    attempts = []
    for epoch in (1, 2, 3):
        worker = WorkerHarness()
        worker.core.epoch = epoch
        attempts.append(worker.run_step()["archive"].attempt)

    assert len({(each.node.index, each.sample_start) for each in attempts}) == 1
    assert len({each.request.permutation_seed for each in attempts}) == 3


def test_slow_node_is_hedged_and_its_late_reply_is_discarded(worker):
    worker.silent_links = ARCHIVE_LINKS
    worker.start_step()
    (slow_attempt,) = worker.list_attempts("archive")
    worker.silent_links = {slow_attempt.session.link}
    worker.advance_time(0.2)

    attempt = worker.finish_step()["archive"].attempt
    assert (attempt.key.attempt, attempt.node.index) == (1, 1 - slow_attempt.node.index)
    assert attempt.sample_start == get_initial_cursor(attempt.node)
    worker.actions.clear()
    worker.answer_requests()
    assert not worker.actions


def create_worker_with_five_nodes(monkeypatch, disclosure=Disclosure.MEMBERS):
    monkeypatch.setattr("tests.support.worker.NODE_IDS", [f"node-{index}" for index in range(5)])
    worker = WorkerHarness()
    links = {link for link in worker.sessions.by_link if link[0] == "archive"}
    for link in sorted(links):
        worker.disconnect_agent(link)
        hello = Hello("model", 100, "data", can_run_trunk=True, disclosure=disclosure)
        worker.connect_agent(link, *link, "-".join(link), hello)
    worker.silent_links = links
    return worker


def start_distant_step(worker, seconds, is_local=True):
    """The timeout of archive is seconds + 1, and its first hedge follows after at most 1.25 * seconds."""
    worker.start_step(
        visit_seconds=(seconds, 0.05),
        round_trip_seconds=(seconds, 0.001),
        local_flags=bytes([is_local] * 2),
        protected_member_count=2,
        has_custodian=True,
    )


def wait_for_step(worker, on_tick=lambda: None):
    start_time = worker.now
    while not worker.shard.is_complete:
        worker.advance_time(0.01)
        on_tick()
    return worker.now - start_time


@pytest.mark.parametrize("is_local", [False, True])
@pytest.mark.parametrize("seconds", [0.3, 1.0, 1.9])
def test_attempts_share_one_deadline_and_the_next_step_waits_for_none(monkeypatch, seconds, is_local):
    worker = create_worker_with_five_nodes(monkeypatch)
    start_distant_step(worker, seconds, is_local)

    assert wait_for_step(worker) < 1.25 * seconds + (seconds + 1) + 0.03
    assert list_reasons(worker.finish_step()) == [Reason.LATE, Reason.NONE]
    assert list_reasons(worker.run_step()) == [Reason.UNRESPONSIVE, Reason.NONE]


@pytest.mark.parametrize("disclosure", [Disclosure.MEMBERS, Disclosure.PROTECTED])
@pytest.mark.parametrize("is_local", [False, True])
def test_reply_after_its_timeout_completes_an_open_visit_and_no_other_counts(
    monkeypatch, disclosure, is_local
):
    worker = create_worker_with_five_nodes(monkeypatch, disclosure)
    start_distant_step(worker, 1.0, is_local)
    worker.advance_time(2.5)
    first, *others = worker.list_attempts("archive")
    assert first.session.has_failed and others

    worker.reply_count = 2
    worker.answer_requests()

    assert [job.attempt for job in worker.list_actions(FilterJob) if job.member.member_id == "archive"] == [
        first
    ]
    assert worker.finish_step()["archive"].attempt is first


@pytest.mark.parametrize(("transfer_seconds", "expected_seconds"), [(0.5, 1.5), (6, 9.1), (60, 10)])
def test_transfer_extends_the_deadline_until_it_stalls_and_is_hedged_once(
    monkeypatch, transfer_seconds, expected_seconds
):
    worker = create_worker_with_five_nodes(monkeypatch)

    def report_transfers():
        for attempt in worker.list_attempts("archive") if worker.now < transfer_seconds else ():
            attempt.session.record_transfer(worker.now)

    start_distant_step(worker, 0.01)
    report_transfers()
    while worker.now < min(transfer_seconds, 9):
        assert len(worker.list_attempts("archive")) <= 2 and not worker.shard.is_complete
        worker.advance_time(0.01)
        report_transfers()

    wait_for_step(worker, report_transfers)
    assert worker.now == pytest.approx(expected_seconds, abs=0.05)


def test_silent_member_is_skipped_without_waiting_again_and_returns_after_a_ping(worker):
    worker.silent_links = ARCHIVE_LINKS
    worker.start_step()
    worker.advance_time(1.5)
    assert list_reasons(worker.finish_step()) == [Reason.LATE, Reason.NONE]
    assert worker.list_actions(WorkerStatus)[-1].message.ready_member_ids == {"clinic"}
    assert list_reasons(worker.run_step()) == [Reason.UNRESPONSIVE, Reason.NONE]

    worker.silent_links = set()
    worker.advance_time(1.5)

    assert list_reasons(worker.run_step()) == [Reason.NONE] * 2


def test_member_is_absent_once_its_last_node_disconnects(worker):
    worker.silent_links = ARCHIVE_LINKS
    worker.start_step()
    for _ in ARCHIVE_LINKS:
        assert not worker.shard.is_complete
        worker.disconnect_agent(worker.list_attempts("archive")[-1].session.link)

    assert list_reasons(worker.finish_step()) == [Reason.ABSENT, Reason.NONE]


def test_failed_attempt_is_replaced_at_once(worker):
    worker.silent_links = ARCHIVE_LINKS
    worker.start_step()
    (attempt,) = worker.list_attempts("archive")
    worker.silent_links = set()

    worker.deliver_reply(attempt.session.link, VisitFailed(attempt.key))

    assert worker.finish_step()["archive"].attempt.node != attempt.node


def test_invalid_forward_reply_consumes_its_samples(worker):
    worker.cut_gradient = None

    decision = worker.run_step()["archive"]

    assert (decision.verdict.reason, decision.attempt.sample_count) == (Reason.INVALID, QUOTA)


def test_reply_without_rows_consumes_its_samples_if_tasks_are_excluded(worker):
    worker.append_change(events.ProfileEdited("archive", 1, (ExcludeTask("task"),)))

    decision = worker.run_step()["archive"]

    assert (decision.verdict.reason, decision.attempt.sample_count) == (Reason.ALL_EXCLUDED, QUOTA)


def test_deny_all_member_is_not_visited(worker):
    worker.append_change(events.ProfileEdited("archive", 1, (DenyAll(),)))

    decision = worker.run_step()["archive"]

    assert (decision.verdict.status, decision.verdict.reason) == (Status.VETOED, Reason.DENY_ALL)
    assert decision.member.profile.version == 1
    assert worker.list_attempts("archive") == []


def test_reply_of_an_aborted_epoch_does_not_join_the_repeated_step(worker):
    worker.silent_links = ARCHIVE_LINKS
    worker.start_step()
    aborted_reply = worker.unanswered.pop()
    worker.core.start_epoch("successor", 2, worker.core.control)
    worker.shard = Shard(worker.sessions, worker.timer_settings, worker.fallback_limiter)
    worker.assign_members(MEMBER_IDS)
    worker.step -= 1
    worker.start_step()
    worker.actions.clear()

    worker.deliver_reply(*aborted_reply)

    assert not worker.actions
    worker.answer_requests()
    assert worker.finish_step()["archive"].attempt.key.identity.epoch == 2


def test_expensive_profile_is_visited_only_once_per_interval(worker):
    worker.append_change(events.SkillRegistered("large", "1" * 64, 1024, "clinic"))
    worker.append_change(events.ProfileEdited("clinic", 1, (MaxSkillGain("large"),)))
    for step in range(1, 9):
        is_contributing = step in (4, 8)
        expected_reason = Reason.NONE if is_contributing else Reason.PROFILE_COST
        assert list_reasons(worker.run_step()) == [Reason.NONE, expected_reason]
        assert len(worker.list_attempts("clinic")) == is_contributing


def test_member_whose_nodes_all_fail_has_a_reason_of_its_own(worker):
    worker.silent_links = ARCHIVE_LINKS
    worker.start_step()
    for _ in ARCHIVE_LINKS:
        attempt = worker.list_attempts("archive")[-1]
        worker.deliver_reply(attempt.session.link, VisitFailed(attempt.key))

    assert list_reasons(worker.finish_step()) == [Reason.NODE_ERROR, Reason.NONE]


def test_malformed_frame_skips_only_its_member(worker):
    worker.silent_links = ARCHIVE_LINKS
    worker.start_step()

    worker.disconnect_agent(worker.list_attempts("archive")[0].session.link, is_invalid=True)

    assert list_reasons(worker.finish_step()) == [Reason.INVALID, Reason.NONE]


def test_hedged_node_is_avoided_until_it_answers_a_ping_promptly(worker):
    slow_link = ("archive", "first")
    worker.silent_links = {slow_link}
    for _ in range(100):
        worker.start_step()
        worker.advance_time(0.1)
        worker.finish_step()
    assert {worker.run_step()["archive"].attempt.node.node_id for _ in range(100)} == {"second"}

    worker.silent_links = set()
    worker.advance_time(1)

    assert {worker.run_step()["archive"].attempt.node.node_id for _ in range(200)} == {"first", "second"}


def test_failed_node_stays_unused_while_its_pings_exceed_the_timeout(worker):
    worker.silent_links = ARCHIVE_LINKS
    worker.start_step()
    worker.advance_time(3)
    worker.finish_step()

    for link in ARCHIVE_LINKS:
        worker.deliver_reply(link, Pong(worker.now - 1.5))

    assert list_reasons(worker.run_step()) == [Reason.UNRESPONSIVE, Reason.NONE]


def test_node_that_answers_only_pings_costs_ever_fewer_timeouts(worker):
    worker.disconnect_agent(("archive", "second"))
    send_reply = worker.send_reply

    def drop_visit_replies(link, reply):
        if link[0] != "archive" or isinstance(reply, Pong):
            send_reply(link, reply)

    worker.send_reply = drop_visit_replies
    reasons = []
    while worker.now < 100:
        worker.start_step()
        worker.advance_time(1.2)
        reasons.append(worker.finish_step()["archive"].verdict.reason)

    assert reasons.count(Reason.LATE) == 7


def test_distant_member_is_visited_first_and_locally_for_its_whole_period(worker):
    decisions = worker.run_step(
        quotas=(QUOTA, 150),
        period_exponents=bytes([0, 1]),
        local_flags=bytes([0, 1]),
        visit_seconds=(0.5, 0.3),
    )

    assert worker.list_actions(RequestForward)[0].attempt is decisions["clinic"].attempt
    # A node of 100 samples could have supplied that many in each of the period's two steps.
    assert (type(decisions["clinic"].attempt), decisions["clinic"].attempt.sample_count) == (
        LocalAttempt,
        150,
    )


def test_round_trip_excludes_the_time_for_which_the_node_or_the_worker_was_busy(worker):
    worker.silent_links = ARCHIVE_LINKS
    worker.start_step(visit_seconds=(1.0, 1.0), local_flags=bytes([1, 1]))
    (attempt,) = worker.list_attempts("archive")
    worker.advance_time(0.5)

    reply = LocalReply(attempt.key, EMPTY, EMPTY, EMPTY, None, EMPTY, busy_seconds=0.2)
    attempt.session.queue_seconds = 0.05
    worker.deliver_reply(attempt.session.link, reply)

    decision = worker.finish_step()["archive"]
    assert (decision.visit_seconds, attempt.round_trip_seconds) == pytest.approx((0.5, 0.25))


def test_consecutive_visits_use_adjacent_samples(worker):
    ends = {}
    for _ in range(10):
        attempt = worker.run_step()["archive"].attempt
        assert attempt.sample_start == ends.get(attempt.node.index, attempt.sample_start)
        ends[attempt.node.index] = attempt.sample_start + attempt.sample_count


def test_node_that_fails_while_it_is_not_in_use_delays_no_step(worker):
    used_link = worker.run_step()["archive"].attempt.session.link
    worker.silent_links = ARCHIVE_LINKS - {used_link}

    assert {worker.run_step()["archive"].attempt.session.link for _ in range(200)} == {used_link}


def test_equal_nodes_supply_equally_many_visits(worker):
    worker.append_change(events.NodeDataChanged("archive", "second", 100, "other data"))
    worker.disconnect_agent(link := ("archive", "second"))
    worker.connect_agent(link, *link, "archive-second", Hello("model", 100, "other data"))
    node_ids = [worker.run_step()["archive"].attempt.node.node_id for _ in range(3200)]
    assert node_ids.count("first") == pytest.approx(1600, rel=0.15)


def test_member_that_seems_distant_through_one_node_moves_to_a_nearer_one(worker):
    worker.silent_links = ARCHIVE_LINKS
    worker.start_step(visit_seconds=(2.0, 2.0))
    slow_link = worker.list_attempts("archive")[0].session.link
    # Forward reply, backward reply and pong each take half a second.
    while worker.unanswered:
        worker.advance_time(0.5)
        worker.deliver_reply(*worker.unanswered.popleft())
    assert worker.finish_step()["archive"].attempt.session.link == slow_link
    worker.silent_links = {slow_link}

    assert worker.run_step(visit_seconds=(2.0, 2.0))["archive"].attempt.session.link != slow_link


def test_first_step_of_a_new_leader_has_the_previous_leaders_estimates(worker):
    worker.run_step(visit_seconds=(0.05, 2.0))
    worker.core.epoch += 1
    worker.silent_links = set(worker.sessions.by_link)
    worker.start_step(typical_visit_seconds=0.0, visit_seconds=(0.0, 0.0))
    worker.advance_time(0.15)
    assert [len(worker.list_attempts(member_id)) for member_id in MEMBER_IDS] == [2, 1]

    worker.advance_time(1.7)
    worker.answer_requests()
    assert list_reasons(worker.finish_step()) == [Reason.LATE, Reason.NONE]


def test_second_hedge_goes_to_a_node_that_has_answered_a_ping(monkeypatch):
    node_ids = [f"node-{index}" for index in range(6)]
    monkeypatch.setattr("tests.support.worker.NODE_IDS", node_ids)
    for live_node_id in node_ids:
        worker = WorkerHarness()
        worker.silent_links = {("archive", node_id) for node_id in node_ids if node_id != live_node_id}
        worker.start_step()
        worker.advance_time(0.13)

        assert worker.finish_step()["archive"].attempt.node.node_id == live_node_id


@pytest.mark.parametrize("can_run_trunk", [False, True])
def test_wait_for_a_node_whose_visits_are_always_split_is_not_slowness(worker, can_run_trunk):
    """Both nodes are equally distant, and the hedge wins during the first node's second round trip."""
    for link in ARCHIVE_LINKS:
        worker.disconnect_agent(link)
        hello = Hello("model", 100, "data", can_run_trunk=can_run_trunk)
        worker.connect_agent(link, *link, "-".join(link), hello)
    worker.silent_links = ARCHIVE_LINKS
    worker.start_step()
    worker.advance_time(0.2)
    first, second = worker.list_attempts("archive")
    start_time, hedge_time = first.request_time, second.request_time
    worker.deliver_reply(first.session.link, ForwardReply(first.key, EMPTY, EMPTY, EMPTY, None))
    worker.advance_time(hedge_time)
    worker.silent_links = {first.session.link}
    worker.deliver_reply(second.session.link, ForwardReply(second.key, EMPTY, EMPTY, EMPTY, None))

    decision = worker.finish_step()["archive"]
    assert decision.attempt is second
    assert decision.visit_seconds == pytest.approx(worker.now - (start_time if can_run_trunk else hedge_time))
