"""One measurement of a model version on the held-out samples."""

import math

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from guildhall.errors import UndefinedLossError


class HeldOutLoss(Struct, frozen=True, array_like=True):
    mean: float
    # The mean over each task's samples, in the manifest's order. A task without samples has 0.
    task_losses: tuple[float, ...]
    # Each task's TaskKind.compute_held_out_metric, or None if its samples leave that undefined.
    task_metrics: tuple[float | None, ...] = ()
    # With task heads, the task_losses of new heads that ignore the text. They depend on the samples.
    untrained_losses: tuple[float, ...] = ()


def summarize_losses(
    sample_losses: NDArray[np.float64], task_indexes: NDArray[np.integer], task_count: int
) -> HeldOutLoss:
    """Both arrays have one element per sample. Raises UndefinedLossError unless every loss is finite."""
    if not math.isfinite(loss := float(sample_losses.mean())):
        raise UndefinedLossError(f"validation {loss=} is not finite")
    sums = np.bincount(task_indexes, sample_losses, task_count)
    sample_counts = np.bincount(task_indexes, minlength=task_count)
    return HeldOutLoss(loss, tuple((sums / np.maximum(sample_counts, 1)).tolist()))
