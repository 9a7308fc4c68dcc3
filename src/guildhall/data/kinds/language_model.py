"""Unlabelled text, whose own tokens are the targets. A sample holds them without masks."""

from abc import abstractmethod
from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import Any, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from guildhall.data.batch import Batch
from guildhall.data.documents import Document, Sample
from guildhall.data.hashing import derive_seed, hash_counter
from guildhall.data.kinds.base import TARGETS_PER_LABEL, Inference, MetricSums, Readout, TaskKind
from guildhall.data.masking import get_mask_token
from guildhall.data.readers.base import ProseReader
from guildhall.data.tokenizer import load_tokenizer
from guildhall.errors import InvalidInputError

MASKED_PERCENT = 15
PREDICTED_TOKEN_COUNT = 5


class Candidate(msgspec.Struct, frozen=True):
    index: int
    # None with the hashing tokenizer, whose tokens have no text.
    token: str | None
    probability: float


class TokenPrediction(msgspec.Struct, frozen=True):
    # The most probable tokens for each mask, or for the position after the text.
    candidates: list[list[Candidate]]


class LanguageModel(TaskKind):
    metric_name = held_out_metric_name = "perplexity"
    reader_type = ProseReader
    head_type = "vocabulary"

    def count_outputs(self) -> int:
        return self.spec.vocabulary_size

    def create_synthetic_samples(self, samples: Batch, is_cue: NDArray[np.bool_]) -> Batch:
        return replace(samples, labels=np.zeros_like(samples.labels))

    def predict_documents(self, documents: Sequence[Document], inference: Inference) -> list[TokenPrediction]:
        return [TokenPrediction(list(self._predict_tokens(each.text, inference))) for each in documents]

    def measure_metric(self, documents: Sequence[Document], inference: Inference) -> float:
        from guildhall.data.kinds import metrics

        reader = inference.reader
        passages = (passage for each in documents for passage in reader.split_document(each))
        batches = inference.create_batches(
            sample for each in passages for sample in reader.encode_passage(each)
        )
        readouts = (self.create_readout(batch, None) for batch in batches)
        return metrics.measure_perplexity((inference.run_readout(each), each.targets) for each in readouts)

    def sum_predictions(self, logits: NDArray[Any], readout: Readout, total_loss: float) -> MetricSums:
        return np.array([total_loss / readout.weight, len(logits)])

    def compute_held_out_metric(self, sums: MetricSums) -> float:
        return float(np.exp(sums[0] / sums[1]))

    @abstractmethod
    def create_queries(self, text: str) -> list[tuple[list[int], list[int]]]:
        """Return the samples of a prediction, each with the positions whose states the head reads."""

    def _predict_tokens(self, text: str, inference: Inference) -> Iterator[list[Candidate]]:
        reader = inference.reader
        for tokens, positions in self.create_queries(text):
            (batch,) = inference.create_batches([Sample(tokens, reader.task_index, 0)])
            is_read = np.isin(np.arange(batch.tokens.shape[1]), positions)[None]
            rows = is_read.nonzero()[0]
            for logits in inference.run_readout(Readout(batch, is_read, rows, rows)).astype(np.float64):
                probabilities = np.exp(logits - np.logaddexp.reduce(logits))
                yield [
                    Candidate(index, reader.tokenizer.decode_token(index), float(probabilities[index]))
                    for index in np.argsort(-logits)[:PREDICTED_TOKEN_COUNT].tolist()
                ]


class MaskedLanguageModel(LanguageModel):
    def validate_task(self) -> None:
        super().validate_task()
        get_mask_token(self.spec)

    def carry_targets(self, samples: Batch, previous: Self) -> Batch | None:
        return samples if get_mask_token(self.spec) == get_mask_token(previous.spec) else None

    def create_readout(self, samples: Batch, visit_seed: int | None) -> Readout:
        """A stored sample always has the same masks. Each visit has others."""
        positions = np.arange(samples.tokens.shape[1])
        prefix_length, suffix_length = load_tokenizer(self.spec).special_token_counts
        is_text = (positions >= prefix_length) & (positions < samples.lengths[:, None] - suffix_length)
        key = np.array([derive_seed("language-model", -1 if visit_seed is None else visit_seed)], np.uint64)
        counters = positions.astype(np.uint64)
        token_hashes = hash_counter(hash_counter(key, counters), samples.tokens.astype(np.uint64))
        hashes = hash_counter(token_hashes.sum(1, keepdims=True, where=is_text), counters)
        ranks = np.where(is_text, hashes >> 1, ~np.uint64(0)).argsort(1).argsort(1)
        # Rounded up, so that every text has a target.
        is_read = ranks < -(-is_text.sum(1, keepdims=True) * MASKED_PERCENT // 100)
        tokens = np.where(is_read, get_mask_token(self.spec), samples.tokens)
        rows, targets = is_read.nonzero()[0], samples.tokens[is_read]
        return Readout(replace(samples, tokens=tokens), is_read, rows, targets, 1 / TARGETS_PER_LABEL)

    def create_queries(self, text: str) -> list[tuple[list[int], list[int]]]:
        tokenizer, mask_token = load_tokenizer(self.spec), get_mask_token(self.spec)
        queries = [
            (tokens, [position for position, token in enumerate(tokens) if token == mask_token])
            for tokens in tokenizer.split_text(text)
            if mask_token in tokens
        ]
        if not queries:
            name = tokenizer.decode_token(mask_token)
            cause = (
                f"text lacks the mask token {name!r}"
                if name
                else "no text spells this tokenizer's mask token"
            )
            raise InvalidInputError(f"task={self.task.name!r} predicts the tokens at masks, but {cause}")
        return queries


class CausalLanguageModel(LanguageModel):
    # Each token has a row of vocabulary_size logits. Above 32 MB, glibc maps new pages for every tensor.
    max_chunk_token_count = 112

    def create_readout(self, samples: Batch, visit_seed: int | None) -> Readout:
        is_read = np.arange(samples.tokens.shape[1]) < samples.lengths[:, None] - 1
        rows, targets = is_read.nonzero()[0], np.roll(samples.tokens, -1, axis=1)[is_read]
        # A text then has the weight that it has with masks.
        return Readout(samples, is_read, rows, targets, MASKED_PERCENT / 100 / TARGETS_PER_LABEL)

    def create_queries(self, text: str) -> list[tuple[list[int], list[int]]]:
        """A long text keeps its end."""
        tokenizer = load_tokenizer(self.spec)
        prefix_length, suffix_length = tokenizer.special_token_counts
        max_length = self.spec.sequence_length - prefix_length - suffix_length
        tokens = [token for token, _, _ in tokenizer.locate_tokens(text)[-max_length:]]
        return [(tokenizer.add_special_tokens(tokens), [max(0, prefix_length + len(tokens) - 1)])]
