"""The export file: a format line, length-prefixed bodies, an empty body and the SHA-256 of all bodies."""

import hashlib
import re
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec

from guildhall.errors import IntegrityError, InvalidInputError
from guildhall.formats.migrations import migrate_policy
from guildhall.formats.versions import EXPORT_FORMAT

FORMAT_LINE = b"guildhall export %d\n" % EXPORT_FORMAT.version
MAX_BODY_BYTES = 2 << 30
_MAX_FORMAT_LINE_BYTES = 64
_LENGTH = struct.Struct("<I")


class ExportWriter:
    """Produces the bytes that follow FORMAT_LINE."""

    def __init__(self) -> None:
        self._digest = hashlib.sha256()

    def encode_body(self, data: bytes) -> bytes:
        self._digest.update(data)
        return _LENGTH.pack(len(data)) + data

    def encode_trailer(self) -> bytes:
        return _LENGTH.pack(0) + self._digest.digest()


def read_export_bodies(path: Path) -> Iterator[bytes]:
    """Exhaust the iterator to verify the digest."""
    digest = hashlib.sha256()
    with path.open("rb") as file:
        line = re.fullmatch(rb"guildhall export ([0-9]+)\n", file.readline(_MAX_FORMAT_LINE_BYTES))
        if not line:
            raise InvalidInputError(
                f"{path} is not an export: its first line is not {FORMAT_LINE.decode()!r}"
            )
        EXPORT_FORMAT.check_version(version := int(line[1]), path)
        needs_migration = version < EXPORT_FORMAT.version
        while length := _LENGTH.unpack(_read_exactly(file, _LENGTH.size))[0]:
            if length > MAX_BODY_BYTES:
                raise IntegrityError(f"{path} is damaged: frame length={length} at offset={file.tell()}")
            data = _read_exactly(file, length)
            digest.update(data)
            yield _migrate_header(data, version, path) if needs_migration else data
            needs_migration = False
        if _read_exactly(file, digest.digest_size) != digest.digest() or file.read(1):
            raise IntegrityError(f"{path} is damaged: its contents do not match its SHA-256 digest")


def _migrate_header(data: bytes, version: int, path: Path) -> bytes:
    """The first body has the pending events."""
    try:
        header = msgspec.msgpack.decode(data)
        for event in header.get("pending_events") or ():
            migrate_policy(event["change"], version)
    except (ValueError, LookupError, TypeError, AttributeError, msgspec.DecodeError) as error:
        raise IntegrityError(f"{path} is damaged in frame_index=0: {error}") from error
    return msgspec.msgpack.encode(header)


def _read_exactly(file: BinaryIO, byte_count: int) -> bytes:
    data = file.read(byte_count)
    if len(data) < byte_count:
        raise IntegrityError(f"{file.name} is truncated at offset={file.tell()}; export the ledger again")
    return data
