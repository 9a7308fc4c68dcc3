"""Gives each node its own index, although several may share a data_directory and their first path."""

import contextlib
import fcntl
from pathlib import Path

from guildhall.accounting.manifest import ModelSpec
from guildhall.config import FileSource
from guildhall.data.index.catalog import Catalog
from guildhall.data.index.cleanup import lock_directory


def claim_index(source: FileSource, spec: ModelSpec, data_directory: Path, node_id: str) -> Catalog:
    """Return the index of node_id. An index without an owner goes to the first node that claims it."""
    # The indexer reports an unwritable directory, and the agent can still serve an existing index.
    with contextlib.suppress(OSError):
        data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        with lock_directory(data_directory, fcntl.LOCK_EX):
            catalog = Catalog(source.paths, spec, data_directory, dialect=source.dialect, node_id=node_id)
            catalog.create_directory()
            return catalog
    return Catalog(source.paths, spec, data_directory, dialect=source.dialect, node_id=node_id)
