"""The best model version and the state of convergence that a prefix of the chain implies. No I/O.

Replicas and the leader derive it from committed records alone, so a failover or a restore changes nothing.
"""

import math
from collections.abc import Collection, Container
from fractions import Fraction

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from guildhall.accounting import events
from guildhall.accounting.attendance import Attendance
from guildhall.accounting.best_version import BestVersion, compute_untrained_losses
from guildhall.accounting.control import ControlState
from guildhall.accounting.convergence import MIN_PLATEAU_STEP_COUNT, Convergence
from guildhall.accounting.entries import Reason
from guildhall.accounting.months import Month
from guildhall.accounting.profiles import DenyAll, ExcludeTask, MaxSkillLoss
from guildhall.accounting.records import StepRecord
from guildhall.accounting.standings import list_trained_members
from guildhall.accounting.validation_draw import get_held_out_samples
from guildhall.formats.entries import decode_entries
from guildhall.formats.standings import FlatRows

# A pause on convergence can last for months, and the number of pending events is limited. With this many,
# which is below every such limit, steps run until one has embedded them.
MAX_PENDING_EVENTS_IN_PAUSE = 256
# Steps are paid, and members may stop their agents during a pause. A member's change therefore causes no step
# until this share of Progress.active_member_indexes is connected. See journal/convergence.md.
MIN_CONNECTED_SHARE = Fraction(9, 10)
# A paused month is paid like the last one with training. When most members return from an absence, training
# therefore runs this many times as long as it did without them, up to the limit.
CATCH_UP_FACTOR = 9
MAX_CATCH_UP_STEP_COUNT = 10_000


class Progress(Struct, frozen=True, kw_only=True):
    # Both are None until a version of the current model is measured on the current held-out samples.
    best: BestVersion | None = None
    convergence: Convergence | None = None
    # The best version of each earlier model or held-out set, whose losses are not comparable with these.
    earlier_best_versions: tuple[int, ...] = ()
    # Those of the control state which the last record pinned.
    control_sequence: int = 0
    resume_sequence: int = 0
    # The members that took part when training last converged; see _list_active_members.
    active_member_indexes: tuple[int, ...] = ()
    # Only records of format version 4 or later change the remaining fields.
    attendance: Attendance = Attendance()
    # The model version at which training would have paused without the members' changes and returns. Each
    # later step needs a majority of the members. The operator's resumption clears it, and so does a new best
    # version that also counts as an improvement for convergence.
    quorum_version: int | None = None
    # The model version up to which returning members catch up. It outlasts a reset of convergence.
    catch_up_version: int = 0

    @property
    def retained_versions(self) -> frozenset[int]:
        return frozenset(self.earlier_best_versions) | ({self.best.version} if self.best else set())

    def has_converged(self, control: ControlState) -> bool:
        """control may include events that no committed record embeds yet."""
        return (
            control.resume_sequence == self.resume_sequence
            and self.can_be_paused(control)
            and bool(self.convergence and self.convergence.has_converged)
        )

    def can_be_paused(self, control: ControlState) -> bool:
        """Return whether training has converged or reached quorum_version since the operator resumed it."""
        if not control.policy.pause_on_convergence or control.operator_resume_sequence > self.resume_sequence:
            return False
        if self.convergence is None:
            return self.quorum_version is not None
        return self.convergence.has_converged or (
            self.quorum_version is not None and self.convergence.latest_version >= self.quorum_version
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
        progress = _record_attendance(progress, control, record)
    if not (losses := record.task_losses):
        return progress
    version = record.model_version
    if progress.best is None or progress.convergence is None:
        first_losses = losses
        if record.format_version >= 4:
            # After a replacement of the samples or a model change, the first losses are already trained ones.
            first_losses = tuple(map(max, losses, compute_untrained_losses(control.manifest.model)))
        best = BestVersion(version, losses, first_losses)
        convergence = Convergence.create_initial(version, losses).extend_training(
            version, progress.catch_up_version - version
        )
    else:
        best = progress.best.add_measurement(version, losses)
        convergence = progress.convergence.add_measurement(version, losses)
        has_improved = convergence.improving_step_count > progress.convergence.improving_step_count
        if convergence.has_converged and not progress.convergence.has_converged:
            progress = replace(progress, active_member_indexes=_list_active_members(progress, record))
        if has_improved and best.version == version:
            progress = replace(progress, quorum_version=None)
    return replace(progress, best=best, convergence=convergence)


def _record_attendance(progress: Progress, control: ControlState, record: StepRecord) -> Progress:
    entries, previous, convergence = decode_entries(record.entries), progress.attendance, progress.convergence
    has_converged = bool(convergence and convergence.has_converged)
    attendance = previous.add_entries(record.step, control, entries, has_converged)
    if attendance.has_returned_member(previous, record.step, entries):
        missed_step_count = 0 if attendance.minority_step_count else previous.minority_step_count
        step_count = min(CATCH_UP_FACTOR * missed_step_count, MAX_CATCH_UP_STEP_COUNT)
        progress = _resume_training(progress, record, max(MIN_PLATEAU_STEP_COUNT, step_count))
        progress = replace(
            progress, catch_up_version=max(progress.catch_up_version, record.step + step_count)
        )
    return replace(progress, attendance=attendance)


def _resume_training(progress: Progress, record: StepRecord, step_count: int) -> Progress:
    if (previous := progress.convergence) is None:
        return progress
    convergence, quorum_version = previous.resume_training(), progress.quorum_version
    if record.format_version >= 4:
        convergence = convergence.extend_training(record.step, step_count)
        if quorum_version is None and convergence.remaining_step_count > previous.remaining_step_count:
            quorum_version = previous.latest_version + previous.remaining_step_count
    return replace(progress, convergence=convergence, quorum_version=quorum_version)


def _list_active_members(progress: Progress, record: StepRecord) -> tuple[int, ...]:
    """Members that were offline for a whole resumption stay active, or the next one would not await them."""
    entries = decode_entries(record.entries)
    if record.format_version >= 4:
        indexes = progress.attendance.list_present_members(entries)
    else:
        is_active = (entries["sample_count"] > 0) | (entries["reason"] == Reason.NOT_DUE)
        indexes = set(entries["member_index"][is_active].tolist())
    previous_indexes = set(entries["member_index"].tolist()).intersection(progress.active_member_indexes)
    if len(indexes & previous_indexes) < MIN_CONNECTED_SHARE * len(previous_indexes):
        indexes |= previous_indexes
    return tuple(sorted(indexes))


def describe_convergence(
    progress: Progress,
    control: ControlState,
    is_ready: NDArray[np.bool_],
    can_contribute: NDArray[np.bool_],
    reconnected_indexes: Container[int],
    months: Collection[Month],
    standings: FlatRows,
) -> str | None:
    """Return why no step should begin, or None. control includes the pending events.

    is_ready has whether a node of the member is connected, and can_contribute whether it also has any minimum
    group that it needs. Both are by member index, and may omit the last members. reconnected_indexes are
    the members of which a node has connected since a step last scheduled a visit to them.
    """
    if not progress.can_be_paused(control):
        return None
    attendance = progress.attendance
    if (convergence := progress.convergence) and (best := progress.best):
        has_converged, version = convergence.has_converged, convergence.latest_version
        step_count = convergence.plateau_step_count if has_converged else version - best.version
        cause = f"the model has not improved for {step_count:,} steps, and its best version is {best.version}"
    else:
        has_converged, version = False, progress.quorum_version or 0
        cause = "the model had stopped improving before the held-out samples were replaced"
    ready_indexes, active_indexes = (
        set(np.flatnonzero(is_ready).tolist()),
        set(progress.active_member_indexes),
    )
    trained_indexes, timed_out_indexes = (
        list_trained_members(standings),
        attendance.list_timed_out_members(months),
    )
    outage_indexes = attendance.list_outage_members() - timed_out_indexes
    remaining_indexes = _list_eligible_members(control, outage_indexes) - timed_out_indexes
    # Members that have timed out keep outage_step set, so the others' absences must amount to an outage too.
    if timed_out_indexes and 2 * len(outage_indexes) < len(remaining_indexes):
        outage_indexes = set()
    contributor_indexes = set(np.flatnonzero(can_contribute).tolist())
    groupless_indexes = (ready_indexes & outage_indexes) - contributor_indexes
    ready_indexes -= groupless_indexes
    returning_indexes = attendance.list_awaited_members(version, reconnected_indexes) & contributor_indexes
    # A member that has never trained may never do so. It delays only the return of other such members,
    # and not if it is connected without a group.
    has_untrained_return = not returning_indexes <= trained_indexes
    outage_indexes -= (groupless_indexes if has_untrained_return else outage_indexes) - trained_indexes
    pending_count = control.sequence - progress.control_sequence
    if returning_indexes:
        # Otherwise each member that returns would add steps that most members miss.
        active_indexes |= outage_indexes
    elif progress.has_converged(control) and pending_count < MAX_PENDING_EVENTS_IN_PAUSE:
        return f"{cause}; training resumes when data or a task is added, or with `guildhall training resume`"
    eligible_indexes = _list_eligible_members(control, outage_indexes)
    quorum_indexes = (outage_indexes | active_indexes | ready_indexes) & eligible_indexes
    missing_count = len(quorum_indexes) // 2 + bool(quorum_indexes) - len(quorum_indexes & ready_indexes)
    timed_out_count = len(timed_out_indexes & trained_indexes)
    has_outage_timed_out = timed_out_count >= max(1, len(remaining_indexes & trained_indexes))
    if has_converged and not has_outage_timed_out:
        active_indexes &= eligible_indexes - timed_out_indexes
        min_count = math.ceil(MIN_CONNECTED_SHARE * len(active_indexes))
        missing_count = max(missing_count, min_count - len(active_indexes & ready_indexes))
    if missing_count > 0:
        return (
            f"{cause}; a change is waiting, so training resumes when {missing_count:,} more of the members "
            "have connected and can train, or with `guildhall training resume`"
        )
    return None


def _list_eligible_members(control: ControlState, outage_indexes: set[int]) -> set[int]:
    """Return the indexes of the members that allow training, and have data or lost it in the outage."""
    return {
        member.index
        for member in control.list_enrolled_members()
        if (member.sample_count or member.index in outage_indexes) and DenyAll() not in member.profile.rules
    }


def _apply_events(
    progress: Progress, parent_control: ControlState, control: ControlState, record: StepRecord
) -> Progress:
    has_other_samples = get_held_out_samples(control) != get_held_out_samples(parent_control)
    is_resumed_by_operator = control.operator_resume_sequence > progress.resume_sequence
    if has_other_samples or events.has_model_change(record.events):
        # New held-out samples resume nothing, so steps that a member's change causes still need a majority.
        quorum_version = progress.quorum_version
        if progress.convergence and progress.convergence.has_converged:
            quorum_version = progress.convergence.latest_version
        if record.format_version < 4 or is_resumed_by_operator:
            quorum_version = None
        return Progress(
            earlier_best_versions=tuple(sorted(progress.retained_versions)),
            active_member_indexes=progress.active_member_indexes if record.format_version >= 4 else (),
            attendance=progress.attendance,
            quorum_version=quorum_version,
            catch_up_version=progress.catch_up_version,
        )
    if control.resume_sequence != progress.resume_sequence:
        progress = _resume_training(progress, record, MIN_PLATEAU_STEP_COUNT)
        if is_resumed_by_operator:
            progress = replace(progress, quorum_version=None)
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
