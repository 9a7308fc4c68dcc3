"""Reassembles a segment from the intact frames of several damaged copies. No I/O."""

from collections.abc import Iterable

from guildhall.accounting.records import compute_sha256, decode_record_header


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
