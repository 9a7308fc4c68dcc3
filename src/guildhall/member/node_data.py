"""Access to a node's dataset from a process other than its agent."""

import functools
import os
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from guildhall.accounting.quotas import DIGEST_SEPARATOR
from guildhall.config import AgentConfig, FileSource
from guildhall.data.examples import Document, stream_documents
from guildhall.data.file_dataset import DatasetChangedError, FileDataset
from guildhall.data.index.catalog import Catalog
from guildhall.data.index.indexer import Indexer
from guildhall.data.index.report import create_progress_reporter
from guildhall.data.paths import list_data_files
from guildhall.data.sources import Dataset, open_dataset
from guildhall.data.version_1_index import Version1Dataset, write_version_1_indexes
from guildhall.errors import InvalidInputError, PermissionDeniedError


def open_catalog(config: AgentConfig) -> Catalog:
    """Open the agent's own index as it is."""
    directory = config.data_directory
    if directory.exists() and (owner_id := directory.stat().st_uid) != os.geteuid():
        raise PermissionDeniedError(
            f"data_directory={directory} belongs to uid={owner_id}; run this command as that user, "
            "so that the agent can read the index"
        )
    return Catalog(_get_paths(config), config.model, directory)


def update_catalog(catalog: Catalog, process_count: int = 1) -> None:
    """Index what is new, or wait for the agent that does. Progress goes to standard error."""
    report_progress = create_progress_reporter(functools.partial(print, file=sys.stderr))
    Indexer(catalog, process_count, report_progress).update_index()


def stream_left_out_rows(config: AgentConfig) -> Iterator[str]:
    """Read all of the node's files, and yield the file, line and cause of each invalid or unlabelled row."""
    listing = list_data_files(_get_paths(config))
    yield from listing.problems
    for path in listing.files:
        yield from (
            str(each) for each in stream_documents(path, config.model) if not isinstance(each, Document)
        )


def find_recorded_dataset(config: AgentConfig, sample_count: int, digest: str) -> Dataset | None:
    """Return the node's data as it was when the ledger recorded digest, or None if that data is gone."""
    # An index of an earlier release has only the first part, which alone identifies the samples in order.
    ordered_digest = digest.partition(DIGEST_SEPARATOR)[0]
    candidates = _list_candidates(config, sample_count)
    try:
        return next(
            (each for each in candidates if each.digest.partition(DIGEST_SEPARATOR)[0] == ordered_digest),
            None,
        )
    except DatasetChangedError:
        return None


def _list_candidates(config: AgentConfig, sample_count: int) -> Iterator[Dataset]:
    """Yield what the existing indexes hold before anything that requires reading the files."""
    if not isinstance(config.data, FileSource):
        yield open_dataset(config.data, config.model, config.data_directory)
        return
    paths = config.data.paths
    catalog = open_catalog(config)
    if sample_count <= catalog.sample_count:
        yield FileDataset(catalog, sample_count)
    yield Version1Dataset(paths, config.model, config.data_directory, sample_count)
    update_catalog(catalog)
    if sample_count <= catalog.sample_count:
        yield FileDataset(catalog, sample_count)
    with tempfile.TemporaryDirectory(dir=config.data_directory) as directory:
        write_version_1_indexes(paths, config.model, Path(directory), sample_count)
        # Its memory maps outlive the directory.
        dataset = Version1Dataset(paths, config.model, Path(directory), sample_count)
    yield dataset


def _get_paths(config: AgentConfig) -> tuple[Path, ...]:
    if not isinstance(config.data, FileSource):
        raise InvalidInputError(f"node_id={config.name!r} has synthetic data, not files")
    return config.data.paths
