"""The content of a replica's promise file, which also holds the format version of its data directory.

Version 1 is the bare generation number. Release 0.1.0 checks no directory version and erases records that it
cannot read, but it parses this file as an integer before its first write, so it exits on later versions.
"""

import msgspec

from guildhall.formats.versions import REPLICA_DIRECTORY_FORMAT


def encode_promise(generation: int) -> bytes:
    return msgspec.json.encode({"format_version": REPLICA_DIRECTORY_FORMAT.version, "generation": generation})


def decode_promise(data: bytes, source: object) -> int:
    fields = msgspec.json.decode(data)
    if isinstance(fields, int):
        return fields
    REPLICA_DIRECTORY_FORMAT.check_version(fields["format_version"], source)
    return int(fields["generation"])
