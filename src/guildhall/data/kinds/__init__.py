"""The kinds of task, and the operations on a batch that may hold samples of several."""

from collections.abc import Callable, Iterator
from dataclasses import replace

import numpy as np

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.batch import NO_TARGET, Batch, Indexes, validate_targets
from guildhall.data.kinds.base import TaskKind
from guildhall.data.kinds.classification import Classification, PairClassification
from guildhall.data.kinds.language_model import CausalLanguageModel, MaskedLanguageModel
from guildhall.data.kinds.masked_token import MaskedToken
from guildhall.data.kinds.multi_label import MultiLabel
from guildhall.data.kinds.pair_embedding import PairEmbedding
from guildhall.data.kinds.pair_regression import PairRegression
from guildhall.data.kinds.token_tagging import TokenTagging
from guildhall.errors import InvalidInputError

KINDS: dict[str, type[TaskKind]] = {
    "classification": Classification,
    "masked-token": MaskedToken,
    "token-tagging": TokenTagging,
    "multi-label": MultiLabel,
    "pair-classification": PairClassification,
    "pair-regression": PairRegression,
    "pair-embedding": PairEmbedding,
    "masked-language-model": MaskedLanguageModel,
    "causal-language-model": CausalLanguageModel,
}


def get_kind(spec: ModelSpec, task_index: int) -> TaskKind:
    task = spec.tasks[task_index]
    if task.kind_name not in KINDS:
        raise InvalidInputError(f"task={task.name!r} has kind={task.kind!r}, which is not in {list(KINDS)}")
    return KINDS[task.kind_name](spec, task)


def list_kinds(spec: ModelSpec) -> list[TaskKind]:
    return [get_kind(spec, index) for index in range(len(spec.tasks))]


def get_target_width(spec: ModelSpec) -> int:
    """Return the number of columns of Batch.targets."""
    return max(kind.get_target_width() for kind in list_kinds(spec))


def group_rows(spec: ModelSpec, batch: Batch) -> Iterator[tuple[TaskKind, Indexes]]:
    """Yield the kind and the rows of each task that batch has."""
    for task_index in np.unique(batch.tasks).tolist():
        yield get_kind(spec, task_index), np.flatnonzero(batch.tasks == task_index)


def map_tasks(spec: ModelSpec, batch: Batch, convert: Callable[[TaskKind, Indexes], Batch]) -> Batch:
    """Return batch with the labels and targets that convert returns for each task's rows."""
    labels = batch.labels.copy()
    targets = np.full((len(batch), get_target_width(spec)), NO_TARGET, np.int32)
    for kind, rows in group_rows(spec, batch):
        samples = convert(kind, rows)
        labels[rows] = samples.labels
        if samples.targets.size:
            targets[rows, : samples.targets.shape[1]] = samples.targets
    return replace(batch, labels=labels, targets=targets)


def complete_set(spec: ModelSpec, batch: Batch) -> Batch:
    """Return the samples of a validation set or probe in the form in which they are stored and evaluated."""
    if not spec.has_task_heads:
        return batch
    return map_tasks(
        spec, batch, lambda kind, rows: replace(batch[rows], targets=kind.complete_set(batch[rows]))
    )


def validate_tokens(spec: ModelSpec, batch: Batch) -> None:
    """Raise InvalidInputError unless the encoder of spec can read batch."""
    if len(batch) == 0 or batch.tokens.shape[1] != spec.sequence_length:
        raise InvalidInputError(
            f"tokens have shape={batch.tokens.shape}; "
            f"expected at least one row of sequence_length={spec.sequence_length}"
        )
    if batch.tokens.min() < 0 or batch.tokens.max() >= spec.vocabulary_size:
        raise InvalidInputError(f"a token is outside [0, vocabulary_size={spec.vocabulary_size})")
    if batch.lengths.min() < 1 or batch.lengths.max() > spec.sequence_length:
        raise InvalidInputError(f"a length is outside [1, sequence_length={spec.sequence_length}]")


def validate_batch(spec: ModelSpec, batch: Batch) -> None:
    """Raise InvalidInputError unless the model of spec can evaluate batch, which must be a completed set."""
    validate_tokens(spec, batch)
    validate_targets(spec, batch.tasks, batch.labels)
    if not spec.has_task_heads:
        return
    if batch.targets.shape[1] != (width := get_target_width(spec)):
        raise InvalidInputError(f"targets have shape={batch.targets.shape}; expected {width} columns")
    for kind, rows in group_rows(spec, batch):
        if not kind.has_valid_targets(batch[rows]):
            raise InvalidInputError(f"a sample of task={kind.task.name!r} has invalid targets")
