"""The dataset interface through which an agent reads its private samples."""

from pathlib import Path
from typing import Protocol

from guildhall.accounting.manifest import ModelSpec
from guildhall.config import FileSource, SyntheticSource
from guildhall.data.batch import Batch, Indexes
from guildhall.data.file_dataset import DatasetChangedError, FileDataset
from guildhall.data.synthetic import SyntheticDataset

__all__ = ["Dataset", "DatasetChangedError", "open_dataset"]


class Dataset(Protocol):
    sample_count: int
    # A SHA-256 digest that changes whenever a sample does.
    digest: str

    def read_batch(self, indexes: Indexes) -> Batch:
        """Return the samples at indexes, in that order. Raises DatasetChangedError."""

    def check_unchanged(self, indexes: Indexes) -> None:
        """Raise DatasetChangedError unless the samples that were read at indexes are still current."""


def open_dataset(source: SyntheticSource | FileSource, spec: ModelSpec, cache_directory: Path) -> Dataset:
    """Open source. A new or changed file is read in full and indexed in cache_directory."""
    if isinstance(source, SyntheticSource):
        return SyntheticDataset(source, spec)
    return FileDataset(source.paths, spec, cache_directory)
