"""Brings an index up to date with a node's files."""

import collections
import glob
import itertools
import logging
import multiprocessing
import os
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from guildhall.data.formats import LineContinuedError, select_dialect
from guildhall.data.index.catalog import Catalog
from guildhall.data.index.changes import (
    ChangeDetector,
    DatasetChangedError,
    has_other_partition,
    read_signatures,
)
from guildhall.data.index.cleanup import archive_index
from guildhall.data.index.file_scan import FileScan
from guildhall.data.index.hash_set import HashSet
from guildhall.data.index.writer import IndexWriter, lock_index, reset_index
from guildhall.data.paths import list_data_files, record_literal_paths
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import CATALOG_FILE, READER_VERSION, FileState, Progress, Signature
from guildhall.system.limits import count_available_cores
from guildhall.system.runtime import exit_with_parent

MAX_PROCESS_COUNT = 8
# Starting processes takes longer than indexing less than this.
MIN_PARALLEL_BYTES = 8 << 20
QUEUED_CHUNKS_PER_PROCESS = 8
COMMIT_INTERVAL_SECONDS = 2.0
# When all files have been absent for this long, they count as deleted, and the copy of their text is erased.
MAX_ABSENCE_SECONDS = 3600.0

T = TypeVar("T")
logger = logging.getLogger(__name__)


def choose_process_count() -> int:
    """Leave one core to the agent and to the process that reads the files."""
    return max(1, min(MAX_PROCESS_COUNT, count_available_cores() - 1))


class Indexer:
    def __init__(
        self,
        catalog: Catalog,
        process_count: int = 1,
        report_progress: Callable[[Catalog], None] = lambda catalog: None,
    ) -> None:
        self._catalog = catalog
        self._process_count = process_count
        self._report_progress = report_progress
        self._detector = ChangeDetector()

    def update_index(self, include_growth: bool = True) -> None:
        """Index what is new, or everything if an indexed file was edited or removed.

        Without include_growth, a complete index is only checked. Raises InvalidInputError if the index
        cannot be written; problems of data files are recorded in the catalog instead. Raises
        DatasetChangedError if a reader invalidates the index meanwhile.
        """
        catalog = self._catalog
        try:
            with lock_index(catalog, self._report_progress):
                signatures, progress = self._list_files()
                self._reset_outdated_index(signatures)
                if include_growth or not self._is_usable(signatures):
                    try:
                        self._index_files(signatures, progress)
                    except LineContinuedError as error:
                        logger.warning("%s, so the index is rebuilt", error)
                        reset_index(catalog)
                        self._index_files(signatures, progress)
        except OSError as error:
            raise InvalidInputError(f"{error.filename or catalog.directory}: {error.strerror}") from error

    def _list_files(self) -> tuple[dict[bytes, Signature], Progress]:
        """Return the signature of each file, and the progress once all of them are indexed."""
        catalog = self._catalog
        indexed_paths = (Path(os.fsdecode(state.path)) for state in catalog.files.values())
        record_literal_paths(catalog.paths, catalog.directory.parent, indexed_paths)
        listing = list_data_files(catalog.paths, catalog.directory.parent)
        signatures = read_signatures(listing)
        total_bytes = sum(signature.size for signature in signatures.values())
        return signatures, Progress(
            indexed_bytes=total_bytes,
            total_bytes=total_bytes,
            is_complete=True,
            ignored_file_count=listing.ignored_count,
            problems=tuple(problem.encode(errors="replace").decode() for problem in listing.problems),
            has_files=bool(signatures),
        )

    def _reset_outdated_index(self, signatures: dict[bytes, Signature]) -> None:
        """The row order is archived if the files may return unchanged, as those of an unmounted volume do."""
        catalog = self._catalog
        if catalog.is_text_erased or catalog.is_outdated or (not signatures and self._has_expired_text()):
            archive_index(catalog)
        elif catalog.generation and HashSet(catalog.directory, catalog.hash_files).is_intact():
            path = self._detector.find_changed_file(signatures, catalog.files, catalog.segments)
            if not signatures or not path:
                return
            logger.warning("%s was edited, removed or dropped from paths, so the index is rebuilt", path)
            is_repartitioned = any(
                has_other_partition(state)
                for state in catalog.files.values()
                if state.path == bytes(path) and state.path in signatures
            )
            is_unlisted = bytes(path) not in signatures and os.path.isfile(path)
            if is_repartitioned or is_unlisted or not any(glob.iglob("*", root_dir=path.parent)):
                archive_index(catalog)
        reset_index(catalog)

    def _has_expired_text(self) -> bool:
        catalog = self._catalog
        if catalog.progress.has_files or not catalog.has_copied_text:
            return False
        return time.time() - (catalog.directory / CATALOG_FILE).stat().st_mtime >= MAX_ABSENCE_SECONDS

    def _is_usable(self, signatures: dict[bytes, Signature]) -> bool:
        """Each reader would read the whole of a file that has a new signature and the same size."""
        catalog = self._catalog
        pairs = ((state.signature, signatures.get(state.path)) for state in catalog.files.values())
        has_new_metadata = any(new and new != old and new.size == old.size for old, new in pairs)
        return (
            bool(signatures and catalog.sample_count and catalog.progress.is_complete)
            and not has_new_metadata
        )

    def _index_files(self, signatures: dict[bytes, Signature], progress: Progress) -> None:
        catalog = self._catalog
        writer = IndexWriter(catalog)
        scans = self._create_scans(signatures, writer)
        remaining_bytes = sum(scan.remaining_bytes for scan in scans)
        commit_time = time.monotonic()
        with self._create_executor(remaining_bytes) as executor:
            jobs = ((scan, job) for scan in scans for job in scan.submit_chunks(catalog.spec, executor))
            for scan, collect_result in _prefetch_items(
                jobs, QUEUED_CHUNKS_PER_PROCESS * self._process_count
            ):
                remaining_bytes -= scan.remaining_bytes
                collect_result()
                remaining_bytes += scan.remaining_bytes
                if time.monotonic() - commit_time >= COMMIT_INTERVAL_SECONDS:
                    indexed_bytes = progress.total_bytes - remaining_bytes
                    writer.commit_changes(replace(progress, indexed_bytes=indexed_bytes, is_complete=False))
                    if not catalog.generation:
                        raise DatasetChangedError("a data file was edited while it was being indexed")
                    self._report_progress(catalog)
                    commit_time = time.monotonic()
        writer.commit_changes(progress)

    def _create_scans(self, signatures: dict[bytes, Signature], writer: IndexWriter) -> list[FileScan]:
        files = self._catalog.files
        indexes = {state.path: index for index, state in files.items()}
        for path, index in indexes.items():
            if path not in signatures and not files[index].end:
                # The problem of a refused file ends with its removal.
                writer.update_file(index, FileState(path, files[index].signature), [])
        new_indexes = itertools.count(max(files, default=-1) + 1)
        scans = []
        for path, signature in signatures.items():
            index = indexes[path] if path in indexes else next(new_indexes)
            state = files.get(index) or FileState(path, signature)
            has_outdated_problem = state.problem and state.reader_version < READER_VERSION
            dialect = select_dialect(file := Path(os.fsdecode(path)), self._catalog.dialect)
            is_outdated = has_outdated_problem or state.dialect != dialect
            if not state.is_complete or state.signature != signature or is_outdated:
                scans.append(FileScan(file, index, state, signature, dialect, writer))
        return scans

    def _create_executor(self, byte_count: int) -> Executor:
        if self._process_count == 1 or byte_count < MIN_PARALLEL_BYTES:
            return ThreadPoolExecutor(1)
        # PyArrow and the tokenizers start threads, which makes a fork unsafe.
        context = multiprocessing.get_context("spawn")
        try:
            return ProcessPoolExecutor(self._process_count, context, exit_with_parent, (os.getpid(),))
        except OSError as error:
            logger.warning(
                "indexing with one process, because /dev/shm has no semaphores: %s", error.strerror
            )
            return ThreadPoolExecutor(1)


def _prefetch_items(items: Iterable[T], count: int) -> Iterator[T]:
    queue: collections.deque[T] = collections.deque()
    for item in items:
        queue.append(item)
        if len(queue) > count:
            yield queue.popleft()
    yield from queue
