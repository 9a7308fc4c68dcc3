"""Turns one member's gradient into its update. Nodes, workers and `entry verify` all call create_update."""

from typing import NamedTuple

import numpy as np

from guildhall.formats.entries import DISCOUNT_SCALE
from guildhall.formats.weights import Vector
from guildhall.formats.wire.step_messages import StepKey
from guildhall.learning.update import UpdateBuilder, UpdateNorms
from guildhall.protection.noise import add_noise, compute_noise_deviation
from guildhall.protection.shares import Share, round_update


class UpdateNoise(NamedTuple):
    seed: bytes
    step: StepKey
    member_index: int
    # See UpdateBuilder.scale_gradient.
    floor_sample_count: int


class CreatedUpdate(NamedTuple):
    # Before the discount and the noise.
    norms: UpdateNorms
    # The update in fixed point and without its noise. Empty unless it has a unit.
    units: Share


def create_update(
    builder: UpdateBuilder,
    gradient: Vector,
    sample_count: int,
    discount: int,
    noise: UpdateNoise | None = None,
    *,
    unit: float = 0.0,
    trunk_start: int = 0,
) -> CreatedUpdate:
    """Overwrite gradient, a sum over sample_count samples, with the tensor that is filtered and applied.

    unit is the fixed-point unit of a protected update. The trunk's norm covers the elements from trunk_start.
    Raises InvalidInputError if gradient is not finite.
    """
    floor_sample_count = noise.floor_sample_count if noise else 0
    norms = builder.scale_gradient(gradient, sample_count, trunk_start, floor_sample_count)
    if discount:
        gradient *= np.float32(1 - discount / DISCOUNT_SCALE)
    units = round_update(gradient, unit) if unit else np.empty(0, np.int32)
    if noise:
        deviation = compute_noise_deviation(builder.learning_rate, builder.batch_size, sample_count, discount)
        add_noise(gradient, noise.seed, noise.step, noise.member_index, deviation, unit)
    return CreatedUpdate(norms, units)
