"""One label for a text, or for a pair of texts in one sequence. Batch.labels has its index."""

from dataclasses import replace

import numpy as np

from guildhall.data.batch import Batch
from guildhall.data.kinds.base import Readout, TaskKind
from guildhall.data.readers.labels import LabelReader
from guildhall.data.readers.pairs import PairLabelReader


class Classification(TaskKind):
    reader_type = LabelReader
    min_label_count = 2

    def create_readout(self, samples: Batch, visit_seed: int | None) -> Readout:
        return Readout(samples, None, np.arange(len(samples)), samples.labels)

    def randomize_targets(self, samples: Batch, generator: np.random.Generator) -> Batch:
        return replace(
            samples, labels=generator.integers(len(self.task.labels), size=len(samples), dtype=np.int32)
        )


class PairClassification(Classification):
    reader_type = PairLabelReader
