import pytest

from guildhall.accounting import events
from guildhall.accounting.entries import Reason, Status
from guildhall.accounting.profiles import DenyAll, ExcludeTask, MaxSkillGain
from guildhall.formats.wire.agent_messages import BackwardRequest, VisitFailed
from guildhall.formats.wire.step_messages import StartEpoch, WorkerStatus
from guildhall.worker.shard import FilterJob, Shard
from guildhall.worker.visits import TrunkJob
from tests.support.worker import ARCHIVE_LINKS, MEMBER_IDS, QUOTA, get_initial_cursor


def list_reasons(decisions):
    return [decision.verdict.reason for decision in decisions.values()]


@pytest.mark.parametrize("is_local", [False, True])
def test_duplicate_replies_count_once(worker, is_local):
    worker.sessions.choose_local_visit = lambda *_: is_local
    worker.reply_count = 3

    assert list_reasons(worker.run_step()) == [Reason.NONE] * 2
    assert len(worker.list_actions(TrunkJob)) == len(worker.list_actions(FilterJob)) == 2
    assert len(worker.list_actions(BackwardRequest)) == (0 if is_local else 2)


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


def test_silent_member_is_skipped_without_waiting_again_and_returns_after_a_ping(worker):
    worker.silent_links = ARCHIVE_LINKS
    worker.start_step()
    worker.advance_time(1.5)
    assert list_reasons(worker.finish_step()) == [Reason.LATE, Reason.NONE]
    assert worker.list_actions(WorkerStatus)[-1].message.ready_member_ids == {"clinic"}
    assert list_reasons(worker.run_step()) == [Reason.LATE, Reason.NONE]

    worker.silent_links = set()
    worker.advance_time(1.5)

    assert list_reasons(worker.run_step()) == [Reason.NONE] * 2


def test_member_is_absent_once_its_last_node_disconnects(worker):
    worker.silent_links = ARCHIVE_LINKS
    worker.start_step()
    for _ in ARCHIVE_LINKS:
        assert not worker.shard.is_complete
        worker.sessions.remove_session(worker.list_attempts("archive")[-1].session.link)
        worker.advance_time(0.01)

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
    worker.core.start_epoch("successor", StartEpoch(2, worker.core.control))
    worker.shard = Shard(worker.sessions)
    worker.assign_members(MEMBER_IDS)
    worker.step -= 1
    worker.start_step()
    worker.actions.clear()

    worker.deliver_reply(*aborted_reply)

    assert not worker.actions
    worker.answer_requests()
    assert worker.finish_step()["archive"].attempt.key.identity.epoch == 2


def test_expensive_profile_is_visited_only_once_per_period(worker):
    worker.append_change(events.SkillRegistered("large", "1" * 64, 1024, "clinic"))
    worker.append_change(events.ProfileEdited("clinic", 1, (MaxSkillGain("large"),)))
    for step in range(1, 9):
        is_contributing = step in (3, 7)
        expected_reason = Reason.NONE if is_contributing else Reason.PROFILE_COST
        assert list_reasons(worker.run_step()) == [Reason.NONE, expected_reason]
        assert len(worker.list_attempts("clinic")) == is_contributing
