"""A control event in etcd: the MessagePack array [append_id, change, effective_step, format version].

Version 1 lacks the last element.
"""

from typing import TypeVar

import msgspec

from guildhall.formats.migrations import migrate_policy
from guildhall.formats.versions import EVENT_FORMAT

T = TypeVar("T")


def encode_stored_event(event: msgspec.Struct) -> bytes:
    return msgspec.msgpack.encode((*msgspec.structs.astuple(event), EVENT_FORMAT.version))


def decode_stored_event(data: bytes, event_type: type[T]) -> T:
    append_id, change, effective_step, *suffix = msgspec.msgpack.decode(data)
    version = suffix[0] if suffix else 1
    EVENT_FORMAT.check_version(version)
    migrate_policy(change, version)
    return msgspec.convert((append_id, change, effective_step), event_type, builtin_types=(bytes,))
