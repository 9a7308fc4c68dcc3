"""The custodian's keys, and the encryption of a share's seeds for one custodian process and one step.

A node pins the public key of the custodian's authority. Each custodian process signs a session key, which
exists only in its memory. So a standby or a restarted process can open no share that another has summed.
A node seals one symmetric key for each session key, so that a share needs no key exchange of its own.
"""

import functools
import secrets
from typing import NamedTuple

import msgspec
from cryptography.exceptions import InvalidSignature, InvalidTag
from cryptography.hazmat.primitives import hashes, hpke, serialization
from cryptography.hazmat.primitives.asymmetric import ec, x25519
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from guildhall.errors import InvalidInputError, PermissionDeniedError
from guildhall.protection.key_streams import SEED_BYTES, create_seed
from guildhall.wire.custodian_messages import ShareContext
from guildhall.wire.step_messages import SessionKey, StepKey

_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)
_SIGNATURE_ALGORITHM = ec.ECDSA(hashes.SHA256())
_SESSION_KEY_LABEL = b"guildhall-custodian-session-key-1:"
_SEED_LABEL = b"guildhall-mask-seed-4:"
_NODE_KEY_LABEL = b"guildhall-node-key-1"
# HPKE adds a public key and a tag to the node's key.
_SEALED_KEY_BYTES = 32 + SEED_BYTES + 16
_NONCE_BYTES = 12
_MAX_CACHED_NODE_KEYS = 1 << 16


class ShareSeeds(NamedTuple):
    mask: bytes
    noise: bytes
    # One byte; see compute_rounding_level.
    rounding_level: int = 0


def format_custodian_key(public_key: ec.EllipticCurvePublicKey) -> str:
    """Return the value of custodian_key in an agent's configuration."""
    encoding, point_format = serialization.Encoding.X962, serialization.PublicFormat.CompressedPoint
    return public_key.public_bytes(encoding, point_format).hex()


def verify_session_key(session_key: SessionKey, custodian_key: str) -> x25519.X25519PublicKey:
    """Raises PermissionDeniedError unless the pinned custodian_key has signed session_key."""
    try:
        signer = ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), bytes.fromhex(custodian_key))
        signer.verify(
            session_key.signature, _SESSION_KEY_LABEL + session_key.public_key, _SIGNATURE_ALGORITHM
        )
        return x25519.X25519PublicKey.from_public_bytes(session_key.public_key)
    except (InvalidSignature, ValueError) as error:
        raise PermissionDeniedError(
            f"the service names a custodian other than the pinned custodian_key={custodian_key}"
        ) from error


class SeedSealer:
    """A node's side. Raises PermissionDeniedError unless the pinned custodian_key has signed session_key."""

    def __init__(self, session_key: SessionKey, custodian_key: str) -> None:
        self.session_key = session_key
        node_key = create_seed()
        self._cipher = AESGCM(node_key)
        self._sealed_key = _SUITE.encrypt(
            node_key, verify_session_key(session_key, custodian_key), _NODE_KEY_LABEL
        )

    def seal_seed(self, seeds: ShareSeeds, step: StepKey, context: ShareContext) -> bytes:
        nonce = secrets.token_bytes(_NONCE_BYTES)
        plaintext = seeds.mask + seeds.noise + bytes([seeds.rounding_level])
        return (
            self._sealed_key + nonce + self._cipher.encrypt(nonce, plaintext, _encode_context(step, context))
        )


class SeedOpener:
    """Has a new session key, which authority_key signs. Thread-safe."""

    def __init__(self, authority_key: ec.EllipticCurvePrivateKey) -> None:
        private_key = x25519.X25519PrivateKey.generate()
        self._open_node_key = functools.lru_cache(_MAX_CACHED_NODE_KEYS)(
            lambda sealed_key: _SUITE.decrypt(sealed_key, private_key, _NODE_KEY_LABEL)
        )
        public_key = private_key.public_key().public_bytes_raw()
        signature = authority_key.sign(_SESSION_KEY_LABEL + public_key, _SIGNATURE_ALGORITHM)
        self.session_key = SessionKey(public_key, signature)

    def open_seed(self, sealed_seed: bytes, step: StepKey, context: ShareContext) -> ShareSeeds:
        """Raises InvalidInputError unless two seeds were sealed with the same key, step and context."""
        sealed_key, rest = sealed_seed[:_SEALED_KEY_BYTES], sealed_seed[_SEALED_KEY_BYTES:]
        try:
            cipher = AESGCM(self._open_node_key(sealed_key))
            seeds = cipher.decrypt(rest[:_NONCE_BYTES], rest[_NONCE_BYTES:], _encode_context(step, context))
        except (InvalidTag, ValueError) as error:
            raise InvalidInputError(f"sealed_seed was not sealed for {step} and {context}") from error
        if len(seeds) != 2 * SEED_BYTES + 1:
            raise InvalidInputError(f"the seeds have {len(seeds)} bytes; expected {2 * SEED_BYTES + 1}")
        return ShareSeeds(seeds[:SEED_BYTES], seeds[SEED_BYTES:-1], seeds[-1])


def _encode_context(step: StepKey, context: ShareContext) -> bytes:
    return _SEED_LABEL + msgspec.msgpack.encode((step, context))
