"""The frames of an export file.

Frames are in this order: the header; each step from genesis on, followed by the assets that it introduces;
the balances at the head; the settlements. Settlements are JSON, because cents may exceed 64 bits; the other
frames are MessagePack. A credit export, which reveals no profile, has a MembersFrame instead of the genesis
and an EntriesFrame instead of each later step.
"""

from collections.abc import Iterator
from pathlib import Path

import msgspec
from msgspec import Struct

from guildhall.accounting.control.events import Event
from guildhall.accounting.control.months import Month
from guildhall.accounting.control.state import ControlState
from guildhall.accounting.pay.settlement import Payout, Settlement
from guildhall.accounting.records import Head
from guildhall.errors import IntegrityError
from guildhall.formats.exports import ExportWriter, read_export_bodies


class HeaderFrame(Struct, frozen=True, tag="header"):
    head: Head
    months: tuple[Month, ...]
    # The acknowledged events that no record embeds yet. None in a credit export, and before format version 4.
    pending_events: tuple[Event, ...] | None = None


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
    currency_decimal_count: int | None = None


class EntriesFrame(Struct, frozen=True, tag="entries"):
    step: int
    entries: bytes
    # 0 before format version 5, whose settlements do not depend on it.
    batch_size: int = 0
    # In a month's last step: each member's relative_norm so far, because a treasurer may not read the norms.
    relative_norms: list[int] | None = None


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
    manifest = control.manifest
    return MembersFrame(
        tuple(control.members), manifest.currency, manifest.first_month, control.currency_decimal_count
    )


class ExportEncoder(ExportWriter):
    def encode_frame(self, frame: Frame) -> bytes:
        encode = msgspec.json.encode if isinstance(frame, SettlementFrame) else msgspec.msgpack.encode
        return self.encode_body(encode(frame))


def read_export(path: Path) -> Iterator[Frame]:
    """Yield the frames of an export one at a time. Exhaust the iterator to verify the digest.

    Raises InvalidInputError for another file format, UnsupportedFormatError for an unknown version, and
    IntegrityError for a truncated or damaged export.
    """
    for index, data in enumerate(read_export_bodies(path)):
        try:
            frame = (_json_decoder if data.startswith(b"{") else _msgpack_decoder).decode(data)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise IntegrityError(f"{path} is damaged in frame_index={index}: {error}") from error
        yield frame
