"""The stored form of a step record. Its bytes are hashed into the chain, so they are never rewritten."""

from typing import TypeVar

import msgspec

from guildhall.errors import IntegrityError, UnsupportedFormatError
from guildhall.formats.documents import decode_document, decode_version
from guildhall.formats.entries import decode_entries, encode_entries
from guildhall.formats.migrations import Fields, migrate_policy
from guildhall.formats.versions import RECORD_FORMAT

T = TypeVar("T")


def decode_stored_record(data: bytes, record_type: type[T]) -> T:
    """A field of record_type that the stored version lacks gets its default."""
    return decode_document(data, record_type, RECORD_FORMAT, _migrate_record)


def check_record_format(data: bytes, record_type: type) -> None:
    """Raise UnsupportedFormatError if data, whose checksum is valid, is a record of another release.

    That includes a known version with unknown content, such as a new type of event: damage cannot cause it.
    """
    try:
        version = decode_version(data)
    except msgspec.DecodeError:
        return
    try:
        decode_stored_record(data, record_type)
    except IntegrityError as error:
        raise UnsupportedFormatError(
            f"an intact record with format_version={version} is unknown to this release, which reads up to "
            f"format_version={RECORD_FORMAT.version}: {error}; install the release that wrote it"
        ) from error


def _migrate_record(record: Fields, version: int) -> None:
    for event in record["events"]:
        event["format_version"] = version
        migrate_policy(event["change"], version)
    # Version 1 has one lag for the whole step.
    if version == 1 and (lag := record["staleness"]):
        entries = decode_entries(record["entries"])
        entries["lag"][entries["sample_count"] > 0] = lag
        record["entries"] = encode_entries(entries)
