"""Applies what a file says about its rows: rejections, class names and columns that change the meaning."""

import math
from collections.abc import Mapping, Sequence

from guildhall.data.cells import has_content
from guildhall.data.documents import RejectedRowError
from guildhall.data.rows import OTHER_LABEL_NAMES, SECOND_TEXT_NAMES, Values
from guildhall.errors import InvalidInputError

REJECTING_ANSWERS = ("reject", "ignore")
_SECOND_TEXT_NAMES = frozenset(SECOND_TEXT_NAMES)
_TARGET_NAMES = frozenset((*OTHER_LABEL_NAMES, "spans", "ner_tags"))


def apply_annotations(values: Values, class_names: Mapping[str, Sequence[str]]) -> None:
    """Replace each class index by its name. Raises InvalidInputError."""
    # Prodigy keeps the suggested label in a row that it exports with such an answer.
    if "answer" in values and (answer := str(values["answer"]).strip().lower()) in REJECTING_ANSWERS:
        raise RejectedRowError(f"has answer={answer!r}, so its annotator did not accept it")
    if "lacks_annotation" in values:
        raise RejectedRowError("is a task of Label Studio without a submitted annotation")
    for column_name, names in class_names.items():
        if isinstance(value := values.get(column_name), list):
            values[column_name] = [_get_class_name(column_name, each, names) for each in value]
        elif value is not None:
            values[column_name] = _get_class_name(column_name, value, names)


def find_second_text(values: Values) -> str:
    """Return the name of a column that has a second text, or an empty string."""
    return _find_column(values, _SECOND_TEXT_NAMES)


def require_one_text(values: Values) -> None:
    if name := find_second_text(values):
        raise InvalidInputError(
            f"has a value in the column {name!r}, so its label may describe two texts; join them in 'text', "
            "rename that column, or use a task whose kind is for pairs"
        )


def require_no_target(values: Values) -> None:
    if name := _find_column(values, _TARGET_NAMES):
        raise InvalidInputError(
            f"has a value in the column {name!r}, so it is not unlabelled text; put its label in 'label', "
            "rename that column, or use a task whose kind reads it"
        )


def _find_column(values: Values, names: frozenset[str]) -> str:
    if names.isdisjoint(values):
        return ""
    return next((name for name, value in values.items() if name in names and has_content(value)), "")


def _get_class_name(column_name: str, index: object, names: Sequence[str]) -> object:
    if not isinstance(index, int | float):
        return index
    # Hugging Face datasets writes -1 for a row without a label.
    if index == -1 or math.isnan(index):
        return None
    if not 0 <= index < len(names) or index != int(index):
        raise InvalidInputError(
            f"{column_name} is no index into the {len(names)} names in the file's metadata"
        )
    return names[int(index)]
