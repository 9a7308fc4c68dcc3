"""Validation of tensors received from another organization's process."""

import math
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from guildhall.errors import InvalidInputError

Scalar = TypeVar("Scalar", np.float32, np.int32)


def view_tensor(name: str, data: memoryview, dtype: type[Scalar], shape: tuple[int, ...]) -> NDArray[Scalar]:
    """Return a view of data, which may be unaligned. Raises InvalidInputError for a wrong size."""
    expected_size = math.prod(shape) * np.dtype(dtype).itemsize
    if data.nbytes != expected_size:
        raise InvalidInputError(f"{name} has {data.nbytes} bytes; expected {expected_size} for shape={shape}")
    return np.frombuffer(data, dtype).reshape(shape)


def decode_tensor(
    name: str, data: memoryview, dtype: type[Scalar], shape: tuple[int, ...]
) -> NDArray[Scalar]:
    """Return an aligned copy of data. Raises InvalidInputError for a wrong size or a non-finite value."""
    tensor = view_tensor(name, data, dtype, shape).copy()
    if not np.isfinite(tensor).all():
        raise InvalidInputError(f"{name} contains a non-finite value")
    return tensor
