"""Any number of labels for a text. Column i of Batch.targets is 1 if the text has label i, and 0 if not."""

import math
from collections.abc import Sequence
from dataclasses import replace
from typing import Any, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from guildhall.data.batch import Batch, IntArray
from guildhall.data.documents import Document
from guildhall.data.kinds.base import BinaryKind, Inference, MetricSums, Readout
from guildhall.data.readers.labels import LabelSetReader


class LabelSetPrediction(msgspec.Struct, frozen=True):
    # Those with a probability above one half.
    labels: list[str]
    probabilities: dict[str, float]


class MultiLabel(BinaryKind):
    metric_name = held_out_metric_name = "micro_f1"
    reader_type = LabelSetReader
    min_label_count = 1

    def list_initial_biases(self) -> list[float]:
        """A new head expects one label per text, so its loss grows with the logarithm of the label count."""
        return [-math.log(len(self.task.labels))] * len(self.task.labels)

    def get_target_width(self) -> int:
        return len(self.task.labels)

    def has_valid_targets(self, samples: Batch) -> bool:
        return bool(np.isin(self._get_flags(samples), (0, 1)).all())

    def create_readout(self, samples: Batch, visit_seed: int | None) -> Readout:
        rows = np.arange(len(samples)).repeat(len(self.task.labels))
        return Readout(samples, None, rows, self._get_flags(samples).ravel())

    def randomize_targets(self, samples: Batch, generator: np.random.Generator) -> Batch:
        return replace(samples, targets=generator.permuted(self._get_flags(samples), axis=1))

    def create_synthetic_samples(self, samples: Batch, is_cue: NDArray[np.bool_]) -> Batch:
        # An odd class also has the label before it.
        labels, indexes = samples.labels[:, None], np.arange(len(self.task.labels))
        flags = (indexes == labels) | (indexes == labels - labels % 2)
        return replace(samples, labels=np.zeros_like(samples.labels), targets=flags.astype(np.int32))

    def carry_targets(self, samples: Batch, previous: Self) -> Batch | None:
        rows, previous_labels = previous._get_flags(samples).nonzero()
        if ((labels := self.map_outputs(previous)[previous_labels]) < 0).any():
            return None
        flags = np.zeros((len(samples), len(self.task.labels)), np.int32)
        flags[rows, labels] = 1
        return replace(samples, targets=flags)

    def predict_documents(
        self, documents: Sequence[Document], inference: Inference
    ) -> list[LabelSetPrediction]:
        rows = self.average_probabilities(documents, inference)[:, :, 1].tolist()
        tables = (dict(zip(self.task.labels, row, strict=True)) for row in rows)
        return [
            LabelSetPrediction([label for label in table if table[label] > 0.5], table) for table in tables
        ]

    def measure_metric(self, documents: Sequence[Document], inference: Inference) -> float:
        from guildhall.data.kinds import metrics

        is_predicted = self.average_probabilities(documents, inference).argmax(2)
        return metrics.measure_micro_f1(is_predicted, list(map(inference.reader.list_targets, documents)))

    def sum_predictions(self, logits: NDArray[Any], readout: Readout, total_loss: float) -> MetricSums:
        flags, expected_flags = logits.argmax(1), readout.targets
        return np.array([2 * flags @ expected_flags, flags.sum() + expected_flags.sum()], np.float64)

    def _get_flags(self, samples: Batch) -> IntArray:
        return samples.targets[:, : len(self.task.labels)]
