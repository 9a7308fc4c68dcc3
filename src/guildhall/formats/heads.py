"""The ledger's head in etcd, as JSON. Its format version covers all other keys.

Version 1 is the bare head. Later versions nest it, because release 0.1.0 ignores unknown fields and would
otherwise go on using an upgraded ledger.
"""

from typing import TypeVar

import msgspec

from guildhall.formats.versions import ETCD_VALUES_FORMAT

T = TypeVar("T")


def encode_stored_head(head: msgspec.Struct) -> bytes:
    return msgspec.json.encode({"format_version": ETCD_VALUES_FORMAT.version, "head": head})


def decode_stored_head(data: bytes, head_type: type[T]) -> T:
    fields = msgspec.json.decode(data)
    version = fields.get("format_version", 1)
    ETCD_VALUES_FORMAT.check_version(version)
    return msgspec.convert(fields if version == 1 else fields["head"], head_type)
