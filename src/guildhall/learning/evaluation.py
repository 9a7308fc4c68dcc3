"""The mean loss of the whole model on a validation set or probe, in evaluation mode."""

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from guildhall.accounting.weights import Vector
from guildhall.data.batch import Batch, validate_batch
from guildhall.models.flat import FlatModel

# Bounds memory, and keeps a small model's intermediate tensors in the CPU cache.
TOKENS_PER_CHUNK = 4096
FloatVector = NDArray[np.floating]


class LossEvaluator:
    """The loss is always computed from the logits in float64; the method selects the model's precision."""

    def __init__(self, model: FlatModel, batch: Batch) -> None:
        validate_batch(model.spec, batch)
        self.model = model
        self.batch = batch
        chunk_size = max(1, TOKENS_PER_CHUNK // model.spec.sequence_length)
        self._chunks = [batch[start : start + chunk_size] for start in range(0, len(batch), chunk_size)]

    def compute_loss(self, weights: Vector) -> float:
        return self._compute_loss(torch.tensor(weights, dtype=torch.float32))

    def compute_loss_float64(self, weights: FloatVector) -> float:
        return self._compute_loss(torch.tensor(weights, dtype=torch.float64))

    def compute_gradient(self, weights: Vector) -> tuple[float, Vector]:
        """Return the loss and its gradient."""
        loss, gradient = self._compute_gradient(torch.tensor(weights, dtype=torch.float32))
        return loss, gradient.numpy()

    def compute_gradient_float64(self, weights: FloatVector) -> tuple[float, NDArray[np.float64]]:
        loss, gradient = self._compute_gradient(torch.tensor(weights, dtype=torch.float64))
        return loss, gradient.numpy()

    def _compute_loss(self, weights: Tensor) -> float:
        with torch.no_grad():
            return sum(self._sum_losses(weights, chunk).item() for chunk in self._chunks) / len(self.batch)

    def _compute_gradient(self, weights: Tensor) -> tuple[float, Tensor]:
        total_loss, gradient = 0.0, torch.zeros_like(weights)
        weights.requires_grad_()
        for chunk in self._chunks:
            loss = self._sum_losses(weights, chunk)
            total_loss += loss.item()
            gradient += torch.autograd.grad(loss, weights)[0]
        return total_loss / len(self.batch), gradient / len(self.batch)

    def _sum_losses(self, weights: Tensor, chunk: Batch) -> Tensor:
        return self.model.sum_losses(self._compute_logits(weights, chunk), chunk.tasks, chunk.labels)

    def _compute_logits(self, weights: Tensor, chunk: Batch) -> Tensor:
        return self.model.run_trunk(weights, self.model.run_encoder(weights, chunk), chunk.tasks)
