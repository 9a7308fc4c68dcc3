"""The backend that runs a model in eager PyTorch."""

import functools
from collections.abc import Iterator
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from guildhall.backends.interface import Backend, BackwardPass, BoundBatch, CutTensor, FloatArray
from guildhall.backends.passes import (
    backpropagate_gradient,
    compute_logits,
    differentiate_model,
    differentiate_trunk,
    run_eagerly,
)
from guildhall.data.batch import Batch, IntArray
from guildhall.data.synthetic import create_validation_set
from guildhall.formats.weights import Vector
from guildhall.models.flat import FlatModel
from guildhall.models.smoothness import get_smoothness

# Bounds memory, and keeps a small model's intermediate tensors in the CPU cache.
TOKENS_PER_CHUNK = 4096


class EagerBackend:
    def __init__(self, model: FlatModel) -> None:
        self._model = model

    @property
    def description(self) -> str:
        return f"eager torch-{torch.__version__}"

    def prepare_encoder(self) -> None:
        pass

    def prepare_trunk(self) -> None:
        pass

    def prepare_visit(self) -> None:
        pass

    def prepare_evaluation(self) -> None:
        get_smoothness(self._model)
        # The first float64 pass converts the frozen weights.
        batch = self.bind_batch(create_validation_set(self._model.spec, 0, 1), np.ones(1))
        batch.compute_logits(self._model.initial_weights.astype(np.float64))

    def run_encoder(self, weights: Vector, batch: Batch, dropout_seed: int) -> tuple[CutTensor, BackwardPass]:
        parameters = torch.tensor(weights, requires_grad=True)
        activations = self._model.run_encoder(parameters, batch, dropout_seed)

        def run_backward(cut_gradient: CutTensor) -> Vector:
            return backpropagate_gradient(activations, torch.tensor(cut_gradient), [parameters])[0].numpy()

        return activations.detach().numpy().copy(), run_backward

    def run_trunk(
        self,
        weights: Vector,
        activations: CutTensor,
        tasks: IntArray,
        labels: IntArray,
        dropout_seed: int,
        out: Vector | None,
    ) -> tuple[CutTensor, Vector]:
        function = functools.partial(differentiate_trunk, self._model, dropout_seed)
        samples = activations, *self._model.mask_labels(tasks, labels)
        cut_gradient, gradient = run_eagerly(function, weights, samples)
        if out is None:
            return cut_gradient, gradient
        out[:] = gradient
        return cut_gradient, out

    def run_visit(self, weights: Vector, batch: Batch, dropout_seed: int, out: Vector | None) -> Vector:
        return run_split_visit(self, self._model, weights, batch, dropout_seed, out)

    def bind_batch(self, batch: Batch, sample_weights: FloatArray) -> BoundBatch:
        return EagerBatch(self._model, batch, sample_weights)


def run_split_visit(
    backend: Backend, model: FlatModel, weights: Vector, batch: Batch, dropout_seed: int, out: Vector | None
) -> Vector:
    """Implement backend.run_visit with its separate passes."""
    encoder_size = model.encoder_parameter_count
    activations, run_backward = backend.run_encoder(weights[:encoder_size], batch, dropout_seed)
    cut_gradient, gradient = backend.run_trunk(
        weights, activations, batch.tasks, batch.labels, dropout_seed, out
    )
    gradient[:encoder_size] += run_backward(cut_gradient)
    return gradient


class EagerBatch:
    def __init__(self, model: FlatModel, batch: Batch, sample_weights: FloatArray) -> None:
        self._model = model
        self._batch = batch
        self._sample_weights = sample_weights

    def compute_logits(self, weights: FloatArray) -> FloatArray:
        function = functools.partial(compute_logits, self._model)
        return np.concatenate([run_eagerly(function, weights, x)[0] for _, x in self._iterate_chunks()])

    def compute_gradient(self, weights: FloatArray) -> tuple[FloatArray, FloatArray]:
        function = functools.partial(differentiate_model, self._model)
        logits = []
        gradient = np.zeros_like(weights)
        for rows, inputs in self._iterate_chunks():
            label_masks = self._model.mask_labels(self._batch.tasks[rows], self._batch.labels[rows])
            samples = [*inputs, *label_masks, self._sample_weights[rows].astype(weights.dtype)]
            chunk_logits, chunk_gradient = run_eagerly(function, weights, samples)
            logits.append(chunk_logits)
            gradient += chunk_gradient
        return np.concatenate(logits), gradient

    def _iterate_chunks(self) -> Iterator[tuple[slice, list[NDArray[Any] | None]]]:
        """Yield the rows of each chunk, and its tokens and mask."""
        chunk_size = max(1, TOKENS_PER_CHUNK // self._model.spec.sequence_length)
        for start in range(0, len(self._batch), chunk_size):
            rows = slice(start, start + chunk_size)
            mask = self._batch[rows].create_mask()
            yield rows, [self._batch.tokens[rows].astype(np.int64), None if mask.all() else mask]
