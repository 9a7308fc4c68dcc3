"""Ed25519 signatures of structs. The message is the struct's JSON, whose type field separates the uses."""

import msgspec
from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePrivateKey
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from msgspec import Struct

from guildhall.accounting.control import member_keys

# A digest, salt or public key of 32 bytes.
Hex32 = member_keys.PublicKey


class Signature(Struct, frozen=True, forbid_unknown_fields=True):
    public_key: Hex32
    value: member_keys.Signature

    def is_valid_for(self, message: Struct) -> bool:
        return member_keys.is_valid_signature(self.public_key, self.value, msgspec.json.encode(message))


def sign_message(key: Ed25519PrivateKey, message: Struct) -> Signature:
    return Signature(encode_public_key(key), key.sign(msgspec.json.encode(message)).hex())


def encode_public_key(key: Ed25519PrivateKey) -> str:
    return key.public_key().public_bytes_raw().hex()


def derive_service_key(authority_key: EllipticCurvePrivateKey) -> Ed25519PrivateKey:
    """Return the key that signs checkpoints. authority_key is that of the agent authority.

    Every API server of every release has that key, a renewal keeps it, and no replica or backup holds it.
    """
    secret = authority_key.private_numbers().private_value.to_bytes(32)
    seed = HKDF(SHA256(), 32, salt=None, info=b"guildhall signed checkpoints").derive(secret)
    return Ed25519PrivateKey.from_private_bytes(seed)
