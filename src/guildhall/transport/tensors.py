"""Validation of tensors received from another organization's process."""

import math
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from guildhall.errors import InvalidInputError

Scalar = TypeVar("Scalar", np.float32, np.int32, np.int16)


def view_tensor(name: str, data: memoryview, dtype: type[Scalar], shape: tuple[int, ...]) -> NDArray[Scalar]:
    """Return a view of data, which may be unaligned. Raises InvalidInputError for a wrong size."""
    expected_size = math.prod(shape) * np.dtype(dtype).itemsize
    if data.nbytes != expected_size:
        raise InvalidInputError(f"{name} has {data.nbytes} bytes; expected {expected_size} for shape={shape}")
    return np.ndarray(shape, dtype, data)
