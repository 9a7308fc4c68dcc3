"""Lossless coding of int32 vectors, in about the entropy of their values.

The sign moves to the lowest bit, and each of the four bytes of all elements forms one plane. Zstandard's
Huffman coder compresses each plane. A plane of zeros is empty.
"""

import functools
import threading
from collections.abc import Sequence

import numpy as np
import zstandard
from numpy.typing import NDArray

from guildhall.backends.vector_kernels import Array, Input, Output
from guildhall.backends.vector_lanes import Lanes
from guildhall.errors import InvalidInputError
from guildhall.system.zeros import get_zeros
from guildhall.wire.model_messages import BytePlanes

PLANE_COUNT = 4
PLANE_INPUTS = (Input(np.uint8),) * PLANE_COUNT
PLANE_OUTPUTS = (Output(np.uint8),) * PLANE_COUNT
# The values have no repeated strings. Short matches arise by chance, and cost more than literals.
_PARAMETERS = zstandard.ZstdCompressionParameters(strategy=zstandard.STRATEGY_FAST, min_match=7, hash_log=6)


def allocate_planes(length: int) -> NDArray[np.uint8]:
    return np.empty((PLANE_COUNT, length), np.uint8)


def store_integers(planes: Sequence[Array], values: Lanes) -> None:
    """Part of a kernel that has PLANE_OUTPUTS."""
    unsigned = ((values << 1) ^ (values >> 31)).view(np.uint32)
    for index, plane in enumerate(planes):
        plane.store((unsigned >> 8 * index).astype(np.uint8))


def load_integers(planes: Sequence[Array]) -> Lanes:
    """Part of a kernel that has PLANE_INPUTS."""
    terms = (plane.load().astype(np.uint32) << 8 * index for index, plane in enumerate(planes))
    unsigned = functools.reduce(lambda first, second: first | second, terms)
    return ((unsigned >> 1) ^ -(unsigned & 1)).view(np.int32)


def compress_planes(planes: NDArray[np.uint8]) -> BytePlanes:
    compressor = zstandard.ZstdCompressor(compression_params=_PARAMETERS)
    return tuple(memoryview(compressor.compress(plane) if plane.any() else b"") for plane in planes)


def decompress_planes(planes: BytePlanes, length: int) -> list[bytes | memoryview]:
    """Raises InvalidInputError unless each plane is empty or has length bytes."""
    decompressor = _get_decompressor(threading.get_ident())
    try:
        if sizes := {zstandard.frame_content_size(plane) for plane in planes if plane.nbytes} - {length}:
            raise InvalidInputError(f"byte planes have {sizes=}; expected {length}")
        return [decompressor.decompress(plane) if plane.nbytes else get_zeros(length) for plane in planes]
    except zstandard.ZstdError as error:
        raise InvalidInputError(f"a byte plane is malformed: {error}") from error


@functools.lru_cache(4)
def _get_decompressor(thread_id: int) -> zstandard.ZstdDecompressor:
    """A new one would clear about 100 KB, and none is thread-safe."""
    return zstandard.ZstdDecompressor()
