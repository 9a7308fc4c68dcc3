"""How model versions map to segments, and the frames that segment and snapshot files consist of.

A frame is a magic number with the format version, the body length, the body's CRC-32 and the body.
"""

import os
import struct
import zlib
from collections.abc import Iterable
from typing import BinaryIO, Literal

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.records import CHECKPOINT_INTERVAL, RecordHeader, StepRecord, compute_sha256

# Also the snapshot interval, and so the most records that a read replays.
STEPS_PER_SEGMENT = 256
FRAME_MAGIC = b"GHL1"
FRAME_HEADER = struct.Struct("<4sII")

BlobKind = Literal["weights", "checkpoint"]


def get_segment_index(model_version: int) -> int:
    """Segment 0 holds only the genesis record; segment k ends at model version k * STEPS_PER_SEGMENT."""
    return -(-model_version // STEPS_PER_SEGMENT)


def get_segment_versions(segment_index: int) -> range:
    last_version = segment_index * STEPS_PER_SEGMENT
    return range(max(0, last_version - STEPS_PER_SEGMENT + 1), last_version + 1)


def list_blob_kinds(model_version: int) -> tuple[BlobKind, ...]:
    return ("weights",) if model_version % CHECKPOINT_INTERVAL else ("weights", "checkpoint")


def get_blob_digest(record: StepRecord | RecordHeader, kind: BlobKind) -> str | None:
    return record.weights_sha256 if kind == "weights" else record.checkpoint_sha256


def encode_frames(bodies: Iterable[bytes]) -> bytes:
    return b"".join(FRAME_HEADER.pack(FRAME_MAGIC, len(body), zlib.crc32(body)) + body for body in bodies)


def locate_records(records: Iterable[bytes]) -> NDArray[np.void]:
    """Return the offset in encode_frames(records), the size and the SHA-256 digest of each record."""
    locations, offset = [], FRAME_HEADER.size
    for record in records:
        locations.append((offset, len(record), bytes.fromhex(compute_sha256(record))))
        offset += len(record) + FRAME_HEADER.size
    return np.array(locations, [("offset", "i8"), ("size", "i8"), ("digest", "V32")])


def decode_frame(data: bytes, offset: int) -> bytes | None:
    """Return the body of the frame at offset, or None if it is torn or corrupt."""
    body_offset = offset + FRAME_HEADER.size
    if body_offset > len(data):
        return None
    magic, size, checksum = FRAME_HEADER.unpack_from(data, offset)
    body = data[body_offset : body_offset + size]
    # A header torn after the magic number reads as zeros, and 0 is the CRC-32 of an empty body.
    return body if magic == FRAME_MAGIC and 0 < len(body) == size and zlib.crc32(body) == checksum else None


def read_frames(file: BinaryIO) -> list[bytes]:
    """Return the bodies before the first torn or corrupt frame. One large read would fragment the heap."""
    bodies, file_size = [], file.seek(0, os.SEEK_END)
    file.seek(0)
    while len(header := file.read(FRAME_HEADER.size)) == FRAME_HEADER.size:
        _, body_size, _ = FRAME_HEADER.unpack(header)
        if not (body := decode_frame(header + file.read(min(body_size, file_size)), 0)):
            break
        bodies.append(body)
    return bodies
