"""How much each member's recent updates raised the validation loss.

Unlike the standings, this reads scores, so it advances only when a step is scored, in step order.
"""

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.entries import Entries
from guildhall.formats.entries import DISCOUNT_SCALE, count_used_samples
from guildhall.formats.standings import HARM_DTYPE, FlatRows, copy_rows

# The harm at the start of one window applies during the next. More steps are never in flight.
HARM_WINDOW_STEPS = 50
HARM_HORIZON_SAMPLES = 1000


def advance_harm(harm: FlatRows, step: int, entries: Entries) -> FlatRows:
    """Return the state at model version step + 1. entries must have their scores."""
    is_applied = entries["update_norm"] > 0
    indexes = entries["member_index"][is_applied].astype(np.intp)
    rows = copy_rows(harm, HARM_DTYPE, int(indexes.max(initial=-1)) + 1)
    sample_counts = count_used_samples(entries)[is_applied].astype(np.float64)
    scores = entries["score"][is_applied] / (1 - entries["discount"][is_applied] / DISCOUNT_SCALE)
    # Scores shrink as the model converges, so each step's are relative to its median magnitude.
    if len(indexes) and (magnitude := np.median(np.abs(scores) / sample_counts)):
        decay = HARM_HORIZON_SAMPLES / (HARM_HORIZON_SAMPLES + sample_counts)
        for name, values in ("sample_count", sample_counts), ("score", scores / magnitude):
            rows[name][indexes] = decay * rows[name][indexes] + values
    if (step + 1) % HARM_WINDOW_STEPS == 0:
        rows["harm_ratios"][:, 0] = rows["harm_ratios"][:, 1]
        # The lower bound keeps a few unlucky scores of a new member from counting as harm.
        rows["harm_ratios"][:, 1] = -rows["score"] / rows["sample_count"].clip(HARM_HORIZON_SAMPLES / 2)
    return rows.view(np.float64)


def get_harm_ratios(harm: FlatRows, model_version: int, step: int) -> NDArray[np.float64]:
    """Return the ratios that apply in step, by member index; later members have none.

    harm is the state at model_version, which may be any from step - HARM_WINDOW_STEPS to step.
    """
    window_offset = step // HARM_WINDOW_STEPS - model_version // HARM_WINDOW_STEPS
    return np.asarray(harm.view(HARM_DTYPE)["harm_ratios"][:, window_offset])
