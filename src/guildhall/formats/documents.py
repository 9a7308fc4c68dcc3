"""MessagePack maps with a format_version field."""

from collections.abc import Callable
from typing import TypeVar

import msgspec

from guildhall.errors import IntegrityError
from guildhall.formats.migrations import Fields
from guildhall.formats.versions import StoredFormat

T = TypeVar("T")


class _VersionField(msgspec.Struct):
    format_version: int = 1


def decode_version(data: bytes) -> int:
    """A map without the field has version 1. Raises msgspec.DecodeError unless data is a map."""
    return msgspec.msgpack.decode(data, type=_VersionField).format_version


def decode_document(
    data: bytes,
    document_type: type[T],
    stored_format: StoredFormat,
    migrate_fields: Callable[[Fields, int], None] | None = None,
) -> T:
    """Raises UnsupportedFormatError for an unknown version, and IntegrityError for malformed data.

    Verify the checksum or digest of data first, so that damage to the version is reported as damage.
    migrate_fields receives the fields and the version of a document of an earlier version.
    """
    try:
        version = decode_version(data)
        stored_format.check_version(version)
        if version < stored_format.version and migrate_fields:
            fields = msgspec.msgpack.decode(data)
            migrate_fields(fields, version)
            return msgspec.convert(fields, document_type, builtin_types=(bytes,))
        return msgspec.msgpack.decode(data, type=document_type)
    # A migration reads fields before their types are validated.
    except (msgspec.DecodeError, ValueError, LookupError, TypeError, AttributeError, OverflowError) as error:
        raise IntegrityError(f"{stored_format.name} cannot be decoded: {error}") from error
