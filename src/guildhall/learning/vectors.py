"""Reductions over parameter vectors."""

import math

import numpy as np
from numpy.typing import NDArray


def compute_dot_product(first: NDArray[np.floating], second: NDArray[np.floating]) -> float:
    """Use NumPy's pairwise summation. The error of a float32 BLAS product grows with the length."""
    with np.errstate(all="ignore"):
        return float((first * second).sum())


def compute_norm(vector: NDArray[np.floating]) -> float:
    return math.sqrt(compute_dot_product(vector, vector))
