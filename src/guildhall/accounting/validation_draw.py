"""Which samples a step is scored on, and on which and when its model's loss is reported."""

import random

import numpy as np
from msgspec import Struct

from guildhall.accounting.control import ControlState

SEED_BIT_COUNT = 63
HALF_DIFFERENCE_DTYPE = np.dtype("<f4")


class ValidationDraw(Struct, frozen=True, array_like=True):
    """learning.validation_pool.expand_draw turns it into rows of the pool."""

    seed: int
    # A smaller pool is drawn whole.
    sample_count: int


def get_draw_size(control: ControlState) -> int | None:
    """Return how many samples a step that pins control draws, or None if it uses the whole pool."""
    return control.policy.validation_draw_size if control.pay_rules else None


def create_draw(control: ControlState, generator: random.Random) -> ValidationDraw | None:
    """Return a new draw for a step that pins control.

    Outside of simulations, generator must be a SystemRandom: recorded seeds reveal the state of any other.
    """
    sample_count = get_draw_size(control)
    return ValidationDraw(generator.getrandbits(SEED_BIT_COUNT), sample_count) if sample_count else None


def get_held_out_samples(control: ControlState) -> tuple[str, ValidationDraw | None]:
    """Return the asset on which validation_loss is measured, and the draw to select from it."""
    if control.held_out_set:
        return control.held_out_set, None
    # A constant seed keeps the losses of different steps comparable.
    sample_count = get_draw_size(control)
    return control.validation_set, ValidationDraw(0, sample_count) if sample_count else None


def is_held_out_loss_due(control: ControlState, step: int) -> bool:
    """Return whether step measures its model's loss. Otherwise its record repeats that of its parent."""
    return (step + 1) % control.manifest.held_out_interval == 0
