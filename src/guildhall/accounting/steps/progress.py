"""The best model version and the state of convergence that a prefix of the chain implies. No I/O.

Replicas and the leader derive it from committed records alone, so a failover or a restore changes nothing.
"""

from collections.abc import Container

from msgspec import Struct
from msgspec.structs import replace

from guildhall.accounting.control import events
from guildhall.accounting.control.state import ControlState
from guildhall.accounting.profiles import ExcludeTask, MaxSkillLoss
from guildhall.accounting.records import StepRecord
from guildhall.accounting.steps.absences import (
    Absences,
    advance_absences,
    advance_veto_runs,
    list_stopped_members,
)
from guildhall.accounting.steps.best_version import BestVersion, compute_first_losses
from guildhall.accounting.steps.convergence import Convergence
from guildhall.accounting.steps.validation_draw import get_held_out_samples
from guildhall.formats.entries import decode_entries

# A pause on convergence can last for months, and the number of pending events is limited. With this many,
# which is below every such limit, steps run until one has embedded them.
MAX_PENDING_EVENTS_IN_PAUSE = 256


class Progress(Struct, frozen=True, kw_only=True):
    # Both are None until a version of the current model is measured on the current held-out samples.
    best: BestVersion | None = None
    convergence: Convergence | None = None
    # The best version of each earlier model or held-out set, whose losses are not comparable with these.
    earlier_best_versions: tuple[int, ...] = ()
    # Those of the control state which the last record pinned.
    control_sequence: int = 0
    resume_sequence: int = 0
    # Records change these from format versions 4 and 5 on.
    absences: Absences = {}
    veto_runs: Absences = {}
    # Like absences, but by task index, for the runs of StepRecord.unsupplied_tasks.
    task_absences: Absences = {}
    # Those of the latest measurement; see HeldOutLoss.
    untrained_losses: tuple[float, ...] = ()

    @property
    def retained_versions(self) -> frozenset[int]:
        return frozenset(self.earlier_best_versions) | ({self.best.version} if self.best else set())

    def has_converged(self, control: ControlState) -> bool:
        """control may include events that no committed record embeds yet."""
        return (
            control.policy.pause_on_convergence
            and control.resume_sequence == self.resume_sequence
            and bool(self.convergence and self.convergence.has_converged)
        )


def advance_progress(
    progress: Progress, parent_control: ControlState, control: ControlState, record: StepRecord
) -> Progress:
    """Return the progress after record, which pinned control. Its parent pinned parent_control."""
    # The first record follows the genesis record's events.
    if record.events or record.step == 0:
        progress = _apply_events(progress, parent_control, control, record)
        progress = replace(
            progress, control_sequence=control.sequence, resume_sequence=control.resume_sequence
        )
    if record.format_version >= 4:
        progress = _record_absences(progress, record)
    if not (losses := record.task_losses):
        return progress
    version = record.model_version
    if progress.best is None or progress.convergence is None:
        first_losses = losses
        if record.format_version >= 4:
            first_losses = compute_first_losses(control.manifest, version, losses)
        best = BestVersion(version, losses, first_losses)
        convergence = Convergence.create_initial(version, losses)
    else:
        best = progress.best.add_measurement(version, losses)
        convergence = progress.convergence.add_measurement(version, losses)
    return replace(progress, best=best, convergence=convergence, untrained_losses=record.untrained_losses)


def describe_convergence(
    progress: Progress, control: ControlState, available_indexes: Container[int]
) -> str | None:
    """Return why no step should begin, or None. control includes the pending events.

    available_indexes are the members that a step would probably not skip. If the plateau was reached without
    one of them, steps run, and the first one in which that member takes part resumes training.
    """
    convergence, best = progress.convergence, progress.best
    if not (convergence and best and progress.has_converged(control)):
        return None
    stopped_indexes = list_stopped_members(progress.absences, convergence.latest_version)
    if any(index in available_indexes for index in stopped_indexes):
        return None
    if control.sequence - progress.control_sequence >= MAX_PENDING_EVENTS_IN_PAUSE:
        return None
    return (
        f"the model has not improved for {convergence.plateau_step_count:,} steps, and its best version is "
        f"{best.version}; training resumes when data or a task is added, when a missing member returns, "
        "or with `guildhall training resume`"
    )


def _record_absences(progress: Progress, record: StepRecord) -> Progress:
    entries = decode_entries(record.entries)
    absences = advance_absences(progress.absences, record.step, entries)
    # A departed member has no entry.
    ended_indexes = list_stopped_members(progress.absences, record.step) - absences.keys()
    if ended_indexes and not ended_indexes.isdisjoint(entries["member_index"].tolist()):
        progress = _resume_training(progress, record.step)
    veto_runs = (
        advance_veto_runs(progress.veto_runs, record.step, entries) if record.format_version >= 5 else {}
    )
    task_absences = {
        index: progress.task_absences.get(index, record.step) for index in record.unsupplied_tasks
    }
    return replace(progress, absences=absences, veto_runs=veto_runs, task_absences=task_absences)


def _resume_training(progress: Progress, step: int) -> Progress:
    return replace(progress, convergence=progress.convergence and progress.convergence.resume_training(step))


def _apply_events(
    progress: Progress, parent_control: ControlState, control: ControlState, record: StepRecord
) -> Progress:
    has_other_samples = get_held_out_samples(control) != get_held_out_samples(parent_control)
    if has_other_samples or events.has_model_change(record.events):
        best_versions = tuple(sorted(progress.retained_versions))
        return Progress(
            earlier_best_versions=best_versions, absences=progress.absences, veto_runs=progress.veto_runs
        )
    if control.resume_sequence != progress.resume_sequence:
        progress = _resume_training(progress, record.step)
    if convergence := progress.convergence:
        for event in record.events:
            if task_indexes := _list_restricted_tasks(parent_control, event.change):
                convergence = convergence.restrict_tasks(task_indexes)
    return replace(progress, convergence=convergence)


def _list_restricted_tasks(control: ControlState, change: events.Change) -> set[int]:
    """Return the tasks that change may deprive of data. The ledger does not know a member's tasks."""
    task_indexes = {task.name: index for index, task in enumerate(control.manifest.model.tasks)}
    match change:
        case events.MemberRemoved():
            return set(task_indexes.values())
        case events.NodeDataChanged(member_id, node_id, sample_count) if member_id in control.members:
            node = control.members[member_id].nodes.get(node_id)
            if node and sample_count < node.sample_count:
                return set(task_indexes.values())
        case events.ProfileEdited(member_id, _, rules) if member_id in control.members:
            previous_rules = control.members[member_id].profile.rules
            # max_skill_loss protects a skill instead of restricting it.
            new_rules = [r for r in rules if r not in previous_rules and not isinstance(r, MaxSkillLoss)]
            excluded_names = {rule.task for rule in new_rules if isinstance(rule, ExcludeTask)}
            has_other_rule = any(not isinstance(rule, ExcludeTask) for rule in new_rules)
            return {index for name, index in task_indexes.items() if has_other_rule or name in excluded_names}
    return set()
