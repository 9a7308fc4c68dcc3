"""Streaming readers of JSON Lines, CSV and Parquet files. No error message quotes a file's content."""

import csv
import functools
import itertools
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec

from guildhall.errors import InvalidInputError

COLUMN_NAMES = ("text", "task", "label")
MAX_LINE_CHARACTERS = 1 << 20
# Titles and notes may precede a CSV header.
MAX_HEADER_LINE_NUMBER = 20
CSV_DELIMITERS = ",;\t|"
PARQUET_BATCH_ROW_COUNT = 256

# A location such as "line 7", and the values of those COLUMN_NAMES that are present.
Row = tuple[str, dict[str, object]]
# Returns whether the values of a row are a valid example.
RowPredicate = Callable[[dict[str, object]], bool]


def read_rows(path: Path, is_example: RowPredicate) -> Iterator[Row]:
    """Yield the nonempty rows of path, in the format that its extension names.

    Raises InvalidInputError with the location; the caller adds the path.
    """
    readers: dict[str, Callable[[Path], Iterator[Row]]] = {
        **dict.fromkeys((".jsonl", ".ndjson", ".json"), _read_json_lines),
        **dict.fromkeys((".csv", ".tsv"), functools.partial(_read_csv, is_example=is_example)),
        ".parquet": _read_parquet,
    }
    read_format = readers.get(path.suffix.lower())
    if read_format is None:
        raise InvalidInputError(f"expected a file whose extension is one of {', '.join(readers)}")
    try:
        yield from read_format(path)
    except OSError as error:
        raise InvalidInputError(f"cannot be read: {error.strerror or error}") from error


def _read_json_lines(path: Path) -> Iterator[Row]:
    decoder = msgspec.json.Decoder(dict[str, object])
    for line_number, line in enumerate(_read_lines(path), 1):
        if not line.strip():
            continue
        location = f"line {line_number}"
        try:
            record = decoder.decode(line)
        except (msgspec.DecodeError, RecursionError) as error:
            raise InvalidInputError(f"{location}: expected one JSON object per line: {error}") from None
        values = list(record.values())
        yield location, {name: values[index] for name, index in _find_columns(location, tuple(record))}


def _read_csv(path: Path, is_example: RowPredicate) -> Iterator[Row]:
    csv.field_size_limit(MAX_LINE_CHARACTERS)
    lines = _read_lines(path)
    header_line_number, delimiter, header = _find_csv_header(lines)
    columns = _find_columns(f"line {header_line_number}", tuple(header))
    column_count = max(index for index, name in enumerate(header) if name.strip()) + 1
    record_lines: list[str] = []

    def record_line(line: str) -> str:
        record_lines.append(line)
        return line

    def is_literal_example(line: str) -> bool:
        cells = line.split(delimiter)
        return len(cells) >= column_count and is_example({name: cells[index] for name, index in columns})

    reader = csv.reader(map(record_line, lines), delimiter=delimiter, skipinitialspace=True, strict=True)
    location = f"line {header_line_number + 1}"
    try:
        for cells in reader:
            if len(record_lines) > 1 and sum(map(is_literal_example, record_lines)) > 1:
                raise InvalidInputError(
                    f"{location}: a double quote joins {len(record_lines)} lines that may be separate rows; "
                    "put double quotes around each text that contains one, and write that one twice"
                )
            record_lines.clear()
            if any(cell.strip() for cell in cells[column_count:]):
                raise InvalidInputError(
                    f"{location}: has {len(cells)} fields, but the header has {column_count}; "
                    f"put double quotes around text that contains {delimiter!r}"
                )
            if cells != header and any(cell.strip() for cell in cells):
                yield location, {name: cells[index] for name, index in columns if index < len(cells)}
            location = f"line {header_line_number + reader.line_num + 1}"
    except csv.Error as error:
        raise InvalidInputError(f"{location}: has unbalanced double quotes: {error}") from None


def _find_csv_header(lines: Iterator[str]) -> tuple[int, str, list[str]]:
    """Consume lines up to the header, and return its line number, delimiter and cells."""
    for line_number, line in enumerate(itertools.islice(lines, MAX_HEADER_LINE_NUMBER), 1):
        for delimiter in CSV_DELIMITERS:
            cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))
            if {"text", "label"} <= set(map(_normalize_column_name, cells)):
                return line_number, delimiter, cells
    raise InvalidInputError(
        f"none of the first {MAX_HEADER_LINE_NUMBER} lines is a header with the columns 'text' and 'label'"
    )


def _read_parquet(path: Path) -> Iterator[Row]:
    # PyArrow starts threads and uses tens of megabytes, which only agents with Parquet files should pay.
    import pyarrow.parquet  # type: ignore[import-untyped, unused-ignore]

    try:
        with path.open("rb") as stream:
            file = pyarrow.parquet.ParquetFile(
                stream, buffer_size=1 << 20, pre_buffer=False, page_checksum_verification=True
            )
            names = file.schema_arrow.names
            columns = {name: names[index] for name, index in _find_columns("schema", tuple(names))}
            batches = file.iter_batches(PARQUET_BATCH_ROW_COUNT, columns=columns.values(), use_threads=False)
            records = itertools.chain.from_iterable(batch.to_pylist() for batch in batches)
            for row_number, record in enumerate(records, 1):
                if any(value is not None for value in record.values()):
                    yield f"row {row_number}", {name: record[column] for name, column in columns.items()}
    except (pyarrow.ArrowException, UnicodeDecodeError) as error:
        raise InvalidInputError(f"is not a valid Parquet file: {error}") from None


def _read_lines(path: Path) -> Iterator[str]:
    with path.open(encoding="utf-8-sig", errors="surrogateescape") as stream:
        read_line = functools.partial(stream.readline, MAX_LINE_CHARACTERS + 1)
        for line_number, line in enumerate(iter(read_line, ""), 1):
            if len(line) > MAX_LINE_CHARACTERS:
                raise InvalidInputError(f"line {line_number}: exceeds {MAX_LINE_CHARACTERS} characters")
            try:
                line.encode()
            except UnicodeEncodeError:
                raise InvalidInputError(
                    f"line {line_number}: is not valid UTF-8; save the file with the UTF-8 encoding"
                ) from None
            yield line


def _find_columns(location: str, names: tuple[str, ...]) -> list[tuple[str, int]]:
    """Return each of COLUMN_NAMES that is in names, with its index there."""
    indexes: dict[str, int] = {}
    for index, name in enumerate(map(_normalize_column_name, names)):
        if name in COLUMN_NAMES and indexes.setdefault(name, index) != index:
            raise InvalidInputError(f"{location}: has more than one {name!r} column")
    for name in "text", "label":
        if name not in indexes:
            raise InvalidInputError(f"{location}: has no {name!r} column")
    return list(indexes.items())


def _normalize_column_name(name: str) -> str:
    return name.strip().lower()
