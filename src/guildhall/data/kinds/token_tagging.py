"""Entities in a text. The task's labels are the entity types.

Column p of Batch.targets has the tag of token p: 0 outside an entity, 1 + 2 * i at the start of one of type
i, and 2 + 2 * i inside it. Special tokens, and tokens that continue a word, have NO_TARGET.
"""

import math
from collections.abc import Sequence
from dataclasses import replace
from typing import Any, Self, cast

import msgspec
import numpy as np
from numpy.typing import NDArray

from guildhall.data.batch import NO_TARGET, Batch, IntArray
from guildhall.data.documents import Document
from guildhall.data.kinds.base import TARGETS_PER_LABEL, Inference, MetricSums, Readout, TaskKind
from guildhall.data.readers.entities import EntityReader
from guildhall.errors import InvalidInputError

# A new head predicts that this fraction of words is outside any entity.
INITIAL_OUTSIDE_PROBABILITY = 0.85


class Entity(msgspec.Struct, frozen=True):
    # In code points.
    start: int
    end: int
    label: str
    text: str


class EntityPrediction(msgspec.Struct, frozen=True):
    entities: list[Entity]


class TokenTagging(TaskKind):
    metric_name = held_out_metric_name = "entity_f1"
    reader_type = EntityReader
    head_type = "token"
    min_label_count = 1

    def validate_task(self) -> None:
        super().validate_task()
        if tags := [name for name in self.task.labels if name == "O" or name.startswith(("B-", "I-"))]:
            raise InvalidInputError(
                f"task={self.task.name!r} has the tags {tags} as labels; list only the entity types, "
                "such as 'PER' for B-PER and I-PER"
            )

    def count_outputs(self) -> int:
        return 1 + 2 * len(self.task.labels)

    def list_output_names(self) -> Sequence[object]:
        return ["O", *(f"{prefix}-{label}" for label in self.task.labels for prefix in "BI")]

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

    def carry_targets(self, samples: Batch, previous: Self) -> Batch | None:
        previous_tags = previous._get_tags(samples)[:, : self.spec.sequence_length]
        tags = np.where(previous_tags == NO_TARGET, NO_TARGET, self.map_outputs(previous)[previous_tags])
        return None if (tags[previous_tags != NO_TARGET] < 0).any() else replace(samples, targets=tags)

    def predict_documents(
        self, documents: Sequence[Document], inference: Inference
    ) -> list[EntityPrediction]:
        reader = cast(EntityReader, inference.reader)
        samples, word_lists = [], []
        for text in (each.text for each in documents):
            offset, words = 0, []
            for passage in reader.split_document(Document(text.strip(), reader.task_index)):
                offset = text.index(passage.text, offset)
                for window in reader.list_windows(passage):
                    samples.append(window.sample)
                    words += [(offset + start, offset + end) for _, start, end in window.words]
                offset += len(passage.text)
            word_lists.append(words)
        readouts = (self.create_readout(batch, None) for batch in inference.create_batches(samples))
        tags = (tag for readout in readouts for tag in inference.run_readout(readout).argmax(1).tolist())
        return [
            self._join_words(document.text, [(*word, next(tags)) for word in words])
            for document, words in zip(documents, word_lists, strict=True)
        ]

    def measure_metric(self, documents: Sequence[Document], inference: Inference) -> float:
        from guildhall.data.kinds import metrics

        predictions = self.predict_documents(documents, inference)
        return metrics.measure_entity_f1(
            [[(x.start, x.end, x.label) for x in each.entities] for each in predictions],
            [inference.reader.create_example(each).spans or () for each in documents],
        )

    def sum_predictions(self, logits: NDArray[Any], readout: Readout, total_loss: float) -> MetricSums:
        # The gap between the positions of two samples ends an entity.
        positions = (np.arange(len(logits)) + readout.rows).tolist()
        entities, expected_entities = (
            set(_list_entities(dict(zip(positions, tags.tolist(), strict=True))))
            for tags in (logits.argmax(1), readout.targets)
        )
        total_count = len(entities) + len(expected_entities)
        return np.array([2 * len(entities & expected_entities), total_count], np.float64)

    def _join_words(self, text: str, words: list[tuple[int, int, int]]) -> EntityPrediction:
        """words has each start, end and tag."""
        entities = _list_entities({index: tag for index, (_, _, tag) in enumerate(words)})
        spans = ((words[first][0], words[last][1], label_index) for first, last, label_index in entities)
        return EntityPrediction(
            [Entity(start, end, self.task.labels[index], text[start:end]) for start, end, index in spans]
        )

    def _get_tags(self, samples: Batch) -> IntArray:
        return samples.targets[:, : self.spec.sequence_length]


def _list_entities(tags_by_position: dict[int, int]) -> list[tuple[int, int, int]]:
    """Return each entity's first position, last position and label index.

    As in CoNLL's evaluation, an inner tag can start an entity.
    """
    entities: list[tuple[int, int, int]] = []
    for position, tag in tags_by_position.items():
        if tag:
            label_index, is_inner = divmod(tag - 1, 2)
            continues = is_inner and entities and entities[-1][1:] == (position - 1, label_index)
            entities.append((entities.pop()[0] if continues else position, position, label_index))
    return entities
