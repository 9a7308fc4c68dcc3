"""Finds the header of a CSV or TSV file, and the headers of files that were appended to it."""

import contextlib
import csv
import re
import sys
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from guildhall.data.rows import (
    COLUMN_NAMES,
    decode_line,
    describe_text_names,
    find_columns,
    find_text_names,
    normalize_column_name,
    replace_invalid_bytes,
)
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import RowSchema

# Titles and notes may precede the header.
MAX_HEADER_LINE_NUMBER = 20
INSPECTED_LINE_COUNT = 1000
DELIMITERS = ",;\t|"

# Empty, or up to four words that begin with a letter.
_NAME_PATTERN = re.compile(r"(?:[^\W\d][^\s@]*(?: [^\s@]+){0,3})?(?<![.!])")
# No row has such a name as its value in that column.
_ID_NAME_PATTERN = re.compile(r"(?:.*[ _.-])?(?:id|uuid)")
_LINE_PATTERN = re.compile(rb"[^\r\n]*")


class Header(NamedTuple):
    start: int
    end: int
    delimiter: str
    # Empty for a line that may be either a header or a row.
    names: tuple[str, ...]
    is_quoted: bool


class _Candidate(NamedTuple):
    """A line among the first whose cells include the names of a row's texts."""

    line_index: int
    line_count: int
    delimiter: str
    cells: tuple[str, ...]
    # Normalized, without the blank one.
    names: set[str]
    # Those of names that a reader uses.
    known_names: set[str]


class _NamedLine(NamedTuple):
    """A line after the header that has a column's name as a cell."""

    # None if the line cannot be a header.
    header: Header | None
    names: tuple[str, ...]
    # The name and its index, if that cell is the only sign of a header.
    sign: tuple[str, int] | None = None
    # The index of the column "label", if a label that another row has would show that the line is a row.
    label_index: int | None = None


def find_header(data: bytes, delimiters: str, schema: RowSchema) -> Header:
    """Return the header in data, the start of a file. Raises InvalidInputError unless one line fits."""
    csv.field_size_limit(sys.maxsize)
    lines = data.splitlines(keepends=True)[:INSPECTED_LINE_COUNT]
    candidates, title = _list_candidates(lines, delimiters, schema), None
    while (header := next(candidates, None)) and _is_title(header, lines):
        title = header
    if not header:
        raise InvalidInputError(
            f"line {title.line_index + 1} could be a header with one column, or the title of a table; name "
            "the table's column 'text', or put double quotes around each text"
            if title
            else f"none of the first {MAX_HEADER_LINE_NUMBER} lines is a header with the column 'text'"
            + describe_text_names(schema)
        )
    _require_no_other_header(header, candidates, lines)
    index, line_count, delimiter, names, *_ = header
    try:
        text_name = names[dict(find_columns(names, schema))["text"]]
    except InvalidInputError as error:
        raise InvalidInputError(f"line {index + 1}: {error}") from None
    start, end = (sum(map(len, lines[:count])) for count in (index, index + line_count))
    return Header(start, end, delimiter, names, _is_quoted(data[start:end], text_name))


def _list_candidates(lines: list[bytes], delimiters: str, schema: RowSchema) -> Iterator[_Candidate]:
    for index in range(min(len(lines), MAX_HEADER_LINE_NUMBER)):
        readings = []
        for delimiter in delimiters:
            cells, line_count = _parse_names(lines[index : index + MAX_HEADER_LINE_NUMBER], delimiter)
            names = {normalize_column_name(cell, schema) for cell in cells} - {""}
            if text_names := find_text_names(names, schema):
                known_names = names & {*text_names, *COLUMN_NAMES, *schema.column_names}
                readings.append(_Candidate(index, line_count, delimiter, cells, names, known_names))
        if readings:
            yield max(readings, key=lambda each: len(each.known_names))


def _is_title(candidate: _Candidate, lines: list[bytes]) -> bool:
    """Return whether candidate has one cell, but the lines after it could be a table with several."""
    if len(normalize_names(candidate.cells)) > 1:
        return False
    lines = lines[candidate.line_index + candidate.line_count :]
    for delimiter in DELIMITERS:
        rows, padded_rows = (_split_lines(lines, delimiter, is_padded) for is_padded in (False, True))
        has_several_cells = 2 * sum(len(row) > 1 for row in rows) > len(rows)
        has_equal_counts = len(padded_rows) > 1 and len(set(map(len, padded_rows))) == 1
        if (has_several_cells or has_equal_counts) and any(any(row[1:]) for row in padded_rows):
            return True
    return False


def _require_no_other_header(header: _Candidate, later: Iterator[_Candidate], lines: list[bytes]) -> None:
    """A row can have a column's name as a value, and so can a note above the table."""
    number, cell_count = header.line_index + 1, len(normalize_names(header.cells))
    if cell_count > len(header.known_names):
        for row in _split_lines(lines[: header.line_index], header.delimiter):
            if len(normalize_names(row)) >= cell_count and sum(map(bool, row)) > 1:
                raise InvalidInputError(
                    f"line {number} could be the header, or a row under an earlier one; remove the lines "
                    "above the header, and name the column of the texts 'text'"
                )
    if len(header.known_names) == 1 and not all(map(_NAME_PATTERN.fullmatch, header.names)):
        _require_no_similar_row(header, lines[header.line_index + header.line_count :])
    for other in later if len(header.known_names) == 1 else ():
        # The header of an appended file can add columns.
        is_extension = len(header.names) > 1 and header.names <= other.names
        if len(other.known_names) > 1 and not is_extension and all(map(_NAME_PATTERN.fullmatch, other.names)):
            raise InvalidInputError(
                f"line {number} and line {other.line_index + 1} could both be the header; remove the lines "
                "above the header, or save each table in a file of its own"
            )


def _require_no_similar_row(header: _Candidate, later_lines: list[bytes]) -> None:
    """header has one known name beside a cell that can be a value, as the first row of a file without one."""
    names = normalize_names(header.cells)
    indexes = [index for index, name in enumerate(names) if name in header.known_names]
    for row in map(normalize_names, _split_lines(later_lines, header.delimiter)):
        if row != names and any(row[index : index + 1] == [names[index]] for index in indexes):
            raise InvalidInputError(
                f"line {header.line_index + 1} could be the header, or a row like a later one that has the "
                "same word in that column; begin the file with a header that has a short name for each column"
            )


def _split_lines(lines: list[bytes], delimiter: str, is_padded: bool = False) -> list[list[str]]:
    """Return the nonblank rows. An escaped delimiter is text, as is one before a space unless is_padded."""
    texts = (decode_line(line).replace(f"\\{delimiter}", " ") for line in lines)
    if delimiter != "\t" and not is_padded:
        texts = (text.replace(f"{delimiter} ", " ") for text in texts)
    rows = (
        [cell.strip() for cell in row]
        for row in csv.reader(texts, delimiter=delimiter, skipinitialspace=True)
    )
    return list(filter(any, rows))


class HeaderFinder:
    """Finds later headers in the chunks of one file. No result depends on where a chunk begins or ends."""

    def __init__(self, read_table: Callable[[Sequence[str]], Iterator[bytes]]) -> None:
        """read_table yields whole lines, from the current chunk's header to the end of the file."""
        self._read_table = read_table
        self._table: tuple[str, tuple[str, ...]] | None = None
        # By sign, the names of up to two different lines that have it.
        self._lines_by_sign: dict[tuple[str, int] | None, set[tuple[str, ...]]] = {}
        # Whether the rest of the table shows that the only known line with a sign is a row.
        self._search_results: dict[tuple[str, int] | None, bool] = {}

    def find_headers(
        self, data: bytes, delimiter: str, header: Sequence[str], schema: RowSchema
    ) -> list[Header]:
        """Return the lines of data that look like a header other than header, even within a quoted cell."""
        if self._table != (table := (delimiter, tuple(header))):
            self._table, self._lines_by_sign, self._search_results = table, {}, {}
        lines = list(_list_named_lines(data, delimiter, header, schema))
        for line in lines:
            if len(known_lines := self._lines_by_sign.setdefault(line.sign, set())) < 2:
                known_lines.add(line.names)
        return [
            line.header
            for line in lines
            if line.header and not (line.sign and self._is_row(line, delimiter, header, schema))
        ]

    def _is_row(self, line: _NamedLine, delimiter: str, header: Sequence[str], schema: RowSchema) -> bool:
        """One shared name does not prove a header, and a column can have that value in different rows."""
        if len(self._lines_by_sign[line.sign]) > 1:
            return True
        if line.sign not in self._search_results:
            self._search_results[line.sign] = any(
                _has_same_label(data, delimiter, line)
                or any(
                    other.sign == line.sign and other.names != line.names
                    for other in _list_named_lines(data, delimiter, header, schema)
                )
                for data in self._read_table(header)
            )
        return self._search_results[line.sign]


def _list_named_lines(
    data: bytes, delimiter: str, header: Sequence[str], schema: RowSchema
) -> Iterator[_NamedLine]:
    current_names = normalize_names(header)
    known_names = {*current_names, *COLUMN_NAMES} - {""}
    columns = dict(find_columns(tuple(header), schema))
    text_name = header[columns["text"]]
    text_names = "text", normalize_column_name(text_name)
    used_indexes = {columns.get(name) for name in (*COLUMN_NAMES, "text_pair")}
    for start, line in _find_lines_with_names(data, known_names, current_names[0]):
        readings = _list_readings(line, delimiter, len(header))
        separator, cells = max(readings, key=lambda each: len(known_names & {*normalize_names(each[1])}))
        names = normalize_names(cells)
        if separator == delimiter and (names == current_names or _is_joined_header(names, current_names)):
            continue
        known_count = len(known_names.intersection(names))
        has_only_names = all(name in known_names or _NAME_PATTERN.fullmatch(name) for name in names)
        own_names = {name for name, current in zip(names, current_names, strict=False) if name == current}
        candidate = Header(start, start + len(line), separator, (), _is_quoted(line, text_name))
        if has_only_names and 2 * known_count >= max(4, min(len(names), len(current_names))):
            with contextlib.suppress(InvalidInputError):
                if _can_replace_header(cells, header, schema):
                    candidate = candidate._replace(names=cells)
            yield _NamedLine(candidate, tuple(names))
        elif (
            # A header can continue the last line of a file that is truncated or has no final line break.
            2 * known_count > max(2, len(current_names))
            or (
                separator == delimiter and _has_extra_name(line, delimiter, names[len(header) :], known_names)
            )
            or any(map(_ID_NAME_PATTERN.fullmatch, own_names))
        ):
            yield _NamedLine(candidate, tuple(names))
        elif name := next((each for each in text_names if each in names), None):
            if (index := names.index(name)) in used_indexes:
                continue
            # A column's name can be a sentence, such as the question of a form.
            has_shape = separator == delimiter and len(cells) == len(header)
            is_possible = has_only_names or (has_shape and not any(map(str.isdecimal, names)))
            label_index = columns.get("label") if known_count == 1 and len(cells) == len(header) else None
            yield _NamedLine(candidate if is_possible else None, tuple(names), ("text", index), label_index)
        elif name := min(own_names & {"label", "task"}, default=None):
            yield _NamedLine(candidate if has_only_names else None, tuple(names), (name, names.index(name)))


def _can_replace_header(cells: tuple[str, ...], header: Sequence[str], schema: RowSchema) -> bool:
    """Return False if cells could be a row with names as its values, after which another column would train.

    Raises InvalidInputError if cells is no header.
    """
    columns, current_columns = (dict(find_columns(tuple(each), schema)) for each in (cells, header))
    names, current_names = (set(normalize_names(each)) for each in (cells, header))
    return (
        all(columns.get(name) == current_columns.get(name) for name in ("text", "text_pair"))
        or "label" in columns
        or len(cells) != len(header)
        or names == current_names
    )


def _has_same_label(data: bytes, delimiter: str, line: _NamedLine) -> bool:
    """Return whether line has no label, or that of another line of data. Neither is a column's name."""
    if (index := line.label_index) is None:
        return False
    if not (label := "".join(line.names[index : index + 1])):
        return True
    others = (
        tuple(normalize_names(_parse_names([other], delimiter, is_strict=False)[0]))
        for other in data.splitlines()
        if label in decode_line(other).lower()
    )
    return any(names != line.names and names[index : index + 1] == (label,) for names in others)


def normalize_names(names: Sequence[str]) -> list[str]:
    """Return names without letter case, quotes, surrounding spaces and the unnamed columns at the end."""
    normalized = [normalize_column_name(replace_invalid_bytes(name).strip('"')) for name in names]
    while normalized and not normalized[-1]:
        normalized.pop()
    return normalized


def _list_readings(line: bytes, delimiter: str, column_count: int) -> list[tuple[str, tuple[str, ...]]]:
    """Return each delimiter that line may have, with its cells."""
    readings = [
        (each, _parse_names([line], each, is_strict=False)[0])
        for each in dict.fromkeys(delimiter + DELIMITERS)
    ]
    if len(readings[0][1]) != column_count:
        return readings
    # In a line with the cells of a row, another delimiter is punctuation unless only names follow it.
    return [
        (each, cells)
        for each, cells in readings
        if each == delimiter
        or (f"{each} ".encode() not in line and all(map(_NAME_PATTERN.fullmatch, cells[1:])))
    ]


def _is_joined_header(names: list[str], header: list[str]) -> bool:
    """Return whether names has too many cells, because header continues the last cell of a row."""
    index = len(names) - len(header)
    if index <= 0 or len(header) == 1 or names[index + 1 :] != header[1:]:
        return False
    # A name such as user_id belongs to another header.
    return re.search(rf"[^ _-]{re.escape(header[0])}\Z", names[index]) is not None


def _has_extra_name(line: bytes, delimiter: str, extra_names: list[str], known_names: set[str]) -> bool:
    """After a delimiter and a space, a known name is a word of a text that lacks its quotes."""
    line = line.lower().replace(b'"', b"")
    return any(f"{delimiter}{name}".encode() in line for name in known_names.intersection(extra_names))


def _find_lines_with_names(data: bytes, names: set[str], first_name: str) -> Iterator[tuple[int, bytes]]:
    """Yield the offset and content of each line in which a cell other than the first is one of names."""
    alternatives = b"|".join(re.escape(name.encode()) for name in sorted(names))
    pattern = re.compile(rb'[,;\t|][ "]*+(?:%b)[ "]*+[,;\t|\r\n]' % alternatives)
    # The first cell counts only for two names, because a search for a literal is fast.
    first_patterns = [
        re.compile(rb'%b(?<![^\r\n"\xbf]%b)[ "]*+[,;\t|]' % (name, name))
        for name in {b"text", re.escape(first_name.encode()) or b"text"}
    ]
    lowercase_data, end = data.lower(), 0
    offsets = (
        match.start() for each in (pattern, *first_patterns) for match in each.finditer(lowercase_data)
    )
    for offset in sorted(offsets):
        if offset >= end:
            start = max(data.rfind(b"\n", end, offset), data.rfind(b"\r", end, offset)) + 1
            end = next(_LINE_PATTERN.finditer(data, offset)).end()
            yield start, data[start:end]


def _parse_names(lines: list[bytes], delimiter: str, is_strict: bool = True) -> tuple[tuple[str, ...], int]:
    """Return the cells of the first record and its number of lines. A malformed record has no cells."""
    texts = (line.decode(errors="surrogateescape").removeprefix("\ufeff") for line in lines)
    reader = csv.reader(texts, delimiter=delimiter, skipinitialspace=True, strict=is_strict)
    try:
        return tuple(map(replace_invalid_bytes, next(reader))), reader.line_num
    except csv.Error:
        return (), 1


def _is_quoted(header: bytes, text_name: str) -> bool:
    return any(f'"{name}"'.encode() in header.lower() for name in ("text", normalize_column_name(text_name)))
