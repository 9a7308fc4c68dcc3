"""The format version of a data file's index directory. An index of an earlier version is rebuilt."""

from pathlib import Path

from guildhall.formats.versions import INDEX_FORMAT

# The version is the rest of an empty file's name. Release 0.1.0 wrote no such file.
_MARKER_PREFIX = "format-version-"


def mark_index_directory(directory: Path) -> None:
    """Raises UnsupportedFormatError, without a write, if a later release has used directory."""
    for marker in directory.glob(f"{_MARKER_PREFIX}*"):
        if (version := marker.name.removeprefix(_MARKER_PREFIX)).isdecimal():
            INDEX_FORMAT.check_version(int(version), directory)
    (directory / f"{_MARKER_PREFIX}{INDEX_FORMAT.version}").touch()
