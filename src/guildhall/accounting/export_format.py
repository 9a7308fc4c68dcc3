"""The export file: a format line, length-prefixed frames, an empty frame and a SHA-256 digest.

Frames are in this order: the header; each step from genesis on, followed by the assets that it introduces;
the balances at the head; the settlements. Settlements are JSON, because cents may exceed 64 bits; the other
frames are MessagePack. A credit export, which reveals no profile, has a MembersFrame instead of the genesis
and an EntriesFrame instead of each later step.
"""

import hashlib
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec
from msgspec import Struct

from guildhall.accounting.control import ControlState
from guildhall.accounting.months import Month
from guildhall.accounting.records import Head
from guildhall.accounting.settlement import Payout, Settlement
from guildhall.errors import IntegrityError, InvalidInputError

FORMAT_LINE = b"guildhall export 1\n"
MAX_FRAME_BYTES = 2 << 30
_LENGTH = struct.Struct("<I")


class HeaderFrame(Struct, frozen=True, tag="header"):
    head: Head
    months: tuple[Month, ...]


class StepFrame(Struct, frozen=True, tag="step"):
    record: bytes
    # None when not requested or removed by the retention policy.
    weights: bytes | None = None
    checkpoint: bytes | None = None


class MembersFrame(Struct, frozen=True, tag="members"):
    # In index order, departed members included.
    member_ids: tuple[str, ...]
    currency: str
    first_month: str


class EntriesFrame(Struct, frozen=True, tag="entries"):
    step: int
    entries: bytes


class AssetFrame(Struct, frozen=True, tag="asset"):
    """A validation set or a probe."""

    sha256: str
    data: bytes


class BalancesFrame(Struct, frozen=True, tag="balances"):
    """The balances that the replicas serve for the preceding steps, as encode_balances returns them."""

    balances: bytes


class SettlementFrame(Struct, frozen=True, tag="settlement"):
    settlement: Settlement
    payouts: tuple[Payout, ...]


Frame = HeaderFrame | StepFrame | MembersFrame | EntriesFrame | AssetFrame | BalancesFrame | SettlementFrame
_msgpack_decoder: msgspec.msgpack.Decoder[Frame] = msgspec.msgpack.Decoder(Frame)
_json_decoder: msgspec.json.Decoder[Frame] = msgspec.json.Decoder(Frame)


def create_members_frame(control: ControlState) -> MembersFrame:
    return MembersFrame(tuple(control.members), control.manifest.currency, control.manifest.first_month)


class ExportEncoder:
    """Produces the bytes that follow FORMAT_LINE."""

    def __init__(self) -> None:
        self._digest = hashlib.sha256()

    def encode_frame(self, frame: Frame) -> bytes:
        encode = msgspec.json.encode if isinstance(frame, SettlementFrame) else msgspec.msgpack.encode
        data = encode(frame)
        self._digest.update(data)
        return _LENGTH.pack(len(data)) + data

    def encode_trailer(self) -> bytes:
        return _LENGTH.pack(0) + self._digest.digest()


def read_export(path: Path) -> Iterator[Frame]:
    """Yield the frames of an export one at a time. Exhaust the iterator to verify the digest.

    Raises InvalidInputError for another file format, and IntegrityError for a truncated or damaged export.
    """
    digest = hashlib.sha256()
    with path.open("rb") as file:
        if file.read(len(FORMAT_LINE)) != FORMAT_LINE:
            raise InvalidInputError(
                f"{path} is not an export: its first line is not {FORMAT_LINE.decode()!r}"
            )
        while length := _LENGTH.unpack(_read_exactly(file, _LENGTH.size))[0]:
            if length > MAX_FRAME_BYTES:
                raise IntegrityError(f"{path} is damaged: frame length={length} at offset={file.tell()}")
            data = _read_exactly(file, length)
            digest.update(data)
            try:
                frame = (_json_decoder if data.startswith(b"{") else _msgpack_decoder).decode(data)
            except (msgspec.DecodeError, UnicodeDecodeError) as error:
                raise IntegrityError(f"{path} is damaged before offset={file.tell()}: {error}") from error
            yield frame
        if _read_exactly(file, digest.digest_size) != digest.digest() or file.read(1):
            raise IntegrityError(f"{path} is damaged: its contents do not match its SHA-256 digest")


def _read_exactly(file: BinaryIO, byte_count: int) -> bytes:
    data = file.read(byte_count)
    if len(data) < byte_count:
        raise IntegrityError(f"{file.name} is truncated at offset={file.tell()}; export the ledger again")
    return data
