"""The one path from a data file, validation file or probe to tokens and label indexes."""

import contextlib
import functools
import itertools
import math
from collections.abc import Iterator, Sequence
from decimal import Decimal
from pathlib import Path

import msgspec
import numpy as np

from guildhall.accounting.manifest import ModelSpec
from guildhall.config import DialectSetting
from guildhall.data.annotations import RejectedRowError, apply_annotations
from guildhall.data.batch import Batch, Indexes
from guildhall.data.formats import parse_rows, read_chunks, read_layout, select_dialect
from guildhall.data.masking import add_masks
from guildhall.data.names import NameIndex
from guildhall.data.paths import require_data_files
from guildhall.data.rows import LABEL_SPELLING_NAMES, Values
from guildhall.data.tokenizer import load_tokenizer
from guildhall.data.version_4_tables import Version4TableParser
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import READER_VERSION, FileLayout

# The most examples that read_examples holds in memory. Training data has no limit.
MAX_EXAMPLE_COUNT = 1 << 20
# These determine the samples of a long text, so a change needs a new version of the index format.
PASSAGE_CHARACTERS_PER_TOKEN = 32
MIN_PASSAGE_LIMIT = 1024

# Tokens, a task index and a label index.
Sample = tuple[list[int], int, int]


class Example(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    text: str
    # Unlabelled text needs neither.
    task: str = ""
    label: str = ""


class Document(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A valid example, or one passage of it. Copied blocks of an index store these fields."""

    text: str
    task_index: int
    label_index: int
    # Whether this is unlabelled text from a row that has a blank label and no task column.
    lacks_default_label: bool = False


class UnlabelledExampleError(InvalidInputError):
    """The example is well-formed but has no label, and the model has no task for unlabelled text."""


class ExampleParser:
    def __init__(self, spec: ModelSpec, reader_version: int = READER_VERSION) -> None:
        compares_numbers = reader_version >= 2
        self._spec = spec
        self._reader_version = reader_version
        self._tasks = NameIndex("task", [task.name for task in spec.tasks], compares_numbers)
        self._default_task_name = spec.default_task_name
        self._labels = [
            NameIndex(f"label of task={task.name!r}", task.labels, compares_numbers) for task in spec.tasks
        ]

    def parse_chunk(
        self, content: bytes | list[Values], layout: FileLayout
    ) -> Iterator[tuple[int, int, Document | InvalidInputError]]:
        """Yield the end offset and the line index of each Row, with its document or its error."""
        if layout.format == "delimited" and isinstance(content, bytes) and self._reader_version < 4:
            is_example = functools.partial(self._is_example, layout)
            parser = Version4TableParser(layout.delimiter, layout.header, is_example, self._reader_version)
            rows = parser.parse_rows(content)
        else:
            rows = parse_rows(content, layout, self._reader_version)
        for end, line_index, values in rows:
            yield end, line_index, self._parse_values(layout, values)

    def _is_example(self, layout: FileLayout, values: Values) -> bool:
        return isinstance(self._parse_values(layout, values), Document)

    def _parse_values(self, layout: FileLayout, values: Values | str) -> Document | InvalidInputError:
        if isinstance(values, str):
            return InvalidInputError(values)
        try:
            columns = {**layout.partition_values, **values}
            for name in layout.class_names.keys() - values.keys():
                if str(index := columns.get(name)).removeprefix("-").isdecimal():
                    columns[name] = int(str(index))
            if self._reader_version >= 4:
                apply_annotations(columns, layout.class_names)
                if layout.format == "delimited" and columns.get("text") in ("NULL", "NA"):
                    raise InvalidInputError("text is NULL or NA, which databases and R write for no value")
            document = self.resolve_example(example := _create_example(columns))
            # Spark and other writers of JSON omit the key of a null label.
            may_have_label = "label" in columns or layout.format == "json"
            if may_have_label and "task" not in columns and not example.label.strip():
                return msgspec.structs.replace(document, lacks_default_label=True)
            if isinstance(label := columns.get("label"), (float, Decimal)):
                self._labels[document.task_index].require_unambiguous_number(label)
            for column_name in LABEL_SPELLING_NAMES:
                if column_name in columns:
                    self._require_same_label(document, columns, column_name)
            return document
        except InvalidInputError as error:
            return error

    def _require_same_label(self, document: Document, columns: Values, column_name: str) -> None:
        """Many datasets have a class index in label, and its name in column_name."""
        label_index = document.label_index
        with contextlib.suppress(InvalidInputError):
            label_index = self._labels[document.task_index].find_index(_get_string(columns, column_name))
        if label_index != document.label_index:
            raise InvalidInputError(
                f"label and {column_name} name different labels, so label may be a class index; put the "
                f"label's name in 'label', or rename the column {column_name!r}"
            )

    def resolve_example(self, example: Example) -> Document:
        """Raises InvalidInputError."""
        text = example.text.strip()
        if not text:
            raise InvalidInputError("text is empty")
        if not example.label.strip():
            return self._resolve_unlabelled_text(text, example.task)
        task_index = self.find_labelled_task(example.task)
        return Document(text, task_index, self._labels[task_index].find_index(example.label))

    def find_labelled_task(self, name: str) -> int:
        """Return the index of a classification task. name may be blank if the model has a default task."""
        task_index = self._tasks.find_index(name if name.strip() else self._default_task_name)
        if (task := self._spec.tasks[task_index]).is_masked:
            raise InvalidInputError(f"task={task.name!r} is for unlabelled text and has no labels")
        return task_index

    def _resolve_unlabelled_text(self, text: str, task_name: str) -> Document:
        """Every line of a .txt file and every row without a label arrives here."""
        if not self._spec.has_masked_task:
            raise UnlabelledExampleError("has no label, and the model has no task for unlabelled text")
        # Training on such a row would bypass a rule that excludes its task.
        if task_name.strip() and (task := self._spec.tasks[self._tasks.find_index(task_name)]).labels:
            raise InvalidInputError(
                f"label of task={task.name!r} is missing; leave the task empty too for unlabelled text"
            )
        # add_masks chooses each sample's label.
        return Document(text, self._spec.masked_task_index, 0)


def split_passages(text: str, sequence_length: int) -> list[str]:
    """Divide text at spaces into passages of similar length, which are tokenized independently.

    Reading one sample of a long document then costs the tokenization of one passage.
    """
    max_length = max(MIN_PASSAGE_LIMIT, PASSAGE_CHARACTERS_PER_TOKEN * sequence_length)
    passages = []
    start = 0
    while (remaining_length := len(text) - start) > max_length:
        length = remaining_length // math.ceil(remaining_length / max_length)
        space_index = text.rfind(" ", start + length // 2, start + length)
        end = space_index if space_index > 0 else start + length
        if passage := text[start:end].strip():
            passages.append(passage)
        start = end
    return [*passages, text[start:].lstrip()]


def encode_examples(
    spec: ModelSpec, examples: Sequence[Example], max_sample_count: float = math.inf
) -> Batch:
    """Return the samples of encode_documents."""
    return encode_documents(spec, examples, max_sample_count)[0]


def encode_documents(
    spec: ModelSpec, examples: Sequence[Example], max_sample_count: float = math.inf
) -> tuple[Batch, Indexes]:
    """Return the samples of examples, several for a long text, and the index of each sample's example.

    Raises InvalidInputError with the index of the first invalid example.
    """
    tokenizer = load_tokenizer(spec)
    parser = ExampleParser(spec)
    samples: list[Sample] = []
    example_indexes: list[int] = []
    for index, example in enumerate(examples):
        try:
            document = parser.resolve_example(example)
        except InvalidInputError as error:
            raise InvalidInputError(f"examples[{index}]: {error}") from None
        for passage in split_passages(document.text, spec.sequence_length):
            for tokens in tokenizer.split_text(passage):
                samples.append((tokens, document.task_index, document.label_index))
                example_indexes.append(index)
            if len(samples) > max_sample_count:
                raise InvalidInputError(
                    f"examples[:{index + 1}] exceed {max_sample_count=}, because each text is split into "
                    f"samples of at most sequence_length={spec.sequence_length} tokens"
                )
    return create_batch(spec, samples), np.array(example_indexes, np.int64)


def encode_truncated_examples(spec: ModelSpec, examples: Sequence[Example]) -> Batch:
    """Return the one sample per example that release 0.1.0 stored, to compare examples with its sets."""
    tokenizer = load_tokenizer(spec)
    documents = map(ExampleParser(spec).resolve_example, examples)
    return create_batch(
        spec, [(tokenizer.encode_text(each.text), each.task_index, each.label_index) for each in documents]
    )


def create_batch(spec: ModelSpec, samples: Sequence[Sample]) -> Batch:
    tokens = np.zeros((len(samples), spec.sequence_length), np.int32)
    lengths, tasks, labels = np.zeros((3, len(samples)), np.int32)
    for index, (row, task_index, label_index) in enumerate(samples):
        tokens[index, : len(row)] = row
        # A tokenizer may discard every character; one padding token keeps pooling defined.
        lengths[index] = max(1, len(row))
        tasks[index] = task_index
        labels[index] = label_index
    return add_masks(spec, Batch(tokens, lengths, tasks, labels))


def stream_documents(
    path: Path, spec: ModelSpec, dialect: DialectSetting = "auto", reader_version: int = READER_VERSION
) -> Iterator[Document | InvalidInputError]:
    """Yield each row's document, or an error that names the file and line. An error of the file is last."""
    parser = ExampleParser(spec, reader_version)
    dialect_name, line_count = select_dialect(path, dialect), 0
    try:
        layout = read_layout(path, dialect_name)
        line_count = layout.header_line_count
        for chunk in read_chunks(path, layout, layout.start, dialect_name):
            for _, line_index, result in parser.parse_chunk(chunk.content, chunk.layout):
                if isinstance(result, Document):
                    yield result
                else:
                    location = describe_location(layout, line_count + line_index + 1)
                    yield type(result)(f"{path}: {location}: {result}")
            line_count += chunk.count_lines()
    except InvalidInputError as error:
        extent = f"from {describe_location(layout, line_count + 1)} on: " if line_count else ""
        yield InvalidInputError(f"{path}: {extent}{error}")


def describe_location(layout: FileLayout | None, line_number: int) -> str:
    return f"{'row' if layout and layout.format == 'parquet' else 'line'} {line_number}"


def stream_examples(path: Path, spec: ModelSpec, dialect: DialectSetting = "auto") -> Iterator[Example]:
    """Yield the examples of a file, directory or pattern, with tasks and labels spelled as in spec.

    Rejected rows are omitted. Raises InvalidInputError at the first invalid row, or if there is no example.
    """
    example_count = 0
    for file in require_data_files([path]):
        for document in stream_documents(file, spec, dialect):
            if isinstance(document, RejectedRowError):
                continue
            if not isinstance(document, Document):
                raise document
            task = spec.tasks[document.task_index]
            yield Example(document.text, task.name, task.labels[document.label_index] if task.labels else "")
            example_count += 1
    if not example_count:
        raise InvalidInputError(f"{path}: has no examples")


def read_examples(path: Path, spec: ModelSpec, dialect: DialectSetting = "auto") -> list[Example]:
    """Return all examples of a validation file or probe, like stream_examples."""
    examples = list(itertools.islice(stream_examples(path, spec, dialect), MAX_EXAMPLE_COUNT + 1))
    if len(examples) > MAX_EXAMPLE_COUNT:
        raise InvalidInputError(f"{path}: has more than {MAX_EXAMPLE_COUNT} examples")
    return examples


def _create_example(values: Values) -> Example:
    return Example(_get_string(values, "text"), _get_string(values, "task"), _get_string(values, "label"))


def _get_string(values: Values, column_name: str) -> str:
    value = values.get(column_name)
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
