"""The exact change of a model's weights and second moment in one step. See journal/model-deltas.md.

A step's noisy updates are multiples of one unit, so a weight changes by a small integer count of units. Each
correction is the difference between the bits of the weight and of that prediction. It is 0 unless the step
applied an update that is no such multiple. The second moment follows from the two versions of the weights.
"""

from typing import NamedTuple, cast

import numpy as np
from msgspec.structs import astuple

from guildhall.backends.compilation.native import allocate_aligned
from guildhall.backends.vector_kernels import Array, Block, Input, Output, Scalar, define_kernel
from guildhall.backends.vector_lanes import Lanes
from guildhall.codecs import byte_planes
from guildhall.codecs.byte_planes import PLANE_COUNT, PLANE_INPUTS, PLANE_OUTPUTS
from guildhall.formats.weights import Vector
from guildhall.wire.model_messages import ModelDelta, ModelDigest, MomentFactors

_MAX_UNIT_COUNT = 2.0**30
_VECTOR, _NUMBER = Input(np.float32), Scalar(np.float32)


class ModelCopy(NamedTuple):
    """Its arrays are never written again. digest is what compute_digest gives unless they are damaged."""

    digest: ModelDigest
    weights: Vector
    second_moment: Vector


def compute_digest(weights: Vector, second_moment: Vector) -> ModelDigest:
    """Any change of a single element changes the result. It is no defense against a chosen collision."""
    return cast(ModelDigest, _add_checksums(weights, second_moment))


def encode_delta(base: ModelCopy, model: ModelCopy, unit: float, factors: MomentFactors) -> ModelDelta:
    """The weights are exact for any unit. factors must be those of the step from base to model."""
    counts, corrections = (byte_planes.allocate_planes(len(base.weights)) for _ in range(2))
    _subtract_weights(base.weights, model.weights, unit, *counts, *corrections)
    planes = byte_planes.compress_planes(counts), byte_planes.compress_planes(corrections)
    return ModelDelta(model.digest, base.digest, unit, *planes, factors)


def apply_delta(base: ModelCopy, delta: ModelDelta) -> ModelCopy:
    """The caller verifies the result's digest. Raises InvalidInputError if delta is malformed."""
    weights = allocate_aligned(len(base.weights), base.weights.dtype)
    model = ModelCopy(delta.digest, weights, np.empty_like(weights))
    _advance_model(
        model.weights,
        model.second_moment,
        base.weights,
        base.second_moment,
        delta.unit,
        *astuple(delta.moment_factors),
        *byte_planes.decompress_planes(delta.unit_counts, len(base.weights)),
        *byte_planes.decompress_planes(delta.corrections, len(base.weights)),
    )
    return model


def compile_node_kernels() -> None:
    _add_checksums.compile_code()
    _advance_model.compile_code()


def _predict_bits(weights: Lanes, unit_counts: Lanes, unit: Lanes) -> Lanes:
    return (weights + unit_counts.astype(np.float32) * unit).view(np.int32)


@define_kernel(_VECTOR, _VECTOR, block_length=16)
def _add_checksums(block: Block, *vectors: Array) -> None:
    odd_factors = (block.get_indexes() << 1 | 1).astype(np.uint64)
    for vector in vectors:
        block.add_to_sum(vector.load().view(np.uint32).astype(np.uint64) * odd_factors)


@define_kernel(_VECTOR, _VECTOR, _NUMBER, *PLANE_OUTPUTS, *PLANE_OUTPUTS, block_length=32)
def _subtract_weights(_: Block, base: Array, weights: Array, unit: Lanes, *planes: Array) -> None:
    before, after = base.load(), weights.load()
    counts = ((after - before) / unit).rint().minimum(_MAX_UNIT_COUNT).maximum(-_MAX_UNIT_COUNT)
    counts = counts.astype(np.int32)
    byte_planes.store_integers(planes[:PLANE_COUNT], counts)
    corrections = after.view(np.int32) - _predict_bits(before, counts, unit)
    byte_planes.store_integers(planes[PLANE_COUNT:], corrections)


def compute_next_moment(moment: Lanes, weight_change: Lanes, *factors: Lanes) -> Lanes:
    """factors are the fields of MomentFactors. The service and its nodes compute the same bits."""
    learning_rate, epsilon, decay, rate, max_moment = factors
    gradient = weight_change / (learning_rate * (1 / (moment.sqrt() + epsilon)))
    return (decay * moment + rate * (gradient * gradient)).minimum(max_moment)


@define_kernel(
    *[Output(np.float32)] * 2, *[_VECTOR] * 2, *[_NUMBER] * 6, *PLANE_INPUTS, *PLANE_INPUTS, block_length=32
)
def _advance_model(
    _: Block,
    weights: Array,
    second_moment: Array,
    base_weights: Array,
    base_moment: Array,
    unit: Lanes,
    learning_rate: Lanes,
    epsilon: Lanes,
    decay: Lanes,
    rate: Lanes,
    max_moment: Lanes,
    *planes: Array,
) -> None:
    before = base_weights.load()
    prediction = _predict_bits(before, byte_planes.load_integers(planes[:PLANE_COUNT]), unit)
    weights.store(after := (prediction + byte_planes.load_integers(planes[PLANE_COUNT:])).view(np.float32))
    factors = learning_rate, epsilon, decay, rate, max_moment
    second_moment.store(compute_next_moment(base_moment.load(), after - before, *factors))
