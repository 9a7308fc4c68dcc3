"""File writes that survive a crash or a power loss."""

import os
import tempfile
from pathlib import Path

# For secrets and ledger data: only the owner can read the file.
PRIVATE_FILE_MODE = 0o600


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


def write_file_atomically(path: Path, data: bytes | bytearray | memoryview, mode: int = 0o644) -> None:
    """Durably replace path with data. After a failure, path holds all of the old or the new content."""
    descriptor, temporary_name = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.", suffix=".tmp")
    try:
        with os.fdopen(descriptor, "wb") as file:
            os.fchmod(descriptor, mode)
            file.write(data)
            file.flush()
            os.fsync(descriptor)
        os.replace(temporary_name, path)
    except BaseException:
        Path(temporary_name).unlink(missing_ok=True)
        raise
    sync_directory(path.parent)
