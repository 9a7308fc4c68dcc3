"""Plain float64 forward and backward passes through the whole model in one process."""

import copy
import functools
from collections.abc import Callable

import msgspec
import numpy as np
import torch

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.batch import Batch
from guildhall.data.masking import move_masks
from guildhall.errors import InvalidInputError
from guildhall.models.factory import build_model
from guildhall.models.precision import Float64Mode
from guildhall.models.split import SplitModel
from guildhall.testing.checks.near_ties import NearTieMode
from guildhall.testing.checks.reference_heads import ReferenceHeads
from guildhall.testing.checks.reference_training import (
    Vector64,
)

# Keeps activations within the processor's cache.
EVALUATION_CHUNK_SIZE = 32


class ReferenceModel:
    """Vectors concatenate the trainable parameters in name order."""

    def __init__(self, spec: ModelSpec, module: SplitModel | None = None) -> None:
        """module replaces the one that spec's factory builds."""
        self._spec = spec
        self._module = copy.deepcopy(build_model(spec).module if module is None else module).double()
        for layer in self._module.modules():
            # The default is the epsilon of the input's dtype, and the model is defined in float32.
            if isinstance(layer, torch.nn.RMSNorm) and layer.eps is None:
                layer.eps = torch.finfo(torch.float32).eps
        named_parameters = dict(self._module.named_parameters())
        self._parameters = [
            named_parameters[name]
            for name in sorted(named_parameters)
            if named_parameters[name].requires_grad
        ]
        self._encoder_size = sum(
            each.numel() for each in self._module.encoder.parameters() if each.requires_grad
        )
        self._label_counts = [len(task.labels) or spec.vocabulary_size for task in spec.tasks]
        self._first_columns = torch.tensor([0, *self._label_counts]).cumsum(dim=0)
        self._heads = ReferenceHeads(spec, self._module)

    def compute_losses(self, weights: Vector64, batch: Batch) -> Vector64:
        """Return each sample's loss in evaluation mode."""
        self._load_weights(weights)
        with torch.no_grad():
            return torch.cat([self._run_forward(batch[rows], None) for rows in list_chunks(batch)]).numpy()

    def compute_probabilities(self, weights: Vector64, batch: Batch) -> list[Vector64]:
        """Return, for each sample, the probabilities of its task's labels in evaluation mode."""
        self._load_weights(weights)
        with torch.no_grad():
            by_task = torch.split(
                self._compute_log_probabilities(batch, None).exp(), self._label_counts, dim=1
            )
        return [by_task[task][row].numpy() for row, task in enumerate(batch.tasks)]

    def compute_gradient(self, weights: Vector64, batch: Batch, sample_weights: Vector64 | float) -> Vector64:
        """Return the gradient of the sum of compute_losses times sample_weights."""
        self._load_weights(weights)
        factors, gradient = torch.tensor(np.full(len(batch), sample_weights)), np.zeros_like(weights)
        for rows in list_chunks(batch):
            gradient += self._run_backward(self._run_forward(batch[rows], None) @ factors[rows])
        return gradient

    def compute_features(self, weights: Vector64, batch: Batch) -> Vector64:
        """Return the encoder's output in evaluation mode, as one row per sample."""
        self._load_weights(weights)
        with torch.no_grad():
            return torch.cat([self._run_features(batch[rows]) for rows in list_chunks(batch)]).numpy()

    def differentiate_features(self, weights: Vector64, batch: Batch, factors: Vector64) -> Vector64:
        """Return the gradient of the sum of compute_features times factors."""
        self._load_weights(weights)
        gradient = np.zeros_like(weights)
        for rows in list_chunks(batch):
            gradient += self._run_backward(
                (self._run_features(batch[rows]) * torch.tensor(factors[rows])).sum()
            )
        return gradient

    def draw_head_direction(
        self, weights: Vector64, batch: Batch, variances: Vector64, seed: int
    ) -> Vector64 | None:
        """Return a curvature direction with each sample's part of variances, or None without task heads."""
        if not self._spec.has_task_heads:
            return None
        self._load_weights(weights)
        terms = [
            predictions.project_curvature(np.random.default_rng([seed, row]))
            for row, predictions in enumerate(self._heads.predict_samples(batch))
        ]
        return self._run_backward(torch.stack(terms) @ torch.tensor(variances).sqrt())

    def compute_visit_gradient(self, weights: Vector64, batch: Batch, dropout_seed: int) -> Vector64:
        """Return the gradient of the summed loss in training mode."""
        return self.sum_gradients(weights, move_masks(self._spec, batch, dropout_seed), dropout_seed)

    def sum_gradients(self, weights: Vector64, batch: Batch, dropout_seed: int | None = None) -> Vector64:
        """Return the gradient of the summed loss, in evaluation mode if dropout_seed is None."""
        self._load_weights(weights)
        return self._run_backward(self._run_forward(batch, dropout_seed).sum())

    def compute_gradient_parts(
        self, weights: Vector64, node_weights: Vector64, batch: Batch, dropout_seed: int, is_local: bool
    ) -> Vector64:
        """Return the node's and the worker's part of a visit's gradient, as two rows.

        The node has node_weights, and the worker runs the trunk on its activations at weights.
        """
        if is_local:
            node_part = self.compute_visit_gradient(node_weights, batch, dropout_seed)
            if self._spec.has_task_heads or self._spec.masked_task_index in batch.tasks:
                return np.stack([node_part, np.zeros_like(weights)])
        self._load_weights(node_weights)
        with torch.no_grad():
            cut = self._run_encoder(batch, dropout_seed).clone().requires_grad_()
        self._load_weights(weights)
        loss = self._run_forward(batch, dropout_seed, cut.clone()).sum()
        (cut_gradient,) = torch.autograd.grad(loss, cut, retain_graph=True)
        worker_part = self._run_backward(loss)
        if is_local:
            node_part[self._encoder_size :] = worker_part[: self._encoder_size] = 0
        else:
            self._load_weights(node_weights)
            node_part = self._run_backward((self._run_encoder(batch, dropout_seed) * cut_gradient).sum())
        return np.stack([node_part, worker_part])

    def _run_backward(self, loss: torch.Tensor) -> Vector64:
        if not loss.requires_grad:
            return np.zeros(sum(parameter.numel() for parameter in self._parameters))
        gradients = torch.autograd.grad(loss, self._parameters, materialize_grads=True)
        return torch.cat([gradient.flatten() for gradient in gradients]).numpy()

    def _load_weights(self, weights: Vector64) -> None:
        torch.nn.utils.vector_to_parameters(torch.tensor(weights, dtype=torch.float64), self._parameters)

    def _run_forward(
        self, batch: Batch, dropout_seed: int | None, activations: torch.Tensor | None = None
    ) -> torch.Tensor:
        if self._spec.has_task_heads:
            if dropout_seed is not None and build_model(self._spec).dropped_value_count:
                raise InvalidInputError("the checker cannot repeat the dropout of a model with task heads")
            return torch.stack([x.compute_loss() for x in self._heads.predict_samples(batch, dropout_seed)])
        tasks, labels = (torch.tensor(column, dtype=torch.int64) for column in (batch.tasks, batch.labels))
        log_probabilities = self._compute_log_probabilities(batch, dropout_seed, activations)
        losses = -log_probabilities[torch.arange(len(batch)), self._first_columns[tasks] + labels]
        if dropout_seed is None or not (smoothing := self._spec.label_smoothing):
            return losses
        task_means = torch.stack(
            [part.mean(1) for part in torch.split(log_probabilities, self._label_counts, dim=1)]
        )
        return (1 - smoothing) * losses - smoothing * task_means[tasks, torch.arange(len(batch))]

    def _compute_log_probabilities(
        self, batch: Batch, dropout_seed: int | None, activations: torch.Tensor | None = None
    ) -> torch.Tensor:
        """dropout_seed seeds the encoder and, plus 1, the trunk. None selects evaluation mode."""
        if activations is None:
            activations = self._run_encoder(batch, dropout_seed)
        torch.default_generator.manual_seed((dropout_seed or 0) + 1)
        with Float64Mode():
            task_logits = self._module.trunk(activations).split(self._label_counts, dim=1)
        return torch.cat([logits.log_softmax(dim=1) for logits in task_logits], dim=1)

    def _run_features(self, batch: Batch) -> torch.Tensor:
        outputs = self._run_encoder(batch, None)
        has_token_states = outputs.ndim > 2 and outputs.shape[1] == self._spec.sequence_length
        return (outputs.mean(1) if has_token_states else outputs).reshape(len(batch), -1)

    def _run_encoder(self, batch: Batch, dropout_seed: int | None) -> torch.Tensor:
        tokens, lengths = (
            torch.tensor(column, dtype=torch.int64) for column in (batch.tokens, batch.lengths)
        )
        mask = torch.arange(tokens.shape[1]) < lengths[:, None]
        self._module.train(dropout_seed is not None)
        torch.default_generator.manual_seed(dropout_seed or 0)
        with Float64Mode():
            activations: torch.Tensor = self._module.encoder(tokens, None if mask.all() else mask)
        return activations


def list_near_tie_outcomes(compute_gradient: Callable[[], Vector64]) -> list[Vector64]:
    """Return compute_gradient(), followed by its value for each other outcome of one near-tie."""
    with NearTieMode() as mode:
        gradient = compute_gradient()
    gradients = [gradient]
    for near_tie in mode.near_ties:
        with NearTieMode(near_tie):
            other_gradient = compute_gradient()
        # If both values round to the same float32, amax divides the gradient evenly.
        gradients += [other_gradient, (gradient + other_gradient) / 2]
    return gradients


def list_chunks(batch: Batch) -> list[slice]:
    return [
        slice(start, start + EVALUATION_CHUNK_SIZE) for start in range(0, len(batch), EVALUATION_CHUNK_SIZE)
    ]


def get_reference_model(spec: ModelSpec) -> ReferenceModel:
    return _create_cached_model(msgspec.json.encode(spec))


@functools.lru_cache(maxsize=1)
def _create_cached_model(encoded_spec: bytes) -> ReferenceModel:
    return ReferenceModel(msgspec.json.decode(encoded_spec, type=ModelSpec))
