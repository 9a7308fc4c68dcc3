"""A vector in 8 bits per element, rounded up or down at random so that its expectation is unchanged.

Each tensor is divided into blocks of 64 elements, of which the last may be shorter. The bytes are a float32
unit per block, followed by an int8 level per element. journal/rounded-visits.md defines the rounding.
"""

from collections.abc import Iterable

import numpy as np

from guildhall.backends.compilation.native import allocate_aligned
from guildhall.backends.vector_kernels import Array, Block, Input, Output, Scalar, Segments, define_kernel
from guildhall.backends.vector_lanes import Lanes
from guildhall.errors import InvalidInputError
from guildhall.formats.weights import Vector

# A block's largest magnitude, in units. Rounding it up gives 127, with a margin for float32 errors.
MAX_POSITION = 126.5
# Keeps the reciprocal of a unit finite.
MIN_MAGNITUDE = np.float32(1e-30)
_FLOAT32 = np.dtype(np.float32)


@define_kernel(
    Input(np.float32),
    Output(np.float32, is_per_block=True),
    Output(np.int8),
    Scalar(np.uint32),
    Scalar(np.float32),
)
def _round_values(block: Block, vector: Array, units: Array, levels: Array, seed: Lanes, bias: Lanes) -> None:
    values = vector.load()
    # As integers, infinity and NaN exceed every finite magnitude, so they reach the unit.
    magnitude = abs(values).view(np.uint32).reduce_maximum().maximum(int(MIN_MAGNITUDE.view(np.uint32)))
    units.store(unit := magnitude.view(np.float32) / MAX_POSITION)
    bits = (block.get_indexes() + seed) * 0x9E3779B1
    bits = (bits ^ bits >> 15) * 0x6A09E667
    offsets = (bits >> 16).view(np.int32).astype(np.float32) * 2**-16 + (bias + 2**-17)
    levels.store((values * (1 / unit) + offsets).floor().astype(np.int8))


@define_kernel(Output(np.float32), Input(np.float32, is_per_block=True), Input(np.int8))
def _expand_levels(block: Block, vector: Array, units: Array, levels: Array) -> None:
    vector.store(levels.load().astype(np.float32) * units.load())


class Int8Codec:
    """For vectors that concatenate tensors of tensor_lengths. Thread-safe."""

    def __init__(self, tensor_lengths: Iterable[int]) -> None:
        self._segments = Segments(tensor_lengths)
        self._unit_bytes = _FLOAT32.itemsize * self._segments.block_count
        self.byte_count = self._unit_bytes + self._segments.element_count

    def encode_vector(self, vector: Vector, seed: int, bias: float = 0.0) -> memoryview:
        """A block with a value that is not finite decodes to such values.

        bias moves every rounding boundary by that fraction of a unit, which shows the elements near one.
        """
        data = np.empty(self.byte_count, np.uint8).data
        units, levels = data[: self._unit_bytes], data[self._unit_bytes :]
        _round_values(vector, units, levels, seed & 0xFFFFFFFF, bias, segments=self._segments)
        return data

    def decode_vector(self, name: str, data: memoryview, out: Vector | None = None) -> Vector:
        """Return the values, in out if that is given. Raises InvalidInputError for a wrong size."""
        if data.nbytes != self.byte_count:
            raise InvalidInputError(f"{name} has {data.nbytes} bytes; expected {self.byte_count}")
        if out is None:
            out = allocate_aligned(self._segments.element_count, _FLOAT32)
        _expand_levels(out, data[: self._unit_bytes], data[self._unit_bytes :], segments=self._segments)
        return out
