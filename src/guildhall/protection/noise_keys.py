"""A node's secret noise key, from which it derives the seed of each visit's noise.

The entry records the seed's nonce, so the member can reproduce the noise, and the ledger's readers cannot.
"""

import hashlib
import hmac
import secrets
from pathlib import Path

from guildhall.config import AgentConfig, SyntheticSource
from guildhall.errors import InvalidInputError
from guildhall.formats.entries import NOISE_NONCE_BYTES
from guildhall.system.durable_files import create_directory, write_file_atomically
from guildhall.wire.agent_messages import NoiseSeed

KEY_BYTES = 32
# The last bytes of a nonce identify the key, so that a lost key is not mistaken for a wrong fingerprint.
_TAG_BYTES = 4


class NoiseKeyError(InvalidInputError):
    """The key file is unusable, or is not the one with which an entry was made."""


def create_noise_seed(key: bytes) -> NoiseSeed:
    return _derive_noise_seed(key, secrets.token_bytes(NOISE_NONCE_BYTES - _TAG_BYTES))


def find_noise_seed(key: bytes, nonce: bytes) -> bytes | None:
    """Return the seed that create_noise_seed returned with nonce, or None if it had another key."""
    noise = _derive_noise_seed(key, nonce[:-_TAG_BYTES])
    return noise.seed if noise.nonce == nonce else None


def _derive_noise_seed(key: bytes, salt: bytes) -> NoiseSeed:
    tag = hmac.digest(key, b"guildhall-noise-tag-1:" + salt, "sha256")[:_TAG_BYTES]
    return NoiseSeed(salt + tag, hmac.digest(key, b"guildhall-noise-seed-1:" + salt, "sha256"))


def derive_synthetic_key(source: SyntheticSource) -> bytes:
    """Whoever knows source.seed has all of the node's samples, so a benchmark can replay its noise."""
    return hashlib.sha256(f"guildhall-noise-key-1:{source.seed}".encode()).digest()


def get_noise_key_path(config: AgentConfig) -> Path:
    return config.data_directory / f"noise-{config.name}.key"


def read_noise_key(config: AgentConfig) -> bytes:
    """Raises NoiseKeyError."""
    if isinstance(config.data, SyntheticSource):
        return derive_synthetic_key(config.data)
    path = get_noise_key_path(config)
    try:
        key = path.read_bytes()
    except OSError as error:
        raise NoiseKeyError(f"cannot read the noise key {path}: {error.strerror}") from error
    if len(key) != KEY_BYTES:
        raise NoiseKeyError(
            f"the noise key {path} has {len(key)} bytes; expected {KEY_BYTES}. Restore it from a copy, or "
            "delete it, after which the node's earlier entries cannot be verified"
        )
    return key


def ensure_noise_key(config: AgentConfig) -> bytes:
    """Return the node's key, which is durably created if it has none. Raises NoiseKeyError."""
    path = get_noise_key_path(config)
    try:
        if not isinstance(config.data, SyntheticSource) and not path.exists():
            create_directory(path.parent, 0o700)
            write_file_atomically(path, secrets.token_bytes(KEY_BYTES))
    except OSError as error:
        raise NoiseKeyError(f"cannot create the noise key {path}: {error.strerror}") from error
    return read_noise_key(config)
