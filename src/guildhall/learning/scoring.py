"""The credit of an update: its reduction of the validation loss."""

import math

from guildhall.accounting.entries import SCORE_UNITS_PER_LOSS
from guildhall.errors import UndefinedLossError

# Keeps 64-bit totals exact for nine million steps even if the model diverges.
MAX_LOSS_CHANGE = 1000.0


def compute_score(baseline_loss: float, loss: float) -> int:
    """Return baseline_loss - loss in score units, saturated at MAX_LOSS_CHANGE."""
    reduction = baseline_loss - loss
    if not math.isfinite(reduction):
        raise UndefinedLossError(f"baseline_loss={baseline_loss} and loss={loss} must be finite")
    return round(max(-MAX_LOSS_CHANGE, min(reduction, MAX_LOSS_CHANGE)) * SCORE_UNITS_PER_LOSS)
