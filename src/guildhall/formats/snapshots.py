"""The stored form of a snapshot: a MessagePack document, compressed with zlib."""

import zlib
from typing import TypeVar

import msgspec

from guildhall.errors import IntegrityError
from guildhall.formats.documents import decode_document
from guildhall.formats.migrations import Fields, migrate_policy
from guildhall.formats.versions import SNAPSHOT_FORMAT

T = TypeVar("T")


def encode_stored_snapshot(snapshot: msgspec.Struct) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(snapshot), level=1)


def decode_stored_snapshot(data: bytes, snapshot_type: type[T]) -> T:
    """A field of snapshot_type that the stored version lacks gets its default."""
    return decode_document(_decompress_snapshot(data), snapshot_type, SNAPSHOT_FORMAT, _migrate_snapshot)


def decode_snapshot_header(data: bytes, header_type: type[T]) -> T:
    """Skips the migration, so header_type may have only fields that are equal in all versions."""
    return decode_document(_decompress_snapshot(data), header_type, SNAPSHOT_FORMAT)


def _decompress_snapshot(data: bytes) -> bytes:
    try:
        return zlib.decompress(data)
    except zlib.error as error:
        raise IntegrityError(f"snapshot cannot be decoded: {error}") from error


def _migrate_snapshot(snapshot: Fields, version: int) -> None:
    migrate_policy(snapshot["control"], version)
    if version == 4:
        progress = snapshot["progress"]
        absences = progress["attendance"]["absences"]
        progress["absences"] = {index: first_step for index, (first_step, _) in absences.items()}
