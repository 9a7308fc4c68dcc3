"""The rows of a CSV or TSV chunk. A row is used only if all dialects that its file may have agree on it."""

import bisect
import re
from collections.abc import Iterator, Sequence

from guildhall.data.delimited import (
    DIALECT_ADVICE,
    create_grammar,
    list_active_dialects,
    simplify_dialects,
    terminate_last_line,
)
from guildhall.data.dialects import (
    WELL_FORMED_KINDS,
    Dialect,
    Record,
    match_records,
    parse_cells,
)
from guildhall.data.headers import normalize_names
from guildhall.data.rows import NUL_RUN_PROBLEM, Row, Values, count_line_breaks, find_columns
from guildhall.data.spans import SPAN_COLUMN_NAMES
from guildhall.formats.indexes import READER_VERSION, FileLayout

_QUOTING_ADVICE = "put double quotes around a cell that has a delimiter, line break or quote"
# A surrogate that no decoded text has.
_INDENT_MARK = "\ud800"

# The start and end offsets of a record, its line index, and what Row has. None for a line without a row.
_ParsedRecord = tuple[int, int, int, Values | str | None]


def parse_table(data: bytes, layout: FileLayout, reader_version: int = READER_VERSION) -> Iterator[Row]:
    """Yield the rows of a chunk, or of any of its ranges between two end offsets."""
    names = list_active_dialects(layout)
    dialects = dict.fromkeys(simplify_dialects(names, data).values())
    readings = {dialect: _parse_records(data, dialect, layout, reader_version) for dialect in dialects}
    records = readings.pop(next(iter(dialects)))
    if readings:
        settings = ", ".join(dict.fromkeys(name.removesuffix("-enclosed") for name in names))
        cause = (
            f"has quotes or backslashes whose meaning differs between the dialects that fit the file "
            f"({settings}); {DIALECT_ADVICE}"
        )
        records = _compare_readings(records, readings, layout.delimiter, cause)
    for _, end, line_index, values in records:
        if values is not None:
            yield min(end, len(data)), line_index, values


def _parse_records(
    data: bytes, dialect: Dialect, layout: FileLayout, reader_version: int
) -> list[_ParsedRecord]:
    columns = find_columns(layout.header, layout.schema, reader_version)
    header = normalize_names(layout.header)
    has_offsets = (
        reader_version >= 5
        and "spans" in layout.schema.column_names
        and any(name in SPAN_COLUMN_NAMES for name, _ in columns)
    )
    text_index = dict(columns)["text"]
    # Only a model with a task for pairs uses the second text.
    pair_index = dict(columns).get("text_pair", text_index) if layout.schema.text_names else text_index
    byte_count, data = len(data) + data.endswith(b"\r"), terminate_last_line(data)
    records = list(match_records(data, create_grammar(dialect, layout.delimiter, layout.header)))
    starts = [0, *(end for end, _ in records)]
    parsed_kinds = ("regular", "irregular", "short")
    texts = (
        data[start:end].decode(errors="surrogateescape").removeprefix("\ufeff")
        for start, (end, kind) in zip(starts, records, strict=False)
        if kind in parsed_kinds
    )
    rows = parse_cells(texts, dialect, layout.delimiter)
    results: list[_ParsedRecord] = []
    line_index, has_one_line_each = 0, count_line_breaks(data) == len(records)
    for start, (end, kind) in zip(starts, records, strict=False):
        values: Values | str | None = None
        line_count = 1 if has_one_line_each else count_line_breaks(data[start:end])
        cells = next(rows) if kind in parsed_kinds else []
        if len(cells) > len(layout.header) and min(text_index, pair_index) < len(header) - 1:
            # If the last cell is blank, an unquoted delimiter shifts the others and looks like a final one.
            kind = "long"
        if cells and not any(map(str.strip, cells)):
            kind = "empty"
        elif cells and (kind == "long" or (kind == "short" and end <= byte_count)):
            kind = "irregular" if _has_label_after_text(cells, columns) else kind
        if kind not in WELL_FORMED_KINDS:
            values = _describe_record(kind, line_count, len(header))
        elif kind != "empty":
            text = cells[text_index]
            if not (
                len(text) < 16 and header[text_index] in text.lower() and normalize_names(cells) == header
            ):
                values = {name: cells[index] for name, index in columns}
                if "\r" in text or "\r" in cells[pair_index]:
                    _normalize_line_breaks(values, layout)
                if has_offsets and (
                    indent := _find_indent(data[start:end], dialect, layout, text_index, text)
                ):
                    values |= {"original_text": indent + text, "has_indent": True}
                if layout.languages:
                    values["translation"] = tuple(zip(layout.languages, (text, cells[1]), strict=True))
        results.append((start, end, line_index, values))
        line_index += line_count
    for index in sorted({text_index, pair_index} & {0, len(header) - 1}):
        if any(kind == "single" for _, kind in records):
            _withhold_fragments(results, records, range(len(records))[:: -1 if index else 1])
    return results


def _normalize_line_breaks(values: Values, layout: FileLayout) -> None:
    if "spans" in layout.schema.column_names:
        # The offsets of spans may count both characters of a line break.
        values["original_text"] = values["text"]
    for name in values.keys() & ("text", "text_pair"):
        values[name] = str(values[name]).replace("\r\n", "\n").replace("\r", "\n")


def _find_indent(record: bytes, dialect: Dialect, layout: FileLayout, index: int, cell: str) -> str:
    """Return the spaces that parse_cells skips at the start of an unquoted cell. Offsets count them."""
    text, delimiter = record.decode(errors="surrogateescape").removeprefix("\ufeff"), layout.delimiter
    if f" {cell}" not in text and "\\" not in text:
        return ""
    lookahead = '(?!")' if dialect.has_quoting else ""
    marked = re.sub(rf"(?<![^{re.escape(delimiter)}])( ++){lookahead}", rf"{_INDENT_MARK}\1", text)
    cell = next(parse_cells([marked], dialect, delimiter))[index]
    return " " * (len(cell[1:]) - len(cell[1:].lstrip(" "))) if cell.startswith(_INDENT_MARK) else ""


def _has_label_after_text(cells: list[str], columns: Sequence[tuple[str, int]]) -> bool:
    """With too few or too many cells, only a label, which must be valid, shows that a row is whole."""
    indexes = dict(columns)
    label_index = indexes.get("label", -1)
    text_index = max(indexes["text"], indexes.get("text_pair", 0))
    return columns[-1][1] < len(cells) and label_index > text_index and bool(cells[label_index].strip())


def _withhold_fragments(results: list[_ParsedRecord], records: list[Record], indexes: range) -> None:
    """Replace each row that follows a line with a single cell in the order of indexes.

    An unquoted line break in the first or last cell leaves a line that has all cells but a part of that one.
    """
    single_index = None
    for index in indexes:
        kind = records[index][1]
        if single_index is not None and isinstance(results[index][3], dict):
            first, last = sorted((index, single_index))
            cause = f"its text may include the adjacent line, which has only one field; {_QUOTING_ADVICE}"
            results[index] = (*results[index][:3], cause)
            # No block may end between the two lines.
            for position in range(first, last):
                start, _, line_index, values = results[position]
                results[position] = start, results[last][1], line_index, values
        if kind != "empty":
            single_index = index if kind == "single" else None


def _describe_record(kind: str, line_count: int, column_count: int) -> str:
    if kind == "nul":
        cause = NUL_RUN_PROBLEM
    elif kind in ("long", "single", "short"):
        cause = f"has {'more' if kind == 'long' else 'fewer'} fields than the {column_count} of the header"
    else:
        cause = "has unbalanced double quotes, or a backslash that its dialect does not allow"
    extent = f" (this leaves out {line_count:,} lines)" if line_count > 1 else ""
    return cause + extent + ("" if kind == "nul" else f"; {_QUOTING_ADVICE}, or {DIALECT_ADVICE}")


def _compare_readings(
    records: list[_ParsedRecord],
    other_readings: dict[Dialect, list[_ParsedRecord]],
    delimiter: str,
    cause: str,
) -> list[_ParsedRecord]:
    """Return records, with cause for each row that another reading delimits or reads differently."""
    common_ends = {end for _, end, *_ in records}
    disputed_starts = set()
    for dialect, reading in other_readings.items():
        other_values = {(start, end): values for start, end, _, values in reading}
        common_ends &= {end for _, end in other_values}
        # Without tabs, a line that is a row only if its quotes are quoting is that row.
        ignores_errors = delimiter != "\t" and not dialect.has_quoting
        for start, end, _, values in records:
            other = other_values.get((start, end))
            is_ignored = ignores_errors and isinstance(other, str)
            if isinstance(values, dict) and not is_ignored and not _is_equal(values, other):
                disputed_starts.add(start)
    ends = sorted(common_ends)
    return [
        (
            start,
            ends[bisect.bisect_left(ends, end)],
            line_index,
            cause if start in disputed_starts else values,
        )
        for start, end, line_index, values in records
    ]


def _is_equal(values: Values, other: Values | str | None) -> bool:
    """Quotes around a whole cell are quoting if the cell's boundaries do not depend on that."""
    return values == other or (
        isinstance(other, dict)
        and all(
            name in other and str(value).replace('"', "").strip() == str(other[name]).replace('"', "").strip()
            for name, value in values.items()
        )
    )
