"""Distinguishes an append to an indexed file from any other change."""

import os
import zlib
from collections.abc import Sequence
from pathlib import Path

from guildhall.data.formats import CHUNK_BYTES, read_layout
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import FileState, Segment, Signature


def has_indexed_content(
    path: Path, signature: Signature, state: FileState, segments: Sequence[Segment]
) -> bool:
    """Return whether path, which now has signature, still begins with the content of its segments.

    Of a seekable file that grew, only the first and last segment are compared. An edit between them
    never reaches training, because each read compares the checksum of its block.
    """
    if state.layout and not state.layout.is_seekable:
        return has_copied_content(path, state)
    try:
        if read_layout(path) != state.layout:
            return False
        if signature.size > state.signature.size:
            segments = [segments[0], segments[-1]]
        return not _is_line_continued(path, state.end) and all(
            compute_checksum(path, segment.start, segment.end) == segment.checksum for segment in segments
        )
    except (InvalidInputError, OSError):
        return False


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
