"""Reductions over parameter vectors."""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from guildhall.backends.vector_kernels import Array, Block, Input, Output, Scalar, define_kernel
from guildhall.backends.vector_lanes import Lanes
from guildhall.formats.weights import Vector

BLOCK_LENGTH = 2048


@define_kernel(Output(np.float32), Input(np.float32), Scalar(np.float32))
def scale_and_sum_squares(block: Block, vector: Array, scale: Array, rate: Lanes) -> None:
    """Multiply vector by scale * rate in place. The only sum is its squared norm."""
    vector.store(values := vector.load() * (scale.load() * rate))
    block.add_to_sum(values * values)


@define_kernel(Input(np.float32), Input(np.float32))
def sum_products_and_squares(block: Block, vector: Array, direction: Array) -> None:
    """The sums are the dot product and the squared norm of vector, each as exact as compute_dot_product."""
    block.add_to_sum((values := vector.load()) * direction.load())
    block.add_to_sum(values * values)


@define_kernel(*[Input(np.float32)] * 6)
def sum_eight_products(
    block: Block, first_direction: Array, second_direction: Array, a: Array, b: Array, c: Array, d: Array
) -> None:
    """The sums are the dot products of a, b, c and d, each with both directions."""
    directions = first_direction.load(), second_direction.load()
    for vector in a, b, c, d:
        values = vector.load()
        for direction in directions:
            block.add_to_sum(values * direction)


def compute_product_pairs(
    first: Vector, second: Vector, vectors: Sequence[Vector]
) -> list[tuple[float, float]]:
    """Return each vector's dot products with first and second, which four vectors read together."""
    padded, sums = [*vectors, *list(vectors[-1:]) * 3], list[float]()
    for start in range(0, len(vectors), 4):
        sums += sum_eight_products(first, second, *padded[start : start + 4])
    return list(zip(sums[::2], sums[1::2], strict=True))[: len(vectors)]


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
