"""The status names the members and tasks that have stopped training."""

import math

import pytest
from msgspec.structs import replace

from guildhall.accounting.control import events
from guildhall.accounting.entries import Reason, Status, decode_entries, encode_entries
from guildhall.accounting.manifest import Task, TrainingPolicy
from guildhall.accounting.profiles import DenyAll, ExcludeTask
from guildhall.accounting.steps.stoppages import count_stopped_members, list_stopped_tasks
from tests.accounting.test_absences import set_reasons, train_steps
from tests.accounting.test_progress import Run


def set_verdicts(run, status, reason):
    """The last three members get them, and the others' updates are applied."""
    set_reasons(run, reason, 3)
    entries = decode_entries(run.entries)
    entries["status"][-3:] = status
    run.entries = encode_entries(entries)


@pytest.mark.parametrize(
    ("status", "reason", "expected_count"),
    [
        (Status.SKIPPED, Reason.ABSENT, 3),
        (Status.SKIPPED, Reason.NO_CUSTODIAN, 3),
        (Status.SKIPPED, Reason.ALL_EXCLUDED, 3),
        (Status.VETOED, Reason.MAX_SKILL_GAIN, 3),
        (Status.VETOED, Reason.DENY_ALL, 0),
        (Status.SKIPPED, Reason.NOT_DUE, 0),
    ],
)
def test_member_is_stopped_from_100_steps_without_an_applied_update_until_the_next_one(
    status, reason, expected_count
):
    run, counts = Run(), []
    set_verdicts(run, status, reason)
    for step_count in 99, 1:
        train_steps(run, step_count)
        counts.append(count_stopped_members(run.progress, run.version))
    set_reasons(run, reason, 0)
    train_steps(run, 1)
    assert [*counts, count_stopped_members(run.progress, run.version)] == [0, expected_count, 0]


def compute_learned_loss(version):
    return 0.2 + 0.5 * math.exp(-version / 30)


def compute_rising_loss(version):
    return compute_learned_loss(version) + 0.0005 * max(0, version - 100)


@pytest.mark.parametrize(
    ("first_curve", "second_curve", "version", "expected_tasks"),
    [
        (compute_learned_loss, compute_learned_loss, 800, ()),
        (lambda version: 0.69 + version / 10**5, compute_learned_loss, 190, ()),
        (lambda version: 0.69 + version / 10**5, compute_learned_loss, 210, ("first",)),
        (compute_learned_loss, compute_rising_loss, 1500, ()),
        (lambda version: 0.0, compute_learned_loss, 800, ()),
    ],
    ids=["learned", "too early", "never learned", "overfitted", "no held-out samples"],
)
def test_task_is_stopped_if_it_was_never_learned(first_curve, second_curve, version, expected_tasks):
    run = Run()
    run.append_changes(events.PolicyChanged(TrainingPolicy(pause_on_convergence=False)))
    run.train_until(version, first_curve, second_curve)
    assert list_stopped_tasks(run.progress, run.control, run.version) == expected_tasks


def test_replaced_held_out_set_does_not_stop_a_task_at_once():
    run, results = Run(), []
    run.append_changes(events.PolicyChanged(TrainingPolicy(pause_on_convergence=False)))
    run.train_until(300, compute_learned_loss, compute_learned_loss)
    run.append_changes(events.HeldOutSetReplaced("0" * 64))
    for version in 400, 600:
        run.train_until(version, lambda version: 0.69 + version / 10**5, compute_learned_loss)
        results.append(list_stopped_tasks(run.progress, run.control, run.version))
    assert results == [(), ("first",)]


def test_task_with_its_own_head_is_compared_with_its_recorded_untrained_loss():
    run = Run()
    tasks = tuple(Task(name, ("drug",), kind="token-tagging") for name in ("first", "second"))
    manifest = replace(run.control.manifest, model=replace(run.control.manifest.model, tasks=tasks))
    run.control, run.untrained_losses = replace(run.control, manifest=manifest), (1.7, 0.7)
    run.train_until(210, lambda version: 1.68 + version / 10**5, compute_learned_loss)
    assert list_stopped_tasks(run.progress, run.control, run.version) == ("first",)


def test_task_is_stopped_once_every_training_member_excludes_it():
    run, results = Run(), []
    member_ids = list(run.control.members)
    set_reasons(run, Reason.ABSENT, 1, len(member_ids))
    for member_id in member_ids[1:-1]:
        run.append_changes(events.ProfileEdited(member_id, 1, (DenyAll(),)))
    run.edit_profile(ExcludeTask("second"))
    for version in 99, 100:
        run.train_until(version, compute_learned_loss, compute_learned_loss)
        results.append(list_stopped_tasks(run.progress, run.control, run.version))
    assert results == [(), ("second",)]


def test_learned_task_is_stopped_from_100_steps_without_its_samples_until_the_next_one():
    run, results = Run(), []
    for version, unsupplied_tasks in (60, ()), (100, (0, 1)), (159, (0,)), (160, (0,)), (161, ()):
        run.unsupplied_tasks = unsupplied_tasks
        run.train_until(version, compute_learned_loss, compute_learned_loss)
        results.append(list_stopped_tasks(run.progress, run.control, run.version))
    assert results == [(), (), (), ("first",), ()]
