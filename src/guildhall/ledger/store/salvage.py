"""Reassembles a segment from the intact frames of several damaged copies. No I/O."""

import re
from collections.abc import Iterable

from guildhall.accounting.records import compute_sha256, decode_record_header
from guildhall.ledger.store.layout import FRAME_MAGIC, decode_frame


def find_intact_frames(data: bytes) -> list[bytes]:
    """Return the body of every frame with a valid checksum, including those after a damaged one."""
    bodies = (decode_frame(data, match.start()) for match in re.finditer(FRAME_MAGIC, data))
    return list(filter(None, bodies))


def assemble_chain(candidates: Iterable[bytes], last_hash: str, record_count: int) -> list[bytes] | None:
    """Return the record_count records that end in last_hash, or None if candidates lacks one."""
    records_by_hash = {compute_sha256(record): record for record in candidates}
    records = []
    for _ in range(record_count):
        if last_hash not in records_by_hash:
            return None
        records.append(records_by_hash[last_hash])
        last_hash = decode_record_header(records[-1]).parent_hash
    return records[::-1]
