"""Combines the evaluations of the held-out samples into each task's loss and metric."""

import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.steps.held_out_loss import HeldOutLoss, summarize_losses
from guildhall.backends.interface import SampleEvaluation
from guildhall.data.batch import Batch
from guildhall.data.kinds import get_kind


def summarize_evaluations(spec: ModelSpec, samples: Batch, parts: Sequence[SampleEvaluation]) -> HeldOutLoss:
    """parts cover consecutive rows of samples. Raises UndefinedLossError unless every loss is finite."""
    task_count = len(spec.tasks)
    loss = summarize_losses(np.concatenate([part.losses for part in parts]), samples.tasks, task_count)
    if untrained_parts := [part.untrained_losses for part in parts if part.untrained_losses is not None]:
        untrained = summarize_losses(np.concatenate(untrained_parts), samples.tasks, task_count)
        loss = replace(loss, untrained_losses=untrained.task_losses)
    metrics = tuple(_compute_metric(spec, task_index, parts) for task_index in range(task_count))
    return replace(loss, task_metrics=metrics)


def _compute_metric(spec: ModelSpec, task_index: int, parts: Sequence[SampleEvaluation]) -> float | None:
    terms = [sums for part in parts for index, sums in part.metric_sums if index == task_index]
    if not terms:
        return None
    with np.errstate(all="ignore"):
        metric = get_kind(spec, task_index).compute_held_out_metric(np.sum(terms, axis=0))
    return metric if math.isfinite(metric) else None
