"""The lossless encoding: a vector's own little-endian bytes."""

import numpy as np

from guildhall.backends.compilation.native import allocate_aligned
from guildhall.formats.weights import Vector
from guildhall.transport.tensors import view_tensor


class Float32Codec:
    """Has the methods of Int8Codec, and ignores their seed and bias."""

    def __init__(self, length: int) -> None:
        self._length = length

    def encode_vector(self, vector: Vector, seed: int, bias: float = 0.0) -> memoryview:
        """The result aliases vector."""
        return vector.data

    def decode_vector(self, name: str, data: memoryview, out: Vector | None = None) -> Vector:
        values = view_tensor(name, data, np.float32, (self._length,))
        if out is None:
            out = allocate_aligned(self._length, values.dtype)
        out[:] = values
        return out
