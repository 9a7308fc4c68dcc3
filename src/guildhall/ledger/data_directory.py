"""Exclusive access to a replica's data directory."""

import contextlib
import fcntl
import os
import time
from collections.abc import Iterator
from pathlib import Path

from guildhall.errors import ConflictError
from guildhall.ledger.etcd.supervisor.commit_position import COMMIT_POSITION_FILE_NAME
from guildhall.system.durable_files import create_directory, sync_directory

REPLACED_PREFIX = "replaced-"


@contextlib.contextmanager
def lock_data_directory(data_directory: Path) -> Iterator[None]:
    """Create data_directory if it is missing, and raise ConflictError if another process uses it."""
    create_directory(data_directory, mode=0o700)
    descriptor = os.open(data_directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ConflictError(
                f"another process uses the directory {data_directory}; stop it first"
            ) from None
        yield
    finally:
        os.close(descriptor)


def check_no_ledger_data(data_directory: Path) -> None:
    if entries := _list_ledger_entries(data_directory):
        raise ConflictError(
            f"data_directory={data_directory} is not empty: it holds {entries[0].name!r}; "
            "`guildhall ledger replace` moves its content aside"
        )


def archive_ledger_data(data_directory: Path, *, include_commit_position: bool) -> Path | None:
    """Move the stopped replica's data to a new subdirectory, and return that; None if there is no data.

    The destination is inside data_directory, which may be a mount point. The commit position stays unless
    include_commit_position is set, because it may be the only evidence that the other disks are old.
    """
    with lock_data_directory(data_directory):
        entries = _list_ledger_entries(data_directory)
        if include_commit_position:
            entries += data_directory.glob(COMMIT_POSITION_FILE_NAME)
        if not entries:
            return None
        destination = data_directory / f"{REPLACED_PREFIX}{time.time_ns()}"
        create_directory(destination)
        for entry in entries:
            entry.rename(destination / entry.name)
        sync_directory(destination)
        sync_directory(data_directory)
        return destination


def _list_ledger_entries(data_directory: Path) -> list[Path]:
    # A new or restored ledger has another ID, so an earlier commit position does not affect it.
    ignored_prefixes = (REPLACED_PREFIX, "lost+found", COMMIT_POSITION_FILE_NAME)
    return sorted(path for path in data_directory.iterdir() if not path.name.startswith(ignored_prefixes))
