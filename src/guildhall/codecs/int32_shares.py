"""The rounding of protected updates in releases 0.3.0 and 0.4.0, with which their entries are recomputed."""

import math

import numpy as np

from guildhall.formats.weights import Vector

MIN_UNITS_PER_ELEMENT = 1024


def compute_int32_unit(learning_rate: float, batch_size: int) -> float:
    _, exponent = math.frexp(learning_rate / math.sqrt(batch_size) / MIN_UNITS_PER_ELEMENT)
    return math.ldexp(1, exponent - 1)


def round_to_unit(vector: Vector, unit: float) -> None:
    """An update and its noise were rounded separately. unit is a power of two, so only np.rint rounds."""
    vector[:] = np.rint(vector * np.float32(1 / unit)) * np.float32(unit)
