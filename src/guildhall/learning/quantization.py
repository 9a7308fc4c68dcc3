"""A vector in about 17 bits per element, for dot products with a known error."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from guildhall.formats.weights import Vector

# Elements beyond this many root mean squares keep their float32 value. At most 4% can be.
MAX_QUANTIZED_RATIO = 5.0
MAX_LEVEL = (1 << 15) - 2
# Of one dot product's error exceeding product_error.
FAILURE_PROBABILITY = 1e-18
# Hoeffding's inequality, for independent errors with mean 0 that each lie in an interval of one level.
ERROR_LEVEL_COUNT = math.sqrt(math.log(2 / FAILURE_PROBABILITY) / 2)


class QuantizedVector(NamedTuple):
    level_size: float
    levels: NDArray[np.int16]
    outlier_indexes: NDArray[np.uint32]
    outlier_values: Vector

    @property
    def product_error(self) -> float:
        """Bounds the error of a dot product with a unit vector that is independent of the rounding."""
        return ERROR_LEVEL_COUNT * self.level_size

    def decode_vector(self) -> Vector:
        """The result is rounded to float32, which product_error does not include."""
        with np.errstate(all="ignore"):
            vector: Vector = self.levels * np.float32(self.level_size)
        vector[self.outlier_indexes] = self.outlier_values
        return vector


def quantize_vector(vector: Vector, norm: float, generator: np.random.Generator) -> QuantizedVector:
    """Round each element up or down at random, without bias. Non-finite elements become outliers.

    A member who could predict generator could align an update with the rounding errors.
    """
    with np.errstate(all="ignore"):
        level_size = float(np.float32(MAX_QUANTIZED_RATIO * norm / math.sqrt(len(vector)) / MAX_LEVEL))
        scaled = np.divide(vector, level_size, dtype=np.float64)
    outlier_indexes = np.flatnonzero(~(np.abs(scaled) <= MAX_LEVEL)).astype(np.uint32)
    scaled[outlier_indexes] = 0
    scaled += generator.random(len(vector))
    levels = np.floor(scaled, out=scaled).astype(np.int16)
    return QuantizedVector(level_size, levels, outlier_indexes, vector[outlier_indexes])
