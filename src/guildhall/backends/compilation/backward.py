"""Autograd's backward operators in terms of simpler ones. Each function has the signature of its operator."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import torch
from torch import Tensor

from guildhall.backends.compilation.decompositions import (
    compute_attention_terms,
    enumerate_elements,
    view_windows,
)

# The gradient of indexing compares each index with each element of the indexed tensor.
MAX_INDEX_COMPARISONS = 2**18


def _differentiate_silu(gradient: Tensor, x: Tensor) -> Tensor:
    gate = x.sigmoid()
    return gradient * gate * (1 + x * (1 - gate))


def _differentiate_glu(gradient: Tensor, x: Tensor, dim: int) -> Tensor:
    values, gate = x.chunk(2, dim)[0], x.chunk(2, dim)[1].sigmoid()
    return torch.cat([gradient * gate, gradient * values * gate * (1 - gate)], dim)


def _differentiate_layer_norm(
    gradient: Tensor,
    x: Tensor,
    shape: Sequence[int],
    mean: Tensor,
    scale: Tensor,
    weight: Tensor | None,
    *_: Any,
) -> tuple[Tensor, Tensor, Tensor]:
    inner, outer = tuple(range(-len(shape), 0)), tuple(range(x.ndim - len(shape)))
    normalized = (x - mean) * scale
    scaled = gradient if weight is None else gradient * weight
    projection = scaled.mean(inner, True) + normalized * (scaled * normalized).mean(inner, True)
    return (
        ((scaled - projection) * scale).contiguous(),
        (gradient * normalized).sum(outer),
        gradient.sum(outer),
    )


def _differentiate_attention(
    gradient: Tensor,
    query: Tensor,
    key: Tensor,
    value: Tensor,
    output: Tensor,
    log_totals: Tensor,
    dropout_p: float,
    is_causal: bool,
    attn_mask: Tensor | None = None,
    scale: float | None = None,
) -> tuple[Tensor, Tensor, Tensor]:
    # These kernels equal those of the forward pass, and are merged with them.
    numerators, factors = compute_attention_terms(query, key, is_causal, attn_mask, scale)
    scale = query.shape[-1] ** -0.5 if scale is None else scale
    probabilities = numerators * factors
    score_gradient = probabilities * (gradient @ value.mT - (gradient * output).sum(-1, True)) * scale
    return score_gradient @ key, score_gradient.mT @ query, probabilities.mT @ gradient


def _differentiate_convolution(
    gradient: Tensor,
    x: Tensor,
    weight: Tensor,
    bias_shape: Sequence[int] | None,
    stride: Sequence[int],
    padding: Sequence[int],
    dilation: Sequence[int],
    transposed: bool,
    output_padding: Sequence[int],
    groups: int,
    output_mask: Sequence[bool],
) -> tuple[Tensor | None, Tensor, Tensor]:
    """The forward decomposition has already rejected everything except a convolution of one sequence."""
    size, length = weight.shape[2], gradient.shape[2]
    windows = view_windows(x, size, stride[0], padding[0], dilation[0], 0)
    columns = windows.transpose(1, 2).reshape(length, groups, -1).transpose(0, 1)
    weight_gradient = (gradient.reshape(groups, -1, length) @ columns).view(weight.shape)
    input_gradient = None
    if output_mask[0]:
        if stride[0] != 1:
            raise NotImplementedError(f"input gradient of a convolution with stride={stride[0]}")
        windows = view_windows(gradient, size, 1, dilation[0] * (size - 1) - padding[0], dilation[0], 0)
        taps = zip(torch.unflatten(weight, 0, (groups, -1)).unbind(-1), windows.unbind(-1)[::-1], strict=True)
        products = [matrix.mT @ torch.unflatten(inputs, 1, (groups, -1)) for matrix, inputs in taps]
        input_gradient = sum(products[1:], products[0]).flatten(1, 2)
    return input_gradient, weight_gradient, gradient.sum((0, 2))


def _differentiate_max_pooling(gradient: Tensor, x: Tensor, *arguments: Any) -> Tensor:
    """x has height 1, and the last of arguments holds the index of each maximum."""
    is_maximum = torch.arange(x.shape[-1]) == arguments[-1].unsqueeze(-1)
    return torch.where(is_maximum, gradient.unsqueeze(-1), 0).sum(-2)


def _scatter_one_index(x: Tensor, dim: int, index: Tensor, source: Tensor) -> Tensor:
    """Supports one index along dim, as in the gradient of max."""
    if index.shape[dim] != 1 or index.numel() * x.shape[dim] != x.numel():
        raise NotImplementedError(f"scatter with an index of shape={tuple(index.shape)}")
    return torch.where((index.movedim(dim, -1) == torch.arange(x.shape[dim])).movedim(-1, dim), source, x)


def _accumulate_elements(x: Tensor, flat_indexes: Tensor, values: Tensor) -> Tensor:
    if x.numel() * values.numel() > MAX_INDEX_COMPARISONS or flat_indexes.shape != values.shape:
        raise NotImplementedError(f"accumulation of shape={tuple(values.shape)} into shape={tuple(x.shape)}")
    is_target = enumerate_elements(x).unsqueeze(-1) == flat_indexes.flatten()
    return x + torch.where(is_target, values.flatten(), 0).sum(-1)


def _accumulate_indexes(
    x: Tensor, indexes: Sequence[Tensor | None], values: Tensor, accumulate: bool = False
) -> Tensor:
    if not accumulate:
        raise NotImplementedError("index_put with accumulate=False")
    return _accumulate_elements(x, torch.ops.aten.index(enumerate_elements(x), indexes), values)


def _differentiate_embedding(
    gradient: Tensor, indexes: Tensor, row_count: int, padding_index: int, is_scaled_by_frequency: bool
) -> Tensor:
    """Supports a table of positions. With a table of tokens, the product would be slower than eager."""
    if row_count > indexes.numel() or is_scaled_by_frequency:
        raise NotImplementedError(f"gradient of an embedding with {row_count=}, {is_scaled_by_frequency=}")
    rows = torch.arange(row_count)[:, None]
    is_row = (rows == indexes.flatten()) & (rows != padding_index)
    return is_row.to(gradient.dtype) @ gradient.flatten(0, -2)


def _differentiate_view(
    create_view: Callable[..., Tensor], gradient: Tensor, shape: Sequence[int], *arguments: int
) -> Tensor:
    result = gradient.new_zeros(shape)
    create_view(result, *arguments).copy_(gradient)
    return result


BACKWARD_DECOMPOSITIONS: dict[str, Callable[..., Any]] = {
    "silu_backward": _differentiate_silu,
    "glu_backward": _differentiate_glu,
    "tanh_backward": lambda gradient, y: gradient * (1 - y * y),
    "sigmoid_backward": lambda gradient, y: gradient * y * (1 - y),
    "threshold_backward": lambda gradient, x, threshold: gradient.masked_fill(x <= threshold, 0),
    "_softmax_backward_data": lambda gradient, y, dim, _: y * (gradient - (gradient * y).sum(dim, True)),
    "native_layer_norm_backward": _differentiate_layer_norm,
    "_scaled_dot_product_flash_attention_for_cpu_backward": _differentiate_attention,
    "convolution_backward": _differentiate_convolution,
    "max_pool2d_with_indices_backward": _differentiate_max_pooling,
    "adaptive_max_pool2d_backward": _differentiate_max_pooling,
    "scatter": _scatter_one_index,
    "scatter_add": lambda x, dim, index, values: _accumulate_elements(
        x, enumerate_elements(x).gather(dim, index), values
    ),
    "index_put": _accumulate_indexes,
    "embedding_dense_backward": _differentiate_embedding,
    "select_backward": partial(_differentiate_view, torch.ops.aten.select),
    "slice_backward": partial(_differentiate_view, torch.ops.aten.slice),
}
