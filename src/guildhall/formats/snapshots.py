"""The stored form of a snapshot: a frame with a zlib-compressed MessagePack document, and a control frame.

The control frame is one byte that says whether it is a delta, and the control state as MessagePack in a
Zstandard frame. A delta has an earlier control state as its dictionary. Before version 5, the document
contains the control state, and there is no second frame.
"""

import zlib
from collections.abc import Sequence
from typing import TypeVar

import msgspec
import zstandard

from guildhall.errors import IntegrityError
from guildhall.formats.documents import decode_document, decode_version
from guildhall.formats.migrations import Fields, migrate_policy
from guildhall.formats.versions import SNAPSHOT_FORMAT

T = TypeVar("T")
Frames = Sequence[bytes]

_FIRST_VERSION_WITH_CONTROL_FRAME = 5
_WHOLE, _DELTA = b"W", b"D"
# One hash table entry per this many bytes of a dictionary finds all long matches.
_BYTES_PER_HASH_ENTRY = 16
# The fast strategy indexes only the end of a larger dictionary. The greedy one indexes all of it, but hashes
# every position, and so needs a larger table.
_MAX_FAST_DICTIONARY_BYTES = 15 << 20
_BYTES_PER_GREEDY_HASH_ENTRY = 4


def encode_stored_snapshot(snapshot: msgspec.Struct, control: msgspec.Struct) -> list[bytes]:
    document = zlib.compress(msgspec.msgpack.encode(snapshot), level=1)
    return [document, compress_control(msgspec.msgpack.encode(control))]


def decode_stored_snapshot(frames: Frames, snapshot_type: type[T]) -> T:
    """A field of snapshot_type that the stored version lacks gets its default."""
    return decode_document(_decompress_document(frames), snapshot_type, SNAPSHOT_FORMAT, _migrate_snapshot)


def decode_snapshot_header(frames: Frames, header_type: type[T]) -> T:
    """Skips the migration, so header_type may have only fields that need none."""
    return decode_document(_decompress_document(frames), header_type, SNAPSHOT_FORMAT)


def get_control_frame(frames: Frames) -> bytes | None:
    return frames[1] if len(frames) > 1 else None


def is_control_delta(control_frame: bytes) -> bool:
    return control_frame.startswith(_DELTA)


def compress_control(encoded_control: bytes, base: bytes | None = None) -> bytes:
    """Return a control frame. base is an earlier encoded control state, of which it is then a delta."""
    if base is None:
        return _WHOLE + zstandard.ZstdCompressor(level=1, write_checksum=True).compress(encoded_control)
    size = max(len(base) + len(encoded_control), 1 << 16)
    is_fast = len(base) <= _MAX_FAST_DICTIONARY_BYTES
    parameters = zstandard.ZstdCompressionParameters.from_level(
        1,
        strategy=zstandard.STRATEGY_FAST if is_fast else zstandard.STRATEGY_GREEDY,
        window_log=min(size.bit_length(), zstandard.WINDOWLOG_MAX),
        hash_log=(size // (_BYTES_PER_HASH_ENTRY if is_fast else _BYTES_PER_GREEDY_HASH_ENTRY)).bit_length(),
        write_checksum=True,
    )
    compressor = zstandard.ZstdCompressor(dict_data=_create_dictionary(base), compression_params=parameters)
    return _DELTA + compressor.compress(encoded_control)


def decompress_control(control_frame: bytes, base: bytes | None = None) -> bytes:
    """Raises IntegrityError unless base is that of compress_control."""
    decompressor = zstandard.ZstdDecompressor(_create_dictionary(base) if base else None)
    try:
        return decompressor.decompress(memoryview(control_frame)[1:])
    except zstandard.ZstdError as error:
        raise IntegrityError(f"the control state of a snapshot cannot be decompressed: {error}") from error


def _create_dictionary(base: bytes) -> zstandard.ZstdCompressionDict:
    return zstandard.ZstdCompressionDict(base, zstandard.DICT_TYPE_RAWCONTENT)


def _decompress_document(frames: Frames) -> bytes:
    try:
        document = zlib.decompress(frames[0] if frames else b"")
        version = decode_version(document)
    except (zlib.error, msgspec.DecodeError) as error:
        raise IntegrityError(f"snapshot cannot be decoded: {error}") from error
    SNAPSHOT_FORMAT.check_version(version)
    if version >= _FIRST_VERSION_WITH_CONTROL_FRAME and get_control_frame(frames) is None:
        raise IntegrityError(f"a snapshot with format_version={version} lacks its control frame")
    return document


def _migrate_snapshot(snapshot: Fields, version: int) -> None:
    if version < _FIRST_VERSION_WITH_CONTROL_FRAME:
        migrate_policy(snapshot["control"], version)
    if version == 4:
        progress = snapshot["progress"]
        absences = progress["attendance"]["absences"]
        progress["absences"] = {index: first_step for index, (first_step, _) in absences.items()}
