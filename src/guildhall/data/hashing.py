"""Stateless pseudorandom functions that give the same values on every machine."""

import hashlib
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

UINT64_MASK = (1 << 64) - 1
Bits = TypeVar("Bits", int, NDArray[np.uint64])


def derive_seed(*parts: int | str) -> int:
    """Return a 63-bit seed that depends on every part and on their order."""
    digest = hashlib.blake2b("/".join(map(str, parts)).encode(), digest_size=8).digest()
    return int.from_bytes(digest, "little") >> 1


def hash_counter(key: Bits, counter: Bits) -> Bits:
    """Return output number counter of the SplitMix64 generator seeded with key. Arrays broadcast."""
    bits = (key + (counter + 1) * 0x9E3779B97F4A7C15) & UINT64_MASK
    bits = ((bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9) & UINT64_MASK
    bits = ((bits ^ (bits >> 27)) * 0x94D049BB133111EB) & UINT64_MASK
    # NumPy's stubs infer a signed type for these operators with a Python integer; the dtype stays uint64.
    return bits ^ (bits >> 31)  # type: ignore[return-value]
