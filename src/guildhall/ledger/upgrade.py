"""The format check with which a replica starts."""

import contextlib
from pathlib import Path

from guildhall.errors import IntegrityError
from guildhall.ledger.etcd.supervisor.bootstrap import BOOTSTRAP_FILE_NAME, read_bootstrap
from guildhall.ledger.etcd.supervisor.promise import ETCD_DIRECTORY_NAME, read_promise, write_promise
from guildhall.ledger.store.step_store import StepStore


def upgrade_data_directory(data_directory: Path) -> None:
    """Mark data_directory with this release's format version. Call this before any other write to it.

    Raises UnsupportedFormatError, without a write, if a later release has used the directory.
    """
    generation = read_promise(data_directory)
    # The promise file may be lost or damaged, so the data's own versions count too.
    StepStore(data_directory).check_formats()
    with contextlib.suppress(OSError, IntegrityError):
        read_bootstrap(data_directory / ETCD_DIRECTORY_NAME / BOOTSTRAP_FILE_NAME)
    # A replica with a full disk must still answer reads. It repeats this write before it joins etcd.
    with contextlib.suppress(OSError):
        write_promise(data_directory, generation)
