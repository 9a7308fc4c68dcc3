"""A model's losses and gradients for many members in one call, which halves the cost of small batches."""

import math
import warnings

import numpy as np
import torch
from torch import Tensor

from guildhall.data.batch import Batch, count_labels
from guildhall.models.flat import FlatModel

# vmap loops over attention and embedding bags, with correct results.
warnings.filterwarnings("ignore", "There is a performance drop")


def pack_samples(batch: Batch) -> Tensor:
    """Return one row per sample of an unpadded batch: its task, its label and its tokens."""
    return torch.from_numpy(np.column_stack([batch.tasks, batch.labels, batch.tokens])).long()


class VectorizedModel:
    """In each method, samples is an output of pack_samples, and factors multiplies the samples' losses."""

    def __init__(self, model: FlatModel) -> None:
        self._model = model
        self._sizes = [math.prod(shape) for shape in model.parameter_shapes.values()]
        label_counts = torch.from_numpy(count_labels(model.spec))
        self._label_offsets = label_counts.cumsum(0) - label_counts
        self._label_tasks = torch.repeat_interleave(label_counts)

    def compute_losses(self, weights: Tensor, samples: Tensor) -> Tensor:
        slices = zip(self._model.parameter_shapes.items(), torch.split(weights, self._sizes), strict=True)
        parameters = {name: values.view(shape) for (name, shape), values in slices}
        tasks, labels, tokens = samples[:, :1], samples[:, 1:2], samples[:, 2:]
        logits: Tensor = torch.func.functional_call(self._model.module, parameters, (tokens, None))
        task_logits = logits.double().masked_fill(self._label_tasks != tasks, -torch.inf)
        return -task_logits.log_softmax(1).gather(1, self._label_offsets[tasks] + labels)[:, 0]

    def compute_gradient(
        self, weights: Tensor, samples: Tensor, factors: Tensor | float
    ) -> tuple[Tensor, Tensor]:
        """Return the gradient of sum(factors * losses), and the losses."""

        def sum_losses(weights: Tensor) -> tuple[Tensor, Tensor]:
            losses = self.compute_losses(weights, samples)
            return (factors * losses).sum(), losses

        gradient, losses = torch.func.grad(sum_losses, has_aux=True)(weights)
        return gradient, losses

    def compute_member_gradients(self, weights: Tensor, samples: Tensor, quotas: Tensor) -> Tensor:
        """Return in row i the gradient summed over samples[i, : quotas[i]]."""
        is_used = torch.arange(samples.shape[1]) < quotas[:, None]
        gradients: Tensor = torch.vmap(self.compute_gradient, (None, 0, 0))(weights, samples, is_used)[0]
        return gradients

    def compute_member_losses(self, member_weights: Tensor, samples: Tensor) -> Tensor:
        """Return in row i the losses at member_weights[i]."""
        losses: Tensor = torch.vmap(self.compute_losses, (0, None))(member_weights, samples)
        return losses
