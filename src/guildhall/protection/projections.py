"""The dot products that a worker and the custodian each compute on their share. Both add to the update's."""

import functools
import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.entries import FINGERPRINT_SIZE
from guildhall.accounting.fingerprints import Fingerprinter
from guildhall.errors import InvalidInputError
from guildhall.formats.wire.custodian_messages import Basis
from guildhall.protection.shares import MASK_RANGE, Share, expand_mask
from guildhall.transport.tensors import view_tensor

Floats = NDArray[np.float64]

# The custodian answers for no more directions, whatever a worker asks.
MAX_DIRECTION_COUNT = 8
RANDOM_PRODUCT_COUNT = 32
# A random row repeats a block of this length with random factors, so that all rows fit a CPU cache.
BLOCK_LENGTH = 512
# A share is refused if its estimated norm exceeds this multiple of the limit. The estimate's standard
# deviation is about an eighth of the norm. See journal/protected-contributions.md for both error rates.
NORM_TOLERANCE_FACTOR = 2


class Projection(NamedTuple):
    # The fingerprint, followed by the product with each of Basis.directions.
    products: Floats
    random_products: Floats


class Projector:
    """Computes in float64, whose error is far below one unit. Raises InvalidInputError for a wrong size."""

    def __init__(self, basis: Basis) -> None:
        self.length = length = basis.parameter_count
        direction_count = basis.directions.nbytes // (4 * length)
        if not 1 <= direction_count <= MAX_DIRECTION_COUNT:
            raise InvalidInputError(f"basis has {direction_count=}; expected 1 to {MAX_DIRECTION_COUNT}")
        directions = view_tensor("directions", basis.directions, np.float32, (direction_count, length))
        self._directions = directions.astype(np.float64)
        self._fingerprint_signs = _get_fingerprint_signs(basis.fingerprint_seed, length)
        block_count = len(self._fingerprint_signs)
        values = expand_mask(basis.random_seed, (BLOCK_LENGTH + block_count) * RANDOM_PRODUCT_COUNT)
        # Uniform with variance 1. With signs, two equal blocks of any size would cancel in half of the rows.
        factors = values.reshape(-1, RANDOM_PRODUCT_COUNT) * (math.sqrt(12) / MASK_RANGE)
        self.block, self.block_factors = np.split(factors, [BLOCK_LENGTH])

    def project_share(self, share: Share, noise: Share | None = None) -> Projection:
        """noise enters only the products, so the estimated norm is that of the update without it."""
        blocks = _split_blocks(share)
        random_products = np.einsum("ij,ij->j", blocks @ self.block, self.block_factors)
        if noise is not None:
            blocks.ravel()[: self.length] += noise
        fingerprint = _compute_fingerprint(blocks, self._fingerprint_signs)
        # Unlike np.dot, the @ operator holds the GIL for a small result, which would serialize the custodian.
        products = np.concatenate([fingerprint, np.dot(self._directions, blocks.ravel()[: self.length])])
        return Projection(products, random_products)


def estimate_norm(random_products: Floats) -> float:
    """random_products is the sum of both parties' values for one update."""
    return math.sqrt(np.square(random_products).mean())


def compute_exact_fingerprint(units: NDArray[np.int64] | Share, fingerprint_seed: int) -> Floats:
    """The result is exact, because sums of masks with random signs are integers far below 2**53."""
    return _compute_fingerprint(_split_blocks(units), _get_fingerprint_signs(fingerprint_seed, len(units)))


def _compute_fingerprint(blocks: Floats, signs: Floats) -> Floats:
    fingerprint: Floats = np.einsum("ij,ij->j", blocks, signs).reshape(-1, FINGERPRINT_SIZE).sum(0)
    return fingerprint


def _split_blocks(vector: NDArray[Any]) -> Floats:
    """Return a copy with rows of BLOCK_LENGTH, padded with zeros."""
    padded = np.empty(len(vector) + -len(vector) % BLOCK_LENGTH)
    padded[: len(vector)] = vector
    padded[len(vector) :] = 0
    return padded.reshape(-1, BLOCK_LENGTH)


@functools.lru_cache(1)
def _get_fingerprint_signs(seed: int, parameter_count: int) -> Floats:
    return _split_blocks(Fingerprinter(seed, parameter_count).signs)
