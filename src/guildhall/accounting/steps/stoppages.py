"""Which members and tasks have stopped training, although steps may still commit. No I/O."""

from guildhall.accounting.control.state import ControlState
from guildhall.accounting.profiles import DenyAll, get_omitted_task_names
from guildhall.accounting.steps.absences import list_stopped_members
from guildhall.accounting.steps.best_version import compute_untrained_losses
from guildhall.accounting.steps.convergence import MIN_PLATEAU_STEP_COUNT, PROOF_LOSS_RATIO
from guildhall.accounting.steps.progress import Progress


def count_stopped_members(progress: Progress, model_version: int) -> int:
    """Count those of which many consecutive steps have skipped the visit or vetoed the update."""
    return len(_list_stopped_indexes(progress, model_version))


def list_stopped_tasks(progress: Progress, control: ControlState, model_version: int) -> tuple[str, ...]:
    """Return the names of the tasks that were never learned, or that no training member allows or supplies.

    A protected node hides its tasks, so it counts as a supplier of each one that it does not exclude.
    See journal/stopped-training.md. control is the one that the step before model_version pinned.
    """
    model, stopped_indexes = control.manifest.model, _list_stopped_indexes(progress, model_version)
    names = {task.name for task in model.tasks}
    for member in control.list_enrolled_members():
        if not names:
            break
        if member.index not in stopped_indexes and DenyAll() not in member.profile.rules:
            names &= get_omitted_task_names(member.profile.rules)
    names.update(
        model.tasks[index].name for index in list_stopped_members(progress.task_absences, model_version)
    )
    convergence, best = progress.convergence, progress.best
    step_count = model_version - control.first_model_version
    if convergence and any(each >= control.first_model_version for each in progress.earlier_best_versions):
        # The losses on the replaced held-out samples are gone, so the new ones get as long as a new model.
        step_count = convergence.step_count
    if convergence and best and step_count >= MIN_PLATEAU_STEP_COUNT:
        untrained_losses = progress.untrained_losses or compute_untrained_losses(model)
        rows = zip(model.tasks, convergence.losses, best.losses, untrained_losses, strict=True)
        names.update(
            task.name
            for task, loss, best_loss, untrained_loss in rows
            if min(loss, best_loss) > PROOF_LOSS_RATIO * untrained_loss
        )
    return tuple(task.name for task in model.tasks if task.name in names) if model_version else ()


def _list_stopped_indexes(progress: Progress, model_version: int) -> set[int]:
    absent_indexes = list_stopped_members(progress.absences, model_version)
    return absent_indexes | list_stopped_members(progress.veto_runs, model_version)
