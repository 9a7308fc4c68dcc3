"""Secret seeds, and the pseudorandom bytes from which masks, noise and random rows are made."""

import secrets

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from numpy.typing import NDArray

from guildhall.codecs.shares import MASK_TERM_BITS, MaskBits
from guildhall.system.zeros import get_zeros

SEED_BYTES = 32
_BLOCK_BYTES = 16
# With a nonce of zeros, GCM encrypts with the blocks of CTR mode that follow these bytes.
_PREFIX_BYTES = 2 * _BLOCK_BYTES


def create_seed() -> bytes:
    return secrets.token_bytes(SEED_BYTES)


def expand_key_stream(seed: bytes, byte_count: int) -> NDArray[np.uint8]:
    """Return the key stream of AES-256-CTR. OpenSSL computes it faster as GCM, whose tag is dropped."""
    stream = np.empty(_PREFIX_BYTES + byte_count + _BLOCK_BYTES, np.uint8)
    encryptor = Cipher(algorithms.AES256(seed), modes.CTR(bytes(_BLOCK_BYTES))).encryptor()
    stream.data[:_PREFIX_BYTES] = encryptor.update(bytes(_PREFIX_BYTES))
    AESGCM(seed).encrypt_into(bytes(12), get_zeros(byte_count), None, stream.data[_PREFIX_BYTES:])
    return stream[:byte_count]


def expand_mask_bits(seed: bytes, length: int) -> MaskBits:
    return expand_key_stream(seed, 2 * len(MASK_TERM_BITS) * length).view("<u2").reshape(-1, length)
