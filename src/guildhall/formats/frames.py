"""The frames of segment, snapshot and backup manifest files.

A frame is a magic number that ends in the format version, the body length, the body's CRC-32 and the body.
No checksum covers the magic number, so a later version must also change the checksum or the layout.
Bodies contain members' bytes, which can have the form of a frame.
"""

import os
import re
import struct
import zlib
from collections.abc import Iterable, Iterator
from typing import BinaryIO

from guildhall.formats.versions import FRAME_FORMAT

FRAME_MAGIC = b"GHL%d" % FRAME_FORMAT.version
FRAME_HEADER = struct.Struct("<4sII")
_ANY_MAGIC = re.compile(rb"GHL([1-9])")


def encode_frames(bodies: Iterable[bytes]) -> bytes:
    return b"".join(FRAME_HEADER.pack(FRAME_MAGIC, len(body), zlib.crc32(body)) + body for body in bodies)


def read_frames(file: BinaryIO) -> list[bytes]:
    """Return the bodies before the first torn or corrupt frame. One large read would fragment the heap.

    Raises UnsupportedFormatError if the file continues in a later version.
    """
    bodies = []
    file_size = file.seek(0, os.SEEK_END)
    file.seek(0)
    while len(header := file.read(FRAME_HEADER.size)) == FRAME_HEADER.size:
        magic, body_size, _ = FRAME_HEADER.unpack(header)
        frame = FRAME_MAGIC + header[len(FRAME_MAGIC) :] + file.read(min(body_size, file_size))
        body = decode_frame(frame, 0)
        if body is None and (match := _ANY_MAGIC.fullmatch(magic)):
            FRAME_FORMAT.check_version(int(match[1]))
        if body is None or magic != FRAME_MAGIC:
            break
        bodies.append(body)
    return bodies


def find_intact_frames(data: bytes) -> list[bytes]:
    """Return the body of every frame with a valid checksum, including those after a damaged one.

    Select among them by hash, because one may be a part of a damaged frame's body.
    """
    return [body for _, _, body in _scan_frames(data) if body]


def find_final_frame(data: bytes) -> bytes | None:
    """Return the body of the intact frame that ends data, unless it may be a part of a damaged frame."""
    damaged_end = 0
    for start, end, body in _scan_frames(data):
        if body is None:
            damaged_end = max(damaged_end, end)
        elif start >= damaged_end and end == len(data):
            return body
    return None


def _scan_frames(data: bytes) -> Iterator[tuple[int, int, bytes | None]]:
    """Yield the start offset, declared end offset and intact body of each frame outside an intact one."""
    start = data.find(FRAME_MAGIC)
    while 0 <= start <= len(data) - FRAME_HEADER.size:
        end = start + FRAME_HEADER.size + FRAME_HEADER.unpack_from(data, start)[1]
        body = decode_frame(data, start) if end <= len(data) else None
        yield start, end, body
        start = data.find(FRAME_MAGIC, end if body else start + 1)


def decode_frame(data: bytes, offset: int) -> bytes | None:
    """Return the body of the frame at offset, or None if it is torn or corrupt."""
    body_offset = offset + FRAME_HEADER.size
    if body_offset > len(data):
        return None
    magic, size, checksum = FRAME_HEADER.unpack_from(data, offset)
    body = data[body_offset : body_offset + size]
    # A header torn after the magic number reads as zeros, and 0 is the CRC-32 of an empty body.
    return body if magic == FRAME_MAGIC and 0 < len(body) == size and zlib.crc32(body) == checksum else None
