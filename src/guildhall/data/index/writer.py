"""Appends segments to an index, without the passages that it already has."""

import contextlib
import fcntl
import os
import time
import zlib
from collections.abc import Callable, Iterator
from typing import BinaryIO

import numpy as np
from numpy.typing import NDArray

from guildhall.data.hashing import UINT64_MASK
from guildhall.data.index.blocks import IndexedChunk, extend_set_hash, extend_total_hash
from guildhall.data.index.catalog import ERASED_TEXT_MARKER, Catalog
from guildhall.data.index.hash_set import HashSet
from guildhall.formats.indexes import (
    BLOCKS_FILE,
    CATALOG_FILE,
    GENERATION_BYTES,
    READER_VERSION,
    Commit,
    FileState,
    Progress,
    Segment,
    encode_commit,
    encode_table,
    mark_index_directory,
)
from guildhall.system.durable_files import PRIVATE_FILE_MODE, sync_directory, write_file_atomically

LOCK_RETRY_SECONDS = 0.2


@contextlib.contextmanager
def lock_index(catalog: Catalog, report_progress: Callable[[Catalog], None]) -> Iterator[None]:
    """Exclude other writers, such as the indexer of a previous configuration, and report their progress."""
    catalog.create_directory()
    mark_index_directory(catalog.directory)
    with (catalog.directory / "lock").open("wb") as stream:
        while True:
            try:
                fcntl.flock(stream, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                time.sleep(LOCK_RETRY_SECONDS)
                catalog.read_commits()
                report_progress(catalog)
        catalog.read_commits()
        yield


def reset_index(catalog: Catalog) -> None:
    """Begin an empty generation. The caller holds the lock."""
    # Deleting comes first, because it succeeds on a full disk.
    (catalog.directory / CATALOG_FILE).unlink(missing_ok=True)
    (catalog.directory / BLOCKS_FILE).write_bytes(b"")
    (catalog.directory / ERASED_TEXT_MARKER).unlink(missing_ok=True)
    HashSet(catalog.directory, []).remove_unused_files()
    write_file_atomically(catalog.directory / CATALOG_FILE, os.urandom(GENERATION_BYTES), PRIVATE_FILE_MODE)
    catalog.read_commits()


class IndexWriter:
    """Buffers chunks and file states until commit_changes. The caller holds the lock."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._hash_set = HashSet(catalog.directory, catalog.hash_files)
        self._files: dict[int, FileState] = {}
        self._chunks: list[tuple[int, IndexedChunk]] = []
        self._total_sample_count = catalog.segments[-1].total_sample_count if catalog.segments else 0
        self._total_hash = catalog.segments[-1].total_hash if catalog.segments else 0
        self._total_set_hash = catalog.segments[-1].total_set_hash if catalog.segments else 0
        self._total_source_hash = catalog.segments[-1].total_source_hash if catalog.segments else 0

    def update_file(self, file_index: int, state: FileState, chunks: list[IndexedChunk]) -> None:
        """state describes the file including chunks."""
        if state != self._catalog.files.get(file_index):
            self._files[file_index] = state
        self._chunks += [(file_index, chunk) for chunk in chunks]

    def commit_changes(self, progress: Progress) -> None:
        """Write the catalog last, so that after a crash it refers only to complete data."""
        catalog = self._catalog
        if not self._files and progress == catalog.progress:
            return
        with self._free_space_on_failure():
            segments = self._write_segments() if self._chunks else []
        with (catalog.directory / CATALOG_FILE).open("r+b") as stream:
            stream.truncate(stream.seek(catalog.committed_bytes))
            stream.write(encode_commit(Commit(self._files, segments, self._hash_set.file_names, progress)))
            stream.flush()
            os.fsync(stream)
        self._hash_set.remove_unused_files()
        self._files = {}
        self._chunks = []
        catalog.read_commits()

    @contextlib.contextmanager
    def _free_space_on_failure(self) -> Iterator[None]:
        """No commit refers to what the block writes. On a full disk, it would also stop the visit log."""
        directory = self._catalog.directory
        blocks_path = directory / BLOCKS_FILE
        blocks_size = blocks_path.stat().st_size if blocks_path.exists() else 0
        try:
            yield
        except OSError:
            with contextlib.suppress(OSError):
                HashSet(directory, self._catalog.hash_files).remove_unused_files()
                os.truncate(blocks_path, blocks_size)
            raise

    def _write_segments(self) -> list[Segment]:
        hash_arrays = [chunk.hashes for _, chunk in self._chunks]
        is_first = self._hash_set.add_hashes(np.concatenate(hash_arrays))
        masks = np.split(is_first, np.cumsum([len(hashes) for hashes in hash_arrays])[:-1])
        with (self._catalog.directory / BLOCKS_FILE).open("ab") as stream:
            segments = [
                self._write_segment(stream, file_index, chunk, mask)
                for (file_index, chunk), mask in zip(self._chunks, masks, strict=True)
            ]
            stream.flush()
            os.fsync(stream)
        sync_directory(self._catalog.directory)
        return segments

    def _write_segment(
        self, stream: BinaryIO, file_index: int, chunk: IndexedChunk, is_first: NDArray[np.bool_]
    ) -> Segment:
        counts = np.where(is_first, chunk.sample_counts, 0)
        self._total_hash = extend_total_hash(self._total_hash, self._total_sample_count, chunk.hashes, counts)
        self._total_set_hash = extend_set_hash(self._total_set_hash, chunk.hashes, counts)
        if self._total_source_hash is not None:
            self._total_source_hash = (self._total_source_hash + chunk.source_hash) & UINT64_MASK
        self._total_sample_count += int(counts.sum())
        table = encode_table(chunk.blocks, counts)
        table_offset = stream.tell()
        stream.write(table + chunk.copied_data if is_first.any() else table)
        return Segment(
            file_index=file_index,
            start=chunk.start,
            end=chunk.end,
            checksum=chunk.checksum,
            is_copied=bool(chunk.copied_data),
            block_count=len(chunk.blocks),
            table_offset=table_offset,
            table_bytes=len(table),
            table_checksum=zlib.crc32(table),
            duplicate_sample_count=int(chunk.sample_counts[~is_first].sum()),
            total_sample_count=self._total_sample_count,
            total_hash=self._total_hash,
            total_set_hash=self._total_set_hash,
            total_source_hash=self._total_source_hash,
            reader_version=READER_VERSION,
            layout=chunk.layout if chunk.layout.format == "delimited" else None,
        )
