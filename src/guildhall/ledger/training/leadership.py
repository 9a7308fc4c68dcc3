"""The orchestrator's transactions: election, heartbeat, begin and commit. The epoch fences all of them."""

import secrets
import zlib
from collections.abc import Collection, Mapping

import msgspec
import numpy as np
from msgspec import Struct

from guildhall.accounting.control.events import Event
from guildhall.accounting.records import Head
from guildhall.errors import ConflictError, FencedError, UnavailableError
from guildhall.formats.heads import encode_stored_head
from guildhall.ledger.control import control_log
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.configuration import (
    CONFIGURATION_READ,
    create_incarnation_conditions,
    create_version_condition,
    track_configuration,
)
from guildhall.ledger.keyspace.transactions import (
    Condition,
    Delete,
    Get,
    Put,
    TransactionResult,
    TransactionStore,
    ValueCondition,
)
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.schemas import WarmUp


class EarlierReleaseError(UnavailableError):
    """The head cannot be upgraded until a majority of the replicas runs this release."""


class LeaderStatus(Struct, frozen=True):
    """What the leader publishes with each heartbeat."""

    live_workers: tuple[str, ...] = ()
    agent_count: int = 0
    # Unlike agent_count, this omits a node without data, and one that stopped answering.
    ready_member_count: int = 0
    pause_reason: str | None = None
    warm_up: WarmUp | None = None
    small_group_count: int = 0
    stopped_member_count: int = 0
    stopped_tasks: tuple[str, ...] = ()
    # See SlowPeerDetector. These workers are not in live_workers.
    slow_workers: tuple[str, ...] = ()
    delay_seconds: float = 0.0
    # The live workers that do not train yet, although others do.
    warming_workers: tuple[str, ...] = ()
    # See CongestionDetector.
    is_recovering: bool = False
    # See encode_node_indexes. None if the leader runs an earlier release.
    connected_nodes: bytes | None = None

    def is_worker_ready(self, name: str) -> bool:
        return name in self.live_workers and name not in self.warming_workers


def encode_node_indexes(indexes: Collection[int]) -> bytes:
    """Return a compressed bitmap, because every heartbeat and every view carries it."""
    return zlib.compress(np.packbits(np.bincount(np.fromiter(indexes, np.int64))).tobytes())


def decode_node_indexes(data: bytes) -> set[int]:
    return set(np.flatnonzero(np.unpackbits(np.frombuffer(zlib.decompress(data), np.uint8))).tolist())


class Leader(Struct, frozen=True):
    """An observation of the leader. Two are equal only if no heartbeat or election lies between them."""

    epoch: int
    # None before the first election, and after the leader has resigned.
    name: str | None = None
    heartbeat_revision: int = 0
    status: LeaderStatus = LeaderStatus()


class _Heartbeat(Struct, frozen=True):
    """The value of LEADER, after a counter that orders the heartbeats of one epoch."""

    name: str
    status: LeaderStatus = LeaderStatus()
    election_id: str = ""


def decode_leader(result: TransactionResult) -> Leader:
    """Decode the keys EPOCH and LEADER."""
    epoch = keys.decode_number(result, keys.EPOCH)
    if (heartbeat := _decode_heartbeat(result)) is None:
        return Leader(epoch)
    return Leader(epoch, heartbeat.name, result.values[keys.LEADER].mod_revision, heartbeat.status)


class Leadership:
    """Every method raises UnavailableError for an unknown outcome and may then be called again.

    Without replicas, it cannot lead a ledger whose head has an earlier format. With them, it keeps their
    tracker current, and each commit names the configuration under which they have stored its steps.
    """

    def __init__(self, store: TransactionStore, name: str, replicas: ReplicaClient | None = None) -> None:
        self._replicas = replicas
        self._store = store
        self._name = name
        self._heartbeat_count = 0

    async def read_leader(self) -> Leader:
        result = await self._store.run_transaction(
            [], [Get(keys.EPOCH), Get(keys.LEADER), CONFIGURATION_READ]
        )
        self._track_configuration(result)
        return decode_leader(result)

    async def acquire_epoch(self, observed: Leader) -> tuple[int, Head]:
        """Start the epoch after observed.epoch and abort all steps in flight. Return the epoch and its head.

        Raises FencedError if another call, including an earlier one with an unknown outcome, started it.
        """
        epoch = observed.epoch + 1
        heartbeat = _Heartbeat(self._name, election_id=secrets.token_hex(8))
        reads = [Get(keys.EPOCH), Get(keys.LEADER), Get(keys.HEAD)]
        result = await self._store.run_transaction([], reads)
        while _decode_heartbeat(result) != heartbeat:
            _verify_epoch(result, observed.epoch)
            head = keys.get_head(result)
            writes = [
                Put(keys.EPOCH, keys.encode_number(epoch)),
                Put(keys.LEADER, keys.encode_number(0) + keys.encode_value(heartbeat)),
                Put(keys.NEXT_STEP, keys.encode_number(head.model_version)),
            ]
            stored_head = result.values[keys.HEAD].value
            if stored_head != encode_stored_head(head):
                await self._check_replica_release()
                # Upgrades the format, since commit_steps compares encodings.
                writes.append(Put(keys.HEAD, encode_stored_head(head)))
            conditions = [_create_fence(observed.epoch), ValueCondition(keys.HEAD, stored_head)]
            result = await self._store.run_transaction(conditions, [*writes, *reads], reads)
        return epoch, keys.get_head(result)

    async def send_heartbeat(self, epoch: int, status: LeaderStatus) -> None:
        """Publish status. Raises FencedError if epoch is over."""
        self._heartbeat_count += 1
        counter = keys.encode_number(self._heartbeat_count)
        result = await self._store.run_transaction(
            [_create_fence(epoch), ValueCondition(keys.LEADER, counter, "LESS")],
            [
                Put(keys.LEADER, counter + keys.encode_value(_Heartbeat(self._name, status))),
                CONFIGURATION_READ,
            ],
            [Get(keys.EPOCH)],
        )
        self._track_configuration(result)
        if not result.succeeded:
            _verify_epoch(result, epoch)

    async def resign(self) -> None:
        """If this process leads, let a standby take over without waiting for a timeout."""
        if (leader := await self.read_leader()).name == self._name:
            await self._store.run_transaction([_create_fence(leader.epoch)], [Delete(keys.LEADER)])

    async def begin_step(
        self, epoch: int, step: int, after_sequence: int, *, locks_log: bool = False
    ) -> tuple[int, tuple[Event, ...]]:
        """Mark step as begun. Return the pin: a revision, and all events after after_sequence up to it.

        A repeated begin writes nothing and pins its own, later snapshot, so a pin is never backdated.
        With locks_log, later appends wait until a commit adds events, epoch is over, or its heartbeats stop.
        Raises FencedError if epoch is over.
        """
        next_step = keys.encode_number(step + 1)
        lock_writes = [Put(keys.LOG_LOCK, keys.encode_number(epoch))] if locks_log else []
        reads = [Get(keys.EPOCH), Get(keys.ROLLBACK), control_log.create_event_read(after_sequence)]
        result = await self._store.run_transaction(
            [_create_fence(epoch), ValueCondition(keys.NEXT_STEP, next_step, "LESS")],
            [Put(keys.NEXT_STEP, next_step), *lock_writes, *reads],
            reads,
        )
        _verify_epoch(result, epoch)
        if reason := keys.get_rollback_reason(result):
            raise UnavailableError(reason)
        return result.revision, control_log.decode_events(result)

    async def read_events(self, after_sequence: int) -> tuple[Event, ...]:
        """Return the events after after_sequence without pinning them.

        Raises FencedError if some were trimmed, which only the commit of a later leader can cause.
        """
        result = await self._store.run_transaction([], [control_log.create_event_read(after_sequence)])
        events = control_log.decode_events(result)
        if events and events[0].sequence != after_sequence + 1:
            raise FencedError(f"a later leader trimmed the events after after_sequence={after_sequence}")
        return events

    async def commit_steps(
        self,
        epoch: int,
        previous_head: Head,
        head: Head,
        incarnations: Mapping[str, int],
        added_event_count: int = 0,
    ) -> None:
        """Advance the head: the only commit point. incarnations names the replicas that stored the steps.

        After UnavailableError, call again with the same heads: the stored hash shows whether it committed.
        Raises FencedError if epoch is over, and ConflictError if the head is not previous_head. It is also
        raised if a replica has restarted or the configuration has changed, and the payloads must then be
        stored again.

        The last added_event_count events of the steps are not in etcd; this transaction acknowledges them.
        Readers find them in the records, like trimmed events. Raises ConflictError if the log has grown.
        """
        conditions: list[Condition] = [
            _create_fence(epoch),
            ValueCondition(keys.HEAD, encode_stored_head(previous_head)),
        ]
        if self._replicas:
            configuration = self._replicas.tracker.configuration
            if not configuration.has_majority(incarnations):
                raise ConflictError(
                    f"replicas={list(incarnations)} are no majority in version={configuration.version} of "
                    "the configuration"
                )
            conditions.append(create_version_condition(configuration.version))
        conditions += create_incarnation_conditions(incarnations)
        writes: list[Put | Delete] = [Put(keys.HEAD, encode_stored_head(head))]
        last_sequence = head.control_sequence - added_event_count
        if added_event_count:
            conditions.append(ValueCondition(keys.SEQUENCE, keys.encode_number(last_sequence)))
            writes += Put(keys.SEQUENCE, keys.encode_number(head.control_sequence)), Delete(keys.LOG_LOCK)
        result = await self._store.run_transaction(
            conditions,
            [*writes, control_log.create_event_trim(head.control_sequence)],
            [Get(keys.EPOCH), Get(keys.HEAD), Get(keys.SEQUENCE), CONFIGURATION_READ],
        )
        self._track_configuration(result)
        if result.succeeded or (current_head := keys.get_head(result)) == head:
            return
        _verify_epoch(result, epoch)
        if current_head != previous_head:
            raise ConflictError(f"previous_head={previous_head} is not the current head={current_head}")
        if added_event_count and keys.decode_number(result, keys.SEQUENCE) != last_sequence:
            raise ConflictError(f"another change was acknowledged after sequence={last_sequence}")
        raise ConflictError(
            f"a replica restarted after acknowledging with incarnations={dict(incarnations)}, or the "
            "configuration changed"
        )

    def _track_configuration(self, result: TransactionResult) -> None:
        if self._replicas:
            track_configuration(self._replicas.tracker, result)

    async def _check_replica_release(self) -> None:
        """An earlier release cannot read an upgraded head, and its replicas do not answer this one."""
        statuses = await self._replicas.get_statuses() if self._replicas else {}
        silent_names = [name for name, status in statuses.items() if status is None]
        if 2 * len(silent_names) >= len(statuses):
            raise EarlierReleaseError(
                f"the ledger has the format of an earlier release, and replicas={silent_names} do not answer "
                "as this release; install one release on all hosts"
            )


def _create_fence(epoch: int) -> ValueCondition:
    return ValueCondition(keys.EPOCH, keys.encode_number(epoch))


def _verify_epoch(result: TransactionResult, epoch: int) -> None:
    if (current_epoch := keys.decode_number(result, keys.EPOCH)) != epoch:
        raise FencedError(f"epoch={epoch} was superseded by epoch={current_epoch}")


def _decode_heartbeat(result: TransactionResult) -> _Heartbeat | None:
    if keys.LEADER not in result.values:
        return None
    return msgspec.json.decode(result.values[keys.LEADER].value[keys.NUMBER_WIDTH :], type=_Heartbeat)
