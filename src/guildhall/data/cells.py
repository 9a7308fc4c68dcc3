"""Converts the cells of a row, whose types depend on the file's format. No error message quotes a cell."""

import ast
import contextlib
import itertools
import json
import math
import re
from decimal import Decimal
from typing import Any, cast

from guildhall.data.rows import JSON_DECODER, Values
from guildhall.errors import InvalidInputError

_LIST_COLUMN_NAMES = ("label", "labels", "spans", "entities", "tokens", "ner_tags", "tags", "translation")
_QUOTED_STRING = r"""'(?:[^'\\]|\\.)*+'|"(?:[^"\\]|\\.)*+\""""
# NumPy separates items by spaces, and Python would join such strings into one.
_ARRAY_PATTERN = re.compile(rf"\[\s*+(?:(?:{_QUOTED_STRING}|-?\d++)\s*+)*+\]")
_ARRAY_ITEM_PATTERN = re.compile(rf"{_QUOTED_STRING}|-?\d+")


def has_content(value: object) -> bool:
    if value is None:
        return False
    if isinstance(value, str):
        # A CSV export has an empty list or object in this form.
        return value.strip() not in ("", "[]", "{}")
    return value not in ([], ()) and not (isinstance(value, float) and math.isnan(value))


def convert_to_string(value: object, column_name: str) -> str:
    if value is None:
        return ""
    try:
        if isinstance(value, str):
            return value if value.isascii() else value.encode().decode()
        if isinstance(value, bytes):
            return value.decode()
    except UnicodeError:
        raise InvalidInputError(
            f"is not valid UTF-8 in its {column_name}; "
            "if the file has another encoding, such as Windows-1252, save it as UTF-8"
        ) from None
    if isinstance(value, int | float):
        # Data frames turn an integer column that has missing values into floats, and those values into NaN.
        return "" if math.isnan(value) else str(value).removesuffix(".0")
    if isinstance(value, Decimal):
        return format(value, "f").rstrip("0").rstrip(".") if value != int(value) else str(int(value))
    type_name = "object" if isinstance(value, tuple) else type(value).__name__
    raise InvalidInputError(f"{column_name} has type {type_name}; expected a string, and one example per row")


def get_text(values: Values, column_name: str = "text") -> str:
    if text := convert_to_string(values.get(column_name), column_name).strip():
        return text
    raise InvalidInputError(f"{column_name} is empty")


def convert_to_mapping(value: object) -> dict[str, Any] | None:
    """A JSON object is a tuple of pairs, and a struct of Arrow is a dictionary."""
    # An entry of an Arrow map is a tuple too.
    is_object = isinstance(value, tuple) and all(map(isinstance, value, itertools.repeat(tuple)))
    return dict(cast(Any, value)) if is_object or isinstance(value, dict) else None


def parse_lists(values: Values) -> None:
    """Replace each string that spells a list or object, as the cell of a table does, by that value."""
    has_only_tokens = "tokens" in values and values["tokens"] == values["text"]
    for name in values.keys() & _LIST_COLUMN_NAMES:
        if isinstance(cell := values[name], str) and cell.lstrip().startswith(("[", "{")):
            values[name] = _parse_literal(cell.strip())
        if (mapping := convert_to_mapping(values[name])) and mapping.keys() == {"choices"}:
            # Label Studio writes several choices in this form.
            values[name] = mapping["choices"]
    if has_only_tokens:
        values["text"] = values["tokens"]


def _parse_literal(cell: str) -> object:
    """Return cell unless it is JSON, or the representation of a value in Python or NumPy."""
    with contextlib.suppress(ValueError, RecursionError):
        return JSON_DECODER.decode(cell)
    source = f"[{','.join(_ARRAY_ITEM_PATTERN.findall(cell))}]" if _ARRAY_PATTERN.fullmatch(cell) else cell
    with contextlib.suppress(ValueError, TypeError, SyntaxError, RecursionError, MemoryError):
        return JSON_DECODER.decode(json.dumps(ast.literal_eval(source)))
    return cell
