"""Verified access to any committed version: recent ones from memory, older ones from sealed segments."""

import functools
from collections.abc import Callable
from typing import NamedTuple

from msgspec import Struct

from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.control.state import ControlState, apply_events
from guildhall.accounting.entries import Entries, decode_entries
from guildhall.accounting.pay.month_totals import Boundary
from guildhall.accounting.records import Head, StepRecord, compute_sha256, decode_record, decode_record_header
from guildhall.errors import ExpiredError, NotFoundError, NotRestoredError, UnavailableError
from guildhall.ledger.control.metadata import LedgerView
from guildhall.ledger.replica.core import ReplicaCore
from guildhall.ledger.replica.repair_queue import RepairQueue
from guildhall.ledger.store.cache_files import CacheFiles
from guildhall.ledger.store.layout import (
    STEPS_PER_SEGMENT,
    BlobKind,
    get_segment_index,
    get_segment_versions,
    list_blob_kinds,
    locate_records,
)
from guildhall.ledger.store.ledger_retention import create_retention
from guildhall.ledger.store.member_index import MemberIndex
from guildhall.ledger.store.retention import Retention, is_loss_tolerated
from guildhall.ledger.store.state import LedgerState, SnapshotSummary, advance_state
from guildhall.ledger.store.step_store import Prefix, StepStore
from guildhall.ledger.store.totals import StoredTotals, advance_totals

# Only a sealed segment's record locations and snapshot summary are cached: 19 KB at 400 members. Its records
# and its decoded snapshot would take 4 MB.
CACHED_SEGMENT_COUNT = 32
# Most entry listings, of whichever member, cover the latest steps.
CACHED_STEP_COUNT = 64
# Replaying the totals of one version takes up to 0.5 s at 4,000 members, where they have 400 KB. Every
# preview, settlement and breakdown reads those at the ends of months, so they are loaded in advance.
CACHED_TOTALS_COUNT = 8
CACHED_MONTH_END_COUNT = 36
# The later segments that one read may verify to link its segment to the head. Repair verifies all of them.
MAX_LINKED_SEGMENTS_PER_READ = 64
# The last hashes of the segments from 0 on, which an earlier process verified to be on one chain.
SEGMENT_HASHES_FILE = "segment-hashes"
# The files of release 0.5.0, which lack the suffix, have fewer totals.
MONTH_END_FILE = "month-end-{}-v6"


class _MonthEnd(NamedTuple):
    totals: Boundary
    pay_rules: PayRules | None


class _StoredMonthEnd(Struct, frozen=True):
    record_hash: str
    totals: StoredTotals
    pay_rules: PayRules | None


class History:
    """Methods block on the disk and are thread-safe. Every model_version must be committed.

    Checksums do not prove that a sealed segment is committed, so it must also link by hash to the head.
    A method that meets damage schedules the repair and raises UnavailableError, so the caller fails over.
    """

    def __init__(
        self, core: ReplicaCore, store: StepStore, yield_to_writer: Callable[[], None] = lambda: None
    ) -> None:
        # Called before each record of a scan.
        self.yield_to_writer = yield_to_writer
        self.core = core
        self.store = store
        self.member_index = MemberIndex(store.directory)
        self.cache_files = CacheFiles(store.directory)
        self.repairs = RepairQueue()
        # None until update_retention has supplied the policy and the month ends.
        self.retention: Retention | None = None
        # The model version of the latest restore, whose backup may have lacked any earlier one.
        self._restored_version = 0
        self._pending_assets: frozenset[str] = frozenset()
        self._get_cached_step = functools.lru_cache(CACHED_STEP_COUNT)(self.decode_step)
        self._get_replayed_totals = functools.lru_cache(CACHED_TOTALS_COUNT)(self._replay_totals)
        self._month_ends: dict[int, _MonthEnd] = {}
        self._stored_hashes = self.cache_files.read_value(SEGMENT_HASHES_FILE, list[str]) or []
        self.get_summary = functools.lru_cache(CACHED_SEGMENT_COUNT)(self.read_summary)
        self._get_locations = functools.lru_cache(CACHED_SEGMENT_COUNT)(
            lambda segment_index: locate_records(self.read_sealed_segment(segment_index))
        )

    def verify_head(self, head: Head) -> None:
        """Raise UnavailableError unless the committed chain contains head."""
        self.core.mark_committed(head)
        state = self.core.get_state(head.model_version)
        if (state.head.hash if state else compute_sha256(self.get_record(head.model_version))) != head.hash:
            raise UnavailableError(f"model_version={head.model_version} does not have hash={head.hash}")

    def update_retention(self, view: LedgerView) -> None:
        """Adopt the model versions and assets that view requires, including by its pending events."""
        self._restored_version = view.control.restore.step or 0
        # An asset stays listed while this replica lacks the step that has embedded its event.
        self._pending_assets = self._pending_assets.union(view.list_assets())
        self.retention = create_retention(view, self.get_committed_state())

    def is_expired(self, model_version: int) -> bool:
        return self.retention is not None and not self.retention.is_retained(model_version)

    def mark_blob_lost(self, model_version: int, kind: BlobKind) -> None:
        """Record that every peer lacks the blob, if that loss is tolerated."""
        if self._is_loss_tolerated(model_version):
            self.store.set_blob_lost(model_version, kind, is_lost=True)

    def list_assets(self) -> frozenset[str]:
        state = self.get_committed_state()
        return self._pending_assets.union(state.assets if state else ())

    def is_recent(self, model_version: int) -> bool:
        """Return whether the committed versions from model_version on are few and in memory."""
        committed_version = self.core.committed_version
        is_in_memory = self.core.get_state(min(model_version, committed_version)) is not None
        return is_in_memory and model_version > committed_version - CACHED_STEP_COUNT

    def is_sealed(self, segment_index: int) -> bool:
        return segment_index * STEPS_PER_SEGMENT <= self.core.snapshot_version

    def is_missing_sealed_files(self, segment_index: int) -> bool:
        return self.is_sealed(segment_index) and not self.store.has_sealed_files(segment_index)

    def get_committed_state(self) -> LedgerState | None:
        """Return the latest committed state, or None for an empty store."""
        return self.core.get_state(self.core.committed_version)

    def get_state(self, model_version: int) -> LedgerState:
        return self.core.get_state(model_version) or self._replay_state(model_version)

    def get_control(self, model_version: int) -> ControlState:
        if state := self.core.get_state(model_version):
            return state.control
        snapshot = self.read_snapshot(model_version // STEPS_PER_SEGMENT)
        records = map(self.decode_record, range(snapshot.model_version + 1, model_version + 1))
        return apply_events(snapshot.control, (event for record in records for event in record.events))

    def get_totals(self, model_version: int) -> Boundary:
        known = self.core.get_state(model_version) or self._find_month_end(model_version)
        return known.totals if known else self._get_replayed_totals(model_version)

    def get_pay_rules(self, model_version: int) -> PayRules | None:
        month_end = None if self.core.get_state(model_version) else self._find_month_end(model_version)
        return (month_end or self.get_control(model_version)).pay_rules

    def has_totals(self, model_version: int) -> bool:
        """Return whether get_totals and get_pay_rules answer from memory."""
        return model_version in self._month_ends or self.is_recent(model_version)

    def find_unloaded_month_end(self) -> int | None:
        """Forget the oldest month ends, and return the latest one that load_month_end has yet to load."""
        versions = sorted(self.retention.month_ends if self.retention else ())[-CACHED_MONTH_END_COUNT:]
        self._month_ends = {key: value for key, value in self._month_ends.items() if key in versions}
        missing_versions = set(versions) - self._month_ends.keys()
        return max((each for each in missing_versions if each <= self.core.committed_version), default=None)

    def load_month_end(self, model_version: int) -> None:
        if self._find_month_end(model_version):
            return
        totals, pay_rules = self.get_totals(model_version), self.get_pay_rules(model_version)
        record_hash = compute_sha256(self.get_record(model_version))
        stored = _StoredMonthEnd(record_hash, StoredTotals.from_boundary(totals), pay_rules)
        self.cache_files.write_value(MONTH_END_FILE.format(model_version), stored)
        self._month_ends = self._month_ends | {model_version: _MonthEnd(totals, pay_rules)}

    def store_segment_hashes(self) -> None:
        """Let the next process link old segments to the head without reading all later ones."""
        hashes, segment_count = self.core.segment_hashes, self.core.snapshot_version // STEPS_PER_SEGMENT + 1
        is_stored = self._stored_hashes[segment_count - 1 :] == [hashes.get(segment_count - 1)]
        if not is_stored and all(index in hashes for index in range(segment_count)):
            self._stored_hashes = [hashes[index] for index in range(segment_count)]
            self.cache_files.write_value(SEGMENT_HASHES_FILE, self._stored_hashes)

    def get_record(self, model_version: int) -> bytes:
        """Return the encoded record that created model_version."""
        self.yield_to_writer()
        if state := self.core.get_state(model_version):
            return state.encoded_record
        segment_index = get_segment_index(model_version)
        # A history of the training reads these records, and locating one would read its whole segment.
        if (
            model_version % STEPS_PER_SEGMENT == 0
            and (snapshot := self.store.read_snapshot_totals(segment_index))
            and snapshot.head.hash == self.find_last_hash(segment_index)
        ):
            return snapshot.encoded_record
        record_index = model_version - get_segment_versions(segment_index).start
        if record := self.store.read_record(segment_index, self._get_locations(segment_index)[record_index]):
            return record
        raise self._report_damage(segment_index, "records")

    def read_blob(self, model_version: int, kind: BlobKind) -> bytes:
        if kind not in list_blob_kinds(model_version):
            raise NotFoundError(f"model_version={model_version} has no {kind}")
        if data := self.store.read_blob(decode_record_header(self.get_record(model_version)), kind):
            return data
        if self.is_expired(model_version):
            raise ExpiredError(f"the retention policy removed the {kind} of model_version={model_version}")
        if not self.store.has_blob_file(model_version, kind) and self._is_loss_tolerated(model_version):
            # Only the scrubber schedules this repair: replicas that all lack the file would ask each other
            # without end.
            raise NotRestoredError(f"the {kind} file of model_version={model_version} is missing")
        self.repairs.add_blob(model_version, kind)
        raise UnavailableError(f"the {kind} file of model_version={model_version} is missing or damaged")

    def read_sealed_segment(self, segment_index: int) -> list[bytes]:
        """Read and verify the segment's records, bypassing the caches."""
        records = self.store.read_sealed_segment(segment_index, self.find_last_hash(segment_index))
        if records is None:
            raise self._report_damage(segment_index, "records")
        self.link_previous_segment(segment_index, records[0])
        return records

    def find_last_hash(self, segment_index: int) -> str:
        """Return the hash of the sealed segment's last record, as the records after it determine it."""
        hashes = self.core.segment_hashes
        if segment_index not in hashes:
            self._adopt_stored_hashes()
        candidates = range(segment_index, segment_index + MAX_LINKED_SEGMENTS_PER_READ + 1)
        if (linked_index := next((index for index in candidates if index in hashes), None)) is None:
            raise UnavailableError(f"segment_index={segment_index} is not verified against the head yet")
        for index in range(linked_index, segment_index, -1):
            self.yield_to_writer()
            self.read_sealed_segment(index)
        return hashes[segment_index]

    def link_previous_segment(self, segment_index: int, first_record: bytes) -> None:
        """Adopt the previous segment's last hash from first_record, which the caller has verified."""
        if segment_index > 0:
            self.core.segment_hashes[segment_index - 1] = decode_record_header(first_record).parent_hash

    def read_snapshot(self, segment_index: int) -> LedgerState:
        if (snapshot := self.store.read_snapshot(segment_index)) is None:
            raise self._report_damage(self.store.find_damaged_snapshot(segment_index), "snapshot")
        return self._verify_snapshot(segment_index, snapshot)

    def read_summary(self, segment_index: int) -> SnapshotSummary:
        """Read and verify the summary of the segment's snapshot, bypassing the cache."""
        return self._verify_snapshot(segment_index, self.store.read_snapshot_summary(segment_index))

    def get_step(self, model_version: int) -> tuple[StepRecord, Entries]:
        """Caches only recent steps, so that a scan does not evict them."""
        return (self._get_cached_step if self.is_recent(model_version) else self.decode_step)(model_version)

    def decode_record(self, model_version: int) -> StepRecord:
        self.yield_to_writer()
        state = self.core.get_state(model_version)
        return state.record if state else decode_record(self.get_record(model_version))

    def decode_step(self, model_version: int) -> tuple[StepRecord, Entries]:
        record = self.decode_record(model_version)
        return record, decode_entries(record.entries)

    def _adopt_stored_hashes(self) -> None:
        """A hash determines all earlier records, so one that links to the head proves the earlier ones."""
        hashes, stored_hashes = self.core.segment_hashes, self._stored_hashes
        linked_indexes = (index for index, each in enumerate(stored_hashes) if hashes.get(index) == each)
        for index in range(max(linked_indexes, default=0)):
            hashes.setdefault(index, stored_hashes[index])

    def _find_month_end(self, model_version: int) -> _MonthEnd | None:
        if month_end := self._month_ends.get(model_version):
            return month_end
        stored = self.cache_files.read_value(MONTH_END_FILE.format(model_version), _StoredMonthEnd)
        if stored is None or stored.record_hash != compute_sha256(self.get_record(model_version)):
            return None
        month_end = _MonthEnd(stored.totals.to_boundary(), stored.pay_rules)
        self._month_ends = self._month_ends | {model_version: month_end}
        return month_end

    def _is_loss_tolerated(self, model_version: int) -> bool:
        record = decode_record_header(self.get_record(model_version))
        return is_loss_tolerated(record, self.core.committed_version, self._restored_version)

    def _verify_snapshot(self, segment_index: int, snapshot: Prefix | None) -> Prefix:
        if snapshot is None or snapshot.head.hash != self.find_last_hash(segment_index):
            raise self._report_damage(segment_index, "snapshot")
        return snapshot

    def _replay_state(self, model_version: int) -> LedgerState:
        state = self.read_snapshot(model_version // STEPS_PER_SEGMENT)
        while state.model_version < model_version:
            state = advance_state(state, self.get_record(state.model_version + 1))
        return state

    def _replay_totals(self, model_version: int) -> Boundary:
        segment_index = model_version // STEPS_PER_SEGMENT
        snapshot = self._verify_snapshot(segment_index, self.store.read_snapshot_totals(segment_index))
        totals = snapshot.totals
        for version in range(snapshot.head.model_version + 1, model_version + 1):
            totals = advance_totals(totals, *self.decode_step(version))
        return totals

    def _report_damage(self, segment_index: int, file_name: str) -> UnavailableError:
        queue = self.repairs.damaged_snapshots if file_name == "snapshot" else self.repairs.damaged_segments
        queue.add(segment_index)
        return UnavailableError(
            f"the {file_name} file of segment_index={segment_index} is missing or damaged"
        )
