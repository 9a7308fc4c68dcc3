"""The custodian's keys, and the encryption of a share's seeds for one custodian process and one step.

A node pins the public key of the custodian's authority. Each custodian process signs a session key, which
exists only in its memory. So a standby or a restarted process can open no share that another has summed.
"""

import functools
from typing import NamedTuple

import msgspec
from cryptography.exceptions import InvalidSignature, InvalidTag
from cryptography.hazmat.primitives import hashes, hpke, serialization
from cryptography.hazmat.primitives.asymmetric import ec, x25519

from guildhall.errors import InvalidInputError, PermissionDeniedError
from guildhall.formats.wire.custodian_messages import ShareContext
from guildhall.formats.wire.step_messages import SessionKey, StepKey
from guildhall.protection.shares import SEED_BYTES

_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)
_SIGNATURE_ALGORITHM = ec.ECDSA(hashes.SHA256())
_SESSION_KEY_LABEL = b"guildhall-custodian-session-key-1:"
_SEED_LABEL = b"guildhall-mask-seed-3:"


class ShareSeeds(NamedTuple):
    mask: bytes
    noise: bytes


def format_custodian_key(public_key: ec.EllipticCurvePublicKey) -> str:
    """Return the value of custodian_key in an agent's configuration."""
    encoding, point_format = serialization.Encoding.X962, serialization.PublicFormat.CompressedPoint
    return public_key.public_bytes(encoding, point_format).hex()


def create_session_key(
    authority_key: ec.EllipticCurvePrivateKey,
) -> tuple[x25519.X25519PrivateKey, SessionKey]:
    private_key = x25519.X25519PrivateKey.generate()
    public_key = private_key.public_key().public_bytes_raw()
    signature = authority_key.sign(_SESSION_KEY_LABEL + public_key, _SIGNATURE_ALGORITHM)
    return private_key, SessionKey(public_key, signature)


@functools.lru_cache(4)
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


def seal_seed(
    seeds: ShareSeeds, public_key: x25519.X25519PublicKey, step: StepKey, context: ShareContext
) -> bytes:
    return _SUITE.encrypt(seeds.mask + seeds.noise, public_key, _encode_context(step, context))


def open_seed(
    sealed_seed: bytes, private_key: x25519.X25519PrivateKey, step: StepKey, context: ShareContext
) -> ShareSeeds:
    """Raises InvalidInputError unless two seeds were sealed with the same key, step and context."""
    try:
        seeds = _SUITE.decrypt(sealed_seed, private_key, _encode_context(step, context))
    except (InvalidTag, ValueError) as error:
        raise InvalidInputError(f"sealed_seed was not sealed for {step} and {context}") from error
    if len(seeds) != 2 * SEED_BYTES:
        raise InvalidInputError(f"the seeds have {len(seeds)} bytes; expected {2 * SEED_BYTES}")
    return ShareSeeds(seeds[:SEED_BYTES], seeds[SEED_BYTES:])


def _encode_context(step: StepKey, context: ShareContext) -> bytes:
    return _SEED_LABEL + msgspec.msgpack.encode((step, context))
