"""Disk space that is held back for etcd, which exits when a write fails. Every read needs etcd."""

import os
import shutil
import tempfile
from pathlib import Path
from typing import IO

from guildhall.ledger.etcd.log_files.wal import SEGMENT_BYTES
from guildhall.ledger.etcd.supervisor.storage import MIN_FREE_BYTES

# For snapshots and the growth of the database.
WORKING_BYTES = 16_000_000
# etcd allocates its next log segment before it deletes the previous one.
RESERVE_BYTES = SEGMENT_BYTES + WORKING_BYTES


class DiskReserve:
    """An unnamed file in directory, which takes no space that etcd or min_free_bytes requires."""

    def __init__(self, directory: Path, min_free_bytes: int) -> None:
        self._directory = directory
        self._min_free_bytes = max(min_free_bytes, MIN_FREE_BYTES)
        self._file: IO[bytes] | None = None

    def update_size(self, is_serving: bool) -> None:
        """Release the space if the member needs it, or reserve it if there is enough. Raises OSError."""
        free_bytes = shutil.disk_usage(self._directory).free
        if free_bytes < (WORKING_BYTES if is_serving else MIN_FREE_BYTES):
            self.close()
        elif is_serving and self._file is None and free_bytes >= self._min_free_bytes + 2 * RESERVE_BYTES:
            self._file = tempfile.TemporaryFile(dir=self._directory)  # noqa: SIM115
            os.posix_fallocate(self._file.fileno(), 0, RESERVE_BYTES)

    def close(self) -> None:
        if self._file:
            self._file.close()
            self._file = None
