"""The framing of etcd's write-ahead log (WAL): checksummed records in preallocated segment files."""

import os
import re
import struct
from collections.abc import Iterable, Iterator
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

import google_crc32c
import numpy as np

from guildhall.errors import IntegrityError
from guildhall.ledger.etcd.log_files.protobuf import Fields, encode_fields
from guildhall.system.durable_files import create_directory, sync_directory

WAL_PATH = Path("member/wal")
SEGMENT_BYTES = 64_000_000
SECTOR_BYTES = 512
# The low 56 bits are the record size. The top byte is 0, or 0x80 plus the padding to a multiple of 8.
FRAME_HEADER = struct.Struct("<Q")
# Field numbers of walpb.Record. Its checksum is the running CRC-32C of all data up to and including it.
_TYPE, _CHECKSUM, _DATA = 1, 2, 3
_MAX_ENTRY_TYPE = 2
# The start of a record, after the upper half of its frame header. The group is the record's type.
_RECORD_PATTERN = re.compile(rb"(?<=\x00{3}[\x00\x81-\x87])\x08([\x01-\x05])\x10")
# Record types with an fsync between them. etcd calls it after a snapshot, and after entries with at most one
# hard state.
_FSYNC_PATTERN = re.compile(rb"\x02\x03.|\x02\x05|\x05.")


class RecordType(IntEnum):
    METADATA = 1
    ENTRY = 2
    HARD_STATE = 3
    CHECKSUM = 4
    SNAPSHOT = 5


class WalOffset(NamedTuple):
    """Ordered like the log."""

    segment_name: str = ""
    offset: int = 0


class WalReader:
    """The records of all segments in wal_directory. Only the requested ones are decoded and verified.

    The records before synchronized_end are known to have been durable.
    """

    def __init__(self, wal_directory: Path, synchronized_end: WalOffset) -> None:
        # Whether an incomplete write follows the last record. Valid once read_records is exhausted.
        self.is_torn = False
        self._directory = wal_directory
        self._synchronized_end = synchronized_end
        self._paths = sorted(wal_directory.glob("*.wal"))
        self._segments = [path.read_bytes() for path in self._paths]
        self._frames: list[tuple[bytes, int, int]] = []
        # The types of the records with which each segment is created, by record number.
        self._header_types: dict[int, RecordType] = {}
        for segment in self._segments:
            self._header_types.update(
                enumerate((RecordType.CHECKSUM, RecordType.METADATA), len(self._frames))
            )
            self._frames += _split_frames(segment)
        if len(self._frames) <= max(self._header_types, default=0):
            raise IntegrityError(f"{wal_directory} lacks a segment or its first records")

    def find_records(self, record_type: RecordType, end_number: int | None = None) -> Iterator[int]:
        """Yield the numbers of the records of record_type before end_number, in descending order."""
        prefix = encode_fields({_TYPE: record_type})
        for number in reversed(range(len(self._frames))[:end_number]):
            segment, start, _ = self._frames[number]
            if segment.startswith(prefix, start):
                yield number

    def read_records(self, start_number: int = 0) -> Iterator[tuple[int, bytes]]:
        """Yield each record's type and data, up to a torn final write. Raises IntegrityError."""
        # The first record has no data. It holds the checksum of the segments that etcd has purged.
        checksum: int | None = None
        if start_number:
            segment, start, end = self._frames[start_number - 1]
            _, _, checksum = decode_record(segment[start:end], None)
        for number in range(start_number, len(self._frames)):
            segment, start, end = self._frames[number]
            try:
                record_type, data, checksum = decode_record(segment[start:end], checksum)
                if record_type != (self._header_types.get(number) or _infer_record_type(data)):
                    raise IntegrityError(f"the data does not match record_type={record_type}")
            except IntegrityError as error:
                if segment is self._segments[-1] and _is_torn(segment, start, end):
                    self._check_tail(start - FRAME_HEADER.size, end)
                    return
                raise IntegrityError(f"{self._directory} is corrupt at offset={start}: {error}") from error
            yield record_type, data
        segment, _, end = self._frames[-1]
        end += -end % FRAME_HEADER.size
        if any(segment[end : end + SECTOR_BYTES - end % SECTOR_BYTES]):
            raise IntegrityError(f"{self._directory} has a corrupt frame header at offset={end}")
        self._check_tail(end, end)

    def read_message(self, record_type: RecordType, start_number: int = 0) -> Fields:
        """Decode the first record of record_type from start_number on. It is empty if there is none."""
        records = self.read_records(start_number)
        return Fields(next((data for found_type, data in records if found_type == record_type), b""))

    def _check_tail(self, valid_end: int, torn_end: int) -> None:
        """Raise IntegrityError unless one interrupted write explains the last segment from valid_end on.

        torn_end is the end of the incomplete record there, according to its frame header.
        """
        path, segment = self._paths[-1], self._segments[-1]
        if WalOffset(path.name, valid_end) < self._synchronized_end:
            raise IntegrityError(
                f"{path} is valid up to offset={valid_end}; expected {self._synchronized_end}"
            )
        # A starting etcd truncates the segment after its last record, and then preallocates it again.
        is_truncated = len(segment) < SEGMENT_BYTES
        if is_truncated and WalOffset(path.name, len(segment)) != self._synchronized_end:
            raise IntegrityError(f"{path} is truncated to size={len(segment)}")
        words = np.frombuffer(segment, np.uint64, len(segment) // FRAME_HEADER.size)
        data_end = (len(words) - int(np.argmax(words[::-1] != 0))) * FRAME_HEADER.size
        matches = list(_RECORD_PATTERN.finditer(segment, valid_end, data_end))
        has_overlap = any(valid_end + FRAME_HEADER.size < match.start() < torn_end for match in matches)
        if has_overlap or _FSYNC_PATTERN.search(b"".join(match[1] for match in matches)):
            raise IntegrityError(f"{path} is corrupt at offset={valid_end}, which later writes follow")
        self.is_torn = is_truncated or data_end > valid_end


def write_records(wal_directory: Path, records: Iterable[tuple[RecordType, bytes]]) -> WalOffset:
    """Durably create wal_directory with one segment that holds records. Return their end."""
    create_directory(wal_directory, 0o700)
    checksum = 0
    path = wal_directory / f"{0:016x}-{0:016x}.wal"
    with path.open("xb") as file:
        os.posix_fallocate(file.fileno(), 0, SEGMENT_BYTES)
        for record_type, data in [(RecordType.CHECKSUM, b""), *records]:
            checksum = google_crc32c.extend(checksum, data)
            record = encode_fields({_TYPE: record_type, _CHECKSUM: checksum, _DATA: data})
            padding = bytes(-len(record) % FRAME_HEADER.size)
            file.write(FRAME_HEADER.pack(_encode_frame_header(len(record))) + record + padding)
        file.flush()
        os.fsync(file.fileno())
        sync_directory(wal_directory)
        return WalOffset(path.name, file.tell())


def decode_frame_header(data: bytes) -> int:
    """Return the size of the record that follows data, or 0 if data is not a valid frame header."""
    header = int.from_bytes(data, "little")
    size = header & (1 << 56) - 1
    return size if size <= SEGMENT_BYTES and header == _encode_frame_header(size) else 0


def _encode_frame_header(size: int) -> int:
    padding = -size % FRAME_HEADER.size
    return size | ((0x80 | padding) << 56 if padding else 0)


def _split_frames(segment: bytes) -> Iterator[tuple[bytes, int, int]]:
    """Yield segment with the start and end offset of each record."""
    start = FRAME_HEADER.size
    while size := decode_frame_header(segment[start - FRAME_HEADER.size : start]):
        yield segment, start, start + size
        start += size + -size % FRAME_HEADER.size + FRAME_HEADER.size


def decode_record(encoded: bytes, previous_checksum: int | None) -> tuple[int, bytes, int]:
    """Return the type, data and checksum. The data is verified unless previous_checksum is None."""
    record = Fields(encoded)
    data, checksum = record.get_bytes(_DATA), record.get_integer(_CHECKSUM)
    if previous_checksum is not None and google_crc32c.extend(previous_checksum, data) != checksum:
        raise IntegrityError("checksum mismatch")
    if not RecordType.METADATA <= (record_type := record.get_integer(_TYPE)) <= RecordType.SNAPSHOT:
        raise IntegrityError(f"unknown record_type={record_type}")
    return record_type, data, checksum


def _infer_record_type(data: bytes) -> RecordType:
    """The checksum does not cover a record's type, so it is compared with the fields of data."""
    fields = Fields(data)
    # The integer in field 3 is an entry's index or a hard state's commit index.
    if not fields.get_integers(3):
        return RecordType.SNAPSHOT
    # Fields 1 and 2 are an entry's type and term, or a hard state's term (see get_first_term) and vote.
    is_entry = fields.get_integer(1) <= _MAX_ENTRY_TYPE and fields.get_integer(2) > 0
    return RecordType.ENTRY if is_entry else RecordType.HARD_STATE


def _is_torn(segment: bytes, start: int, end: int) -> bool:
    """An interrupted write leaves some sector of its record unwritten, and so zero or absent."""
    sector_starts = range(start - start % SECTOR_BYTES, end, SECTOR_BYTES)
    chunks = (segment[max(offset, start) : min(offset + SECTOR_BYTES, end)] for offset in sector_starts)
    return end > len(segment) or not all(any(chunk) for chunk in chunks)
