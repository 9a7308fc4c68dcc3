"""A plateau that training reached without some members ends when they return."""

import pytest

from guildhall.accounting import events
from guildhall.accounting.attendance import MAX_FAILURE_COUNT
from guildhall.accounting.entries import Reason, Status, create_entries, decode_entries, encode_entries
from guildhall.accounting.months import Month
from tests.accounting.test_progress import MEMBER_ID, Run, compute_improving_loss, compute_overfitting_loss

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


def end_months(run, month_count):
    run.months = [
        Month("2027-01", 0),
        *(Month(f"2027-0{2 + index}", run.version) for index in range(month_count)),
    ]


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


def test_resumption_by_a_member_stops_when_the_other_members_prove_to_be_offline():
    run = create_run()
    set_reasons(run, Reason.NONE, 0)
    train_steps(run)
    run.append_changes(events.NodeDataChanged("member-0", "extra", 101, "appended"))
    train_steps(run, 1)
    set_reasons(run, Reason.LATE, 9)
    assert train_steps(run) == 0


def append_rows(run, report_count):
    """Return the number of steps that run while the first member reports new data after every 100 steps."""
    version = run.version
    for _ in range(report_count):
        sequence = run.control.sequence
        run.append_changes(events.NodeDataChanged(MEMBER_ID, "extra", 100 + sequence, str(sequence)))
        train_steps(run, 100)
    return run.version - version


def test_resumption_continues_with_a_majority_and_keeps_its_remaining_steps(run):
    set_reasons(run, Reason.NONE, 0)
    train_steps(run)
    append_rows(run, 1)
    set_reasons(run, Reason.ABSENT, 5)
    assert "when 1 more of the members" in run.pause_reason
    set_reasons(run, Reason.ABSENT, 4)
    assert train_steps(run) >= 100


@pytest.mark.parametrize("reason", [Reason.UNCONFIRMED, Reason.NO_CUSTODIAN, Reason.ABSENT])
def test_only_member_in_an_outage_cannot_postpone_the_first_pause(run, reason):
    set_reasons(run, Reason.NONE, 0)
    train_steps(run, 50)
    set_reasons(run, reason, 9)
    assert append_rows(run, 30) < 500


def test_first_member_after_new_held_out_samples_cannot_resume_alone(run):
    """A model change resets the progress in the same way."""
    set_reasons(run, Reason.NONE, 0)
    train_steps(run)
    run.append_changes(events.HeldOutSetReplaced("1" * 64), events.PauseChanged(False))
    set_reasons(run, Reason.ABSENT, 9)
    train_steps(run)
    end_months(run, 2)
    assert append_rows(run, 3) == 0


@pytest.mark.parametrize("step_count", [1, 20])
@pytest.mark.parametrize("earlier_report_count", [0, 1])
def test_new_held_out_samples_keep_the_majority_of_a_members_resumption(
    run, earlier_report_count, step_count
):
    set_reasons(run, Reason.NONE, 0)
    train_steps(run)
    append_rows(run, earlier_report_count)
    run.append_changes(
        events.HeldOutSetReplaced("1" * 64), events.NodeDataChanged(MEMBER_ID, "extra", 10_000, "new")
    )
    assert train_steps(run, step_count) == step_count
    set_reasons(run, Reason.ABSENT, 9)
    assert train_steps(run) == 0
    set_reasons(run, Reason.ABSENT, 4)
    assert train_steps(run) >= 100


def test_outage_does_not_pause_a_model_that_improves(run):
    for missing_count in 0, *[9] * 9:
        set_reasons(run, Reason.ABSENT, missing_count)
        run.append_changes(events.NodeDataChanged(MEMBER_ID, "extra", 101 + run.version, str(run.version)))
        assert not run.train_until(run.version + 100, compute_improving_loss, compute_improving_loss)


def test_return_from_an_outage_does_not_await_members_that_had_left_before_it(run):
    set_reasons(run, Reason.ABSENT, 3)
    train_steps(run, 150)
    set_reasons(run, Reason.UNCONFIRMED, 9)
    solitary_count = train_steps(run)
    set_reasons(run, Reason.UNCONFIRMED, 3)
    assert train_steps(run) >= 9 * solitary_count


@pytest.mark.parametrize("has_timed_out", [False, True])
@pytest.mark.parametrize("missing_count", [3, 9])
def test_members_that_never_return_from_an_outage_are_awaited_until_the_timeout(
    run, missing_count, has_timed_out
):
    set_reasons(run, Reason.NONE, 0)
    train_steps(run, 50)
    set_reasons(run, Reason.UNCONFIRMED, 9)
    solitary_count = train_steps(run)
    end_months(run, 1 + has_timed_out)
    set_reasons(run, Reason.UNCONFIRMED, missing_count)
    if missing_count == 9:
        assert append_rows(run, 3) == 300 * has_timed_out
    else:
        assert train_steps(run) // solitary_count == 9 * has_timed_out


def test_operator_resumes_without_a_majority_and_removal_ends_the_wait(run):
    set_reasons(run, Reason.NONE, 0)
    train_steps(run)
    append_rows(run, 1)
    set_reasons(run, Reason.ABSENT, 9)
    assert run.progress.can_be_paused(run.control)
    run.append_changes(events.PauseChanged(False))
    assert 200 <= append_rows(run, 10) <= 232
    run.append_changes(*(events.MemberRemoved(f"member-{index}") for index in range(1, MEMBER_COUNT)))
    assert append_rows(run, 10) == 1000


@pytest.mark.parametrize("reason", [Reason.SMALL_NODES, Reason.SLOW_NODES])
def test_rare_visits_to_a_member_do_not_prevent_the_pause(run, reason):
    for _ in range(10):
        set_reasons(run, reason, 1)
        train_steps(run, 150)
        set_reasons(run, reason, 0)
        train_steps(run, 1)
    assert run.pause_reason and run.version < 600


def test_members_that_enroll_their_revoked_nodes_again_catch_up_together(run):
    def set_serials(indexes, serials):
        for member in (run.control.members[f"member-{index}"] for index in indexes):
            run.append_changes(
                *(events.NodeEnrolled(member.member_id, each, serials) for each in member.nodes)
            )

    set_reasons(run, Reason.NONE, 0)
    train_steps(run, 50)
    set_serials(range(1, 10), ())
    set_reasons(run, Reason.NO_DATA, 9)
    solitary_count = train_steps(run)
    set_serials(range(1, 7), ("new",))
    set_reasons(run, Reason.NO_DATA, 3)
    assert append_rows(run, 1) == 0
    set_serials(range(7, 10), ("new",))
    set_reasons(run, Reason.NO_DATA, 0)
    assert train_steps(run) >= 9 * solitary_count


def test_members_that_never_had_data_cause_no_outage(run):
    run.append_changes(*(events.MemberAdmitted(f"joiner-{index}") for index in range(MEMBER_COUNT)))
    entries = create_entries(2 * MEMBER_COUNT)
    entries["member_index"], entries["reason"][MEMBER_COUNT:] = range(len(entries)), Reason.NO_DATA
    run.entries = encode_entries(entries)
    train_steps(run, 1)
    assert not run.progress.attendance.absences


@pytest.mark.parametrize("earlier_count", [0, 100])
def test_catch_up_outlasts_new_held_out_samples(run, earlier_count):
    set_reasons(run, Reason.ABSENT, 9)
    solitary_count = train_steps(run)
    set_reasons(run, Reason.ABSENT, 0)
    train_steps(run, earlier_count)
    run.append_changes(events.HeldOutSetReplaced("1" * 64))
    assert earlier_count + train_steps(run) >= 9 * solitary_count


def test_connected_members_catch_up_when_they_regain_their_minimum_group(run):
    set_reasons(run, Reason.SMALL_GROUP, 9)
    run.lacks_group, run.is_ready = ~run.is_ready, run.is_ready | True
    solitary_count = train_steps(run)
    set_reasons(run, Reason.SMALL_GROUP, 0)
    run.lacks_group[:] = False
    assert train_steps(run) >= 9 * solitary_count


def test_member_that_always_failed_gets_another_step_with_each_reconnection(run):
    set_reasons(run, Reason.NODE_ERROR, 1)
    run.is_ready[:] = True
    train_steps(run)
    run.reconnected_indexes = {MEMBER_COUNT - 1}
    assert train_steps(run) == 1
    set_reasons(run, Reason.NODE_ERROR, 0)
    run.reconnected_indexes = {MEMBER_COUNT - 1}
    assert train_steps(run) >= 200


def test_negligible_gains_do_not_let_a_member_continue_alone(run):
    curves = [lambda version: 1 - version / 10**7] * 2
    set_reasons(run, Reason.NONE, 0)
    assert run.train_until(1000, *curves)
    run.append_changes(events.NodeDataChanged(MEMBER_ID, "extra", 101, "appended"))
    assert not run.train_until(run.version + 50, *curves)
    set_reasons(run, Reason.ABSENT, 9)
    assert run.pause_reason


def test_connected_members_without_a_group_do_not_count_toward_the_majority(run):
    set_reasons(run, Reason.NONE, 0)
    train_steps(run, 50)
    set_reasons(run, Reason.SMALL_GROUP, 9)
    run.lacks_group, run.is_ready = ~run.is_ready, run.is_ready | True
    assert append_rows(run, 30) < 500


@pytest.mark.parametrize("first_step", [0, 3])
def test_connected_members_that_never_had_a_group_block_no_return_or_change(run, first_step):
    set_reasons(run, Reason.NOT_DUE, 5)
    train_steps(run, first_step)
    set_reasons(run, Reason.SMALL_GROUP, 5)
    run.lacks_group, run.is_ready = ~run.is_ready, run.is_ready | True
    complete_entries, entries = run.entries, decode_entries(run.entries).copy()
    entries["reason"][4], entries["status"][4], entries["sample_count"][4] = Reason.ABSENT, Status.SKIPPED, 0
    run.entries, run.is_ready[4] = encode_entries(entries), False
    train_steps(run)
    run.entries, run.is_ready[4] = complete_entries, True
    assert train_steps(run) >= 200
    run.append_changes(events.NodeDataChanged(MEMBER_ID, "extra", 101, "appended"))
    assert train_steps(run) >= 200


@pytest.mark.parametrize("reason", [Reason.ABSENT, Reason.NO_CUSTODIAN])
def test_return_awaits_no_offline_member_that_never_trained(run, reason):
    set_reasons(run, reason, 5)
    train_steps(run, 50)
    set_reasons(run, reason, 6)
    train_steps(run)
    set_reasons(run, reason, 5)
    assert train_steps(run) >= 200


def test_members_that_never_had_a_group_do_not_time_out_the_wait_for_nine_tenths(run):
    set_reasons(run, Reason.SMALL_GROUP, 5)
    run.lacks_group, run.is_ready = ~run.is_ready, run.is_ready | True
    train_steps(run)
    end_months(run, 2)
    run.is_ready[4] = False
    run.append_changes(events.NodeDataChanged(MEMBER_ID, "extra", 101, "appended"))
    assert train_steps(run) == 0
    run.is_ready[4] = True
    assert train_steps(run) >= 200


def set_absences_beside_groupless_members(run, absent_count):
    """The last 5 members are connected without a group, and the absent_count before them are offline."""
    set_reasons(run, Reason.ABSENT, 5 + absent_count)
    entries = decode_entries(run.entries).copy()
    run.lacks_group = entries["member_index"] >= 5
    entries["reason"][run.lacks_group] = Reason.SMALL_GROUP
    run.entries, run.is_ready = encode_entries(entries), run.is_ready | run.lacks_group


@pytest.mark.parametrize("absence_step", [50, 400])
def test_timeout_of_one_trained_member_keeps_the_wait_for_nine_tenths_of_the_others(run, absence_step):
    set_absences_beside_groupless_members(run, 0)
    train_steps(run, absence_step)
    set_absences_beside_groupless_members(run, 1)
    append_rows(run, 1)
    train_steps(run)
    end_months(run, 2)
    set_absences_beside_groupless_members(run, 2)
    assert append_rows(run, 1) == 0
    set_absences_beside_groupless_members(run, 1)
    assert train_steps(run) >= 200


@pytest.mark.parametrize(("absent_count", "is_outage"), [(2, False), (4, True)])
def test_timeout_of_members_that_never_trained_keeps_the_wait_after_a_later_outage(
    run, absent_count, is_outage
):
    set_absences_beside_groupless_members(run, 0)
    train_steps(run, 50)
    end_months(run, 2)
    set_absences_beside_groupless_members(run, absent_count)
    train_steps(run)
    set_absences_beside_groupless_members(run, absent_count - 1)
    assert (train_steps(run) == 0) == is_outage
    set_absences_beside_groupless_members(run, 0)
    assert train_steps(run) >= 200
