"""Divides a data file into chunks of whole rows, and parses a chunk independently of the others.

Functions raise InvalidInputError for a problem of the whole file; the caller adds the path.
"""

import codecs
import contextlib
import functools
import gzip
import itertools
import os
import re
import urllib.parse
import zlib
from collections.abc import Callable, Generator, Iterator
from pathlib import Path
from typing import BinaryIO, NamedTuple, cast

from msgspec.structs import replace

from guildhall.config import DialectSetting
from guildhall.data import conll, delimited, tmx, version_5_rows
from guildhall.data.conll_layouts import find_conll_layout
from guildhall.data.file_prefix import open_prefix
from guildhall.data.headers import DELIMITERS, HeaderFinder, find_header, normalize_names
from guildhall.data.json_rows import ARRAY_START_PATTERN, parse_json_line, read_array
from guildhall.data.pair_tables import find_pair_layout
from guildhall.data.rows import (
    BASIC_SCHEMA,
    MAX_ROW_BYTES,
    NUL_RUN,
    NUL_RUN_PROBLEM,
    Record,
    Row,
    Values,
    count_line_breaks,
    decode_line,
    find_columns,
    normalize_column_name,
    replace_invalid_bytes,
)
from guildhall.data.table_rows import parse_table
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import READER_VERSION, FileFormat, FileLayout, RowSchema

CHUNK_BYTES = 1 << 20
FORMATS: dict[str, FileFormat] = {
    ".jsonl": "json",
    ".ndjson": "json",
    ".json": "json",
    ".csv": "delimited",
    ".tsv": "delimited",
    ".txt": "text",
    ".parquet": "parquet",
    ".arrow": "arrow",
    ".tmx": "tmx",
    **dict.fromkeys((".conll", ".iob", ".iob2", ".bio"), "conll"),
}
CODECS = {
    ".gz": "gzip",
    ".gzip": "gzip",
    ".zst": "zstd",
    ".zstd": "zstd",
    ".bz2": "bz2",
    ".lz4": "lz4",
}
# Files with these extensions are refused with that cause, not ignored like files of other types.
UNREADABLE_CODECS = {
    ".xz": "xz",
    ".lzma": "LZMA",
    ".lz": "lzip",
    ".lzo": "LZO",
    ".lzo_deflate": "LZO",
    ".snappy": "Snappy",
    ".sz": "Snappy",
    ".deflate": "Deflate",
    ".zlib": "zlib",
    ".zz": "zlib",
    ".br": "Brotli",
    ".z": "compress",
    ".zip": "ZIP",
    ".7z": "7-Zip",
    ".rar": "RAR",
    ".tar": "tar",
    ".tgz": "tar",
}

# These only name the cause in an error message. The extension alone selects the codec.
_MAGIC_NUMBER_PATTERN = re.compile(
    rb"(?P<gzip>\x1f\x8b)|(?P<zstd>\x28\xb5\x2f\xfd)|(?P<bzip2>BZh\d1AY&SY)|(?P<xz>\xfd7zXZ)"
    rb"|(?P<lz4>\x04\x22\x4d\x18)|(?P<zip>PK\x03\x04)|(?P<tar>.{256}\0ustar)"
    rb"|(?P<sevenzip>7z\xbc\xaf)|(?P<rar>Rar!\x1a)|(?P<lzo>\x89LZO)|(?P<snappy>\xff\x06\0\0sNaPpY)",
    re.DOTALL,
)
# By a part of PyArrow's message.
_CODEC_PROBLEMS = {
    "too much memory for decoding": "`zstd --long` wrote it with a window above 128 MiB; extract it first",
    "Unknown frame descriptor": "it is corrupt, or all or part of it is not zstd data",
    "frameType_unknown": "it lacks the LZ4 frame format, as files of Hadoop and Spark do; extract it first",
}
# UTF-32 is first, because its little-endian mark begins with that of UTF-16.
_BYTE_ORDER_MARKS = {
    "UTF-32": (codecs.BOM_UTF32_LE, codecs.BOM_UTF32_BE),
    "UTF-16": (codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE),
}
_ARROW_FORMATS = ("parquet", "arrow")
_MAX_HEADER_BYTES = 1 << 20
_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"


class LineContinuedError(Exception):
    """A compressed file has grown within the line at which its last scan ended."""


Content = bytes | list[Values | str]


class Chunk(NamedTuple):
    # An offset in the decompressed file, or a row index. The next chunk's is len(content) higher.
    start: int
    content: Content
    layout: FileLayout
    # False for a last line without a line break, which may grow.
    is_terminated: bool = True

    def count_lines(self) -> int:
        return count_line_breaks(self.content) if isinstance(self.content, bytes) else len(self.content)

    def list_unterminated_columns(self) -> list[str]:
        """Return the keys of Values whose cell no delimiter or line break ends, so that it may be cut."""
        if self.is_terminated or self.layout.format == "json" or self.content[-1:] == b"\r":
            return []
        if self.layout.codec:
            # Reading fails before the last line unless the writer has ended the compressed stream.
            return []
        if self.layout.format != "delimited":
            # A text file without any line break is one document, which the end of the file terminates.
            return ["text"] if self.start else []
        last_index = len(normalize_names(self.layout.header)) - 1
        return [
            name
            for name, index in find_columns(self.layout.header, self.layout.schema)
            if index == last_index
        ]


def find_format(path: Path) -> FileFormat | None:
    if path.suffix.lower() not in CODECS:
        return FORMATS.get(path.suffix.lower())
    file_format = FORMATS.get(Path(path.stem).suffix.lower())
    return None if file_format in _ARROW_FORMATS else file_format


def find_unreadable_codec(path: Path) -> str | None:
    """Return the compression or archive format that the name of path indicates, if it cannot be read."""
    suffix, inner_suffix = path.suffix.lower(), Path(path.stem).suffix.lower()
    if suffix in CODECS and inner_suffix in (".tar", ".parquet", ".arrow"):
        return "tar" if inner_suffix == ".tar" else f"{inner_suffix[1:].title()} within {CODECS[suffix]}"
    return UNREADABLE_CODECS.get(suffix)


def select_dialect(path: Path, setting: DialectSetting) -> str:
    """Return the dialect that setting gives to path, which is "auto" unless that is a delimited file."""
    if setting == "auto" or find_format(path) != "delimited":
        return "auto"
    if isinstance(setting, str):
        return setting
    return next((name for pattern, name in setting.items() if path.absolute().match(pattern)), "auto")


def read_layout(path: Path, dialect: str = "auto", schema: RowSchema = BASIC_SCHEMA) -> FileLayout:
    """Return the layout at the start of path. dialect is a result of select_dialect."""
    if codec := find_unreadable_codec(path):
        raise InvalidInputError(f"has the format {codec}, which cannot be read; extract it first")
    file_format = find_format(path)
    if file_format is None:
        raise InvalidInputError(
            f"expected a file whose extension is one of {', '.join(FORMATS)}; "
            f"one of {', '.join(CODECS)} may follow that of a text file"
        )
    layout = FileLayout(
        file_format, CODECS.get(path.suffix.lower()), parse_partition_values(path), schema=schema
    )
    if file_format in _ARROW_FORMATS:
        from guildhall.data.arrow import read_class_names

        with _convert_read_errors(layout), path.open("rb") as file:
            return replace(layout, class_names=read_class_names(file, layout))
    with _convert_read_errors(layout), path.open("rb") as file, _open_stream(file, layout) as stream:
        data = stream.read(_MAX_HEADER_BYTES)
    if match := _MAGIC_NUMBER_PATTERN.match(data):
        raise InvalidInputError(
            f"contains {match.lastgroup} data, which its extension does not indicate; extract it first"
        )
    if file_format == "tmx":
        return replace(layout, encoding=tmx.find_encoding(data))
    _require_utf8(data)
    layout = _find_text_layout(path, data, layout, dialect)
    return _record_header(layout, 0, data[: layout.start]) if layout.start else layout


def _record_header(layout: FileLayout, start: int, header: bytes) -> FileLayout:
    return replace(layout, header_range=(start, start + len(header), zlib.crc32(header)))


def _find_text_layout(path: Path, data: bytes, layout: FileLayout, dialect: str) -> FileLayout:
    file_format = layout.format
    suffix = (Path(path.stem) if layout.codec else path).suffix.lower()
    if file_format == "json":
        is_array = suffix == ".json" and ARRAY_START_PATTERN.match(data)
        return replace(layout, format="json-array") if is_array else layout
    if file_format == "delimited" and data.strip():
        return _find_table_layout(data, layout, ".tsv" in path.name.lower(), dialect)
    if file_format == "conll" and data.strip():
        if conll_layout := find_conll_layout(data, layout):
            return conll_layout
        raise InvalidInputError("has no column of tags such as O and B-PER beside a column of tokens")
    if file_format != "text":
        # Spark writes an empty partition without a header.
        return replace(layout, format="text")
    schema = layout.schema
    if "conll" in schema.formats and (conll_layout := find_conll_layout(data, layout)):
        return conll_layout
    if "pair-table" in schema.formats and (pair_layout := find_pair_layout(data, layout, "\t", dialect)):
        return replace(pair_layout, format="delimited")
    return replace(layout, format="prose") if "prose" in schema.formats else layout


def _find_table_layout(data: bytes, layout: FileLayout, is_tsv: bool, dialect: str) -> FileLayout:
    formats = layout.schema.formats
    # This comes first, because a token such as "text" would make its line a header.
    if is_tsv and "conll" in formats and (conll_layout := find_conll_layout(data, layout)):
        return conll_layout
    delimiters = "\t,;|" if is_tsv else DELIMITERS
    try:
        header = find_header(data, delimiters, layout.schema)
    except InvalidInputError:
        if "pair-table" in formats and (pair_layout := find_pair_layout(data, layout, delimiters, dialect)):
            return pair_layout
        raise
    if dialect == "auto":
        delimited.require_no_row_names(data[header.end :], header)
    layout = replace(layout, start=header.end, header_line_count=count_line_breaks(data[: header.end]))
    return delimited.apply_header(layout, header, dialect)


def read_chunks(
    path: Path,
    layout: FileLayout,
    start: int,
    dialect: str = "auto",
    file_size: int | None = None,
    is_resumed: bool = False,
    reader_version: int = READER_VERSION,
) -> Generator[Chunk, None, None]:
    """Yield the file from start on, which is layout.start or the end of an earlier chunk with layout.

    Bytes of path beyond file_size are not read. With is_resumed, raises LineContinuedError.
    """
    if layout.format == "text" and find_format(path) != "text":
        # The file was empty when layout was read. As text, its later lines would include every column.
        return
    with _convert_read_errors(layout), open_prefix(path, file_size) as file:
        if layout.is_addressed_by_row:
            for rows in _read_rows(file, layout, start, reader_version):
                yield Chunk(start, rows, layout)
                start += len(rows)
            return
        with _open_stream(file, layout) as stream:
            last_byte = _skip_bytes(stream, layout, start)
            read_lines = functools.partial(_read_lines, path, layout, file_size)
            for chunk in _split_stream(stream, layout, start, dialect, read_lines):
                is_first = is_resumed and chunk.start == start
                if is_first and last_byte not in (b"\r", b"\n") and chunk.content[:1] not in (b"\r", b"\n"):
                    raise LineContinuedError(f"{path} has grown within its last indexed line")
                yield chunk


def read_content(
    path: Path, layout: FileLayout, start: int, length: int, file_size: int, reader_version: int
) -> Content:
    """Return the content of an earlier chunk. file_size limits a file that is not seekable."""
    if layout.is_addressed_by_row:
        chunks = read_chunks(path, layout, start, file_size=file_size, reader_version=reader_version)
        rows = (row for chunk in chunks for row in chunk.content)
        return cast(Content, list(itertools.islice(rows, length)))
    with (
        _convert_read_errors(layout),
        open_prefix(path, None if layout.is_seekable else file_size) as file,
        _open_stream(file, layout) as stream,
    ):
        _skip_bytes(stream, layout, start)
        return stream.read(length)


def parse_rows(content: Content, layout: FileLayout, reader_version: int = READER_VERSION) -> Iterator[Row]:
    """Yield the nonempty rows of a chunk, or of any of its ranges between two end offsets."""
    if not isinstance(content, bytes):
        for index, values in enumerate(content):
            if isinstance(values, str) or any(value is not None for value in values.values()):
                yield index + 1, index, values
    elif layout.format == "delimited":
        yield from parse_table(content, layout, reader_version)
    elif layout.format == "conll":
        yield from conll.parse_sentences(content, layout, reader_version)
    elif layout.format == "prose" and reader_version < 5:
        yield from version_5_rows.parse_joined_lines(content)
    else:
        end = 0
        for index, line in enumerate(content.splitlines(keepends=True)):
            end += len(line)
            if reader_version >= 3 and NUL_RUN in line:
                yield end, index, NUL_RUN_PROBLEM
            elif text := decode_line(line).strip():
                yield (
                    end,
                    index,
                    parse_json_line(text, layout.schema, reader_version)
                    if layout.format == "json"
                    else {"text": text},
                )


def _read_rows(
    file: BinaryIO, layout: FileLayout, start: int, reader_version: int
) -> Iterator[list[Values | str]]:
    """Yield the rows from the index start on, in lists of about CHUNK_BYTES."""
    if layout.format in _ARROW_FORMATS:
        from guildhall.data.arrow import read_rows

        yield from read_rows(file, layout, start, CHUNK_BYTES, reader_version)
        return
    with _open_stream(file, layout) as stream:
        is_tmx = layout.format == "tmx"
        records = (
            tmx.read_units(stream, layout.encoding, reader_version)
            if is_tmx
            else read_array(stream, layout.schema, reader_version)
        )
        yield from filter(None, _group_records(itertools.islice(records, start, None)))


def _group_records(records: Iterator[Record]) -> Iterator[list[Values | str]]:
    rows: list[Values | str] = []
    byte_count = 0
    try:
        for values, size in records:
            rows.append(values)
            if (byte_count := byte_count + size) >= CHUNK_BYTES:
                yield rows
                rows, byte_count = [], 0
    except InvalidInputError:
        # The rows before a problem of the file are whole.
        yield rows
        raise
    yield rows


def _find_last_line_end(data: bytes) -> int:
    # A carriage return at the very end may be the first half of a line break.
    return (data.rfind(b"\n") + 1) or (data.rfind(b"\r", 0, -1) + 1)


def _skip_bytes(stream: BinaryIO, layout: FileLayout, byte_count: int) -> bytes:
    """Return the last of the skipped bytes if the file is not seekable, and otherwise a line feed."""
    last_byte = b"\n"
    if layout.is_seekable:
        stream.seek(byte_count)
    else:
        for offset in range(0, byte_count, CHUNK_BYTES):
            last_byte = stream.read(min(CHUNK_BYTES, byte_count - offset))[-1:]
    return last_byte


def _read_lines(path: Path, layout: FileLayout, file_size: int | None, start: int) -> Iterator[bytes]:
    """Yield whole lines from the offset start on, up to any problem, which read_chunks reports."""
    with (
        contextlib.suppress(InvalidInputError),
        _convert_read_errors(layout),
        open_prefix(path, file_size) as file,
        _open_stream(file, layout) as stream,
    ):
        _skip_bytes(stream, layout, start)
        data = b""
        while len(data) <= MAX_ROW_BYTES and (block := stream.read(max(CHUNK_BYTES, len(data)))):
            end = _find_last_line_end(data := data + block)
            yield data[:end]
            data = data[end:]
        yield delimited.terminate_last_line(data)


def _split_stream(
    stream: BinaryIO,
    layout: FileLayout,
    start: int,
    dialect: str,
    read_lines: Callable[[int], Iterator[bytes]],
) -> Iterator[Chunk]:
    # The callback sees the current layout and start. Another header than that of layout begins at start.
    finder = HeaderFinder(
        lambda header: read_lines((layout.header_range or (0,))[0] if header == layout.header else start)
    )
    data, target_size, is_last = b"", CHUNK_BYTES, False
    max_size = MAX_ROW_BYTES + delimited.LOOKAHEAD_BYTES
    while True:
        if not is_last and len(data) < target_size:
            data += stream.read(target_size - len(data))
            is_last = len(data) < target_size
        if not data:
            return
        end, chunk_layout = _find_last_line_end(data), layout
        if layout.format == "delimited" and (end or is_last):
            lines = data if is_last else data[:end]
            end, chunk_layout = delimited.find_chunk_end(lines, layout, dialect, is_last, finder)
            if chunk_layout.header != layout.header:
                chunk_layout = _record_header(chunk_layout, start, data.splitlines()[0])
        elif layout.format == "conll":
            end = conll.find_chunk_end(data if is_last else data[:end], layout)
            if is_last and not end:
                conll.require_no_sentence(data, layout)
                return
        elif layout.format == "prose" and not end and len(data) >= max_size:
            # A line of prose has no length limit, because it is divided into passages anyway.
            end = data.rfind(b" ") + 1
        if end or is_last:
            content, layout = data[: end or None], chunk_layout
            is_terminated = content.endswith(b"\n") or len(content) < len(data) or not is_last
            yield Chunk(start, content, layout, is_terminated or layout.format == "conll")
            start, data, target_size = start + len(content), data[len(content) :], CHUNK_BYTES
        elif len(data) < max_size:
            # The size doubles within a long row, so that the searches take linear time.
            target_size = min(2 * len(data), max_size)
        elif layout.format == "conll":
            raise InvalidInputError(f"has no blank line within {MAX_ROW_BYTES} bytes of byte offset {start}")
        elif layout.format == "delimited" and _find_last_line_end(data):
            raise InvalidInputError(
                f"the record at byte offset {start} exceeds {MAX_ROW_BYTES} bytes; close its double quote, "
                f"or if that is text, {delimited.DIALECT_ADVICE}"
            )
        else:
            raise InvalidInputError(f"the line at byte offset {start} exceeds {MAX_ROW_BYTES} bytes")


def _open_stream(file: BinaryIO, layout: FileLayout) -> contextlib.AbstractContextManager[BinaryIO]:
    if layout.codec is None:
        return file
    if layout.codec == "gzip":
        # PyArrow refuses the zero padding that block-oriented writers add.
        return cast(BinaryIO, gzip.open(file))
    from guildhall.data.arrow import open_compressed_file

    return open_compressed_file(file, layout.codec)


@contextlib.contextmanager
def _convert_read_errors(layout: FileLayout) -> Iterator[None]:
    try:
        yield
    except EOFError:
        raise InvalidInputError(f"cannot be read: the {layout.codec} stream is truncated") from None
    except (gzip.BadGzipFile, zlib.error):
        # The message of BadGzipFile quotes the file's content.
        raise InvalidInputError(
            f"cannot be read: it is corrupt, or all or part of it is not {layout.codec} data"
        ) from None
    except OSError as error:
        cause = next((text for symptom, text in _CODEC_PROBLEMS.items() if symptom in str(error)), None)
        raise InvalidInputError(f"cannot be read: {error.strerror or cause or error}") from error


def _require_utf8(data: bytes) -> None:
    advice = "save the file with the UTF-8 encoding"
    for encoding, marks in _BYTE_ORDER_MARKS.items():
        if data.startswith(marks):
            raise InvalidInputError(f"has the {encoding} encoding; {advice}")
    if b"\0" in data[:4]:
        raise InvalidInputError(f"is binary, or has the UTF-16 or UTF-32 encoding; {advice}")


def parse_partition_values(path: Path) -> dict[str, str]:
    """Return the columns that Spark and pandas move into directory names, such as label=billing.

    Those above the target of a symbolic link count too, unless path itself has another value.
    """
    values = {}
    for part in *Path(os.path.realpath(path)).parent.parts, *path.absolute().parent.parts:
        key, separator, value = replace_invalid_bytes(part).partition("=")
        if separator and (name := normalize_column_name(key)) in ("task", "label", "answer"):
            values[name] = "" if value == _NULL_PARTITION else urllib.parse.unquote(value)
    return values
