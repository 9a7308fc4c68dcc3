"""An agent's check for the model designs that are known to reveal its text to the service."""

import math

import numpy as np
import torch
from torch import nn

from guildhall.data.batch import Batch, count_labels
from guildhall.errors import InvalidInputError
from guildhall.models.flat import FlatModel


def check_disclosure(
    model: FlatModel, allow_token_activations: bool, allow_embedding_gradients: bool
) -> None:
    """Raise InvalidInputError if model would send something that the two settings do not allow."""
    if not allow_token_activations and _has_token_activations(model):
        raise InvalidInputError(
            f"cut_shape={model.cut_shape} holds token-level activations, which reveal the text; "
            "pool before the cut, or set allow_token_activations=true"
        )
    if not allow_embedding_gradients and (names := _find_trainable_tables(model) or _find_lookups(model)):
        raise InvalidInputError(
            f"parameter={names[0]!r} is a trainable token embedding, whose gradient reveals the text; "
            "freeze it, or set allow_embedding_gradients=true"
        )
    if not allow_embedding_gradients and (names := _find_token_outputs(model)):
        raise InvalidInputError(
            f"parameter={names[0]!r} has one output per token, so its gradient reveals the masked tokens; "
            "freeze it, or set allow_embedding_gradients=true"
        )


def _find_token_outputs(model: FlatModel) -> list[str]:
    if not model.spec.has_text_task:
        return []
    sizes = {model.spec.vocabulary_size, int(count_labels(model.spec).sum())}
    return [name for name, shape in model.parameter_shapes.items() if not sizes.isdisjoint(shape)]


def _list_embeddings(model: FlatModel) -> dict[str, nn.Embedding | nn.EmbeddingBag]:
    layers = model.module.encoder.named_modules(prefix="encoder")
    return {name: layer for name, layer in layers if isinstance(layer, nn.Embedding | nn.EmbeddingBag)}


def _has_token_activations(model: FlatModel) -> bool:
    """Return whether a sample's activations are more than one vector, or concatenated token vectors."""
    widths = [layer.embedding_dim for layer in _list_embeddings(model).values()]
    concatenated_size = model.spec.sequence_length * min(widths, default=math.inf)
    return len(model.cut_shape) > 1 or math.prod(model.cut_shape) >= concatenated_size


def _find_trainable_tables(model: FlatModel) -> list[str]:
    """Return the trainable embedding layers, except those with one row per position."""
    return [
        f"{name}.weight"
        for name, layer in _list_embeddings(model).items()
        if layer.weight.requires_grad and layer.num_embeddings != model.spec.sequence_length
    ]


def _find_lookups(model: FlatModel) -> list[str]:
    """Return the parameters in other layers whose gradient is nonzero only at the input token's index."""
    spec = model.spec
    shapes = {name: shape for name, shape in model.parameter_shapes.items() if name.startswith("encoder.")}
    if all(size < spec.vocabulary_size for shape in shapes.values() for size in shape):
        return []
    token = spec.vocabulary_size - 1
    gradients = _compute_token_gradient(model, token).split_with_sizes(
        [math.prod(s) for s in shapes.values()]
    )
    return [
        name
        for (name, shape), gradient in zip(shapes.items(), gradients, strict=True)
        if gradient.any() and (gradient.view(shape).nonzero() == token).all(0).any()
    ]


def _compute_token_gradient(model: FlatModel, token: int) -> torch.Tensor:
    """Return the encoder gradient for a sample that repeats token."""
    length, zeros = model.spec.sequence_length, np.zeros(1, np.int32)
    batch = Batch(np.full((1, length), token, np.int32), np.full(1, length, np.int32), zeros, zeros)
    generator = torch.Generator().manual_seed(0)
    weights = torch.tensor(model.initial_weights[: model.encoder_parameter_count])
    # Without the perturbation, a factor that is initialized to zero would hide the gradient of another.
    weights = (weights + 0.01 * torch.randn(weights.shape, generator=generator)).requires_grad_()
    activations = model.run_encoder(weights, batch)
    return torch.autograd.grad(activations, weights, torch.randn(activations.shape, generator=generator))[0]
