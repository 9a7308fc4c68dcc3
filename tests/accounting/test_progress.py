"""The best version and the pause on convergence, on loss curves whose right answer is known."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.control import events
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.manifest import Task, TrainingPolicy
from guildhall.accounting.profiles import DenyAll, ExcludeTask, MaxSkillGain
from guildhall.accounting.records import decode_record
from guildhall.accounting.steps.progress import (
    MAX_PENDING_EVENTS_IN_PAUSE,
    Progress,
    advance_progress,
    describe_convergence,
)
from guildhall.accounting.steps.validation_draw import is_held_out_loss_due
from guildhall.ledger.control.admission import MAX_PENDING_EVENTS_PER_MEMBER
from tests.support.replica_chain import Chain

GENESIS = decode_record(Chain().payloads[0].record)
MEMBER_ID = "member-0"
TASKS = Task("first", ("no", "yes")), Task("second", ("no", "yes"))


class Run:
    """Commits records whose task losses are functions of the model version."""

    def __init__(self):
        control = apply_events(None, GENESIS.events)
        manifest = replace(control.manifest, model=replace(control.manifest.model, tasks=TASKS))
        skills = {"skill": events.SkillRegistered("skill", "0" * 64, 64)}
        self.control = self.committed_control = replace(control, manifest=manifest, skills=skills)
        self.progress, self.version, self._pending_events = Progress(), 0, []
        self.available_indexes, self.entries = set(), GENESIS.entries
        self.untrained_losses = self.unsupplied_tasks = ()

    @property
    def pause_reason(self):
        return describe_convergence(self.progress, self.control, self.available_indexes)

    def append_changes(self, *changes):
        log = [events.Event(*each) for each in enumerate(changes, self.control.sequence + 1)]
        self._pending_events += log
        self.control = apply_events(self.control, log)

    def edit_profile(self, *rules):
        version = self.control.members[MEMBER_ID].profile.version + 1
        self.append_changes(events.ProfileEdited(MEMBER_ID, version, rules))

    def train_until(self, end_version, *curves):
        """Return whether training paused before end_version."""
        while self.version < end_version and not self.pause_reason:
            is_due = is_held_out_loss_due(self.control, self.version)
            losses = tuple(curve(self.version + 1) for curve in curves) if is_due else ()
            record = replace(
                GENESIS,
                step=self.version,
                events=tuple(self._pending_events),
                task_losses=losses,
                untrained_losses=self.untrained_losses if is_due else (),
                unsupplied_tasks=self.unsupplied_tasks,
                entries=self.entries,
            )
            self.progress = advance_progress(self.progress, self.committed_control, self.control, record)
            self.committed_control, self._pending_events = self.control, []
            self.version += 1
        return self.pause_reason is not None


def compute_improving_loss(version):
    return 2.7 * (1 + version / 30) ** -0.3


def compute_overfitting_loss(version):
    """The minimum is near version 220."""
    return 0.4 + 2.3 * math.exp(-version / 40) + 0.0002 * version


def compute_forgotten_loss(version):
    """The task has no data from version 200 on."""
    return compute_improving_loss(min(version, 200)) + 0.002 * max(0, version - 200)


@pytest.fixture
def paused_run():
    run = Run()
    assert run.train_until(1000, compute_overfitting_loss, compute_overfitting_loss)
    return run


def test_overfitting_pauses_training_and_the_best_version_has_the_lowest_loss(paused_run):
    assert paused_run.progress.best.version == min(range(16, 1000, 16), key=compute_overfitting_loss) == 224
    assert 224 + 200 <= paused_run.version <= 224 + 300
    assert "its best version is 224" in paused_run.pause_reason


@pytest.mark.parametrize("seed", range(5))
def test_slow_and_noisy_improvement_does_not_pause(seed):
    generator = np.random.default_rng(seed)

    def compute_noisy_loss(version):
        return compute_improving_loss(version) * generator.normal(1, 0.02)

    assert not Run().train_until(20_000, compute_noisy_loss, compute_noisy_loss)


def test_loss_that_approaches_zero_pauses():
    assert Run().train_until(5000, *[lambda version: math.exp(-version / 100)] * 2)


def test_falling_loss_of_one_task_does_not_hide_the_overfitting_of_another():
    def compute_masked_loss(version):
        return 9 - 0.001 * version

    run = Run()
    total_losses = [compute_masked_loss(each) + compute_overfitting_loss(each) for each in range(1000)]
    assert total_losses == sorted(total_losses, reverse=True)

    assert run.train_until(1000, compute_overfitting_loss, compute_masked_loss)
    assert 200 <= run.progress.best.version <= 256


def test_task_without_data_neither_pauses_training_nor_holds_back_the_best_version():
    run = Run()
    assert not run.train_until(3008, lambda version: 2.7 + 0.01 * version, compute_improving_loss)
    assert run.progress.best.version == 3008


@pytest.mark.parametrize(
    ("change", "is_pause_expected"),
    [
        (events.ProfileEdited(MEMBER_ID, 1, (MaxSkillGain("skill"),)), False),
        (events.ProfileEdited(MEMBER_ID, 1, (ExcludeTask("first"),)), False),
        (events.MemberRemoved(MEMBER_ID), False),
        ("smaller dataset", False),
        (events.ProfileEdited(MEMBER_ID, 1, (ExcludeTask("second"),)), True),
        (events.MemberAdmitted("joiner"), True),
    ],
)
def test_task_that_a_change_may_have_deprived_of_data_does_not_pause_the_rest(change, is_pause_expected):
    run = Run()
    run.train_until(200, compute_forgotten_loss, compute_improving_loss)
    if change == "smaller dataset":
        change = events.NodeDataChanged(MEMBER_ID, *run.control.members[MEMBER_ID].nodes, 1, "other")
    run.append_changes(change)

    assert run.train_until(3000, compute_forgotten_loss, compute_improving_loss) == is_pause_expected


def test_overfitting_counts_again_once_a_restricted_task_has_improved():
    run, curves = Run(), (compute_overfitting_loss, lambda version: 9 - 0.001 * version)
    run.train_until(20, *curves)
    run.edit_profile(MaxSkillGain("skill"))

    assert run.train_until(1000, *curves)


def test_steps_that_leave_the_model_unchanged_do_not_pause():
    assert not Run().train_until(2000, *[lambda version: compute_improving_loss(min(version, 50))] * 2)


@pytest.mark.parametrize(
    "change",
    [
        events.PauseChanged(False),
        "readmission",
        "larger dataset",
        events.PolicyChanged(TrainingPolicy(learning_rate=0.001)),
    ],
)
def test_change_resumes_training_until_it_converges_again_and_the_best_version_stays(paused_run, change):
    pause_version = paused_run.version
    if change == "larger dataset":
        node_ids = paused_run.control.members[MEMBER_ID].nodes
        change = events.NodeDataChanged(MEMBER_ID, *node_ids, 10**9, "other")
    elif change == "readmission":
        paused_run.append_changes(events.MemberRemoved(MEMBER_ID))
        change = events.MemberAdmitted(MEMBER_ID)
    paused_run.append_changes(change)
    assert paused_run.pause_reason is None

    assert paused_run.train_until(2000, compute_overfitting_loss, compute_overfitting_loss)
    assert paused_run.version == pause_version + 208
    assert paused_run.progress.best.version == 224


def test_new_member_resumes_training_only_once_its_node_has_data(paused_run):
    paused_run.append_changes(events.MemberAdmitted("joiner"), events.NodeEnrolled("joiner", "node", ("1",)))
    assert paused_run.pause_reason
    paused_run.append_changes(events.NodeDataChanged("joiner", "node", 100, "digest"))
    assert paused_run.pause_reason is None


def test_change_during_slow_improvement_does_not_cause_a_pause():
    run = Run()
    curve = lambda version: 0.5 + compute_improving_loss(version)  # noqa: E731
    assert not run.train_until(40_000, curve, curve)
    run.edit_profile(DenyAll())
    run.edit_profile()
    assert not run.train_until(42_000, curve, curve)


def test_only_a_profile_edit_that_removes_a_rule_resumes_training(paused_run):
    paused_run.edit_profile(DenyAll())
    assert paused_run.pause_reason
    paused_run.edit_profile()
    assert paused_run.pause_reason is None


def test_resumed_training_continues_while_it_improves_on_an_overfitted_model(paused_run):
    start_version = paused_run.version
    start_loss = compute_overfitting_loss(start_version)
    paused_run.append_changes(events.PauseChanged(False))

    curve = lambda version: start_loss - 0.00003 * (version - start_version)  # noqa: E731
    assert not paused_run.train_until(start_version + 1000, curve, curve)
    assert paused_run.progress.best.version == 224


def test_version_that_learned_a_late_task_is_the_best_although_another_task_overfitted():
    run = Run()
    run.append_changes(events.PolicyChanged(TrainingPolicy(pause_on_convergence=False)))

    def compute_late_loss(version):
        return 2.7 if version < 4000 else 1.2

    assert not run.train_until(4100, compute_overfitting_loss, compute_late_loss)
    assert run.progress.best.version == 4000


def test_other_held_out_samples_start_a_new_comparison_and_the_earlier_best_version_is_retained(paused_run):
    paused_run.append_changes(events.HeldOutSetReplaced("1" * 64), events.PauseChanged(False))
    paused_run.train_until(640, compute_improving_loss, compute_improving_loss)

    assert paused_run.progress.best.version == 640
    assert paused_run.progress.retained_versions == {224, 640}


def test_one_step_embeds_pending_events_before_they_reach_a_limit(paused_run):
    assert MAX_PENDING_EVENTS_IN_PAUSE < MAX_PENDING_EVENTS_PER_MEMBER
    pause_version = paused_run.version
    paused_run.append_changes(*[events.SampleLimitChanged(MEMBER_ID, None)] * MAX_PENDING_EVENTS_IN_PAUSE)

    assert paused_run.train_until(2000, compute_overfitting_loss, compute_overfitting_loss)
    assert paused_run.version == pause_version + 1
