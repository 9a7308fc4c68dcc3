"""The tail of the control log in etcd: one key per event, appended by compare-and-swap."""

import asyncio
import secrets
from collections.abc import Mapping, Sequence

import msgspec

from guildhall.accounting.control.events import Change, Event, LedgerRestored, TokenRevoked
from guildhall.errors import UnavailableError
from guildhall.formats.events import decode_stored_event, encode_stored_event
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import (
    Delete,
    Get,
    Put,
    RevisionCondition,
    TransactionResult,
    TransactionStore,
    ValueCondition,
)
from guildhall.ledger.keyspace.write_guard import WriteGuard
from guildhall.ledger.months.lost_months import encode_lost_months

# Events that stay in etcd after a committed step embeds them, for readers and writers that lag.
RETAINED_EVENT_COUNT = 256
# With MAX_CHANGE_BYTES, this keeps an append within etcd's limits on operations and bytes.
# A change has up to two writes and two conditions.
MAX_APPEND_SIZE = 60
# Added to effective_step on successive attempts, in case steps begin faster than an append completes.
_EFFECTIVE_STEP_SLACK = (0, 1, 2, 4, 8, 16, 32, 64, 128, 256)
_MAX_UNKNOWN_OUTCOMES = 2
LOCK_POLL_SECONDS = 0.05
# A writer removes keys.LOG_LOCK after this many polls without a heartbeat of its holder.
MAX_SILENT_POLL_COUNT = 30


class _StoredEvent(msgspec.Struct, frozen=True, array_like=True):
    # Distinguishes a writer's own event from an equal one that another writer appended.
    append_id: str
    change: Change
    effective_step: int


def create_event_read(after_sequence: int) -> Get:
    return keys.create_prefix_read(keys.EVENTS, keys.get_event_key(after_sequence + 1))


def create_event_trim(embedded_sequence: int) -> Delete:
    return Delete(keys.EVENTS, keys.get_event_key(_get_first_retained_sequence(embedded_sequence)))


def _get_first_retained_sequence(embedded_sequence: int) -> int:
    return max(1, embedded_sequence - RETAINED_EVENT_COUNT + 1)


def decode_events(result: TransactionResult) -> tuple[Event, ...]:
    """Return the events that result contains, in order, with the revisions that acknowledged them."""
    events = []
    for key in sorted(key for key in result.values if key.startswith(keys.EVENTS)):
        stored = decode_stored_event(result.values[key].value, _StoredEvent)
        sequence = int(key.removeprefix(keys.EVENTS))
        events.append(Event(sequence, stored.change, stored.effective_step, result.values[key].mod_revision))
    return tuple(events)


def add_initial_changes(key_values: Mapping[str, bytes], changes: Sequence[Change]) -> dict[str, bytes]:
    """Return the keys of a new etcd cluster with changes appended, which its first step will pin.

    The result is deterministic, because all replicas must start with the same keys. HEAD stays last.
    """
    extended = dict(key_values)
    encoded_head = extended.pop(keys.HEAD)
    effective_step = keys.decode_head(encoded_head).model_version
    for sequence, change in enumerate(changes, int(key_values[keys.SEQUENCE]) + 1):
        stored = _StoredEvent("initial", change, effective_step)
        extended[keys.get_event_key(sequence)] = encode_stored_event(stored)
        extended[keys.SEQUENCE] = keys.encode_number(sequence)
    if LedgerRestored() in changes:
        extended[keys.LOST_MONTHS] = encode_lost_months(key_values)
    return extended | {keys.HEAD: encoded_head}


async def append_events(
    store: TransactionStore,
    after_sequence: int,
    next_step: int,
    changes: Sequence[Change],
    min_slack: int,
    guard: WriteGuard,
) -> tuple[tuple[Event, ...] | None, TransactionResult]:
    """Append changes directly after after_sequence, effective at least min_slack steps after next_step.

    Returns their events, or None if another writer was first or guard failed. Also returns the view read
    after after_sequence, which in the second case includes the reads of guard.

    An attempt that failed because a step began can still succeed later, when a new epoch lowers NEXT_STEP.
    All attempts therefore compete for the same sequence under one append_id, and the outcome is known
    only when that sequence is taken. Raises UnavailableError if it remains unknown.

    Waits while a model change holds keys.LOG_LOCK.
    """
    append_id = secrets.token_hex(8)
    first_key = keys.get_event_key(after_sequence + 1)
    unknown_count = 0
    for slack in _EFFECTIVE_STEP_SLACK:
        stored_events = [_StoredEvent(append_id, change, next_step + min_slack + slack) for change in changes]
        try:
            result = await _run_append(store, after_sequence, stored_events, guard)
        except UnavailableError:
            unknown_count += 1
            if unknown_count == _MAX_UNKNOWN_OUTCOMES:
                raise
            continue
        if first := result.values.get(first_key):
            is_own_append = decode_stored_event(first.value, _StoredEvent).append_id == append_id
            return (decode_events(result)[: len(changes)] if is_own_append else None), result
        if (sequence := keys.decode_number(result, keys.SEQUENCE)) != after_sequence:
            first_retained_sequence = _get_first_retained_sequence(keys.get_head(result).control_sequence)
            if first_retained_sequence <= after_sequence + 1 <= sequence:
                return None, result  # A model change took the sequence, and its events have no keys.
            break  # The deciding event was already trimmed.
        if guard.find_stale_read(result):
            return None, result
        next_step = keys.decode_number(await _wait_until_unlocked(store, result), keys.NEXT_STEP)
    raise UnavailableError(f"the outcome of the append at sequence={after_sequence + 1} is unknown")


async def _wait_until_unlocked(store: TransactionStore, result: TransactionResult) -> TransactionResult:
    """Return result, or a later read of keys.FRONTIER, that has no keys.LOG_LOCK.

    Removing the lock is always safe, because its holder's commit also compares keys.SEQUENCE.
    """
    read, silent_count = keys.create_prefix_read(keys.FRONTIER), 0
    while lock := result.values.get(keys.LOG_LOCK):
        if lock.value != result.values[keys.EPOCH].value or silent_count >= MAX_SILENT_POLL_COUNT:
            is_same_lock = RevisionCondition(keys.LOG_LOCK, lock.mod_revision)
            result = await store.run_transaction([is_same_lock], [Delete(keys.LOG_LOCK), read], [read])
            silent_count = 0
            continue
        await asyncio.sleep(LOCK_POLL_SECONDS)
        heartbeat = result.values.get(keys.LEADER)
        result = await store.run_transaction([], [read])
        silent_count = silent_count + 1 if result.values.get(keys.LEADER) == heartbeat else 0
    return result


async def _run_append(
    store: TransactionStore, after_sequence: int, stored_events: Sequence[_StoredEvent], guard: WriteGuard
) -> TransactionResult:
    last_sequence = after_sequence + len(stored_events)
    writes = [
        Put(keys.get_event_key(sequence), encode_stored_event(stored))
        for sequence, stored in enumerate(stored_events, after_sequence + 1)
    ]
    changes = (stored.change for stored in stored_events)
    revoked_sha256s = (change.token_sha256 for change in changes if isinstance(change, TokenRevoked))
    writes += (Put(key, b"") for key in sorted(set(map(keys.get_revocation_key, revoked_sha256s))))
    view_read = keys.create_view_read(after_sequence)
    return await store.run_transaction(
        [
            ValueCondition(keys.SEQUENCE, keys.encode_number(after_sequence)),
            ValueCondition(keys.NEXT_STEP, keys.encode_number(stored_events[0].effective_step + 1), "LESS"),
            RevisionCondition(keys.LOG_LOCK, 0),
            *guard.conditions,
        ],
        [*writes, *guard.writes, Put(keys.SEQUENCE, keys.encode_number(last_sequence)), view_read],
        [view_read, *guard.list_reads()],
    )
