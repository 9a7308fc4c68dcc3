"""Gaussian noise from pseudorandom bits. A table lookup and one product give the same result everywhere."""

import functools
import statistics
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from guildhall.backends.vector_kernels import Array, Block, Input, Output, Scalar, Table, define_kernel
from guildhall.backends.vector_lanes import Lanes
from guildhall.formats.weights import Vector

_INDEX_BITS = 16
# The parameters of a kernel that receives Noise.list_arguments, and passes them to load_noise.
NOISE_PARAMETERS = Input(np.uint16), Table(np.float32, _INDEX_BITS), Scalar(np.float32)


class Noise(NamedTuple):
    """Each of the uniform indexes selects a quantile of the standard normal distribution."""

    indexes: NDArray[np.uint16]
    deviation: float

    def list_arguments(self) -> tuple[object, ...]:
        return self.indexes, get_quantiles(), self.deviation

    def compute_vector(self) -> Vector:
        vector = np.empty(len(self.indexes), np.float32)
        _store_noise(vector, *self.list_arguments())
        return vector


def load_noise(indexes: Array, quantiles: Array, deviation: Lanes) -> Lanes:
    return quantiles.gather(indexes.load()) * deviation


@functools.cache
def get_quantiles() -> Vector:
    """The rounding to multiples of 2**-16 removes the differences between mathematical libraries."""
    probabilities = (np.arange(1 << _INDEX_BITS) + 0.5) / (1 << _INDEX_BITS)
    quantiles = np.array(list(map(statistics.NormalDist().inv_cdf, probabilities.tolist())))
    return np.asarray(np.rint(quantiles * 2**16) / 2**16, np.float32)


@define_kernel(Output(np.float32), *NOISE_PARAMETERS)
def _store_noise(_: Block, vector: Array, indexes: Array, quantiles: Array, deviation: Lanes) -> None:
    vector.store(load_noise(indexes, quantiles, deviation))
