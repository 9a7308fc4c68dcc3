"""Parses the CSV and TSV blocks of indexes from releases 0.2.0 to 0.4.0, to verify their entries.

These rules decide for each record, and can turn an ignored cell into text. Nothing trains on their result,
and they must not change. data/delimited.py is the reader.
"""

import csv
import functools
import itertools
import re
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence

from guildhall.data.rows import (
    NUL_RUN,
    NUL_RUN_PROBLEM,
    Row,
    Values,
    decode_line,
    find_columns,
    replace_invalid_bytes,
)

_INVALID_ROW = "is malformed"
# Quotes within a quoted field are doubled (RFC 4180), or as in Spark's exports preceded by a backslash.
_STANDARD_CONTENT = r'(?>[^"]*(?:""[^"]*)*)'
_SPARK_CONTENT = r'(?>[^"\\]*(?:\\[\s\S][^"\\]*)*)'


class Version4TableParser:
    def __init__(
        self,
        delimiter: str,
        header: tuple[str, ...],
        is_example: Callable[[Values], bool],
        reader_version: int,
    ) -> None:
        self._reader_version = reader_version
        self._delimiter = delimiter
        self._header = list(header)
        self._is_example = is_example
        self._columns = find_columns(header, reader_version=reader_version)
        self._column_count = max(index for index, name in enumerate(header) if name.strip()) + 1

    def parse_rows(self, data: bytes) -> Iterator[Row]:
        line_index = end = 0
        for records in _iterate_record_groups(data, self._delimiter, self._reader_version):
            end += sum(map(len, records))
            for record in records:
                lines = record.splitlines()
                is_damaged = self._reader_version >= 3 and NUL_RUN in record
                rows = [NUL_RUN_PROBLEM] if is_damaged else self._split_record(lines)
                for index, cells in enumerate(rows, line_index):
                    if isinstance(cells, str):
                        yield end, index, cells
                    elif not self._is_header(cells) and any(map(str.strip, cells)):
                        yield end, index, self._check_cells(cells) or self._select_values(cells)
                line_index += len(lines)

    def _joins_examples(self, lines: Iterable[bytes], requires_label: bool = True) -> bool:
        """Return whether more than one of the lines of a record is an example by itself.

        With a masked-token task, almost any line is an example, so only a valid label is evidence of a row.
        """
        rows = (decode_line(line).split(self._delimiter) for line in lines)
        complete_rows = (self._select_values(row) for row in rows if len(row) >= self._column_count)
        candidates = (row for row in complete_rows if not requires_label or _has_label(row))
        return len(list(itertools.islice(filter(self._is_example, candidates), 2))) > 1

    def _is_header(self, cells: list[str]) -> bool:
        return len(cells) == len(self._header) and all(
            replace_invalid_bytes(cell) == name for cell, name in zip(cells, self._header, strict=True)
        )

    def _split_record(self, lines: list[bytes]) -> Sequence[list[str] | str]:
        """Return the cells of each row in record, or the reason why each cannot be parsed."""
        cells = _split_quoted_cells(decode_line(b"\n".join(lines)), self._delimiter, self._reader_version)
        if cells is not None and len(lines) <= 1:
            if len(cells) >= self._column_count:
                return [cells]
            if self._has_ignored_tab(cells):
                return [_INVALID_ROW]
        literal_rows = [decode_line(line).split(self._delimiter) for line in lines]
        is_ambiguous = joins_examples = self._joins_examples(lines, requires_label=self._reader_version >= 3)
        if self._delimiter == "\t":
            # Plain TSV has no quoting. Unlike commas, tabs in the right number are not part of a text.
            is_plain = joins_examples or all(len(row) >= self._column_count for row in literal_rows)
            is_ambiguous = cells is not None and self._may_disclose_column(lines, cells, is_plain)
            if not is_ambiguous:
                return literal_rows if cells is None or is_plain else [cells]
        elif cells is not None and not is_ambiguous:
            is_ambiguous = self._has_columns_in_text(lines, cells)
        if is_ambiguous:
            return [_INVALID_ROW] * len(lines)
        return [_INVALID_ROW if cells is None else cells]

    def _has_ignored_tab(self, cells: list[str]) -> bool:
        """Return whether reading a short TSV line as plain would split an ignored cell."""
        used_indexes = {index for _, index in self._columns}
        return (
            self._reader_version >= 3
            and self._delimiter == "\t"
            and any("\t" in cell for index, cell in enumerate(cells) if index not in used_indexes)
        )

    def _has_columns_in_text(self, lines: list[bytes], cells: list[str]) -> bool:
        """Return whether a CSV text may consist of unquoted rows, including their ignored columns."""
        text_index = dict(self._columns)["text"]
        if len(self._columns) == self._column_count or text_index >= len(cells):
            return False
        # In prose, a space or the end of the line follows a comma or semicolon.
        pattern = r"\|" if self._delimiter == "|" else rf"{self._delimiter}\S"
        text_lines = list(filter(None, cells[text_index].split("\n")))
        row_count = sum(bool(re.search(pattern, line)) for line in text_lines)
        return 0 < len(text_lines) - 1 <= 2 * row_count and self._joins_examples(lines, requires_label=False)

    def _may_disclose_column(self, lines: list[bytes], cells: list[str], is_plain: bool) -> bool:
        """Return whether is_plain is a guess that, if wrong, turns an ignored column into text."""
        if self._reader_version < 3 or len(lines) <= 1 or len(self._columns) == self._column_count:
            return False
        used_indexes = {index for _, index in self._columns}
        split_indexes = {index for index, cell in enumerate(cells) if "\t" in cell or "\n" in cell}
        if not is_plain:
            has_tab = any("\t" in cells[index] for index in split_indexes & used_indexes)
            return has_tab and self._joins_examples(lines, requires_label=False)
        is_aligned = all(line.count(b"\t") == len(cells) - 1 for line in lines if line)
        if is_aligned and split_indexes <= used_indexes:
            return False
        # Otherwise, only valid labels show that the lines are rows and not part of an ignored cell.
        return not self._joins_examples(lines) or any(self._is_unlabelled_example(line) for line in lines)

    def _is_unlabelled_example(self, line: bytes) -> bool:
        cells = decode_line(line).split(self._delimiter)
        if self._check_cells(cells):
            return False
        values = self._select_values(cells)
        return not _has_label(values) and self._is_example(values)

    def _check_cells(self, cells: list[str]) -> str | None:
        _, last_used_index = self._columns[-1]
        is_malformed = len(cells) <= last_used_index or any(map(str.strip, cells[self._column_count :]))
        return _INVALID_ROW if is_malformed else None

    def _select_values(self, cells: list[str]) -> Values:
        return {name: cells[index] for name, index in self._columns}


def _has_label(values: Values) -> bool:
    return bool(str(values.get("label", "")).strip())


def _split_quoted_cells(record: str, delimiter: str, reader_version: int) -> list[str] | None:
    csv.field_size_limit(sys.maxsize)
    for escape in _list_escape_characters(record, delimiter, reader_version):
        if escape and reader_version >= 3:
            # Spark escapes only within quotes, but the csv module applies escapechar in every cell.
            cell_pattern = rf'(?s) *"(?:[^"\\]++|\\.|"")*+"|([^{re.escape(delimiter)}]+)'
            record = re.sub(
                cell_pattern, lambda cell: cell[1].replace("\\", r"\\") if cell[1] else cell[0], record
            )
        try:
            return next(
                csv.reader(
                    [record], delimiter=delimiter, escapechar=escape, skipinitialspace=True, strict=True
                )
            )
        except csv.Error:
            continue
    return None


def _list_escape_characters(record: str, delimiter: str, reader_version: int) -> tuple[str | None, ...]:
    """Return the values of escapechar to try in order."""
    if '\\"' not in record:
        return (None,)
    data = record.encode(errors="replace")
    is_standard, is_spark = (pattern.fullmatch(data) for pattern in _compile_strict_patterns(delimiter))
    # The csv module accepts a quote within an unquoted cell, and would therefore split a cell of Spark.
    return ("\\",) if reader_version >= 3 and is_spark and not is_standard else (None, "\\")


def _iterate_record_groups(data: bytes, delimiter: str, reader_version: int) -> Iterator[list[bytes]]:
    """Yield the records of data in groups. Truncating data after a group changes no record before it."""
    pattern, start = _compile_record_pattern(delimiter), 0
    while start < len(data):
        records = [next(_match_records(pattern, data, start))]
        if reader_version >= 3 and b'\\"' in records[0]:
            patterns = _compile_strict_patterns(delimiter)
            records = _select_reading([_match_records(each, data, start) for each in patterns]) or records
        yield records
        start += sum(map(len, records))


def _select_reading(readings: list[Iterator[bytes]]) -> list[bytes]:
    """Advance the shorter of two readings until they end together or one fails, and return a valid one.

    After \\" and a delimiter, one quoting convention is within a field and the other is not. Both stay valid
    while each further quote has a delimiter or line break on both sides, so later records can decide.
    """
    records = [list(itertools.islice(reading, 1)) for reading in readings]
    if not all(records):
        return records[0] or records[1]
    lengths = [len(first) for (first,) in records]
    while lengths[0] != lengths[1]:
        index = lengths.index(min(lengths))
        if (record := next(readings[index], None)) is None:
            return records[1 - index]
        records[index].append(record)
        lengths[index] += len(record)
    return records[0]


def _match_records(pattern: re.Pattern[bytes], data: bytes, start: int) -> Iterator[bytes]:
    """Yield consecutive matches of pattern from the offset start."""
    while start < len(data) and (match := pattern.match(data, start)):
        yield match[0]
        start = match.end()


@functools.cache
def _compile_record_pattern(delimiter: str) -> re.Pattern[bytes]:
    """A field that is not properly quoted ends at the next delimiter or line break."""
    return _compile_pattern(delimiter, f"{_STANDARD_CONTENT}|{_SPARK_CONTENT}", "")


@functools.cache
def _compile_strict_patterns(delimiter: str) -> list[re.Pattern[bytes]]:
    """Return the patterns of a record whose quotes all follow RFC 4180, and of one that Spark wrote."""
    contents = _STANDARD_CONTENT, _SPARK_CONTENT
    return [_compile_pattern(delimiter, content, '"') for content in contents]


def _compile_pattern(delimiter: str, quoted_content: str, excluded_characters: str) -> re.Pattern[bytes]:
    """Return the pattern of a record whose unquoted fields have none of excluded_characters."""
    separator = re.escape(delimiter)
    closing_quote = rf'"(?![^{separator}\r\n])'
    field = rf'(?> *"(?:{quoted_content})(?:{closing_quote})|[^{excluded_characters}{separator}\r\n]*)'
    return re.compile(rf"(?>{field}(?:{separator}{field})*)(?:\r\n?|\n|\Z)".encode())
