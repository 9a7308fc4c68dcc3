"""A score for a pair of texts in one sequence.

Column 0 of Batch.targets has the score's position in score_range, from 0 to SCORE_STEPS. The head predicts
that position as a probability, so the loss does not depend on the score's unit.
"""

import math
from collections.abc import Sequence
from dataclasses import replace
from typing import Any, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from guildhall.data.batch import Batch
from guildhall.data.documents import Document
from guildhall.data.kinds.base import BinaryKind, Inference, MetricSums, Readout
from guildhall.data.kinds.text_pairs import TextPairKind
from guildhall.data.readers.pairs import SCORE_STEPS, PairScoreReader
from guildhall.errors import InvalidInputError

# A constant prediction of evenly spread scores then has about the loss of a guess between two labels.
LOSS_WEIGHT = 4.0
# Relative to the mean square. A smaller variance is the rounding error of constant scores.
MIN_RELATIVE_VARIANCE = 1e-12


class ScorePrediction(msgspec.Struct, frozen=True):
    score: float


class PairRegression(TextPairKind, BinaryKind):
    metric_name = held_out_metric_name = "pearson"
    reader_type = PairScoreReader
    option_names = ("score_range",)

    def validate_task(self) -> None:
        super().validate_task()
        low, high = self.task.score_range or (0, 0)
        if not 0 < high - low < math.inf:
            raise InvalidInputError(
                f"task={self.task.name!r} with kind={self.task.kind_name!r} requires score_range=[low, high] "
                "with finite numbers and low < high"
            )

    def count_outputs(self) -> int:
        return 1

    def list_output_names(self) -> Sequence[object]:
        return [self.task.score_range]

    def get_target_width(self) -> int:
        return 1

    def has_valid_targets(self, samples: Batch) -> bool:
        return bool(((samples.targets[:, 0] >= 0) & (samples.targets[:, 0] <= SCORE_STEPS)).all())

    def create_readout(self, samples: Batch, visit_seed: int | None) -> Readout:
        fractions = samples.targets[:, 0] / SCORE_STEPS
        targets = np.stack([1 - fractions, fractions], axis=1)
        return Readout(samples, None, np.arange(len(samples)), targets, LOSS_WEIGHT)

    def randomize_targets(self, samples: Batch, generator: np.random.Generator) -> Batch:
        return replace(
            samples, targets=generator.integers(SCORE_STEPS + 1, size=(len(samples), 1), dtype=np.int32)
        )

    def create_synthetic_samples(self, samples: Batch, is_cue: NDArray[np.bool_]) -> Batch:
        targets = SCORE_STEPS // (1 + samples.labels[:, None]) ** 2
        return replace(samples, labels=np.zeros_like(samples.labels), targets=targets)

    def carry_targets(self, samples: Batch, previous: Self) -> Batch | None:
        return samples if self.task.score_range == previous.task.score_range else None

    def predict_documents(self, documents: Sequence[Document], inference: Inference) -> list[ScorePrediction]:
        scores = self.average_probabilities(documents, inference)[:, 0] @ np.array(self.task.score_range)
        return list(map(ScorePrediction, scores.tolist()))

    def measure_metric(self, documents: Sequence[Document], inference: Inference) -> float:
        from guildhall.data.kinds import metrics

        scores = [each.score for each in self.predict_documents(documents, inference)]
        return metrics.measure_pearson(scores, [each.score for each in documents])

    def sum_predictions(self, logits: NDArray[Any], readout: Readout, total_loss: float) -> MetricSums:
        """Return the matrix of the products of 1, the predicted score and the expected score."""
        columns = np.stack([np.ones(len(logits)), np.tanh(logits[:, 1] / 2), readout.targets[:, 1]])
        return np.asarray(columns @ columns.T)

    def compute_held_out_metric(self, sums: MetricSums) -> float:
        covariances = sums[1:, 1:] - np.outer(sums[0, 1:], sums[0, 1:]) / sums[0, 0]
        if (covariances.diagonal() <= MIN_RELATIVE_VARIANCE * sums.diagonal()[1:]).any():
            return math.nan
        return float(covariances[0, 1] / np.sqrt(covariances.diagonal().prod()))
