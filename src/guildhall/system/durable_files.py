"""File writes that survive a crash or a power loss."""

import contextlib
import os
import stat
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

# For secrets and ledger data: only the owner can read the file.
PRIVATE_FILE_MODE = 0o600
# For certificates and configuration, which a service may read under another user ID.
PUBLIC_FILE_MODE = 0o644


def open_private_descriptor(path: str, flags: int) -> int:
    """An opener for open(), with which a new file gets PRIVATE_FILE_MODE."""
    return os.open(path, flags, PRIVATE_FILE_MODE)


def sync_directory(path: Path) -> None:
    """Make the creation, renaming and removal of the entries of the directory path durable."""
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(path: Path, mode: int = 0o777) -> None:
    """Durably create the directory path and its missing parents. mode applies to path only."""
    if not path.is_dir():
        create_directory(path.parent)
        path.mkdir(mode, exist_ok=True)
        sync_directory(path.parent)


def write_file_atomically(
    path: Path, data: bytes | bytearray | memoryview, mode: int = PRIVATE_FILE_MODE
) -> None:
    with replace_file_atomically(path, mode) as file:
        file.write(data)


def write_file_with_status(path: Path, data: bytes, status: os.stat_result) -> None:
    """Write through a symbolic link, with the mode of status, and with its owner and group if permitted."""
    with replace_file_atomically(path.resolve(), stat.S_IMODE(status.st_mode)) as file:
        for owner_id, group_id in (-1, status.st_gid), (status.st_uid, -1):
            with contextlib.suppress(PermissionError):
                os.fchown(file.fileno(), owner_id, group_id)
        file.write(data)


@contextlib.contextmanager
def replace_file_atomically(path: Path, mode: int = PRIVATE_FILE_MODE) -> Iterator[BinaryIO]:
    """Yield a file that durably replaces path. After a failure, path holds the old or the new content."""
    descriptor, temporary_name = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.", suffix=".tmp")
    try:
        with os.fdopen(descriptor, "wb") as file:
            os.fchmod(descriptor, mode)
            yield file
            file.flush()
            os.fsync(descriptor)
        os.replace(temporary_name, path)
    except BaseException:
        Path(temporary_name).unlink(missing_ok=True)
        raise
    sync_directory(path.parent)
