"""Rereads stored files in the background, so that damage is found while a peer still has an intact copy."""

import asyncio
import time
from collections.abc import Callable
from typing import TypeVar

from guildhall.errors import ExpiredError, NotRestoredError, UnavailableError
from guildhall.ledger.replica.history import History
from guildhall.ledger.store.layout import get_segment_index, get_segment_versions, list_blob_kinds

Key = TypeVar("Key", int, str)

# About 700 GB a day.
SCRUB_BYTES_PER_SECOND = 8 << 20
# On a slow disk, the pause after a read is at least this multiple of the read's duration.
MIN_IDLE_RATIO = 4


async def scrub_store(history: History) -> None:
    """Verify all assets, sealed segments and retained blobs once, newest first, and queue the repairs."""
    for sha256 in sorted(history.list_assets()):
        await _run_check(_check_asset, history, sha256)
    for segment_index in range(get_segment_index(history.core.committed_version), -1, -1):
        await asyncio.to_thread(history.store.prepare_scrub, segment_index)
        if history.is_sealed(segment_index) and not await _run_check(_check_records, history, segment_index):
            history.repairs.add_segment(segment_index)
            continue
        for version in reversed(get_segment_versions(segment_index)):
            if version <= history.core.committed_version and not history.is_expired(version):
                await _run_check(_check_blobs, history, version)


async def _run_check(check: Callable[[History, Key], int], history: History, key: Key) -> int:
    """Run check on a thread, pause to limit the load, and return the number of intact bytes that it read."""
    start_time = time.monotonic()
    byte_count = await asyncio.to_thread(check, history, key)
    duration_seconds = time.monotonic() - start_time
    await asyncio.sleep(max(byte_count / SCRUB_BYTES_PER_SECOND, MIN_IDLE_RATIO * duration_seconds))
    return byte_count


def _check_asset(history: History, sha256: str) -> int:
    if (asset := history.store.read_asset(sha256)) is None:
        history.repairs.unverified_assets.add(sha256)
    return len(asset or b"")


def _check_records(history: History, segment_index: int) -> int:
    try:
        history.read_summary(segment_index)
        return sum(map(len, history.read_sealed_segment(segment_index)))
    except UnavailableError:
        return 0


def _check_blobs(history: History, model_version: int) -> int:
    byte_count = 0
    for kind in list_blob_kinds(model_version):
        try:
            byte_count += len(history.read_blob(model_version, kind))
        except NotRestoredError:
            history.repairs.add_blob(model_version, kind)
        except (UnavailableError, ExpiredError):
            pass
    return byte_count
