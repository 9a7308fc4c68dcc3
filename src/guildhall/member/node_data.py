"""Access to a node's dataset from a process other than its agent. Nothing here writes to its index."""

import contextlib
import functools
import os
import shutil
import sys
import tempfile
import weakref
from collections.abc import Iterator
from pathlib import Path

from guildhall.accounting.control.quotas import DIGEST_SEPARATOR
from guildhall.config import AgentConfig, FileSource
from guildhall.data.examples import Document, stream_documents
from guildhall.data.file_dataset import FileDataset
from guildhall.data.index.catalog import INDEX_PREFIX, TEMPORARY_INDEX_PREFIX, Catalog
from guildhall.data.index.changes import DatasetChangedError
from guildhall.data.index.indexer import Indexer
from guildhall.data.index.relocation import relocate_files
from guildhall.data.index.report import create_progress_reporter, require_samples
from guildhall.data.paths import list_data_files
from guildhall.data.sources import Dataset, open_dataset
from guildhall.data.token_counts import measure_mean_token_count
from guildhall.data.version_1_index import Version1Dataset, write_version_1_indexes
from guildhall.errors import GuildhallError, InvalidInputError, PermissionDeniedError
from guildhall.formats.indexes import CATALOG_FILE

INSPECTED_SAMPLE_COUNT = 2000


def open_catalog(config: AgentConfig) -> Catalog:
    """Open the agent's own index as it is."""
    directory = config.data_directory
    if directory.exists() and (owner_id := directory.stat().st_uid) != os.geteuid():
        raise PermissionDeniedError(
            f"data_directory={directory} belongs to uid={owner_id}; run this command as that user, "
            "so that it has the same access as the agent"
        )
    source = _get_source(config)
    return Catalog(
        source.paths, config.model, directory, dialect=source.dialect, node_id=config.name, is_read_only=True
    )


def open_readable_catalog(config: AgentConfig, process_count: int = 1) -> Catalog:
    """Return the agent's index, or a temporary one while the agent has none that it would train on."""
    catalog = open_catalog(config)
    if not catalog.generation or catalog.is_outdated:
        catalog = _create_temporary_catalog(config)
        _update_catalog(catalog, process_count)
    return catalog


def index_current_files(config: AgentConfig, process_count: int = 1) -> Catalog:
    """Return what the agent's index will hold once it is up to date. Its samples cannot be read.

    Only rows that the agent has not indexed are parsed.
    """
    source, catalog = open_catalog(config), _create_temporary_catalog(config)
    # If the agent replaces a file meanwhile, the copy is not intact, and is rebuilt.
    with contextlib.suppress(FileNotFoundError):
        for name in CATALOG_FILE, *source.hash_files:
            if source.generation:
                shutil.copyfile(source.directory / name, catalog.directory / name)
    _update_catalog(catalog, process_count)
    return catalog


def _create_temporary_catalog(config: AgentConfig) -> Catalog:
    """Return an empty index in data_directory, which is deleted with the returned object."""
    try:
        config.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        directory = Path(tempfile.mkdtemp(prefix=TEMPORARY_INDEX_PREFIX, dir=config.data_directory))
    except OSError as error:
        raise InvalidInputError(f"data_directory={config.data_directory}: {error.strerror}") from error
    source = _get_source(config)
    catalog = Catalog(
        source.paths, config.model, config.data_directory, dialect=source.dialect, name=directory.name
    )
    weakref.finalize(catalog, shutil.rmtree, directory, ignore_errors=True)
    return catalog


def _update_catalog(catalog: Catalog, process_count: int = 1) -> None:
    """Index what is new. Progress goes to standard error."""
    report_progress = create_progress_reporter(functools.partial(print, file=sys.stderr))
    Indexer(catalog, process_count, report_progress).update_index()


def stream_left_out_rows(config: AgentConfig) -> Iterator[str]:
    """Read all of the node's files, and yield the file, line and cause of each row that is left out."""
    source = _get_source(config)
    listing = list_data_files(source.paths, config.data_directory)
    yield from listing.problems
    for path in listing.files:
        yield from (
            str(each)
            for each in stream_documents(path, config.model, source.dialect, reports_lost_targets=True)
            if not isinstance(each, Document)
        )


def estimate_mean_token_count(catalog: Catalog) -> float:
    """Count the tokens that the encoder reads in a visit. Raises InvalidInputError if nothing is indexed."""
    require_samples(catalog)
    dataset = FileDataset(catalog, catalog.sample_count)
    return measure_mean_token_count(dataset, catalog.spec, INSPECTED_SAMPLE_COUNT)


def find_recorded_dataset(config: AgentConfig, sample_count: int, digest: str) -> Dataset | None:
    """Return the node's data as it was when the ledger recorded digest, or None if that data is gone."""
    return next(
        (each for each in _list_candidates(config, sample_count, digest) if _has_digest(each, digest)), None
    )


def list_indexed_datasets(config: AgentConfig, sample_count: int, digest: str) -> list[FileDataset]:
    """Return each existing index with digest. Those of two readers can differ in what an exclusion omits."""
    datasets = _list_indexed_candidates(config, sample_count, digest)
    return [each for each in datasets if _has_digest(each, digest)]


def _list_indexed_candidates(config: AgentConfig, sample_count: int, digest: str) -> Iterator[FileDataset]:
    for catalog in _list_catalogs(config, sample_count, digest):
        with contextlib.suppress(DatasetChangedError):
            relocate_files(catalog, sample_count)
            yield FileDataset(catalog, sample_count)


def _has_digest(dataset: Dataset, digest: str) -> bool:
    # An index of an earlier release has only the first part, which alone identifies the samples in order.
    return dataset.digest.partition(DIGEST_SEPARATOR)[0] == digest.partition(DIGEST_SEPARATOR)[0]


def _list_candidates(config: AgentConfig, sample_count: int, digest: str) -> Iterator[Dataset]:
    """Yield what the existing indexes hold before anything that requires parsing the files."""
    if not isinstance(config.data, FileSource):
        yield open_dataset(config.data, config.model, config.data_directory)
        return
    paths = config.data.paths
    yield from _list_indexed_candidates(config, sample_count, digest)
    yield Version1Dataset(paths, config.model, config.data_directory, sample_count)
    catalog = _create_temporary_catalog(config)
    with contextlib.suppress(DatasetChangedError):
        _update_catalog(catalog)
        if sample_count <= catalog.sample_count:
            yield FileDataset(catalog, sample_count)
    for name, original_directory in ("original-rows", config.data_directory), ("first-rows", None):
        directory = catalog.directory / name
        write_version_1_indexes(paths, config.model, directory, sample_count, original_directory)
        # Its memory maps outlive the directory.
        yield Version1Dataset(paths, config.model, directory, sample_count)


def _list_catalogs(config: AgentConfig, sample_count: int, digest: str) -> Iterator[Catalog]:
    """Yield the indexes in data_directory that may have digest. A copy has the name of its original."""
    own = open_catalog(config)
    if own.segments and sample_count <= own.segments[-1].total_sample_count:
        yield own
    for directory in sorted(set(config.data_directory.glob(f"{INDEX_PREFIX}*/")) - {own.directory}):
        try:
            catalog = Catalog(own.paths, own.spec, directory.parent, name=directory.name, is_read_only=True)
        except GuildhallError:
            # Another node that shares data_directory may run a later release.
            continue
        # A digest within a segment requires parsing it, but this index may belong to another model.
        is_segment_end = any(segment.total_sample_count == sample_count for segment in catalog.segments)
        if is_segment_end:
            if _has_digest(FileDataset(catalog, sample_count), digest):
                yield catalog
        elif directory.name.startswith(own.directory.name) and sample_count < catalog.sample_count:
            yield catalog


def _get_source(config: AgentConfig) -> FileSource:
    if not isinstance(config.data, FileSource):
        raise InvalidInputError(f"node_id={config.name!r} has synthetic data, not files")
    return config.data
