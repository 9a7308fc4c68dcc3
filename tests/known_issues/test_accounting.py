"""The README's known issues of discounts, quotas and resumptions."""

import pytest

from guildhall.accounting import events
from guildhall.accounting.entries import Reason
from guildhall.accounting.quotas import count_distinct_samples
from tests.accounting.test_attendance import (
    create_run,
    set_absences_beside_groupless_members,
    set_reasons,
    train_steps,
)
from tests.accounting.test_dataset_priority import (
    COPIER_ID,
    MODEL_CHANGE,
    THIRD_ID,
    apply_after_copy,
    create_report,
)
from tests.accounting.test_progress import Run

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue in the README")


def test_copy_that_is_first_reported_at_a_model_change_does_not_displace_a_resized_original():
    reports = create_report(COPIER_ID, "new", 600), create_report(THIRD_ID, "new", 600)
    control = apply_after_copy([MODEL_CHANGE, *reports])
    assert count_distinct_samples(control.list_enrolled_members())[2] == 600


def test_only_member_in_an_outage_trains_no_more_than_members_that_never_return():
    run = create_run()
    set_reasons(run, Reason.NONE, 0)
    shared_count = train_steps(run, 50)
    set_reasons(run, Reason.ABSENT, 9)
    assert train_steps(run) <= shared_count / 9


def test_founders_that_report_their_first_data_after_the_pause_catch_up():
    run, member_ids = Run(), [f"member-{index}" for index in range(10)]
    late_ids = [each for each in member_ids if each not in run.control.members]
    run.append_changes(*map(events.MemberAdmitted, late_ids))
    set_reasons(run, Reason.NO_DATA, len(late_ids))
    earlier_count = train_steps(run)
    for each in late_ids:
        run.append_changes(
            events.NodeEnrolled(each, "node", (each,)), events.NodeDataChanged(each, "node", 100, each)
        )
    set_reasons(run, Reason.NO_DATA, 0)
    assert train_steps(run) >= 9 * earlier_count


def test_members_catch_up_after_an_outage_beside_members_that_never_train():
    run = create_run()
    set_absences_beside_groupless_members(run, 0)
    train_steps(run, 50)
    set_absences_beside_groupless_members(run, 4)
    missed_count = train_steps(run)
    set_absences_beside_groupless_members(run, 0)
    assert train_steps(run) >= 9 * missed_count


def test_failing_member_that_recovers_without_a_reconnection_resumes_training():
    run = create_run()
    set_reasons(run, Reason.NODE_ERROR, 1)
    run.is_ready[:] = True
    train_steps(run)
    set_reasons(run, Reason.NODE_ERROR, 0)
    assert train_steps(run) >= 200
