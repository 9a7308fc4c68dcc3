"""Parses path and query parameters: booleans, integers with bounds, and strings with a pattern.

msgspec's own conversion follows JSON's grammar, so it would refuse values such as `007` and `yes`.
"""

import inspect
import re
from collections.abc import Mapping, Sequence
from typing import Any

from msgspec.inspect import BoolType, IntType, NoneType, StrType, UnionType, type_info

from guildhall.errors import InvalidInputError

_TRUE_VALUES = ("1", "true", "t", "yes", "y", "on")
_FALSE_VALUES = ("0", "false", "f", "no", "n", "off")


class UrlParameter:
    """A handler's parameter. Its annotation may have a msgspec.Meta with ge, le or pattern."""

    def __init__(self, parameter: inspect.Parameter) -> None:
        self.name = parameter.name
        self.annotation = parameter.annotation
        self.default = parameter.default
        self.is_required = parameter.default is parameter.empty
        value_type = type_info(self.annotation)
        if isinstance(value_type, UnionType):
            (value_type,) = (option for option in value_type.types if not isinstance(option, NoneType))
        if not isinstance(value_type, BoolType | IntType | StrType):
            raise TypeError(f"URL parameter {self.name} has the unsupported type {self.annotation}")
        self._value_type = value_type

    def parse_value(self, text: str | None) -> Any:
        """text is None if the URL omits the parameter. Raises ValueError."""
        if text is None:
            if self.is_required:
                raise ValueError("Field required")
            return self.default
        if isinstance(self._value_type, BoolType):
            return _parse_boolean(text)
        if isinstance(self._value_type, IntType):
            return _parse_integer(text, self._value_type)
        if self._value_type.pattern and not re.fullmatch(self._value_type.pattern, text):
            raise ValueError(f"String should match pattern '{self._value_type.pattern}'")
        return text


def parse_arguments(parameters: Sequence[UrlParameter], texts: Mapping[str, str]) -> dict[str, Any]:
    """Return the values by name. Raises one InvalidInputError that names every invalid parameter."""
    arguments, errors = {}, []
    for parameter in parameters:
        text = texts.get(parameter.name)
        try:
            arguments[parameter.name] = parameter.parse_value(text)
        except ValueError as error:
            errors.append(f"{parameter.name}={text!r}: {error}")
    if errors:
        raise InvalidInputError("; ".join(errors))
    return arguments


def _parse_boolean(text: str) -> bool:
    if text.lower() not in _TRUE_VALUES + _FALSE_VALUES:
        raise ValueError("Input should be a valid boolean, unable to interpret input")
    return text.lower() in _TRUE_VALUES


def _parse_integer(text: str, bounds: IntType) -> int:
    try:
        # A zero fraction is allowed. The encoding excludes the non-ASCII digits that int accepts.
        value = int(re.sub(r"\.0+$", "", text.strip()).encode())
    except ValueError:
        raise ValueError("Input should be a valid integer, unable to parse string as an integer") from None
    if bounds.ge is not None and value < bounds.ge:
        raise ValueError(f"Input should be greater than or equal to {bounds.ge}")
    if bounds.le is not None and value > bounds.le:
        raise ValueError(f"Input should be less than or equal to {bounds.le}")
    return value
