"""The losses of a model without task heads, whose passes return the logits of all tasks."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.manifest import ModelSpec
from guildhall.backends.interface import BoundBatch, FloatArray, Losses, SampleEvaluation
from guildhall.data.batch import Batch, count_labels
from guildhall.data.kinds import group_rows
from guildhall.data.masking import find_masked_rows
from guildhall.formats.weights import Vector


class LabelLosses:
    """A BatchLosses that always computes the cross-entropies from the logits in float64."""

    def __init__(self, spec: ModelSpec, batch: Batch, passes: BoundBatch) -> None:
        self.compute_logits = passes.compute_logits
        self._passes = passes
        self._spec, self._batch = spec, batch
        label_counts = count_labels(spec)
        label_offsets = (np.cumsum(label_counts) - label_counts)[batch.tasks]
        self._label_columns = label_offsets + batch.labels
        # The logits of a masked-token task are too many to gather, and are read as a slice instead.
        self._masked_rows = find_masked_rows(spec, batch.tasks)
        label_counts[[task.is_masked for task in spec.tasks]] = 1
        # Both have the shape [max_label_count, sample_count].
        label_indexes = np.arange(label_counts.max())[:, None]
        self._is_task_label = label_indexes < label_counts[batch.tasks]
        self._task_columns = label_offsets + label_indexes * self._is_task_label

    def compute_losses(self, weights: FloatArray) -> Losses:
        return self.compute_cross_entropies(self._passes.compute_logits(weights))

    def evaluate_samples(self, weights: FloatArray) -> SampleEvaluation:
        all_logits = self._passes.compute_logits(weights)
        losses, metric_sums = self.compute_cross_entropies(all_logits), []
        for kind, rows in group_rows(self._spec, self._batch):
            logits = all_logits[rows, self._task_columns[0, rows[0]] :][:, : kind.count_outputs()]
            sums = kind.sum_predictions(
                logits, kind.create_readout(self._batch[rows], None), losses[rows].sum()
            )
            metric_sums.append((int(self._batch.tasks[rows[0]]), sums))
        return SampleEvaluation(losses, metric_sums)

    def compute_updated_losses(self, weights: Vector, updates: Sequence[Vector]) -> Losses:
        logits = [self._passes.compute_updated_logits(weights, update) for update in updates]
        return self.compute_cross_entropies(np.array(logits))

    def compute_gradient(self, weights: FloatArray) -> tuple[Losses, FloatArray]:
        logits, gradient = self._passes.compute_gradient(weights)
        return self.compute_cross_entropies(logits), gradient

    def measure_probe(self, weights: Vector) -> tuple[Losses, FloatArray, float]:
        logits, gradient = self._passes.compute_gradient(weights.astype(np.float64))
        logit_error = float(np.abs(self._passes.compute_logits(weights) - logits).max())
        return self.compute_cross_entropies(logits), gradient, logit_error

    def compute_cross_entropies(self, all_logits: FloatArray) -> Losses:
        """Return the loss of each sample, given the result of compute_logits or a stack of them."""
        rows = np.arange(len(self._label_columns))
        label_logits = all_logits[..., rows, self._label_columns]
        losses = _compute_losses(all_logits[..., rows, self._task_columns], label_logits, self._is_task_label)
        for row in self._masked_rows:
            start = self._task_columns[0, row]
            token_logits = all_logits[..., row, start : start + self._spec.vocabulary_size, None]
            losses[..., [row]] = _compute_losses(token_logits, label_logits[..., [row]], True)
        return losses


def _compute_losses(
    logits: FloatArray, label_logits: FloatArray, is_included: NDArray[np.bool_] | bool
) -> Losses:
    """Return the cross-entropies over the axis of logits that precedes its last."""
    maximums = logits.max(-2).astype(np.float64)
    with np.errstate(invalid="ignore"):
        totals = (np.exp(logits - maximums[..., None, :]) * is_included).sum(-2)
        losses: Losses = np.log(totals) - (label_logits - maximums)
    return losses
