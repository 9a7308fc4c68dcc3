"""The stored form of a node's index. data/index/__init__.py explains the terms.

The file `catalog` is a random generation identifier followed by commits: each a 4-byte length and a
zlib-compressed MessagePack Commit. `blocks` holds each segment's table, followed by its copied blocks if
it has any. `hashes-N` is a sorted array of little-endian 64-bit hashes.
"""

import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from guildhall.formats.versions import INDEX_FORMAT

CATALOG_FILE = "catalog"
BLOCKS_FILE = "blocks"
GENERATION_BYTES = 16
# Increment this when other rows or files become valid. A segment counts only the rows that were valid when it
# was indexed, so its blocks must be parsed by the same rules. Version 2 compares numeric names by value.
# Version 3 refuses rows with NUL bytes, and changes where some quoted CSV fields end.
# Version 4 reads a CSV file in one dialect, and honors later headers, class names and rejections.
# Version 5 uses a row only if it has one interpretation; see journal/one-interpretation-per-row.md.
READER_VERSION = 5
TAIL_BYTES = 1 << 20
# Both ends are exclusive and relative to the segment. checksum is the CRC-32 of the block's bytes.
BLOCK_DTYPE = np.dtype([("byte_end", "<u4"), ("passage_end", "<u4"), ("checksum", "<u4")])

# The version is the rest of an empty file's name. Release 0.1.0 wrote no such file.
_MARKER_PREFIX = "format-version-"
_LENGTH_BYTES = 4

FileFormat = Literal["json", "delimited", "text", "parquet", "arrow", "json-array", "tmx", "conll", "prose"]
# Each column in which the first rows of a file have lists, with their type: "spans" or "labels".
ListTypes = tuple[tuple[str, str], ...]


class RowSchema(msgspec.Struct, frozen=True, array_like=True, cache_hash=True):
    """What the tasks of a model read in addition to the columns and formats of classification."""

    column_names: tuple[str, ...] = ()
    # Each is one name that replaces "text", or two that replace "text" and "text_pair".
    text_names: tuple[tuple[str, ...], ...] = ()
    # What a .txt or .tsv file may turn out to be. A line of prose has no length limit.
    formats: tuple[Literal["conll", "pair-table", "prose"], ...] = ()
    # In casefolded form. Empty before reader version 5.
    entity_types: tuple[str, ...] = ()


class FileLayout(msgspec.Struct, frozen=True, array_like=True):
    """What a parser must know about a file in addition to a chunk."""

    format: FileFormat
    codec: str | None
    # The values of columns that the file itself lacks.
    partition_values: dict[str, str]
    delimiter: str = ""
    header: tuple[str, ...] = ()
    # The bytes and the lines before the first row.
    start: int = 0
    header_line_count: int = 0
    # The dialects that a delimited file may have; see data/delimited.py. Empty before reader version 4.
    dialect_penalties: tuple[tuple[str, int], ...] = ()
    # By column, the names that a Parquet file's metadata gives to its indexes.
    class_names: dict[str, tuple[str, ...]] = {}
    schema: RowSchema = RowSchema()
    # Of the two columns of a table whose header names languages.
    languages: tuple[str, ...] = ()
    # Of a TMX file.
    encoding: str = ""
    list_types: ListTypes = ()
    # The start, the end and the CRC-32 of the bytes that name the columns. None before reader version 5.
    header_range: tuple[int, int, int] | None = None

    @property
    def is_addressed_by_row(self) -> bool:
        """Whether a position in the file is a row index instead of a byte offset."""
        return self.format in ("parquet", "arrow", "json-array", "tmx")

    @property
    def is_seekable(self) -> bool:
        return self.codec is None and not self.is_addressed_by_row


class Signature(NamedTuple):
    """The metadata that changes with a file's content. ctime does so even if mtime is restored."""

    size: int
    mtime_ns: int
    ctime_ns: int


class RowCounts(msgspec.Struct, frozen=True, array_like=True):
    valid: int = 0
    invalid: int = 0
    unlabelled: int = 0
    # Valid rows that give more than one sample.
    split: int = 0
    # Rows that their annotator rejected, ignored or has not seen, and translations into other languages.
    rejected: int = 0
    # Valid rows that give no sample, because their pair exceeds sequence_length.
    too_long: int = 0
    # Passages with an entity that has no target, because it begins or ends within a word.
    unaligned: int = 0
    # Valid rows with Document.may_have_target. 0 before reader version 5.
    unnamed: int = 0

    def __add__(self, other: "RowCounts") -> "RowCounts":
        return RowCounts(*(getattr(self, name) + getattr(other, name) for name in self.__struct_fields__))


class FileState(msgspec.Struct, frozen=True, array_like=True):
    # Bytes, because a file name need not be valid UTF-8.
    path: bytes
    signature: Signature
    layout: FileLayout | None = None
    # Chunk.start of the first chunk that is not indexed, and the lines before it. 0 without a segment.
    end: int = 0
    line_count: int = 0
    # Whether reading it again under this signature would add nothing.
    is_complete: bool = False
    # The CRC-32 of the first signature.size bytes. Only for a file that is not seekable.
    checksum: int | None = None
    row_counts: RowCounts = RowCounts()
    # The line number and the cause of the first invalid rows.
    invalid_rows: tuple[tuple[int, str], ...] = ()
    # Why the file is not used from end on.
    problem: str = ""
    # The READER_VERSION that found problem.
    reader_version: int = 1
    # The CRC-32 of the last TAIL_BYTES of the range of checksum. None before format version 4.
    tail_checksum: int | None = None
    # The setting under which a delimited file was read.
    dialect: str = "auto"
    # The layout of the last segment, if it has one.
    end_layout: FileLayout | None = None
    # The valid rows by task index. Empty before reader version 4.
    task_row_counts: dict[int, int] = {}


class Segment(msgspec.Struct, frozen=True, array_like=True, gc=False):
    file_index: int
    # The chunk's range in the file, and its CRC-32 if the file is seekable.
    start: int
    end: int
    checksum: int
    is_copied: bool
    block_count: int
    table_offset: int
    table_bytes: int
    table_checksum: int
    duplicate_sample_count: int
    # Of this segment and all earlier ones.
    total_sample_count: int
    total_hash: int
    # Unlike total_hash, it does not depend on the order. None throughout a generation that version 2 began.
    total_set_hash: int | None = None
    reader_version: int = 1
    # Replaces FileState.layout, because the header and the evidence for dialects change within a file.
    layout: FileLayout | None = None
    # Of all lines, valid or not, so no model changes it. None throughout a generation begun before version 5.
    total_source_hash: int | None = None


class Progress(msgspec.Struct, frozen=True, array_like=True):
    indexed_bytes: int = 0
    total_bytes: int = 0
    is_complete: bool = False
    ignored_file_count: int = 0
    # About paths that supply no file.
    problems: tuple[str, ...] = ()
    # False while no file exists, as on a volume that is not mounted. The segments are kept but not used.
    has_files: bool = True


class Commit(msgspec.Struct, frozen=True, array_like=True):
    """Replaces the states of files, by index, and appends segments."""

    files: dict[int, FileState]
    segments: list[Segment]
    hash_files: list[str]
    progress: Progress


def encode_commit(commit: Commit) -> bytes:
    data = zlib.compress(msgspec.msgpack.encode(commit))
    return len(data).to_bytes(_LENGTH_BYTES, "little") + data


def decode_commits(data: bytes) -> Iterator[tuple[Commit, int]]:
    """Yield each commit with its encoded size, up to the first one that is incomplete or damaged."""
    offset = 0
    while offset < len(data):
        size = _LENGTH_BYTES + int.from_bytes(data[offset : offset + _LENGTH_BYTES], "little")
        try:
            content = zlib.decompress(data[offset + _LENGTH_BYTES : offset + size])
        except zlib.error:
            return
        yield msgspec.msgpack.decode(content, type=Commit), size
        offset += size


def encode_table(blocks: NDArray[np.void], sample_counts: NDArray[np.uint32]) -> bytes:
    """sample_counts has one element per passage, which is 0 for a duplicate."""
    return blocks.tobytes() + zlib.compress(sample_counts.astype("<u4").tobytes(), level=1)


def decode_table(data: bytes, block_count: int) -> tuple[NDArray[np.void], NDArray[np.uint32]]:
    blocks = np.frombuffer(data, BLOCK_DTYPE, block_count)
    return blocks, np.frombuffer(zlib.decompress(data[blocks.nbytes :]), "<u4")


def check_index_version(directory: Path) -> None:
    """Raises UnsupportedFormatError if a later release has used directory."""
    for marker in directory.glob(f"{_MARKER_PREFIX}*"):
        if (version := marker.name.removeprefix(_MARKER_PREFIX)).isdecimal():
            INDEX_FORMAT.check_version(int(version), directory)


def mark_index_directory(directory: Path) -> None:
    """Make earlier releases refuse directory. Raises like check_index_version, without a write."""
    check_index_version(directory)
    (directory / f"{_MARKER_PREFIX}{INDEX_FORMAT.version}").touch()
