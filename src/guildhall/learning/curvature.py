"""Scores from dot products alone, for updates that no process sees. See journal/protected-contributions.md.

score = -gradient . update - mean((direction . update) ** 2) / 2, whose expectation over the random directions
is the Gauss-Newton expansion of the draw's loss.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.entries import SCORE_UNITS_PER_LOSS
from guildhall.backends.selection import bind_losses
from guildhall.backends.task_heads import TaskHeadLosses
from guildhall.data.batch import Batch, count_labels
from guildhall.formats.weights import Vector
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.scoring import compute_score
from guildhall.learning.step_scoring import UpdateScore
from guildhall.learning.validation_pool import DrawEvaluation
from guildhall.models.flat import FlatModel

Floats = NDArray[np.float64]

CURVATURE_DIRECTION_COUNT = 4
SAMPLES_PER_DIRECTION = 16
# A row is chosen in proportion to its loss, clipped to this range, because confident rows have no curvature.
LOSS_RANGE = (0.05, 1.0)


def compute_curvature_direction(
    model: FlatModel, weights: Vector, samples: Batch, losses: Floats, draw_weights: Floats | None, seed: int
) -> Vector:
    """Return a random combination of gradients, with labels drawn from the model's own predictions."""
    generator = np.random.default_rng(seed)
    row_weights = (np.ones(len(samples)) if draw_weights is None else draw_weights) / len(samples)
    # A diverged model has losses that are not finite. compute_score reports that.
    row_chances = row_weights * np.nan_to_num(losses).clip(*LOSS_RANGE)
    row_chances /= row_chances.sum()
    rows = generator.choice(len(samples), SAMPLES_PER_DIRECTION, p=row_chances)
    batch = samples[rows]
    variances = row_weights[rows] / row_chances[rows] / len(rows)
    if isinstance(passes := bind_losses(model, batch, variances), TaskHeadLosses):
        return passes.draw_curvature_direction(weights, seed)
    label_counts = count_labels(model.spec)
    label_offsets = np.cumsum(label_counts) - label_counts
    all_logits = np.nan_to_num(passes.compute_logits(weights))
    for row, task in enumerate(batch.tasks):
        logits = all_logits[row, label_offsets[task] :][: label_counts[task]].astype(np.float64)
        probabilities = np.exp(logits - logits.max())
        probabilities /= probabilities.sum()
        # The gradient of a label with probability near 1 is near zero, so the others are drawn more often.
        chances = probabilities * (1 - probabilities) + np.finfo(np.float64).tiny
        chances /= chances.sum()
        label = batch.labels[row] = generator.choice(len(chances), p=chances)
        variances[row] *= probabilities[label] / chances[label]
    signs = generator.choice([-1, 1], len(rows))
    _, gradient = LossEvaluator(model, batch, signs * np.sqrt(variances)).passes.compute_gradient(weights)
    return np.asarray(gradient, np.float32)


def stack_directions(evaluation: DrawEvaluation, curvature_directions: Sequence[Vector]) -> Vector:
    return np.stack([evaluation.gradient, evaluation.half_difference_gradient, *curvature_directions])


def score_products(products: Floats) -> UpdateScore:
    """products are those of an update with the rows of stack_directions."""
    loss_change = float(products[0] + np.square(products[2:]).mean() / 2)
    first_order_score, half_difference = (-float(each) * SCORE_UNITS_PER_LOSS for each in products[:2])
    return UpdateScore(compute_score(0.0, loss_change), half_difference, first_order_score)
