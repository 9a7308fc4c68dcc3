"""A text with one label, or with any number of labels."""

import contextlib
import functools
from decimal import Decimal

from guildhall.data.annotations import find_second_text, require_complete_list, require_one_text
from guildhall.data.cells import convert_to_string, get_text, has_content
from guildhall.data.documents import Document, Example
from guildhall.data.names import list_numbers
from guildhall.data.readers.base import ExampleReader, Fit
from guildhall.data.rows import COLUMN_NAMES, LABEL_SPELLING_NAMES, Values, convert_to_column_name
from guildhall.data.spans import is_span_list
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import RowSchema

# doccano joins labels with "#".
LABEL_SEPARATORS = (",", ";", "|", "#", "\n", "\t", " ")
# An index stores the names of a model's columns with each segment.
MAX_FLAG_COLUMNS = 256

_FLAGS = {"0": False, "0.0": False, "false": False, "1": True, "1.0": True, "true": True}


class LabelReader(ExampleReader):
    def rate_row(self, values: Values) -> Fit:
        label = values.get("label")
        if label != [] and not has_content(label):
            return Fit.NONE
        is_list = isinstance(label, list) and (len(label) > 1 or is_span_list(label))
        return Fit.MISMATCH if is_list or find_second_text(values) else Fit.TYPICAL

    def read_row(self, values: Values) -> Document | None:
        if (label_index := self.find_label_index(values)) is None:
            return None
        return Document(get_text(values), self.task_index, label_index)

    def create_example(self, document: Document) -> Example:
        return Example(
            document.text, self.task.name, self.task.labels[document.label_index], document.text_pair
        )

    def is_whole_cell(self, column_name: str, cell: str) -> bool:
        return column_name in ("label", *LABEL_SPELLING_NAMES) and not self.labels.is_prefix(cell)

    def require_texts(self, values: Values) -> None:
        require_one_text(values)

    def find_label_index(self, values: Values) -> int | None:
        label = get_single_label(values, self.reader_version)
        if not (name := convert_to_string(label, "label")).strip():
            return None
        self.require_texts(values)
        label_index = self.labels.find_index(name)
        if isinstance(label, (float, Decimal)):
            self.labels.require_unambiguous_number(label)
        for column_name in LABEL_SPELLING_NAMES:
            if column_name in values:
                self._require_same_label(label_index, values, column_name)
        return label_index

    def _require_same_label(self, label_index: int, values: Values, column_name: str) -> None:
        """Many datasets have a class index in label, and its name in column_name."""
        named_index = label_index
        with contextlib.suppress(InvalidInputError):
            named_index = self.labels.find_index(convert_to_string(values[column_name], column_name))
        if named_index != label_index:
            raise InvalidInputError(
                f"label and {column_name} name different labels, so label may be a class index; put the "
                f"label's name in 'label', or rename the column {column_name!r}"
            )


class LabelSetReader(ExampleReader):
    """An empty list means that no label applies. A blank cell means that the text is unlabelled."""

    list_type = "labels"

    def get_schema(self) -> RowSchema:
        return RowSchema(column_names=("labels", *self._flag_columns))

    def rate_row(self, values: Values) -> Fit:
        if not (names := _list_label_columns(values)):
            return Fit.POSSIBLE if self._has_flags(values) else Fit.NONE
        if is_span_list(values[names[0]]) or find_second_text(values):
            return Fit.MISMATCH
        return Fit.TYPICAL if names[0] == "labels" or isinstance(values["label"], list) else Fit.POSSIBLE

    def find_evident_list(self, values: Values) -> str:
        if (fit := self.rate_row(values)) == Fit.POSSIBLE and isinstance(cell := values.get("label"), str):
            with contextlib.suppress(InvalidInputError):
                return "label" if has_content(cell) and len(self._split_labels(cell)) > 1 else ""
        if fit != Fit.TYPICAL:
            return ""
        is_long = isinstance(label := values.get("label"), list) and len(label) > 1
        return "labels" if has_content(values.get("labels")) else "label" if is_long else ""

    def is_whole_cell(self, column_name: str, cell: str) -> bool:
        return column_name in self._flag_columns and cell.strip().lower() in _FLAGS

    def read_row(self, values: Values) -> Document | None:
        if not (names := _list_label_columns(values)) and not self._has_flags(values):
            return None
        require_one_text(values)
        if self.reader_version >= 5:
            require_complete_list(values, self.list_type)
        label_sets = {self._find_label_indexes(values[name], name) for name in names} or {
            self._read_flags(values)
        }
        if len(label_sets) > 1:
            raise InvalidInputError("label and labels differ; rename the column that is not the target")
        return Document(get_text(values), self.task_index, label_indexes=label_sets.pop())

    def create_example(self, document: Document) -> Example:
        labels = tuple(self.task.labels[index] for index in document.label_indexes)
        return Example(document.text, self.task.name, labels=labels)

    def list_targets(self, passage: Document) -> list[int]:
        flags = [0] * len(self.task.labels)
        for index in passage.label_indexes:
            flags[index] = 1
        return flags

    def create_key(self, passage: Document) -> bytes:
        return b"%b\n%a" % (super().create_key(passage), passage.label_indexes)

    @functools.cached_property
    def _flag_columns(self) -> tuple[str, ...]:
        """The name of each label's own column, unless two are equal or one has another meaning."""
        names = tuple(map(convert_to_column_name, self.task.labels))
        is_distinct = len({*names, *COLUMN_NAMES, "labels"}) == len(names) + len(COLUMN_NAMES) + 1
        return names if is_distinct and len(names) <= MAX_FLAG_COLUMNS else ()

    def _has_flags(self, values: Values) -> bool:
        names = values.keys() & self._flag_columns
        return bool(names) and any(str(values[name]).strip().lower() in _FLAGS for name in names)

    def _read_flags(self, values: Values) -> tuple[int, ...]:
        flags = [_FLAGS.get(str(values.get(name)).strip().lower()) for name in self._flag_columns]
        if None in flags:
            raise InvalidInputError(
                f"has a column for some labels of task={self.task.name!r}, but no 0 or 1 in the column "
                f"{self._flag_columns[flags.index(None)]!r}; fill it, or list the labels in 'labels'"
            )
        return tuple(index for index, flag in enumerate(flags) if flag)

    def _find_label_indexes(self, value: object, column_name: str) -> tuple[int, ...]:
        items = value if isinstance(value, list) else [value]
        for item in items:
            if isinstance(item, (float, Decimal)):
                self.labels.require_unambiguous_number(item)
        names = [convert_to_string(item, column_name) for item in items]
        return self._look_up_names(names) if isinstance(value, list) else self._split_labels(names[0])

    def _look_up_names(self, names: list[str]) -> tuple[int, ...]:
        has_flags = len(names) == len(self.task.labels) > 2 and {*names} <= {"0", "1", "True", "False"}
        if self.reader_version >= 5 and len(names) > 2:
            has_flags |= all(list_numbers(name) & {0, 1} for name in names)
        if has_flags:
            raise InvalidInputError("has a flag for each label, in an unknown order; list the labels' names")
        if not all(map(str.strip, names)):
            raise InvalidInputError("has a blank item in its list of labels")
        return tuple(sorted(set(map(self.labels.find_index, names))))

    def _split_labels(self, cell: str) -> tuple[int, ...]:
        """A label may contain a separator, so use the one reading in which every part is a label."""
        if not self.labels.has_name(cell) and (cell[0], cell[-1]) in (("[", "]"), ("{", "}")):
            # Spark and PostgreSQL write an array without quotes.
            cell = cell[1:-1]
        separators = [each for each in LABEL_SEPARATORS if each in cell]
        if not separators or self.labels.has_name(cell):
            return self._look_up_names([cell])
        readings, errors = set(), []
        for separator in separators:
            try:
                readings.add(self._look_up_names(list(filter(str.strip, cell.split(separator))) or [cell]))
            except InvalidInputError as error:
                errors.append(error)
        if len(readings) > 1:
            raise InvalidInputError(
                "has labels that can be divided in several ways; write them as a JSON list"
            )
        if not readings:
            raise errors[0]
        return readings.pop()


def get_single_label(values: Values, reader_version: int) -> object:
    """doccano writes a list of one label."""
    if not isinstance(label := values.get("label"), list) or reader_version < 4:
        return label
    if len(label) > 1:
        raise InvalidInputError(f"label is a list of {len(label)} items; expected one label per row")
    return label[0] if label else None


def _list_label_columns(values: Values) -> list[str]:
    return [
        name
        for name in ("labels", "label")
        if name in values and (values[name] == [] or has_content(values[name]))
    ]
