"""CSV and TSV. A regular expression finds the records, so that a malformed one does not affect the next."""

import csv
import functools
import itertools
import re
import sys
from collections.abc import Iterable, Iterator, Sequence

from guildhall.data.rows import (
    NUL_RUN,
    NUL_RUN_PROBLEM,
    Row,
    RowPredicate,
    Values,
    decode_line,
    find_columns,
    normalize_column_name,
    replace_invalid_bytes,
)
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import READER_VERSION

# Titles and notes may precede the header.
MAX_HEADER_LINE_NUMBER = 20
_QUOTING_ADVICE = "put double quotes around each text that contains one, and write that one twice"
# Quotes within a quoted field are doubled (RFC 4180), or as in Spark's exports preceded by a backslash.
_STANDARD_CONTENT = r'(?>[^"]*(?:""[^"]*)*)'
_SPARK_CONTENT = r'(?>[^"\\]*(?:\\[\s\S][^"\\]*)*)'


def find_header(data: bytes, delimiters: str) -> tuple[int, str, tuple[str, ...]]:
    """Return the end offset, delimiter and cells of the header in data, the start of a file."""
    lines = data.splitlines(keepends=True)[:MAX_HEADER_LINE_NUMBER]
    for required_names in {"text", "label"}, {"text"}:
        offset = 0
        for line_number, line in enumerate(lines, 1):
            for delimiter in delimiters:
                record = next(_compile_record_pattern(delimiter).finditer(data, offset))
                cells = tuple(_split_quoted_cells(decode_line(record[0]), delimiter) or ())
                if required_names <= set(map(normalize_column_name, cells)):
                    try:
                        find_columns(cells)
                    except InvalidInputError as error:
                        raise InvalidInputError(f"line {line_number}: {error}") from None
                    return record.end(), delimiter, tuple(map(replace_invalid_bytes, cells))
            offset += len(line)
    raise InvalidInputError(
        f"none of the first {MAX_HEADER_LINE_NUMBER} lines is a header with the column 'text'"
    )


def find_last_record_end(data: bytes, delimiter: str) -> int:
    """Return the end of the last record that more data cannot change. data ends with a line break."""
    if b'"' not in data:
        return len(data)
    # The added byte is the last record, or the end of one whose quote is still open.
    *_, open_records = _iterate_record_groups(
        data + b" ", delimiter, READER_VERSION, is_quote_open_at_end=True
    )
    return len(data) + 1 - sum(map(len, open_records))


class DelimitedParser:
    def __init__(
        self, delimiter: str, header: tuple[str, ...], is_example: RowPredicate, reader_version: int
    ) -> None:
        self._reader_version = reader_version
        self._delimiter = delimiter
        self._header = list(header)
        self._is_example = is_example
        self._columns = find_columns(header, reader_version)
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

    def joins_examples(self, lines: Iterable[bytes], requires_label: bool = True) -> bool:
        """Return whether more than one of the lines of a record is an example by itself.

        With a masked-token task, almost any line is an example, so only a valid label is evidence of a row.
        """
        rows = (decode_line(line).split(self._delimiter) for line in lines)
        complete_rows = (self._select_values(row) for row in rows if len(row) >= self._column_count)
        candidates = (row for row in complete_rows if not requires_label or _has_label(row))
        return len(list(itertools.islice(filter(self._is_example, candidates), 2))) > 1

    def has_literal_quote(self, lines: list[bytes]) -> bool:
        """Return whether the lines of a record with an unclosed quote are separate rows."""
        # Only its label shows that a line is a row and not part of an ignored cell.
        if self.joins_examples(lines) and not (
            self.may_hide_ignored_cell(b"\n".join(lines)) and any(map(self._is_unlabelled_example, lines))
        ):
            return True
        if self._delimiter != "\t" or not self.joins_examples(lines, requires_label=False):
            return False
        # Without labels, the evidence is a quote in the text column and the header's number of tabs per line.
        text_index = dict(self._columns)["text"]
        return all(line.count(b"\t") == len(self._header) - 1 for line in lines if line) and (
            lines[0].split(b"\t")[text_index].count(b'"') == sum(line.count(b'"') for line in lines)
        )

    def may_hide_ignored_cell(self, data: bytes) -> bool:
        """Return whether the unterminated data ends within a quoted cell that can expose an ignored one.

        If its lines were indexed as rows, they or the rest of the record could put that cell into a text.
        """
        # Complete records precede the open cell if one of their cells ends in a backslash.
        patterns = _compile_strict_patterns(self._delimiter)
        start = max(sum(map(len, _match_records(pattern, data, 0))) for pattern in patterns)
        lines = data[start:].splitlines()
        if not lines or find_last_record_end(b"".join(line + b"\n" for line in lines), self._delimiter):
            return False
        cells = _split_quoted_cells(decode_line(b"\n".join(lines)) + ' "', self._delimiter)
        used_indexes = {index for _, index in self._columns}
        ignored_cells = (cell for index, cell in enumerate(cells or ()) if index not in used_indexes)
        return any(
            self._delimiter in cell or "\n" in cell for cell in ignored_cells
        ) or not used_indexes.issuperset(range(len(cells) - 1 if cells else 0, self._column_count))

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
                cause = f"a double quote joins fields that may be separate; {_QUOTING_ADVICE}"
                return [self._check_cells(cells) or cause]
        literal_rows = [decode_line(line).split(self._delimiter) for line in lines]
        is_ambiguous = joins_examples = self.joins_examples(lines, requires_label=self._reader_version >= 3)
        if self._delimiter == "\t":
            # Plain TSV has no quoting. Unlike commas, tabs in the right number are not part of a text.
            is_plain = joins_examples or all(len(row) >= self._column_count for row in literal_rows)
            is_ambiguous = cells is not None and self._may_disclose_column(lines, cells, is_plain)
            if not is_ambiguous:
                return literal_rows if cells is None or is_plain else [cells]
        elif cells is not None and not is_ambiguous:
            is_ambiguous = self._has_columns_in_text(lines, cells)
        if is_ambiguous:
            cause = f"a double quote joins {len(lines)} lines that may be separate rows; {_QUOTING_ADVICE}"
            return [cause] * len(lines)
        return [f"has unbalanced double quotes; {_QUOTING_ADVICE}"] if cells is None else [cells]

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
        return 0 < len(text_lines) - 1 <= 2 * row_count and self.joins_examples(lines, requires_label=False)

    def _may_disclose_column(self, lines: list[bytes], cells: list[str], is_plain: bool) -> bool:
        """Return whether is_plain is a guess that, if wrong, turns an ignored column into text."""
        if self._reader_version < 3 or len(lines) <= 1 or len(self._columns) == self._column_count:
            return False
        used_indexes = {index for _, index in self._columns}
        split_indexes = {index for index, cell in enumerate(cells) if "\t" in cell or "\n" in cell}
        if not is_plain:
            has_tab = any("\t" in cells[index] for index in split_indexes & used_indexes)
            return has_tab and self.joins_examples(lines, requires_label=False)
        is_aligned = all(line.count(b"\t") == len(cells) - 1 for line in lines if line)
        if is_aligned and split_indexes <= used_indexes:
            return False
        # Otherwise, only valid labels show that the lines are rows and not part of an ignored cell.
        return not self.joins_examples(lines) or any(self._is_unlabelled_example(line) for line in lines)

    def _is_unlabelled_example(self, line: bytes) -> bool:
        cells = decode_line(line).split(self._delimiter)
        if self._check_cells(cells):
            return False
        values = self._select_values(cells)
        return not _has_label(values) and self._is_example(values)

    def _check_cells(self, cells: list[str]) -> str | None:
        _, last_used_index = self._columns[-1]
        if len(cells) <= last_used_index:
            return f"has {len(cells)} fields, but the header has {self._column_count}"
        if not any(map(str.strip, cells[self._column_count :])):
            return None
        return (
            f"has {len(cells)} fields, but the header has {self._column_count}; "
            f"put double quotes around text that contains {self._delimiter!r}"
        )

    def _select_values(self, cells: list[str]) -> Values:
        return {name: cells[index] for name, index in self._columns}


def _has_label(values: Values) -> bool:
    return bool(str(values.get("label", "")).strip())


def _split_quoted_cells(
    record: str, delimiter: str, reader_version: int = READER_VERSION
) -> list[str] | None:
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


def _iterate_record_groups(
    data: bytes, delimiter: str, reader_version: int, is_quote_open_at_end: bool = False
) -> Iterator[list[bytes]]:
    """Yield the records of data in groups. Truncating data after a group changes no record before it."""
    pattern, start = _compile_record_pattern(delimiter, is_quote_open_at_end), 0
    while start < len(data):
        records = [next(_match_records(pattern, data, start))]
        if reader_version >= 3 and b'\\"' in records[0]:
            patterns = _compile_strict_patterns(delimiter, is_quote_open_at_end)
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
def _compile_record_pattern(delimiter: str, is_quote_open_at_end: bool = False) -> re.Pattern[bytes]:
    """A field that is not properly quoted ends at the next delimiter or line break."""
    return _compile_pattern(delimiter, f"{_STANDARD_CONTENT}|{_SPARK_CONTENT}", "", is_quote_open_at_end)


@functools.cache
def _compile_strict_patterns(delimiter: str, is_quote_open_at_end: bool = False) -> list[re.Pattern[bytes]]:
    """Return the patterns of a record whose quotes all follow RFC 4180, and of one that Spark wrote."""
    contents = _STANDARD_CONTENT, _SPARK_CONTENT
    return [_compile_pattern(delimiter, content, '"', is_quote_open_at_end) for content in contents]


def _compile_pattern(
    delimiter: str, quoted_content: str, excluded_characters: str, is_quote_open_at_end: bool
) -> re.Pattern[bytes]:
    """Return the pattern of a record whose unquoted fields have none of excluded_characters."""
    separator = re.escape(delimiter)
    closing_quote = rf'"(?![^{separator}\r\n])' + (r"|\Z" if is_quote_open_at_end else "")
    field = rf'(?> *"(?:{quoted_content})(?:{closing_quote})|[^{excluded_characters}{separator}\r\n]*)'
    return re.compile(rf"(?>{field}(?:{separator}{field})*)(?:\r\n?|\n|\Z)".encode())
