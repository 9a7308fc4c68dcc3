"""Finds the dialects that a CSV or TSV file may have, and divides it where all of them end a record.

A dialect's penalty counts the records of the file that its writers would not have produced. That of a
well-formed file's own dialect stays 0 for every prefix. The dialects with the lowest penalty are active.
"""

import bisect
import csv
import functools
import math
import re
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from guildhall.data.dialects import (
    DIALECTS,
    WELL_FORMED_KINDS,
    Dialect,
    Grammar,
    Record,
    match_records,
    skip_regular_records,
)
from guildhall.data.headers import INSPECTED_LINE_COUNT, Header, HeaderFinder, normalize_names
from guildhall.data.rows import NUL_RUN, decode_line
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import FileLayout

# A chunk ends this far before the end of what was read, because later lines can put a record in doubt.
LOOKAHEAD_BYTES = 1 << 16
DIALECT_ADVICE = "set `dialect` beside `paths`, or pass --dialect"

_PENALTIES = {"irregular": 1, "unclosed": 1, "short": 1, "long": 16, "single": 16, "malformed": 16}
# A dialect whose penalty exceeds the lowest by more than this is no longer evaluated.
_MAX_PENALTY_EXCESS = 256
_QUOTE_OR_BACKSLASH = re.compile(rb'["\\]')


def apply_header(layout: FileLayout, header: Header, setting: str) -> FileLayout:
    """Return layout with the columns of header, and with the dialects that header and setting allow."""
    names = [*DIALECTS] if setting == "auto" else [setting]
    if setting == "mysql" and (header.is_quoted or header.delimiter != "\t"):
        names.insert(0, "mysql-enclosed")
    is_one_csv_column = header.delimiter != "\t" and len(normalize_names(header.names)) == 1
    if header.is_quoted or is_one_csv_column:
        names = [name for name in names if DIALECTS[name].has_quoting] or names
    # With commas or semicolons, \n is text unless something else shows that it is an escape.
    unlikely_names = ("mysql", "postgresql") if setting == "auto" and header.delimiter in ",;" else ()
    penalties = tuple((name, int(name in unlikely_names)) for name in names)
    return replace(layout, delimiter=header.delimiter, header=header.names, dialect_penalties=penalties)


def require_no_row_names(data: bytes, header: Header) -> None:
    """data follows header. R writes no name for its column of row names, so each row has a surplus cell."""
    if b"\\" + header.delimiter.encode() not in data or header.is_quoted:
        return
    lines = [decode_line(line) for line in data.splitlines()[:INSPECTED_LINE_COUNT] if line.strip()]
    if all(len(row) == len(header.names) + 1 for row in csv.reader(lines, delimiter=header.delimiter)):
        raise InvalidInputError(
            "every row has one cell more than the header, unless a backslash escapes its delimiter; name the "
            f"column of row names, or {DIALECT_ADVICE}"
        )


def find_chunk_end(
    data: bytes, layout: FileLayout, setting: str, is_last: bool, finder: HeaderFinder
) -> tuple[int, FileLayout]:
    """Return the end of the first chunk of data and its layout. The end is 0 if that takes more data.

    layout is that of the previous chunk. data ends with a line break, unless is_last. A last line without
    one is a chunk by itself. Raises InvalidInputError if the first record of data is in doubt for good.
    """
    headers = finder.find_headers(terminate_last_line(data), layout.delimiter, layout.header, layout.schema)
    if headers and headers[0].names and not headers[0].start:
        layout = apply_header(replace(layout, languages=()), headers[0], setting)
        return find_chunk_end(data, layout, setting, is_last, finder)
    limit = len(data) if is_last else max(0, len(data) - LOOKAHEAD_BYTES)
    layout, active_readings = _evaluate_dialects(data, layout, headers, limit)
    header = next((each for each in headers if not _is_in_cell(each, active_readings)), None)
    if header and header.start <= limit:
        if end := _select_end(active_readings, header.start, is_last=True):
            return end, layout
        raise InvalidInputError(
            "has a line that may be another header, so the columns of the rows after it are unknown; "
            "save those rows in a file of their own, under a header with the column 'text', or if the line "
            "is a row, change its cell that is a column's name"
        )
    end = _select_end(active_readings, limit, is_last)
    if end or not is_last:
        return end, layout
    if any(records[-1][1] in ("open", "unclosed") for records in active_readings):
        raise InvalidInputError(
            "a double quote is never closed, or the last line ends in a backslash, so the lines from there "
            f"may belong to one cell; complete the record, or if that character is text, {DIALECT_ADVICE}"
        )
    return len(data), layout


def list_active_dialects(layout: FileLayout) -> list[str]:
    lowest_penalty = _find_lowest_penalty(layout.dialect_penalties, layout.delimiter)
    return [name for name, penalty in layout.dialect_penalties if penalty <= lowest_penalty]


def terminate_last_line(data: bytes) -> bytes:
    return data if data.endswith(b"\n") else data + b"\n"


@functools.lru_cache(maxsize=256)
def create_grammar(dialect: Dialect, delimiter: str, header: tuple[str, ...]) -> Grammar:
    column_count = len(normalize_names(header))
    return Grammar(dialect, delimiter, column_count, len(header) - column_count)


def simplify_dialects(names: Sequence[str], data: bytes) -> dict[str, Dialect]:
    """Return each dialect without the features that data does not use, so that equal ones are read once."""
    dialects = {name: DIALECTS[name] for name in names}
    if b"\\" in data:
        return dialects
    # A NUL run may have replaced a quote.
    has_quotes, has_two_quotes = b'"' in data or NUL_RUN in data, b'""' in data
    return {
        name: each if each.has_quoting and has_two_quotes else Dialect(each.has_quoting and has_quotes)
        for name, each in dialects.items()
    }


def _evaluate_dialects(
    data: bytes, layout: FileLayout, headers: list[Header], limit: int
) -> tuple[FileLayout, list[list[Record]]]:
    """Return layout with the penalties of data added, and the records up to limit in each active dialect."""
    lines, penalties = terminate_last_line(data), dict(layout.dialect_penalties)
    dialects = simplify_dialects(list(penalties), lines)
    grammars = {
        dialect: create_grammar(dialect, layout.delimiter, layout.header) for dialect in dialects.values()
    }
    start, evidence_end = 0, len(lines)
    if headers:
        # The rows after another header have another number of cells.
        ends = _find_common_ends([list(match_records(lines, grammar)) for grammar in grammars.values()])
        evidence_end = min(ends & {header.start for header in headers}, default=len(lines))
    elif line_end := data.rfind(b"\n", 0, max(0, limit - LOOKAHEAD_BYTES)) + 1:
        # Records that are regular in all dialects need no examination.
        if b'"' not in data and b"\\" not in data:
            start = line_end
        elif len(grammars) == 1:
            start = skip_regular_records(lines, next(iter(grammars.values())), line_end)
    readings: dict[Dialect, tuple[list[Record], int]] = {}
    max_penalty = math.inf
    for name, dialect in dialects.items():
        if dialect not in readings:
            records = match_records(lines, grammars[dialect], start)
            readings[dialect] = _collect_records(data, records, start, evidence_end, max_penalty)
        penalties[name] += readings[dialect][1]
        if dialect.has_quoting:
            max_penalty = min(max_penalty, penalties[name] + _MAX_PENALTY_EXCESS)
    max_penalty = _find_lowest_penalty(list(penalties.items()), layout.delimiter) + _MAX_PENALTY_EXCESS
    layout = replace(
        layout, dialect_penalties=tuple(each for each in penalties.items() if each[1] <= max_penalty)
    )
    return layout, [
        readings[each][0] for each in dict.fromkeys(dialects[name] for name in list_active_dialects(layout))
    ]


def _collect_records(
    data: bytes, records: Iterator[Record], start: int, evidence_end: int, max_penalty: float
) -> tuple[list[Record], int]:
    """Return the records from the offset start and their penalty, and stop once that exceeds max_penalty.

    Only records that dialects read differently count, so that a damaged row favors none of them.
    """
    # The rest of a line without a line break may not have been written yet.
    unfinished_kinds = ("single", "short", "unclosed") if data.endswith(b"\\") else ("single", "short")
    collected, penalty = [(start, "empty")], 0
    for record in records:
        end, kind = record
        if kind in _PENALTIES and end <= evidence_end and (end <= len(data) or kind not in unfinished_kinds):
            start = collected[-1][0]
            if data.endswith((b"\\\n", b"\\\r\n"), 0, start) or _QUOTE_OR_BACKSLASH.search(data, start, end):
                penalty += _PENALTIES[kind]
            if penalty > max_penalty:
                break
        collected.append(record)
    return collected, penalty


def _find_lowest_penalty(penalties: Sequence[tuple[str, int]], delimiter: str) -> int:
    """Without tabs, literal quotes alone cannot select a dialect: they also fit a damaged quoted file."""
    plain_penalty = None if delimiter == "\t" else dict(penalties).get("plain")
    eligible_penalties = (
        penalty
        for name, penalty in penalties
        if DIALECTS[name].has_quoting or plain_penalty is None or penalty < plain_penalty
    )
    return min(eligible_penalties, default=penalties[0][1])


def _find_common_ends(readings: list[list[Record]]) -> set[int]:
    return {0} | set.intersection(
        *({end for end, kind in records if kind not in ("open", "unclosed")} for records in readings)
    )


def _select_end(readings: list[list[Record]], limit: int, is_last: bool) -> int:
    """Return the last offset up to limit at which a record ends in all readings."""
    ends = sorted((end for end in _find_common_ends(readings) if end <= limit), reverse=True)
    if not is_last:
        # _withhold_fragments needs both neighbors of a line, so prefer an end between two rows.
        records = readings[0]
        for end in ends[:-1]:
            index = bisect.bisect(records, (end,))
            if all(kind in ("regular", "irregular") for _, kind in records[index : index + 2]):
                return end
    return ends[0] if is_last or limit >= LOOKAHEAD_BYTES else 0


def _is_in_cell(header: Header, readings: list[list[Record]]) -> bool:
    """Return whether header continues a well-formed or unfinished record in all readings."""
    for records in readings:
        index = bisect.bisect(records, (header.start + 1,))
        start, kind = records[index - 1][0], records[index][1]
        if start == header.start or kind not in (*WELL_FORMED_KINDS, "open", "unclosed"):
            return False
    return True
