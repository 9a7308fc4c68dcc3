"""The members' recent behavior in a checkpoint: one row per member index. A row of zeros has no history."""

import numpy as np
from numpy.typing import NDArray

# The entries of step t first affect the standings that apply in step t + STANDING_LAG_STEPS.
STANDING_LAG_STEPS = 3

STANDING_DTYPE = np.dtype(
    [
        # Exponentially decaying sums over applied entries, in thousandths.
        ("squared_trunk_norm", "<i8"),
        ("squared_encoder_norm", "<i8"),
        ("squared_protected_norm", "<i8"),
        ("protected_count", "<i8"),
        ("compared_count", "<i8"),
        ("recency", "<i8"),
        ("repeat_count", "<i8"),
        ("copy_count", "<i8"),
        ("validation_count", "<i8"),
        ("label_weight", "<i8"),
        ("wrong_label_weight", "<i8"),
        # From the latest entry that has a copy.
        ("copied_member_index", "<i8"),
        # In thousandths. At model version v, element k applies in step v + k. A deficit is 1 minus a ratio.
        ("norm_ratios", "<i8", (STANDING_LAG_STEPS,)),
        ("novelty_deficits", "<i8", (STANDING_LAG_STEPS,)),
        ("agreement_deficits", "<i8", (STANDING_LAG_STEPS,)),
    ]
)

# Rows are stored flattened, because safetensors has no structured types.
FlatRows = NDArray[np.int64]


def copy_rows(values: FlatRows, min_row_count: int) -> NDArray[np.void]:
    """A checkpoint from before release 0.5.0 has float64 values of another layout, which are no history."""
    values = values if values.dtype == np.int64 else values[:0]
    result = np.zeros(max(len(values), min_row_count * STANDING_DTYPE.itemsize // values.itemsize), np.int64)
    result[: len(values)] = values
    return result.view(STANDING_DTYPE)
