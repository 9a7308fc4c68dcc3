"""Restores missing or damaged files from peers. Every copy is verified against the hash chain."""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Awaitable, Callable
from typing import TypeVar

from guildhall.accounting.records import Head, decode_record
from guildhall.errors import ExpiredError, GuildhallError, IntegrityError, UnavailableError
from guildhall.ledger.replica.history import History
from guildhall.ledger.replica.writer import Writer
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.store.layout import BlobKind, get_segment_versions
from guildhall.ledger.store.salvage import assemble_chain
from guildhall.ledger.store.state import LedgerState, advance_state

Key = TypeVar("Key", int, str)

# Overlaps the peers' round trips with local fsync calls.
CONCURRENT_BLOB_COPIES = 4

logger = logging.getLogger(__name__)


class Repairer:
    """Each repair method makes one pass over its queue, requeues what fails and raises the last error."""

    def __init__(self, history: History, writer: Writer, peers: ReplicaClient) -> None:
        self._history = history
        self._store = history.store
        self._queue = history.repairs
        self._writer = writer
        self._peers = peers
        self._known_assets: frozenset[str] = frozenset()

    async def repair_assets(self) -> None:
        assets = self._history.list_assets()
        self._queue.unverified_assets |= assets - self._known_assets
        self._known_assets |= assets
        await self._drain_queue(self._queue.unverified_assets, self._repair_asset, is_descending=False)

    async def repair_segments(self) -> None:
        """Oldest first, because a snapshot is rebuilt from the one before it."""
        await self._drain_queue(self._queue.damaged_segments, self._repair_segment, is_descending=False)

    async def repair_blobs(self) -> None:
        """Newest first, because recovery needs those. Has no effect until the retention policy is known."""
        if self._history.retention is not None:
            await self._drain_queue(
                self._queue.incomplete_segments, self._complete_segment, is_descending=True
            )

    async def _drain_queue(
        self, queue: set[Key], repair: Callable[[Key], Awaitable[None]], *, is_descending: bool
    ) -> None:
        last_error: Exception | None = None
        for key in sorted(queue, reverse=is_descending):
            # Removed before the repair, so that damage reported meanwhile is not forgotten.
            if key in queue:
                queue.remove(key)
                self._queue.active_count += 1
                try:
                    await repair(key)
                except (GuildhallError, OSError) as error:
                    queue.add(key)
                    last_error = error
                finally:
                    self._queue.active_count -= 1
        if last_error:
            raise last_error

    def _get_head(self) -> Head:
        state = self._history.get_committed_state()
        if state is None:
            raise UnavailableError("the replica holds no committed record yet")
        return state.head

    async def _repair_asset(self, sha256: str) -> None:
        if await asyncio.to_thread(self._store.read_asset, sha256) is None:
            await asyncio.to_thread(self._store.write_asset, await self._peers.get_asset(sha256))
            logger.info("restored the asset with sha256=%s", sha256)

    async def _repair_segment(self, segment_index: int) -> None:
        first_index, parent = segment_index, None
        while first_index > 0:
            if parent := await asyncio.to_thread(self._store.read_snapshot, first_index - 1):
                break
            first_index -= 1
        for index in range(first_index, segment_index + 1):
            parent = await self._rebuild_segment(index, parent)
            self._queue.damaged_segments.discard(index)

    async def _rebuild_segment(self, segment_index: int, parent: LedgerState | None) -> LedgerState:
        """Rewrite the segment's records and snapshot. Intact local records need no peer."""
        last_hash = await asyncio.to_thread(self._find_last_hash, segment_index) or ""
        records = await asyncio.to_thread(self._store.read_sealed_segment, segment_index, last_hash)
        try:
            records = records or await self._fetch_segment(segment_index)
        except UnavailableError:
            if (records := await self._merge_damaged_copies(segment_index, last_hash)) is None:
                raise
        state = await asyncio.to_thread(_replay_records, parent, records)
        await asyncio.to_thread(self._store.replace_segment, segment_index, records)
        await asyncio.to_thread(self._store.write_snapshot, state)
        logger.info("restored segment_index=%d", segment_index)
        return state

    def _find_last_hash(self, segment_index: int) -> str | None:
        """Return the hash of the segment's last record, from a local source other than that record."""
        last_version = get_segment_versions(segment_index)[-1]
        if state := self._history.core.get_state(last_version) or self._store.read_snapshot(segment_index):
            return state.head.hash
        successors = self._store.read_segment(segment_index + 1)
        return decode_record(successors[0]).parent_hash if successors else None

    async def _fetch_segment(self, segment_index: int) -> list[bytes]:
        versions = get_segment_versions(segment_index)
        records = await self._peers.get_records(self._get_head(), versions.start - 1, versions.stop - 1)
        if len(records) != len(versions):
            raise IntegrityError(
                f"segment_index={segment_index} has {len(records)} records; expected {len(versions)}"
            )
        return records

    async def _merge_damaged_copies(self, segment_index: int, last_hash: str) -> list[bytes] | None:
        frames = await self._peers.collect_intact_frames(segment_index)
        frames += await asyncio.to_thread(self._store.read_intact_frames, segment_index)
        record_count = len(get_segment_versions(segment_index))
        return await asyncio.to_thread(assemble_chain, frames, last_hash, record_count)

    async def _complete_segment(self, segment_index: int) -> None:
        blobs = await asyncio.to_thread(self._list_needed_blobs, segment_index)
        errors: list[BaseException] = []
        for offset in range(0, len(blobs), CONCURRENT_BLOB_COPIES):
            copies = [self._copy_blob(*blob) for blob in blobs[offset : offset + CONCURRENT_BLOB_COPIES]]
            errors += filter(None, await asyncio.gather(*copies, return_exceptions=True))
            # One blob that no peer holds must not block the others, but unreachable peers end the attempt.
            if len(errors) > 2 * CONCURRENT_BLOB_COPIES:
                break
        if errors:
            raise errors[0]

    def _list_needed_blobs(self, segment_index: int) -> list[tuple[int, BlobKind]]:
        """Return the segment's missing and damaged blobs, newest first. Queues its other missing files."""
        history = self._history
        if history.is_missing_sealed_files(segment_index):
            self._queue.damaged_segments.add(segment_index)
        versions, committed_version = get_segment_versions(segment_index), history.core.committed_version
        damaged_blobs = self._queue.damaged_blobs
        damaged_blobs -= {blob for blob in damaged_blobs.copy() if history.is_expired(blob[0])}
        candidates = damaged_blobs.union(self._store.list_missing_blobs(segment_index))
        return [
            (version, kind)
            for version, kind in sorted(candidates, reverse=True)
            if version in versions and version <= committed_version and not history.is_expired(version)
        ]

    async def _copy_blob(self, model_version: int, kind: BlobKind) -> None:
        record = decode_record(await asyncio.to_thread(self._history.get_record, model_version))
        with contextlib.suppress(ExpiredError):
            await self._writer.copy_blob(self._get_head(), record, kind)
        self._queue.damaged_blobs.discard((model_version, kind))


def _replay_records(parent: LedgerState | None, records: list[bytes]) -> LedgerState:
    return functools.reduce(advance_state, records[1:], advance_state(parent, records[0]))
