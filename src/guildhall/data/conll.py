"""CoNLL files: one token per line with its tag, and a blank line after each sentence."""

import collections
import re
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from guildhall.data.rows import NUL_RUN, NUL_RUN_PROBLEM, Row, Values, decode_line
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import FileLayout

INSPECTED_LINE_COUNT = 1000

_TAG_PATTERN = re.compile(r"[OBI]|[BIESLUM][-_]\S+")
# Lines of prose can begin with this word.
_AMBIGUOUS_TAGS = {"I"}
_TAG_COLUMN_NAMES = frozenset(("tag", "tags", "label", "labels", "ner", "ner_tag", "ner_tags"))
_LAST_BLANK_LINE_PATTERN = re.compile(rb"(?s).*(?:\n|\r(?!\n))[ \t]*+(?:\r\n?|\n)")


def find_conll_layout(data: bytes, layout: FileLayout) -> FileLayout | None:
    """Return layout with the columns of data, the start of a file, or None if it has no column of tags."""
    lines = [decode_line(line).strip() for line in data.splitlines()[:INSPECTED_LINE_COUNT]]
    lines = [line for line in lines if line and not line.startswith(("#", "-DOCSTART-"))]
    delimiter = "\t" if 2 * sum("\t" in line for line in lines) > len(lines) else " "
    rows = [_split_line(line, delimiter) for line in lines]
    column_count = max(collections.Counter(map(len, rows)).items(), key=lambda each: each[1], default=(0,))[0]
    columns = list(zip(*(row for row in rows if len(row) == column_count), strict=True))
    tag_indexes = [
        index
        for index, cells in enumerate(columns)
        if 2 * len(tags := list(filter(_TAG_PATTERN.fullmatch, cells))) > len(rows)
        and {*tags} != _AMBIGUOUS_TAGS
    ]
    if column_count < 2 or not tag_indexes:
        return None
    if column_count > 2 and 2 * sum(map(str.isdecimal, columns[0])) > len(rows):
        # After a token's number, as in GermEval and Universal NER, later tags are those of nested entities.
        token_index, tag_index = 1, tag_indexes[0]
    else:
        # In CoNLL-2003, syntactic chunks precede the entities. The MIT corpora have the tag first.
        token_index, tag_index = int(tag_indexes == [0]), tag_indexes[-1]
    names = {token_index: "tokens", tag_index: "ner_tags"}
    # A table of texts can have labels such as "O" and "B" too.
    if len(names) < 2 or 2 * sum(" " in cell for cell in columns[token_index]) > len(rows):
        return None
    header = tuple(names.get(index, "") for index in range(column_count))
    return replace(layout, format="conll", delimiter=delimiter, header=header)


def find_last_sentence_end(data: bytes) -> int:
    return match.end() if (match := _LAST_BLANK_LINE_PATTERN.match(data)) else 0


def require_no_sentence(data: bytes, layout: FileLayout) -> None:
    """data follows the file's last blank line. A file that was cut between two lines looks the same."""
    if any(parse_sentences(data, layout)):
        raise InvalidInputError(
            "no blank line ends the last sentence, so it may be incomplete; if it is whole, append one"
        )


def parse_sentences(data: bytes, layout: FileLayout) -> Iterator[Row]:
    """Yield one row for each sentence, with the index of its first line."""
    end, lines = 0, []
    for index, line in enumerate([*data.splitlines(keepends=True), b""]):
        end += len(line)
        if text := decode_line(line).strip(" \t"):
            lines.append(text)
        elif lines:
            if values := _parse_sentence(lines, layout):
                yield end, index - len(lines), values
            lines = []


def _parse_sentence(lines: Sequence[str], layout: FileLayout) -> Values | str | None:
    token_index, tag_index = map(layout.header.index, ("tokens", "ner_tags"))
    tokens: list[str] = []
    tags: list[str] = []
    if NUL_RUN.decode() in "".join(lines):
        return NUL_RUN_PROBLEM
    for number, line in enumerate(lines, 1):
        cells = _split_line(line, layout.delimiter)
        tag = cells[tag_index] if len(cells) == len(layout.header) else ""
        is_preamble = not tokens and (line[:2] in ("#", "# ", "#\t") or tag.lower() in _TAG_COLUMN_NAMES)
        if line.startswith("-DOCSTART-") or (is_preamble and not _TAG_PATTERN.fullmatch(tag)):
            continue
        if not tag:
            return (
                f"line {number} of the sentence has {len(cells)} columns; expected {len(layout.header)}, "
                "with a token and its tag"
            )
        tokens.append(cells[token_index])
        tags.append(tag)
    return {"text": tokens, "tokens": tokens, "ner_tags": tags} if tokens else None


def _split_line(line: str, delimiter: str) -> list[str]:
    """A token may be a no-break space, at which str.split would divide the line."""
    return [cell.strip(" ") for cell in line.split(delimiter) if cell or delimiter == "\t"]
