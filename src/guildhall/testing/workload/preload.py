"""Writes a long valid history into the data directories of a cluster that has never started.

The steps have realistic entries but leave the model unchanged: the fingerprints of each step cancel in
pairs. Only the weights that recovery needs are stored; the history's own retention policy explains the rest.
"""

import random
import shutil
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from guildhall.accounting.control.events import (
    Change,
    Event,
    LedgerRestored,
    MemberReinstated,
    ProfileConfirmed,
    RetentionChanged,
    TokenReinstated,
    TreasuryReconciled,
)
from guildhall.accounting.control.quotas import allocate_batch
from guildhall.accounting.control.state import ControlState
from guildhall.accounting.entries import (
    FINGERPRINT_SIZE,
    Entries,
    Reason,
    Status,
    create_entries,
    decode_entries,
    encode_entries,
)
from guildhall.accounting.manifest import RetentionPolicy
from guildhall.accounting.pay.discounts import compute_discounts, compute_size_discounts
from guildhall.accounting.profiles import DenyAll
from guildhall.accounting.records import (
    CHECKPOINT_INTERVAL,
    Head,
    compute_sha256,
    decode_record,
    encode_record,
)
from guildhall.accounting.steps.validation_draw import DrawnRows, create_draw
from guildhall.client.signing import sign_confirmation
from guildhall.data.batch import decode_batch
from guildhall.errors import ConflictError, InvalidInputError
from guildhall.formats.weights import Checkpoint, decode_checkpoint, encode_checkpoint
from guildhall.learning.importance import create_levels, draw_rows
from guildhall.learning.planner import advance_cursors
from guildhall.learning.update import get_learning_rate
from guildhall.ledger.control.control_log import add_initial_changes
from guildhall.ledger.etcd.supervisor.bootstrap import write_bootstrap
from guildhall.ledger.keyspace import keys
from guildhall.ledger.store.layout import STEPS_PER_SEGMENT, get_segment_index
from guildhall.ledger.store.member_index import MemberIndex, TransposedSegment
from guildhall.ledger.store.retention import get_checkpoint_version
from guildhall.ledger.store.state import LedgerState, advance_state
from guildhall.ledger.store.step_store import StepStore
from guildhall.schemas import SigningContext

PRELOAD_EPOCH = 1
MIN_STEP_COUNT = 2
SCORE_RANGE = (-200_000, 1_000_000)


def preload_history(
    data_directories: Sequence[Path], step_count: int, seed: int = 0, key_directories: Sequence[Path] = ()
) -> Head:
    """Append step_count steps to the genesis in each of data_directories, and return the new head."""
    if step_count < MIN_STEP_COUNT:
        raise InvalidInputError(f"step_count={step_count} is less than {MIN_STEP_COUNT}")
    source, *others = [StepStore(directory) for directory in data_directories]
    generator = _HistoryGenerator(source, step_count, seed)
    state = generator.write_history()
    for store in others:
        shutil.copytree(source.directory, store.directory, dirs_exist_ok=True)
    key_values = keys.create_initial_keys(state.head, state.control.manifest.first_month)
    # As after a restore, a new generation lets etcd's revisions start below the recorded ones.
    key_values = keys.create_restored_keys(key_values | {keys.EPOCH: keys.encode_number(PRELOAD_EPOCH)})
    changes = _generate_restore_changes(state.control, state.head.model_version, key_directories)
    key_values = add_initial_changes(key_values, list(changes))
    for directory in data_directories:
        write_bootstrap(directory, key_values)
    return state.head


def _generate_restore_changes(
    control: ControlState, step: int, key_directories: Sequence[Path]
) -> Iterator[Change]:
    """Yield the restore that a new generation requires, and the changes that end all its suspensions."""
    yield LedgerRestored()
    yield from (TokenReinstated(sha256) for sha256 in control.tokens)
    for member in control.list_enrolled_members():
        yield MemberReinstated(member.member_id)
        terms = replace(control.get_profile_terms(member), restore_step=step)
        context = SigningContext(terms=terms, probes={}, signed_profile=member.signed_profile)
        yield ProfileConfirmed(member.member_id, terms.version, sign_confirmation(key_directories, context))
    yield TreasuryReconciled()


def _create_drawn_rows(store: StepStore, control: ControlState) -> DrawnRows | None:
    """All steps repeat one draw, which gives their records the real size."""
    draw = create_draw(control, random.Random(0))
    asset = store.read_asset(control.validation_set)
    if not (draw and asset):
        return None
    pool = decode_batch(asset)
    return draw_rows(pool, create_levels(len(pool)), draw) if len(pool) > draw.sample_count else None


class _HistoryGenerator:
    def __init__(self, store: StepStore, step_count: int, seed: int) -> None:
        genesis = store.read_snapshot(0)
        weights = store.read_blob(genesis.record, "weights") if genesis else None
        checkpoint = store.read_blob(genesis.record, "checkpoint") if genesis else None
        if not (genesis and weights and checkpoint) or store.read_segment(1):
            raise ConflictError(f"{store.directory} must hold a genesis and no steps")
        self._store = store
        self._index = MemberIndex(store.directory)
        self._step_count = step_count
        self._seed = seed
        self._draw_generator = random.Random(seed)
        self._drawn_rows = _create_drawn_rows(store, genesis.control)
        self._genesis = genesis
        self._weights = weights
        self._checkpoint = decode_checkpoint(checkpoint)
        self._template = _create_entry_template(genesis.control)
        self._batch_size = sum(allocate_batch(genesis.control).quotas.values())
        # The temporary policy is last in force at the parent of the last step.
        self._first_stored_version = get_checkpoint_version(step_count - 1)

    def write_history(self) -> LedgerState:
        state, records = self._genesis, []
        for encoded_entries in self._generate_entries():
            state = self._append_step(state, encoded_entries)
            records.append(state.encoded_record)
            if len(records) == STEPS_PER_SEGMENT or state.model_version == self._step_count:
                self._store.replace_segment(get_segment_index(state.model_version), records)
            if len(records) == STEPS_PER_SEGMENT:
                self._store.write_snapshot(state)
                self._write_index(state, records)
                records = []
        return state

    def _write_index(self, state: LedgerState, records: Sequence[bytes]) -> None:
        """Otherwise every replica would build the indexes during the timed interval."""
        steps = ((record, decode_entries(record.entries)) for record in map(decode_record, records))
        members = state.control.members.values()
        segment = TransposedSegment(steps, len(members))
        blocks = (segment.create_block(member.index, member.member_id) for member in members)
        self._index.write_segment(get_segment_index(state.model_version), state.head.hash, segment, blocks)

    def _generate_entries(self) -> Iterator[bytes]:
        # Compression dominates, and it releases the interpreter lock.
        with ThreadPoolExecutor(4) as executor:
            for start_step in range(0, self._step_count, STEPS_PER_SEGMENT):
                steps = range(start_step, min(start_step + STEPS_PER_SEGMENT, self._step_count))
                yield from list(executor.map(encode_entries, list(map(self._create_entries, steps))))

    def _create_entries(self, step: int) -> Entries:
        generator = np.random.default_rng([self._seed, step])
        entries = self._template.copy()
        entries["sample_start"] = step * entries["sample_count"].astype(np.int64)
        applied = np.flatnonzero(entries["status"] == Status.APPLIED)
        entries["score"][applied] = generator.integers(*SCORE_RANGE, len(applied))
        half = generator.standard_normal((len(applied) // 2, FINGERPRINT_SIZE), np.float32)
        entries["fingerprint"][applied[: 2 * len(half)]] = np.concatenate([half, -half])
        return entries

    def _append_step(self, parent: LedgerState, encoded_entries: bytes) -> LedgerState:
        step, version = parent.model_version, parent.model_version + 1
        is_stored = version >= self._first_stored_version
        has_checkpoint = version % CHECKPOINT_INTERVAL == 0
        events = self._create_events(parent)
        record = replace(
            self._genesis.record,
            step=step,
            parent_hash=parent.head.hash,
            epoch=PRELOAD_EPOCH,
            begin_revision=version,
            control_sequence=parent.control.sequence + len(events),
            events=events,
            timestamp=time.time(),
            batch_size=self._batch_size,
            learning_rate=get_learning_rate(parent.control.policy, step),
            checkpoint_sha256=self._genesis.record.checkpoint_sha256 if has_checkpoint else None,
            validation_draw=create_draw(parent.control, self._draw_generator),
            drawn_rows=self._drawn_rows,
            workers=("preload",),
            entries=encoded_entries,
        )
        if is_stored and has_checkpoint:
            cursors = advance_cursors(self._checkpoint.cursors, self._create_entries(step))
            checkpoint = encode_checkpoint(Checkpoint(self._checkpoint.second_moment, cursors))
            record = replace(record, checkpoint_sha256=compute_sha256(checkpoint))
            self._store.write_blob(record, "checkpoint", checkpoint)
        if is_stored:
            self._store.write_blob(record, "weights", self._weights)
        return advance_state(parent, encode_record(record))

    def _create_events(self, parent: LedgerState) -> tuple[Event, ...]:
        """The first step sets a policy that keeps only the latest version; the last step reverts it."""
        step = parent.model_version
        if 0 < step < self._step_count - 1:
            return ()
        policy = self._genesis.control.retention if step else RetentionPolicy(keep_latest=1)
        return (Event(parent.control.sequence + 1, RetentionChanged(policy), step, revision=step + 1),)


def _create_entry_template(control: ControlState) -> Entries:
    """Apply every member that has data and no deny_all rule, through its largest node."""
    members = control.list_enrolled_members()
    allocation = allocate_batch(control)
    entries = create_entries(len(members))
    # Without an update_norm, these entries leave the standings empty.
    entries["discount"] = compute_discounts(control.pay_rules, allocation, np.zeros(0, np.int64))
    for row, member in zip(entries, members, strict=True):
        row["member_index"], row["profile_version"] = member.index, member.profile.version
        if DenyAll() in member.profile.rules:
            row["status"], row["reason"] = Status.VETOED, Reason.DENY_ALL
            row["awaits_first_visit"] = 1
            row["rule_index"] = member.profile.rules.index(DenyAll())
        elif quota := allocation.quotas[member.member_id]:
            row["status"], row["sample_count"] = Status.APPLIED, quota
            row["node_index"] = max(member.nodes.values(), key=lambda node: node.sample_count).index
        else:
            row["reason"], row["awaits_first_visit"] = Reason.NO_DATA, 1
    entries["size_discount"] = compute_size_discounts(allocation, entries)
    return entries
