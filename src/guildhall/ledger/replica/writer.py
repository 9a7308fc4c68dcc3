"""Runs the core's writes on one thread, and copies from peers what they depend on."""

import asyncio
import logging
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar, TypeVarTuple

from guildhall.accounting.records import Head, StepRecord, decode_record_header
from guildhall.errors import ExpiredError, NotFoundError, UnavailableError
from guildhall.ledger.replica.core import BehindHeadError, MissingWeightsError
from guildhall.ledger.replica.history import History
from guildhall.ledger.replica.payloads import verify_blob
from guildhall.ledger.replica.record_copies import fetch_verified_records
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.replication.replica_messages import StorePayloads
from guildhall.ledger.store.layout import STEPS_PER_SEGMENT, BlobKind, get_segment_index
from guildhall.ledger.store.salvage import assemble_chain

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

# After this time without a write of steps, the replica copies missing records by itself.
MAX_STORE_INTERVAL_SECONDS = 1.0
# A write's transfer and commit take about twice as long as store_payloads, and the next write waits for all.
MAX_UTILIZATION = 1 / 3
# The weight of the latest write.
UTILIZATION_SMOOTHING = 0.3

logger = logging.getLogger(__name__)


class Writer:
    def __init__(self, history: History, peers: ReplicaClient) -> None:
        # Set once the stored committed state is known to be on the chain of a head from etcd.
        self.is_history_verified = asyncio.Event()
        self._history = history
        self._core = history.core
        self._peers = peers
        self._executor = ThreadPoolExecutor(1, "replica-writer")
        # Keeps requests in arrival order while one of them waits for a peer.
        self._store_lock = asyncio.Lock()
        self._catch_up_lock = asyncio.Lock()
        # When the last call of store_payloads ended, or None unless it succeeded.
        self._store_time: float | None = None
        # The recent share of the time in store_payloads.
        self._utilization = 0.0

    @property
    def is_receiving_steps(self) -> bool:
        """Whether writes arrive and succeed. Each one brings the records that were skipped before it."""
        return self._store_time is not None and (
            self._store_lock.locked() or time.monotonic() - self._store_time < MAX_STORE_INTERVAL_SECONDS
        )

    @property
    def is_overloaded(self) -> bool:
        """Whether other work of this process would lower the step rate, if a majority needs this replica."""
        return self.is_receiving_steps and self._utilization > MAX_UTILIZATION

    def close(self) -> None:
        self._executor.shutdown(cancel_futures=True)

    async def recover_from_storage(self) -> None:
        await self._run_on_thread(self._core.recover_from_storage)
        self._queue_unverified_versions(0)

    async def store_payloads(self, request: StorePayloads) -> int:
        async with self._store_lock:
            start_time, store_time = time.monotonic(), None
            try:
                await self.catch_up(request.head, request.skipped_records)
                incarnation = await self._store_with_parent_weights(request)
                store_time = time.monotonic()
                if self._store_time is not None:
                    utilization = (store_time - start_time) / (store_time - self._store_time)
                    self._utilization += UTILIZATION_SMOOTHING * (utilization - self._utilization)
            finally:
                self._store_time = store_time
            return incarnation

    async def verify_history(self, head: Head) -> None:
        """Raise UnavailableError unless head continues the stored history. Writes nothing.

        Until is_history_verified is set, head must have been read from etcd after recover_from_storage.
        """
        async with self._catch_up_lock:
            if not await self._has_head(head) and not self.is_history_verified.is_set():
                await self._verify_common_prefix(head)

    async def catch_up(self, head: Head, candidates: Sequence[bytes] = ()) -> None:
        """Copy the records that the core needs to continue from head; queue the rest for repair.

        Includes the check of verify_history, before any write. If candidates has all of those records, no
        peer is asked.
        """
        async with self._catch_up_lock:
            if await self._has_head(head):
                return
            with self._history.repairs.track_repair(self._core.committed_version + 1):
                await self._copy_missing_steps(head, candidates)

    async def copy_blob(self, head: Head, record: StepRecord, kind: BlobKind) -> None:
        """Fetch the blob from a peer, unless an intact copy is stored."""
        if await asyncio.to_thread(self._history.store.read_blob, record, kind):
            return
        data = await self._peers.get_blob(head, record.model_version, kind)
        await asyncio.to_thread(verify_blob, record, kind, data)
        await asyncio.to_thread(self._history.store.write_blob, record, kind, data)

    async def write_due_snapshots(self) -> None:
        if self._core.is_snapshot_due:
            await self._run_on_thread(self._core.write_due_snapshots)

    async def repair_open_segments(self) -> None:
        await self._run_on_thread(self._core.synchronize_open_segments)
        # The check reads megabytes, which would delay a store on the writer's thread.
        if await asyncio.to_thread(self._history.store.has_damaged_open_segment):
            await self._run_on_thread(self._history.store.repair_open_segments)

    async def _has_head(self, head: Head) -> bool:
        if not self.is_history_verified.is_set() and self._core.committed_version > head.model_version:
            raise self._create_history_error(head)
        if not ((state := self._history.get_committed_state()) and state.head == head):
            try:
                # On the thread, so that a write in progress, which may supply head, finishes first.
                await self._run_on_thread(self._core.mark_committed, head)
            except BehindHeadError:
                return False
        self.is_history_verified.set()
        return True

    async def _verify_common_prefix(self, head: Head) -> None:
        """Refuse to extend a history that head does not continue, such as one that a restore abandoned."""
        state = self._history.get_committed_state()
        if state and not await self._peers.contains_head(head, state.head):
            raise self._create_history_error(head)
        self.is_history_verified.set()

    def _create_history_error(self, head: Head) -> UnavailableError:
        return UnavailableError(
            f"the stored model_version={self._core.committed_version} belongs to another history than the "
            f"ledger's model_version={head.model_version}; "
            "stop the replica and run `guildhall ledger replace`"
        )

    async def _copy_missing_steps(self, head: Head, candidates: Sequence[bytes]) -> None:
        state = self._history.get_committed_state()
        snapshot_version = head.model_version - head.model_version % STEPS_PER_SEGMENT
        if state and state.model_version >= head.model_version:
            if await self._has_head(head):
                return
            raise self._create_history_error(head)
        if state and snapshot_version - state.model_version <= STEPS_PER_SEGMENT:
            parent_hash, records = await self._fetch_suffix(head, state.model_version, candidates)
            if parent_hash != state.head.hash:
                raise self._create_history_error(head)
        else:
            await self._verify_common_prefix(head)
            parent_hash, records = await self._fetch_suffix(head, snapshot_version, candidates)
            await self._skip_to_snapshot(head, snapshot_version, parent_hash)
        if records:
            try:
                await self._run_on_thread(self._core.import_records, records)
            finally:
                self._history.repairs.add_versions(head.model_version + 1 - len(records), head.model_version)
        # Only now, because repair_open_segments would discard the intact records after a damaged one.
        self.is_history_verified.set()

    async def _fetch_suffix(
        self, head: Head, parent_version: int, candidates: Sequence[bytes]
    ) -> tuple[str, list[bytes]]:
        """Return the hash of parent_version on the chain of head, and the records from there to head."""
        if not (versions := range(parent_version + 1, head.model_version + 1)):
            return head.hash, []
        states = map(self._core.get_state, range(versions[0], self._core.last_stored_version + 1))
        candidates = [*candidates, *(state.encoded_record for state in states if state)]
        records = assemble_chain(candidates, head.hash, len(versions)) or await fetch_verified_records(
            self._history.store, self._peers, head, versions, head.hash
        )
        return decode_record_header(records[0]).parent_hash, records

    async def _skip_to_snapshot(self, head: Head, snapshot_version: int, snapshot_hash: str) -> None:
        first_version = self._core.snapshot_version + 1
        logger.info("skipping from model_version=%d to %d", self._core.committed_version, snapshot_version)
        state = await self._peers.get_state(head, snapshot_version)
        if state.head.hash != snapshot_hash:
            raise UnavailableError(
                f"a peer's snapshot of model_version={snapshot_version} has hash={state.head.hash}; "
                f"expected {snapshot_hash}"
            )
        await self._run_on_thread(self._core.install_snapshot, state)
        self._queue_unverified_versions(first_version)

    def _queue_unverified_versions(self, first_version: int) -> None:
        """Schedule a check of all files from first_version on. Existing records may be of aborted steps."""
        repairs, core = self._history.repairs, self._core
        repairs.add_versions(first_version, core.last_stored_version)
        last_index = core.snapshot_version // STEPS_PER_SEGMENT
        repairs.damaged_segments.update(range(get_segment_index(first_version), last_index + 1))

    async def _store_with_parent_weights(self, request: StorePayloads) -> int:
        try:
            return await self._store_once(request)
        except MissingWeightsError as missing:
            try:
                await self.copy_blob(request.head, missing.record, "weights")
            except (ExpiredError, NotFoundError) as error:
                raise UnavailableError(f"{missing}: {error}") from error
        return await self._store_once(request)

    async def _store_once(self, request: StorePayloads) -> int:
        return await self._run_on_thread(
            self._core.store_payloads, request.epoch, request.head, request.payloads
        )

    async def _run_on_thread(self, function: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._executor, function, *arguments)
