"""A step's entries: one row per enrolled member, in member index order."""

import enum
import zlib

import numpy as np
from numpy.typing import NDArray

from guildhall.errors import IntegrityError

FINGERPRINT_SIZE = 4
SCORE_UNITS_PER_LOSS = 10**9


class Status(enum.IntEnum):
    SKIPPED = 0
    APPLIED = 1
    VETOED = 2


class Reason(enum.IntEnum):
    """Why a member was skipped (1 to 5) or which rule type vetoed it (6 to 9)."""

    NONE = 0
    ABSENT = 1
    LATE = 2
    INVALID = 3
    NO_DATA = 4
    RULE_ERROR = 5
    MAX_SKILL_GAIN = 6
    MAX_SKILL_LOSS = 7
    MAX_UPDATE_NORM = 8
    DENY_ALL = 9


ENTRY_DTYPE = np.dtype(
    [
        ("member_index", "<u4"),
        ("status", "u1"),
        ("reason", "u1"),
        ("profile_version", "<u4"),
        # Zero unless the entry is applied.
        ("score", "<i8"),
        ("fingerprint", "<f4", (FINGERPRINT_SIZE,)),
        # For a vetoed entry: the rejecting rule's position in the profile, and the value that it measured.
        ("rule_index", "u1"),
        ("measurement", "<f4"),
        # The path: positions [sample_start, sample_start + sample_count) of the node's permuted sample
        # sequence. sample_count is 0 when no visit completed. worker_index refers to StepRecord.workers.
        ("node_index", "<u4"),
        ("sample_start", "<i8"),
        ("sample_count", "<u2"),
        ("attempt", "u1"),
        ("worker_index", "<u2"),
    ]
)
_COLUMN_NAMES = ENTRY_DTYPE.names or ()

Entries = NDArray[np.void]


def create_entries(row_count: int) -> Entries:
    return np.zeros(row_count, ENTRY_DTYPE)


def encode_entries(entries: Entries) -> bytes:
    """Return the stored form: the columns concatenated, then compressed with zlib."""
    return zlib.compress(b"".join(entries[name].tobytes() for name in _COLUMN_NAMES), level=1)


def decode_entries(data: bytes) -> Entries:
    try:
        columns = zlib.decompress(data)
    except zlib.error as error:
        raise IntegrityError(f"entries cannot be decompressed: {error}") from error
    row_count, remainder = divmod(len(columns), ENTRY_DTYPE.itemsize)
    if remainder:
        raise IntegrityError(f"entries have {len(columns)} bytes, not a multiple of {ENTRY_DTYPE.itemsize}")
    entries, offset = create_entries(row_count), 0
    for name in _COLUMN_NAMES:
        entries[name] = np.frombuffer(columns, ENTRY_DTYPE[name], row_count, offset)
        offset += row_count * ENTRY_DTYPE[name].itemsize
    return entries
