"""The grammar of each CSV and TSV dialect: where a record ends, whether it is well-formed, and its cells.

The data of each function begins at the start of a record. See journal/one-dialect-per-file.md.
"""

import csv
import functools
import re
import sys
from collections.abc import Iterable, Iterator
from typing import NamedTuple, cast

from guildhall.data.rows import NUL_RUN

# The end offset of a record and its kind, which is "nul" or the name of a group in _create_patterns.
Record = tuple[int, str]
WELL_FORMED_KINDS = ("regular", "irregular", "empty")

_LINE_BREAK = r"(?:\r\n?|\n)"
_CONTROL_CHARACTERS = dict(zip("0bfnrtvZ", "\0\b\f\n\r\t\v\x1a", strict=True)) | {"N": ""}


class Dialect(NamedTuple):
    # Whether a cell may be enclosed in double quotes.
    has_quoting: bool
    # The character set that may follow a backslash, besides the delimiter. Empty if a backslash is text.
    escapes: str = ""
    escapes_unquoted_cells: bool = False


class Grammar(NamedTuple):
    dialect: Dialect
    delimiter: str
    column_count: int
    # Unnamed columns after those of column_count, whose cells are blank.
    blank_count: int


DIALECTS = {
    "rfc4180": Dialect(True),
    "spark": Dialect(True, r'"\\'),
    "mysql-enclosed": Dialect(True, r'"\\0N\r\n', True),
    "plain": Dialect(False),
    # INTO OUTFILE puts a backslash before a line break or tab. The client's batch mode writes letters.
    "mysql": Dialect(False, r"\\0NbnrtZ\r\n", True),
    "postgresql": Dialect(False, r"\\Nbfnrtv", True),
}


def skip_regular_records(data: bytes, grammar: Grammar, limit: int) -> int:
    """Return the end of the regular records at the start of data. limit is the end of a line."""
    match = _compile_pattern(grammar, "run").match(data, 0, limit)
    return match.end() if match and NUL_RUN not in data else 0


def match_records(data: bytes, grammar: Grammar, start: int = 0) -> Iterator[Record]:
    """Yield the records of data, which ends with a line break.

    A malformed record can end within a quoted cell, as after a crash of its writer. It therefore includes
    the following lines if the next double quote could close that cell.
    """
    has_nul_run, opening_quote_offset = NUL_RUN in data, -1
    match_regular_record = _compile_pattern(grammar, "regular").match
    while start < len(data):
        if not has_nul_run and (match := match_regular_record(data, start)):
            yield (start := match.end()), "regular"
            continue
        match = cast(re.Match[bytes], _compile_pattern(grammar, "any").match(data, start))
        start, kind = match.end(), str(match.lastgroup)
        if NUL_RUN in match[0] and kind not in ("open", "unclosed"):
            kind = "nul"
        has_quote = kind == "nul" or b'"' in match[0]
        if has_quote and grammar.dialect.has_quoting and kind not in WELL_FORMED_KINDS:
            match_remainder = _compile_pattern(grammar, "remainder").match
            while start > opening_quote_offset and (remainder := match_remainder(data, start)):
                if remainder["closing_line"]:
                    start, kind = remainder.end(), "nul" if kind == "nul" else "malformed"
                else:
                    opening_quote_offset = remainder.end()
        yield start, kind


def parse_cells(records: Iterable[str], dialect: Dialect, delimiter: str) -> Iterator[list[str]]:
    """Yield the cells of each well-formed record, which ends with a line break."""
    csv.field_size_limit(sys.maxsize)
    if dialect.escapes:
        records = (_convert_escapes(each, dialect, delimiter) if "\\" in each else each for each in records)
    return csv.reader(
        records,
        delimiter=delimiter,
        quoting=csv.QUOTE_MINIMAL if dialect.has_quoting else csv.QUOTE_NONE,
        escapechar="\\" if dialect.escapes_unquoted_cells else None,
        skipinitialspace=True,
        strict=True,
    )


def _convert_escapes(record: str, dialect: Dialect, delimiter: str) -> str:
    """Rewrite what the csv module lacks: escapes by letter, and escapes in quoted cells alone."""
    if dialect.escapes_unquoted_cells:
        return re.sub(r"(?s)\\(\r\n|.)|\r(?=\\\n)", _convert_letter_escape, record)
    quoted_cell = rf'(?s)(?<![^{re.escape(delimiter)}]) *"(?:[^"\\]++|\\.)*+"'
    return re.sub(quoted_cell, lambda cell: re.sub(r'\\(")|\\(\\)', r"\1\1\2", cell[0]), record)


def _convert_letter_escape(escape: re.Match[str]) -> str:
    character = escape[1][-1] if escape[1] else ""
    character = _CONTROL_CHARACTERS.get(character, character)
    return character and f"\\{character}"


@functools.lru_cache(maxsize=256)
def _compile_pattern(grammar: Grammar, name: str) -> re.Pattern[bytes]:
    return re.compile(_create_patterns(*grammar)[name].encode())


def _create_patterns(dialect: Dialect, delimiter: str, column_count: int, blank_count: int) -> dict[str, str]:
    """Return the patterns of a regular record, of a run of them, of any record, and of a quoted cell's rest.

    Each part has three forms: what the dialect's writers produce, what its readers accept, and anything.
    """
    separator = re.escape(delimiter)
    any_escape, own_escape = r"\\(?:\r\n|[\s\S])", rf"\\(?:\r\n|[{dialect.escapes}{separator}])"
    if not dialect.escapes:
        contents = [r'[^"]*+(?:""[^"]*+)*+'] * 3
    else:
        accepted_escape = own_escape if dialect.escapes_unquoted_cells else any_escape
        contents = [rf'[^"\\]*+(?:{each}[^"\\]*+)*+' for each in (own_escape, accepted_escape, any_escape)]
    excluded_sets = [rf'{separator}\r\n"' if dialect.has_quoting else rf"{separator}\r\n"]
    excluded_sets += [rf"{separator}\r\n"] * 2
    cells = [f"[^{excluded}]*+" for excluded in excluded_sets]
    if dialect.escapes_unquoted_cells:
        # MySQL escapes only the line feed of a CRLF.
        cells = [
            rf"[^{excluded}\\]*+(?:(?:{escape}|\r\\\n)[^{excluded}\\]*+)*+"
            for excluded, escape in zip(excluded_sets, (own_escape, own_escape, any_escape), strict=True)
        ]
    open_cell, prose_guard = cells[0], ""
    if dialect.has_quoting:
        open_cell = f'(?: *+"{contents[0]}|{cells[0]})'
        cells = [
            f'(?> *+"{content}"{suffix}|(?! *+"){cell})'
            for content, cell, suffix in zip(contents, cells, ("", "", cells[2]), strict=True)
        ]
    elif delimiter != "\t":
        # After a quote, a delimiter before white space is punctuation of a quoted text.
        prose_guard = rf'(?![^"\r\n]*+"[^\r\n]*?(?<!\\){separator}\s)'
    written, accepted, anything = cells
    blank = "[ ]*+" if delimiter == "\t" else r"[ \t]*+"
    if dialect.has_quoting:
        blank = f'(?> *+""|{blank})'
    row_end = f"(?:{separator}{blank})*+{_LINE_BREAK}"
    other_count = column_count - 1
    regular_end = f"(?:{separator}{blank}){{{blank_count},}}+{_LINE_BREAK}"
    kinds = {
        "empty": f"{blank}{row_end}",
        "regular": f"{prose_guard}{written}(?:{separator}{written}){{{other_count}}}{regular_end}",
        "irregular": f"{accepted}(?:{separator}{accepted}){{{other_count}}}{row_end}",
        "long": f"{accepted}(?:{separator}{accepted}){{{column_count},}}+{_LINE_BREAK}",
        "single": f"{accepted}{_LINE_BREAK}",
        "short": f"{accepted}(?:{separator}{accepted})*+{_LINE_BREAK}",
        "malformed": f"{anything}(?:{separator}{anything})*+{_LINE_BREAK}",
        # Both of the following reach the end of the data, but only the first can become regular.
        "open": rf"(?:{written}{separator}){{0,{other_count}}}+{open_cell}\Z",
        "unclosed": r"[\s\S]+",
    }
    groups = "|".join(f"(?P<{kind}>{pattern})" for kind, pattern in kinds.items())
    closing_line = rf'"(?=[{separator}\r\n])[^\r\n]*+{_LINE_BREAK}'
    # Concatenated files have a byte order mark at the start of each part.
    return {
        "any": rf"(?:\xef\xbb\xbf)?+(?:{groups})",
        "regular": (regular := rf"(?!\xef\xbb\xbf|{kinds['empty']}){kinds['regular']}"),
        "run": f"(?:{regular})*+",
        "remainder": f"{contents[2]}(?P<closing_line>{closing_line})?",
    }
