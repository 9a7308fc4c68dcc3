"""Unlabelled text, whose own tokens are the targets. A sample holds them without masks."""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from guildhall.data.batch import Batch
from guildhall.data.hashing import derive_seed, hash_counter
from guildhall.data.kinds.base import TARGETS_PER_LABEL, Readout, TaskKind
from guildhall.data.masking import get_mask_token
from guildhall.data.readers.base import ProseReader
from guildhall.data.tokenizer import load_tokenizer

MASKED_PERCENT = 15


class LanguageModel(TaskKind):
    reader_type = ProseReader
    head_type = "vocabulary"

    def count_outputs(self) -> int:
        return self.spec.vocabulary_size

    def create_synthetic_samples(self, samples: Batch, is_cue: NDArray[np.bool_]) -> Batch:
        return replace(samples, labels=np.zeros_like(samples.labels))


class MaskedLanguageModel(LanguageModel):
    def validate_task(self) -> None:
        super().validate_task()
        get_mask_token(self.spec)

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


class CausalLanguageModel(LanguageModel):
    def create_readout(self, samples: Batch, visit_seed: int | None) -> Readout:
        is_read = np.arange(samples.tokens.shape[1]) < samples.lengths[:, None] - 1
        rows, targets = is_read.nonzero()[0], np.roll(samples.tokens, -1, axis=1)[is_read]
        # A text then has the weight that it has with masks.
        return Readout(samples, is_read, rows, targets, MASKED_PERCENT / 100 / TARGETS_PER_LABEL)
