"""The stored form of entries: a magic number, a version byte and a Zstandard frame of byte planes.

Plane i has byte i of every row. Before version 5, a zlib stream has the columns instead. Version 1 is the
bare zlib stream, which cannot start with the magic number.
"""

import enum
import zlib

import numpy as np
import zstandard
from numpy.typing import NDArray

from guildhall.errors import IntegrityError
from guildhall.formats.versions import ENTRIES_FORMAT

FINGERPRINT_SIZE = 4
DISCOUNT_SCALE = 1000
MAX_TOTAL_RULE_COUNT = 4
NOISE_NONCE_BYTES = 16


class Codec(enum.IntEnum):
    """How a visit's tensors were encoded, which decides the rounding that a recomputation repeats."""

    # Float32, or 32-bit shares if the entry is protected. Every entry before version 5 has this.
    FLOAT32 = 0
    # 8-bit encoder weights and gradient; see codecs.int8.
    INT8_SPLIT = 1
    # The same in a local visit, whose trunk weights also have 8 bits.
    INT8_LOCAL = 2
    # Exact weights, and 16-bit shares.
    INT16_SHARES = 3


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
        # The gradient was computed at model version step - lag. Zero from record format version 3 on.
        ("lag", "u1"),
        # The update was multiplied by 1 - discount / DISCOUNT_SCALE before it was filtered.
        ("discount", "<u2"),
        # Zero unless the entry is applied. The norms are those before the discount. The second covers
        # the part that the worker computed itself, and is zero if the node sent the whole gradient.
        ("update_norm", "<f4"),
        ("trunk_norm", "<f4"),
        # Also zero unless applied: how many of the member's samples were looked up since its last applied
        # entry, and how many of those were last seen from itself, from another member or in the validation
        # pool. recency is the novelty that those samples lack; see accounting.steps.standings.
        ("compared_count", "<u2"),
        ("repeat_count", "<u2"),
        ("copy_count", "<u2"),
        ("validation_count", "<u2"),
        ("recency", "<u4"),
        ("copied_member_index", "<u4"),
        # The evidence on labels before version 5, and zero from then on.
        ("agreement_count", "<u2"),
        ("expected_agreement", "<u4"),
        # The rows of the path that the node omitted. Unless that is 0, exclusion_version is the profile
        # version of the request, whose exclude_task rules selected them.
        ("excluded_count", "<u2"),
        ("exclusion_version", "<u4"),
        # For an applied entry: its gain under each max_total_skill_gain rule, and on the held-out rows of
        # each projected rule, in profile order.
        ("skill_gains", "<i8", (MAX_TOTAL_RULE_COUNT,)),
        # 1 if the entry was stored in version 1.
        ("is_migrated", "u1"),
        # The member's period is 2 ** period_exponent; see accounting.steps.schedule.
        ("period_exponent", "u1"),
        # 1 if the path is that of a node that sends shares. Its update is then in fixed point, and
        # update_norm and score are estimates; see docs/privacy.md.
        ("is_protected", "u1"),
        # 1 if the path is that of a node whose updates have noise; see protection.noise_keys for the nonce.
        # The fingerprint, the score and the rules cover the noise. update_norm and trunk_norm do not.
        ("has_noise", "u1"),
        ("noise_nonce", "u1", (NOISE_NONCE_BYTES,)),
        # Zero unless is_protected: the part of discount that shrinks the update, but does not lower the count
        # of its samples. See accounting.pay.discounts.compute_norm_discounts.
        ("norm_discount", "<u2"),
        # Zero unless applied. Per sample and before the discount; see learning.label_products.
        ("label_product", "<i4"),
        # Also zero unless applied: the weight of the member's labels that were tested since its last applied
        # entry, and the estimated part of it that is wrong. A sample weighs at most 1,000.
        ("label_weight", "<u4"),
        ("wrong_label_weight", "<i4"),
        # The Codec of the path's tensors. Zero without a path.
        ("codec", "u1"),
        # The samples of missed visits that the member may still supply after this step.
        ("backlog", "<u2"),
        # Of the update's projection; see learning.projection.Projection.raise_margin.
        ("margin_exponent", "u1"),
        # 1 until the member's first completed visit, so that its missed visits do not join its backlog.
        ("awaits_first_visit", "u1"),
        # Zero unless applied: the discount that the size of the member's dataset alone would cause.
        ("size_discount", "<u2"),
    ]
)
# Each version appended columns to those of the previous one.
_LAST_COLUMNS = {2: "is_migrated", 3: "is_protected", 4: "norm_discount", 5: "margin_exponent"}
_DTYPES_BY_VERSION = {
    version: np.dtype(ENTRY_DTYPE.descr[: (ENTRY_DTYPE.names or ()).index(name) + 1])
    for version, name in _LAST_COLUMNS.items()
}
_VERSION_1_DTYPE = np.dtype(
    [
        ("member_index", "<u4"),
        ("status", "u1"),
        ("reason", "u1"),
        ("profile_version", "<u4"),
        ("score", "<i8"),
        ("fingerprint", "<f4", (4,)),
        ("rule_index", "u1"),
        ("measurement", "<f4"),
        ("node_index", "<u4"),
        ("sample_start", "<i8"),
        ("sample_count", "<u2"),
        ("attempt", "u1"),
        ("worker_index", "<u2"),
    ]
)
# The value of a later column in version 1 entries, if it is not zero.
_VERSION_1_VALUES: dict[str, float] = {"is_migrated": 1}
_FIRST_VERSION_WITH_PLANES = 5
_MAGIC = b"GHE"
_HEADER = _MAGIC + bytes([ENTRIES_FORMAT.version])

Entries = NDArray[np.void]


def create_entries(row_count: int) -> Entries:
    return np.zeros(row_count, ENTRY_DTYPE)


def count_used_samples(entries: Entries) -> NDArray[np.uint16]:
    """Return the number of samples from which each entry's gradient was computed."""
    return np.asarray(entries["sample_count"] - entries["excluded_count"])


def compute_sample_discounts(entries: Entries) -> NDArray[np.int64]:
    """Return the thousandths by which each entry's samples count for less in a settlement."""
    return np.asarray(entries["discount"].astype(np.int64) - entries["norm_discount"])


def get_periods(entries: Entries) -> NDArray[np.int64]:
    return 1 << entries["period_exponent"].astype(np.int64)


def encode_entries(entries: Entries) -> bytes:
    rows = np.ascontiguousarray(entries, ENTRY_DTYPE).view(np.uint8).reshape(-1, ENTRY_DTYPE.itemsize)
    return _HEADER + zstandard.ZstdCompressor(write_checksum=True).compress(rows.T.tobytes())


def decode_entries(data: bytes) -> Entries:
    """Return ENTRY_DTYPE rows, whichever version data has."""
    if data.startswith(_MAGIC) and len(data) >= len(_HEADER):
        version = data[len(_MAGIC)]
        ENTRIES_FORMAT.check_version(version)
        if version >= _FIRST_VERSION_WITH_PLANES:
            return _decode_planes(data[len(_HEADER) :], _DTYPES_BY_VERSION.get(version, ENTRY_DTYPE))
        return _decode_columns(data[len(_HEADER) :], _DTYPES_BY_VERSION.get(version, _VERSION_1_DTYPE))
    entries = _decode_columns(data, _VERSION_1_DTYPE)
    for name, value in _VERSION_1_VALUES.items():
        entries[name] = value
    return entries


def _decode_planes(data: bytes, stored_dtype: np.dtype[np.void]) -> Entries:
    try:
        planes = np.frombuffer(zstandard.decompress(data), np.uint8).reshape(stored_dtype.itemsize, -1)
    # A damaged header can declare any size.
    except (zstandard.ZstdError, MemoryError, ValueError) as error:
        raise IntegrityError(f"entries cannot be decoded: {error}") from error
    rows = np.zeros((planes.shape[1], ENTRY_DTYPE.itemsize), np.uint8)
    rows[:, : stored_dtype.itemsize] = planes.T
    return rows.ravel().view(ENTRY_DTYPE)


def _decode_columns(data: bytes, stored_dtype: np.dtype[np.void]) -> Entries:
    try:
        columns = zlib.decompress(data)
    except zlib.error as error:
        raise IntegrityError(f"entries cannot be decompressed: {error}") from error
    row_count, remainder = divmod(len(columns), stored_dtype.itemsize)
    if remainder:
        raise IntegrityError(f"entries have {len(columns)} bytes, not a multiple of {stored_dtype.itemsize}")
    entries = create_entries(row_count)
    offset = 0
    for name in stored_dtype.names or ():
        entries[name] = np.frombuffer(columns, stored_dtype[name], row_count, offset)
        offset += row_count * stored_dtype[name].itemsize
    return entries
