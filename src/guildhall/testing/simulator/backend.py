"""Runs the simulated model in NumPy, which takes microseconds per pass.

Every pass uses float64, so no result depends on the process-wide checks that choose a precision.
"""

import functools

import numpy as np
import torch
from torch import Tensor, nn

from guildhall.backends.eager import EagerBackend, EagerBatch
from guildhall.backends.interface import BackwardPass, BoundBatch, CutTensor, FloatArray
from guildhall.data.batch import Batch, IntArray
from guildhall.formats.weights import Vector
from guildhall.models.flat import FlatModel
from guildhall.models.split import SplitModel
from guildhall.testing.simulator.model import FEATURE_COUNT, MODEL_DIGEST, SPEC, TASKS, Floats, get_features

_IS_SECOND_LABEL = np.array([0.0, 1.0] * len(TASKS))


class _Layer(nn.Module):
    """Gives FlatModel the shapes of the encoder or the trunk. SimulatedBackend computes the values."""

    def __init__(self, output_width: int) -> None:
        super().__init__()
        self.weight = nn.Parameter(torch.ones(FEATURE_COUNT))
        self._output_width = output_width

    def forward(self, inputs: Tensor, mask: Tensor | None = None) -> Tensor:
        outputs = inputs.to(self.weight.dtype) * self.weight
        return outputs.repeat(1, self._output_width // FEATURE_COUNT)


@functools.cache
def get_flat_model() -> FlatModel:
    model = FlatModel(SplitModel(_Layer(FEATURE_COUNT), _Layer(len(_IS_SECOND_LABEL))), SPEC)
    model.digest = MODEL_DIGEST
    model.reference_output = model.precise_output = ()
    return model


class SimulatedBackend(EagerBackend):
    def run_encoder(self, weights: Vector, batch: Batch, dropout_seed: int) -> tuple[CutTensor, BackwardPass]:
        features = get_features(batch)

        def run_backward(cut_gradient: CutTensor) -> Vector:
            return np.asarray((cut_gradient * features).sum(axis=0), np.float32)

        return np.asarray(features * weights, np.float32), run_backward

    def run_trunk(
        self,
        weights: Vector,
        activations: CutTensor,
        tasks: IntArray,
        labels: IntArray,
        dropout_seed: int,
        out: Vector | None,
    ) -> tuple[CutTensor, Vector]:
        trunk = weights[FEATURE_COUNT:].astype(np.float64)
        errors = _differentiate_losses(activations @ trunk, labels)
        gradient = np.empty_like(weights) if out is None else out
        gradient[:FEATURE_COUNT] = 0
        gradient[FEATURE_COUNT:] = errors @ activations
        return np.outer(errors, trunk).astype(np.float32), gradient

    def bind_batch(self, batch: Batch, sample_weights: FloatArray) -> BoundBatch:
        return _SimulatedBatch(self._model, batch, sample_weights)


class _SimulatedBatch(EagerBatch):
    def compute_logits(self, weights: FloatArray) -> FloatArray:
        return self.compute_gradient(weights)[0]

    def compute_gradient(self, weights: FloatArray) -> tuple[FloatArray, FloatArray]:
        encoder, trunk = weights.astype(np.float64).reshape(2, -1)
        features = get_features(self._batch)
        logits = features @ (encoder * trunk)
        product_gradient = (
            self._sample_weights * _differentiate_losses(logits, self._batch.labels)
        ) @ features
        gradient = np.concatenate([product_gradient * trunk, product_gradient * encoder])
        return np.outer(logits, _IS_SECOND_LABEL), gradient


def _differentiate_losses(logits: FloatArray, labels: IntArray) -> Floats:
    return np.asarray((1 + np.tanh(logits / 2)) / 2 - labels)
