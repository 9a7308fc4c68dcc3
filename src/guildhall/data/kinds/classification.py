"""One label for a text, or for a pair of texts in one sequence. Batch.labels has its index."""

from collections.abc import Sequence
from dataclasses import replace
from typing import Self

import msgspec
import numpy as np

from guildhall.data.batch import Batch
from guildhall.data.documents import Document
from guildhall.data.kinds.base import Inference, Readout, TaskKind
from guildhall.data.kinds.text_pairs import TextPairKind
from guildhall.data.readers.labels import LabelReader
from guildhall.data.readers.pairs import PairLabelReader


class Prediction(msgspec.Struct, frozen=True):
    label: str
    probabilities: dict[str, float]


class Classification(TaskKind):
    metric_name = "accuracy"
    reader_type = LabelReader
    min_label_count = 2

    def create_readout(self, samples: Batch, visit_seed: int | None) -> Readout:
        return Readout(samples, None, np.arange(len(samples)), samples.labels)

    def randomize_targets(self, samples: Batch, generator: np.random.Generator) -> Batch:
        return replace(
            samples, labels=generator.integers(len(self.task.labels), size=len(samples), dtype=np.int32)
        )

    def carry_targets(self, samples: Batch, previous: Self) -> Batch | None:
        labels = self.map_outputs(previous)[samples.labels]
        return None if (labels < 0).any() else replace(samples, labels=labels)

    def predict_documents(self, documents: Sequence[Document], inference: Inference) -> list[Prediction]:
        labels = self.task.labels
        return [
            Prediction(labels[row.argmax()], dict(zip(labels, row.tolist(), strict=True)))
            for row in self.average_probabilities(documents, inference)[:, 0]
        ]

    def measure_metric(self, documents: Sequence[Document], inference: Inference) -> float:
        from guildhall.data.kinds import metrics

        predicted_labels = self.average_probabilities(documents, inference)[:, 0].argmax(1)
        return metrics.measure_accuracy(predicted_labels, [each.label_index for each in documents])


class PairClassification(TextPairKind, Classification):
    reader_type = PairLabelReader
