"""Which samples a step is scored on, and on which and when its model's loss is reported."""

import random

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from guildhall.accounting.control.state import ControlState
from guildhall.accounting.manifest import Manifest

SEED_BIT_COUNT = 63
HALF_DIFFERENCE_DTYPE = np.dtype("<f4")
# A score grows with its visit's samples, and the draw's error in it with their square root. So a month's
# payout error depends on the drawn samples times the mean quota. Up to this quota, a step draws
# validation_draw_size samples for each such period that it takes; see journal/small-cooperative-cost.md.
REFERENCE_QUOTA = 10
SECONDS_PER_DRAW = 0.2
# After these steps the held-out loss changes slowly, and every model measures it at the longest interval.
EARLY_STEP_COUNT = 128
MAX_HELD_OUT_INTERVAL = 16


class ValidationDraw(Struct, frozen=True, array_like=True):
    """The input of learning.importance.draw_rows, and of the uniform validation_pool.expand_draw."""

    seed: int
    # A smaller pool is drawn whole.
    sample_count: int


class DrawnRows(Struct, frozen=True, array_like=True):
    """A draw by importance. The expectation of mean(weights * losses[rows]) is the pool's loss."""

    # Each row of the pool minus its predecessor in the draw, or minus 0. Most are encoded in one byte.
    row_differences: tuple[int, ...]
    # For each row, one index into distinct_weights.
    weight_indexes: bytes
    # drawn sample count / (pool size * probability of inclusion).
    distinct_weights: tuple[float, ...]

    def decode_rows(self) -> NDArray[np.int64]:
        return np.cumsum(self.row_differences, dtype=np.int64)

    def decode_weights(self) -> NDArray[np.float64]:
        return np.array(self.distinct_weights)[np.frombuffer(self.weight_indexes, np.uint8)]


def encode_drawn_rows(rows: NDArray[np.int64], weights: NDArray[np.float64]) -> DrawnRows:
    """weights may have at most 256 distinct values."""
    distinct_weights, indexes = np.unique(weights, return_inverse=True)
    row_differences = np.diff(rows, prepend=0).tolist()
    return DrawnRows(tuple(row_differences), bytes(indexes.tolist()), tuple(distinct_weights.tolist()))


def get_draw_size(control: ControlState) -> int | None:
    """Return the smallest draw of a step that pins control, or None if it uses the whole pool."""
    return _get_min_draw_size(control) if control.pay_rules else None


def get_max_draw_size(control: ControlState) -> int:
    """A directly scored step takes as much longer as its draw is larger, so growth would gain nothing."""
    if control.policy.scoring == "direct" or control.manifest.model.is_pretrained_language_model:
        return _get_min_draw_size(control)
    return max(control.policy.validation_draw_size, control.policy.max_validation_draw_size)


def _get_min_draw_size(control: ControlState) -> int:
    """A language model's sample has several targets. See journal/language-model-defaults.md."""
    size = control.policy.validation_draw_size
    return max(2, size // 2) if control.manifest.model.is_pretrained_language_model else size


def create_draw(
    control: ControlState, generator: random.Random, step_seconds: float = 0.0, mean_quota: float = 0.0
) -> ValidationDraw | None:
    """Return a new draw for a step that pins control and is expected to take step_seconds.

    Outside of simulations, generator must be a SystemRandom: recorded seeds reveal the state of any other.
    """
    if (min_size := get_draw_size(control)) is None:
        return None
    period_seconds = SECONDS_PER_DRAW * max(1, mean_quota / REFERENCE_QUOTA)
    size = max(min_size, round(min_size * step_seconds / period_seconds))
    return ValidationDraw(generator.getrandbits(SEED_BIT_COUNT), min(size, get_max_draw_size(control)))


def get_held_out_samples(control: ControlState) -> tuple[str, ValidationDraw | None]:
    """Return the asset on which validation_loss is measured, and the draw to select from it."""
    if control.held_out_set:
        return control.held_out_set, None
    # A constant seed keeps the losses of different steps comparable.
    sample_count = get_draw_size(control)
    return control.validation_set, ValidationDraw(0, sample_count) if sample_count else None


def is_held_out_loss_due(control: ControlState, step: int) -> bool:
    """Return whether step measures its model's loss. Otherwise its record repeats that of its parent."""
    return (step + 1) % get_held_out_interval(control.manifest, step + 1) == 0


def get_held_out_interval(manifest: Manifest, model_version: int) -> int:
    if model_version <= EARLY_STEP_COUNT:
        return manifest.held_out_interval
    return max(manifest.held_out_interval, MAX_HELD_OUT_INTERVAL)
