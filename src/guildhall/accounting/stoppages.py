"""Which members and tasks have stopped training, although steps may still commit. No I/O."""

import statistics

from guildhall.accounting.absences import list_stopped_members
from guildhall.accounting.best_version import LOSS_OFFSET, compute_untrained_losses
from guildhall.accounting.control import ControlState
from guildhall.accounting.convergence import MIN_PLATEAU_STEP_COUNT, PROOF_LOSS_RATIO
from guildhall.accounting.progress import Progress

# A task is being forgotten if its loss has risen from the best version's by this factor more than the median
# task's has. Overfitting raises all losses. See journal/stopped-training.md.
MAX_RELATIVE_RISE = 1.5


def count_stopped_members(progress: Progress, model_version: int) -> int:
    """Count those of which many consecutive steps have skipped the visit or vetoed the update."""
    tables = progress.absences, progress.veto_runs
    return len(set[int]().union(*(list_stopped_members(table, model_version) for table in tables)))


def list_stopped_tasks(progress: Progress, control: ControlState) -> tuple[str, ...]:
    """Return the names of the tasks that the model has not learned, or is forgetting.

    The ledger does not know a member's tasks, so this follows from the held-out losses. control is committed.
    """
    convergence, best, model = progress.convergence, progress.best, control.manifest.model
    if not (convergence and best):
        return ()
    if convergence.latest_version - control.first_model_version < MIN_PLATEAU_STEP_COUNT:
        return ()
    losses = convergence.losses
    rises = [(new + LOSS_OFFSET) / (old + LOSS_OFFSET) for old, new in zip(best.losses, losses, strict=True)]
    max_rise = MAX_RELATIVE_RISE * max(1, statistics.median_low(rises))
    rows = zip(model.tasks, losses, best.losses, compute_untrained_losses(model), rises, strict=True)
    return tuple(
        task.name
        for task, loss, best_loss, untrained_loss, rise in rows
        if min(loss, best_loss) > PROOF_LOSS_RATIO * untrained_loss or rise > max_rise
    )
