"""A view of a file that later appends do not extend."""

import io
import os
from pathlib import Path
from typing import TYPE_CHECKING, BinaryIO

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer


def open_prefix(path: Path, size: int | None) -> BinaryIO:
    """Open the first size bytes of path, or the whole file if size is None."""
    return path.open("rb") if size is None else io.BufferedReader(_FilePrefix(io.FileIO(path), size))


class _FilePrefix(io.RawIOBase):
    def __init__(self, file: io.FileIO, size: int) -> None:
        self._file = file
        self._size = size

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def readinto(self, buffer: "WriteableBuffer") -> int | None:
        return self._file.readinto(memoryview(buffer)[: max(0, self._size - self._file.tell())])

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        if whence == os.SEEK_END:
            return self._file.seek(self._size + offset)
        return self._file.seek(offset, whence)

    def close(self) -> None:
        self._file.close()
        super().close()
