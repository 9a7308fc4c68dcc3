"""Entities in a text. The task's labels are the entity types.

Column p of Batch.targets has the tag of token p: 0 outside an entity, 1 + 2 * i at the start of one of type
i, and 2 + 2 * i inside it. Special tokens, and tokens that continue a word, have NO_TARGET.
"""

import math
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from guildhall.data.batch import NO_TARGET, Batch, IntArray
from guildhall.data.kinds.base import TARGETS_PER_LABEL, Readout, TaskKind
from guildhall.data.readers.entities import EntityReader

# A new head predicts that this fraction of words is outside any entity.
INITIAL_OUTSIDE_PROBABILITY = 0.85


class TokenTagging(TaskKind):
    reader_type = EntityReader
    head_type = "token"
    min_label_count = 1

    def count_outputs(self) -> int:
        return 1 + 2 * len(self.task.labels)

    def list_initial_biases(self) -> list[float]:
        count = self.count_outputs() - 1
        odds = (1 - INITIAL_OUTSIDE_PROBABILITY) / INITIAL_OUTSIDE_PROBABILITY
        return [0.0, *[math.log(odds / count)] * count]

    def get_target_width(self) -> int:
        return self.spec.sequence_length

    def has_valid_targets(self, samples: Batch) -> bool:
        tags = self._get_tags(samples)
        return bool(((tags >= NO_TARGET) & (tags < self.count_outputs())).all())

    def create_readout(self, samples: Batch, visit_seed: int | None) -> Readout:
        tags = self._get_tags(samples)
        is_read = (tags != NO_TARGET) & samples.create_mask()
        return Readout(samples, is_read, is_read.nonzero()[0], tags[is_read], 1 / TARGETS_PER_LABEL)

    def randomize_targets(self, samples: Batch, generator: np.random.Generator) -> Batch:
        """Shuffling keeps the frequencies of the tags, so it is harder to detect than uniform tags are."""
        targets = samples.targets.copy()
        has_tag = targets != NO_TARGET
        targets[has_tag] = generator.permutation(targets[has_tag])
        return replace(samples, targets=targets)

    def create_synthetic_samples(self, samples: Batch, is_cue: NDArray[np.bool_]) -> Batch:
        tags = np.where(samples.create_mask(), is_cue * (1 + 2 * samples.labels[:, None]), NO_TARGET)
        return replace(samples, labels=np.zeros_like(samples.labels), targets=tags)

    def _get_tags(self, samples: Batch) -> IntArray:
        return samples.targets[:, : self.spec.sequence_length]
