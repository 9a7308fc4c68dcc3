"""The computations of one visit: the encoder's two passes on the agent, and the trunk on the worker."""

import functools

import numpy as np
import torch
from numpy.typing import NDArray

from guildhall.backends.compilation.gradients import (
    backpropagate_gradient,
    differentiate_trunk,
    get_encoder_programs,
    get_trunk_program,
)
from guildhall.backends.compilation.verification import run_eagerly
from guildhall.data.batch import Batch, IntArray, validate_targets
from guildhall.errors import InvalidInputError
from guildhall.formats.weights import Vector
from guildhall.models.flat import FlatModel

# Activations or their gradient, with shape [sample_count, *cut_shape].
CutTensor = NDArray[np.float32]


class EncoderPass:
    """A forward pass that awaits its cut gradient. It copies encoder_weights, so passes may interleave."""

    def __init__(self, model: FlatModel, encoder_weights: Vector, batch: Batch, seed: int) -> None:
        _check_shape("encoder_weights", encoder_weights.shape, (model.encoder_parameter_count,))
        self._weights, self._programs = encoder_weights.copy(), get_encoder_programs(model)
        if self._programs:
            self._inputs, self._seed = (batch.tokens, batch.create_mask()), seed
            forward = self._programs[0].bind(*self._inputs, dropout_seed=seed)
            self.activations: CutTensor = forward.run(self._weights)[0]
        else:
            self._parameters = torch.from_numpy(self._weights).requires_grad_()
            self._output = model.run_encoder(self._parameters, batch, dropout_seed=seed)
            self.activations = self._output.detach().numpy().copy()

    def run_backward(self, cut_gradient: CutTensor) -> Vector:
        """Return the encoder gradient, summed over samples. Call this at most once."""
        _check_shape("cut_gradient", cut_gradient.shape, self.activations.shape)
        if self._programs:
            backward = self._programs[1].bind(*self._inputs, cut_gradient, dropout_seed=self._seed)
            return backward.run(self._weights)[0]
        return backpropagate_gradient(self._output, torch.tensor(cut_gradient), [self._parameters])[0].numpy()


def run_trunk(
    model: FlatModel, weights: Vector, activations: CutTensor, tasks: IntArray, labels: IntArray, seed: int
) -> tuple[CutTensor, Vector]:
    """Return the gradients of the summed loss with respect to activations and to weights.

    The encoder prefix of the second is zero except at parameters tied across the cut; the caller adds the
    encoder gradient to it. Dropout uses seed + 1, so that its masks are independent of the encoder's.
    Raises InvalidInputError for a wrong shape, task or label, and for values that are not finite.
    """
    _check_shape("activations", activations.shape, (len(tasks), *model.cut_shape))
    _check_shape("labels", labels.shape, tasks.shape)
    validate_targets(model.spec, tasks, labels)
    samples = activations, *model.mask_labels(tasks, labels)
    if program := get_trunk_program(model):
        cut_gradient, gradient = program.bind(*samples, dropout_seed=seed + 1).run(weights)
    else:
        cut_gradient, gradient = run_eagerly(
            functools.partial(differentiate_trunk, model, seed + 1), weights, samples
        )
    if not (np.isfinite(activations).all() and np.isfinite(cut_gradient).all()):
        raise InvalidInputError("activations are not finite, or overflow in the trunk")
    return np.ascontiguousarray(cut_gradient), gradient


def run_visit(model: FlatModel, weights: Vector, batch: Batch, seed: int = 0) -> Vector:
    """Run both sides of a visit in this process, and return the member's gradient."""
    encoder_size = model.encoder_parameter_count
    encoder_pass = EncoderPass(model, weights[:encoder_size], batch, seed)
    cut_gradient, gradient = run_trunk(
        model, weights, encoder_pass.activations, batch.tasks, batch.labels, seed
    )
    gradient[:encoder_size] += encoder_pass.run_backward(cut_gradient)
    return gradient


def _check_shape(name: str, shape: tuple[int, ...], expected_shape: tuple[int, ...]) -> None:
    if shape != expected_shape:
        raise InvalidInputError(f"{name} has shape={shape}; expected {expected_shape}")
