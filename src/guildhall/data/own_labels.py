"""The probe of a skill that the model has no task for: texts with labels that only the probe defines.

Such a probe is a Batch whose tasks column gives each row's role, so its digest covers the division into the
rows that fit a head and the rows that measure it. See journal/skills-without-a-task.md.
"""

import math
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from guildhall.accounting.manifest import Manifest, ModelSpec, Task
from guildhall.config import DialectSetting
from guildhall.data.annotations import (
    merge_columns,
    require_no_reference,
    require_one_text,
    require_present_text,
)
from guildhall.data.batch import FITTED_ROW, MEASURED_ROW, Batch, Indexes
from guildhall.data.cells import convert_to_string, get_text
from guildhall.data.documents import Example, RejectedRowError
from guildhall.data.examples import ExampleParser, describe_location, encode_documents
from guildhall.data.formats import Chunk, parse_rows, read_chunks, select_dialect
from guildhall.data.paths import require_data_files
from guildhall.data.readers.base import fold_text
from guildhall.data.readers.labels import get_single_label
from guildhall.data.rows import UNTERMINATED_ROW_PROBLEM, Values
from guildhall.data.synthetic import UNLABELLED_CLASS_COUNT, create_probe
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import READER_VERSION, FileLayout

MAX_LABEL_COUNT = 32
MAX_LABEL_LENGTH = 64
# Two to fit the head, and two to measure it.
MIN_EXAMPLES_PER_LABEL = 4


def has_trained_encoder(manifest: Manifest) -> bool:
    """If not, no update can change the loss of a probe with its own labels."""
    return any(name.startswith("encoder.") for name in manifest.parameter_shapes)


def require_trained_encoder(manifest: Manifest) -> None:
    if not has_trained_encoder(manifest):
        raise InvalidInputError(
            "a skill with its own labels is measured on the encoder's output, but this model trains no "
            "parameter of its encoder, so a rule on that skill would veto nothing"
        )


def encode_own_labels(
    spec: ModelSpec, examples: Sequence[Example], max_sample_count: float = math.inf
) -> tuple[Batch, tuple[str, ...]]:
    """Return the probe of examples, and its labels in sorted order. Raises InvalidInputError."""
    names = _list_label_names(examples)
    labels = tuple(sorted(set(names)))
    indexed = [Example(each.text, label=name) for each, name in zip(examples, names, strict=True)]
    samples, example_indexes = encode_documents(_create_spec(spec, labels), indexed, max_sample_count)
    return _assign_roles(samples, example_indexes), labels


def create_synthetic_probe(
    spec: ModelSpec, seed: int, task_index: int, sample_count: int, min_length: int | None = None
) -> tuple[Batch, tuple[str, ...]]:
    """Like encode_own_labels, for samples whose tokens cue the labels of a task of any kind."""
    default_labels = tuple(map(str, range(UNLABELLED_CLASS_COUNT)))
    tasks = [Task(each.name, each.labels if each.labels[1:] else default_labels) for each in spec.tasks]
    samples = create_probe(replace(spec, tasks=tuple(tasks)), seed, task_index, sample_count, min_length)
    labels = tasks[task_index].labels
    if len(labels) > MAX_LABEL_COUNT or sample_count < MIN_EXAMPLES_PER_LABEL * len(labels):
        raise InvalidInputError(
            f"a probe with its own labels has {sample_count=} and label_count={len(labels)}; expected at "
            f"most {MAX_LABEL_COUNT} labels, and at least {MIN_EXAMPLES_PER_LABEL} samples for each"
        )
    return _assign_roles(samples, np.arange(sample_count)), labels


def _assign_roles(samples: Batch, example_indexes: Indexes) -> Batch:
    """Return a probe in which the examples of each label alternate: the first fits, the second measures.

    The samples of one example have the same role, so that the head is never measured on a text that it saw.
    """
    roles = np.empty(len(samples), np.int32)
    for label in np.unique(samples.labels):
        rows = np.flatnonzero(samples.labels == label)
        ranks = np.unique(example_indexes[rows], return_inverse=True)[1]
        roles[rows] = np.where(ranks % 2, MEASURED_ROW, FITTED_ROW)
    return Batch(samples.tokens, samples.lengths, roles, samples.labels)


def stream_own_examples(path: Path, spec: ModelSpec, dialect: DialectSetting = "auto") -> Iterator[Example]:
    """Yield the examples of a file, directory or pattern, with any labels.

    Raises InvalidInputError, with the file and line, at the first invalid row.
    """
    parser = ExampleParser(_create_spec(spec, ("0", "1")))
    labels: set[bytes] = set()
    for file in require_data_files([path]):
        location, dialect_name = "", select_dialect(file, dialect)
        try:
            layout = parser.read_layout(file, dialect_name)
            line_count = layout.header_line_count
            for chunk in read_chunks(file, layout, layout.start, dialect_name):
                for _, line_index, values in parse_rows(chunk.content, chunk.layout):
                    location = f"{describe_location(layout, line_count + line_index + 1)}: "
                    if example := _read_example(chunk.layout, values):
                        _require_whole_row(chunk, example, labels)
                        labels.add(fold_text(example.label))
                        yield example
                location, line_count = "", line_count + chunk.count_lines()
        except InvalidInputError as error:
            raise InvalidInputError(f"{file}: {location}{error}") from None
    if not labels:
        raise InvalidInputError(f"{path}: has no examples")


def omit_duplicates(examples: Iterable[Example]) -> list[Example]:
    """Keep the first of the examples whose text and label differ only in letter case or spacing."""
    distinct: dict[tuple[bytes, bytes], Example] = {}
    for example in examples:
        distinct.setdefault(_create_key(example), example)
    return list(distinct.values())


def _create_key(example: Example) -> tuple[bytes, bytes]:
    return fold_text(example.text), fold_text(example.label)


def _read_example(layout: FileLayout, values: Values | str) -> Example | None:
    """Return None for a row that its annotator rejected."""
    if isinstance(values, str):
        raise InvalidInputError(values)
    try:
        columns = merge_columns(layout, values)
    except RejectedRowError:
        return None
    require_one_text(columns)
    label = convert_to_string(get_single_label(columns, READER_VERSION), "label")
    example = Example(get_text(columns), convert_to_string(columns.get("task"), "task"), label)
    require_no_reference(example.text, columns)
    require_present_text(layout, columns)
    _validate_example(example)
    return example


def _require_whole_row(chunk: Chunk, example: Example, earlier_labels: set[bytes]) -> None:
    """Only the earlier rows show which labels exist."""
    label = fold_text(example.label)
    is_whole = {each for each in earlier_labels if each.startswith(label)} == {label}
    if any(name != "label" or not is_whole for name in chunk.list_unterminated_columns()):
        raise InvalidInputError(UNTERMINATED_ROW_PROBLEM)


def _create_spec(spec: ModelSpec, labels: tuple[str, ...]) -> ModelSpec:
    """Return a spec with the tokenizer of spec, whose only task has labels."""
    return replace(spec, tasks=(Task("skill", labels),))


def _validate_example(example: Example) -> None:
    for name in "text_pair", "labels", "score", "spans":
        if getattr(example, name) not in (None, ""):
            raise InvalidInputError(f"has {name}; a skill with its own labels takes one text and one label")
    if not example.label.strip():
        raise InvalidInputError("label is missing")
    # The label is not quoted, because in a file with shifted columns it is private text.
    if len(example.label) > MAX_LABEL_LENGTH or not example.label.strip().isprintable():
        raise InvalidInputError(f"label must have at most {MAX_LABEL_LENGTH} printable characters")


def _list_label_names(examples: Sequence[Example]) -> list[str]:
    """Return each example's label in its first spelling, since letter case and spacing do not matter."""
    spellings: dict[bytes, str] = {}
    first_indexes: dict[tuple[bytes, bytes], int] = {}
    names = []
    for index, example in enumerate(examples):
        try:
            _validate_example(example)
            if example.task.strip() != examples[0].task.strip():
                raise InvalidInputError("names another task than examples[0]; a skill has one set of labels")
            # A copy in the other part would measure what the head has memorized.
            if (first_index := first_indexes.setdefault(_create_key(example), index)) != index:
                raise InvalidInputError(f"repeats examples[{first_index}]; keep one of them")
        except InvalidInputError as error:
            raise InvalidInputError(f"examples[{index}]: {error}") from None
        names.append(spellings.setdefault(fold_text(example.label), example.label.strip()))
    counts = Counter(names)
    if not 2 <= len(counts) <= MAX_LABEL_COUNT:
        raise InvalidInputError(
            f"the examples have label_count={len(counts)}; expected 2 to {MAX_LABEL_COUNT} different labels"
        )
    name, count = counts.most_common()[-1]
    if count < MIN_EXAMPLES_PER_LABEL:
        raise InvalidInputError(
            f"examples[{names.index(name)}]: its label has example_count={count}; each label needs at least "
            f"{MIN_EXAMPLES_PER_LABEL} examples, half to fit the skill's head and half to measure it"
        )
    return names
