"""Reads a backup's records. A backup verifies itself with the function that a restore reads it with."""

from collections.abc import Iterator

from guildhall.accounting.records import Head, compute_sha256, decode_record_header
from guildhall.errors import IntegrityError
from guildhall.ledger.store.layout import get_segment_index, get_segment_versions
from guildhall.ledger.store.step_store import StepStore


def read_backup_segments(store: StepStore, head: Head) -> Iterator[list[bytes]]:
    """Yield the records of each segment up to head. Exhaust the iterator to verify that they end in head."""
    last_hash = ""
    for segment_index in range(get_segment_index(head.model_version) + 1):
        versions = get_segment_versions(segment_index)
        versions = versions[: head.model_version + 1 - versions.start]
        records = store.read_segment(segment_index)[: len(versions)]
        for index, version in enumerate(versions):
            if index == len(records) or decode_record_header(records[index]).parent_hash != last_hash:
                raise IntegrityError(f"the backup's record of step={version - 1} is missing or damaged")
            last_hash = compute_sha256(records[index])
        yield records
    if last_hash != head.hash:
        raise IntegrityError(f"the backup's records do not end in its head hash={head.hash}")
