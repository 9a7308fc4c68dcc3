"""What a member signs, and how replicas, audits and nodes verify it. See journal/member-keys.md.

The recovery key certifies a signing key, and the signing key signs profile statements. A statement is stored
as the JSON text that was signed, so a signer needs no canonical encoding.
"""

import functools
from typing import Annotated, Literal

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from msgspec import Meta, Struct

from guildhall.accounting.manifest import Identifier, Sha256
from guildhall.accounting.profiles import Rules
from guildhall.errors import ConflictError, InvalidInputError, PermissionDeniedError

# Both are Ed25519 values in hexadecimal.
PublicKey = Annotated[str, Meta(pattern=r"^[0-9a-f]{64}$", max_length=64)]
Signature = Annotated[str, Meta(pattern=r"^[0-9a-f]{128}$", max_length=128)]
# A signer uses the Unix time in milliseconds, or the previous value plus 1 if that is larger. Unlike a
# counter, this also exceeds the values that a restore has lost. JavaScript represents the range exactly.
SignerSequence = Annotated[int, Meta(ge=0, lt=1 << 53)]
Purpose = Literal["keys", "edit", "confirmation"]
CACHED_SIGNATURE_COUNT = 1024


class KeyCertificate(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """signature is that of recovery_key. A certificate with a larger sequence replaces this one."""

    recovery_key: PublicKey
    signing_key: PublicKey
    sequence: SignerSequence
    signature: Signature


class ProfileTerms(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A profile version and all that gives its rules their meaning. probes has each named skill's SHA-256."""

    cooperative: str
    member_id: Identifier
    version: int
    rules: Rules
    probes: dict[Identifier, Sha256]
    model_digest: str
    first_model_version: int
    restore_step: int | None


class ProfileStatement(ProfileTerms, frozen=True, kw_only=True):
    purpose: Purpose
    sequence: SignerSequence


class SignedProfile(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """statement is the JSON text of a ProfileStatement. signature is that of certificate.signing_key."""

    certificate: KeyCertificate
    statement: Annotated[str, Meta(max_length=12_000)]
    signature: Signature

    def decode_statement(self) -> ProfileStatement:
        """Does not verify the signatures."""
        try:
            return msgspec.json.decode(self.statement, type=ProfileStatement)
        except msgspec.DecodeError as error:
            raise InvalidInputError(f"the signed statement is invalid: {error}") from error

    @property
    def order(self) -> tuple[int, int]:
        """Larger for a later signature under the same recovery key, even after a signing key was stolen."""
        return self.certificate.sequence, self.decode_statement().sequence


def encode_certificate_message(signing_key: str, sequence: int) -> bytes:
    return f"guildhall signing key\n{signing_key}\n{sequence}".encode()


def encode_statement_message(statement: str) -> bytes:
    return f"guildhall profile\n{statement}".encode()


def verify_signatures(signed: SignedProfile) -> ProfileStatement:
    """Return the statement. The caller must check that certificate.recovery_key is the member's."""
    certificate = signed.certificate
    message = encode_certificate_message(certificate.signing_key, certificate.sequence)
    _verify_signature(certificate.recovery_key, certificate.signature, message)
    _verify_signature(certificate.signing_key, signed.signature, encode_statement_message(signed.statement))
    return signed.decode_statement()


def verify_successor(
    previous: SignedProfile | None, signed: SignedProfile, purpose: Purpose, terms: ProfileTerms
) -> None:
    """Raise a GuildhallError unless signed states purpose and terms, and may follow previous."""
    statement = verify_signatures(signed)
    if previous and signed.certificate.recovery_key != previous.certificate.recovery_key:
        raise PermissionDeniedError(
            f"the signature belongs to recovery_key={signed.certificate.recovery_key}; "
            f"member_id={terms.member_id!r} has recovery_key={previous.certificate.recovery_key}"
        )
    if previous and signed.certificate.sequence < previous.certificate.sequence:
        raise PermissionDeniedError(
            f"signing_key={signed.certificate.signing_key} was replaced by "
            f"signing_key={previous.certificate.signing_key}"
        )
    if previous and signed.order <= previous.order:
        raise ConflictError(f"the statement with sequence={statement.sequence} is not the latest signed one")
    for name, expected in {"purpose": purpose, **msgspec.structs.asdict(terms)}.items():
        if (value := getattr(statement, name)) != expected:
            raise ConflictError(f"the signed statement has {name}={value!r}; expected {expected!r}")


# A member's certificate recurs in each of its edits, and an API server applies each edit twice.
@functools.lru_cache(CACHED_SIGNATURE_COUNT)
def is_valid_signature(public_key: str, signature: str, message: bytes) -> bool:
    key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(public_key))
    try:
        key.verify(bytes.fromhex(signature), message)
    except InvalidSignature:
        return False
    return True


def _verify_signature(public_key: str, signature: str, message: bytes) -> None:
    if not is_valid_signature(public_key, signature, message):
        raise PermissionDeniedError(f"the signature of public_key={public_key} is invalid")
