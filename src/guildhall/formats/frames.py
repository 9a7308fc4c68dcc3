"""The frames of segment, snapshot and backup manifest files.

A frame is a magic number that ends in the format version, the body length, the body's CRC-32 and the body.
"""

import os
import re
import struct
import zlib
from collections.abc import Iterable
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
        if magic != FRAME_MAGIC:
            # No checksum covers the magic number. It is damaged if frames of this version follow it.
            if (match := _ANY_MAGIC.fullmatch(magic)) and not find_intact_frames(file.read()):
                FRAME_FORMAT.check_version(int(match[1]))
            break
        if not (body := decode_frame(header + file.read(min(body_size, file_size)), 0)):
            break
        bodies.append(body)
    return bodies


def find_intact_frames(data: bytes) -> list[bytes]:
    """Return the body of every frame with a valid checksum, including those after a damaged one."""
    bodies = (decode_frame(data, match.start()) for match in re.finditer(FRAME_MAGIC, data))
    return list(filter(None, bodies))


def decode_frame(data: bytes, offset: int) -> bytes | None:
    """Return the body of the frame at offset, or None if it is torn or corrupt."""
    body_offset = offset + FRAME_HEADER.size
    if body_offset > len(data):
        return None
    magic, size, checksum = FRAME_HEADER.unpack_from(data, offset)
    body = data[body_offset : body_offset + size]
    # A header torn after the magic number reads as zeros, and 0 is the CRC-32 of an empty body.
    return body if magic == FRAME_MAGIC and 0 < len(body) == size and zlib.crc32(body) == checksum else None
