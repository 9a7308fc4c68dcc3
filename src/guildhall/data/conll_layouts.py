"""Finds the one column of tokens and the one column of tags in a CoNLL file."""

import collections
import itertools
import re
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from guildhall.data.rows import convert_to_column_name, decode_line
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import FileLayout

INSPECTED_LINE_COUNT = 1000
TAG_PATTERN = re.compile(r"[OBI]|[BIESLUM][-_]\S+")
TAG_COLUMN_NAMES = frozenset(("tag", "tags", "label", "labels", "ner", "ner_tag", "ner_tags"))
TOKEN_COLUMN_NAMES = frozenset(("token", "tokens", "word", "words", "form", "text"))
# In FileLayout.header, a last column that most lines leave blank.
OPTIONAL_COLUMN = "optional"
# A column of word classes has at most one distinct value for this many distinct tokens.
MIN_TOKENS_PER_CLASS = 3

_NUMBER_PATTERN = re.compile(r"\d+")
_ADVICE = "begin the file with a header in which only those two columns are named 'token' and 'tag'"

Sentences = Sequence[Sequence[Sequence[str]]]


def find_conll_layout(data: bytes, layout: FileLayout) -> FileLayout | None:
    """Return layout with the columns of data, the start of a file, or None if it is no CoNLL file.

    Raises InvalidInputError if several columns could hold the tokens or the tags.
    """
    raw_lines = data.splitlines(keepends=True)[:INSPECTED_LINE_COUNT]
    all_lines = list(map(decode_line, raw_lines))
    lines = {
        index: line
        for index, line in enumerate(all_lines)
        if line.strip() and not line.lstrip().startswith(("#", "-DOCSTART-"))
    }
    delimiter = "\t" if 2 * sum("\t" in line.strip() for line in lines.values()) > len(lines) else " "
    rows = {index: split_line(line, delimiter) for index, line in lines.items()}
    required_count = _find_mode(len(split_line(line.rstrip(), delimiter)) for line in lines.values())
    column_count = max(required_count, _find_mode(map(len, rows.values())))
    rows = {index: row for index, row in rows.items() if required_count <= len(row) <= column_count + 1}
    entity_types = set(layout.schema.entity_types)
    tag_types = {}
    for index in range(required_count if required_count > 1 else 0):
        tags = [row[index] for row in rows.values() if TAG_PATTERN.fullmatch(row[index])]
        types = {tag[2:].casefold() for tag in tags} & entity_types
        # Case numbers such as S-1 have the form of tags too.
        if 2 * len(tags) > len(lines) and (types or "O" in tags):
            tag_types[index] = types
    if not tag_types:
        return None
    names, header_line_count = _find_header(rows, list(tag_types))
    rows = {index: row for index, row in rows.items() if index >= header_line_count}
    groups = itertools.groupby(range(len(all_lines)), lambda index: bool(all_lines[index].strip()))
    sentences = [[rows[index] for index in indexes if index in rows] for _, indexes in groups]
    other_indexes = [index for index in range(required_count) if index not in tag_types]
    token_index = _find_token_column(list(filter(None, sentences)), other_indexes, names)
    if token_index is None:
        return None
    column_names = {token_index: "tokens", _find_tag_column(sentences, tag_types, names): "ner_tags"}
    header = [column_names.get(index, "") for index in range(required_count)]
    return replace(
        layout,
        format="conll",
        delimiter=delimiter,
        header=(*header, *[OPTIONAL_COLUMN] * (column_count - required_count)),
        start=sum(map(len, raw_lines[:header_line_count])),
        header_line_count=header_line_count,
    )


def split_line(line: str, delimiter: str) -> list[str]:
    """A token may be a no-break space, at which str.split would divide the line."""
    return [cell.strip(" ") for cell in line.split(delimiter) if cell or delimiter == "\t"]


def _find_mode(counts: Iterable[int]) -> int:
    return next((count for count, _ in collections.Counter(counts).most_common(1)), 0)


def _find_header(rows: dict[int, list[str]], tag_indexes: list[int]) -> tuple[list[str], int]:
    """Return the names in a line before the first tag, and the number of lines up to its end."""
    for line_index, row in rows.items():
        if any(TAG_PATTERN.fullmatch(row[index]) for index in tag_indexes):
            break
        names = list(map(convert_to_column_name, row))
        # The first token can be the word "text", with a tag that has no prefix.
        if not TAG_COLUMN_NAMES.isdisjoint(names) or (len(row) > 2 and TOKEN_COLUMN_NAMES & {*names}):
            return names, line_index + 1
    return [], 0


def _find_tag_column(sentences: Sentences, tag_types: dict[int, set[str]], names: list[str]) -> int:
    """tag_types has the model's entity types in each column of tags."""
    named_indexes = [index for index, name in enumerate(names) if name in TAG_COLUMN_NAMES]
    indexes = [index for index in named_indexes or tag_types if index in tag_types]
    if len(indexes) > 1:
        indexes = [index for index in indexes if tag_types[index]]
        indexes[1:] = [index for index in indexes[1:] if not _is_nested(sentences, index, indexes[0])]
    if len(indexes) != 1:
        raise InvalidInputError(f"has several columns that could hold the tags of its tokens; {_ADVICE}")
    return indexes[0]


def _is_nested(sentences: Sentences, index: int, outer_index: int) -> bool:
    """Return whether a column has only entities within those of another, and omits some of their tokens.

    A prediction or a second annotation repeats an entity of the other column, or has one outside them.
    """
    inner, outer = (_list_entities(sentences, each) for each in (index, outer_index))
    inner_tokens, outer_tokens = (
        {token for _, *tokens in each for token in tokens} for each in (inner, outer)
    )
    return inner_tokens < outer_tokens and inner.isdisjoint(outer)


def _list_entities(sentences: Sentences, index: int) -> set[tuple[object, ...]]:
    """Return the type of each entity in a column, followed by the indexes of its tokens."""
    entities: list[list[object]] = []
    previous_tag = "O"
    for token_index, tag in enumerate(
        tag for each in sentences for tag in (*(row[index] for row in each), "O")
    ):
        if tag != "O":
            if tag[:1] in "BSU" or previous_tag[:1] in "OELSU" or tag[2:] != previous_tag[2:]:
                entities.append([tag[2:].casefold()])
            entities[-1].append(token_index)
        previous_tag = tag
    return set(map(tuple, entities))


def _find_token_column(sentences: Sentences, indexes: list[int], names: list[str]) -> int | None:
    """Return None for a table of texts, which can have labels such as "O" and "B" too."""
    columns = {index: [row[index] for sentence in sentences for row in sentence] for index in indexes}
    text_indexes = {index for index in indexes if _is_majority(" " in cell for cell in columns[index])}
    if named_indexes := [index for index in indexes if names and names[index] in TOKEN_COLUMN_NAMES]:
        if not (indexes := [index for index in named_indexes if index not in text_indexes]):
            return None
    elif len(indexes) > 1:
        indexes = [index for index in indexes if not _is_identifier(sentences, index)]
        # Codes, doses and measurements can be either identifiers or tokens.
        code_indexes = [
            index for index in indexes if _is_majority(map(_NUMBER_PATTERN.search, columns[index]))
        ]
        indexes = [index for index in indexes if index not in code_indexes]
        if text_indexes & {*(indexes if len(sentences) == 1 else indexes[:1])}:
            return None
        # CoNLL puts the token before its word classes.
        indexes[1:] = [
            index for index in indexes[1:] if not _has_classes(columns[index], columns[indexes[0]])
        ]
        if indexes:
            indexes += [
                index
                for index in code_indexes
                if index < indexes[0] or _has_classes(columns[indexes[0]], columns[index])
            ]
    elif text_indexes or not indexes:
        return None
    if len(indexes) != 1:
        raise InvalidInputError(f"has no single column that could hold the tokens of its tags; {_ADVICE}")
    return indexes[0]


def _is_identifier(sentences: Sentences, index: int) -> bool:
    """Return whether most cells of a column repeat within their sentence, or all have ascending numbers."""
    pairs = [
        (first[index], second[index]) for each in sentences for first, second in itertools.pairwise(each)
    ]
    if _is_majority(first == second for first, second in pairs):
        return True
    matches = [(_NUMBER_PATTERN.search(first), _NUMBER_PATTERN.search(second)) for first, second in pairs]
    return bool(pairs) and all(
        first and second and float(first[0]) <= float(second[0]) for first, second in matches
    )


def _has_classes(cells: list[str], tokens: list[str]) -> bool:
    is_uppercase = all(cell.isascii() and cell == cell.upper() for cell in cells)
    return is_uppercase or MIN_TOKENS_PER_CLASS * len(set(cells)) <= len(set(tokens))


def _is_majority(flags: Iterable[object]) -> bool:
    counts = collections.Counter(map(bool, flags))
    return counts[True] > counts[False]
