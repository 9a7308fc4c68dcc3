"""The rows of JSON Lines, and of a file that is one JSON array."""

import functools
import io
import json
import re
from collections.abc import Iterator
from typing import BinaryIO

from guildhall.data import label_studio, version_5_rows
from guildhall.data.rows import (
    JSON_DECODER,
    MAX_ROW_BYTES,
    NUL_RUN,
    NUL_RUN_PROBLEM,
    READ_SIZE,
    Record,
    Values,
    find_columns,
)
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import RowSchema

ARRAY_START_PATTERN = re.compile(rb"(?:\xef\xbb\xbf)?\s*+\[\s*+\{")

_SPACE_PATTERN = re.compile(r"\s*+")
_SEPARATOR_PATTERN = re.compile(r"\s*+([,\]])")


def parse_json_line(line: str, schema: RowSchema, reader_version: int) -> Values | str:
    if line.startswith("["):
        return "expected one JSON object per line, not an array, unless the file is named *.json"
    try:
        pairs, end = JSON_DECODER.raw_decode(line)
    except json.JSONDecodeError as error:
        return f"expected one JSON object per line: {error.msg} (column {error.colno})"
    except RecursionError:
        return "expected one JSON object per line: the nesting is too deep"
    if not isinstance(pairs, tuple) or end < len(line):
        return "expected one JSON object per line, and nothing else"
    return _select_values(pairs, schema, reader_version)


def read_array(stream: BinaryIO, schema: RowSchema, reader_version: int) -> Iterator[Record]:
    """Yield the elements of the array with which stream begins, and hold little more than one in memory."""
    reader = io.TextIOWrapper(stream, "utf-8", "surrogateescape")
    text = reader.read(READ_SIZE)
    position, separator = text.find("[") + 1, ","
    while separator == ",":
        start = next(_SPACE_PATTERN.finditer(text, position)).end()
        try:
            element, end = JSON_DECODER.raw_decode(text, start)
            match, cause = _SEPARATOR_PATTERN.match(text, end), "Expecting ',' or ']'"
        except json.JSONDecodeError as error:
            match, cause = None, error.msg
        except RecursionError:
            raise InvalidInputError("has an element whose nesting is too deep") from None
        if not match:
            text, position = text[start:], 0
            if len(text) > MAX_ROW_BYTES or not (addition := reader.read(max(READ_SIZE, len(text)))):
                raise InvalidInputError(f"the JSON array is truncated or malformed: {cause}")
            text += addition
            continue
        if text.find(NUL_RUN.decode(), start, end) >= 0:
            yield NUL_RUN_PROBLEM, end - start
        elif isinstance(element, tuple):
            yield _select_values(element, schema, reader_version), end - start
        else:
            yield "expected a JSON object", end - start
        position, separator = match.end(), match[1]
    if (text[position:] + reader.read(READ_SIZE)).strip():
        raise InvalidInputError("has more data after its JSON array; save each array in a file of its own")


def _select_values(
    pairs: tuple[tuple[str, object], ...], schema: RowSchema, reader_version: int
) -> Values | str:
    columns = _find_json_columns(tuple([key for key, _ in pairs]), schema, reader_version)
    if not isinstance(columns, str):
        return {name: pairs[index][1] for name, index in columns}
    convert_task = (label_studio if reader_version >= 5 else version_5_rows).convert_task
    return (reader_version >= 4 and convert_task(dict(pairs), schema)) or columns


@functools.lru_cache(maxsize=64)
def _find_json_columns(
    names: tuple[str, ...], schema: RowSchema, reader_version: int
) -> tuple[tuple[str, int], ...] | str:
    """Return the message of an error too, which every task of Label Studio has, so that it is cached."""
    try:
        return find_columns(names, schema, reader_version)
    except InvalidInputError as error:
        return str(error)
