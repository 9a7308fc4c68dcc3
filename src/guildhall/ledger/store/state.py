"""Everything that a prefix of the chain implies. A snapshot is the stored form of one such state."""

from collections.abc import Iterator
from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from guildhall.accounting import events
from guildhall.accounting.balances import Balances, decode_balances, encode_balances
from guildhall.accounting.control import ControlState, apply_events
from guildhall.accounting.entries import decode_entries
from guildhall.accounting.progress import Progress, advance_progress
from guildhall.accounting.records import (
    GENESIS_STEP,
    Head,
    StepRecord,
    create_head,
    decode_record,
    decode_record_header,
)
from guildhall.accounting.skill_totals import SkillTotals, advance_skill_totals
from guildhall.accounting.weighted_totals import WeightedTotals
from guildhall.errors import IntegrityError
from guildhall.formats.snapshots import decode_snapshot_header, decode_stored_snapshot, encode_stored_snapshot
from guildhall.formats.versions import SNAPSHOT_FORMAT
from guildhall.ledger.store.retention import RetentionPeriod

FIRST_FORMAT_WITH_WEIGHTED_TOTALS = 5


@dataclass(frozen=True, kw_only=True, eq=False)
class LedgerState:
    head: Head
    # The last record of the prefix, decoded and encoded.
    record: StepRecord
    encoded_record: bytes
    control: ControlState
    balances: Balances
    skill_totals: SkillTotals
    progress: Progress
    # The number of entries so far, by member index.
    entry_counts: NDArray[np.int64]
    # From first_weighted_step on. Snapshots of earlier releases lack them, so their records must add none.
    weighted_totals: WeightedTotals
    first_weighted_step: int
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


class _SnapshotHeader(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = SNAPSHOT_FORMAT.version
    record: bytes
    entry_counts: list[int]
    profile_versions: list[int]


class _Snapshot(_SnapshotHeader, frozen=True, kw_only=True):
    control: ControlState
    balances: bytes
    skill_totals: SkillTotals = {}
    progress: Progress = Progress()
    weighted_totals: list[list[int]] = []
    first_weighted_step: int = 0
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
    entry_counts = np.bincount(entries["member_index"], minlength=len(control.members))
    past_retention = parent.past_retention if parent else ()
    assets = frozenset(events.list_event_assets(record.events))
    weighted_totals, first_weighted_step = WeightedTotals.create_empty(), record.model_version
    if parent and record.format_version >= FIRST_FORMAT_WITH_WEIGHTED_TOTALS:
        weighted_totals = parent.weighted_totals.add_step(entries, record.batch_size)
        first_weighted_step = parent.first_weighted_step
    if parent:
        # Consecutive states share one set unless it changes.
        assets = parent.assets | assets if assets else parent.assets
        entry_counts[: len(parent.entry_counts)] += parent.entry_counts
        past_retention += tuple(_list_replaced_policies(parent, record))
    return LedgerState(
        head=create_head(record, encoded_record),
        record=record,
        encoded_record=encoded_record,
        control=control,
        balances=(parent.balances if parent else Balances.create_empty()).add_entries(entries),
        skill_totals=advance_skill_totals(parent.skill_totals if parent else {}, control, entries),
        progress=advance_progress(parent.progress, parent.control, control, record) if parent else Progress(),
        entry_counts=entry_counts,
        weighted_totals=weighted_totals,
        first_weighted_step=first_weighted_step,
        assets=assets,
        past_retention=past_retention,
    )


def encode_snapshot(state: LedgerState) -> bytes:
    snapshot = _Snapshot(
        record=state.encoded_record,
        control=state.control,
        balances=encode_balances(state.balances),
        skill_totals=state.skill_totals,
        progress=state.progress,
        entry_counts=state.entry_counts.tolist(),
        weighted_totals=state.weighted_totals.list_rows(),
        first_weighted_step=state.first_weighted_step,
        profile_versions=[member.profile.version for member in state.control.members.values()],
        assets=sorted(state.assets),
        past_retention=state.past_retention,
    )
    return encode_stored_snapshot(snapshot)


def decode_snapshot_summary(data: bytes) -> SnapshotSummary:
    """Skips the control state, whose decoding holds the interpreter lock for 20 microseconds per member."""
    header = decode_snapshot_header(data, _SnapshotHeader)
    head = create_head(decode_record_header(header.record), header.record)
    return SnapshotSummary(head, np.array(header.entry_counts), np.array(header.profile_versions))


def decode_snapshot(data: bytes) -> LedgerState:
    snapshot = decode_stored_snapshot(data, _Snapshot)
    record = decode_record(snapshot.record)
    return LedgerState(
        head=create_head(record, snapshot.record),
        record=record,
        encoded_record=snapshot.record,
        control=snapshot.control,
        balances=decode_balances(snapshot.balances),
        skill_totals=snapshot.skill_totals,
        progress=snapshot.progress,
        entry_counts=np.array(snapshot.entry_counts, np.int64),
        weighted_totals=WeightedTotals.create_from_rows(snapshot.weighted_totals),
        first_weighted_step=snapshot.first_weighted_step
        if record.format_version >= FIRST_FORMAT_WITH_WEIGHTED_TOTALS
        else record.model_version,
        assets=frozenset(snapshot.assets),
        past_retention=snapshot.past_retention,
    )


def _list_replaced_policies(parent: LedgerState, record: StepRecord) -> Iterator[RetentionPeriod]:
    policy = parent.control.retention
    for event in record.events:
        if isinstance(event.change, events.RetentionChanged):
            yield RetentionPeriod(policy, parent.model_version)
            policy = event.change.retention
