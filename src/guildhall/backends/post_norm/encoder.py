"""The forward and backward pass of a post-norm encoder on unpadded tokens, in one precision."""

import functools
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn

from guildhall.backends.compilation.ir import UnsupportedModelError
from guildhall.backends.compilation.native import Target
from guildhall.backends.interface import Backpropagation, FloatArray
from guildhall.backends.post_norm.codegen import Dimensions
from guildhall.backends.post_norm.kernels import Kernels, Normalization
from guildhall.data.batch import Batch
from guildhall.models.flat import FlatModel
from guildhall.models.post_norm import PostNormLayer, PostNormStructure, Projection, compute_token_types
from guildhall.models.tensors import list_trainable_parameters

Lengths = NDArray[np.int64]
# The position of each trainable parameter in the flat vector.
_Layout = Mapping[torch.Tensor, slice]


class Encoder:
    """Thread-safe. All arrays have the dtype of target. weights is the flat vector or its encoder prefix."""

    def __init__(self, model: FlatModel, structure: PostNormStructure, target: Target) -> None:
        _check_shapes(structure)
        self.dtype = target.dtype
        self.has_dropout = structure.permits_dropout and model.dropped_value_count > 0
        self._structure = structure
        norm = structure.embeddings.norm
        self._kernels = Kernels(Dimensions(len(norm.weight), structure.head_count, norm.eps), target)
        layout: dict[torch.Tensor, slice] = {}
        start = 0
        for parameter in list_trainable_parameters(model.module).values():
            layout[parameter] = slice(start, start + parameter.numel())
            start += parameter.numel()
        layers = [_Layer(self._kernels, layer, layout) for layer in structure.layers]
        frozen_count = [layer.is_adapted for layer in structure.layers].index(True)
        self._frozen_layers, self._adapted_layers = layers[:frozen_count], layers[frozen_count:]

    def run_frozen_layers(self, batch: Batch) -> FloatArray:
        """Return the input of the first adapted layer: one row for each token of each sample."""
        states, no_weights = self._embed_tokens(batch), np.empty(0)
        for layer in self._frozen_layers:
            states, _ = layer.run_forward(no_weights, states, batch.lengths.astype(np.int64), saves=False)
        return states

    @np.errstate(all="ignore")
    def run_adapted_layers(
        self, weights: FloatArray, batch: Batch, frozen_states: FloatArray, saves: bool
    ) -> tuple[FloatArray, Backpropagation]:
        """Return the activations and their backward pass, which requires saves and unchanged weights."""
        states, backpropagate = self.run_token_layers(weights, batch, frozen_states, saves)
        pooling = self._create_pooling_matrix(batch)

        @np.errstate(all="ignore")
        def run_backward(cut_gradient: FloatArray, gradient: FloatArray) -> None:
            backpropagate(pooling.T @ cut_gradient, gradient)

        return pooling @ states, run_backward

    @np.errstate(all="ignore")
    def run_token_layers(
        self, weights: FloatArray, batch: Batch, frozen_states: FloatArray, saves: bool
    ) -> tuple[FloatArray, Backpropagation]:
        """Like run_adapted_layers, with one row per token. The backward pass overwrites its input."""
        states, lengths, records = frozen_states, batch.lengths.astype(np.int64), []
        for layer in self._adapted_layers:
            states, record = layer.run_forward(weights, states, lengths, saves)
            if saves:
                records.append(record)

        @np.errstate(all="ignore")
        def run_backward(state_gradient: FloatArray, gradient: FloatArray) -> None:
            for layer in reversed(self._adapted_layers):
                is_first = layer is self._adapted_layers[0]
                state_gradient = layer.run_backward(
                    weights, records.pop(), state_gradient, gradient, is_first
                )

        return states, run_backward

    def _embed_tokens(self, batch: Batch) -> FloatArray:
        embeddings, mask, dtype = self._structure.embeddings, batch.create_mask(), self._kernels.dtype
        positions = np.broadcast_to(np.arange(mask.shape[1]), mask.shape)
        if embeddings.padding_token is not None:
            is_counted = batch.tokens != embeddings.padding_token
            positions = is_counted.cumsum(1) * is_counted + embeddings.padding_token
        words = embeddings.words.weight.numpy()[batch.tokens[mask]].astype(dtype)
        if embeddings.token_types is not None:
            token_types: NDArray[np.int64] | int = 0
            if (separator := embeddings.separator_token) is not None:
                token_types = compute_token_types(torch.tensor(batch.tokens), separator).numpy()[mask]
            words += embeddings.token_types.weight.numpy()[token_types]
        position_states = embeddings.positions.weight.numpy()[positions[mask]].astype(dtype)
        return self._kernels.normalize_sum(words, position_states, *_convert_norm(embeddings.norm, dtype))[0]

    def _create_pooling_matrix(self, batch: Batch) -> FloatArray:
        """Return each token's share of each sample's activations, [sample_count, token_count]."""
        mask = batch.create_mask()
        selection = self._structure.pooling.select_tokens(
            torch.tensor(batch.tokens), torch.from_numpy(mask), torch.float32
        )
        is_selected = np.asarray(selection)[mask]
        is_own_token = np.arange(len(batch))[:, None] == mask.nonzero()[0]
        shares: FloatArray = (is_own_token * is_selected).astype(self._kernels.dtype)
        shares /= shares.sum(1, keepdims=True)
        return shares


class _Record(NamedTuple):
    """The intermediate results that a layer's backward pass reads."""

    lengths: Lengths
    inputs: FloatArray
    attention_inputs: list[FloatArray]
    context: FloatArray
    attention_norm: Normalization
    hidden: FloatArray
    expanded: FloatArray
    # None unless the contraction has an adapter.
    activated: FloatArray | None
    output_norm: Normalization


class _Layer:
    def __init__(self, kernels: Kernels, layer: PostNormLayer, layout: _Layout) -> None:
        create_projection = functools.partial(_Projection, kernels, layout)
        self._kernels = kernels
        self._attention = [create_projection(part) for part in (layer.query, layer.key, layer.value)]
        self._output = create_projection(layer.output)
        self._expansion = create_projection(layer.expansion)
        self._contraction = create_projection(layer.contraction)
        self._attention_norm = _convert_norm(layer.attention_norm, kernels.dtype)
        self._output_norm = _convert_norm(layer.output_norm, kernels.dtype)

    def run_forward(
        self, weights: FloatArray, inputs: FloatArray, lengths: Lengths, saves: bool
    ) -> tuple[FloatArray, _Record]:
        """The record is valid only with saves."""
        kernels = self._kernels
        attention_inputs = [projection.project_rows(weights, inputs) for projection in self._attention]
        context = kernels.attend_tokens(attention_inputs, lengths)
        attended = self._output.project_rows(weights, context)
        hidden, attention_norm = kernels.normalize_sum(attended, inputs, *self._attention_norm)
        expanded = self._expansion.project_rows(weights, hidden)
        activated = kernels.apply_gelu(expanded, in_place=not saves)
        contracted = self._contraction.project_rows(weights, activated)
        outputs, output_norm = kernels.normalize_sum(contracted, hidden, *self._output_norm)
        return outputs, _Record(
            lengths,
            inputs,
            attention_inputs,
            context,
            attention_norm,
            hidden,
            expanded,
            activated if self._contraction.has_adapter else None,
            output_norm,
        )

    def run_backward(
        self, weights: FloatArray, record: _Record, residual: FloatArray, gradient: FloatArray, is_first: bool
    ) -> FloatArray:
        """residual is the gradient at the output, and is overwritten. Return that at the input.

        The adapters' gradients are added to gradient. With is_first, the result is not computed.
        """
        kernels = self._kernels
        kernels.backpropagate_norm(record.output_norm, residual)
        expanded_gradient = self._contraction.backpropagate_rows(
            weights, record.activated, residual, gradient
        )
        kernels.backpropagate_gelu(record.expanded, expanded_gradient)
        residual = self._expansion.backpropagate_rows(
            weights, record.hidden, expanded_gradient, gradient, residual
        )
        kernels.backpropagate_norm(record.attention_norm, residual)
        context_gradient = self._output.backpropagate_rows(weights, record.context, residual, gradient)
        gradients = kernels.backpropagate_attention(record.attention_inputs, record.lengths, context_gradient)
        for projection, output_gradient in zip(self._attention, gradients, strict=True):
            if not is_first:
                residual = projection.backpropagate_rows(
                    weights, record.inputs, output_gradient, gradient, residual
                )
            elif projection.has_adapter:
                projection.differentiate_adapter(weights, record.inputs, output_gradient, gradient)
        return residual


class _Projection:
    def __init__(self, kernels: Kernels, layout: _Layout, projection: Projection) -> None:
        self._kernels = kernels
        self._matrix = projection.frozen.weight.numpy()
        self._bias = projection.frozen.bias.numpy().astype(kernels.dtype)
        self._zeros = np.zeros(self._matrix.shape[1], kernels.dtype)
        self._forward_panels = kernels.pack_weights(self._matrix.T)
        self.has_adapter = projection.adapter is not None
        if adapter := projection.adapter:
            self._down, self._up = layout[adapter.down.weight], layout[adapter.up.weight]
            self._rank, self._scale = adapter.down.out_features, adapter.scale

    @functools.cached_property
    def _backward_panels(self) -> FloatArray:
        return self._kernels.pack_weights(self._matrix)

    def project_rows(self, weights: FloatArray, rows: FloatArray) -> FloatArray:
        output = self._kernels.multiply_rows(rows, self._forward_panels, self._bias)
        if self.has_adapter:
            down, up = self._get_factors(weights)
            output += (rows @ down.T * self._scale) @ up.T
        return output

    def backpropagate_rows(
        self,
        weights: FloatArray,
        rows: FloatArray | None,
        output_gradient: FloatArray,
        gradient: FloatArray,
        addend: FloatArray | None = None,
    ) -> FloatArray:
        """Return addend plus the gradient at rows, which only an adapter reads."""
        addend = self._zeros if addend is None else addend
        result = self._kernels.multiply_rows(output_gradient, self._backward_panels, addend)
        if self.has_adapter and rows is not None:
            down, _ = self._get_factors(weights)
            result += self.differentiate_adapter(weights, rows, output_gradient, gradient) @ down
        return result

    def differentiate_adapter(
        self, weights: FloatArray, rows: FloatArray, output_gradient: FloatArray, gradient: FloatArray
    ) -> FloatArray:
        """Add the gradients of both factors to gradient, and return that at the first one's output."""
        down, up = self._get_factors(weights)
        down_gradient, up_gradient = self._get_factors(gradient)
        low_rank_gradient: FloatArray = output_gradient @ up * self._scale
        down_gradient += low_rank_gradient.T @ rows
        up_gradient += output_gradient.T @ (rows @ down.T * self._scale)
        return low_rank_gradient

    def _get_factors(self, vector: FloatArray) -> tuple[FloatArray, FloatArray]:
        return vector[self._down].reshape(self._rank, -1), vector[self._up].reshape(-1, self._rank)


def _check_shapes(structure: PostNormStructure) -> None:
    """The kernels receive raw pointers, so another shape would corrupt memory instead of raising."""
    embeddings = structure.embeddings
    width = len(embeddings.norm.weight)
    if width % structure.head_count:
        raise UnsupportedModelError(f"{width=} is not a multiple of head_count={structure.head_count}")
    tables = filter(None, (embeddings.words, embeddings.positions, embeddings.token_types))
    shapes: list[tuple[torch.Tensor, tuple[int, ...]]] = [(x.weight, (len(x.weight), width)) for x in tables]
    norms = [embeddings.norm]
    for layer in structure.layers:
        inner_width = len(layer.expansion.frozen.weight)
        for projection, shape in [
            *((part, (width, width)) for part in (layer.query, layer.key, layer.value, layer.output)),
            (layer.expansion, (inner_width, width)),
            (layer.contraction, (width, inner_width)),
        ]:
            shapes += (projection.frozen.weight, shape), (projection.frozen.bias, shape[:1])
        norms += layer.attention_norm, layer.output_norm
    shapes += [(tensor, (width,)) for norm in norms for tensor in (norm.weight, norm.bias)]
    for tensor, expected in shapes:
        if tensor.shape != expected:
            raise UnsupportedModelError(f"a tensor has shape={tuple(tensor.shape)}; expected {expected}")


def _convert_norm(norm: nn.LayerNorm, dtype: np.dtype[np.floating]) -> tuple[FloatArray, FloatArray]:
    return norm.weight.numpy().astype(dtype), norm.bias.numpy().astype(dtype)
