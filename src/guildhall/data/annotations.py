"""Applies what a file says about its rows: rejections, class names and columns that change the meaning."""

import math
from collections.abc import Mapping, Sequence

from guildhall.data.rows import OTHER_LABEL_NAMES, QUALIFIER_NAMES, SECOND_TEXT_NAMES, Values
from guildhall.errors import InvalidInputError

_QUALIFIER_NAMES = frozenset(QUALIFIER_NAMES)


class RejectedRowError(InvalidInputError):
    """The row is well-formed, but its annotator rejected or ignored it."""


def apply_annotations(values: Values, class_names: Mapping[str, Sequence[str]]) -> None:
    """Replace a list of one label by that label, and an index by its name. Raises InvalidInputError."""
    has_qualifier = not _QUALIFIER_NAMES.isdisjoint(values)
    # Prodigy keeps the suggested label in a row that it exports with such an answer.
    if has_qualifier and (answer := str(values.get("answer")).strip().lower()) in ("reject", "ignore"):
        raise RejectedRowError(f"has answer={answer!r}, so its annotator did not accept it")
    if isinstance(labels := values.get("label"), list):
        if len(labels) > 1:
            raise InvalidInputError(f"label is a list of {len(labels)} items; expected one label per row")
        values["label"] = labels[0] if labels else None
    for column_name, names in class_names.items():
        if isinstance(index := values.get(column_name), int | float):
            values[column_name] = _get_class_name(column_name, index, names)
    if has_qualifier:
        _require_complete_meaning(values)


def _get_class_name(column_name: str, index: float, names: Sequence[str]) -> str | None:
    # Hugging Face datasets writes -1 for a row without a label.
    if index == -1 or math.isnan(index):
        return None
    if not 0 <= index < len(names) or index != int(index):
        raise InvalidInputError(
            f"{column_name} is no index into the {len(names)} names in the file's metadata"
        )
    return names[int(index)]


def _require_complete_meaning(values: Values) -> None:
    names: Sequence[str]
    if _has_content(values.get("label")):
        names, cause = SECOND_TEXT_NAMES, "its label may describe two texts; join them in 'text'"
    else:
        names, cause = OTHER_LABEL_NAMES, "it is not unlabelled text; put its label in 'label'"
    for name in names:
        if _has_content(values.get(name)):
            raise InvalidInputError(f"has a value in the column {name!r}, so {cause}, or rename that column")


def _has_content(value: object) -> bool:
    if isinstance(value, str):
        # A CSV export has an empty list or object in this form.
        return value.strip() not in ("", "[]", "{}")
    return value not in (None, [], ()) and not (isinstance(value, float) and math.isnan(value))
