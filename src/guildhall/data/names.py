"""Matches the task or label of a row to a name in the model."""

import re
from collections.abc import Sequence
from decimal import Decimal

from guildhall.data.normalization import normalize_text
from guildhall.errors import InvalidInputError

MAX_NAMES_IN_MESSAGE = 20
# A spelling that exceeds the longest name by more characters is unknown, without being normalized or parsed.
MAX_EXTRA_NAME_LENGTH = 1024

# By decimal separator and group separator.
_NUMBER_PATTERNS = {
    (point, group): re.compile(
        rf"[+-]?(?=[{point}]?\d)(\d*|[1-9]\d?\d?([{group} ]\d\d\d)+)([{point}]\d*)?(e[+-]?\d\d?\d?)?"
    )
    for point, group in ((".", ","), (",", "."))
}


class NameIndex:
    """Letter case, spacing and the notation of a number matter only where they distinguish two names."""

    def __init__(self, description: str, names: Sequence[str], compares_numbers: bool) -> None:
        self._description = description
        self._names = list(names)
        self._max_length = max(map(len, names), default=0) + MAX_EXTRA_NAME_LENGTH
        # Also caches each other spelling that has matched.
        self._indexes = {name: index for index, name in enumerate(names)}
        self._normalized_indexes: dict[str, list[int]] = {}
        self._number_indexes: dict[Decimal | float | None, list[int]] = {}
        for index, name in enumerate(map(_normalize_name, names)):
            self._normalized_indexes.setdefault(name, []).append(index)
            if compares_numbers and (number := _parse_number(name)) is not None:
                self._number_indexes.setdefault(number, []).append(index)

    def find_index(self, name: str) -> int:
        if name in self._indexes:
            return self._indexes[name]
        spelling = name.strip()
        if not spelling and len(self._names) == 1:
            return 0
        indexes = self._list_matches(_normalize_name(spelling)) if len(spelling) <= self._max_length else []
        if len(indexes) == 1:
            self._indexes[name] = indexes[0]
            return indexes[0]
        # name is not quoted, because in a file with shifted columns it is private text.
        problem = "unknown" if spelling else "missing"
        names = ", ".join(map(repr, self._names[:MAX_NAMES_IN_MESSAGE]))
        ellipsis = ", ..." if len(self._names) > MAX_NAMES_IN_MESSAGE else ""
        advice = f"; it could mean {len(indexes)} of them, so spell it exactly" if indexes else ""
        raise InvalidInputError(
            f"{self._description} is {problem}; expected one of {names}{ellipsis}{advice}"
        )

    def has_name(self, name: str) -> bool:
        """Return whether name matches by its spelling, and not only as a number."""
        return len(name) <= self._max_length and _normalize_name(name) in self._normalized_indexes

    def is_prefix(self, name: str) -> bool:
        """Return whether name is the start of a longer name."""
        prefix = _normalize_name(name)
        return any(each.startswith(prefix) and each != prefix for each in self._normalized_indexes)

    def require_unambiguous_number(self, number: float | Decimal) -> None:
        """A value of a numeric type has no spelling that could distinguish "1.1" from "1.10"."""
        if len(indexes := self._number_indexes.get(float(number), [])) > 1:
            names = " and ".join(repr(self._names[index]) for index in indexes)
            raise InvalidInputError(
                f"{self._description} is a number that equals {names}; store the column as strings"
            )

    def _list_matches(self, name: str) -> list[int]:
        if name in self._normalized_indexes:
            return self._normalized_indexes[name]
        return [index for number in list_numbers(name) for index in self._number_indexes.get(number, [])]


def list_numbers(text: str) -> set[Decimal | float]:
    """Return the numbers that text can mean with a decimal point or a decimal comma."""
    numbers = (_parse_number(text.strip().lower(), *separators) for separators in _NUMBER_PATTERNS)
    return {number for number in numbers if number is not None}


def _normalize_name(name: str) -> str:
    return " ".join(normalize_text(name).casefold().split())


def _parse_number(name: str, point: str = ".", group: str = ",") -> Decimal | float | None:
    name = name.replace("\N{MINUS SIGN}", "-")
    if not _NUMBER_PATTERNS[point, group].fullmatch(name):
        return None
    number = Decimal(name.replace(group, "").replace(" ", "").replace(point, "."))
    # Long identifiers need every digit, whereas NumPy writes 0.1 as 1.000000000000000056e-01.
    return number if number == number.to_integral_value() else float(number)
