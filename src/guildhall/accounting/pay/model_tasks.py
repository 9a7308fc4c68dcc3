"""What a settlement needs to know about the model's tasks. See journal/settlement-rule-4.md."""

import math
from collections.abc import Iterable

from guildhall.accounting.control.state import ControlState
from guildhall.accounting.pay.month_values import SCALE, ModelTasks, compute_ramp
from guildhall.accounting.records import StepRecord
from guildhall.accounting.steps.best_version import compute_untrained_losses

# The result changes only at the multiples of this, and covers the measurements of the steps before.
UPDATE_INTERVAL_STEPS = 16
WINDOW_STEP_COUNT = 64
# The suspicion rises between these held-out losses, in thousandths of that of an untrained model.
UNLEARNED_LOSS_RANGE = (900, 970)
HARMED_LOSS_RANGE = (1015, 1035)
# The suspicion counts only as the model has had this many steps to learn the task.
LEARNING_STEP_RANGE = (48, 112)
# The label test needs the first steps to start. Their suspicion ends between these steps.
EARLY_STEP_RANGE = (100, 200)


def list_window_steps(end_step: int) -> range:
    """Return the steps from which measure_model_tasks describes a month that ends at end_step."""
    stop = end_step - end_step % UPDATE_INTERVAL_STEPS
    return range(max(0, stop - WINDOW_STEP_COUNT), stop)


def measure_model_tasks(control: ControlState, end_step: int, records: Iterable[StepRecord]) -> ModelTasks:
    """records are those of list_window_steps. control includes their events.

    The label test cannot judge a task that the model has not learned, and a task that has only wrong labels
    is never learned. Such a task therefore raises a suspicion, unless nobody supplies it.
    """
    stop = list_window_steps(end_step).stop
    manifest, first_version = control.get_manifest(stop)
    model, records = manifest.model, [record for record in records if record.step >= first_version]
    bounds = compute_untrained_losses(model)
    measurements = [
        (each.task_losses, each.untrained_losses or bounds) for each in records if each.task_losses
    ]
    # With task heads, an honest task can have negative scores from the first steps on.
    early_suspicion = 0 if model.has_task_heads else 1 - compute_ramp(stop, *EARLY_STEP_RANGE)
    age_factor = compute_ramp(stop - first_version, *LEARNING_STEP_RANGE)
    loss_ratios = dict.fromkeys((task.name for task in model.tasks), 0)
    for index, task in enumerate(model.tasks):
        untrained_loss = math.fsum(losses[index] for _, losses in measurements)
        if untrained_loss > 0 and not all(index in record.unsupplied_tasks for record in records):
            loss = math.fsum(losses[index] for losses, _ in measurements)
            loss_ratios[task.name] = int(SCALE * min(2, loss / untrained_loss))
    return ModelTasks(
        has_heads=model.has_task_heads,
        suspicions={
            name: int(SCALE * age_factor * compute_ramp(ratio, *UNLEARNED_LOSS_RANGE))
            for name, ratio in loss_ratios.items()
        },
        harm=int(SCALE * compute_ramp(max(loss_ratios.values()), *HARMED_LOSS_RANGE)),
        early_suspicion=int(SCALE * early_suspicion),
    )
