"""Expands the files, directories and patterns of a data source."""

import glob
import os
import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from guildhall.data.formats import FORMATS, find_format
from guildhall.data.tables import TableFinder
from guildhall.errors import InvalidInputError

# Hidden files, Spark's _SUCCESS and _temporary, and the lock files of spreadsheets.
_IGNORED_PREFIXES = (".", "_", "~$")
_WILDCARD = re.compile(r"[*?]")
_WILDCARD_OR_RANGE = re.compile(r"[*?]|\[!?(?:\w-\w)+\]")


@dataclass
class FileListing:
    files: list[Path] = field(default_factory=list)
    # Files in a directory, or matches of a pattern, whose extension names no data format.
    ignored_count: int = 0
    problems: list[str] = field(default_factory=list)


def list_data_files(paths: Sequence[Path]) -> FileListing:
    """List each file once: in the order of paths, and by name within a directory or pattern.

    The files of a table format are left out, and the table is listed as a problem.
    """
    listing = FileListing()
    for path in paths:
        file_count = len(listing.files)
        if os.path.isfile(path):
            listing.files.append(path.absolute())
            continue
        matches = [str(path)] if os.path.exists(path) else _expand_pattern(path)
        for match in map(Path, matches):
            expanded_names = set(match.parts) - set(path.parts)
            if not any(name.startswith(_IGNORED_PREFIXES) for name in expanded_names):
                _add_path(listing, match.absolute(), ancestors=())
        if len(listing.files) == file_count:
            cause = f"has no {', '.join(FORMATS)} file" if matches else "does not exist and matches no file"
            if not matches and "[" in str(path):
                cause += "; square brackets are a pattern only in a name that also has * or ?, "
                cause += "or as a range in a path that has one"
            listing.problems.append(f"{path}: {cause}")
    finder = TableFinder()
    table_problems = {file: finder.find_problem(file) for file in listing.files}
    listing.files = [file for file, problem in table_problems.items() if problem is None]
    listing.problems[:0] = dict.fromkeys(filter(None, table_problems.values()))
    return listing


def require_data_files(paths: Sequence[Path]) -> list[Path]:
    """Like list_data_files, but raises InvalidInputError unless each of paths supplies a file."""
    listing = list_data_files(paths)
    if listing.problems:
        raise InvalidInputError(listing.problems[0])
    return listing.files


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
    if find_format(path) and os.path.isfile(path):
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
            if not name.startswith(_IGNORED_PREFIXES):
                _add_path(listing, path / name, (*ancestors, directory))
