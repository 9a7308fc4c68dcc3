"""A signed checkpoint, a member's leaf, and the proof that joins them.

Signatures and hashes cover the JSON of these structs, so a new field needs a new format version.
"""

import hashlib
from collections.abc import Iterable
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from guildhall.accounting.control.months import Month
from guildhall.accounting.profiles import Rules
from guildhall.accounting.records import Head
from guildhall.errors import IntegrityError
from guildhall.formats.versions import SIGNED_CHECKPOINT_FORMAT
from guildhall.proofs.merkle import compute_root
from guildhall.proofs.signatures import Hex32, Signature

Count = Annotated[int, Meta(ge=0, le=2**53)]


class CheckpointBody(Struct, frozen=True, kw_only=True, tag="guildhall-checkpoint"):
    """What the service and the auditors sign."""

    format_version: int = SIGNED_CHECKPOINT_FORMAT.version
    service_key: Hex32
    # Increases with each restore from a backup. restored_step is the first step after the latest one.
    generation: int
    restored_step: Count | None
    # Increases by 1 with each signed checkpoint. A restore continues from the backup's.
    sequence: Count
    # Unix time in seconds, for display only.
    timestamp: Annotated[int, Meta(ge=0, le=2**37)]
    head: Head
    # The last acknowledged event, which no step may have embedded yet.
    control_sequence: Count
    months: tuple[Month, ...]
    # The leaves cover the entries from this step on. Above 0 only in a ledger of an earlier release.
    first_step: Count
    member_count: Count
    root: Hex32

    @property
    def settled_months(self) -> list[str]:
        return list_settled_months(self.months)

    def compute_sha256(self) -> str:
        return hashlib.sha256(msgspec.json.encode(self)).hexdigest()


class SignedCheckpoint(Struct, frozen=True):
    body: CheckpointBody
    signature: Signature
    # Those of the auditors that have recomputed body from the ledger.
    cosignatures: tuple[Signature, ...] = ()

    def verify_signatures(self) -> None:
        """Raises IntegrityError. The caller decides whether it trusts the keys."""
        body = self.body
        SIGNED_CHECKPOINT_FORMAT.check_version(body.format_version)
        signatures = (self.signature, *self.cosignatures)
        if self.signature.public_key != body.service_key or not all(s.is_valid_for(body) for s in signatures):
            raise IntegrityError(f"signed checkpoint {body.sequence} has an invalid signature")


class AuditedCheckpoint(Struct, frozen=True):
    """A signed checkpoint, and the secret from which the salts of its leaves derive."""

    checkpoint: SignedCheckpoint
    salt_seed: Hex32


class Leaf(Struct, frozen=True, kw_only=True):
    """One member's state."""

    member_id: str
    # Both are null until the member has keys.
    signing_key: Hex32 | None
    recovery_key: Hex32 | None
    profile_version: Count
    # See ProfileOpening.
    profile_sha256: Hex32
    # See proofs.entry_digests.
    entries_sha256: Hex32
    credit: int
    penalty: int
    # In cents, by settled month. A month without an amount is omitted.
    amounts: dict[str, int]

    def encode_salted(self, salt: str) -> bytes:
        return bytes.fromhex(salt) + msgspec.json.encode(self)


class ProfileOpening(Struct, frozen=True):
    """The preimage of a leaf's profile_sha256. The salt hides the rules from the treasurer."""

    salt: Hex32
    rules: Rules

    def compute_sha256(self) -> str:
        return hashlib.sha256(msgspec.json.encode(self)).hexdigest()


class Attestation(Struct, frozen=True, tag="guildhall-attestation"):
    """The service's statement that checkpoint_sha256 is its latest checkpoint.

    No one knows the hash of a checkpoint in advance, so naming earlier_sha256 proves that the statement is
    later than that checkpoint, without a clock. hash is that of earlier_version in the latest checkpoint's
    history, or null if the history is shorter.
    """

    checkpoint_sha256: Hex32
    earlier_sha256: Hex32
    earlier_version: Count
    hash: Hex32 | None


class SignedAttestation(Struct, frozen=True):
    body: Attestation
    signature: Signature


class Proof(Struct, frozen=True, kw_only=True):
    """Shows that a signed checkpoint includes leaf. profile is null for the treasurer."""

    checkpoint: SignedCheckpoint
    leaf: Leaf
    salt: Hex32
    index: Count
    path: tuple[Hex32, ...]
    profile: ProfileOpening | None
    attestation: SignedAttestation | None = None

    def verify_inclusion(self) -> None:
        """Raises IntegrityError. The caller decides whether it trusts the keys."""
        self.checkpoint.verify_signatures()
        body, leaf = self.checkpoint.body, self.leaf
        path = [bytes.fromhex(node) for node in self.path]
        root = compute_root(leaf.encode_salted(self.salt), self.index, body.member_count, path)
        if root != bytes.fromhex(body.root):
            raise IntegrityError(
                f"signed checkpoint {body.sequence} does not include the leaf of member_id={leaf.member_id!r}"
            )
        if self.profile and self.profile.compute_sha256() != leaf.profile_sha256:
            raise IntegrityError(f"the profile differs from that in signed checkpoint {body.sequence}")
        if (attestation := self.attestation) and not (
            attestation.body.checkpoint_sha256 == body.compute_sha256()
            and attestation.signature.public_key == body.service_key
            and attestation.signature.is_valid_for(attestation.body)
        ):
            raise IntegrityError(f"signed checkpoint {body.sequence} has an invalid attestation")


def list_settled_months(months: Iterable[Month]) -> list[str]:
    return [month.month for month in months if month.is_settled]
