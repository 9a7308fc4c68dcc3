"""Step records and the hash chain that links them."""

import hashlib
from collections.abc import Sequence
from typing import Literal

import msgspec
from msgspec import Struct

from guildhall.accounting.control.events import Event
from guildhall.accounting.manifest import ScoringMethod
from guildhall.accounting.steps.validation_draw import DrawnRows, ValidationDraw
from guildhall.formats.documents import decode_document
from guildhall.formats.records import decode_stored_record
from guildhall.formats.versions import RECORD_FORMAT

# The genesis record creates model version 0. It has events and a checkpoint, no entries and parent_hash "".
GENESIS_STEP = -1
# A model version that is a multiple of this carries a checkpoint; later optimizer states are replayed.
CHECKPOINT_INTERVAL = 8


class ScoringSubset(Struct, frozen=True, array_like=True):
    """The subset loss is sum(sample_weights * losses[indexes]), whose expectation is the draw's loss."""

    # Distinct positions among the step's drawn samples, in ascending order.
    indexes: tuple[int, ...]
    # The sample's weight in the draw / (drawn sample count * probability of inclusion).
    sample_weights: tuple[float, ...]


class SupplementaryNoise(Struct, frozen=True, array_like=True):
    """Noise that belongs to no member and earns nothing. See accounting.steps.noise_floor for weight."""

    source: Literal["custodian", "service"]
    weight: int
    fingerprint: tuple[float, ...]


class StepRecord(Struct, frozen=True, kw_only=True):
    """The permanent record of one step. The step's hash is the SHA-256 of its encoding."""

    # As stored. The default of a field that version 1 lacks is its value in those records.
    format_version: int = RECORD_FORMAT.version
    step: int
    parent_hash: str
    epoch: int
    # The etcd revision of the begin transaction, and the last control event committed before it.
    begin_revision: int
    control_sequence: int
    # The events after the parent record's control_sequence, up to this record's.
    events: tuple[Event, ...]
    # Unix time on the orchestrator's clock, for display only.
    timestamp: float
    # The largest lag of the entries, which is 0 from format version 3 on.
    staleness: int = 0
    # In format version 4 only: whether the members with expensive profiles are due in the same steps.
    is_aligned: bool = False
    # Whether the step uses the result of Allocation.rotate_quotas.
    has_rotated_quotas: bool = False
    batch_size: int
    learning_rate: float
    scoring: ScoringMethod
    validation_set: str
    # The samples of validation_set on which this step is scored. None means all of them.
    validation_draw: ValidationDraw | None = None
    # None means a uniform draw, which follows from validation_draw.
    drawn_rows: DrawnRows | None = None
    # None means the whole draw, on which sampled scoring equals direct scoring.
    scoring_subset: ScoringSubset | None = None
    # One little-endian float32 per applied entry: its score on the first half of the draw minus that on the
    # second, to first order. It never affects pay, and is empty without a draw.
    half_differences: bytes = b""
    # The held-out loss, if it was measured, and the SHA-256 digests of model version step + 1.
    validation_loss: float | None
    weights_sha256: str
    checkpoint_sha256: str | None
    # See HeldOutLoss. Empty unless a worker measured validation_loss, and before format version 3.
    task_losses: tuple[float, ...] = ()
    # Likewise, but empty before format version 5.
    task_metrics: tuple[float | None, ...] = ()
    untrained_losses: tuple[float, ...] = ()
    # The indexes of the tasks of which no applied update can have had samples. Empty before format version 5.
    unsupplied_tasks: tuple[int, ...] = ()
    workers: tuple[str, ...]
    # The distinct backends with which those workers started.
    backends: tuple[str, ...] = ()
    # The model changes by exactly the applied updates plus this. Empty before format version 5.
    supplementary_noise: tuple[SupplementaryNoise, ...] = ()
    # With task heads, each head's share of the direction of the entries' label products.
    head_factors: tuple[float, ...] = ()
    # The output of encode_entries.
    entries: bytes

    @property
    def model_version(self) -> int:
        return self.step + 1


class RecordHeader(Struct, frozen=True, kw_only=True):
    """A subset of StepRecord's fields. It skips the events, of which a genesis record has thousands."""

    format_version: int
    step: int
    parent_hash: str
    control_sequence: int
    weights_sha256: str
    checkpoint_sha256: str | None


class StepPayload(Struct, frozen=True):
    """What a majority of replicas must store before a step commits."""

    record: bytes
    weights: bytes
    checkpoint: bytes | None

    @property
    def byte_count(self) -> int:
        return len(self.record) + len(self.weights) + len(self.checkpoint or b"")


class Head(Struct, frozen=True):
    """A committed prefix: steps below model_version, the last of which has this hash and control_sequence."""

    model_version: int
    hash: str
    control_sequence: int


def compute_sha256(data: bytes | memoryview) -> str:
    return hashlib.sha256(data).hexdigest()


def create_head(record: StepRecord | RecordHeader, encoded_record: bytes) -> Head:
    """Return the head of the prefix that ends with record."""
    return Head(record.step + 1, compute_sha256(encoded_record), record.control_sequence)


def encode_record(record: StepRecord) -> bytes:
    return msgspec.msgpack.encode(record)


def chain_records(
    records: Sequence[StepRecord], parent_hash: str, checkpoint_digests: Sequence[str | None]
) -> list[bytes]:
    """Encode consecutive records, each with its checkpoint digest and the hash of its parent."""
    encoded_records = []
    for record, digest in zip(records, checkpoint_digests, strict=True):
        encoded = encode_record(
            msgspec.structs.replace(record, parent_hash=parent_hash, checkpoint_sha256=digest)
        )
        encoded_records.append(encoded)
        parent_hash = compute_sha256(encoded)
    return encoded_records


def decode_record(data: bytes) -> StepRecord:
    """Migrates an earlier format version, so hash data itself, not the encoding of the result."""
    return decode_stored_record(data, StepRecord)


def decode_record_header(data: bytes) -> RecordHeader:
    return decode_document(data, RecordHeader, RECORD_FORMAT)
