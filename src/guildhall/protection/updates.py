"""Turns one member's gradient into its update. Nodes, workers and `entry verify` all call create_update."""

from typing import NamedTuple

import numpy as np

from guildhall.codecs.int32_shares import round_to_unit
from guildhall.codecs.noise import Noise
from guildhall.codecs.shares import Share, choose_share_format, round_with_noise
from guildhall.formats.entries import DISCOUNT_SCALE, Codec
from guildhall.formats.weights import Vector
from guildhall.learning.projection import Projection
from guildhall.learning.update import UpdateBuilder, UpdateNorms
from guildhall.protection.noise import compute_noise_deviation, draw_noise
from guildhall.wire.step_messages import StepKey


class UpdateNoise(NamedTuple):
    seed: bytes
    step: StepKey
    member_index: int
    # See UpdateBuilder.scale_gradient.
    floor_sample_count: int

    def draw_noise(self, length: int, deviation: float) -> Noise:
        return draw_noise(self.seed, self.step, self.member_index, length, deviation)


class CreatedUpdate(NamedTuple):
    # Before the projection, the discount and the noise.
    norms: UpdateNorms
    # See round_with_noise. Empty unless the codec is INT16_SHARES.
    units: Share


def create_update(
    builder: UpdateBuilder,
    gradient: Vector,
    sample_count: int,
    discount: int,
    noise: UpdateNoise | None = None,
    *,
    codec: Codec = Codec.FLOAT32,
    int32_unit: float = 0.0,
    trunk_start: int = 0,
    bias: float = 0.0,
    projection: Projection | None = None,
) -> CreatedUpdate:
    """Overwrite gradient, a sum over sample_count samples, with the tensor that is filtered and applied.

    int32_unit is set for a protected update of an earlier release. The trunk's norm covers the elements from
    trunk_start. See round_with_noise for bias. Raises InvalidInputError if gradient is not finite.
    """
    if projection:
        gradient[: projection.omitted_length] = 0
    floor_sample_count = noise.floor_sample_count if noise else 0
    norms = builder.scale_gradient(gradient, sample_count, trunk_start, floor_sample_count)
    if projection:
        projection.remove_changes(gradient, norms.total)
    if discount:
        gradient *= np.float32(1 - discount / DISCOUNT_SCALE)
    arguments = builder.learning_rate, builder.batch_size, sample_count, discount
    if noise and codec == Codec.INT16_SHARES:
        share_format = choose_share_format(*arguments)
        noise_units = noise.draw_noise(len(gradient), share_format.noise_deviation)
        if projection:
            projection.set_margins(gradient, np.float32(share_format.unit) * noise_units.compute_vector())
        return CreatedUpdate(norms, round_with_noise(gradient, noise_units, share_format.unit, bias))
    if int32_unit:
        round_to_unit(gradient, int32_unit)
    if noise:
        noise_vector = noise.draw_noise(len(gradient), compute_noise_deviation(*arguments)).compute_vector()
        if int32_unit:
            round_to_unit(noise_vector, int32_unit)
        if projection:
            projection.set_margins(gradient, noise_vector)
        gradient += noise_vector
    elif projection:
        projection.set_margins(gradient)
    return CreatedUpdate(norms, np.empty(0, np.int16))
