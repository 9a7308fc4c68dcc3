"""The members' recent behavior in a checkpoint: one row per member index. A row of zeros has no history."""

import numpy as np
from numpy.typing import NDArray

# The entries of step t first affect the standings that apply in step t + STANDING_LAG_STEPS.
STANDING_LAG_STEPS = 3

STANDING_DTYPE = np.dtype(
    [
        # Exponentially decaying sums over applied entries.
        ("squared_trunk_norm", "<f8"),
        ("squared_encoder_norm", "<f8"),
        ("compared_count", "<f8"),
        ("agreement_count", "<f8"),
        ("expected_agreement", "<f8"),
        ("recency", "<f8"),
        ("repeat_count", "<f8"),
        ("copy_count", "<f8"),
        ("validation_count", "<f8"),
        # From the latest entry that has a copy.
        ("copied_member_index", "<f8"),
        # At model version v, element k applies in step v + k. A deficit is 1 minus a ratio.
        ("norm_ratios", "<f8", (STANDING_LAG_STEPS,)),
        ("novelty_deficits", "<f8", (STANDING_LAG_STEPS,)),
        ("agreement_deficits", "<f8", (STANDING_LAG_STEPS,)),
    ]
)

# Rows are stored flattened, because safetensors has no structured types.
FlatRows = NDArray[np.float64]


def copy_rows(values: FlatRows, min_row_count: int) -> NDArray[np.void]:
    result = np.zeros(max(len(values), min_row_count * STANDING_DTYPE.itemsize // values.itemsize))
    result[: len(values)] = values
    return result.view(STANDING_DTYPE)
