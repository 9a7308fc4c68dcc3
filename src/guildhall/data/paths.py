"""Expands the files, directories and patterns of a data source."""

import glob
import os
import re
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from guildhall.accounting.records import compute_sha256
from guildhall.data.formats import FORMATS, find_format, find_unreadable_codec
from guildhall.data.manifests import ManifestReader, is_metadata_file
from guildhall.data.tables import TableFinder
from guildhall.errors import InvalidInputError

# Hidden files, Spark's _SUCCESS and _temporary, and the lock files of spreadsheets.
_IGNORED_PREFIXES = (".", "_", "~$")
# Where file servers keep deleted files, snapshots and earlier versions, in lower case.
_TRASH_PREFIXES = ("@gmt-", "network recycle bin")
_TRASH_NAMES = frozenset(
    (
        *("#recycle", "#snapshot", "@eadir", "@sharesnap", "@synologydrive"),  # Synology
        *("@recycle", "@recycle.bin", "@recently-snapshot"),  # QNAP
        *("$recycle.bin", "recycler", "recycle bin", "system volume information", "dfsrprivate"),  # Windows
        *("~snapshot", "~snapsht"),  # NetApp
        *("files_trashbin", "files_versions"),  # Nextcloud
        *("recyclebin", "recycle_bin", "recycle-bin", "recycle.bin"),  # Samba
        *("trashbox", "network trash folder", "@snapshot", "@snapshots", "lost+found"),
    )
)
# In data_directory, an empty file for each path that has existed although its name could be a pattern.
_LITERAL_PATHS_DIRECTORY = "literal-paths"
# Hugging Face datasets saves its rows under such names. Its other Arrow files are caches of earlier rows.
_SAVED_ARROW_PREFIX = "data-"
# Deleted files or a class of texts can be in a directory with one of these names, in lower case.
_POSSIBLE_TRASH_NAMES = ("trash", "deleted items")
_WILDCARD = re.compile(r"[*?]")
_WILDCARD_OR_RANGE = re.compile(r"[*?]|\[!?(?:\w-\w)+\]")


@dataclass
class FileListing:
    files: list[Path] = field(default_factory=list)
    # Files in a directory, or matches of a pattern, whose extension names no data format.
    ignored_count: int = 0
    problems: list[str] = field(default_factory=list)


def list_data_files(paths: Sequence[Path], data_directory: Path | None = None) -> FileListing:
    """List each file once: in the order of paths, and by name within a directory or pattern.

    The files of a table format are left out, and the table is listed as a problem. No path that
    record_literal_paths has recorded in data_directory is a pattern.
    """
    listing, manifests = FileListing(), ManifestReader()
    for path in paths:
        file_count = len(listing.files)
        if os.path.isfile(path):
            listing.files.append(path.absolute())
            continue
        if removed_path := _find_removed_path(path, data_directory):
            listing.problems.append(
                f"{removed_path}: no longer exists, and is no pattern, because it was listed as a name"
            )
            continue
        matches = [str(path)] if os.path.exists(path) else _expand_pattern(path)
        for match in map(Path, matches):
            expanded_names = set(match.parts) - set(path.parts)
            if any(map(_is_ignored_name, expanded_names)):
                continue
            if trash_name := next((each for each in expanded_names if _may_be_trash(each)), None):
                _report_trash(listing, Path(*match.parts[: match.parts.index(trash_name) + 1]).absolute())
            elif path.suffix == ".arrow" and os.path.isfile(match) and not manifests.is_cache(match):
                listing.files.append(match.absolute())
            else:
                _add_path(listing, match.absolute(), ancestors=())
        if len(listing.files) == file_count:
            cause = f"has no {', '.join(FORMATS)} file" if matches else "does not exist and matches no file"
            if matches and listing.ignored_count:
                cause += "; extract ZIP, tar and other archives first"
            if not matches and "[" in str(path):
                cause += "; square brackets are a pattern only in a name that also has * or ?, "
                cause += "or as a range in a path that has one"
            listing.problems.append(f"{path}: {cause}")
    finder = TableFinder()
    current_files = [file for file in listing.files if not manifests.is_replaced(file)]
    listing.ignored_count += len(listing.files) - len(current_files)
    table_problems = {
        file: finder.find_problem(file) or manifests.find_problem(file) for file in current_files
    }
    listing.files = [file for file, problem in table_problems.items() if problem is None]
    listing.problems[:0] = dict.fromkeys(filter(None, table_problems.values()))
    return listing


def require_data_files(paths: Sequence[Path]) -> list[Path]:
    """Like list_data_files, but raises InvalidInputError unless each of paths supplies a file."""
    listing = list_data_files(paths)
    if listing.problems:
        raise InvalidInputError(listing.problems[0])
    return listing.files


def record_literal_paths(
    paths: Sequence[Path], data_directory: Path, indexed_files: Iterable[Path] = ()
) -> None:
    """Record each of paths and their parents that could be a pattern, and exists or has an indexed file."""
    candidates = {each for path in paths for each in _list_possible_patterns(path)}
    literal_paths = set(filter(os.path.lexists, candidates))
    if candidates - literal_paths:
        indexed_names = [f"{file}{os.sep}" for file in indexed_files]
        literal_paths.update(
            each for each in candidates if any(name.startswith(f"{each}{os.sep}") for name in indexed_names)
        )
    for marker in (_get_marker(path, data_directory) for path in literal_paths):
        if not marker.exists():
            marker.parent.mkdir(mode=0o700, exist_ok=True)
            marker.touch()


def _find_removed_path(path: Path, data_directory: Path | None) -> Path | None:
    if data_directory:
        for each in _list_possible_patterns(path):
            if os.path.exists(_get_marker(each, data_directory)) and not os.path.exists(each):
                return each
    return None


def _list_possible_patterns(path: Path) -> list[Path]:
    return [
        each for each in (path.absolute(), *path.absolute().parents) if _WILDCARD_OR_RANGE.search(each.name)
    ]


def _get_marker(path: Path, data_directory: Path) -> Path:
    return data_directory / _LITERAL_PATHS_DIRECTORY / compute_sha256(os.fsencode(os.path.abspath(path)))


def _is_ignored_name(name: str) -> bool:
    return name.lower().startswith(_IGNORED_PREFIXES + _TRASH_PREFIXES) or name.lower() in _TRASH_NAMES


def _may_be_trash(name: str) -> bool:
    return name.lower() in _POSSIBLE_TRASH_NAMES


def _report_trash(listing: FileListing, directory: Path) -> None:
    problem = f"{directory}: left out, because it may hold deleted files; to use it, rename it"
    if problem not in listing.problems:
        listing.problems.append(problem)


def _is_data_file(path: Path) -> bool:
    """One with an unreadable compression counts, so that it is refused by name, unless it was extracted."""
    if is_metadata_file(path):
        return False
    if file_format := find_format(path):
        return file_format != "arrow" or path.name.startswith(_SAVED_ARROW_PREFIX)
    extracted_path = path.with_suffix("")
    return bool(find_unreadable_codec(path) and find_format(extracted_path)) and not extracted_path.exists()


def _expand_pattern(path: Path) -> list[str]:
    """A name without * or ? is literal, so that export1.csv never replaces a removed export[1].csv.

    So is an existing directory, such as that of the configuration file, which precedes a relative pattern.
    """
    directory = next(filter(os.path.isdir, path.parents), path.parent)
    names = path.relative_to(directory).parts
    # In a path with a wildcard, a range such as [1-6] also makes its name a pattern.
    syntax = _WILDCARD_OR_RANGE if any(map(_WILDCARD.search, names)) else _WILDCARD
    patterns = [name if syntax.search(name) else glob.escape(name) for name in names]
    # The suffix gives the order of glob.glob, on which the digests of released datasets depend.
    suffix = os.sep if path.name == "**" else ""
    return sorted(f"{match}{suffix}" for match in _match_names(directory, patterns))


def _match_names(path: Path, names: Sequence[str], ancestors: tuple[str, ...] = ()) -> Iterator[Path]:
    """ancestors holds the resolved directories that ** has entered, to end a cycle of symbolic links."""
    if not names:
        yield path
    elif names[0] != "**":
        for name in glob.iglob(names[0], root_dir=path):
            yield from _match_names(path / name, names[1:])
    elif os.path.isdir(path) and (directory := os.path.realpath(path)) not in ancestors:
        yield from _match_names(path, names[1:])
        for name in glob.iglob("*/", root_dir=path):
            yield from _match_names(path / name, names, (*ancestors, directory))


def _add_path(listing: FileListing, path: Path, ancestors: tuple[Path, ...]) -> None:
    """ancestors holds the resolved directories above path, to end a cycle of symbolic links."""
    if os.path.isfile(path) and _is_data_file(path):
        listing.files.append(path)
    elif not os.path.isdir(path):
        listing.ignored_count += 1
    elif (directory := path.resolve()) not in ancestors:
        try:
            names = sorted(os.listdir(path))
        except OSError as error:
            listing.problems.append(f"{path}: {error.strerror}")
            return
        for name in names:
            if _may_be_trash(name) and os.path.isdir(path / name):
                _report_trash(listing, path / name)
            elif not _is_ignored_name(name):
                _add_path(listing, path / name, (*ancestors, directory))
