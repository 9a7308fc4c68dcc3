"""Results that a restarted replica would need seconds or minutes to compute again.

store/cache-VERSION/NAME holds one frame. The files are derived and may be deleted. Each value names a hash of
the chain for which it holds, and its reader must compare that. See journal/large-cooperative.md.
"""

import contextlib
from pathlib import Path
from typing import TypeVar

import msgspec

from guildhall.formats.frames import decode_frame, encode_frames
from guildhall.formats.versions import SNAPSHOT_FORMAT
from guildhall.ledger.store.files import FileTree, read_file

T = TypeVar("T")


class CacheFiles:
    def __init__(self, store_directory: Path) -> None:
        # The values contain parts of snapshots.
        self._directory = store_directory / f"cache-{SNAPSHOT_FORMAT.version}"
        self._files = FileTree()
        self._files.mark_changed(self._directory)

    def measure_size(self) -> int:
        return self._files.measure_size()

    def read_value(self, name: str, value_type: type[T]) -> T | None:
        """Return None if the file is missing or damaged."""
        with contextlib.suppress(msgspec.DecodeError):
            body = decode_frame(read_file(self._directory / name), 0)
            return msgspec.msgpack.decode(body or b"", type=value_type)
        return None

    def write_value(self, name: str, value: object) -> None:
        """Has no effect if the disk refuses the write."""
        with contextlib.suppress(OSError):
            self._files.replace_file(self._directory / name, encode_frames([msgspec.msgpack.encode(value)]))
