"""The framing of etcd's write-ahead log (WAL): checksummed records in preallocated segment files."""

import os
import struct
from collections.abc import Iterable, Iterator
from enum import IntEnum
from pathlib import Path

import google_crc32c

from guildhall.errors import IntegrityError
from guildhall.ledger.etcd.protobuf import Fields, encode_fields
from guildhall.system.durable_files import create_directory, sync_directory

SEGMENT_BYTES = 64_000_000
SECTOR_BYTES = 512
# The low 56 bits are the record size. The top byte is 0, or 0x80 plus the padding to a multiple of 8.
FRAME_HEADER = struct.Struct("<Q")
# Field numbers of walpb.Record. Its checksum is the running CRC-32C of all data up to and including it.
_TYPE, _CHECKSUM, _DATA = 1, 2, 3


class RecordType(IntEnum):
    METADATA = 1
    ENTRY = 2
    HARD_STATE = 3
    CHECKSUM = 4
    SNAPSHOT = 5


class WalReader:
    """The records of all segments in wal_directory. Only the requested ones are decoded and verified."""

    def __init__(self, wal_directory: Path) -> None:
        self._directory = wal_directory
        self._segments = [path.read_bytes() for path in sorted(wal_directory.glob("*.wal"))]
        self._frames = [frame for segment in self._segments for frame in _split_frames(segment)]

    def find_records(self, record_type: RecordType, end_number: int | None = None) -> Iterator[int]:
        """Yield the numbers of the records of record_type before end_number, in descending order."""
        prefix = encode_fields({_TYPE: record_type})
        for number in reversed(range(len(self._frames))[:end_number]):
            segment, start, _ = self._frames[number]
            if segment.startswith(prefix, start):
                yield number

    def read_records(self, start_number: int = 0) -> Iterator[tuple[int, bytes]]:
        """Yield each record's type and data, up to a torn final write. Raises IntegrityError."""
        checksum: int | None = None
        for number in range(start_number, len(self._frames)):
            segment, start, end = self._frames[number]
            try:
                record_type, data, checksum = _decode_record(segment[start:end], checksum)
            except IntegrityError as error:
                if segment is self._segments[-1] and _is_torn(segment, start, end):
                    return
                raise IntegrityError(f"{self._directory} is corrupt at offset={start}: {error}") from error
            yield record_type, data

    def read_message(self, record_type: RecordType, start_number: int = 0) -> Fields:
        """Decode the first record of record_type from start_number on. It is empty if there is none."""
        records = self.read_records(start_number)
        return Fields(next((data for found_type, data in records if found_type == record_type), b""))


def write_records(wal_directory: Path, records: Iterable[tuple[RecordType, bytes]]) -> None:
    """Durably create wal_directory with one segment that holds records."""
    create_directory(wal_directory, 0o700)
    checksum = 0
    with (wal_directory / f"{0:016x}-{0:016x}.wal").open("xb") as file:
        os.posix_fallocate(file.fileno(), 0, SEGMENT_BYTES)
        for record_type, data in [(RecordType.CHECKSUM, b""), *records]:
            checksum = google_crc32c.extend(checksum, data)
            record = encode_fields({_TYPE: record_type, _CHECKSUM: checksum, _DATA: data})
            padding = -len(record) % FRAME_HEADER.size
            header = len(record) | ((0x80 | padding) << 56 if padding else 0)
            file.write(FRAME_HEADER.pack(header) + record + bytes(padding))
        file.flush()
        os.fsync(file.fileno())
    sync_directory(wal_directory)


def _split_frames(segment: bytes) -> Iterator[tuple[bytes, int, int]]:
    """Yield segment with the start and end offset of each record."""
    start = FRAME_HEADER.size
    while start <= len(segment):
        (header,) = FRAME_HEADER.unpack_from(segment, start - FRAME_HEADER.size)
        if header == 0:
            return
        end = start + (header & (1 << 56) - 1)
        yield segment, start, end
        start = end + (header >> 56 & 7) + FRAME_HEADER.size


def _decode_record(encoded: bytes, previous_checksum: int | None) -> tuple[int, bytes, int]:
    record = Fields(encoded)
    data, checksum = record.get_bytes(_DATA), record.get_integer(_CHECKSUM)
    if previous_checksum is not None and google_crc32c.extend(previous_checksum, data) != checksum:
        raise IntegrityError("checksum mismatch")
    if not RecordType.METADATA <= (record_type := record.get_integer(_TYPE)) <= RecordType.SNAPSHOT:
        raise IntegrityError(f"unknown record_type={record_type}")
    return record_type, data, checksum


def _is_torn(segment: bytes, start: int, end: int) -> bool:
    """An interrupted write leaves some sector of its record unwritten, and so zero or absent."""
    if end - start > SEGMENT_BYTES:
        return False
    sector_starts = range(start - start % SECTOR_BYTES, end, SECTOR_BYTES)
    chunks = (segment[max(offset, start) : min(offset + SECTOR_BYTES, end)] for offset in sector_starts)
    return end > len(segment) or not all(any(chunk) for chunk in chunks)
