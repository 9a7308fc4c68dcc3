"""Restores missing or damaged files from peers. Every copy is verified against the hash chain."""

import asyncio
import contextlib
import functools
import logging
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from guildhall.accounting.records import Head, decode_record
from guildhall.errors import ExpiredError, GuildhallError, NotFoundError, UnavailableError
from guildhall.ledger.replica.history import History
from guildhall.ledger.replica.record_copies import fetch_verified_records
from guildhall.ledger.replica.writer import MAX_STORE_INTERVAL_SECONDS, Writer
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.store.layout import BlobKind, get_segment_versions
from guildhall.ledger.store.state import advance_state

Key = TypeVar("Key", int, str)

# Overlaps the peers' round trips with local fsync calls.
CONCURRENT_BLOB_COPIES = 4
# A distant replica misses steps while training is fast, so its copies in flight grow with the round trip.
BLOB_COPIES_PER_ROUND_TRIP_SECOND = 128
MAX_CONCURRENT_BLOB_COPIES = 32
MAX_CONCURRENT_BLOB_BYTES = 64 << 20
# While the writer is overloaded, the pause after such copies is this multiple of their duration.
OVERLOAD_IDLE_RATIO = 4

logger = logging.getLogger(__name__)


class Repairer:
    """Each repair method makes one pass over its queue, requeues what fails and raises the first error.

    While get_limit_reason returns a storage limit, no absent file is copied.
    """

    def __init__(
        self,
        history: History,
        writer: Writer,
        peers: ReplicaClient,
        get_limit_reason: Callable[[], str | None] = lambda: None,
        round_trip_seconds: float = 0.0,
    ) -> None:
        self._round_trip_seconds = round_trip_seconds
        self._get_limit_reason = get_limit_reason
        self._history = history
        self._store = history.store
        self._queue = history.repairs
        self._writer = writer
        self._peers = peers
        self._known_assets: frozenset[str] = frozenset()

    def count_pending_repairs(self) -> int:
        """Includes the assets that repair_assets has not queued yet, but no lost ones."""
        return self._queue.pending_count + len(self._history.list_assets() - self._known_assets)

    def find_complete_version(self) -> int:
        """Return the model version up to which the store has every file that a peer can supply, or -1."""
        if self._history.list_assets() - self._known_assets:
            return -1
        return self._queue.find_complete_version(self._history.core.committed_version)

    async def repair_assets(self) -> None:
        assets = self._history.list_assets()
        self._queue.unverified_assets |= assets - self._known_assets
        self._known_assets |= assets
        self._queue.unverified_assets -= self._queue.lost_assets
        await self._drain_queue(self._queue.unverified_assets, self._repair_asset, is_descending=False)

    async def retry_lost_assets(self) -> None:
        """An upload or the operator can put a lost asset back on any replica."""
        for sha256 in sorted(self._queue.lost_assets):
            with contextlib.suppress(UnavailableError):
                await self._repair_asset(sha256)

    async def repair_segments(self) -> None:
        """Records newest first, as the next segment has their hash. Then snapshots, oldest first."""
        try:
            await self._drain_queue(self._queue.damaged_segments, self._repair_records, is_descending=True)
        except (GuildhallError, OSError):
            with contextlib.suppress(GuildhallError, OSError):
                await self._rebuild_snapshots()
            raise
        await self._rebuild_snapshots()

    async def repair_blobs(self) -> None:
        """Newest first, because recovery needs those. Has no effect until the retention policy is known."""
        if self._history.retention is None:
            return
        queue, versions = self._queue, self._queue.incomplete_versions.copy()
        queue.incomplete_versions -= versions
        first_version = min(versions, default=0)
        try:
            await self._drain_queue(
                queue.incomplete_segments, self._complete_segment, first_version, is_descending=True
            )
        except BaseException:
            queue.incomplete_versions.add(first_version)
            raise

    async def _drain_queue(
        self,
        queue: set[Key],
        repair: Callable[[Key], Awaitable[None]],
        first_version: int = 0,
        *,
        is_descending: bool,
    ) -> None:
        """first_version is the first model version that the keys can concern."""
        first_error: Exception | None = None
        for key in sorted(queue, reverse=is_descending):
            # Removed before the repair, so that damage reported meanwhile is not forgotten.
            if key in queue:
                queue.remove(key)
                try:
                    with self._queue.track_repair(first_version):
                        await repair(key)
                except (GuildhallError, OSError) as error:
                    queue.add(key)
                    first_error = first_error or error
        if first_error:
            raise first_error

    def _get_head(self) -> Head:
        state = self._history.get_committed_state()
        if state is None:
            raise UnavailableError("the replica holds no committed record yet")
        return state.head

    def _check_capacity(self, has_file: bool) -> None:
        """Replacing a damaged file needs no more space, so it is allowed at a storage limit."""
        if not has_file and (reason := self._get_limit_reason()):
            raise UnavailableError(reason)

    async def _repair_asset(self, sha256: str) -> None:
        if await asyncio.to_thread(self._store.read_asset, sha256) is None:
            self._check_capacity(await asyncio.to_thread(self._store.has_asset_file, sha256))
            try:
                data = await self._peers.get_asset(sha256)
            except NotFoundError:
                if sha256 not in self._queue.lost_assets:
                    logger.warning("every replica lacks the asset with sha256=%s", sha256)
                    self._queue.lost_assets.add(sha256)
                return
            if sha256 in self._queue.lost_assets:
                # A peer has the asset, so it is an ordinary pending repair if the write fails.
                self._queue.lost_assets.remove(sha256)
                self._queue.unverified_assets.add(sha256)
            await asyncio.to_thread(self._store.write_asset, data)
            logger.info("restored the asset with sha256=%s", sha256)
        self._queue.lost_assets.discard(sha256)

    async def _repair_records(self, segment_index: int) -> None:
        """Restore the segment's records unless they link to the head, then check its snapshot."""
        if (last_hash := self._history.core.segment_hashes.get(segment_index)) is None:
            raise UnavailableError(f"segment_index={segment_index} waits for the repair of a later segment")
        records = await asyncio.to_thread(self._store.read_sealed_segment, segment_index, last_hash)
        if records is None:
            self._check_capacity(await asyncio.to_thread(self._store.has_records_file, segment_index))
            versions = get_segment_versions(segment_index)
            records = await fetch_verified_records(
                self._store, self._peers, self._get_head(), versions, last_hash
            )
            await asyncio.to_thread(self._store.delete_mismatched_blobs, records)
            self._queue.add_segment(segment_index)
            await asyncio.to_thread(self._store.replace_segment, segment_index, records)
            logger.info("restored the records of segment_index=%d", segment_index)
        await asyncio.to_thread(self._history.link_previous_segment, segment_index, records[0])
        summary = await asyncio.to_thread(self._store.read_snapshot_summary, segment_index)
        if summary is None or summary.head.hash != last_hash:
            self._queue.damaged_snapshots.add(segment_index)

    async def _rebuild_snapshots(self) -> None:
        await self._drain_queue(
            self._queue.damaged_snapshots,
            lambda segment_index: asyncio.to_thread(self._rebuild_snapshot, segment_index),
            is_descending=False,
        )

    def _rebuild_snapshot(self, segment_index: int) -> None:
        if segment_index - 1 in self._queue.damaged_snapshots:
            raise UnavailableError(f"segment_index={segment_index} waits for the previous snapshot")
        parent = self._history.read_snapshot(segment_index - 1) if segment_index else None
        first_record, *records = self._history.read_sealed_segment(segment_index)
        self._store.write_snapshot(
            functools.reduce(advance_state, records, advance_state(parent, first_record))
        )
        logger.info("restored the snapshot of segment_index=%d", segment_index)

    async def _complete_segment(self, segment_index: int) -> None:
        blobs = await asyncio.to_thread(self._list_needed_blobs, segment_index)
        if blobs and segment_index in self._queue.damaged_segments:
            self._queue.add_segment(segment_index)
            blobs = [blob for blob in blobs if self._history.core.get_state(blob[0])]
        errors: list[BaseException] = []
        copy_count = self._choose_copy_count()
        for offset in range(0, len(blobs), copy_count):
            start_time = time.monotonic()
            copies = [self._copy_blob(*blob) for blob in blobs[offset : offset + copy_count]]
            errors += filter(None, await asyncio.gather(*copies, return_exceptions=True))
            # One blob that no peer holds must not block the others, but unreachable peers end the attempt.
            if len(errors) > 2 * CONCURRENT_BLOB_COPIES:
                break
            await self._yield_to_writes(time.monotonic() - start_time)
        if errors:
            raise errors[0]

    def _choose_copy_count(self) -> int:
        state = self._history.get_committed_state()
        blob_bytes = 4 * state.control.manifest.parameter_count if state else MAX_CONCURRENT_BLOB_BYTES
        copy_count = round(self._round_trip_seconds * BLOB_COPIES_PER_ROUND_TRIP_SECOND)
        max_count = min(MAX_CONCURRENT_BLOB_COPIES, MAX_CONCURRENT_BLOB_BYTES // blob_bytes)
        return max(CONCURRENT_BLOB_COPIES, min(copy_count, max_count))

    async def _yield_to_writes(self, copy_seconds: float) -> None:
        end_time = time.monotonic() + OVERLOAD_IDLE_RATIO * copy_seconds
        while self._writer.is_overloaded and (remaining_seconds := end_time - time.monotonic()) > 0:
            await asyncio.sleep(min(remaining_seconds, MAX_STORE_INTERVAL_SECONDS))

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
        self._check_capacity(await asyncio.to_thread(self._store.has_blob_file, model_version, kind))
        record = decode_record(await asyncio.to_thread(self._history.get_record, model_version))
        try:
            await self._writer.copy_blob(self._get_head(), record, kind)
        except ExpiredError:
            await asyncio.to_thread(self._history.mark_blob_lost, model_version, kind)
        except UnavailableError:
            # The unreachable peer lacked the blob too. The next scrub asks again.
            if not await asyncio.to_thread(self._store.is_blob_lost, model_version, kind):
                raise
        else:
            await asyncio.to_thread(self._store.set_blob_lost, model_version, kind, is_lost=False)
        self._queue.damaged_blobs.discard((model_version, kind))
