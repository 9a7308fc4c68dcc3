"""Labelled text: the one path from a data file, validation file or probe to tokens and label indexes."""

import itertools
import unicodedata
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
import numpy as np

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.batch import Batch
from guildhall.data.formats import read_rows
from guildhall.data.tokenizer import load_tokenizer
from guildhall.errors import InvalidInputError

# The most examples that read_examples holds in memory. Training data has no limit.
MAX_EXAMPLE_COUNT = 1 << 20
MAX_NAMES_IN_MESSAGE = 20


class Example(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    text: str
    task: str
    label: str


class NameIndex:
    """Finds a task or label by name. Letter case and spacing matter only where they distinguish two."""

    def __init__(self, description: str, names: Sequence[str]) -> None:
        self._description = description
        self._names = list(names)
        self._indexes = {name: index for index, name in enumerate(names)}
        self._normalized_indexes: dict[str, list[int]] = {}
        for index, name in enumerate(names):
            self._normalized_indexes.setdefault(_normalize_name(name), []).append(index)

    def find_index(self, name: str) -> int:
        if name in self._indexes:
            return self._indexes[name]
        if not name.strip() and len(self._names) == 1:
            return 0
        if len(indexes := self._normalized_indexes.get(_normalize_name(name), [])) == 1:
            return indexes[0]
        # name is not quoted, because in a file with shifted columns it is private text.
        problem = "unknown" if name.strip() else "missing"
        names = ", ".join(map(repr, self._names[:MAX_NAMES_IN_MESSAGE]))
        ellipsis = ", ..." if len(self._names) > MAX_NAMES_IN_MESSAGE else ""
        raise InvalidInputError(f"{self._description} is {problem}; expected one of {names}{ellipsis}")


class _ExampleValidator:
    def __init__(self, spec: ModelSpec) -> None:
        self._tasks = NameIndex("task", [task.name for task in spec.tasks])
        self._labels = [NameIndex(f"label of task={task.name!r}", task.labels) for task in spec.tasks]

    def find_target(self, example: Example) -> tuple[int, int]:
        """Return the task index and label index of a valid example."""
        if not example.text.strip():
            raise InvalidInputError("text is empty")
        task_index = self._tasks.find_index(example.task)
        return task_index, self._labels[task_index].find_index(example.label)


def encode_examples(spec: ModelSpec, examples: Sequence[Example]) -> Batch:
    """Tokenize examples. Raises InvalidInputError with the index of the first invalid one."""
    tokenizer, validator = load_tokenizer(spec), _ExampleValidator(spec)
    tokens = np.zeros((len(examples), spec.sequence_length), np.int32)
    lengths, tasks, labels = np.zeros((3, len(examples)), np.int32)
    for index, example in enumerate(examples):
        try:
            tasks[index], labels[index] = validator.find_target(example)
        except InvalidInputError as error:
            raise InvalidInputError(f"examples[{index}]: {error}") from None
        row = tokenizer.encode_text(example.text)
        # A tokenizer may discard every character; one padding token keeps pooling defined.
        tokens[index, : len(row)], lengths[index] = row, max(1, len(row))
    return Batch(tokens, lengths, tasks, labels)


def stream_examples(path: Path, spec: ModelSpec) -> Iterator[Example]:
    """Yield the examples of a file, with tasks and labels spelled as in spec.

    Raises InvalidInputError that names the file and line, also if the file has no example.
    """
    validator, example_count = _ExampleValidator(spec), 0

    def is_example(values: dict[str, object]) -> bool:
        try:
            _parse_row(spec, validator, "", values)
        except InvalidInputError:
            return False
        return True

    try:
        for location, values in read_rows(path, is_example):
            yield _parse_row(spec, validator, location, values)
            example_count += 1
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from None
    if not example_count:
        raise InvalidInputError(f"{path}: has no examples")


def read_examples(path: Path, spec: ModelSpec) -> list[Example]:
    """Return all examples of a validation file or probe, like stream_examples."""
    examples = list(itertools.islice(stream_examples(path, spec), MAX_EXAMPLE_COUNT + 1))
    if len(examples) > MAX_EXAMPLE_COUNT:
        raise InvalidInputError(f"{path}: has more than {MAX_EXAMPLE_COUNT} examples")
    return examples


def _parse_row(
    spec: ModelSpec, validator: _ExampleValidator, location: str, values: dict[str, object]
) -> Example:
    try:
        example = Example(*(_convert_value(name, values.get(name)) for name in Example.__struct_fields__))
        task_index, label_index = validator.find_target(example)
    except InvalidInputError as error:
        raise InvalidInputError(f"{location}: {error}") from None
    task = spec.tasks[task_index]
    return Example(example.text.strip(), task.name, task.labels[label_index])


def _convert_value(column_name: str, value: object) -> str:
    if isinstance(value, str | int):
        return str(value)
    if isinstance(value, float):
        # Data frames turn an integer column that has missing values into floats.
        return str(value).removesuffix(".0")
    if value is None:
        return ""
    raise InvalidInputError(f"{column_name} has type {type(value).__name__}; expected a string")


def _normalize_name(name: str) -> str:
    return " ".join(unicodedata.normalize("NFKC", name).casefold().split())
