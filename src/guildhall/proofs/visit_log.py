"""A node's log of the updates that it has sent.

A file is a header line and rows of VISIT_DTYPE. It has no gaps, because a process starts a new file whenever
it may have missed a row. Rows are not synchronized to the disk, so a power loss can remove the last ones.
An empty last file tells a reader that rows may be missing after the previous one.
"""

import contextlib
import hashlib
import io
import logging
import math
import re
import struct
import time
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from guildhall.errors import InvalidInputError
from guildhall.formats.versions import VISIT_LOG_FORMAT
from guildhall.system.durable_files import PRIVATE_FILE_MODE, create_directory, open_private_descriptor

MAX_FILE_BYTES = 16 << 20
# The oldest files are deleted beyond this, which is about 7 million updates.
MAX_LOG_BYTES = 256 << 20
RETRY_INTERVAL_SECONDS = 60.0
# The value of totals_hash and gains_hash on a node that leaves its rules to the worker.
NO_HASH = 0

# An empty file that exists before any row is written. Renaming it needs neither an inode nor a data block.
_SPARE_FILE = "spare"
_HEADER = b"guildhall visit log %d\n" % VISIT_LOG_FORMAT.version
_ROW = struct.Struct("<qIqHBQQ")

logger = logging.getLogger(__name__)


class LoggedVisit(NamedTuple):
    step: int
    node_index: int
    sample_start: int
    sample_count: int
    attempt: int
    # The results of hash_skill_values for the request's totals and the reply's gains.
    totals_hash: int = NO_HASH
    gains_hash: int = NO_HASH


VISIT_DTYPE = np.dtype(
    [(name, f"<{code}") for name, code in zip(LoggedVisit._fields, _ROW.format[1:], strict=True)]
)


class VisitLog:
    """A failed write is logged, and never stops training."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._file: io.FileIO | None = None
        self._byte_count = 0
        self._retry_time = -math.inf
        # The directory can come from a power loss or from an old disk.
        self._mark_gap()

    def append_visit(self, visit: LoggedVisit) -> None:
        """Raises InvalidInputError for a value that no entry can have."""
        try:
            row = _ROW.pack(*visit)
        except struct.error as error:
            raise InvalidInputError(f"{visit} cannot be logged: {error}") from error
        if time.monotonic() < self._retry_time:
            return
        try:
            if self._file is None or self._byte_count >= MAX_FILE_BYTES:
                self.close()
                self._file, row = self._create_file(), _HEADER + row
            if self._file.write(row) != len(row):
                raise OSError("the disk is full")
            self._byte_count += len(row)
        except OSError as error:
            logger.warning("cannot write the visit log in %s: %s", self._directory, error)
            self._retry_time = time.monotonic() + RETRY_INTERVAL_SECONDS
            self.close()
            self._mark_gap()

    def close(self) -> None:
        if self._file:
            with contextlib.suppress(OSError):
                self._file.close()
        self._file, self._byte_count = None, 0

    def _mark_gap(self) -> None:
        with contextlib.suppress(OSError):
            self._ensure_empty_file()

    def _create_file(self) -> io.FileIO:
        path = self._ensure_empty_file()
        (self._directory / _SPARE_FILE).touch(PRIVATE_FILE_MODE)
        return io.FileIO(path, "a", opener=open_private_descriptor)

    def _ensure_empty_file(self) -> Path:
        """Return the last file, after adding one unless it is empty."""
        create_directory(self._directory, 0o700)
        paths, byte_count = list_log_files(self._directory), MAX_FILE_BYTES
        if paths and paths[-1].stat().st_size == 0:
            return paths[-1]
        for path in reversed(paths):
            byte_count += path.stat().st_size
            if byte_count > MAX_LOG_BYTES:
                path.unlink()
        spare_path = self._directory / _SPARE_FILE
        spare_path.touch(PRIVATE_FILE_MODE)
        return spare_path.rename(self._directory / f"{int(paths[-1].name) + 1 if paths else 0:08}")


def get_log_directory(data_directory: Path, node_id: str) -> Path:
    return data_directory / f"visits-{node_id}"


def list_log_files(directory: Path) -> list[Path]:
    """Return the files from the oldest to the newest."""
    return sorted(directory.glob("[0-9]" * 8))


def read_log_file(path: Path) -> NDArray[np.void]:
    """Omits a partial last row, and the zeros that a power loss can leave instead of the header or rows."""
    data = path.read_bytes()
    if not (header := re.match(rb"guildhall visit log ([0-9]+)\n", data)):
        return np.zeros(0, VISIT_DTYPE)
    VISIT_LOG_FORMAT.check_version(int(header[1]), path)
    rows = np.frombuffer(data, VISIT_DTYPE, (len(data) - header.end()) // _ROW.size, header.end())
    return np.asarray(rows[rows["sample_count"] > 0])


def hash_skill_values(values: Mapping[str, int]) -> int:
    """values are totals or gains, by skill. A missing skill equals one with value 0."""
    data = msgspec.json.encode(sorted((skill, value) for skill, value in values.items() if value))
    return int.from_bytes(hashlib.sha256(data).digest()[:8], "little")
