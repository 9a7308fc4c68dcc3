"""Linear sketches that tie each credited update to the change of the model."""

import hashlib
import math

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.entries import FINGERPRINT_SIZE
from guildhall.formats.weights import Vector

_FLOAT32_UNIT_ROUNDOFF = 2.0**-24
# By Hoeffding's inequality, a sum with random signs exceeds 8 times its L2 norm with probability < 3e-14.
_TAIL_FACTOR = 8
# Groups of this many terms are summed in float32, and the groups in float64. The error is then about that of
# rounding the result to float32.
_FLOAT32_TERM_COUNT = 16


class Fingerprinter:
    """Component k of a fingerprint sums every FINGERPRINT_SIZE-th element from k on, with seeded signs.

    The signs come from SHAKE-256, so they depend on neither the machine nor the NumPy version.
    The L2 norm of a fingerprint estimates the L2 norm of the vector.
    """

    def __init__(self, seed: int, parameter_count: int) -> None:
        self.parameter_count = parameter_count
        stream = hashlib.shake_256(f"guildhall-fingerprint-1:{seed}".encode())
        random_bytes = np.frombuffer(stream.digest(math.ceil(parameter_count / 8)), np.uint8)
        self.signs = 1 - 2 * np.unpackbits(random_bytes, count=parameter_count).astype(np.float32)

    def compute_fingerprint(self, vector: Vector) -> NDArray[np.float32]:
        end = self.parameter_count - self.parameter_count % (_FLOAT32_TERM_COUNT * FINGERPRINT_SIZE)
        rows, signs = (array[:end].reshape(_FLOAT32_TERM_COUNT, -1) for array in (vector, self.signs))
        terms = np.concatenate([np.einsum("ij,ij->j", rows, signs), vector[end:] * self.signs[end:]])
        sums = [terms[index::FINGERPRINT_SIZE].sum(dtype=np.float64) for index in range(FINGERPRINT_SIZE)]
        return np.array(sums, np.float32)


def compute_tolerance(fingerprints: NDArray[np.float32], weights: Vector, difference: Vector) -> float:
    """Bound the effect of float32 rounding on each component of fingerprint(difference) - sum(fingerprints).

    fingerprints has one row per applied update, and difference is weights minus the parent weights.
    Storing weights rounds each element once. Summing n updates rounds n partial sums, none longer than
    the total of the updates' norms, and these errors add in quadrature.
    """
    total_update_norm = float(np.linalg.norm(fingerprints.astype(np.float64), axis=1).sum())
    summation_norm = math.sqrt(len(fingerprints)) * max(total_update_norm, _compute_norm(difference))
    return _TAIL_FACTOR * _FLOAT32_UNIT_ROUNDOFF * (_compute_norm(weights) + summation_norm)


def _compute_norm(vector: Vector) -> float:
    return math.sqrt(vector @ vector)
