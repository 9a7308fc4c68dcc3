"""A plateau that training reached without some members ends when they return."""

import pytest

from guildhall.accounting.control import events
from guildhall.accounting.entries import Reason, Status, create_entries, encode_entries
from tests.accounting.test_progress import MEMBER_ID, Run, compute_improving_loss, compute_overfitting_loss

MEMBER_COUNT = 10


def set_reasons(run, reason, skipped_count, member_count=MEMBER_COUNT):
    """The last skipped_count members are skipped for reason, and only the others are available."""
    entries = create_entries(member_count)
    entries["member_index"] = range(member_count)
    is_applied = entries["member_index"] < member_count - skipped_count
    entries["sample_count"][is_applied], entries["status"][is_applied] = 10, Status.APPLIED
    entries["reason"][~is_applied] = reason
    run.entries, run.available_indexes = encode_entries(entries), set(range(member_count - skipped_count))


def train_steps(run, max_step_count=20_000):
    """Return the number of steps until training pauses."""
    version = run.version
    run.train_until(version + max_step_count, compute_overfitting_loss, compute_overfitting_loss)
    return run.version - version


@pytest.fixture
def run():
    return Run()


@pytest.mark.parametrize("skipped_count", [1, 9])
@pytest.mark.parametrize(
    "reason",
    [
        Reason.UNCONFIRMED,
        Reason.UNREVIEWED,
        Reason.NO_CUSTODIAN,
        Reason.NO_DATA,
        Reason.ABSENT,
        Reason.LATE,
        Reason.NODE_ERROR,
    ],
)
def test_each_member_that_returns_resumes_training_whoever_else_is_missing(run, reason, skipped_count):
    set_reasons(run, reason, skipped_count)
    assert train_steps(run) < 1000
    for remaining_count in reversed(range(skipped_count)):
        set_reasons(run, reason, remaining_count)
        assert 200 <= train_steps(run) <= 216


def test_returning_member_trains_for_as_long_as_the_model_improves(run):
    set_reasons(run, Reason.ABSENT, 1)
    train_steps(run)
    set_reasons(run, Reason.ABSENT, 0)
    start_version = run.version
    curve = lambda version: 0.15 * compute_improving_loss(version - start_version)  # noqa: E731
    assert not run.train_until(start_version + 2000, curve, curve)


def test_one_member_resumes_training_while_all_others_are_absent(run):
    set_reasons(run, Reason.ABSENT, 0)
    train_steps(run)
    set_reasons(run, Reason.ABSENT, 9)
    node_ids = run.control.members[MEMBER_ID].nodes
    run.append_changes(events.NodeDataChanged(MEMBER_ID, *node_ids, 10**9, "appended"))
    assert 200 <= train_steps(run) <= 216


def test_step_in_which_the_member_fails_again_resumes_nothing(run):
    set_reasons(run, Reason.NODE_ERROR, 1)
    train_steps(run)
    run.available_indexes.add(MEMBER_COUNT - 1)
    assert train_steps(run, 1) == 1
    set_reasons(run, Reason.NODE_ERROR, 1)
    assert run.pause_reason


def test_short_absences_do_not_prevent_the_pause(run):
    for _ in range(20):
        set_reasons(run, Reason.LATE, 9)
        train_steps(run, 20)
        set_reasons(run, Reason.LATE, 0)
        train_steps(run, 20)
    assert run.pause_reason and run.version < 600


@pytest.mark.parametrize("reason", [Reason.NOT_DUE, Reason.PROFILE_COST, Reason.ALL_EXCLUDED])
def test_rare_contributions_of_a_member_do_not_prevent_the_pause(run, reason):
    for _ in range(5):
        set_reasons(run, reason, 1)
        train_steps(run, 127)
        set_reasons(run, reason, 0)
        train_steps(run, 1)
    assert run.pause_reason and run.version < 600


def test_absence_outlasts_the_steps_in_which_the_member_is_not_due_and_new_held_out_samples(run):
    set_reasons(run, Reason.ABSENT, 1)
    train_steps(run, 1)
    set_reasons(run, Reason.NOT_DUE, 1)
    run.append_changes(events.HeldOutSetReplaced("1" * 64))
    train_steps(run)
    assert run.progress.absences == {MEMBER_COUNT - 1: 0}


def test_departure_of_an_absent_member_is_no_return(run):
    set_reasons(run, Reason.ABSENT, 1)
    train_steps(run, 400)
    set_reasons(run, Reason.ABSENT, 0, MEMBER_COUNT - 1)
    assert train_steps(run) < 150


def test_resumption_runs_200_steps_after_steps_that_only_recorded_changes(run):
    set_reasons(run, Reason.NONE, 0)
    train_steps(run)
    for _ in range(10):
        run.append_changes(*[events.SampleLimitChanged(MEMBER_ID, None)] * 256)
        assert train_steps(run) == 1
    run.append_changes(events.PauseChanged(False))
    assert train_steps(run) >= 200


def test_best_version_counts_a_rise_above_the_first_loss_of_a_trained_model(run):
    run.train_until(400, lambda version: 0.2 + version / 1000, lambda version: 0.2 - version / 10_000)
    assert run.progress.best.version == 1
