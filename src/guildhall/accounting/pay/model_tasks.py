"""What a settlement needs to know about the model's tasks. See journal/settlement-rule-4.md."""

import math
from collections.abc import Collection

from guildhall.accounting.control.state import ControlState
from guildhall.accounting.pay.month_values import SCALE, ModelTasks, compute_ramp
from guildhall.accounting.records import StepRecord
from guildhall.accounting.steps.best_version import compute_untrained_losses

# The tasks are measured at the multiples of this, on the steps of the window before.
UPDATE_INTERVAL_STEPS = 16
WINDOW_STEP_COUNT = 64
MIN_SAMPLING_EXPONENT = 5
# The suspicion rises between these held-out losses, in thousandths of that of an untrained model. An honest
# task can stay above 900 for hundreds of steps, and random labels leave their task at about 1,000.
UNLEARNED_LOSS_RANGE = (970, 990)
HARMED_LOSS_RANGE = (1015, 1035)
# The suspicion counts only as the model has had this many steps, without and with task heads.
LEARNING_STEP_RANGE = (32, 96)
HEAD_LEARNING_STEP_RANGE = (112, 176)
# The label test needs the first steps to start. Their suspicion ends between these steps.
EARLY_STEP_RANGE = (100, 200)


def list_measurement_steps(end_step: int) -> tuple[int, int]:
    """Return the two latest multiples of UPDATE_INTERVAL_STEPS, which describe a month with end_step."""
    stop = end_step - end_step % UPDATE_INTERVAL_STEPS
    return max(0, stop - UPDATE_INTERVAL_STEPS), stop


def list_sampled_steps(stop: int) -> set[int]:
    """Return the steps, besides the window, that show whether a task was supplied.

    Their distance doubles, so a supplier that stops is remembered for about as long as it has trained.
    """
    exponents = range(MIN_SAMPLING_EXPONENT, stop.bit_length() - 1)
    return {((stop >> exponent) - offset) << exponent for exponent in exponents for offset in (1, 2)} - {0}


def may_be_sampled(step: int, min_stop: int) -> bool:
    """Return whether list_sampled_steps can return step for min_stop or a later stop."""
    # step & -step is the largest power of two that divides step.
    return step % (1 << MIN_SAMPLING_EXPONENT) == 0 and min_stop < step + 3 * (step & -step)


def interpolate_model_tasks(previous: ModelTasks, latest: ModelTasks, end_step: int) -> ModelTasks:
    """The first two are the measurements at list_measurement_steps. One step then changes little."""
    offset = end_step % UPDATE_INTERVAL_STEPS

    def interpolate(first: int, last: int) -> int:
        return first + (last - first) * offset // UPDATE_INTERVAL_STEPS

    return ModelTasks(
        latest.has_heads,
        {
            name: interpolate(previous.suspicions.get(name, 0), each)
            for name, each in latest.suspicions.items()
        },
        interpolate(previous.harm, latest.harm),
        interpolate(previous.early_suspicion, latest.early_suspicion),
    )


def measure_model_tasks(control: ControlState, stop: int, records: Collection[StepRecord]) -> ModelTasks:
    """records include the window before stop and list_sampled_steps, and control includes their events.

    The label test cannot judge a task that the model has not learned, and a task that has only wrong labels
    is never learned. Such a task therefore raises a suspicion, unless nobody supplies it.
    """
    manifest, first_version = control.get_manifest(stop)
    model, steps = manifest.model, range(max(first_version, stop - WINDOW_STEP_COUNT), stop)
    sampled_steps = {step for step in list_sampled_steps(stop) if step >= first_version}
    # Earlier formats do not list the unsupplied tasks.
    sampled = [record for record in records if record.step in sampled_steps and record.format_version >= 5]
    records = [record for record in records if record.step in steps]
    bounds = compute_untrained_losses(model)
    measurements = [
        (each.task_losses, each.untrained_losses or bounds) for each in records if each.task_losses
    ]
    # With task heads, an honest task can have negative scores from the first steps on.
    early_suspicion = 0 if model.has_task_heads else 1 - compute_ramp(stop, *EARLY_STEP_RANGE)
    learning_steps = HEAD_LEARNING_STEP_RANGE if model.has_task_heads else LEARNING_STEP_RANGE
    age_factor = compute_ramp(stop - first_version, *learning_steps)
    loss_ratios = dict.fromkeys((task.name for task in model.tasks), 0)
    for index, task in enumerate(model.tasks):
        untrained_loss = math.fsum(losses[index] for _, losses in measurements)
        if untrained_loss > 0 and not all(index in record.unsupplied_tasks for record in records + sampled):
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
