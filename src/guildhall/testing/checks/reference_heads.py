"""The losses of a model with task heads, written sample by sample without data.kinds or a backend."""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.batch import Batch
from guildhall.data.hashing import UINT64_MASK, derive_seed, hash_counter
from guildhall.data.masking import get_mask_token
from guildhall.data.tokenizer import load_tokenizer
from guildhall.models.precision import Float64Mode
from guildhall.models.split import SplitModel

MASKED_PERCENT = 15
SCORE_STEPS = 1_000_000
NEGATIVE_COUNT = 2
MAX_GROUP_SIZE = 64
# The factor on each cross-entropy of a kind. Other kinds have 1.
LOSS_WEIGHTS = {
    "token-tagging": 1 / 8,
    "pair-regression": 4.0,
    "masked-language-model": 1 / 8,
    "causal-language-model": 0.15 / 8,
}


class Predictions(NamedTuple):
    """Those of one sample. logits and targets have a row for each, and targets are probabilities."""

    logits: Tensor
    targets: Tensor
    weight: float

    def compute_loss(self) -> Tensor:
        """Return the weighted Kullback-Leibler divergence."""
        terms = torch.xlogy(self.targets, self.targets) - self.targets * self.logits.log_softmax(1)
        return self.weight * terms.sum()

    def project_curvature(self, generator: np.random.Generator) -> Tensor:
        """Return a scalar whose gradient has the loss's Gauss-Newton matrix as its covariance."""
        probabilities = self.logits.detach().softmax(1)
        signs = torch.tensor(generator.integers(2, size=self.logits.shape) * 2 - 1)
        centered_logits = self.logits - (probabilities * self.logits).sum(1, keepdim=True)
        return (signs * (self.weight * probabilities).sqrt() * centered_logits).sum()


class ReferenceHeads:
    def __init__(self, spec: ModelSpec, module: SplitModel) -> None:
        self._spec = spec
        self._module = module

    def predict_samples(self, batch: Batch, visit_seed: int | None = None) -> list[Predictions]:
        """visit_seed is None for a validation set or probe. The module runs without dropout."""
        self._module.eval()
        predictions: dict[int, Predictions] = {}
        for task_index in set(batch.tasks.tolist()):
            rows = np.flatnonzero(batch.tasks == task_index)
            is_embedding = self._spec.tasks[task_index].kind == "pair-embedding"
            predict = self._compare_texts if is_embedding else self._predict_targets
            with Float64Mode():
                predictions.update(zip(rows.tolist(), predict(batch[rows], visit_seed), strict=True))
        return [predictions[row] for row in range(len(batch))]

    def _predict_targets(self, samples: Batch, visit_seed: int | None) -> Iterator[Predictions]:
        task_index, texts = int(samples.tasks[0]), _list_texts(samples)
        kind, inputs = self._spec.tasks[task_index].kind_name, texts
        if kind == "masked-language-model":
            mask_token, masks = get_mask_token(self._spec), [self._choose_masks(x, visit_seed) for x in texts]
            inputs = [
                [mask_token if position in positions else token for position, token in enumerate(text)]
                for text, positions in zip(texts, masks, strict=True)
            ]
        for row, (text, states) in enumerate(zip(texts, self._encode_texts(inputs), strict=True)):
            vectors, classes = states.mean(0, keepdim=True), [int(samples.labels[row])]
            if kind == "token-tagging":
                positions = np.flatnonzero(samples.targets[row, : len(text)] >= 0).tolist()
                vectors, classes = states[positions], samples.targets[row, positions].tolist()
            elif kind in ("pair-classification", "pair-regression"):
                vectors = self._subtract_texts(text, states)[None]
            elif kind == "masked-language-model":
                vectors, classes = states[masks[row]], [text[position] for position in masks[row]]
            elif kind == "causal-language-model":
                vectors, classes = states[:-1], text[1:]
            logits = self._module.trunk(vectors, task_index)
            if kind in ("multi-label", "pair-regression"):
                values = torch.tensor(samples.targets[row, : logits.shape[1]], dtype=torch.float64)
                values /= SCORE_STEPS if kind == "pair-regression" else 1
                logits = torch.stack([torch.zeros_like(values), logits[0]], dim=1)
                targets = torch.stack([1 - values, values], dim=1)
            else:
                targets = _create_targets(logits, classes)
            yield Predictions(logits, targets, LOSS_WEIGHTS.get(kind, 1.0))

    def _subtract_texts(self, tokens: list[int], states: Tensor) -> Tensor:
        tokenizer = load_tokenizer(self._spec)
        prefix_length, suffix_length = tokenizer.special_token_counts
        # Two empty texts leave only the special tokens.
        separators = tokenizer.encode_pair("", "")[prefix_length : -suffix_length or None][:1]
        positions = [position for position, token in enumerate(tokens[:-1]) if token in separators]
        first_length = positions[0] + 1 if positions else math.ceil(len(tokens) / 2)
        parts = states[:first_length], states[first_length:] if len(tokens) > 1 else states
        first, second = (torch.layer_norm(part.mean(0), states.shape[1:]) for part in parts)
        return 3 * torch.hypot(first - second, first.new_tensor(0.1)) - 1.5

    def _choose_masks(self, text: list[int], visit_seed: int | None) -> list[int]:
        prefix_length, suffix_length = load_tokenizer(self._spec).special_token_counts
        positions = range(prefix_length, len(text) - suffix_length)
        key = derive_seed("language-model", -1 if visit_seed is None else visit_seed)
        text_key = sum(hash_counter(hash_counter(key, each), text[each]) for each in positions) & UINT64_MASK
        order = sorted(positions, key=lambda position: hash_counter(text_key, position))
        return sorted(order[: math.ceil(len(positions) * MASKED_PERCENT / 100)])

    def _compare_texts(self, samples: Batch, visit_seed: int | None) -> Iterator[Predictions]:
        task_index, length = int(samples.tasks[0]), self._spec.sequence_length

        def list_stored_texts(index: int) -> list[list[int]]:
            return [row[row >= 0].tolist() for row in samples.targets[:, index * length :][:, :length]]

        texts = _list_texts(samples), list_stored_texts(0)
        firsts, seconds = (self._embed_texts(each, task_index) for each in texts)
        if visit_seed is None:
            negatives = (list_stored_texts(1 + index) for index in range(NEGATIVE_COUNT))
            candidates = torch.stack([seconds, *(self._embed_texts(x, task_index) for x in negatives)], dim=1)
            for first, own_candidates in zip(firsts, candidates, strict=True):
                logits = (own_candidates @ first)[None]
                yield Predictions(logits, _create_targets(logits, [0]), 1.0)
            return
        for group in np.array_split(range(len(samples)), math.ceil(len(samples) / MAX_GROUP_SIZE)):
            for row in group:
                rows = [row, *(other for other in group if all(side[other] != side[row] for side in texts))]
                logits = torch.stack([seconds[rows] @ firsts[row], firsts[rows] @ seconds[row]])
                yield Predictions(logits, _create_targets(logits, [0, 0]), 0.5)

    def _embed_texts(self, texts: list[list[int]], task_index: int) -> Tensor:
        pooling = self._spec.options.get("embedding_pooling", "mean")
        positions = {"mean": slice(None), "cls": slice(1), "lasttoken": slice(-1, None)}[str(pooling)]
        vectors = torch.stack([states[positions].mean(0) for states in self._encode_texts(texts)])
        embeddings: Tensor = self._module.trunk(vectors, task_index)
        return embeddings

    def _encode_texts(self, texts: list[list[int]]) -> list[Tensor]:
        """Return the state of each token of each text."""
        length = max(map(len, texts))
        tokens = torch.tensor([text + [0] * (length - len(text)) for text in texts])
        mask = torch.tensor([[position < len(text) for position in range(length)] for text in texts])
        states = self._module.encoder(tokens, mask, False)
        return [text_states[: len(text)] for text_states, text in zip(states, texts, strict=True)]


def _list_texts(samples: Batch) -> list[list[int]]:
    return [tokens[:length].tolist() for tokens, length in zip(samples.tokens, samples.lengths, strict=True)]


def _create_targets(logits: Tensor, classes: list[int]) -> Tensor:
    return (torch.arange(logits.shape[1]) == torch.tensor(classes, dtype=torch.int64)[:, None]).double()
