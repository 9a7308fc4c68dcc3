"""Validation of tensors received from another organization's process."""

import math
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from guildhall.errors import InvalidInputError

Scalar = TypeVar("Scalar", np.float32, np.int32)
ELEMENT_BYTES = 4


def view_tensor(name: str, data: memoryview, dtype: type[Scalar], shape: tuple[int, ...]) -> NDArray[Scalar]:
    """Return a view of data, which may be unaligned. Raises InvalidInputError for a wrong size."""
    expected_size = math.prod(shape) * ELEMENT_BYTES
    if data.nbytes != expected_size:
        raise InvalidInputError(f"{name} has {data.nbytes} bytes; expected {expected_size} for shape={shape}")
    return np.ndarray(shape, dtype, data)


def is_finite(tensor: NDArray[Scalar]) -> bool:
    """For a small tensor, searching the bytes takes a fraction of the time of a NumPy reduction."""
    return 0 not in np.isfinite(tensor).tobytes()


def decode_tensor(
    name: str, data: memoryview, dtype: type[Scalar], shape: tuple[int, ...]
) -> NDArray[Scalar]:
    """Return an aligned copy of data. Raises InvalidInputError for a wrong size or a non-finite value."""
    tensor = view_tensor(name, data, dtype, shape).copy()
    if dtype is np.float32 and not is_finite(tensor):
        raise InvalidInputError(f"{name} contains a non-finite value")
    return tensor
