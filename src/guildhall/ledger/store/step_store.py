"""The step store on disk. Every read is verified, and every write is durable when it returns.

store/segments/INDEX/records         one frame per step record
store/segments/INDEX/snapshot        the state after the segment, written once its last step is committed
store/segments/INDEX/KIND-VERSION    weights and checkpoints
store/segments/INDEX/*.lost          empty; marks a blob that every replica lacked after a restore
store/assets/SHA256                  validation sets and probes
"""

import contextlib
import re
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

import numpy as np

from guildhall.accounting.records import RecordHeader, StepRecord, compute_sha256, decode_record_header
from guildhall.errors import IntegrityError, InvalidInputError, UnsupportedFormatError
from guildhall.formats.frames import (
    FRAME_HEADER,
    encode_frames,
    find_final_frame,
    find_intact_frames,
    read_frames,
)
from guildhall.formats.records import check_record_format
from guildhall.formats.snapshots import (
    Frames,
    compress_control,
    decompress_control,
    get_control_frame,
    is_control_delta,
)
from guildhall.ledger.store.files import FileTree, evict_cached_pages, list_names, parse_file, read_file
from guildhall.ledger.store.layout import (
    BlobKind,
    get_base_segment_index,
    get_blob_digest,
    get_segment_index,
    get_segment_versions,
    list_blob_kinds,
)
from guildhall.ledger.store.retention import Retention
from guildhall.ledger.store.salvage import assemble_chain
from guildhall.ledger.store.state import (
    LedgerState,
    SnapshotSummary,
    SnapshotTotals,
    decode_snapshot,
    decode_snapshot_summary,
    decode_snapshot_totals,
    encode_snapshot,
)

Prefix = TypeVar("Prefix", SnapshotSummary, SnapshotTotals, LedgerState)

RECORDS_FILE = "records"
SNAPSHOT_FILE = "snapshot"
LOST_SUFFIX = ".lost"
# This many latest snapshots depend on no other file, so that a restart tolerates a damaged one.
WHOLE_SNAPSHOT_COUNT = 2


class _DamagedControlError(IntegrityError):
    def __init__(self, segment_index: int) -> None:
        super().__init__(f"the snapshot of {segment_index=} has no readable control frame")
        self.segment_index = segment_index


class StepStore:
    """Reads return None for missing or damaged data; writes raise OSError.

    Reading or replacing data of an unknown format raises UnsupportedFormatError and changes nothing.

    A segment is open until it has a snapshot, and sealed afterward. One thread writes the open segments.
    Any thread may read, and may write blobs, assets and sealed segments.
    """

    def __init__(self, data_directory: Path) -> None:
        self.directory = data_directory / "store"
        self._segments_directory = self.directory / "segments"
        self._assets_directory = self.directory / "assets"
        self._files = FileTree()
        # The records that this process has synchronized, by open segment.
        self._durable_records: dict[int, list[bytes]] = {}
        self._files.mark_changed(self._assets_directory)
        for segment_index in self._list_segments():
            self._files.mark_changed(self._get_directory(segment_index))

    def measure_size(self) -> int:
        return self._files.measure_size()

    def measure_pending_write_seconds(self) -> float:
        return self._files.measure_pending_write_seconds()

    def check_formats(self) -> None:
        """Raise UnsupportedFormatError unless the latest snapshot and the records after it are readable."""
        try:
            for segment_index in reversed(self._list_segments()):
                if self.read_snapshot_summary(segment_index):
                    return
                self._check_segment_formats(segment_index)
        except UnsupportedFormatError as error:
            raise UnsupportedFormatError(f"{self._get_directory(segment_index)}: {error}") from error

    def read_segment(self, segment_index: int) -> list[bytes]:
        """Return the records before the first damaged frame. The caller verifies the chain."""
        return parse_file(self._get_directory(segment_index) / RECORDS_FILE, read_frames)

    def write_segment(self, segment_index: int, records: Sequence[bytes]) -> None:
        """Make records the content of an open segment, by appending when they extend its content."""
        path = self._get_directory(segment_index) / RECORDS_FILE
        # A failure leaves the entry removed, so the next write replaces the file. Repeating a failed fsync
        # would report success although the kernel has dropped the pages.
        durable = self._durable_records.pop(segment_index, [])
        size = sum(FRAME_HEADER.size + len(record) for record in durable)
        is_extension = bool(durable) and list(records[: len(durable)]) == durable
        if not (
            is_extension and self._files.append_to_file(path, encode_frames(records[len(durable) :]), size)
        ):
            self.replace_segment(segment_index, records)
        self._durable_records[segment_index] = list(records)

    def has_damaged_open_segment(self) -> bool:
        """Any thread may call this. A concurrent replacement of a suffix can make it return True."""
        return any(
            self.read_segment(segment_index)[: len(records)] != records
            for segment_index, records in self._durable_records.copy().items()
        )

    def repair_open_segments(self) -> None:
        """Rewrite each open segment whose file differs from what this process wrote."""
        for segment_index, records in list(self._durable_records.items()):
            if self.read_segment(segment_index) != records:
                self.replace_segment(segment_index, records)

    def replace_segment(self, segment_index: int, records: Sequence[bytes]) -> None:
        self._check_segment_formats(segment_index)
        self._files.replace_file(self._get_directory(segment_index) / RECORDS_FILE, encode_frames(records))

    def read_sealed_segment(self, segment_index: int, last_hash: str) -> list[bytes] | None:
        """Return all records of the segment if they form a hash chain that ends in last_hash."""
        record_count = len(get_segment_versions(segment_index))
        records = self.read_segment(segment_index)
        return records if assemble_chain(records, last_hash, record_count) == records else None

    def read_record(self, segment_index: int, location: np.void) -> bytes | None:
        """Return one record of a sealed segment. location is a row of locate_records."""
        path = self._get_directory(segment_index) / RECORDS_FILE
        record = read_file(path, location["offset"], location["size"])
        return record if compute_sha256(record) == bytes(location["digest"]).hex() else None

    def read_intact_frames(self, segment_index: int) -> list[bytes]:
        """Return what remains of a damaged segment. The caller selects the records by hash."""
        return find_intact_frames(read_file(self._get_directory(segment_index) / RECORDS_FILE))

    def read_snapshot(self, segment_index: int) -> LedgerState | None:
        def read_base() -> bytes:
            return self._read_control(get_base_segment_index(segment_index))

        return self._read_snapshot_file(segment_index, lambda frames: decode_snapshot(frames, read_base))

    def find_damaged_snapshot(self, segment_index: int) -> int:
        """Return the segment whose snapshot made read_snapshot(segment_index) return None."""
        try:
            self._read_control(segment_index)
        except _DamagedControlError as error:
            return error.segment_index
        return segment_index

    def read_snapshot_totals(self, segment_index: int) -> SnapshotTotals | None:
        return self._read_snapshot_file(segment_index, decode_snapshot_totals)

    def read_snapshot_summary(self, segment_index: int) -> SnapshotSummary | None:
        return self._read_snapshot_file(segment_index, decode_snapshot_summary)

    def read_latest_snapshot(self) -> LedgerState | None:
        return next(filter(None, map(self.read_snapshot, reversed(self._list_segments()))), None)

    def write_snapshot(self, state: LedgerState) -> None:
        """Seal the segment that ends at the committed state."""
        segment_index = get_segment_index(state.model_version)
        # Raises for an existing snapshot of an unknown format.
        self.read_snapshot_summary(segment_index)
        self._files.replace_file(
            self._get_snapshot_path(segment_index), encode_frames(encode_snapshot(state))
        )
        for open_index in list(self._durable_records):
            if open_index <= segment_index:
                self._durable_records.pop(open_index, None)
        self._compact_snapshot(segment_index - WHOLE_SNAPSHOT_COUNT)
        # A repair rewrites an older snapshot.
        if self._get_snapshot_path(segment_index + WHOLE_SNAPSHOT_COUNT).exists():
            self._compact_snapshot(segment_index)

    def has_records_file(self, segment_index: int) -> bool:
        return (self._get_directory(segment_index) / RECORDS_FILE).exists()

    def has_sealed_files(self, segment_index: int) -> bool:
        directory = self._get_directory(segment_index)
        return (directory / RECORDS_FILE).exists() and (directory / SNAPSHOT_FILE).exists()

    def read_blob(self, record: StepRecord | RecordHeader, kind: BlobKind) -> bytes | None:
        data = read_file(self._get_blob_path(record.step + 1, kind))
        return data if compute_sha256(data) == get_blob_digest(record, kind) else None

    def has_blob_file(self, model_version: int, kind: BlobKind) -> bool:
        return self._get_blob_path(model_version, kind).exists()

    def is_blob_lost(self, model_version: int, kind: BlobKind) -> bool:
        return self._get_blob_path(model_version, kind).with_suffix(LOST_SUFFIX).exists()

    def set_blob_lost(self, model_version: int, kind: BlobKind, *, is_lost: bool) -> None:
        path = self._get_blob_path(model_version, kind).with_suffix(LOST_SUFFIX)
        if not is_lost:
            self._files.delete_file(path)
        elif not path.exists():
            self._files.replace_file(path, b"")

    def write_blob(self, record: StepRecord, kind: BlobKind, data: bytes) -> None:
        path = self._get_blob_path(record.model_version, kind)
        self._files.replace_file(path, data)
        evict_cached_pages(path)

    def write_group_blobs(self, blobs: Sequence[tuple[StepRecord, BlobKind, bytes]]) -> None:
        """Call this before writing the records, so that none refers to an incomplete file."""
        self._files.write_files(
            {self._get_blob_path(record.model_version, kind): data for record, kind, data in blobs}
        )

    def list_missing_blobs(self, segment_index: int) -> list[tuple[int, BlobKind]]:
        """Return the model version and kind of each blob of the segment that has no file."""
        return [(version, kind) for version, kind, exists in self._scan_blobs(segment_index) if not exists]

    def delete_mismatched_blobs(self, encoded_records: Sequence[bytes]) -> None:
        """Call this before storing a peer's records, so that no file of an aborted step counts as present."""
        for record in map(decode_record_header, encoded_records):
            version = record.step + 1
            for kind in list_blob_kinds(version):
                if self.has_blob_file(version, kind) and self.read_blob(record, kind) is None:
                    self._files.delete_file(self._get_blob_path(version, kind))

    def delete_expired_blobs(self, segment_index: int, retention: Retention) -> None:
        for version, kind, exists in self._scan_blobs(segment_index):
            if exists and not retention.is_retained(version):
                self._files.delete_file(self._get_blob_path(version, kind))

    def read_asset(self, sha256: str) -> bytes | None:
        if not re.fullmatch("[0-9a-f]{64}", sha256):
            raise InvalidInputError(f"sha256={sha256[:80]!r} is not 64 lowercase hexadecimal digits")
        data = read_file(self._assets_directory / sha256)
        return data if data and compute_sha256(data) == sha256 else None

    def has_asset_file(self, sha256: str) -> bool:
        return (self._assets_directory / sha256).exists()

    def write_asset(self, data: bytes) -> None:
        self._files.replace_file(self._assets_directory / compute_sha256(data), data)

    def prepare_scrub(self, segment_index: int) -> None:
        """Evict the segment's files from the page cache, and delete temporary files that a crash left."""
        directory = self._get_directory(segment_index)
        for name in list_names(directory):
            evict_cached_pages(directory / name)
        self._files.delete_temporary_files(directory)
        self._files.mark_changed(directory)

    def _read_snapshot_file(
        self, segment_index: int, decode_frames: Callable[[Frames], Prefix]
    ) -> Prefix | None:
        with contextlib.suppress(IntegrityError):
            prefix = decode_frames(parse_file(self._get_snapshot_path(segment_index), read_frames))
            if prefix.head.model_version == get_segment_versions(segment_index)[-1]:
                return prefix
        return None

    def _read_control(self, segment_index: int) -> bytes:
        """Return the encoded control state. The error names the segment, or the base that is damaged."""
        frame = get_control_frame(parse_file(self._get_snapshot_path(segment_index), read_frames)) or b""
        is_delta = segment_index > 0 and is_control_delta(frame)
        base = self._read_control(get_base_segment_index(segment_index)) if is_delta else None
        try:
            return decompress_control(frame, base)
        except IntegrityError:
            raise _DamagedControlError(segment_index) from None

    def _compact_snapshot(self, segment_index: int) -> None:
        """Store the control state as a delta. A damaged base, or an earlier release's, prevents that."""
        path = self._get_snapshot_path(segment_index)
        with contextlib.suppress(IntegrityError, UnsupportedFormatError, OSError):
            if segment_index > 0 and self.read_snapshot_summary(segment_index):
                control = self._read_control(segment_index)
                delta = compress_control(control, self._read_control(get_base_segment_index(segment_index)))
                self._files.replace_file(path, encode_frames([*parse_file(path, read_frames)[:1], delta]))

    def _check_segment_formats(self, segment_index: int) -> None:
        self.read_snapshot_summary(segment_index)
        # After damage, the frame boundaries are unknown. A later release would have written the final record.
        final_record = find_final_frame(read_file(self._get_directory(segment_index) / RECORDS_FILE))
        for record in filter(None, [*self.read_segment(segment_index), final_record]):
            check_record_format(record, StepRecord)

    def _scan_blobs(self, segment_index: int) -> Iterator[tuple[int, BlobKind, bool]]:
        names = list_names(self._get_directory(segment_index))
        for version in get_segment_versions(segment_index):
            for kind in list_blob_kinds(version):
                yield version, kind, _format_blob_name(version, kind) in names

    def _list_segments(self) -> list[int]:
        return sorted(int(name) for name in list_names(self._segments_directory) if name.isdecimal())

    def _get_directory(self, segment_index: int) -> Path:
        return self._segments_directory / f"{segment_index:08d}"

    def _get_snapshot_path(self, segment_index: int) -> Path:
        return self._get_directory(segment_index) / SNAPSHOT_FILE

    def _get_blob_path(self, model_version: int, kind: BlobKind) -> Path:
        return self._get_directory(get_segment_index(model_version)) / _format_blob_name(model_version, kind)


def _format_blob_name(model_version: int, kind: BlobKind) -> str:
    return f"{kind}-{model_version}.safetensors"
