"""Everything that a prefix of the chain implies. A snapshot is the stored form of one such state."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.control import events
from guildhall.accounting.control.state import ControlState, apply_events
from guildhall.accounting.entries import decode_entries
from guildhall.accounting.pay.month_totals import Boundary
from guildhall.accounting.records import (
    GENESIS_STEP,
    Head,
    StepRecord,
    create_head,
    decode_record,
    decode_record_header,
)
from guildhall.accounting.steps.progress import Progress, advance_progress
from guildhall.accounting.steps.skill_totals import SkillTotals, advance_skill_totals
from guildhall.errors import IntegrityError
from guildhall.formats.snapshots import (
    Frames,
    decode_snapshot_header,
    decode_stored_snapshot,
    decompress_control,
    encode_stored_snapshot,
    is_control_delta,
)
from guildhall.formats.versions import SNAPSHOT_FORMAT
from guildhall.ledger.store.retention import RetentionPeriod
from guildhall.ledger.store.totals import (
    FIRST_FORMAT_WITH_WEIGHTED_TOTALS,
    StoredTotals,
    advance_totals,
    omit_weighted_totals,
)


@dataclass(frozen=True, kw_only=True, eq=False)
class LedgerState:
    head: Head
    # The last record of the prefix, decoded and encoded.
    record: StepRecord
    encoded_record: bytes
    control: ControlState
    totals: Boundary
    skill_totals: SkillTotals
    progress: Progress
    # The SHA-256 of every validation set and probe that an event has named.
    assets: frozenset[str]
    # The retention policies that were replaced, each with the last model version at which it applied.
    past_retention: tuple[RetentionPeriod, ...]

    @property
    def model_version(self) -> int:
        return self.head.model_version


@dataclass(frozen=True, eq=False)
class SnapshotSummary:
    """A snapshot's head, and the nondecreasing counters by member index that searches compare."""

    head: Head
    entry_counts: NDArray[np.int64]
    profile_versions: NDArray[np.int64]


@dataclass(frozen=True, eq=False)
class SnapshotTotals:
    head: Head
    encoded_record: bytes
    totals: Boundary


class _SnapshotHeader(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = SNAPSHOT_FORMAT.version
    record: bytes
    entry_counts: list[int]
    profile_versions: list[int]


class _SnapshotTotals(StoredTotals, frozen=True, kw_only=True):
    format_version: int = SNAPSHOT_FORMAT.version
    record: bytes

    def decode_totals(self) -> SnapshotTotals:
        header, totals = decode_record_header(self.record), self.to_boundary()
        head = create_head(header, self.record)
        if header.format_version < FIRST_FORMAT_WITH_WEIGHTED_TOTALS:
            totals = omit_weighted_totals(totals, head.model_version)
        return SnapshotTotals(head, self.record, totals)


class _Snapshot(_SnapshotTotals, frozen=True, kw_only=True):
    # Before format version 5 only.
    control: ControlState | None = None
    profile_versions: list[int]
    skill_totals: SkillTotals = {}
    progress: Progress = Progress()
    assets: list[str]
    past_retention: tuple[RetentionPeriod, ...]


def advance_state(parent: LedgerState | None, encoded_record: bytes) -> LedgerState:
    """Return the state after encoded_record. Raises IntegrityError unless it is the successor of parent.

    parent is None for the genesis record.
    """
    record = decode_record(encoded_record)
    expected_step, expected_hash = (parent.model_version, parent.head.hash) if parent else (GENESIS_STEP, "")
    if (record.step, record.parent_hash) != (expected_step, expected_hash):
        raise IntegrityError(
            f"record has step={record.step} and parent_hash={record.parent_hash!r}; "
            f"expected {expected_step} and {expected_hash!r}"
        )
    control = apply_events(parent.control if parent else None, record.events)
    entries = decode_entries(record.entries)
    if (entries["member_index"] >= len(control.members)).any():
        raise IntegrityError(f"step={record.step} has an entry beyond member_count={len(control.members)}")
    past_retention = parent.past_retention if parent else ()
    assets = frozenset(events.list_event_assets(record.events))
    if parent:
        # Consecutive states share one set unless it changes.
        assets = parent.assets | assets if assets else parent.assets
        past_retention += tuple(_list_replaced_policies(parent, record))
    return LedgerState(
        head=create_head(record, encoded_record),
        record=record,
        encoded_record=encoded_record,
        control=control,
        totals=advance_totals(parent.totals if parent else Boundary.create_empty(), record, entries),
        skill_totals=advance_skill_totals(parent.skill_totals if parent else {}, control, entries),
        progress=advance_progress(parent.progress, parent.control, control, record) if parent else Progress(),
        assets=assets,
        past_retention=past_retention,
    )


def encode_snapshot(state: LedgerState) -> list[bytes]:
    """Return the frames of a snapshot that depends on no other."""
    snapshot = _Snapshot(
        **msgspec.structs.asdict(StoredTotals.from_boundary(state.totals)),
        record=state.encoded_record,
        skill_totals=state.skill_totals,
        progress=state.progress,
        profile_versions=[member.profile.version for member in state.control.members.values()],
        assets=sorted(state.assets),
        past_retention=state.past_retention,
    )
    return encode_stored_snapshot(snapshot, state.control)


def decode_snapshot_summary(frames: Frames) -> SnapshotSummary:
    header = decode_snapshot_header(frames, _SnapshotHeader)
    head = create_head(decode_record_header(header.record), header.record)
    return SnapshotSummary(head, np.array(header.entry_counts), np.array(header.profile_versions))


def decode_snapshot_totals(frames: Frames) -> SnapshotTotals:
    """Skips the control state, whose decoding holds the interpreter lock for 20 microseconds per member."""
    return decode_snapshot_header(frames, _SnapshotTotals).decode_totals()


def decode_snapshot(frames: Frames, read_base: Callable[[], bytes | None] = lambda: None) -> LedgerState:
    """read_base returns the encoded control state of which the snapshot's is a delta."""
    snapshot = decode_stored_snapshot(frames, _Snapshot)
    prefix = snapshot.decode_totals()
    return LedgerState(
        head=prefix.head,
        record=decode_record(snapshot.record),
        encoded_record=snapshot.record,
        control=snapshot.control or _decode_control(frames[1], read_base),
        totals=prefix.totals,
        skill_totals=snapshot.skill_totals,
        progress=snapshot.progress,
        assets=frozenset(snapshot.assets),
        past_retention=snapshot.past_retention,
    )


def _decode_control(control_frame: bytes, read_base: Callable[[], bytes | None]) -> ControlState:
    data = decompress_control(control_frame, read_base() if is_control_delta(control_frame) else None)
    try:
        return msgspec.msgpack.decode(data, type=ControlState)
    except msgspec.DecodeError as error:
        raise IntegrityError(f"the control state of a snapshot cannot be decoded: {error}") from error


def _list_replaced_policies(parent: LedgerState, record: StepRecord) -> Iterator[RetentionPeriod]:
    policy = parent.control.retention
    for event in record.events:
        if isinstance(event.change, events.RetentionChanged):
            yield RetentionPeriod(policy, parent.model_version)
            policy = event.change.retention
