"""Two texts whose embeddings should be closer to each other than to those of other pairs.

Batch.tokens has the first text. Batch.targets has rows of sequence_length tokens, padded with NO_TARGET: the
second text, and then the negatives. Only a completed set has those, which makes each of its losses a function
of one sample. In a visit, the negatives are the texts of the visit's other pairs.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import TYPE_CHECKING, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from guildhall.data.batch import NO_TARGET, Batch, Indexes, IntArray
from guildhall.data.documents import Document, Sample
from guildhall.data.kinds.base import Inference, Readout, TaskKind
from guildhall.data.pretrained_inputs import get_pooling
from guildhall.data.readers.pairs import TranslationReader
from guildhall.errors import InvalidInputError

if TYPE_CHECKING:
    from torch import Tensor

# Each costs a pass of the encoder in every evaluation. Similar texts let few of them suffice.
NEGATIVE_COUNT = 2
# A pair's negatives are chosen among this many of the following pairs.
CANDIDATE_COUNT = 64
# Gives a probability of exactly 0. Unlike infinity, it can be multiplied by 0.
EXCLUDED_LOGIT = -1e4


@dataclass(frozen=True, eq=False)
class PairReadout(Readout):
    """Prediction i compares sequence i with the sequences in row i of candidates, unless is_excluded."""

    candidates: Indexes = field(kw_only=True)
    is_excluded: NDArray[np.bool_] = field(kw_only=True)


class EmbeddingPrediction(msgspec.Struct, frozen=True, omit_defaults=True):
    # Has norm 1.
    embedding: list[float]
    # The cosine with the embedding of text_pair, if the document has one.
    similarity: float | None = None


class PairEmbedding(TaskKind):
    metric_name = "retrieval_accuracy"
    # A held-out pair competes with its NEGATIVE_COUNT negatives, not with every other pair.
    held_out_metric_name = "match_accuracy"
    reader_type = TranslationReader
    head_type = "embedding"
    option_names = ("languages",)
    visit_group_size = 64

    def count_outputs(self) -> None:
        return None

    def get_target_width(self) -> int:
        return (1 + NEGATIVE_COUNT) * self.spec.sequence_length

    def has_valid_targets(self, samples: Batch) -> bool:
        texts = self._get_texts(samples)
        is_token = texts != NO_TARGET
        return bool(
            ((texts >= NO_TARGET) & (texts < self.spec.vocabulary_size)).all()
            and is_token[:, :, 0].all()
            and (is_token[:, :, :-1] >= is_token[:, :, 1:]).all()
        )

    def complete_set(self, samples: Batch) -> IntArray:
        """Choose the second texts that share the most tokens with a pair's own, without being equal to it."""
        texts = self._get_texts(samples).copy()
        token_sets = [set(text.tolist()) for text in texts[:, 0]]
        first_keys, second_keys = _number_texts(samples.tokens), _number_texts(texts[:, 0])
        for row, tokens in enumerate(token_sets):
            others = (row + np.arange(1, len(samples))[:CANDIDATE_COUNT]) % len(samples)
            others = others[
                (first_keys[others] != first_keys[row]) & (second_keys[others] != second_keys[row])
            ]
            if not len(others):
                raise InvalidInputError(
                    f"task={self.task.name!r} compares each pair with others, but none of the "
                    f"{CANDIDATE_COUNT} pairs after its pair {row + 1} differs from that in both texts"
                )
            overlaps = [len(tokens & token_sets[each]) / len(tokens | token_sets[each]) for each in others]
            nearest = others[np.argsort(np.negative(overlaps), kind="stable")]
            texts[row, 1:] = texts[np.resize(nearest, NEGATIVE_COUNT), 0]
        return texts.reshape(len(samples), -1)

    def create_readout(self, samples: Batch, visit_seed: int | None) -> PairReadout:
        count, rows = len(samples), np.arange(len(samples))
        texts = self._get_texts(samples)
        if visit_seed is None:
            candidates = count + np.arange(count * texts.shape[1]).reshape(count, -1)
            return PairReadout(
                *self._pool_texts(_append_texts(samples, texts.reshape(-1, texts.shape[2]))),
                rows,
                np.zeros(count, np.int64),
                candidates=candidates,
                is_excluded=np.zeros(candidates.shape, np.bool_),
            )
        # A repeated text makes another pair's text a correct answer too.
        first_keys, second_keys = _number_texts(samples.tokens), _number_texts(texts[:, 0])
        is_repeat = (first_keys[:, None] == first_keys) | (second_keys[:, None] == second_keys)
        np.fill_diagonal(is_repeat, False)
        # Each text of a pair predicts the other.
        return PairReadout(
            *self._pool_texts(_append_texts(samples, texts[:, 0])),
            np.tile(rows, 2),
            np.tile(rows, 2),
            0.5,
            candidates=np.repeat([count + rows, rows], count, axis=0),
            is_excluded=np.tile(is_repeat, (2, 1)),
        )

    def compute_logits(self, outputs: "Tensor", readout: Readout) -> "Tensor":
        assert isinstance(readout, PairReadout)
        prediction_indexes = np.arange(len(readout.rows))[:, None]
        logits = (outputs[: len(readout.rows)] @ outputs.T)[prediction_indexes, readout.candidates]
        return logits + outputs.new_tensor(readout.is_excluded * EXCLUDED_LOGIT)

    def randomize_targets(self, samples: Batch, generator: np.random.Generator) -> Batch:
        return replace(samples, targets=np.roll(samples.targets, 1, axis=0))

    def create_synthetic_samples(self, samples: Batch, is_cue: NDArray[np.bool_]) -> Batch:
        # The second text has every other token of the first, and the next token index in between.
        shifts = np.arange(self.spec.sequence_length) % 2 * ~is_cue
        tokens = (samples.tokens + shifts) % self.spec.vocabulary_size
        targets = np.where(samples.create_mask(), tokens, NO_TARGET)
        return replace(samples, labels=np.zeros_like(samples.labels), targets=targets)

    def carry_targets(self, samples: Batch, previous: Self) -> Batch | None:
        texts, length = previous._get_texts(samples), self.spec.sequence_length
        if (texts[:, :, length:] != NO_TARGET).any():
            return None
        padding = (0, 0), (0, 0), (0, max(0, length - texts.shape[2]))
        texts = np.pad(texts[:, :, :length], padding, constant_values=NO_TARGET)
        return replace(samples, targets=texts.reshape(len(samples), -1))

    def predict_documents(
        self, documents: Sequence[Document], inference: Inference
    ) -> list[EmbeddingPrediction]:
        predictions = []
        for document in documents:
            first, *others = self._embed_texts(
                list(filter(None, (document.text, document.text_pair))), inference
            )
            predictions.append(EmbeddingPrediction(first.tolist(), *(float(first @ each) for each in others)))
        return predictions

    def measure_metric(self, documents: Sequence[Document], inference: Inference) -> float:
        from guildhall.data.kinds import metrics

        texts, keys = np.unique(np.array([each.text_pair for each in documents], object), return_inverse=True)
        queries = self._embed_texts([each.text for each in documents], inference)
        return metrics.measure_retrieval_accuracy(
            queries, self._embed_texts(texts.tolist(), inference)[keys], keys
        )

    def _embed_texts(self, texts: list[str], inference: Inference) -> NDArray[np.float64]:
        """A long text gets the mean direction of its parts."""
        part_lists = list(map(inference.reader.tokenizer.split_text, texts))
        samples = (Sample(part, inference.reader.task_index, 0) for parts in part_lists for part in parts)
        outputs = [
            inference.run_readout(Readout(*self._pool_texts(batch), np.arange(len(batch)), batch.labels))
            for batch in inference.create_batches(samples)
        ]
        counts = np.array(list(map(len, part_lists)))
        sums = np.add.reduceat(np.concatenate(outputs, dtype=np.float64), counts.cumsum() - counts)
        return np.asarray(sums / np.linalg.norm(sums, axis=1, keepdims=True))

    def _pool_texts(self, sequences: Batch) -> tuple[Batch, NDArray[np.bool_] | None]:
        """Return Readout.sequences and Readout.is_read for the pretrained model's pooling."""
        if (pooling := get_pooling(self.spec)) == "mean":
            return sequences, None
        positions = sequences.lengths - 1 if pooling == "lasttoken" else np.zeros_like(sequences.lengths)
        return sequences, np.arange(sequences.tokens.shape[1]) == positions[:, None]

    def _get_texts(self, samples: Batch) -> IntArray:
        return samples.targets[:, : self.get_target_width()].reshape(len(samples), 1 + NEGATIVE_COUNT, -1)


def _number_texts(texts: IntArray) -> Indexes:
    """Return numbers that are equal for equal rows of texts."""
    return np.unique(texts, axis=0, return_inverse=True)[1].ravel()


def _append_texts(samples: Batch, texts: IntArray) -> Batch:
    lengths = np.concatenate([samples.lengths, (texts != NO_TARGET).sum(1, dtype=np.int32)])
    tasks = np.full(len(lengths), samples.tasks[0])
    return Batch(np.concatenate([samples.tokens, texts.clip(0)]), lengths, tasks, np.zeros_like(tasks))
