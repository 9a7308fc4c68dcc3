"""The loss of the whole model on a validation set or probe, in evaluation mode."""

import functools

import numpy as np
import torch
from numpy.linalg import norm
from numpy.typing import NDArray
from torch import Tensor
from torch.nn import functional

from guildhall.backends.compilation.forward import bind_forward_program
from guildhall.backends.compilation.gradients import get_gradient_program
from guildhall.backends.compilation.program import BoundProgram
from guildhall.data.batch import Batch, count_labels, validate_batch
from guildhall.errors import InvalidInputError
from guildhall.formats.weights import Vector
from guildhall.learning.periodic_check import PeriodicCheck
from guildhall.models.flat import FlatModel

# Bounds memory, and keeps a small model's intermediate tensors in the CPU cache.
TOKENS_PER_CHUNK = 4096
# A check of the loss costs about seven compiled passes, or 0.3% at this interval.
PASSES_PER_LOSS_CHECK = 2048
PASSES_PER_GRADIENT_CHECK = 512
# A step waits for its gradients, so their check uses only this many samples.
GRADIENT_CHECK_SAMPLE_COUNT = 64
# The root mean square over samples. Rounding gives about 3e-7.
MAX_SAMPLE_LOSS_DIFFERENCE = 1e-6
# Beyond that difference, this bounds the compiled error against float64, relative to the eager error.
MAX_ERROR_RATIO = 8
# Relative to the norm. Rounding can change the sign of a ReLU's input, and thereby a whole term.
MAX_GRADIENT_DIFFERENCE = 1e-2
FloatVector = NDArray[np.floating]


class LossEvaluator:
    """The loss is the mean over the samples of batch, or their sum weighted by sample_weights.

    It is always computed from the logits in float64; the method selects the model's precision.
    The first loss and the first gradient of a model compile it, unless the process has done so before.

    Compiled results are compared with eager ones on batch, at first use and then periodically. An evaluator
    whose samples are among those of parent relies on the comparison of parent instead.
    """

    def __init__(
        self,
        model: FlatModel,
        batch: Batch,
        sample_weights: FloatVector | None = None,
        parent: "LossEvaluator | None" = None,
    ) -> None:
        validate_batch(model.spec, batch)
        if sample_weights is None:
            sample_weights = np.full(len(batch), 1 / len(batch))
        if sample_weights.shape != (len(batch),):
            raise InvalidInputError(f"sample_weights has shape={sample_weights.shape}; expected {len(batch)}")
        self.model = model
        self.batch = batch
        self._parent = parent
        self._loss_check = PeriodicCheck("loss", PASSES_PER_LOSS_CHECK * len(batch))
        self._sample_weights = sample_weights.astype(np.float64)
        label_counts = count_labels(model.spec)
        label_offsets = (np.cumsum(label_counts) - label_counts)[batch.tasks]
        self._targets = label_offsets + batch.labels
        # Both have the shape [max_label_count, sample_count].
        label_indexes = np.arange(label_counts.max())[:, None]
        self._is_task_label = label_indexes < label_counts[batch.tasks]
        self._task_columns = label_offsets + label_indexes * self._is_task_label
        chunk_size = max(1, TOKENS_PER_CHUNK // model.spec.sequence_length)
        self._chunks = [slice(start, start + chunk_size) for start in range(0, len(batch), chunk_size)]

    def compute_loss(self, weights: Vector) -> float:
        return float(self._sample_weights @ self.compute_sample_losses(weights))

    def compute_sample_losses(self, weights: Vector) -> NDArray[np.float64]:
        """Return the unweighted cross-entropy of each sample."""
        if self._program is None or not self._approve_losses(weights):
            return self._compute_losses(torch.tensor(weights, dtype=torch.float32))
        return self._compute_cross_entropies(self._program.run(weights)[0])

    def compute_loss_float64(self, weights: FloatVector) -> float:
        return float(self._sample_weights @ self._compute_losses(torch.tensor(weights, dtype=torch.float64)))

    def compute_gradient(self, weights: Vector) -> tuple[float, Vector]:
        """Return the loss and its gradient."""
        if self._gradient_program is None or not self._approve_gradient(weights):
            return self.compute_gradient_eagerly(weights)
        logits, gradient = self._gradient_program.run(weights)
        return float(self._sample_weights @ self._compute_cross_entropies(logits)), gradient

    def compute_gradient_eagerly(self, weights: Vector) -> tuple[float, Vector]:
        """Like compute_gradient, for a caller that would not recover the time of a compilation."""
        loss, gradient = self._compute_gradient(torch.tensor(weights, dtype=torch.float32))
        return loss, gradient.numpy()

    def compute_gradient_float64(self, weights: FloatVector) -> tuple[float, NDArray[np.float64]]:
        loss, gradient = self._compute_gradient(torch.tensor(weights, dtype=torch.float64))
        return loss, gradient.numpy()

    @functools.cached_property
    def _program(self) -> BoundProgram | None:
        return bind_forward_program(self.model, self.batch)

    @functools.cached_property
    def _gradient_program(self) -> BoundProgram | None:
        program, batch = get_gradient_program(self.model), self.batch
        if program is None:
            return None
        label_masks = self.model.mask_labels(batch.tasks, batch.labels)
        return program.bind(batch.tokens, batch.create_mask(), *label_masks, self._sample_weights)

    def _approve_losses(self, weights: Vector) -> bool:
        evaluator = self._parent or self
        program = evaluator._program or evaluator._gradient_program
        verify_program = functools.partial(evaluator._verify_losses, program, weights)
        return evaluator._loss_check.approve_run(len(self.batch), verify_program)

    def _approve_gradient(self, weights: Vector) -> bool:
        def verify_program() -> bool:
            samples = self.batch[:GRADIENT_CHECK_SAMPLE_COUNT]
            return LossEvaluator(self.model, samples)._verify_gradient(weights)

        check = _get_gradient_check(self.model)
        return self._approve_losses(weights) and check.approve_run(1, verify_program)

    def _verify_losses(self, program: BoundProgram | None, weights: Vector) -> bool:
        if program is None:
            return False
        losses = self._compute_cross_entropies(program.run(weights)[0])
        eager_losses = self._compute_losses(torch.tensor(weights, dtype=torch.float32))
        if norm(losses - eager_losses) <= MAX_SAMPLE_LOSS_DIFFERENCE * len(losses) ** 0.5:
            return True
        expected = self._compute_losses(torch.tensor(weights, dtype=torch.float64))
        return bool(norm(losses - expected) <= MAX_ERROR_RATIO * norm(eager_losses - expected))

    def _verify_gradient(self, weights: Vector) -> bool:
        program, expected = self._gradient_program, self.compute_gradient_eagerly(weights)[1]
        if program is None or not self._verify_losses(program, weights):
            return False
        return bool(norm(program.run(weights)[1] - expected) <= MAX_GRADIENT_DIFFERENCE * norm(expected))

    def _compute_cross_entropies(self, all_logits: FloatVector) -> NDArray[np.float64]:
        rows = np.arange(len(self.batch))
        logits = all_logits[rows, self._task_columns].astype(np.float64)
        with np.errstate(invalid="ignore"):
            logits -= logits.max(0)
        totals = (np.exp(logits) * self._is_task_label).sum(0)
        losses: NDArray[np.float64] = np.log(totals) - logits[self.batch.labels, rows]
        return losses

    def _compute_losses(self, weights: Tensor) -> NDArray[np.float64]:
        with torch.no_grad():
            return torch.cat([self._compute_chunk_losses(weights, chunk) for chunk in self._chunks]).numpy()

    def _compute_gradient(self, weights: Tensor) -> tuple[float, Tensor]:
        total_loss, gradient = 0.0, torch.zeros_like(weights)
        weights.requires_grad_()
        for chunk in self._chunks:
            loss = self._compute_chunk_losses(weights, chunk) @ torch.from_numpy(self._sample_weights[chunk])
            total_loss += loss.item()
            gradient += torch.autograd.grad(loss, weights)[0]
        return total_loss, gradient

    def _compute_chunk_losses(self, weights: Tensor, chunk: slice) -> Tensor:
        samples = self.batch[chunk]
        logits = self.model.run_trunk(weights, self.model.run_encoder(weights, samples), samples.tasks)
        return functional.cross_entropy(logits, torch.from_numpy(self._targets[chunk]), reduction="none")


@functools.lru_cache(maxsize=4)
def _get_gradient_check(model: FlatModel) -> PeriodicCheck:
    """Return the check that all evaluators of model share."""
    return PeriodicCheck("loss gradient", PASSES_PER_GRADIENT_CHECK)
