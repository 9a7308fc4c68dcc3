"""Recognizes a table of two texts per line, with two languages as its header or without a header."""

import csv
import functools
import itertools
import re
import sys

from msgspec.structs import replace

from guildhall.data.delimited import apply_header
from guildhall.data.headers import MAX_HEADER_LINE_NUMBER, Header
from guildhall.data.rows import UNSPACED_LETTERS, decode_line
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import FileLayout

INSPECTED_LINE_COUNT = 1000

_LANGUAGE_TAG_PATTERN = re.compile(r"([a-z]{2,3})(?:[-_][a-z0-9]{2,8})*")
_PHRASE_PATTERN = re.compile(rf"[^\W\d]\W{{0,9}} \W{{0,9}}[^\W\d]|[{UNSPACED_LETTERS}]|[^\W\d][.!?]\Z")
_COLUMN_NAME_PATTERN = re.compile(r"[\w.-]*\w(?: \w+)?")


def find_pair_layout(data: bytes, layout: FileLayout, delimiters: str, dialect: str) -> FileLayout | None:
    """Return the layout of a file that begins with data, or None if it is no table of two columns.

    A header is optional if the first of delimiters is a tab, and the file's directory names its task.
    Raises InvalidInputError.
    """
    lines = data.splitlines(keepends=True)[:INSPECTED_LINE_COUNT]
    for index, delimiter in itertools.product(range(min(len(lines), MAX_HEADER_LINE_NUMBER)), delimiters):
        cells = decode_line(lines[index]).rstrip(f" {delimiter}").split(delimiter)
        languages = tuple(_find_language(cell.strip(' "')) for cell in cells)
        if len(languages) != 2 or not all(languages):
            continue
        # Many language codes are also words, such as "id", "no" and "to".
        is_evident = "en" in {tag[:2] for tag in languages} and {"id", "no", "to"}.isdisjoint(languages)
        rows = _split_lines(lines[index + 1 :], delimiter)
        # After a row of a file without a header, the names of two languages are a row too.
        is_first = not any(len(row) >= 2 and all(row[:2]) for row in _split_lines(lines[:index], "\t"))
        if is_first and (is_evident or _has_phrases(rows)):
            start = sum(map(len, lines[: index + 1]))
            layout = replace(layout, start=start, header_line_count=index + 1, languages=languages)
            return _apply_names(layout, delimiter, dialect, lines[index].count(delimiter.encode()) - 1)
    rows = _split_lines(lines, "\t") if delimiters[0] == "\t" else []
    if 2 * sum(len(row) == 2 for row in rows) <= len(rows):
        return None
    # Questions with answers, or names with notes, can look like translations in every respect.
    if not layout.partition_values.get("task", "").strip():
        raise InvalidInputError(
            "has two columns, but no header that names them; if they are translations, add the header "
            "'source' and 'target', or move the file to a directory named task=NAME"
        )
    if all(map(_COLUMN_NAME_PATTERN.fullmatch, rows[0])):
        raise InvalidInputError(
            "its first line could be a header or a row; name the columns 'source' and 'target' in a header"
        )
    return _apply_names(layout, "\t", dialect)


def _apply_names(layout: FileLayout, delimiter: str, dialect: str, blank_count: int = 0) -> FileLayout:
    names = ("source", "target", *[""] * blank_count)
    return apply_header(layout, Header(0, 0, delimiter, names, False), dialect)


def _split_lines(lines: list[bytes], delimiter: str) -> list[list[str]]:
    csv.field_size_limit(sys.maxsize)
    rows = csv.reader(
        map(decode_line, lines),
        delimiter=delimiter,
        quoting=csv.QUOTE_NONE if delimiter == "\t" else csv.QUOTE_MINIMAL,
    )
    return [[cell.strip(' "') for cell in row] for row in rows if any(map(str.strip, row))]


def _has_phrases(rows: list[list[str]]) -> bool:
    """Return whether each of the first two columns has a phrase of its own in over a third of rows."""
    phrase_sets = (
        {row[index] for row in rows if len(row) >= 2 and _PHRASE_PATTERN.search(row[index])}
        for index in (0, 1)
    )
    return 3 * min(map(len, phrase_sets)) > len(rows)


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
