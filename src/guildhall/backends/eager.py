"""The backend that runs a model in eager PyTorch."""

import functools
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from guildhall.backends.interface import (
    Backend,
    Backpropagation,
    BackwardPass,
    BoundBatch,
    CutTensor,
    FloatArray,
    GradientWriter,
)
from guildhall.backends.passes import (
    TensorFunction,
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
        _warm_up_model(self._model, np.float32)

    def prepare_trunk(self) -> None:
        pass

    def prepare_visit(self) -> None:
        self.prepare_encoder()

    def prepare_encoder_visit(self) -> None:
        self.prepare_visit()

    def prepare_evaluation(self) -> None:
        get_smoothness(self._model)
        for dtype in np.float32, np.float64:
            _warm_up_model(self._model, dtype)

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

    def start_trunk(
        self, weights: Vector, activations: CutTensor, tasks: IntArray, labels: IntArray, dropout_seed: int
    ) -> tuple[CutTensor, GradientWriter]:
        return defer_copy(*self.run_trunk(weights, activations, tasks, labels, dropout_seed, None))

    def run_visit(
        self, weights: Vector, batch: Batch, dropout_seed: int, out: Vector | None
    ) -> tuple[CutTensor, Vector]:
        return run_split_visit(self, self._model, weights, batch, dropout_seed, out)

    def run_encoder_visit(self, weights: Vector, batch: Batch, dropout_seed: int) -> tuple[CutTensor, Vector]:
        activations, gradient = self.run_visit(weights, batch, dropout_seed, None)
        return activations, gradient[: self._model.encoder_parameter_count]

    def evaluate_encoder(
        self, weights: FloatArray, batch: Batch, saves: bool
    ) -> tuple[FloatArray, Backpropagation]:
        prefix = torch.tensor(weights[: self._model.encoder_parameter_count], requires_grad=saves)
        activations = self._model.run_encoder(prefix, batch)

        def backpropagate(cut_gradient: FloatArray, gradient: FloatArray) -> None:
            (prefix_gradient,) = backpropagate_gradient(activations, torch.tensor(cut_gradient), [prefix])
            gradient[: len(prefix)] += prefix_gradient.numpy()

        return activations.detach().numpy(), backpropagate

    def bind_batch(self, batch: Batch, sample_weights: FloatArray) -> BoundBatch:
        return EagerBatch(self._model, batch, sample_weights)


@functools.lru_cache(maxsize=8)
def _warm_up_model(model: FlatModel, dtype: type) -> None:
    """The first pass in float64 converts the frozen weights."""
    batch = EagerBatch(model, create_validation_set(model.spec, 0, 1), np.ones(1))
    batch.compute_gradient(model.initial_weights.astype(dtype))


def defer_copy(cut_gradient: CutTensor, gradient: Vector) -> tuple[CutTensor, GradientWriter]:
    """Convert the result of run_trunk to that of start_trunk."""
    return cut_gradient, lambda out: np.copyto(out, gradient)


def run_split_visit(
    backend: Backend, model: FlatModel, weights: Vector, batch: Batch, dropout_seed: int, out: Vector | None
) -> tuple[CutTensor, Vector]:
    """Implement backend.run_visit with its separate passes."""
    encoder_size = model.encoder_parameter_count
    activations, run_backward = backend.run_encoder(weights[:encoder_size], batch, dropout_seed)
    cut_gradient, gradient = backend.run_trunk(
        weights, activations, batch.tasks, batch.labels, dropout_seed, out
    )
    gradient[:encoder_size] += run_backward(cut_gradient)
    return activations, gradient


class EagerBatch:
    def __init__(self, model: FlatModel, batch: Batch, sample_weights: FloatArray) -> None:
        self._model = model
        self._batch = batch
        self._sample_weights = sample_weights

    def compute_logits(self, weights: FloatArray) -> FloatArray:
        return np.concatenate([self._run_chunk(compute_logits, weights, rows)[0] for rows in self._chunks])

    def compute_updated_logits(self, weights: Vector, update: Vector) -> FloatArray:
        return self.compute_logits(np.add(weights, update, dtype=np.float64))

    def compute_gradient(self, weights: FloatArray) -> tuple[FloatArray, FloatArray]:
        logits = []
        gradient = np.zeros_like(weights)
        for rows in self._chunks:
            label_masks = self._model.mask_labels(self._batch.tasks[rows], self._batch.labels[rows])
            targets = *label_masks, self._sample_weights[rows].astype(weights.dtype)
            chunk_logits, chunk_gradient = self._run_chunk(differentiate_model, weights, rows, *targets)
            logits.append(chunk_logits)
            gradient += chunk_gradient
        return np.concatenate(logits), gradient

    @functools.cached_property
    def _chunks(self) -> list[slice]:
        chunk_size = max(1, TOKENS_PER_CHUNK // self._model.spec.sequence_length)
        return [slice(start, start + chunk_size) for start in range(0, len(self._batch), chunk_size)]

    def _run_chunk(
        self, function: TensorFunction, weights: FloatArray, rows: slice, *targets: NDArray[Any]
    ) -> list[FloatArray]:
        samples = self._batch[rows]
        mask = samples.create_mask()
        inputs = samples.tokens.astype(np.int64), None if mask.all() else mask, *targets
        return run_eagerly(functools.partial(function, self._model), weights, inputs)
