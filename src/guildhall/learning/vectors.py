"""Reductions over parameter vectors."""

import math

import numpy as np
from numpy.typing import NDArray

BLOCK_LENGTH = 2048


def compute_dot_product(first: NDArray[np.floating], second: NDArray[np.floating]) -> float:
    """Sum short BLAS products in float64, because the error of a float32 product grows with its length."""
    end = len(first) - len(first) % BLOCK_LENGTH
    with np.errstate(all="ignore"):
        products = np.vecdot(first[:end].reshape(-1, BLOCK_LENGTH), second[:end].reshape(-1, BLOCK_LENGTH))
        return float(sum(products.tolist(), float(first[end:] @ second[end:])))


def is_finite(array: NDArray[np.floating]) -> bool:
    """For a small array, searching the bytes takes a fraction of the time of a NumPy reduction."""
    return 0 not in np.isfinite(array).tobytes()


def compute_norm(vector: NDArray[np.floating]) -> float:
    return math.sqrt(compute_dot_product(vector, vector))
