"""Finds the files of an index after they were moved or copied."""

import collections
import glob
import itertools
import os
from collections.abc import Iterator, Sequence
from pathlib import Path

from msgspec.structs import replace

from guildhall.data.index.catalog import Catalog, read_signature
from guildhall.data.index.changes import DatasetChangedError, group_segments, has_indexed_content
from guildhall.data.paths import list_data_files
from guildhall.formats.indexes import FileState, Segment


def relocate_files(catalog: Catalog, sample_count: int) -> None:
    """In memory, point each file of the first sample_count samples to its content within catalog.paths.

    Raises DatasetChangedError if no listed file has that content.
    """
    paths_by_suffix: dict[tuple[str, ...], list[Path]] = collections.defaultdict(list)
    for path in list_data_files(catalog.paths, catalog.directory.parent).files:
        for suffix in _list_suffixes(path):
            paths_by_suffix[suffix].append(path)
    segment_count = 1 + sum(segment.total_sample_count < sample_count for segment in catalog.segments)
    for file_index, segments in group_segments(catalog.segments[:segment_count]).items():
        state = replace(catalog.files[file_index], end=segments[-1].end)
        indexed_path = Path(os.fsdecode(state.path))
        listed_paths = (each for suffix in _list_suffixes(indexed_path) for each in paths_by_suffix[suffix])
        candidates = itertools.chain(listed_paths, _list_unlisted_files(catalog.paths, indexed_path))
        match = next((each for each in candidates if _has_segments(each, state, segments)), None)
        if match is None:
            raise DatasetChangedError(f"{indexed_path}: no file in paths has its indexed content")
        catalog.files[file_index] = replace(state, path=bytes(match))


def _list_unlisted_files(paths: Sequence[Path], indexed_path: Path) -> Iterator[Path]:
    """An earlier release also listed the replaced shards and deleted files within paths."""
    for path in paths:
        yield from path.rglob(glob.escape(indexed_path.name))
        if any(each.match(str(path.absolute())) for each in (indexed_path, *indexed_path.parents)):
            yield indexed_path


def _list_suffixes(path: Path) -> list[tuple[str, ...]]:
    """Return the longest first. The last is empty, so it also matches a file that was renamed."""
    return [path.parts[start:] for start in range(len(path.parts) + 1)]


def _has_segments(path: Path, state: FileState, segments: Sequence[Segment]) -> bool:
    try:
        signature = read_signature(path)
    except OSError:
        return False
    is_unchanged = (bytes(path), signature) == (state.path, state.signature)
    return is_unchanged or has_indexed_content(path, signature, state, segments)
