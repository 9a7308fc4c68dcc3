"""Tokenized samples, in memory and in the stored form of validation sets and probes."""

from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.manifest import ModelSpec
from guildhall.errors import InvalidInputError
from guildhall.formats.batches import decode_batch_columns, encode_batch_columns

Indexes = NDArray[np.int64]
IntArray = NDArray[np.int32]

# Fills the elements of Batch.targets that a sample does not use.
NO_TARGET = -1
# In a probe with its own labels, these take the place of task indexes; see data.own_labels.
FITTED_ROW, MEASURED_ROW = -1, -2
_NO_TARGETS = np.zeros((0, 0), np.int32)


@dataclass(frozen=True, eq=False)
class Batch:
    # Shape [sample_count, sequence_length]. Row i is zero from column lengths[i] on.
    tokens: IntArray
    lengths: IntArray
    # Indexes into ModelSpec.tasks, and into that task's labels.
    tasks: IntArray
    labels: IntArray
    # What a task's kind needs besides a label; see data.kinds. It is empty if no task needs anything.
    targets: IntArray = field(default_factory=lambda: _NO_TARGETS)

    def __len__(self) -> int:
        return len(self.tokens)

    def __getitem__(self, rows: slice | Indexes) -> "Batch":
        targets = self.targets[rows] if self.targets.size else self.targets
        return Batch(self.tokens[rows], self.lengths[rows], self.tasks[rows], self.labels[rows], targets)

    @property
    def has_own_labels(self) -> bool:
        return bool(len(self) and self.tasks[0] < 0)

    def create_mask(self) -> NDArray[np.bool_]:
        """Return an array with the shape of tokens that is False at padding."""
        return np.arange(self.tokens.shape[1]) < self.lengths[:, None]


def encode_batch(batch: Batch) -> bytes:
    columns = {name: np.ascontiguousarray(column, np.int32) for name, column in vars(batch).items()}
    if not batch.targets.size:
        del columns["targets"]
    return encode_batch_columns(columns)


def decode_batch(data: bytes) -> Batch:
    """Raise InvalidInputError unless data is a well-formed batch. validate_batch checks the values."""
    try:
        columns = decode_batch_columns(data)
        batch = Batch(**columns)
    except (TypeError, ValueError) as error:
        raise InvalidInputError(f"batch cannot be decoded: {error}") from error
    for name, column in columns.items():
        expected_rank = 2 if name in ("tokens", "targets") else 1
        has_expected_shape = column.ndim == expected_rank and column.shape[:1] == batch.tokens.shape[:1]
        if column.dtype != np.int32 or not has_expected_shape:
            raise InvalidInputError(
                f"batch column={name!r} has dtype={column.dtype} and shape={column.shape}; "
                f"expected int32 with {expected_rank} dimensions and one row per sample"
            )
    return batch


def validate_targets(spec: ModelSpec, tasks: IntArray, labels: IntArray) -> None:
    """Raise InvalidInputError unless every (task, label) pair of indexes exists in spec."""
    if ((tasks < 0) | (tasks >= len(spec.tasks))).any():
        raise InvalidInputError(f"a task index is outside [0, task_count={len(spec.tasks)})")
    if ((labels < 0) | (labels >= count_labels(spec)[tasks])).any():
        raise InvalidInputError("a label index is outside the labels of its task")


def count_labels(spec: ModelSpec) -> Indexes:
    """Return the number of labels of each task. Those of a masked-token task are the tokens."""
    return np.array([len(task.labels) or spec.vocabulary_size for task in spec.tasks], np.int64)


def count_shared_samples(first: Batch, second: Batch) -> int:
    return int(find_shared_samples(first, second).sum())


def find_shared_samples(first: Batch, second: Batch) -> NDArray[np.bool_]:
    """Return which samples of first have the tokens and task of a sample of second, with any label.

    A probe with its own labels has no tasks, so only its tokens are compared.
    """
    has_tasks = not (first.has_own_labels or second.has_own_labels)
    second_keys = set(_list_sample_keys(second, has_tasks))
    return np.array([key in second_keys for key in _list_sample_keys(first, has_tasks)], np.bool_)


def _list_sample_keys(batch: Batch, has_tasks: bool) -> list[tuple[int, bytes]]:
    rows = zip(batch.tokens, batch.lengths, batch.tasks * has_tasks, strict=True)
    return [(int(task), tokens[:length].tobytes()) for tokens, length, task in rows]
