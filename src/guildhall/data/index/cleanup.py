"""Keeps the row order of an index that is no longer used, without its copy of removed text."""

import contextlib
import fcntl
import logging
import os
import shutil
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.index.catalog import ERASED_TEXT_MARKER, INDEX_PREFIX, TEMPORARY_INDEX_PREFIX, Catalog
from guildhall.data.index.changes import ChangeDetector, read_signatures
from guildhall.data.index.hash_set import HashSet
from guildhall.data.paths import FileListing
from guildhall.data.version_1_index import erase_version_1_tokens
from guildhall.errors import GuildhallError
from guildhall.formats.indexes import BLOCKS_FILE, CATALOG_FILE, mark_index_directory
from guildhall.system.durable_files import replace_file_atomically

MAX_ARCHIVE_COUNT = 8

logger = logging.getLogger(__name__)


def archive_index(catalog: Catalog) -> None:
    """Copy the row order of an index that is about to be reset. The caller holds the lock."""
    if catalog.directory.name.startswith(TEMPORARY_INDEX_PREFIX):
        return
    prefix = f"{catalog.directory.name}-before-"
    directory = catalog.directory.with_name(f"{prefix}{time.time_ns()}")
    try:
        directory.mkdir(mode=0o700)
        mark_index_directory(directory)
        _write_tables(catalog, directory)
        shutil.copy(catalog.directory / CATALOG_FILE, directory)
    except OSError as error:
        shutil.rmtree(directory, ignore_errors=True)
        logger.warning("cannot keep the row order in %s: %s", directory, error.strerror)
    for outdated in sorted(directory.parent.glob(f"{prefix}*"))[:-MAX_ARCHIVE_COUNT]:
        shutil.rmtree(outdated, ignore_errors=True)


@contextlib.contextmanager
def lock_directory(directory: Path, operation: int) -> Iterator[None]:
    """An indexer holds LOCK_SH for as long as it runs, which shows that its index is in use."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, operation)
        yield
    finally:
        os.close(descriptor)


def erase_removed_text(
    data_directory: Path, spec: ModelSpec, paths: Sequence[Path], used_directory: Path | None = None
) -> None:
    """Erase the copied text of each index without a running indexer if a source file has changed."""
    erase_version_1_tokens(paths, data_directory)
    for directory in set(data_directory.glob(f"*{INDEX_PREFIX}*/")) - {used_directory}:
        try:
            with (
                contextlib.suppress(BlockingIOError),
                lock_directory(directory, fcntl.LOCK_EX | fcntl.LOCK_NB),
            ):
                catalog = Catalog([directory], spec, data_directory, name=directory.name)
                if catalog.has_copied_text and _has_changed_source(catalog):
                    _write_tables(catalog, directory)
                    HashSet(directory, []).remove_unused_files()
                    logger.info("erased the copied text in %s, because its files have changed", directory)
        except (GuildhallError, OSError) as error:
            logger.warning("cannot erase removed text from %s: %s", directory, error)


def _has_changed_source(catalog: Catalog) -> bool:
    files = {each.file_index: catalog.files[each.file_index] for each in catalog.segments if each.is_copied}
    signatures = read_signatures(FileListing([Path(os.fsdecode(state.path)) for state in files.values()]))
    return ChangeDetector().find_changed_file(signatures, files, catalog.segments) is not None


def _write_tables(catalog: Catalog, directory: Path) -> None:
    """Write a sparse BLOCKS_FILE that has each table of catalog at its offset, and no copied block."""
    with (
        (catalog.directory / BLOCKS_FILE).open("rb") as source,
        replace_file_atomically(directory / BLOCKS_FILE) as target,
    ):
        for segment in catalog.segments:
            target.seek(source.seek(segment.table_offset))
            target.write(source.read(segment.table_bytes))
    (directory / ERASED_TEXT_MARKER).touch()
