"""The trainer's scoring, which evaluates each update on several subsets of the validation set."""

from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from guildhall.accounting.records import ScoringSubset
from guildhall.formats.weights import Vector
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.sampling import Floats, choose_subset, compute_correction_weights, estimate_loss
from guildhall.learning.scoring import compute_score

# A cluster draws a subset from the losses of an earlier model: at 10 steps/s, about this many steps earlier.
SUBSET_AGE_STEPS = 20


@dataclass(frozen=True)
class ScoringInputs:
    """The losses and gradients are those of the parent model."""

    sample_losses: Floats
    subsets: list[ScoringSubset]
    correction_gradients: list[Vector]


class Scorer:
    """Scores an update once for each of subset_sizes. The whole set gives the direct score."""

    def __init__(self, validation: LossEvaluator, seed: int, subset_sizes: Sequence[int]) -> None:
        self.subset_sizes = subset_sizes
        self._validation = validation
        self._seed = seed
        self._loss_history: deque[Floats] = deque(maxlen=SUBSET_AGE_STEPS + 1)

    def prepare_step(self, step: int, weights: Vector) -> ScoringInputs:
        """Call once per step, in the trainer's own process."""
        validation = self._validation
        self._loss_history.append(validation.compute_sample_losses(weights))
        subsets = [
            choose_subset(self._seed + index, step, self._loss_history[0], validation.batch.tasks, size)
            for index, size in enumerate(self.subset_sizes)
        ]
        gradients = [self._compute_correction(subset, weights) for subset in subsets]
        return ScoringInputs(self._loss_history[-1], subsets, gradients)

    def bind_step(self, inputs: ScoringInputs, weights: Vector) -> Callable[[Vector], list[int]]:
        """Return the function that scores an update. All subsets share one forward pass over their union."""
        validation = self._validation
        sample_weights = np.zeros((len(inputs.subsets), len(validation.batch)))
        for row, subset in zip(sample_weights, inputs.subsets, strict=True):
            row[list(subset.indexes)] = subset.sample_weights
        indexes = np.flatnonzero(sample_weights.any(axis=0))
        evaluator = LossEvaluator(validation.model, validation.batch[indexes])
        baseline_losses = sample_weights @ inputs.sample_losses
        union_weights = sample_weights[:, indexes]

        def score_update(update: Vector) -> list[int]:
            losses = union_weights @ evaluator.compute_sample_losses(weights + update)
            return [
                compute_score(baseline_losses[index], estimate_loss(losses[index], gradient, update))
                for index, gradient in enumerate(inputs.correction_gradients)
            ]

        return score_update

    def _compute_correction(self, subset: ScoringSubset, weights: Vector) -> Vector:
        validation = self._validation
        sample_weights = compute_correction_weights(subset, len(validation.batch))
        evaluator = LossEvaluator(validation.model, validation.batch, sample_weights)
        return evaluator.compute_gradient(weights)[1]
