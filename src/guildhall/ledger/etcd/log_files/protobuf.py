"""The two Protocol Buffers wire types that etcd's log uses: varints and length-delimited bytes."""

from collections.abc import Mapping

from guildhall.errors import IntegrityError

_VARINT = 0
_LENGTH_DELIMITED = 2


def encode_fields(fields: Mapping[int, int | bytes]) -> bytes:
    """Encode a message from its values by field number."""
    parts = []
    for number, value in fields.items():
        if isinstance(value, int):
            parts += [_encode_varint(number << 3 | _VARINT), _encode_varint(value)]
        else:
            parts += [_encode_varint(number << 3 | _LENGTH_DELIMITED), _encode_varint(len(value)), value]
    return b"".join(parts)


class Fields:
    """A decoded message. Raises IntegrityError if data is malformed."""

    def __init__(self, data: bytes) -> None:
        self._integers: dict[int, list[int]] = {}
        self._strings: dict[int, bytes] = {}
        offset = 0
        while offset < len(data):
            tag, offset = _decode_varint(data, offset)
            value, offset = _decode_varint(data, offset)
            if tag & 7 == _VARINT:
                self._integers.setdefault(tag >> 3, []).append(value)
            elif tag & 7 == _LENGTH_DELIMITED and offset + value <= len(data):
                self._strings[tag >> 3] = data[offset : offset + value]
                offset += value
            else:
                raise IntegrityError(f"malformed protobuf field with tag={tag} before offset={offset}")

    def get_integer(self, number: int) -> int:
        return self._integers.get(number, [0])[-1]

    def get_integers(self, number: int) -> list[int]:
        return self._integers.get(number, [])

    def get_bytes(self, number: int) -> bytes:
        return self._strings.get(number, b"")

    def get_message(self, number: int) -> "Fields":
        return Fields(self.get_bytes(number))


def _encode_varint(value: int) -> bytes:
    encoded = bytearray()
    while value > 0x7F:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    encoded.append(value)
    return bytes(encoded)


def _decode_varint(data: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    for byte in data[offset : offset + 10]:
        value |= (byte & 0x7F) << shift
        shift += 7
        if byte < 0x80:
            return value, offset + shift // 7
    raise IntegrityError(f"unterminated protobuf varint at offset={offset}")
