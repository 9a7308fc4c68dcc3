"""A plateau that training reached without some members ends when they return."""

import pytest

from guildhall.accounting import events
from guildhall.accounting.attendance import MAX_FAILURE_COUNT
from guildhall.accounting.entries import Reason, Status, create_entries, encode_entries
from tests.accounting.test_progress import MEMBER_ID, Run, compute_overfitting_loss

MEMBER_COUNT = 10


def set_reasons(run, reason, member_count):
    """The last member_count members are skipped for reason, and only the others are connected."""
    entries = create_entries(MEMBER_COUNT)
    entries["member_index"] = range(MEMBER_COUNT)
    run.is_ready = entries["member_index"] < MEMBER_COUNT - member_count
    entries["sample_count"][run.is_ready], entries["status"][run.is_ready] = 10, Status.APPLIED
    entries["reason"][~run.is_ready] = reason
    run.entries = encode_entries(entries)


def train_steps(run, max_step_count=20_000):
    """Return the number of steps until training pauses."""
    version = run.version
    run.train_until(version + max_step_count, compute_overfitting_loss, compute_overfitting_loss)
    return run.version - version


def create_run():
    run = Run()
    for member_id in (f"member-{index}" for index in range(MEMBER_COUNT)):
        if member_id not in run.control.members:
            run.append_changes(events.MemberAdmitted(member_id))
        run.append_changes(
            events.NodeEnrolled(member_id, "extra", (member_id,)),
            events.NodeDataChanged(member_id, "extra", 100, member_id),
        )
    return run


@pytest.fixture
def run():
    return create_run()


@pytest.mark.parametrize(
    "reason",
    [
        Reason.UNCONFIRMED,
        Reason.UNREVIEWED,
        Reason.NO_CUSTODIAN,
        Reason.ABSENT,
        Reason.LATE,
        Reason.SMALL_GROUP,
    ],
)
def test_return_of_one_member_resumes_training(run, reason):
    set_reasons(run, reason, 1)
    assert train_steps(run) < 1000
    set_reasons(run, reason, 0)
    assert 200 <= train_steps(run) <= 216


def test_first_member_gets_at_most_a_tenth_of_the_steps_alone(run):
    set_reasons(run, Reason.UNCONFIRMED, 9)
    solitary_count = train_steps(run)
    set_reasons(run, Reason.UNCONFIRMED, 2)
    assert "when 1 more of the members" in run.pause_reason
    set_reasons(run, Reason.UNCONFIRMED, 1)
    assert 9 * solitary_count <= train_steps(run) <= 9 * solitary_count + 16


def test_connected_member_that_always_fails_only_delays_the_pause(run):
    set_reasons(run, Reason.LATE, 1)
    train_steps(run)
    run.is_ready[:] = True
    assert train_steps(run) == MAX_FAILURE_COUNT


def test_short_absences_do_not_prevent_the_pause(run):
    for _ in range(20):
        set_reasons(run, Reason.LATE, 9)
        train_steps(run, 20)
        set_reasons(run, Reason.LATE, 0)
        train_steps(run, 20)
    assert run.pause_reason and run.version < 600


def test_distant_member_that_was_already_absent_is_not_awaited(run):
    set_reasons(run, Reason.ABSENT, 2)
    train_steps(run, 1)
    set_reasons(run, Reason.NOT_DUE, 2)
    assert train_steps(run) < 1000
    run.append_changes(events.NodeDataChanged(MEMBER_ID, "extra", 101, "appended"))
    assert run.pause_reason is None


def test_resumption_runs_200_steps_after_steps_that_only_recorded_changes(run):
    set_reasons(run, Reason.NONE, 0)
    train_steps(run)
    for _ in range(10):
        run.append_changes(*[events.SampleLimitChanged(MEMBER_ID, None)] * 256)
        assert train_steps(run) == 1
    run.append_changes(events.PauseChanged(False))
    assert train_steps(run) >= 200


def test_best_version_counts_a_rise_above_the_first_loss_of_a_trained_model():
    run = Run()
    run.train_until(400, lambda version: 0.2 + version / 1000, lambda version: 0.2 - version / 10_000)
    assert run.progress.best.version == 1


def test_new_data_does_not_wait_for_members_that_took_no_part(run):
    set_reasons(run, Reason.ABSENT, 5)
    train_steps(run)
    run.append_changes(events.NodeDataChanged(MEMBER_ID, "extra", 101, "appended"))
    assert train_steps(run) >= 200
