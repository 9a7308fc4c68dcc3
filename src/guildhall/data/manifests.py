"""Finds the current files of a dataset that was saved again, because its writer deletes no earlier shard."""

import collections
import functools
import glob
import json
import re
from pathlib import Path

# Hugging Face datasets lists the shards of a dataset in the first, and its splits in the second.
_STATE_FILE = "state.json"
_SPLITS_FILE = "dataset_dict.json"
_SHARD_PATTERN = re.compile(
    r"(?P<prefix>.*)-(?P<index>\d+)-of-(?P<count>\d+)(?:-[0-9a-f]{16})?(?P<suffix>\..+)"
)


def is_metadata_file(path: Path) -> bool:
    if path.name in (_STATE_FILE, "dataset_info.json"):
        return any(glob.iglob("data-*.arrow", root_dir=path.parent))
    return path.name == _SPLITS_FILE


class ManifestReader:
    """Reads each manifest and directory once, so an instance serves one listing."""

    def __init__(self) -> None:
        self._get_names = functools.cache(_read_names)
        self._get_conflicts = functools.cache(_find_shard_conflicts)

    def is_replaced(self, file: Path) -> bool:
        """Return whether file is a shard that the manifest of its dataset or of its splits omits."""
        if file.suffix != ".arrow" or not _SHARD_PATTERN.fullmatch(file.name):
            return False
        return any(
            name not in (self._get_names(path) or (name,)) for path, name in _list_manifests(file).items()
        )

    def find_conflict(self, file: Path) -> Path | None:
        """Return the directory of a shard in which both a dataset and splits were saved, in any order."""
        if file.suffix != ".arrow" or not _SHARD_PATTERN.fullmatch(file.name):
            return None
        for directory in file.parent, file.parent.parent:
            if all(self._get_names(directory / name) is not None for name in (_STATE_FILE, _SPLITS_FILE)):
                return directory
        return None

    def is_cache(self, file: Path) -> bool:
        """Return whether file is another Arrow file of a saved dataset, which can hold its earlier rows."""
        names = self._get_names(file.parent / _STATE_FILE)
        return bool(names) and file.name not in (names or ())

    def find_problem(self, file: Path) -> str | None:
        """Return why it is unknown whether file is current."""
        if not (match := _SHARD_PATTERN.fullmatch(file.name)):
            return None
        if directory := self.find_conflict(file):
            return (
                f"{directory}: refused: it has both {_STATE_FILE} and {_SPLITS_FILE}, so one is from an "
                "earlier save; delete the directory, and save the dataset again"
            )
        if file.suffix == ".arrow":
            for path in _list_manifests(file):
                if self._get_names(path) == frozenset():
                    return f"{path}: refused: it lists no current shard or split; save the dataset again"
            if self._get_names(file.parent / _STATE_FILE):
                return None
        if not (conflict := self._get_conflicts(file.parent).get((match["prefix"], match["suffix"]))):
            return None
        return (
            f"{file.parent}: refused: the files {match['prefix']}-N-of-M{match['suffix']} have {conflict}, "
            "so some are from an earlier export; delete those"
        )


def _list_manifests(file: Path) -> dict[Path, str]:
    """Return each manifest that may exist, with the name that it has for file."""
    return {file.parent / _STATE_FILE: file.name, file.parent.parent / _SPLITS_FILE: file.parent.name}


def _read_names(path: Path) -> frozenset[str] | None:
    """Return None if path does not exist, and no name if it cannot be read."""
    try:
        manifest = json.loads(path.read_bytes())
        if path.name == _SPLITS_FILE:
            return frozenset(manifest["splits"])
        return frozenset(each["filename"] for each in manifest["_data_files"])
    except FileNotFoundError:
        return None
    except (OSError, ValueError, LookupError, TypeError):
        return frozenset()


def _find_shard_conflicts(directory: Path) -> dict[tuple[str, str], str]:
    """By prefix and suffix, return why the shards in directory cannot be those of one export."""
    shards = collections.defaultdict(list)
    for match in filter(None, map(_SHARD_PATTERN.fullmatch, glob.iglob("*-of-*", root_dir=directory))):
        shards[match["prefix"], match["suffix"]].append((int(match["index"]), int(match["count"])))
    conflicts = {}
    for key, numbers in shards.items():
        if len({count for _, count in numbers}) > 1:
            conflicts[key] = "different values of M"
        elif len(set(numbers)) < len(numbers):
            conflicts[key] = "one value of N with different hashes"
    return conflicts
