"""The effect of an update on a skill's probe, with the precision that a verdict needs."""

import functools
import math

import numpy as np
from numpy.typing import NDArray

from guildhall.formats.weights import Vector
from guildhall.learning.evaluation import FloatVector, LossEvaluator
from guildhall.learning.vectors import compute_dot_product, compute_norm

# A float32 result this close to the limit is evaluated again in float64; see journal/veto-precision.md.
# The first is relative to max(1, probe loss), the second to the product of the gradient and update norms.
MIN_MEASURED_GAIN_MARGIN = 1e-6
DIRECTIONAL_GAIN_MARGIN = 1e-5
# The measured margin of a one-sample probe. Rounding errors shrink with the square root of the sample count.
SINGLE_SAMPLE_MARGIN = 1.4e-5
# The relative margin of one sample's loss, which selects the samples to evaluate again.
SAMPLE_LOSS_MARGIN = 2e-4


class SkillBaseline:
    """A probe's loss and gradient at the parent weights. sign is 1 to measure a gain and -1 for a loss."""

    def __init__(self, evaluator: LossEvaluator, weights: Vector, loss: float, gradient: Vector) -> None:
        self._evaluator = evaluator
        self._weights = weights
        self._loss = loss
        self._gradient = gradient
        self._gradient_norm = compute_norm(gradient)

    def find_violation(self, update: Vector, sign: int, limit: float) -> float | None:
        # The directional change costs one dot product, and the measured change a pass over the probe.
        for compute_change in self._compute_directional_change, self._compute_measured_change:
            change = compute_change(update, sign, limit)
            if exceeds_limit(change, limit):
                return change
        return None

    def _compute_directional_change(self, update: Vector, sign: int, limit: float) -> float:
        change = -sign * compute_dot_product(self._gradient, update)
        if abs(change - limit) <= DIRECTIONAL_GAIN_MARGIN * self._gradient_norm * compute_norm(update):
            return -sign * compute_dot_product(self._float64_gradient, update)
        return change

    def _compute_measured_change(self, update: Vector, sign: int, limit: float) -> float:
        sample_losses = self._evaluator.compute_sample_losses(self._weights + update)
        loss = float(sample_losses.mean())
        change = sign * (self._loss - loss)
        margin = max(MIN_MEASURED_GAIN_MARGIN, SINGLE_SAMPLE_MARGIN / math.sqrt(len(sample_losses)))
        if abs(change - limit) < margin * max(1, self._loss, loss):
            return sign * self._refine_gain(update, sample_losses, sign * limit)
        return change

    def _refine_gain(self, update: Vector, sample_losses: FloatVector, threshold: float) -> float:
        """Repeat the samples with the largest errors in float64, until the rest cannot cross threshold."""
        sample_count = len(sample_losses)
        gains = (self._sample_losses - sample_losses) / sample_count
        # A small loss bounds its own sensitivity to the logits. A large one grows with them, as errors do.
        margins = np.maximum(self._sample_losses, sample_losses) * SAMPLE_LOSS_MARGIN / sample_count
        float32_rows = np.argsort(margins)
        # Element k is the combined margin of float32_rows[: k + 1].
        combined_margins = np.sqrt(np.cumsum(np.square(margins[float32_rows])))
        while True:
            row_count = np.searchsorted(combined_margins, abs(gains.sum() - threshold))
            if row_count >= len(float32_rows):
                return float(gains.sum())
            float32_rows, rows = np.split(float32_rows, [row_count])
            gains[rows] = self._compute_float64_gain(update, rows) / sample_count

    def _compute_float64_gain(self, update: Vector, rows: NDArray[np.intp]) -> float:
        """Return the mean over rows of the probe."""
        compute_loss = LossEvaluator(self._evaluator.model, self._evaluator.batch[rows]).compute_loss_float64
        return compute_loss(self._weights) - compute_loss(self._weights.astype(np.float64) + update)

    @functools.cached_property
    def _sample_losses(self) -> FloatVector:
        return self._evaluator.compute_sample_losses(self._weights)

    @functools.cached_property
    def _float64_gradient(self) -> FloatVector:
        return self._evaluator.compute_gradient_float64(self._weights)[1]


def exceeds_limit(measurement: float, limit: float) -> bool:
    if not math.isfinite(measurement - limit):
        raise FloatingPointError(f"measurement={measurement} cannot be compared with limit={limit}")
    return measurement > limit
