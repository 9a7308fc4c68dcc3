"""The data of a pay experiment: synthetic samples or real text."""

import gzip
import json
from collections.abc import Callable
from pathlib import Path
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.manifest import ModelSpec, Task
from guildhall.accounting.records import compute_sha256
from guildhall.config import SyntheticSource
from guildhall.data.batch import Batch, Indexes, encode_batch
from guildhall.data.examples import Example, encode_examples
from guildhall.data.sources import Dataset
from guildhall.data.synthetic import SYNTHETIC_TASKS, SyntheticDataset

PROBE_SAMPLE_COUNT = 256
RowFilter = Callable[[Batch], NDArray[np.bool_]]
ModelOptions = dict[str, bool | int | float | str]


class MemoryDataset:
    def __init__(self, batch: Batch) -> None:
        self.sample_count = len(batch)
        self.digest = compute_sha256(encode_batch(batch))
        self._batch = batch

    def read_batch(self, indexes: Indexes) -> Batch:
        """Indexes wrap around, so a node may report more samples than it has."""
        return self._batch[indexes % self.sample_count]


class FilteredDataset:
    """Replaces each row that is_included rejects by a later one. dataset must be too large to repeat rows."""

    def __init__(self, dataset: Dataset, is_included: RowFilter) -> None:
        self.sample_count, self.digest = dataset.sample_count, dataset.digest
        self._dataset = dataset
        self._is_included = is_included

    def read_batch(self, indexes: Indexes) -> Batch:
        while not (is_included := self._is_included(batch := self._dataset.read_batch(indexes))).all():
            indexes = (indexes + ~is_included) % self.sample_count
        return batch


class DataSupply(Protocol):
    spec: ModelSpec
    generator: np.random.Generator
    pool: Batch
    held_out: Batch
    # Correctly labelled samples that every member knows.
    probe: Batch

    def draw_dataset(self, task_weights: list[float], row_factor: int = 1) -> Dataset:
        """Return row_factor times one member's samples, which no earlier call has returned."""

    def draw_filtered_dataset(
        self, task_weights: list[float], row_factor: int, is_included: RowFilter
    ) -> Dataset:
        """Like draw_dataset, with only the rows that is_included accepts."""


class SyntheticSupply:
    def __init__(self, seed: int, options: ModelOptions) -> None:
        self.spec = ModelSpec(tasks=SYNTHETIC_TASKS, options=options, seed=seed)
        self.generator = np.random.default_rng(seed)
        self.pool, self.held_out, self.probe = (
            self.draw_dataset([]).read_batch(np.arange(count)) for count in (65536, 16384, PROBE_SAMPLE_COUNT)
        )

    def draw_dataset(self, task_weights: list[float], row_factor: int = 1) -> Dataset:
        seed = int(self.generator.integers(1 << 62))
        source = SyntheticSource(seed=seed, sample_count=row_factor * 10**8, task_weights=tuple(task_weights))
        return SyntheticDataset(source, self.spec)

    def draw_filtered_dataset(
        self, task_weights: list[float], row_factor: int, is_included: RowFilter
    ) -> Dataset:
        return FilteredDataset(self.draw_dataset(task_weights, row_factor), is_included)


def read_clinc_examples(directory: Path) -> tuple[tuple[Task, ...], dict[str, list[Example]]]:
    """Return CLINC150 (Larson et al., EMNLP 2019, CC BY 3.0): one task per domain, and the splits by name.

    directory has domains.json and data_full.json.gz from https://github.com/clinc/oos-eval.
    """
    domains = json.loads((directory / "domains.json").read_text())
    rows = json.loads(gzip.decompress((directory / "data_full.json.gz").read_bytes()))
    task_names = {intent: name for name, intents in domains.items() for intent in intents}
    splits = {
        name: [Example(text, task_names[label], label) for text, label in rows[name]]
        for name in ("train", "val", "test")
    }
    return tuple(Task(name, tuple(intents)) for name, intents in domains.items()), splits


class ClincSupply:
    """The data of read_clinc_examples."""

    def __init__(
        self, seed: int, options: ModelOptions, directory: Path, member_count: int, **spec_fields: Any
    ) -> None:
        tasks, splits = read_clinc_examples(directory)
        self.spec = ModelSpec(tasks=tasks, options=options, sequence_length=16, seed=seed, **spec_fields)
        self.generator = np.random.default_rng(seed)
        training, self.pool, self.held_out = (encode_examples(self.spec, rows) for rows in splits.values())
        training = training[self.generator.permutation(len(training))]
        self.probe = training[:PROBE_SAMPLE_COUNT]
        self._unused = training[PROBE_SAMPLE_COUNT:]
        # The other domains suffice even if one is reserved for a rare task.
        self._rows_per_member = int((self._unused.tasks > 0).sum()) // member_count

    def draw_dataset(self, task_weights: list[float], row_factor: int = 1) -> Dataset:
        """A weight only decides whether its task is included."""
        return self.draw_filtered_dataset(task_weights, row_factor, lambda batch: batch.tasks >= 0)

    def draw_filtered_dataset(
        self, task_weights: list[float], row_factor: int, is_included: RowFilter
    ) -> Dataset:
        row_weights = np.array(task_weights)[self._unused.tasks] * is_included(self._unused)
        rows = np.flatnonzero(row_weights)[: row_factor * self._rows_per_member]
        dataset = MemoryDataset(self._unused[rows])
        self._unused = self._unused[np.delete(np.arange(len(self._unused)), rows)]
        return dataset
