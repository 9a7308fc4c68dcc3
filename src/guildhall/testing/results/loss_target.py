"""How many steps and seconds a run needed to reach the loss target."""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct
from numpy.lib.stride_tricks import sliding_window_view

from guildhall.testing.recording.run_directory import TimedInterval

LOSS_TARGET = 0.25
WINDOW_STEP_COUNT = 5


class LossTargetResult(Struct, frozen=True):
    """Both are None if the run ended before it reached the target."""

    steps_to_loss_target: int | None = None
    seconds_to_loss_target: float | None = None


def measure_loss_target(
    losses: Sequence[float], commit_times: Sequence[float], interval: TimedInterval
) -> LossTargetResult:
    """losses and commit_times have one element for each step that trained the model, from the first on.

    Steps before interval wait for agents to connect and for programs to compile, so each of them counts
    with the mean step time of interval instead of its own.
    """
    times = np.array(commit_times)
    warmup_step_count = int((times <= interval.start_time).sum())
    end_step = int((times <= interval.end_time).sum())
    if end_step < WINDOW_STEP_COUNT or end_step == warmup_step_count:
        return LossTargetResult()
    is_reached = sliding_window_view(losses[:end_step], WINDOW_STEP_COUNT).mean(axis=1) <= LOSS_TARGET
    if not is_reached.any():
        return LossTargetResult()
    step_count = int(is_reached.argmax()) + WINDOW_STEP_COUNT
    mean_step_seconds = (interval.end_time - interval.start_time) / (end_step - warmup_step_count)
    warmup_seconds = min(step_count, warmup_step_count) * mean_step_seconds
    timed_seconds = max(0.0, commit_times[step_count - 1] - interval.start_time)
    return LossTargetResult(step_count, round(warmup_seconds + timed_seconds, 4))
