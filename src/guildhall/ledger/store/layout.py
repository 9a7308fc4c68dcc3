"""How model versions map to segments and files."""

from collections.abc import Iterable
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.records import CHECKPOINT_INTERVAL, RecordHeader, StepRecord, compute_sha256
from guildhall.formats.frames import FRAME_HEADER

# Also the snapshot interval, and so the most records that a read replays.
STEPS_PER_SEGMENT = 256

BlobKind = Literal["weights", "checkpoint"]


def get_segment_index(model_version: int) -> int:
    """Segment 0 holds only the genesis record; segment k ends at model version k * STEPS_PER_SEGMENT."""
    return -(-model_version // STEPS_PER_SEGMENT)


def get_segment_versions(segment_index: int) -> range:
    last_version = segment_index * STEPS_PER_SEGMENT
    return range(max(0, last_version - STEPS_PER_SEGMENT + 1), last_version + 1)


def get_base_segment_index(segment_index: int) -> int:
    """Return the earlier segment of whose control state the segment's is a delta.

    This clears the lowest bit. With n segments, a read therefore applies at most log2(n) deltas, and as many
    contain one change. See journal/snapshot-deltas.md.
    """
    return segment_index & (segment_index - 1)


def list_blob_kinds(model_version: int) -> tuple[BlobKind, ...]:
    return ("weights",) if model_version % CHECKPOINT_INTERVAL else ("weights", "checkpoint")


def get_blob_digest(record: StepRecord | RecordHeader, kind: BlobKind) -> str | None:
    return record.weights_sha256 if kind == "weights" else record.checkpoint_sha256


def locate_records(records: Iterable[bytes]) -> NDArray[np.void]:
    """Return the offset in encode_frames(records), the size and the SHA-256 digest of each record."""
    locations, offset = [], FRAME_HEADER.size
    for record in records:
        locations.append((offset, len(record), bytes.fromhex(compute_sha256(record))))
        offset += len(record) + FRAME_HEADER.size
    return np.array(locations, [("offset", "i8"), ("size", "i8"), ("digest", "V32")])
