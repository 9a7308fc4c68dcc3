"""The compiled gradient passes of a model. Each getter returns None if its pass must run eagerly.

The encoder always receives a mask, which costs less than a second compilation for unpadded batches.
"""

import functools
import logging
from collections.abc import Sequence

import torch
from torch import Tensor

from guildhall.backends.compilation.capture import Outputs
from guildhall.backends.compilation.program import Program
from guildhall.backends.compilation.verification import (
    CHECK_SAMPLE_COUNT,
    MAX_RELATIVE_ERROR,
    compile_verified_program,
    create_check_batch,
    perturb_weights,
)
from guildhall.models.flat import FlatModel
from guildhall.models.tensors import count_dense_parameters

# Selects training mode. The check of a program draws its dropout masks with the same seed.
_DROPOUT_SEED = 0
# In a larger encoder, repeating the forward pass costs as much as compilation saves.
MAX_ENCODER_PARAMETERS = 4_000_000

logger = logging.getLogger(__name__)


@functools.lru_cache(maxsize=4)
def get_encoder_programs(model: FlatModel) -> tuple[Program, Program] | None:
    """Return (tokens, mask) -> activations, and (tokens, mask, cut_gradient) -> encoder gradient.

    The second repeats the forward pass, so that no intermediate result has to leave the CPU cache.
    """

    def run_encoder_forward(weights: Tensor, tokens: Tensor, mask: Tensor) -> Outputs:
        return [model.encoder.run_forward(model.split_weights(weights), (tokens, mask), _DROPOUT_SEED)]

    def run_encoder_backward(weights: Tensor, tokens: Tensor, mask: Tensor, cut_gradient: Tensor) -> Outputs:
        parameters = model.split_weights(weights.requires_grad_())
        activations = model.encoder.run_forward(parameters, (tokens, mask), _DROPOUT_SEED)
        return [backpropagate_gradient(activations, cut_gradient, parameters)]

    is_large = count_dense_parameters(model.module.encoder) > MAX_ENCODER_PARAMETERS
    if is_large or not model.encoder_parameter_count or not _ignores_full_mask(model):
        return None
    weights, inputs = perturb_weights(model)[: model.encoder_parameter_count], _create_check_inputs(model)
    backward = compile_verified_program(
        "encoder gradient", run_encoder_backward, weights, [*inputs, _create_check_cut(model)], lane_count=1
    )
    forward = backward and compile_verified_program(
        "encoder", run_encoder_forward, weights, inputs, lane_count=1
    )
    return (forward, backward) if forward and backward else None


@functools.lru_cache(maxsize=4)
def get_trunk_program(model: FlatModel) -> Program | None:
    """Return (activations, *model.mask_labels(...)) -> (cut gradient, gradient) of the summed loss."""
    samples = [_create_check_cut(model), *_create_check_labels(model)]
    function = functools.partial(differentiate_trunk, model, _DROPOUT_SEED)
    return compile_verified_program("trunk gradient", function, perturb_weights(model), samples, lane_count=1)


@functools.lru_cache(maxsize=4)
def get_gradient_program(model: FlatModel) -> Program | None:
    """Return (tokens, mask, *model.mask_labels(...), sample_weights) -> (logits, gradient of the loss)."""

    def compute_gradient(
        weights: Tensor,
        tokens: Tensor,
        mask: Tensor,
        is_label: Tensor,
        is_other_task: Tensor,
        sample_weights: Tensor,
    ) -> Outputs:
        parameters = model.split_weights(weights.requires_grad_())
        logits = model.compute_logits(parameters, tokens, mask)
        logit_gradient = _differentiate_loss(logits, is_label, is_other_task) * sample_weights[:, None]
        return [logits, backpropagate_gradient(logits, logit_gradient, parameters)]

    if not _ignores_full_mask(model):
        return None
    sample_weights = torch.linspace(1, 2, CHECK_SAMPLE_COUNT)
    samples = [*_create_check_inputs(model), *_create_check_labels(model), sample_weights]
    return compile_verified_program("loss gradient", compute_gradient, perturb_weights(model), samples)


def differentiate_trunk(
    model: FlatModel, dropout_seed: int, weights: Tensor, activations: Tensor, *label_masks: Tensor
) -> Outputs:
    parameters, cut = model.split_weights(weights.requires_grad_()), activations.requires_grad_()
    # Autograd forbids in-place operations on a leaf tensor, and a trunk may start with one.
    logits = model.trunk.run_forward(parameters, (cut.clone(),), dropout_seed)
    logit_gradient = _differentiate_loss(logits, *label_masks)
    cut_gradient, *gradients = backpropagate_gradient(logits, logit_gradient, [cut, *parameters])
    return [cut_gradient, gradients]


def backpropagate_gradient(output: Tensor, gradient: Tensor, inputs: Sequence[Tensor]) -> Sequence[Tensor]:
    """Return the gradient at each of inputs, given the gradient at output."""
    if not output.requires_grad:
        return [torch.zeros_like(tensor) for tensor in inputs]
    # Passing gradient as grad_outputs gives the same bits, but makes PyTorch import SymPy.
    return torch.autograd.grad((output * gradient).sum(), inputs, materialize_grads=True)


def _differentiate_loss(logits: Tensor, is_label: Tensor, is_other_task: Tensor) -> Tensor:
    """Return the gradient of the cross-entropy, without the cancellation of probability - 1 in float32."""
    errors = logits.detach().masked_fill(is_other_task, -torch.inf).softmax(1).masked_fill(is_label, 0)
    return torch.where(is_label, -errors.sum(1, keepdim=True), errors)


def _ignores_full_mask(model: FlatModel) -> bool:
    """Return whether a mask without padding gives the same logits as mask=None."""
    parameters = model.split_weights(torch.from_numpy(perturb_weights(model)))
    tokens, mask = _create_check_inputs(model)
    expected, logits = (model.compute_logits(parameters, tokens, x) for x in (None, torch.ones_like(mask)))
    is_equal = bool(logits.dist(expected) <= MAX_RELATIVE_ERROR * expected.norm())
    if not is_equal:
        logger.warning("the model runs eagerly for gradients: mask=None differs from a mask without padding")
    return is_equal


def _create_check_inputs(model: FlatModel) -> list[Tensor]:
    batch = create_check_batch(model, is_padded=True)
    return [torch.from_numpy(batch.tokens).long(), torch.from_numpy(batch.create_mask())]


def _create_check_labels(model: FlatModel) -> list[Tensor]:
    batch = create_check_batch(model, is_padded=True)
    return [torch.from_numpy(mask) for mask in model.mask_labels(batch.tasks, batch.labels)]


def _create_check_cut(model: FlatModel) -> Tensor:
    return torch.randn((CHECK_SAMPLE_COUNT, *model.cut_shape), generator=torch.Generator().manual_seed(0))
