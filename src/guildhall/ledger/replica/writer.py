"""Runs the core's writes on one thread, and copies from peers what they depend on."""

import asyncio
import logging
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar, TypeVarTuple

from guildhall.accounting.records import Head, StepRecord
from guildhall.errors import ExpiredError, NotFoundError, UnavailableError
from guildhall.ledger.replica.core import MAX_UNCOMMITTED_STEPS, BehindHeadError, MissingWeightsError
from guildhall.ledger.replica.history import History
from guildhall.ledger.replica.payloads import verify_blob
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.replication.replica_messages import StorePayloads
from guildhall.ledger.store.layout import STEPS_PER_SEGMENT, BlobKind, list_blob_kinds

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

logger = logging.getLogger(__name__)


class Writer:
    def __init__(self, history: History, peers: ReplicaClient) -> None:
        self._history = history
        self._core = history.core
        self._peers = peers
        self._executor = ThreadPoolExecutor(1, "replica-writer")
        # Keeps requests in arrival order while one of them waits for a peer.
        self._store_lock = asyncio.Lock()
        self._catch_up_lock = asyncio.Lock()

    def close(self) -> None:
        self._executor.shutdown(cancel_futures=True)

    async def recover_from_storage(self) -> None:
        await self._run_on_thread(self._core.recover_from_storage)
        self._history.repairs.add_versions(0, self._core.committed_version)

    async def store_payloads(self, request: StorePayloads) -> int:
        async with self._store_lock:
            await self.catch_up(request.head)
            try:
                return await self._store_once(request)
            except MissingWeightsError as missing:
                try:
                    await self.copy_blob(request.head, missing.record, "weights")
                except (ExpiredError, NotFoundError) as error:
                    raise UnavailableError(f"{missing}: {error}") from error
            return await self._store_once(request)

    async def catch_up(self, head: Head) -> None:
        """Copy the records that the core needs to continue from head; queue the rest for repair."""
        async with self._catch_up_lock:
            if not await self._has_head(head):
                await self._verify_common_prefix(head)
                while not await self._has_head(head):
                    await self._copy_next_steps(head)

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
        if (state := self._history.get_committed_state()) and state.head == head:
            return True
        try:
            # On the thread, so that a write in progress, which may supply head, finishes first.
            await self._run_on_thread(self._core.mark_committed, head)
        except BehindHeadError:
            return False
        return True

    async def _verify_common_prefix(self, head: Head) -> None:
        """Refuse to extend a history that head does not continue, such as one that a restore abandoned."""
        state = self._history.get_committed_state()
        if state and not await self._peers.contains_head(head, state.head):
            raise UnavailableError(
                f"the stored model_version={state.model_version} belongs to another history; "
                "stop the replica and run `guildhall ledger replace`"
            )

    async def _copy_next_steps(self, head: Head) -> None:
        first_version = self._core.committed_version + 1
        snapshot_version = head.model_version - head.model_version % STEPS_PER_SEGMENT
        try:
            if first_version == 0 or snapshot_version - first_version >= STEPS_PER_SEGMENT:
                logger.info("skipping from model_version=%d to %d", first_version, snapshot_version)
                state = await self._peers.get_state(head, snapshot_version)
                await self._run_on_thread(self._core.install_snapshot, state)
            else:
                records = await self._peers.get_records(head, first_version - 1, head.model_version)
                await self._run_on_thread(self._core.import_records, records)
        finally:
            self._history.repairs.add_versions(first_version, self._core.committed_version)
            # The files of these versions may exist and belong to aborted steps.
            for version in range(first_version, self._core.committed_version + 1)[:MAX_UNCOMMITTED_STEPS]:
                for kind in list_blob_kinds(version):
                    self._history.repairs.add_blob(version, kind)

    async def _store_once(self, request: StorePayloads) -> int:
        return await self._run_on_thread(
            self._core.store_payloads, request.epoch, request.head, request.payloads
        )

    async def _run_on_thread(self, function: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._executor, function, *arguments)
