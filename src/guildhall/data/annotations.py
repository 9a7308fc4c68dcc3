"""Applies what a file says about its rows: rejections, class names and columns that change the meaning."""

import math
import re
from collections.abc import Mapping, Sequence

from guildhall.data.cells import convert_to_mapping, has_content, parse_lists
from guildhall.data.documents import RejectedRowError, UnlabelledExampleError
from guildhall.data.rows import OTHER_LABEL_NAMES, SECOND_TEXT_NAMES, TOOL_NAMES, Values
from guildhall.data.spans import SPAN_COLUMN_NAMES
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import FileLayout

REJECTING_ANSWERS = ("reject", "ignore")
MISSING_VALUES = ("NULL", "NA")
_SECOND_TEXT_NAMES = frozenset(SECOND_TEXT_NAMES)
_TARGET_NAMES = frozenset((*OTHER_LABEL_NAMES, "spans", "ner_tags"))
# The interfaces of Prodigy in which an annotator decides on every entity, or on every label, of a text.
_SPAN_VIEWS = ("ner_manual", "spans_manual")
_COMPLETE_VIEWS = {"spans": (*_SPAN_VIEWS, "blocks"), "labels": ("choice", "blocks")}
# Label Studio exports these in place of a text that it imported as a file.
FILE_PREFIXES = ("/data/upload/", "/data/local-files/", "/storage-data/")
_REFERENCE_PATTERN = re.compile(r"(?:[a-z][\w+.-]*://|/?(?:tasks|upload)/\d+/).*")


def merge_columns(layout: FileLayout, values: Values) -> Values:
    """Return values with names for class indexes, and with the directory's value for each blank cell.

    Raises InvalidInputError.
    """
    columns = dict(values)
    for name, class_names in layout.class_names.items():
        if name in ("label", "labels") and columns.get("tokens") != columns["text"]:
            _require_class_indexes(name, columns.get(name), len(class_names))
    apply_class_names(columns, layout.class_names)
    for name, value in layout.partition_values.items():
        if not has_content(columns.get(name)) and (value or name not in columns):
            is_index = name in layout.class_names and value.removeprefix("-").isdecimal()
            columns[name] = _get_class_name(name, int(value), layout.class_names[name]) if is_index else value
    require_no_rejection(columns)
    if "accept" in columns:
        _require_chosen_labels(columns)
    return columns


def _require_chosen_labels(values: Values) -> None:
    """Prodigy keeps the labels of its input, and lists the options that the annotator chose in "accept"."""
    # parse_lists decodes the cell of "labels" as a list.
    lists: dict[str, Values] = {name: {"labels": values.get(name)} for name in ("accept", "label", "labels")}
    for each in lists.values():
        parse_lists(each)
    if not isinstance(options := lists.pop("accept")["labels"], list):
        return
    for name, each in lists.items():
        labels = each["labels"]
        if (labels == [] or has_content(labels)) and _fold_labels(labels) != _fold_labels(options):
            raise InvalidInputError(
                f"{name} differs from the options that its annotator chose in 'accept'; put the correct "
                f"labels in {name!r}, and remove 'accept'"
            )


def _fold_labels(value: object) -> set[str]:
    return {str(each).strip().casefold() for each in (value if isinstance(value, list) else [value])}


def require_no_rejection(values: Values) -> None:
    # Prodigy keeps the suggested label in a row that it exports with such an answer.
    if "answer" in values and (answer := str(values["answer"]).strip().lower()) in REJECTING_ANSWERS:
        raise RejectedRowError(f"has answer={answer!r}, so its annotator did not accept it")
    if "lacks_annotation" in values:
        raise RejectedRowError("is a task of Label Studio without a submitted annotation")


def apply_class_names(values: Values, class_names: Mapping[str, Sequence[str]]) -> None:
    """Replace each class index by its name. Raises InvalidInputError."""
    for column_name, names in class_names.items():
        if isinstance(value := values.get(column_name), list):
            values[column_name] = [_get_class_name(column_name, each, names) for each in value]
        elif value is not None:
            values[column_name] = _get_class_name(column_name, value, names)


def is_accepted(values: Values) -> bool:
    return "answer" in values and str(values["answer"]).strip().lower() == "accept"


def add_omitted_spans(values: Values) -> None:
    """Prodigy can omit the key "spans" from a text in which its annotator found no entity."""
    if values.get("spans") is not None:
        return
    tokens = values.get("tokens")
    has_token_objects = isinstance(tokens, list) and tokens and convert_to_mapping(tokens[0]) is not None
    view = _get_view(values)
    has_span_view = view in _SPAN_VIEWS or (has_token_objects and view in ("", "blocks"))
    has_target = "accept" in values or has_content(values.get("label"))
    if is_accepted(values) and has_span_view and not has_target:
        values["spans"] = []


def _get_view(values: Values) -> str:
    """Return the interface of Prodigy in which the row was annotated, or an empty string."""
    if not has_content(view := values.get("_view_id")):
        return "choice" if isinstance(values.get("accept"), list) else ""
    return str(values.get("view_id") or view) if view == "review" else str(view)


def require_complete_list(values: Values, column_name: str) -> None:
    """values has the target of a task whose documented column is column_name, and for which [] is valid."""
    view = _get_view(values)
    # The interface for relations can annotate entities too, but a row without one does not show that.
    has_related_spans = view == "relations" and column_name == "spans" and has_content(values.get("spans"))
    if view and view not in _COMPLETE_VIEWS[column_name] and not has_related_spans:
        raise InvalidInputError(
            "has a _view_id in which the annotator judges one suggestion or another kind of target, so its "
            "other entities or labels are unknown; annotate it in a manual interface"
        )
    if isinstance(values.get(column_name), list):
        return
    names = SPAN_COLUMN_NAMES if column_name == "spans" else ("label", "labels")
    lists = [values[name] for name in names if isinstance(values.get(name), list)]
    if lists and not any(lists) and not is_accepted(values):
        raise UnlabelledExampleError(
            "has an empty list, which doccano also exports for a row that nobody has annotated; if all rows "
            f"are annotated, name that column {column_name!r}, or move the file to a directory named "
            "'answer=accept'"
        )


def require_no_annotation(values: Values) -> None:
    """An annotator's row belongs to a task with targets, even if no reader finds one in it."""
    if is_accepted(values) or any(has_content(values.get(name)) for name in (*TOOL_NAMES, "entities")):
        raise UnlabelledExampleError(
            "has the keys of an annotation, but no target that a task reads; if it is unlabelled text, name "
            "its task in the column 'task', or in a directory named task=NAME"
        )


def require_no_reference(text: str, values: Values) -> None:
    if text.startswith(FILE_PREFIXES) or ("annotation_id" in values and _REFERENCE_PATTERN.fullmatch(text)):
        raise InvalidInputError(
            "text is the path or URL of a file that Label Studio imported; replace it by that file's content"
        )


def require_present_text(layout: FileLayout, values: Values, text_pair: str = "") -> None:
    if layout.format == "delimited" and (values["text"] in MISSING_VALUES or text_pair in MISSING_VALUES):
        raise InvalidInputError("text is NULL or NA, which databases and R write for no value")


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


def _require_class_indexes(column_name: str, value: object, class_count: int) -> None:
    """Dataset.map keeps the class names of a column in which it replaces the indexes by flags."""
    if (
        not isinstance(value, list)
        or len(value) < 2
        or not all(isinstance(each, int | float) for each in value)
    ):
        return
    if len(set(value)) < len(value) or (len(value) == class_count and {*value} <= {0, 1}):
        raise InvalidInputError(
            f"{column_name} may have a flag for each label instead of class indexes; list the labels' names"
        )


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
