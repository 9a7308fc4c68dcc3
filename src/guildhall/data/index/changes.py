"""Distinguishes an append to an indexed file from any other change."""

import collections
import functools
import os
import time
import zlib
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from guildhall.data.formats import CHUNK_BYTES, parse_partition_values, read_layout
from guildhall.data.index.catalog import Catalog, read_signature
from guildhall.data.paths import FileListing, list_data_files
from guildhall.errors import GuildhallError, InvalidInputError
from guildhall.formats.indexes import READER_VERSION, FileState, Segment, Signature

CHECK_INTERVAL_SECONDS = 2.0
# The interval grows by this many times the duration of a check, which lists all files and reads some.
CHECK_INTERVAL_FACTOR = 4


class DatasetChangedError(GuildhallError):
    """A data file or the index no longer has the content that the dataset was opened with."""


class ChangeDetector:
    """Decides whether an index has only rows that a node's current files have."""

    def __init__(self) -> None:
        # By time.monotonic, when require_current_files is due again.
        self.next_check_time = 0.0
        # Under these signatures, files were found to begin with the content of these states.
        self._verified_files: dict[bytes, tuple[Signature, FileState]] = {}

    def require_current_files(
        self, catalog: Catalog, files: Mapping[int, FileState], segments: Sequence[Segment]
    ) -> None:
        """Raise DatasetChangedError unless catalog.paths supply every indexed file with its content."""
        start_time = time.monotonic()
        listing = list_data_files(catalog.paths, catalog.directory.parent)
        path = self.find_changed_file(read_signatures(listing), files, segments)
        now = time.monotonic()
        self.next_check_time = now + CHECK_INTERVAL_SECONDS + CHECK_INTERVAL_FACTOR * (now - start_time)
        if path:
            raise DatasetChangedError(f"{path}: the file was edited or removed after it was indexed")

    def find_changed_file(
        self,
        signatures: Mapping[bytes, Signature],
        files: Mapping[int, FileState],
        segments: Sequence[Segment],
    ) -> Path | None:
        """Return a file with segments that is not in signatures, or has changed other than by appends."""
        get_segments = functools.cache(lambda: group_segments(segments))
        for file_index, state in files.items():
            if not state.end:
                continue
            path, signature = Path(os.fsdecode(state.path)), signatures.get(state.path)
            if not signature or has_other_partition(state):
                return path
            if signature == state.signature or self._verified_files.get(state.path) == (signature, state):
                continue
            if not has_indexed_content(path, signature, state, get_segments()[file_index]):
                return path
            self._verified_files[state.path] = signature, state
        return None


def has_other_partition(state: FileState) -> bool:
    """A symbolic link can lead to the same file in a renamed partition."""
    path = Path(os.fsdecode(state.path))
    return state.layout is not None and state.layout.partition_values != parse_partition_values(path)


def read_signatures(listing: FileListing) -> dict[bytes, Signature]:
    """Return the signature of each listed file. One that cannot be read is added to listing.problems."""
    signatures = {}
    for path in listing.files:
        try:
            signatures[bytes(path)] = read_signature(path)
        except OSError as error:
            listing.problems.append(f"{path}: {error.strerror}")
    return signatures


def group_segments(segments: Iterable[Segment]) -> dict[int, list[Segment]]:
    """Return the segments by file_index."""
    groups = collections.defaultdict(list)
    for segment in segments:
        groups[segment.file_index].append(segment)
    return groups


def has_indexed_content(
    path: Path, signature: Signature, state: FileState, segments: Sequence[Segment]
) -> bool:
    """Return whether path, which now has signature, still begins with the content of its segments.

    Of a seekable file that grew, only the first, the last and the copied segments are compared. An edit
    of another never reaches training, because each read compares the checksum of its block.
    """
    if state.layout and not state.layout.is_seekable:
        return has_copied_content(path, state)
    try:
        # An earlier reader found another layout, which only verification still uses.
        is_current = all(each.reader_version == READER_VERSION for each in segments[:1])
        if is_current and not _has_indexed_layout(path, state):
            return False
        if signature.size > state.signature.size:
            segments = [each for each in segments if each.is_copied or each in (segments[0], segments[-1])]
        return not _is_line_continued(path, state.end) and all(
            compute_checksum(path, segment.start, segment.end) == segment.checksum for segment in segments
        )
    except (InvalidInputError, OSError):
        return False


def _has_indexed_layout(path: Path, state: FileState) -> bool:
    if not state.layout:
        return False
    layout = read_layout(path, state.dialect, state.layout.schema)
    # The partition values are no part of the content; see has_other_partition.
    return state.layout == replace(
        layout, partition_values=state.layout.partition_values, list_types=state.layout.list_types
    )


def has_copied_content(path: Path, state: FileState) -> bool:
    """Return whether path, which is not seekable, still begins with the bytes that state describes."""
    return state.checksum is not None and compute_checksum(path, 0, state.signature.size) == state.checksum


def compute_checksum(path: Path, start: int, end: int) -> int | None:
    """Return the CRC-32 of a range of bytes, or None if path cannot be read."""
    checksum = 0
    try:
        with path.open("rb") as stream:
            stream.seek(start)
            for offset in range(start, end, CHUNK_BYTES):
                checksum = zlib.crc32(stream.read(min(CHUNK_BYTES, end - offset)), checksum)
    except OSError:
        return None
    return checksum


def _is_line_continued(path: Path, offset: int) -> bool:
    with path.open("rb") as stream:
        adjacent_bytes = os.pread(stream.fileno(), 2, offset - 1)
    return len(adjacent_bytes.strip(b"\r\n")) == 2
