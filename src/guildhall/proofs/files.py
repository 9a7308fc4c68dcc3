"""The JSON files in which members and auditors keep proofs and evidence."""

from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec
from msgspec import Meta, Struct

from guildhall.accounting.profiles import Rules
from guildhall.errors import InvalidInputError
from guildhall.formats.versions import SIGNED_CHECKPOINT_FORMAT
from guildhall.proofs.checkpoints import Proof, SignedCheckpoint
from guildhall.system.durable_files import write_file_atomically

T = TypeVar("T")

STATE_FILE = "state.json"
# Replaces the suffix of a statement's CSV file.
PROOF_SUFFIX = ".proof.json"


class Document(Struct, frozen=True, kw_only=True):
    format_version: int = SIGNED_CHECKPOINT_FORMAT.version


class ProofFile(Document, frozen=True, kw_only=True):
    """A statement's proof, a member's evidence, or a receipt."""

    proof: Proof
    # Only in evidence. findings are the member's own words, and are not signed.
    earlier_proof: Proof | None = None
    findings: tuple[str, ...] = ()
    # What a profile receipt or a payout receipt states.
    member_id: str | None = None
    version: Annotated[int, Meta(ge=0)] | None = None
    rules: Rules | None = None
    month: str | None = None
    amount_cents: int | None = None


class AuditorEvidence(Document, frozen=True, kw_only=True):
    checkpoint: SignedCheckpoint
    earlier_checkpoint: SignedCheckpoint | None = None
    # The auditor's own words, which are not signed.
    finding: str


class _FileKind(Document, frozen=True, kw_only=True):
    # Only an AuditorEvidence has it.
    finding: str | None = None


def read_signed_file(path: Path) -> ProofFile | AuditorEvidence:
    if _decode_document(path, _FileKind, ProofFile.__name__).finding is None:
        return read_document(path, ProofFile)
    return read_document(path, AuditorEvidence)


def read_document(path: Path, document_type: type[T]) -> T:
    return _decode_document(path, document_type, document_type.__name__)


def _decode_document(path: Path, document_type: type[T], name: str) -> T:
    try:
        text = path.read_text("utf-8-sig")
        SIGNED_CHECKPOINT_FORMAT.check_version(msgspec.json.decode(text, type=Document).format_version, path)
        return msgspec.json.decode(text, type=document_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"{path} is not a valid {name}: {error}") from error


def write_document(path: Path, document: Document) -> None:
    fields = {name: value for name, value in msgspec.structs.asdict(document).items() if value is not None}
    write_file_atomically(path, msgspec.json.format(msgspec.json.encode(fields)) + b"\n")


def write_evidence(directory: Path, evidence: Document) -> Path:
    """Write evidence to a new file, and return its path."""
    path = directory / f"evidence-{datetime.now(UTC):%Y%m%dT%H%M%S.%fZ}.json"
    write_document(path, evidence)
    return path
