"""Gradients that join a later step than the one at whose parent they were computed. max_staleness is 2."""

import pytest

from guildhall.accounting import events
from guildhall.accounting.entries import Reason
from guildhall.accounting.profiles import DenyAll, MaxUpdateNorm
from guildhall.formats.wire.step_messages import RequestDeferral
from guildhall.learning.verdict import PASSED
from guildhall.worker.shard import FilterJob
from tests.support.worker import ARCHIVE_LINKS, MEMBER_IDS, QUOTA, WorkerHarness

ARCHIVE_LAG = bytes([1, 0])


def get_lag(worker, decision):
    return worker.step - decision.attempt.request.model_version


def use_one_node(worker):
    worker.sessions.remove_session(("archive", "second"))


def defer_archive(worker):
    worker.silent_links = ARCHIVE_LINKS
    worker.start_step(spare_stale_share=0.5)
    worker.advance_time(0.2)
    (request,) = worker.list_actions(RequestDeferral)
    assert request.member_count == 1
    worker.shard.handle_deferral_grant(worker.step)
    return worker.finish_step()["archive"]


@pytest.mark.parametrize("lag", [1, 2])
def test_lagged_member_joins_every_step_with_consecutive_samples(worker, lag):
    use_one_node(worker)
    first_sample = worker.run_step()["archive"].attempt.sample_start + QUOTA
    for index in range(6):
        decisions = worker.run_step(lags=bytes([lag, 0]))
        assert [get_lag(worker, each) for each in decisions.values()] == [min(index, lag), 0]
        assert decisions["archive"].attempt.sample_start == first_sample + index * QUOTA


def test_step_waits_only_for_the_oldest_visit_of_a_lagged_member(worker):
    worker.run_step(lags=ARCHIVE_LAG)
    worker.silent_links = ARCHIVE_LINKS

    assert worker.run_step(lags=ARCHIVE_LAG)["archive"].verdict == PASSED

    worker.start_step(lags=ARCHIVE_LAG)
    assert not worker.shard.is_complete


def test_lag_stays_within_the_policy_whatever_the_plan_asks(worker):
    lags = [get_lag(worker, worker.run_step(lags=bytes([4, 0]))["archive"]) for _ in range(12)]

    assert max(lags) == 2


@pytest.mark.parametrize(("spare_stale_share", "expected_lags"), [(0, [0, 0]), (0.5, [0, 1]), (1, [1, 1])])
def test_unplanned_stale_gradients_stay_within_the_spare_share(worker, spare_stale_share, expected_lags):
    worker.run_step(lags=bytes([1, 1]))

    decisions = worker.run_step(spare_stale_share=spare_stale_share)

    assert sorted(get_lag(worker, decision) for decision in decisions.values()) == expected_lags


def test_late_gradient_is_filtered_by_the_profile_of_the_step_that_it_joins(worker):
    worker.run_step(lags=ARCHIVE_LAG)
    worker.append_change(events.ProfileEdited("archive", 1, (MaxUpdateNorm(0.5),)))

    worker.run_step(lags=ARCHIVE_LAG)

    (job,) = [job for job in worker.list_actions(FilterJob) if job.member.member_id == "archive"]
    assert job.attempt.request.member.profile.version == 0
    assert job.member.profile.rules == (MaxUpdateNorm(0.5),)


def test_deny_all_discards_late_gradients_even_if_it_is_withdrawn(worker):
    lags = bytes([2, 0])
    worker.run_step(lags=lags)
    worker.append_change(events.ProfileEdited("archive", 1, (DenyAll(),)))
    decision = worker.run_step(lags=lags)["archive"]
    assert (decision.verdict.reason, decision.attempt) == (Reason.DENY_ALL, None)

    worker.append_change(events.ProfileEdited("archive", 2, ()))

    assert get_lag(worker, worker.run_step(lags=lags)["archive"]) == 0


def test_changed_quota_discards_the_late_gradient_and_reuses_its_samples(worker):
    use_one_node(worker)
    worker.run_step(lags=ARCHIVE_LAG)
    discarded = worker.list_attempts("archive")[-1]

    decision = worker.run_step(lags=ARCHIVE_LAG, quotas=(5, QUOTA))["archive"]

    assert get_lag(worker, decision) == 0
    assert (decision.attempt.sample_start, decision.attempt.sample_count) == (discarded.sample_start, 5)


@pytest.mark.parametrize(
    "create_change",
    [
        lambda node_id: events.NodeDataChanged("archive", node_id, 100, "changed"),
        lambda node_id: events.NodeEnrolled("archive", node_id, ()),
    ],
)
def test_late_gradient_of_a_changed_or_revoked_node_is_discarded(worker, create_change):
    worker.run_step(lags=ARCHIVE_LAG)
    node_id = worker.list_attempts("archive")[-1].node.node_id
    worker.append_change(create_change(node_id))

    decision = worker.run_step(lags=ARCHIVE_LAG)["archive"]

    assert get_lag(worker, decision) == 0
    assert decision.attempt.node.node_id != node_id


def test_overtaken_visit_is_dropped_so_that_no_sample_is_used_twice(worker):
    use_one_node(worker)
    worker.silent_links = ARCHIVE_LINKS
    worker.start_step(lags=ARCHIVE_LAG)
    _, later = worker.list_attempts("archive")
    worker.unanswered.reverse()
    worker.answer_requests()
    assert worker.finish_step()["archive"].attempt is later

    decision = worker.run_step(lags=ARCHIVE_LAG)["archive"]

    assert decision.attempt.sample_start == later.sample_start + QUOTA


def test_member_that_returns_from_another_worker_has_no_earlier_gradient(worker):
    lags = bytes([2, 0])
    worker.run_step(lags=lags)
    worker.assign_members(["clinic"])
    assert list(worker.run_step(lags=lags)) == ["clinic"]

    worker.assign_members(MEMBER_IDS)

    assert get_lag(worker, worker.run_step(lags=lags)["archive"]) == 0


def test_deferred_member_is_skipped_once_and_its_visit_joins_the_next_step(worker):
    decision = defer_archive(worker)
    assert (decision.verdict.reason, decision.attempt) == (Reason.LATE, None)
    worker.answer_requests()

    decision = worker.run_step(spare_stale_share=0.5)["archive"]

    assert (decision.verdict, get_lag(worker, decision)) == (PASSED, 1)
    assert worker.list_attempts("archive") == []


def test_member_is_not_deferred_in_consecutive_steps(worker):
    defer_archive(worker)

    worker.start_step(spare_stale_share=0.5)
    worker.advance_time(0.3)

    assert worker.list_actions(RequestDeferral) == []
    assert not worker.shard.is_complete


def test_grant_is_ignored_after_the_reply_or_for_another_step(worker):
    worker.silent_links = ARCHIVE_LINKS
    worker.start_step()
    worker.advance_time(0.2)
    worker.shard.handle_deferral_grant(worker.step - 1)
    worker.answer_requests()
    worker.shard.handle_deferral_grant(worker.step)

    assert worker.finish_step()["archive"].verdict == PASSED


def test_early_visit_of_a_nearby_member_starts_after_the_step_and_joins_the_next():
    worker = WorkerHarness(["archive", "clinic"], max_staleness=1)
    decisions = worker.run_step(early_visit_counts=bytes([1, 0]))
    assert [get_lag(worker, each) for each in decisions.values()] == [0, 0]
    assert len(worker.list_attempts("archive")) == 1

    plan = worker.create_plan(worker.step, early_visit_counts=bytes([1, 0]))
    worker.perform_actions(worker.shard.start_early_visits(plan, worker.now))
    decisions = worker.run_step(lags=bytes([1, 0]), early_visit_counts=bytes([0, 1]))

    assert [get_lag(worker, each) for each in decisions.values()] == [1, 0]
