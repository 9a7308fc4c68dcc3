"""Passes of a post-norm encoder and its trunk in evaluation mode, which reuse the frozen layers' results."""

import functools
import itertools
from collections.abc import Sequence

import numpy as np

from guildhall.backends.interface import FloatArray
from guildhall.backends.passes import compute_trunk_logits, differentiate_trunk_loss, run_eagerly
from guildhall.backends.post_norm.cache import FrozenStateCache
from guildhall.backends.post_norm.encoder import Encoder
from guildhall.data.batch import Batch
from guildhall.models.flat import FlatModel

# Fewer tokens read the weights from memory too often, and the states of more leave the CPU's cache.
TOKENS_PER_CHUNK = 384


class EncoderBatch:
    """A BoundBatch for the precisions of encoders."""

    def __init__(
        self,
        model: FlatModel,
        encoders: Sequence[Encoder],
        cache: FrozenStateCache,
        batch: Batch,
        sample_weights: FloatArray,
    ) -> None:
        self._model = model
        self._encoders = {encoder.dtype: encoder for encoder in encoders}
        self._cache = cache
        self._batch = batch
        self._sample_weights = sample_weights

    def compute_logits(self, weights: FloatArray) -> FloatArray:
        encoder, activations = self._encoders[weights.dtype], []
        for rows in self._chunks:
            states = self._cache.obtain_states(encoder, self._batch[rows])
            activations.append(encoder.run_adapted_layers(weights, self._batch[rows], states, saves=False)[0])
        # The trunk takes almost no time, but in float32 it would add much of a score's error.
        function = functools.partial(compute_trunk_logits, self._model)
        inputs = np.concatenate(activations, dtype=np.float64)
        return run_eagerly(function, weights.astype(np.float64), [inputs])[0]

    def compute_gradient(self, weights: FloatArray) -> tuple[FloatArray, FloatArray]:
        encoder, logits, gradient = self._encoders[weights.dtype], [], np.zeros_like(weights)
        differentiate_loss = functools.partial(differentiate_trunk_loss, self._model)
        for rows in self._chunks:
            samples, sample_weights = self._batch[rows], self._sample_weights[rows].astype(weights.dtype)
            states = self._cache.obtain_states(encoder, samples)
            activations, backpropagate = encoder.run_adapted_layers(weights, samples, states, saves=True)
            inputs = activations, *self._model.mask_labels(samples.tasks, samples.labels), sample_weights
            chunk_logits, cut_gradient, trunk_gradient = run_eagerly(differentiate_loss, weights, inputs)
            logits.append(chunk_logits)
            gradient += trunk_gradient
            backpropagate(cut_gradient, gradient)
        return np.concatenate(logits), gradient

    @functools.cached_property
    def _chunks(self) -> list[slice]:
        """Consecutive rows with about equal numbers of tokens."""
        ends = self._batch.lengths.cumsum()
        chunk_count = max(1, round(ends[-1] / TOKENS_PER_CHUNK))
        stops = np.unique(ends.searchsorted(np.linspace(0, ends[-1], chunk_count + 1)[1:]) + 1).tolist()
        return list(itertools.starmap(slice, itertools.pairwise([0, *stops])))
