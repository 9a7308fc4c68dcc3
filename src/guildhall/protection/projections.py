"""The dot products that a worker and the custodian each compute on their share. Both add to the update's."""

import functools
import math

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.entries import FINGERPRINT_SIZE
from guildhall.accounting.steps.fingerprints import Fingerprinter
from guildhall.backends.vector_kernels import Array, Block, Input, Output, Scalar, VectorKernel, define_kernel
from guildhall.backends.vector_lanes import Lanes
from guildhall.codecs.shares import ROUNDING_VARIANCE, Share
from guildhall.errors import InvalidInputError
from guildhall.formats.weights import Vector
from guildhall.protection.key_streams import expand_key_stream
from guildhall.transport.tensors import view_tensor
from guildhall.wire.custodian_messages import RANDOM_PRODUCT_COUNT, Basis

Floats = NDArray[np.float64]
# A sum of shares in step units. It may wrap around, because the sum of both parties' totals does not.
ShareTotal = NDArray[np.int32]

# The custodian answers for no more directions, whatever a worker asks.
MAX_DIRECTION_COUNT = 8
# A random row repeats a block of this length with random factors, so that all rows fit a CPU cache.
BLOCK_LENGTH = 512
# A share is refused if its estimated norm exceeds this multiple of the limit. The estimate's standard
# deviation is about an eighth of the norm. See journal/protected-contributions.md for both error rates.
NORM_TOLERANCE_FACTOR = 2
# See compute_rounding_level. An estimate is never zero, which would mean "unknown".
ROUNDING_LEVELS_PER_OCTAVE = 4
MAX_ROUNDING_LEVEL = 80
# Shares are processed in groups of at most this many elements and shares. All but a group's first then find
# the directions in a CPU cache, and larger groups would delay the end of a step.
MAX_GROUP_ELEMENTS = 1 << 20
MAX_GROUP_SIZE = 8


def compute_group_size(parameter_count: int) -> int:
    return min(max(1, MAX_GROUP_ELEMENTS // parameter_count), MAX_GROUP_SIZE)


class Projector:
    """Computes in float64, whose error is far below one unit. Raises InvalidInputError for a wrong size."""

    def __init__(self, basis: Basis) -> None:
        self.length = length = basis.parameter_count
        direction_count = basis.directions.nbytes // (4 * length)
        if not 1 <= direction_count <= MAX_DIRECTION_COUNT:
            raise InvalidInputError(f"basis has {direction_count=}; expected 1 to {MAX_DIRECTION_COUNT}")
        directions = view_tensor("directions", basis.directions, np.float32, (direction_count, length))
        self._directions = list(directions)
        self._signs = _get_fingerprint_signs(basis.fingerprint_seed, length)

    def prepare_kernel(self) -> None:
        """Call this before forking, so that the children share the code."""
        _get_projection_kernel(len(self._directions)).compile_code()

    def add_share(self, share: Share, unit_multiple: int, total: ShareTotal) -> Floats:
        """Add unit_multiple * share to total. Return its fingerprint, and its product with each direction."""
        kernel = _get_projection_kernel(len(self._directions))
        products = kernel(share, total, unit_multiple, self._signs, *self._directions)
        return np.multiply(products, unit_multiple, dtype=np.float64)


class RandomRows:
    """Computes in float32, whose error is a few hundredths of a unit per element."""

    def __init__(self, seed: bytes, length: int) -> None:
        self._length = length
        column_count = BLOCK_LENGTH + math.ceil(length / BLOCK_LENGTH)
        values = expand_key_stream(seed, 4 * RANDOM_PRODUCT_COUNT * column_count).view("<i4")
        # Uniform with variance 1. With signs, two equal blocks of any size would cancel in half of the rows.
        factors = (values * (math.sqrt(3) / 2**31)).astype(np.float32).reshape(RANDOM_PRODUCT_COUNT, -1)
        self.block, self.block_factors = map(np.ascontiguousarray, np.hsplit(factors, [BLOCK_LENGTH]))

    def allocate_vector(self) -> Vector:
        """Return a vector for multiply_vector, whose elements beyond the rows' length are zero."""
        vector = np.empty(self.block_factors.shape[1] * BLOCK_LENGTH, np.float32)
        vector[self._length :] = 0
        return vector

    def multiply_vector(self, vector: Vector) -> Floats:
        block_sums = np.dot(self.block_factors, vector.reshape(-1, BLOCK_LENGTH))
        return np.asarray(np.vecdot(block_sums, self.block), np.float64)

    def multiply_share(self, share: Share) -> Floats:
        vector = self.allocate_vector()
        vector[: self._length] = share
        return self.multiply_vector(vector)


def compute_rounding_level(norm: float, length: int) -> int:
    """Return the logarithm of the factor by which rounding enlarges the square of norm, which is in units.

    The node seals this for the custodian, whose products cannot tell a small update from that error.
    """
    factor = 1 + ROUNDING_VARIANCE * length / max(norm, 1e-9) ** 2
    return min(round(ROUNDING_LEVELS_PER_OCTAVE * math.log2(factor)), MAX_ROUNDING_LEVEL)


def estimate_norm_ratio(random_products: Floats, length: int, max_norm: float) -> float:
    """Return the norm of a rounded update, relative to the largest that max_norm permits."""
    # The further unit covers a model so small that its rounding error can be far above the expected one.
    limit = math.hypot(max_norm, math.sqrt(ROUNDING_VARIANCE * length)) + 1
    return math.sqrt(np.square(random_products).mean()) / limit


def estimate_norm(
    random_products: Floats,
    length: int,
    max_norm: float,
    rounding_level: int = 0,
    tolerance_factor: float = NORM_TOLERANCE_FACTOR,
) -> float | None:
    """Return the norm of an update before its rounding, or None if it is far above max_norm. All in units.

    random_products is the sum of both parties' values for that update.
    """
    squared_norm, squared_error = float(np.square(random_products).mean()), ROUNDING_VARIANCE * length
    if not estimate_norm_ratio(random_products, length, max_norm) <= tolerance_factor:
        return None
    factor = 2 ** (min(rounding_level, MAX_ROUNDING_LEVEL) / ROUNDING_LEVELS_PER_OCTAVE)
    # A false rounding_level hides at most twice the squared rounding error.
    return math.sqrt(max(squared_norm / factor, squared_norm - 2 * squared_error))


def compute_exact_fingerprint(units: ShareTotal, fingerprint_seed: int) -> NDArray[np.int64]:
    return np.array(_compute_fingerprint(units, _get_fingerprint_signs(fingerprint_seed, len(units))))


@define_kernel(Input(np.int32), Input(np.int8))
def _compute_fingerprint(block: Block, units: Array, signs: Array) -> None:
    block.add_to_sum(units.load().astype(np.int64) * signs.load().astype(np.int64), FINGERPRINT_SIZE)


@functools.cache
def _get_projection_kernel(direction_count: int) -> VectorKernel:
    def add_share(
        block: Block, share: Array, total: Array, multiple: Lanes, signs: Array, *directions: Array
    ) -> None:
        integers = share.load().astype(np.int32)
        total.store(total.load() + integers * multiple)
        block.add_to_sum(integers * signs.load().astype(np.int32), FINGERPRINT_SIZE)
        values = integers.astype(np.float64)
        for direction in directions:
            block.add_to_sum(values * direction.load().astype(np.float64))

    parameters = Input(np.int16), Output(np.int32), Scalar(np.int32), Input(np.int8)
    return VectorKernel(add_share, [*parameters, *[Input(np.float32)] * direction_count], block_length=16)


@functools.lru_cache(1)
def _get_fingerprint_signs(seed: int, parameter_count: int) -> NDArray[np.int8]:
    return Fingerprinter(seed, parameter_count).signs.astype(np.int8)
