"""CoNLL files: one token per line with its tag, and a blank line after each sentence."""

import re
from collections.abc import Iterator, Sequence

from guildhall.data.conll_layouts import (
    OPTIONAL_COLUMN,
    TAG_COLUMN_NAMES,
    TAG_PATTERN,
    TOKEN_COLUMN_NAMES,
    split_line,
)
from guildhall.data.rows import NUL_RUN, NUL_RUN_PROBLEM, Row, Values, decode_line
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import READER_VERSION, FileLayout

_LAST_BLANK_LINE_PATTERN = re.compile(rb"(?s).*(?:\n|\r(?!\n))[ \t]*+(?:\r\n?|\n)")
# A name that is not the first cell, and the rest of its line.
_NAME_PATTERN = re.compile(
    rb"[\t ](?:%b)(?![^\t \r\n])[^\r\n]*" % "|".join(sorted(TAG_COLUMN_NAMES | TOKEN_COLUMN_NAMES)).encode()
)


def find_chunk_end(data: bytes, layout: FileLayout) -> int:
    """Return the end of the last sentence of data that precedes any header with other columns."""
    header_start = _find_other_header(data, layout) if len(layout.header) > 2 else None
    if match := _LAST_BLANK_LINE_PATTERN.match(data[:header_start]):
        return match.end()
    if header_start is not None:
        raise InvalidInputError(
            "has a header with other columns, so the columns of the lines after it are unknown; save those "
            "lines in a file of their own"
        )
    return 0


def require_no_sentence(data: bytes, layout: FileLayout) -> None:
    """data follows the file's last blank line. A file that was cut between two lines looks the same."""
    if any(parse_sentences(data, layout)):
        raise InvalidInputError(
            "no blank line ends the last sentence, so it may be incomplete; if it is whole, append one"
        )


def parse_sentences(data: bytes, layout: FileLayout, reader_version: int = READER_VERSION) -> Iterator[Row]:
    """Yield one row for each sentence, with the index of its first line."""
    end, lines = 0, []
    keeps_blank_cells = reader_version >= 5 and layout.delimiter == "\t"
    for index, line in enumerate([*data.splitlines(keepends=True), b""]):
        end += len(line)
        if stripped_text := (text := decode_line(line)).strip(" \t"):
            lines.append(text if keeps_blank_cells else stripped_text)
        elif lines:
            if values := _parse_sentence(lines, layout, keeps_blank_cells):
                yield end, index - len(lines), values
            lines = []


def _parse_sentence(lines: Sequence[str], layout: FileLayout, keeps_blank_cells: bool) -> Values | str | None:
    token_index, tag_index = map(layout.header.index, ("tokens", "ner_tags"))
    column_count = len(layout.header)
    required_count = column_count - layout.header.count(OPTIONAL_COLUMN)
    tokens: list[str] = []
    tags: list[str] = []
    if NUL_RUN.decode() in "".join(lines):
        return NUL_RUN_PROBLEM
    for number, line in enumerate(lines, 1):
        cells = line.split(layout.delimiter)
        if "" in cells or (layout.delimiter == "\t" and " " in line):
            cells = split_line(line, layout.delimiter)
        if len(cells) != column_count:
            # Editors add or remove the tabs at the end of a line.
            cells = split_line(line.rstrip(" \t"), layout.delimiter)
        tag = cells[tag_index] if len(cells) in (column_count, required_count) else ""
        is_preamble = not tokens and (line[:2] in ("#", "# ", "#\t") or tag.lower() in TAG_COLUMN_NAMES)
        if line.startswith("-DOCSTART-") or (is_preamble and not TAG_PATTERN.fullmatch(tag)):
            continue
        if not tag or (keeps_blank_cells and not cells[token_index]):
            return (
                f"line {number} of the sentence has {len(cells)} columns; expected {column_count}, "
                "with a token and its tag"
            )
        tokens.append(cells[token_index])
        tags.append(tag)
    return {"text": tokens, "tokens": tokens, "ner_tags": tags} if tokens else None


def _find_other_header(data: bytes, layout: FileLayout) -> int | None:
    token_index, tag_index = map(layout.header.index, ("tokens", "ner_tags"))
    data, end = data.lower(), 0
    for match in _NAME_PATTERN.finditer(data):
        start = max(data.rfind(b"\n", end, match.start()), data.rfind(b"\r", end, match.start())) + 1
        end = match.end()
        line = decode_line(data[start:end])
        names = dict(enumerate(split_line(line, layout.delimiter)))
        tag = names.get(tag_index, "")
        if line.startswith("#") or TAG_PATTERN.fullmatch(tag.upper()):
            continue
        has_names = not TAG_COLUMN_NAMES.isdisjoint(names.values()) and not TOKEN_COLUMN_NAMES.isdisjoint(
            names.values()
        )
        has_same_names = tag in TAG_COLUMN_NAMES and names.get(token_index) in TOKEN_COLUMN_NAMES
        has_moved_token = any(name in TOKEN_COLUMN_NAMES for i, name in names.items() if i != token_index)
        if (has_names or has_moved_token or tag in TAG_COLUMN_NAMES) and not has_same_names:
            return start
    return None
