"""One hash chain per member: digest = SHA-256(digest + row) for each of its entries, in step order.

A row has only values that the API lists, and a fixed layout. Digests are signed and members keep them, so
ROW_DTYPE must never change, whichever columns the ledger gains.
"""

import hashlib
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from guildhall.accounting.entries import Entries, Status, decode_entries
from guildhall.accounting.records import decode_record

EMPTY_DIGEST = bytes(32)

_ENTRY_COLUMNS = [
    ("status", "u1"),
    ("reason", "u1"),
    ("profile_version", "<u4"),
    ("score", "<i8"),
    ("discount", "<u2"),
    ("norm_discount", "<u2"),
    ("period_exponent", "u1"),
    ("skill_gains", "<i8", (4,)),
]
_APPLIED_COLUMNS = [("fingerprint", "<f4", (4,))]
_VETOED_COLUMNS = [("rule_index", "u1"), ("measurement", "<f4")]
_PATH_COLUMNS = [
    ("node_index", "<u4"),
    ("sample_start", "<i8"),
    ("sample_count", "<u2"),
    ("attempt", "u1"),
    ("excluded_count", "<u2"),
    ("exclusion_version", "<u4"),
    ("is_protected", "u1"),
]
_NOISE_COLUMNS = [("noise_nonce", "u1", (16,))]
ROW_DTYPE = np.dtype(
    [("step", "<i8"), *_ENTRY_COLUMNS, *_APPLIED_COLUMNS, *_VETOED_COLUMNS, *_PATH_COLUMNS, *_NOISE_COLUMNS]
)


class EntryDigests(NamedTuple):
    """The digests by member index, up to the last step below model_version."""

    model_version: int
    digests: Sequence[bytes] = ()

    def get_digest(self, member_index: int) -> bytes:
        return self.digests[member_index] if member_index < len(self.digests) else EMPTY_DIGEST

    def add_records(self, encoded_records: Iterable[bytes]) -> "EntryDigests":
        """encoded_records are consecutive, and start with the step model_version."""
        step, digests = self.model_version, list(self.digests)
        for data in encoded_records:
            entries = decode_entries(decode_record(data).entries)
            indexes = entries["member_index"].tolist()
            digests += [EMPTY_DIGEST] * (max(indexes, default=-1) + 1 - len(digests))
            for index, row in zip(indexes, encode_rows(step, entries), strict=True):
                digests[index] = extend_digest(digests[index], row)
            step += 1
        return EntryDigests(step, digests)


def extend_digest(digest: bytes, row: bytes) -> bytes:
    return hashlib.sha256(digest + row).digest()


def encode_rows(steps: int | Sequence[int], entries: Entries) -> list[bytes]:
    """Return the row of each entry. A column that the API omits for an entry is zero."""
    rows = np.zeros(len(entries), ROW_DTYPE)
    rows["step"] = steps
    has_path = entries["sample_count"] > 0
    for columns, is_listed in (
        (_ENTRY_COLUMNS, np.ones(len(entries), bool)),
        (_APPLIED_COLUMNS, entries["status"] == Status.APPLIED),
        (_VETOED_COLUMNS, entries["status"] == Status.VETOED),
        (_PATH_COLUMNS, has_path),
        (_NOISE_COLUMNS, has_path & (entries["has_noise"] > 0)),
    ):
        for name, *_ in columns:
            np.copyto(rows[name].T, entries[name].T, where=is_listed)
    # JSON has null for a value that is not finite.
    rows["measurement"][~np.isfinite(rows["measurement"])] = 0
    encoded_rows: list[bytes] = rows.view(f"V{ROW_DTYPE.itemsize}").tolist()
    return encoded_rows
