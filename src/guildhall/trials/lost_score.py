"""Estimates the part of an update's score that a projection would remove.

It needs the validation gradient, which stays on the worker, and of the update only a TrialMeasurement.
"""

from typing import NamedTuple

import numpy as np

from guildhall.accounting.entries import SCORE_UNITS_PER_LOSS
from guildhall.formats.weights import Vector
from guildhall.trials.measurement import sketch_vector

# No honest measurement comes near it.
MAX_LOST_LOSS = 1e3


class StepGradient(NamedTuple):
    """A step's DrawEvaluation, and its result of compute_scale."""

    gradient: Vector
    half_difference_gradient: Vector
    scale: Vector


def compute_removed_score(step: StepGradient, removed_sketch: bytes, sketch_seed: int) -> int:
    """The result is of first order."""
    if not removed_sketch:
        return 0
    product = np.sum(np.frombuffer(removed_sketch, np.float32) * sketch_vector(step.gradient, sketch_seed))
    return round(-SCORE_UNITS_PER_LOSS * float(np.nan_to_num(product).clip(-MAX_LOST_LOSS, MAX_LOST_LOSS)))


def estimate_encoder_fraction(step: StepGradient, encoder_size: int) -> float:
    """Return the encoder's part of the first-order score that half of the draw would get on the other.

    That stands in for a member's own part, which a protected node could not disclose as a few numbers.
    """
    scores = step.scale * (np.square(step.gradient) - np.square(step.half_difference_gradient) / 4)
    encoder_score, trunk_score = (max(0.0, float(part.sum())) for part in np.split(scores, [encoder_size]))
    return encoder_score / (encoder_score + trunk_score) if encoder_score else 0.0


def remove_score_fraction(score: int, first_order_score: float, fraction: float) -> tuple[int, float]:
    """Return both scores for an update whose effect on all outputs is smaller by fraction."""
    factor = 1 - fraction
    return round(
        factor * first_order_score - factor**2 * (first_order_score - score)
    ), factor * first_order_score
