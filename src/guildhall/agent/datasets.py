"""Chooses which state of a growing index an agent serves. Each change is a permanent ledger event."""

import asyncio
import logging
import threading
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import Future

from guildhall.agent.indexing import supervise_indexer
from guildhall.config import AgentConfig, FileSource
from guildhall.data.file_dataset import FileDataset
from guildhall.data.index.catalog import Catalog
from guildhall.data.index.changes import ChangeDetector, DatasetChangedError
from guildhall.data.index.ownership import claim_index
from guildhall.data.sources import Dataset, open_dataset

CATALOG_POLL_SECONDS = 0.25
REOPEN_DELAY_SECONDS = 3.0
# During indexing, a new size is reported when it is this many times the last, or after this long.
REPORT_GROWTH_FACTOR = 4
REPORT_INTERVAL_SECONDS = 3600.0

# Serves a dataset until cancelled, or raises DatasetChangedError.
DatasetServer = Callable[[Dataset], Coroutine[None, None, None]]

logger = logging.getLogger(__name__)


async def serve_datasets(config: AgentConfig, serve_dataset: DatasetServer) -> None:
    """Run serve_dataset with each successive state of the node's data, until cancelled."""
    if not isinstance(config.data, FileSource):
        await serve_dataset(open_dataset(config.data, config.model, config.data_directory))
        return
    catalog = claim_index(config.data, config.model, config.data_directory, config.name)
    detector = ChangeDetector()
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(supervise_indexer(config, config.data, catalog.directory.name))
        while True:
            try:
                await _serve_current_state(catalog, detector, serve_dataset)
            except* DatasetChangedError as errors:
                error: BaseException = errors
                while isinstance(error, BaseExceptionGroup):
                    error = error.exceptions[0]
                logger.warning("%s", error)
                await asyncio.sleep(REOPEN_DELAY_SECONDS)


def is_report_due(catalog: Catalog, dataset: FileDataset, elapsed_seconds: float) -> bool:
    """Return whether catalog should replace dataset, which has been served for elapsed_seconds."""
    if catalog.generation != dataset.generation or catalog.source_digest not in ("", dataset.source_digest):
        return True
    return catalog.sample_count != dataset.sample_count and (
        catalog.progress.is_complete
        or catalog.sample_count >= REPORT_GROWTH_FACTOR * dataset.sample_count
        or elapsed_seconds >= REPORT_INTERVAL_SECONDS
    )


async def _serve_current_state(
    catalog: Catalog, detector: ChangeDetector, serve_dataset: DatasetServer
) -> None:
    # A complete index without samples is served too, so that the ledger shows that the node has no data.
    await _wait_for_catalog(
        catalog,
        lambda: (
            (catalog.sample_count > 0 or catalog.progress.is_complete)
            and not (catalog.sample_count and catalog.is_outdated)
        ),
    )
    # The index may predate the configuration or an edit, and the indexer may be busy or unable to write.
    await _require_current_files(catalog, detector)
    while await _serve_until_report(catalog, detector, serve_dataset):
        pass


async def _serve_until_report(
    catalog: Catalog, detector: ChangeDetector, serve_dataset: DatasetServer
) -> bool:
    """Return whether the index has only grown. The files of its new state have then been compared."""
    dataset = FileDataset(catalog, catalog.sample_count)
    start_time = time.monotonic()
    async with asyncio.TaskGroup() as tasks:
        service = tasks.create_task(serve_dataset(dataset))
        monitor = tasks.create_task(_monitor_files(catalog, detector))
        await _wait_for_catalog(
            catalog, lambda: is_report_due(catalog, dataset, time.monotonic() - start_time)
        )
        monitor.cancel()
        has_grown = catalog.generation == dataset.generation and catalog.sample_count > dataset.sample_count
        if has_grown:
            # This lists every file, so the earlier rows keep training meanwhile.
            await _require_current_files(catalog, detector)
        service.cancel()
    return has_grown and not catalog.is_outdated


async def _monitor_files(catalog: Catalog, detector: ChangeDetector) -> None:
    while True:
        await asyncio.sleep(max(CATALOG_POLL_SECONDS, detector.next_check_time - time.monotonic()))
        await _require_current_files(catalog, detector)


async def _require_current_files(catalog: Catalog, detector: ChangeDetector) -> None:
    if not catalog.sample_count:
        return
    files, segments = dict(catalog.files), list(catalog.segments)
    result: Future[None] = Future()
    result.set_running_or_notify_cancel()

    def check_files() -> None:
        try:
            detector.require_current_files(catalog, files, segments)
            result.set_result(None)
        except Exception as error:
            result.set_exception(error)

    # An executor's thread would delay the exit of the process until it has read a large file.
    threading.Thread(target=check_files, daemon=True).start()
    await asyncio.wrap_future(result)


async def _wait_for_catalog(catalog: Catalog, predicate: Callable[[], bool]) -> None:
    while True:
        catalog.read_commits()
        if predicate():
            return
        await asyncio.sleep(CATALOG_POLL_SECONDS)
