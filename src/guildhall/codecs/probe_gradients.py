"""A probe's gradient in 8 or 16 bits per element, for dot products with a known error.

Each element is rounded to a multiple of level_size after a pseudorandom offset is added, and decoding
subtracts that offset again. So the errors are independent and uniform within one level, whatever the gradient
is. See journal/model-deltas.md.
"""

import math

import numpy as np

from guildhall.backends.vector_kernels import Array, Block, Input, Output, Scalar, define_kernel
from guildhall.backends.vector_lanes import Lanes
from guildhall.codecs import byte_planes
from guildhall.formats.weights import Vector
from guildhall.wire.model_messages import ProbeGradient

# Levels per mean magnitude. The entropy is then at most log2(2e times this), or 8.6 bits.
LEVEL_COUNT = 72
# Gives 8 more bits.
PRECISE_FACTOR = 256
# Of one dot product's error exceeding compute_product_error.
FAILURE_PROBABILITY = 1e-18
# A uniform error is sub-Gaussian with its own variance, which is a twelfth of a squared level.
_ERROR_LEVEL_COUNT = math.sqrt(2 * math.log(2 / FAILURE_PROBABILITY) / 12)
# Covers the two float32 operations of decoding, relative to the gradient's norm.
_DECODING_ERROR = 2.0**-22
_MIN_LEVEL_SIZE = 1e-30


def choose_level_size(gradient: Vector, norm: float, *, is_precise: bool) -> float:
    """NaN or infinite if the gradient is not finite, as the decoded gradient then is."""
    (magnitude,) = _add_magnitudes(gradient)
    level_size = magnitude / len(gradient) / LEVEL_COUNT / (PRECISE_FACTOR if is_precise else 1)
    return float(np.float32(max(level_size, _DECODING_ERROR * norm, _MIN_LEVEL_SIZE)))


def compute_product_error(level_size: float, norm: float) -> float:
    """Bounds the error of a dot product with a unit vector that is independent of the offsets."""
    return _ERROR_LEVEL_COUNT * level_size + _DECODING_ERROR * norm


def encode_gradient(gradient: Vector, level_size: float, dither_seed: int) -> ProbeGradient:
    planes = byte_planes.allocate_planes(len(gradient))
    _round_gradient(gradient, 1 / level_size, dither_seed, *planes)
    return ProbeGradient(byte_planes.compress_planes(planes), level_size, dither_seed)


def decode_gradient(encoded: ProbeGradient, length: int) -> Vector:
    """Raises InvalidInputError if encoded is malformed."""
    gradient = np.empty(length, np.float32)
    planes = byte_planes.decompress_planes(encoded.levels, length)
    _scale_levels(gradient, encoded.level_size, encoded.dither_seed, *planes)
    return gradient


def compile_node_kernels() -> None:
    _scale_levels.compile_code()


def _draw_offsets(block: Block, seed: Lanes) -> Lanes:
    """Return float32 values that are uniform between -1/2 and 1/2, from the finalizer of MurmurHash3."""
    bits = (block.get_indexes() ^ seed) * 0x9E3779B1 + seed
    bits = (bits ^ bits >> 16) * 0x85EBCA6B
    bits = (bits ^ bits >> 13) * 0xC2B2AE35
    return bits.view(np.int32).astype(np.float32) * 2.0**-32


@define_kernel(Input(np.float32))
def _add_magnitudes(block: Block, gradient: Array) -> None:
    block.add_to_sum(abs(gradient.load()))


@define_kernel(
    Input(np.float32), Scalar(np.float64), Scalar(np.uint32), *byte_planes.PLANE_OUTPUTS, block_length=32
)
def _round_gradient(block: Block, gradient: Array, factor: Lanes, seed: Lanes, *planes: Array) -> None:
    levels = gradient.load().astype(np.float64) * factor + _draw_offsets(block, seed).astype(np.float64)
    byte_planes.store_integers(planes, levels.rint().astype(np.int32))


@define_kernel(
    Output(np.float32), Scalar(np.float32), Scalar(np.uint32), *byte_planes.PLANE_INPUTS, block_length=32
)
def _scale_levels(block: Block, gradient: Array, level_size: Lanes, seed: Lanes, *planes: Array) -> None:
    levels = byte_planes.load_integers(planes).astype(np.float32)
    gradient.store((levels - _draw_offsets(block, seed)) * level_size)
