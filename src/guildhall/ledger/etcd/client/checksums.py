"""Checksums for stored values. etcd's database file has none of its own."""

import zlib
from pathlib import Path

from guildhall.errors import IntegrityError
from guildhall.system.durable_files import PRIVATE_FILE_MODE

SUFFIX_BYTES = 5


def append_checksum(key: str, value: bytes) -> bytes:
    """Return value, a zero byte and the CRC-32 of key and value.

    The result sorts like value among values that have one length or contain no zero byte.
    """
    return value + zlib.crc32(value, zlib.crc32(key.encode())).to_bytes(SUFFIX_BYTES, "big")


def remove_checksum(key: str, stored_value: bytes) -> bytes:
    """Invert append_checksum. Raises IntegrityError on a mismatch."""
    value = stored_value[:-SUFFIX_BYTES]
    if append_checksum(key, value) != stored_value:
        raise IntegrityError(f"checksum mismatch in the value of {key!r}")
    return value


def overwrite_checksummed_file(path: Path, content: bytes) -> None:
    """Write without fsync. content must have a constant size, so that one write replaces it."""
    path.touch(PRIVATE_FILE_MODE)
    with path.open("r+b") as file:
        file.write(append_checksum(path.name, content))
