"""A set of 64-bit hashes on disk: sorted files whose sizes decrease geometrically, if space permits."""

import os
import shutil
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

# About this many hashes are in memory during a merge.
MERGE_HASH_COUNT = 1 << 21
_PREFIX = "hashes-"

Hashes = NDArray[np.uint64]


class HashSet:
    """A file's name holds the range of insertion numbers of its hashes, so no name is used twice."""

    def __init__(self, directory: Path, file_names: Sequence[str]) -> None:
        self._directory = directory
        self.file_names = list(file_names)

    def is_intact(self) -> bool:
        sizes = {path.name: path.stat().st_size for path in self._directory.glob(f"{_PREFIX}*")}
        return all(sizes.get(name) == 8 * len(_parse_range(name)) for name in self.file_names)

    def add_hashes(self, hashes: Hashes) -> NDArray[np.bool_]:
        """Return which elements are the first occurrence of their value. Changes file_names."""
        values, first_indexes = np.unique(hashes, return_index=True)
        for name in self.file_names:
            stored = self._map_file(name)
            is_absent = stored.take(np.searchsorted(stored, values), mode="clip") != values
            values = values[is_absent]
            first_indexes = first_indexes[is_absent]
        if len(values):
            self._store_values(values)
        is_first = np.zeros(len(hashes), np.bool_)
        is_first[first_indexes] = True
        return is_first

    def remove_unused_files(self) -> None:
        """Call this only after file_names is durable."""
        for path in self._directory.glob(f"{_PREFIX}*"):
            if path.name not in self.file_names:
                path.unlink()

    def _store_values(self, values: Hashes) -> None:
        start = _parse_range(self.file_names[-1]).stop if self.file_names else 0
        end = start + len(values)
        arrays = [values]
        # The merged file exists beside its inputs until the commit. It may take half of the free space.
        max_merged_count = shutil.disk_usage(self._directory).free // (2 * 8)
        while self.file_names:
            previous = _parse_range(self.file_names[-1])
            if len(previous) > 2 * (end - start) or end - previous.start > max_merged_count:
                break
            arrays.append(self._map_file(self.file_names.pop()))
            start = previous.start
        self.file_names.append(f"{_PREFIX}{start}-{end}")
        # Hashes are uniform, so equal ranges of values hold similar numbers of them.
        part_count = (end - start) // MERGE_HASH_COUNT + 1
        bounds = np.array([(index << 64) // part_count for index in range(1, part_count)], np.uint64)
        parts = zip(*(np.split(array, np.searchsorted(array, bounds)) for array in arrays), strict=True)
        with (self._directory / self.file_names[-1]).open("wb") as stream:
            for part in parts:
                stream.write(np.sort(np.concatenate(part)).astype("<u8").data)
            stream.flush()
            os.fsync(stream)

    def _map_file(self, name: str) -> Hashes:
        return np.memmap(self._directory / name, "<u8", mode="r")


def _parse_range(file_name: str) -> range:
    return range(*map(int, file_name.removeprefix(_PREFIX).split("-")))
