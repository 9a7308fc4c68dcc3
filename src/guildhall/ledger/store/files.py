"""Durable file operations below one directory, with an account of the space in use."""

import contextlib
import io
import logging
import os
import time
from collections import Counter, deque
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import BinaryIO, TypeVar

from guildhall.system.durable_files import (
    PRIVATE_FILE_MODE,
    create_directory,
    sync_directory,
    write_file_atomically,
)
from guildhall.system.limits import is_limit_error

T = TypeVar("T")

READ_BUFFER_BYTES = 64 << 10
# No write lasts this long, so an older temporary file was left by a crash.
TEMPORARY_FILE_LIFETIME_SECONDS = 3600

logger = logging.getLogger(__name__)


def parse_file(path: Path, read_content: Callable[[BinaryIO], T], offset: int = 0) -> T:
    """A missing or unreadable file reads as empty, which fails every checksum.

    Raises OSError if the process lacks descriptors or memory, because the file may be intact.
    """
    try:
        with path.open("rb", READ_BUFFER_BYTES) as file:
            file.seek(offset)
            return read_content(file)
    except OSError as error:
        if is_limit_error(error):
            raise
        if not isinstance(error, FileNotFoundError):
            logger.warning("cannot read path=%s: %s", path, error)
        return read_content(io.BytesIO())


def read_file(path: Path, offset: int = 0, size: int = -1) -> bytes:
    return parse_file(path, lambda file: file.read(size), offset)


def list_names(directory: Path) -> set[str]:
    """Return the entry names of directory; none if it is missing or unreadable."""
    try:
        return set(os.listdir(directory))
    except OSError as error:
        if is_limit_error(error):
            raise
        return set()


def evict_cached_pages(path: Path) -> None:
    """Release the file's pages, so that its next read reaches the disk."""
    with contextlib.suppress(OSError), path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class FileTree:
    """Any thread may write. Only one thread may call measure_size."""

    def __init__(self) -> None:
        self._directory_sizes: Counter[Path] = Counter()
        self._changed_directories: set[Path] = set()
        # The bytes that each write has added to a directory since measure_size.
        self._additions: deque[tuple[Path, int]] = deque()
        # The monotonic start time of each write in progress.
        self._write_start_times: dict[object, float] = {}

    def mark_changed(self, directory: Path) -> None:
        self._changed_directories.add(directory)

    def replace_file(self, path: Path, data: bytes) -> None:
        with self._track_write():
            create_directory(path.parent)
            is_new = not path.exists()
            write_file_atomically(path, data, PRIVATE_FILE_MODE)
        if is_new:
            self._additions.append((path.parent, len(data)))
        else:
            self.mark_changed(path.parent)

    def write_files(self, contents: Mapping[Path, bytes]) -> None:
        """Durably write files that a reader verifies by digest. After a crash, a new file may be incomplete.

        All new files are written before the first fsync, so that they share a commit of the file system's
        journal. An existing file may have been acknowledged, so it is replaced atomically.
        """
        new_files: dict[Path, io.BufferedWriter] = {}
        with self._track_write(), contextlib.ExitStack() as open_files, contextlib.ExitStack() as rollback:
            for path, data in contents.items():
                create_directory(path.parent)
                try:
                    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, PRIVATE_FILE_MODE)
                except FileExistsError:
                    self.replace_file(path, data)
                    continue
                rollback.callback(self.delete_file, path)
                file = new_files[path] = open_files.enter_context(os.fdopen(descriptor, "wb"))
                file.write(data)
                file.flush()
                # For dirty pages, this starts the writeback.
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
                self._additions.append((path.parent, len(data)))
            for file in new_files.values():
                os.fsync(file.fileno())
                # The next write reuses these pages. In a virtual machine, new ones cost more than the fsync.
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            for directory in sorted({path.parent for path in new_files}):
                sync_directory(directory)
            rollback.pop_all()

    def append_to_file(self, path: Path, data: bytes, expected_size: int) -> bool:
        """Durably append data. Returns False, without writing, unless path has expected_size bytes."""
        try:
            with self._track_write(), path.open("r+b") as file:
                if file.seek(0, os.SEEK_END) != expected_size:
                    return False
                if data:
                    file.write(data)
                    file.flush()
                    os.fsync(file.fileno())
        except FileNotFoundError:
            return False
        self._additions.append((path.parent, len(data)))
        return True

    def delete_file(self, path: Path) -> None:
        path.unlink(missing_ok=True)
        self.mark_changed(path.parent)

    def delete_temporary_files(self, directory: Path) -> None:
        for path in directory.glob(".*.tmp"):
            with contextlib.suppress(FileNotFoundError):
                if time.time() - path.stat().st_mtime > TEMPORARY_FILE_LIFETIME_SECONDS:
                    self.delete_file(path)

    def measure_size(self) -> int:
        """Return the total size in bytes. Lists only the directories that were marked as changed.

        A write that overlaps a listing counts twice until the next listing of its directory.
        """
        while self._additions:
            directory, byte_count = self._additions.popleft()
            self._directory_sizes[directory] += byte_count
        for _ in range(len(self._changed_directories)):
            directory = self._changed_directories.pop()
            self._directory_sizes[directory] = 0
            for name in list_names(directory):
                with contextlib.suppress(OSError):
                    self._directory_sizes[directory] += os.path.getsize(os.path.join(directory, name))
        return sum(self._directory_sizes.values())

    def measure_pending_write_seconds(self) -> float:
        """Return the age of the oldest write in progress, or 0. Never blocks on the disk."""
        now = time.monotonic()
        return now - min(self._write_start_times.copy().values(), default=now)

    @contextlib.contextmanager
    def _track_write(self) -> Iterator[None]:
        self._write_start_times[key := object()] = time.monotonic()
        try:
            yield
        finally:
            del self._write_start_times[key]
