"""The reference for a protected update's score, in float64 and without guildhall.learning.

The random curvature directions follow from the step's number, so each score can be recomputed.
"""

import functools
from typing import Protocol

import numpy as np

from guildhall.data.batch import Batch
from guildhall.data.hashing import derive_seed
from guildhall.testing.checks.reference_rounding import Alternatives
from guildhall.testing.checks.reference_training import Vector64

DIRECTION_COUNT = 4
SAMPLES_PER_DIRECTION = 16
MIN_ROW_LOSS, MAX_ROW_LOSS = 0.05, 1.0
# The system draws with float32 probabilities, so a uniform number this close to a boundary may cross it.
DRAW_TOLERANCES = (1e-7, 1e-6, 1e-5)


class Classifier(Protocol):
    """See ReferenceModel."""

    def compute_losses(self, weights: Vector64, batch: Batch) -> Vector64: ...

    def compute_probabilities(self, weights: Vector64, batch: Batch) -> list[Vector64]: ...

    def compute_gradient(self, weights: Vector64, batch: Batch, sample_weights: Vector64) -> Vector64: ...

    def draw_head_direction(
        self, weights: Vector64, batch: Batch, variances: Vector64, seed: int
    ) -> Vector64 | None: ...


class ProtectedScoring:
    """sample_weights and gradient are those of the step's validation loss at weights."""

    def __init__(
        self,
        model: Classifier,
        step: int,
        weights: Vector64,
        samples: Batch,
        sample_weights: Vector64,
        gradient: Vector64,
    ) -> None:
        self._model = model
        self._step = step
        self._weights = weights
        self._samples = samples
        self._sample_weights = sample_weights
        self._gradient = gradient
        self._get_directions = functools.cache(self._compute_directions)

    def find_other_score(
        self, update: Vector64, score: float, tolerance: float, alternatives: Alternatives
    ) -> float | None:
        """Return the expected score, or None if score matches it."""
        expected_scores = []
        for offset in 0.0, *(sign * size for size in DRAW_TOLERANCES for sign in (1, -1)):
            directions = self._get_directions(offset)
            products = directions @ update
            expected_scores.append(float(-self._gradient @ update - np.square(products).mean() / 2))
            slope = -self._gradient - products @ directions / len(products)
            if abs(alternatives.reduce_error(score - expected_scores[-1], slope)) <= tolerance:
                return None
        return expected_scores[0]

    def _compute_directions(self, offset: float) -> Vector64:
        losses = self._model.compute_losses(self._weights, self._samples)
        chances = self._sample_weights * losses.clip(MIN_ROW_LOSS, MAX_ROW_LOSS)
        seeds = (derive_seed("curvature", self._step, index) for index in range(DIRECTION_COUNT))
        return np.stack([self._compute_direction(chances / chances.sum(), seed, offset) for seed in seeds])

    def _compute_direction(self, row_chances: Vector64, seed: int, offset: float) -> Vector64:
        generator = np.random.default_rng(seed)

        def draw_index(chances: Vector64) -> int:
            return int((chances.cumsum()[:-1] <= generator.random() + offset).sum())

        rows = np.array([draw_index(row_chances) for _ in range(SAMPLES_PER_DIRECTION)])
        batch = self._samples[rows]
        variances = self._sample_weights[rows] / row_chances[rows] / len(rows)
        if (direction := self._model.draw_head_direction(self._weights, batch, variances, seed)) is not None:
            return direction
        for row, probabilities in enumerate(self._model.compute_probabilities(self._weights, batch)):
            chances = probabilities * (1 - probabilities) + np.finfo(np.float64).tiny
            chances /= chances.sum()
            label = batch.labels[row] = draw_index(chances)
            variances[row] *= probabilities[label] / chances[label]
        signs = generator.choice([-1, 1], len(rows))
        return self._model.compute_gradient(self._weights, batch, signs * np.sqrt(variances))
