"""The credit of an update: its reduction of the validation loss."""

import math

from guildhall.accounting.entries import SCORE_UNITS_PER_LOSS
from guildhall.accounting.weights import Vector
from guildhall.learning.evaluation import LossEvaluator

# Scoring follows the decision to apply an update, so it must not fail. This bound keeps 64-bit totals
# exact for nine million steps even if the model diverges.
MAX_LOSS_CHANGE = 1000.0


class DirectScorer:
    """Scores updates to one model version on the whole validation set."""

    def __init__(self, evaluator: LossEvaluator, weights: Vector) -> None:
        self._evaluator = evaluator
        self._weights = weights
        self.baseline_loss = evaluator.compute_loss(weights)

    def score_update(self, update: Vector) -> int:
        return round_score(self.baseline_loss - self._evaluator.compute_loss(self._weights + update))


def round_score(loss_reduction: float) -> int:
    """Convert loss_reduction to score units, saturating at MAX_LOSS_CHANGE. NaN scores 0."""
    if math.isnan(loss_reduction):
        return 0
    return round(max(-MAX_LOSS_CHANGE, min(loss_reduction, MAX_LOSS_CHANGE)) * SCORE_UNITS_PER_LOSS)
