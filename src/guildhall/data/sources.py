"""The dataset interface through which an agent reads its private samples."""

from pathlib import Path
from typing import Protocol

from guildhall.accounting.manifest import ModelSpec
from guildhall.config import FileSource, SyntheticSource
from guildhall.data.batch import Batch, Indexes
from guildhall.data.file_dataset import FileDataset
from guildhall.data.index.catalog import Catalog
from guildhall.data.index.changes import DatasetChangedError
from guildhall.data.index.indexer import Indexer
from guildhall.data.index.report import require_samples
from guildhall.data.synthetic import SyntheticDataset

__all__ = ["Dataset", "DatasetChangedError", "open_dataset"]


class Dataset(Protocol):
    sample_count: int
    # A SHA-256 digest that changes whenever a sample does. See accounting.control.quotas.DIGEST_SEPARATOR.
    digest: str

    def read_batch(self, indexes: Indexes) -> Batch:
        """Return the samples at indexes, in that order. Raises DatasetChangedError."""


def open_dataset(source: SyntheticSource | FileSource, spec: ModelSpec, cache_directory: Path) -> Dataset:
    """Open source, after indexing what is new in cache_directory. Raises InvalidInputError if it is empty."""
    if isinstance(source, SyntheticSource):
        return SyntheticDataset(source, spec)
    catalog = Catalog(source.paths, spec, cache_directory, dialect=source.dialect)
    Indexer(catalog).update_index()
    require_samples(catalog)
    return FileDataset(catalog, catalog.sample_count)
