"""Fixed-point updates and their two additive shares: a pseudorandom mask, and the update minus that mask.

The shares add over the integers, with no modulus. So no dot product or sum can wrap around, and a node that
sends arbitrary bytes only has a large norm. In exchange, the mask hides an element x except with probability
|x| / MASK_RANGE. See journal/protected-contributions.md.
"""

import functools
import math
import secrets

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.noise_floor import get_min_sample_count
from guildhall.errors import InvalidInputError
from guildhall.formats.weights import Vector

Share = NDArray[np.int32]

SEED_BYTES = 32
MASK_RANGE = 1 << 31
# A node needs this many rows for each sample of a visit. See describe_row_shortage.
MIN_ROWS_PER_SAMPLE = 2
# An element of a typical update of one sample has between this many units and twice as many.
MIN_UNITS_PER_ELEMENT = 1024


def compute_unit(learning_rate: float, batch_size: int) -> float:
    """Return the step's fixed-point unit. It is a power of two, so scaling by it is exact."""
    _, exponent = math.frexp(learning_rate / math.sqrt(batch_size) / MIN_UNITS_PER_ELEMENT)
    return math.ldexp(1, exponent - 1)


def round_update(update: Vector, unit: float) -> Share:
    """Round update to multiples of unit in place, and return it in units.

    Raises InvalidInputError if an element is too large for a share.
    """
    update *= np.float32(1 / unit)
    if not (largest := max(update.max(), -update.min())) < MASK_RANGE // 2:
        raise InvalidInputError(f"the update has an element of {largest} units; the limit is 2**30")
    units = np.rint(update, out=update).astype(np.int32)
    update *= np.float32(unit)
    return units


def create_seed() -> bytes:
    return secrets.token_bytes(SEED_BYTES)


def expand_key_stream(seed: bytes, byte_count: int) -> NDArray[np.uint8]:
    """Return the key stream of AES-256-CTR."""
    # update_into requires room for one more block.
    stream = np.empty(byte_count + algorithms.AES.block_size // 8, np.uint8)
    encryptor = Cipher(algorithms.AES256(seed), modes.CTR(bytes(16))).encryptor()
    encryptor.update_into(_get_zeros(byte_count), stream.data)
    return stream[:byte_count]


def expand_mask(seed: bytes, length: int) -> Share:
    """Return uniform integers in [-MASK_RANGE / 2, MASK_RANGE / 2)."""
    mask: Share = expand_key_stream(seed, 4 * length).view("<i4")
    mask >>= 1
    return mask


def split_update(units: Share) -> tuple[Share, bytes]:
    """Return the worker's share of a result of round_update, and the seed of the custodian's."""
    seed = create_seed()
    mask = expand_mask(seed, len(units))
    return np.subtract(units, mask, out=mask), seed


def describe_row_shortage(spec: ModelSpec, row_count: int, sample_count: int = 0) -> str | None:
    """Return why a node with row_count rows must not send shares of a visit of sample_count, or None.

    The dot products of many visits add up to the mean gradient of the node's rows, so those must be numerous.
    And at least half of a retry's samples must be new, so that its sum does not repeat the first attempt's.
    """
    min_count = max(get_min_sample_count(spec), MIN_ROWS_PER_SAMPLE * sample_count)
    if row_count >= min_count:
        return None
    return f"protected contributions need {min_count:,} rows to hide their words; this node has {row_count:,}"


@functools.lru_cache(4)
def _get_zeros(byte_count: int) -> bytes:
    return bytes(byte_count)
