"""Rereads stored files in the background, so that damage is found while a peer still has an intact copy."""

import asyncio
import contextlib

from guildhall.errors import ExpiredError, UnavailableError
from guildhall.ledger.replica.history import History
from guildhall.ledger.store.layout import BlobKind, get_segment_index, get_segment_versions, list_blob_kinds

# About 1.4 TB a day, for a few percent of one core.
SCRUB_BYTES_PER_SECOND = 16 << 20


async def scrub_store(history: History) -> None:
    """Verify all assets, sealed segments and retained blobs once, newest first, and queue the repairs."""
    history.repairs.unverified_assets |= history.list_assets()
    for segment_index in range(get_segment_index(history.core.committed_version), -1, -1):
        await asyncio.to_thread(history.store.prepare_scrub, segment_index)
        if history.is_sealed(segment_index):
            try:
                records = await asyncio.to_thread(history.read_sealed_segment, segment_index)
            except UnavailableError:
                history.repairs.incomplete_segments.add(segment_index)
                continue
            await asyncio.sleep(sum(map(len, records)) / SCRUB_BYTES_PER_SECOND)
        for version in reversed(get_segment_versions(segment_index)):
            if version <= history.core.committed_version and not history.is_expired(version):
                for kind in list_blob_kinds(version):
                    await _scrub_blob(history, version, kind)


async def _scrub_blob(history: History, model_version: int, kind: BlobKind) -> None:
    with contextlib.suppress(UnavailableError, ExpiredError):
        data = await asyncio.to_thread(history.read_blob, model_version, kind)
        await asyncio.sleep(len(data) / SCRUB_BYTES_PER_SECOND)
