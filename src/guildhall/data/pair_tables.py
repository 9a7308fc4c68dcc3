"""Recognizes a table of two texts per line, with two languages as its header or without a header."""

import functools
import re

from msgspec.structs import replace

from guildhall.data.delimited import apply_header
from guildhall.data.headers import Header
from guildhall.data.rows import UNSPACED_LETTERS, decode_line
from guildhall.formats.indexes import FileLayout

INSPECTED_LINE_COUNT = 1000

_LANGUAGE_TAG_PATTERN = re.compile(r"([a-z]{2,3})(?:[-_][a-z0-9]{2,8})*")
_PHRASE_PATTERN = re.compile(rf"[^\W\d]\W* \W*[^\W\d]|[{UNSPACED_LETTERS}]|[^\W\d][.!?]\Z")
_COLUMN_NAME_PATTERN = re.compile(r"[\w.-]*\w(?: \w+)?")


def find_pair_layout(data: bytes, layout: FileLayout, delimiter: str, dialect: str) -> FileLayout | None:
    """Return the layout of a file that begins with data, or None if a column may be something else.

    Without a header, an identifier, address or label must not train as a translation.
    """
    lines = data.splitlines(keepends=True)[:INSPECTED_LINE_COUNT]
    rows = [
        [cell.strip(' "') for cell in decode_line(line).split(delimiter)] for line in lines if line.strip()
    ]
    if not rows or len(rows[0]) != 2:
        return None
    languages = tuple(map(_find_language, rows[0]))
    # "id" is Indonesian and "no" is Norwegian.
    if not all(languages) or {"id", "no"} & {*languages}:
        columns = zip(*(row for row in rows if len(row) == 2), strict=True)
        phrase_counts = [len(set(filter(_PHRASE_PATTERN.search, column))) for column in columns]
        if delimiter != "\t" or 3 * min(phrase_counts) <= len(rows):
            return None
    if all(languages):
        line_count = next(number for number, line in enumerate(lines, 1) if line.strip())
        start = sum(map(len, lines[:line_count]))
        layout = replace(layout, start=start, header_line_count=line_count, languages=languages)
    elif all(map(_COLUMN_NAME_PATTERN.fullmatch, rows[0])):
        return None
    return apply_header(layout, Header(0, 0, delimiter, ("text", "text_pair"), False), dialect)


def _find_language(name: str) -> str:
    """Return the language tag that name is or spells in English, or an empty string."""
    codes, name = _list_language_codes(), name.lower()
    match = _LANGUAGE_TAG_PATTERN.fullmatch(name)
    return name if match and match[1] in codes.values() else codes.get(name, "")


@functools.cache
def _list_language_codes() -> dict[str, str]:
    """Many three-letter codes are also column names, such as "key" and "min"."""
    import babel

    return {name.lower(): code for code, name in babel.Locale("en").languages.items() if len(code) == 2}
