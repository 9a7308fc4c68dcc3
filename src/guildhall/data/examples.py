"""The one path from a data file, validation file or probe to tokens and targets."""

import contextlib
import functools
import itertools
import math
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import cast

import msgspec
import numpy as np

from guildhall.accounting.manifest import ModelSpec
from guildhall.config import DialectSetting
from guildhall.data import annotations, version_5_rows
from guildhall.data.annotations import find_second_text, require_no_target
from guildhall.data.batch import NO_TARGET, Batch, Indexes
from guildhall.data.cells import convert_to_string, get_text, has_content, parse_lists
from guildhall.data.documents import (
    Document,
    Example,
    LongExampleError,
    RejectedRowError,
    Sample,
    UnlabelledExampleError,
)
from guildhall.data.formats import (
    Chunk,
    Content,
    parse_partition_values,
    parse_rows,
    read_chunks,
    read_layout,
    select_dialect,
)
from guildhall.data.kinds import complete_set, get_target_width, list_kinds
from guildhall.data.masking import add_masks
from guildhall.data.names import NameIndex
from guildhall.data.paths import require_data_files
from guildhall.data.readers.base import ExampleReader
from guildhall.data.readers.choice import choose_reader, create_task_error
from guildhall.data.readers.labels import get_single_label
from guildhall.data.rows import COLUMN_NAMES, UNTERMINATED_ROW_PROBLEM, Values, convert_to_column_name
from guildhall.data.tokenizer import load_tokenizer
from guildhall.data.version_4_tables import Version4TableParser
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import READER_VERSION, FileLayout, ListTypes, RowSchema

__all__ = ["Document", "Example"]

# The most examples that read_examples holds in memory. Training data has no limit.
MAX_EXAMPLE_COUNT = 1 << 20
MAX_LISTED_ROWS = 100
INSPECTED_ROW_COUNT = 1000

# The item of RowSchema.formats that a reader of the format has, and a kind with such a reader.
_FEATURES_BY_FORMAT = {"conll": ("conll", "token-tagging"), "tmx": ("pair-table", "pair-embedding")}
_BASIC_NAMES = frozenset(COLUMN_NAMES)
# Equal values of these types mean the same, unlike 1 and True. An ellipsis stands for an absent column.
_KEY_TYPES = frozenset((str, int, type(None), type(...)))


class ExampleParser:
    """Finds the task of each row, whose reader does the rest."""

    def __init__(self, spec: ModelSpec, reader_version: int = READER_VERSION) -> None:
        self._spec = spec
        self._reader_version = reader_version
        self._tasks = NameIndex("task", [task.name for task in spec.tasks], reader_version >= 2)
        self._default_task_name = spec.default_task_name
        self._get_control_task = functools.lru_cache(64)(functools.partial(_find_control_task, spec))
        self.readers = [
            kind.reader_type(spec, index, reader_version) for index, kind in enumerate(list_kinds(spec))
        ]
        self._labelled_readers = [reader for reader in self.readers if not reader.task.is_for_text]
        # A column that is named like a task probably holds its targets.
        names = (convert_to_column_name(reader.task.name) for reader in self._labelled_readers)
        has_columns = spec.has_task_heads or (reader_version >= 5 and len(self._labelled_readers) > 1)
        self._task_columns = tuple(name for name in names if has_columns and name not in COLUMN_NAMES)

    @functools.cached_property
    def schema(self) -> RowSchema:
        schemas = [*(reader.get_schema() for reader in self.readers), RowSchema(self._task_columns)]
        parts = zip(*map(msgspec.structs.astuple, schemas), strict=True)
        return RowSchema(*(tuple(dict.fromkeys(itertools.chain(*part))) for part in parts))

    def parse_chunk(
        self, content: Content, layout: FileLayout
    ) -> Iterator[tuple[int, int, Document | InvalidInputError]]:
        """Yield the end offset and the line index of each Row, with its document or its error."""
        if layout.format == "delimited" and isinstance(content, bytes) and self._reader_version < 4:
            is_example = functools.partial(self._is_example, layout)
            parser = Version4TableParser(layout.delimiter, layout.header, is_example, self._reader_version)
            rows = parser.parse_rows(content)
        else:
            rows = parse_rows(content, layout, self._reader_version)
        # Rows with only a text, a task and a label have few distinct meanings, so each is resolved once.
        templates: dict[tuple[object, object], Document] = {}
        for end, line_index, values in rows:
            key, text = _split_basic_row(values, self._reader_version)
            if key in templates:
                yield end, line_index, msgspec.structs.replace(templates[key], text=text)
                continue
            result = self._parse_values(layout, values)
            if key and isinstance(result, Document) and self._is_template(result):
                templates[key] = result
            yield end, line_index, result

    def require_whole_row(self, chunk: Chunk) -> None:
        """Raise InvalidInputError if the last row of chunk would mean something else once it is continued."""
        if not (names := chunk.list_unterminated_columns()):
            return
        for _, _, values in list(parse_rows(chunk.content, chunk.layout))[-1:]:
            result = self._parse_values(chunk.layout, values)
            if isinstance(result, RejectedRowError) and names == ["answer"]:
                return
            if isinstance(values, str) or not isinstance(result, Document):
                raise InvalidInputError(f"{result}; no line break ends that row, so it may be incomplete")
            if not all(self._is_whole_cell(result, name, str(values[name])) for name in names):
                raise InvalidInputError(UNTERMINATED_ROW_PROBLEM)

    def read_layout(self, path: Path, dialect: str) -> FileLayout:
        """Raises InvalidInputError also if no task reads the file's format."""
        layout = read_layout(path, dialect, self._narrow_schema(parse_partition_values(path).get("task", "")))
        feature, kind = _FEATURES_BY_FORMAT.get(layout.format, ("", ""))
        if feature and feature not in self.schema.formats:
            raise InvalidInputError(f"is for a task with {kind=}, but the model has none")
        if len(self._labelled_readers) > 1 and any(reader.list_type for reader in self.readers):
            return msgspec.structs.replace(layout, list_types=self._find_list_types(path, layout, dialect))
        return layout

    def resolve_example(self, example: Example) -> Document:
        """Raises InvalidInputError."""
        values: Values = {
            name: value for name, value in msgspec.structs.asdict(example).items() if value not in (None, "")
        }
        if example.labels is not None:
            values["labels"] = list(example.labels)
        if example.spans is not None:
            values["spans"] = list(map(list, example.spans))
        return self._read_row({"text": "", **values}, (("labels", "labels"),))

    def find_labelled_task(self, name: str) -> int:
        """Return the index of a task with targets. name may be blank if the model has a default task."""
        task_index = self._tasks.find_index(name if name.strip() else self._default_task_name)
        if (task := self._spec.tasks[task_index]).is_for_text:
            raise InvalidInputError(f"task={task.name!r} is for unlabelled text and has no labels")
        return task_index

    def _narrow_schema(self, task_name: str) -> RowSchema:
        """A file in the directory of a task has one of that task's formats."""
        try:
            reader = self.readers[self._tasks.find_index(task_name)]
        except InvalidInputError:
            return self.schema
        schema = reader.get_schema()
        return msgspec.structs.replace(self.schema, formats=schema.formats, entity_types=schema.entity_types)

    def _find_list_types(self, path: Path, layout: FileLayout, dialect: str) -> ListTypes:
        """An empty list can mean no entity, no label or no annotation, so other rows must show which."""
        list_types: set[tuple[str, str]] = set()
        with contextlib.closing(read_chunks(path, layout, layout.start, dialect)) as chunks:
            rows = (row for chunk in chunks for row in parse_rows(chunk.content, chunk.layout))
            # The scan reports a problem of the file at its position.
            with contextlib.suppress(InvalidInputError):
                for _, _, values in itertools.islice(rows, INSPECTED_ROW_COUNT):
                    if not isinstance(values, str):
                        parse_lists(values)
                        list_types.update(
                            (each.find_evident_list(values), each.list_type) for each in self.readers
                        )
        return tuple(sorted(each for each in list_types if each[0]))

    def _is_example(self, layout: FileLayout, values: Values) -> bool:
        return isinstance(self._parse_values(layout, values), Document)

    def _is_template(self, document: Document) -> bool:
        """Return whether the text of document's basic row had no effect on its other fields."""
        if self._reader_version < 5:
            return not self._spec.has_task_heads
        return "spans" not in self.schema.column_names or not self.readers[document.task_index].list_type

    def _is_whole_cell(self, document: Document, name: str, cell: str) -> bool:
        values: Values = {"text": "", name: cell}
        parse_lists(values)
        if name == "task":
            return not self._tasks.is_prefix(cell)
        if name == "answer":
            return not any(each.startswith(cell.strip().lower()) for each in annotations.REJECTING_ANSWERS)
        return isinstance(values[name], list) or self.readers[document.task_index].is_whole_cell(name, cell)

    def _parse_values(self, layout: FileLayout, values: Values | str) -> Document | InvalidInputError:
        if isinstance(values, str):
            return InvalidInputError(values)
        try:
            if self._reader_version < 5:
                return self._read_version_5_row(layout, values)
            columns = annotations.merge_columns(layout, values)
            if self._spec.has_task_heads:
                parse_lists(columns)
                if "answer" in columns and "spans" in self.schema.column_names:
                    annotations.add_omitted_spans(columns)
            if "control_names" in columns and not has_content(columns.get("task")):
                columns["task"] = self._get_control_task(cast(frozenset[str], columns["control_names"]))
            document = self._read_row(columns, layout.list_types)
            annotations.require_present_text(layout, columns, document.text_pair)
            annotations.require_no_reference(document.text, columns)
            reader = self.readers[document.task_index]
            if "annotation_id" in columns and "control_names" not in columns:
                self._require_no_other_control(reader, columns)
            if has_content(columns.get("task")) or not reader.may_lack_target(columns):
                return document
            if reader.task.is_for_text:
                annotations.require_no_annotation(columns)
            elif not columns.keys().isdisjoint(self._task_columns):
                self._require_no_task_column({**columns, convert_to_column_name(reader.task.name): None})
            return _mark_unnamed_row(document, layout, columns, may_have_target=True)
        except InvalidInputError as error:
            return error

    def _read_version_5_row(self, layout: FileLayout, values: Values) -> Document:
        """The rules of release 0.5.0 and earlier ones; see data/version_5_rows.py."""
        columns = {**layout.partition_values, **values}
        for name in layout.class_names.keys() - values.keys():
            if str(index := columns.get(name)).removeprefix("-").isdecimal():
                columns[name] = int(str(index))
        if self._spec.has_task_heads:
            parse_lists(columns)
        if self._reader_version == 4:
            annotations.require_no_rejection(columns)
            annotations.apply_class_names(columns, layout.class_names)
        document = self._read_row(columns, layout.list_types)
        if self._reader_version == 4:
            annotations.require_present_text(layout, columns, document.text_pair)
        if "task" in columns or not self.readers[document.task_index].may_lack_target(columns):
            return document
        may_have_target = version_5_rows.needs_task_name(self._spec, layout) or "\t" in document.text
        return _mark_unnamed_row(document, layout, columns, may_have_target)

    def _read_row(self, values: Values, list_types: ListTypes = ()) -> Document:
        task_name = convert_to_string(values.get("task"), "task").strip()
        reader = None
        if self._spec.has_task_heads and task_name:
            reader = self.readers[self._tasks.find_index(task_name)]
        elif self._spec.has_task_heads:
            reader = choose_reader(self._labelled_readers, values, list_types, self._reader_version)
        elif convert_to_string(get_single_label(values, self._reader_version), "label").strip():
            reader = self.readers[self.find_labelled_task(task_name)]
        if reader and not reader.task.is_for_text and (document := reader.read_row(values)):
            return document
        return self._read_unlabelled_text(values, task_name)

    def _require_no_other_control(self, reader: ExampleReader, values: Values) -> None:
        """A flat export of Label Studio has each control as a column, beside the imported ones."""
        own_name = convert_to_column_name(reader.task.name)
        if has_content(values.get("task")):
            values = {name: values.get(name) for name in (own_name, "label")}
        if own_name in reader.get_schema().column_names or values.get(own_name) == values.get("label"):
            values = {**values, own_name: None}
        self._require_no_task_column(values)

    def _require_no_task_column(self, values: Values) -> None:
        if name := next((name for name in self._task_columns if has_content(values.get(name))), None):
            raise InvalidInputError(
                f"has a value in the column {name!r}, which is named like a task, so it may be a row of that "
                "task; give that column the name of the task's target, such as 'label'"
            )

    def _read_unlabelled_text(self, values: Values, task_name: str) -> Document:
        """Every line of a .txt file and every row without a target arrives here."""
        spec = self._spec
        require_no_target(values)
        if spec.has_task_heads:
            if has_content(get_single_label(values, self._reader_version)):
                raise InvalidInputError(
                    "has a label, but its task, or every task of the model, takes another kind of target"
                )
            self._require_no_task_column(values)
            if find_second_text(values):
                raise UnlabelledExampleError(
                    "has a second text, but no label or score that a task reads; if the texts have one "
                    "meaning, name their task, or name the columns 'source' and 'target'"
                )
        text = get_text(values)
        if not spec.has_text_task:
            raise UnlabelledExampleError("has no label, and the model has no task for unlabelled text")
        # Training on such a row would bypass a rule that excludes its task.
        if task_name and not (task := spec.tasks[self._tasks.find_index(task_name)]).is_for_text:
            raise InvalidInputError(
                f"label of task={task.name!r} is missing; leave the task empty too for unlabelled text"
            )
        return Document(text, spec.text_task_index)


def _find_control_task(spec: ModelSpec, control_names: frozenset[str]) -> str:
    """Return the task that is named like a control of Label Studio, or an empty string."""
    columns = set(map(convert_to_column_name, control_names))
    names = [task.name for task in spec.tasks if convert_to_column_name(task.name) in columns]
    if len(names) > 1:
        raise create_task_error(names)
    return "".join(names)


def _mark_unnamed_row(
    document: Document, layout: FileLayout, values: Values, may_have_target: bool
) -> Document:
    # Spark and other writers of JSON omit the key of a null label.
    lacks_label = "task" not in values and (layout.format == "json" or "label" in values)
    return msgspec.structs.replace(document, lacks_default_label=lacks_label, may_have_target=may_have_target)


def _split_basic_row(values: Values | str, reader_version: int) -> tuple[tuple[object, object] | None, str]:
    """Return the task and label as a key, and the text, if the row has nothing else and its text is valid."""
    if isinstance(values, str) or not _BASIC_NAMES.issuperset(values):
        return None, ""
    key = task, label = values.get("task", ...), values.get("label", ...)
    if (
        type(task) not in _KEY_TYPES
        or type(label) not in _KEY_TYPES
        or values["text"] in annotations.MISSING_VALUES
    ):
        return None, ""
    try:
        cell = values["text"]
        text = (isinstance(cell, str) and cell.isascii() and cell.strip()) or get_text(values)
        # Such a text may be a file's path.
        return (None, "") if text[0] == "/" and reader_version >= 5 else (key, text)
    except InvalidInputError:
        return None, ""


def encode_examples(
    spec: ModelSpec, examples: Sequence[Example], max_sample_count: float = math.inf
) -> Batch:
    """Return the samples of encode_documents."""
    return encode_documents(spec, examples, max_sample_count)[0]


def encode_documents(
    spec: ModelSpec, examples: Sequence[Example], max_sample_count: float = math.inf
) -> tuple[Batch, Indexes]:
    """Return examples as a completed set, and the index of each sample's example. A long text has several.

    Raises InvalidInputError with the index of the first invalid example.
    """
    parser = ExampleParser(spec)
    samples: list[Sample] = []
    example_indexes: list[int] = []
    for index, example in enumerate(examples):
        try:
            document = parser.resolve_example(example)
            reader = parser.readers[document.task_index]
            for passage in reader.split_document(document):
                if len(samples) <= max_sample_count:
                    samples += reader.encode_passage(passage)
        except InvalidInputError as error:
            raise InvalidInputError(f"examples[{index}]: {error}") from None
        example_indexes += [index] * (len(samples) - len(example_indexes))
        if len(samples) > max_sample_count:
            raise InvalidInputError(
                f"examples[:{index + 1}] exceed {max_sample_count=}, because each text is split into "
                f"samples of at most sequence_length={spec.sequence_length} tokens"
            )
    return complete_set(spec, create_batch(spec, samples)), np.array(example_indexes, np.int64)


def encode_truncated_examples(spec: ModelSpec, examples: Sequence[Example]) -> Batch:
    """Return the one sample per example that release 0.1.0 stored, to compare examples with its sets."""
    tokenizer = load_tokenizer(spec)
    documents = map(ExampleParser(spec).resolve_example, examples)
    return create_batch(
        spec,
        [Sample(tokenizer.encode_text(each.text), each.task_index, each.label_index) for each in documents],
    )


def create_batch(spec: ModelSpec, samples: Sequence[Sample]) -> Batch:
    tokens = np.zeros((len(samples), spec.sequence_length), np.int32)
    lengths, tasks, labels = np.zeros((3, len(samples)), np.int32)
    targets = np.full((len(samples), get_target_width(spec)), NO_TARGET, np.int32)
    for index, sample in enumerate(samples):
        tokens[index, : len(sample.tokens)] = sample.tokens
        # A tokenizer may discard every character; one padding token keeps pooling defined.
        lengths[index] = max(1, len(sample.tokens))
        tasks[index] = sample.task_index
        labels[index] = sample.label_index
        if sample.targets:
            targets[index, : len(sample.targets)] = sample.targets
    return add_masks(spec, Batch(tokens, lengths, tasks, labels, targets))


def stream_documents(
    path: Path,
    spec: ModelSpec,
    dialect: DialectSetting = "auto",
    reader_version: int = READER_VERSION,
    reports_lost_targets: bool = False,
) -> Iterator[Document | InvalidInputError]:
    """Yield each row's document, or an error that names the file and line. An error of the file is last.

    With reports_lost_targets, a row that trains without one of its entities gives an error too.
    """
    parser = ExampleParser(spec, reader_version)
    dialect_name, line_count = select_dialect(path, dialect), 0
    try:
        layout = parser.read_layout(path, dialect_name)
        line_count = layout.header_line_count
        for chunk in read_chunks(path, layout, layout.start, dialect_name):
            if reader_version >= 5:
                parser.require_whole_row(chunk)
            for _, line_index, result in parser.parse_chunk(chunk.content, chunk.layout):
                if isinstance(result, Document) and spec.has_task_heads:
                    result = _check_tokens(parser.readers[result.task_index], result, reports_lost_targets)
                if isinstance(result, Document):
                    yield result
                else:
                    location = describe_location(layout, line_count + line_index + 1)
                    yield type(result)(f"{path}: {location}: {result}")
            line_count += chunk.count_lines()
    except InvalidInputError as error:
        extent = f"from {describe_location(layout, line_count + 1)} on: " if line_count else ""
        yield InvalidInputError(f"{path}: {extent}{error}")


def _check_tokens(
    reader: ExampleReader, document: Document, reports_lost_targets: bool
) -> Document | InvalidInputError:
    try:
        results = list(map(reader.inspect_passage, reader.split_document(document)))
    except InvalidInputError as error:
        return error
    if reports_lost_targets and any(has_lost_target for _, has_lost_target in results):
        return InvalidInputError(
            "has an entity that begins or ends within a word; only its other words train"
        )
    return document


def describe_location(layout: FileLayout | None, line_number: int) -> str:
    unit = (
        "line"
        if not layout or not layout.is_addressed_by_row
        else "unit"
        if layout.format == "tmx"
        else "row"
    )
    return f"{unit} {line_number}"


def stream_examples(path: Path, spec: ModelSpec, dialect: DialectSetting = "auto") -> Iterator[Example]:
    """Yield the examples of a file, directory or pattern, with tasks and labels spelled as in spec.

    Rejected rows are omitted. Raises InvalidInputError at the first invalid row, or if there is no example.
    """
    example_count, readers = 0, ExampleParser(spec).readers
    for file in require_data_files([path]):
        for document in (documents := stream_documents(file, spec, dialect)):
            if isinstance(document, RejectedRowError):
                continue
            if isinstance(document, LongExampleError):
                # Such rows are rarely alone, and the file's author cannot count tokens.
                others = (str(each) for each in documents if isinstance(each, LongExampleError))
                locations = [each.removeprefix(f"{file}: ").partition(":")[0] for each in others]
                extent = f". {len(locations):,} more are too long: {', '.join(locations[:MAX_LISTED_ROWS])}"
                raise LongExampleError(f"{document}{extent if locations else ''}")
            if not isinstance(document, Document):
                raise document
            yield readers[document.task_index].create_example(document)
            example_count += 1
    if not example_count:
        raise InvalidInputError(f"{path}: has no examples")


def read_examples(path: Path, spec: ModelSpec, dialect: DialectSetting = "auto") -> list[Example]:
    """Return all examples of a validation file or probe, like stream_examples."""
    examples = list(itertools.islice(stream_examples(path, spec, dialect), MAX_EXAMPLE_COUNT + 1))
    if len(examples) > MAX_EXAMPLE_COUNT:
        raise InvalidInputError(f"{path}: has more than {MAX_EXAMPLE_COUNT} examples")
    return examples
