"""Draws rows of the validation pool in proportion to their importance. See journal/validation-pool.md.

A converged model has a gradient on few rows, most of which a uniform draw omits. A row's level is the binary
exponent of its last measured loss. Outdated levels increase the variance of a draw, but do not bias it.

Every host computes the same draw from the same losses, so this module uses no transcendental function.
"""

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.steps.validation_draw import DrawnRows, ValidationDraw, encode_drawn_rows
from guildhall.data.batch import Batch, Indexes
from guildhall.data.hashing import hash_counter
from guildhall.learning.sampling import Floats, compute_inclusion_probabilities, list_strata
from guildhall.learning.validation_pool import split_pool

Levels = NDArray[np.uint8]

# The losses at which the levels from 1 on begin.
LEVEL_BOUNDARIES = np.ldexp(1.0, np.arange(-14, 0))
LEVEL_IMPORTANCES = 1 << np.arange(len(LEVEL_BOUNDARIES) + 1)
# Added to every importance, relative to their mean. It bounds a row's weight and the age of its level.
IMPORTANCE_OFFSET = 0.5
# A draw uses the losses of draws at least this many steps earlier, so that their evaluations can overlap.
LEVEL_LAG = 4
ROW_BIT_COUNT = 28


def create_levels(pool_size: int) -> Levels:
    """Unmeasured rows have the highest level, so the first draw is uniform and later ones prefer them."""
    return np.full(pool_size, len(LEVEL_BOUNDARIES), np.uint8)


def update_levels(levels: Levels, rows: Indexes, losses: Floats) -> None:
    """A loss that is not finite gives the highest level."""
    levels[rows] = np.searchsorted(LEVEL_BOUNDARIES, losses)


def draw_rows(pool: Batch, levels: Levels, draw: ValidationDraw) -> DrawnRows:
    """Sample each half of pool systematically. pool must have more than draw.sample_count rows."""
    hashes = hash_counter(np.array([draw.seed], np.uint64), np.arange(len(pool) + 2, dtype=np.uint64))
    offsets = hashes[-2:] / 2.0**64
    # Each pair of stratum and level receives its expected number of rows, rounded up or down.
    groups = list_strata(pool).astype(np.uint64) * len(LEVEL_IMPORTANCES) + levels
    # A key ends with its row, because np.sort is several times as fast as np.argsort.
    sort_keys = (groups << 16 | hashes[:-2] >> 48) << ROW_BIT_COUNT | np.arange(len(pool), dtype=np.uint64)
    row_counts = draw.sample_count // 2, (draw.sample_count + 1) // 2
    probabilities = np.empty(len(pool))
    drawn_halves = []
    for half, row_count, offset in zip(split_pool(len(pool)), row_counts, offsets, strict=True):
        importances = LEVEL_IMPORTANCES[levels[half]]
        probabilities[half] = compute_inclusion_probabilities(
            importances + IMPORTANCE_OFFSET * importances.mean(), row_count
        )
        order = (np.sort(sort_keys[half]) & (1 << ROW_BIT_COUNT) - 1).astype(np.int64)
        boundaries = np.cumsum(probabilities[order[:-1]])
        positions = np.searchsorted(boundaries, offset + np.arange(row_count), side="right")
        drawn_halves.append(np.sort(order[positions]))
    rows = np.concatenate(drawn_halves)
    return encode_drawn_rows(rows, len(rows) / (len(pool) * probabilities[rows]))
