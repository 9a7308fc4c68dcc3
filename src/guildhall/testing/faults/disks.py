"""Damage to the data directory of a stopped process."""

import os
import random
import shutil
from collections.abc import Mapping
from pathlib import Path

CORRUPTED_BYTES_PER_FILE = 8


def discard_unsynced_writes(
    directory: Path, synced_sizes: Mapping[int, int], generator: random.Random
) -> int:
    """Truncate each file at a random offset in its unsynchronized tail, and return the number of bytes lost.

    synced_sizes is by inode. etcd's files are exempt, because its fsync calls are not recorded.
    """
    lost_byte_count = 0
    for path in list_files(directory):
        status = path.stat()
        synced_size = synced_sizes.get(status.st_ino, 0)
        is_etcd_file = path.relative_to(directory).as_posix().startswith("etcd/member-")
        if status.st_size > synced_size and not is_etcd_file:
            retained_size = generator.randrange(synced_size, status.st_size)
            os.truncate(path, retained_size)
            lost_byte_count += status.st_size - retained_size
    return lost_byte_count


def corrupt_files(directory: Path, generator: random.Random) -> int:
    """Invert random bytes of every file, outside its preallocated tail, and return the number of bytes."""
    corrupted_byte_count = 0
    for path in list_files(directory):
        with path.open("r+b") as file:
            content = file.read().rstrip(b"\0")
            for offset in generator.sample(range(len(content)), min(len(content), CORRUPTED_BYTES_PER_FILE)):
                corrupted_byte_count += os.pwrite(file.fileno(), bytes([content[offset] ^ 0xFF]), offset)
    return corrupted_byte_count


def replace_directory(directory: Path, replacement: Path) -> int:
    """Move replacement to directory, and return the number of files that only directory had."""
    lost_paths = [
        path for path in list_files(directory) if not (replacement / path.relative_to(directory)).exists()
    ]
    shutil.rmtree(directory)
    replacement.rename(directory)
    return len(lost_paths)


def list_files(directory: Path) -> list[Path]:
    return sorted(path for path in directory.rglob("*") if path.is_file())
