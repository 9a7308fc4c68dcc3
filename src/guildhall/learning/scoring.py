"""The credit of an update: its reduction of the validation loss."""

import math

from guildhall.accounting.entries import SCORE_UNITS_PER_LOSS

# Scoring follows the decision to apply an update, so it must not fail. This bound keeps 64-bit totals
# exact for nine million steps even if the model diverges.
MAX_LOSS_CHANGE = 1000.0


def compute_score(baseline_loss: float, loss: float) -> int:
    """Return baseline_loss - loss in score units, saturated at MAX_LOSS_CHANGE. NaN scores 0."""
    reduction = baseline_loss - loss
    if math.isnan(reduction):
        return 0
    return round(max(-MAX_LOSS_CHANGE, min(reduction, MAX_LOSS_CHANGE)) * SCORE_UNITS_PER_LOSS)
