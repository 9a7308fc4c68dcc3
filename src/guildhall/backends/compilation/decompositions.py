"""Composite ATen operators in terms of simpler ones. Each function has the signature of its operator.

These take precedence over PyTorch's decompositions, which import SymPy and divide once per element.
"""

import math
from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import Tensor


def _compute_mean(x: Tensor, dim: list[int] | None = None, keepdim: bool = False) -> Tensor:
    total = x.sum(dim, keepdim)
    return total / (x.numel() // total.numel())


def _apply_affine(x: Tensor, weight: Tensor | None, bias: Tensor | None) -> Tensor:
    x = x if weight is None else x * weight
    return x if bias is None else x + bias


def _normalize_layer(
    x: Tensor, shape: Sequence[int], weight: Tensor | None, bias: Tensor | None, epsilon: float
) -> tuple[Tensor, Tensor, Tensor]:
    dimensions = tuple(range(-len(shape), 0))
    mean = x.mean(dimensions, keepdim=True)
    # x - mean appears twice so that each use is fused; a shared result would be stored.
    scale = ((x - mean).square().mean(dimensions, keepdim=True) + epsilon).rsqrt()
    return _apply_affine((x - mean) * scale, weight, bias).contiguous(), mean, scale


def _compute_softmax(x: Tensor, dim: int, half_to_float: bool) -> Tensor:
    numerators = (x - x.amax(dim, keepdim=True)).exp()
    return (numerators * numerators.sum(dim, keepdim=True).reciprocal()).contiguous()


def compute_attention_terms(
    query: Tensor, key: Tensor, is_causal: bool, attn_mask: Tensor | None, scale: float | None
) -> tuple[Tensor, Tensor]:
    """Return the numerators of the softmax, and the reciprocal of each query's denominator."""
    scores = query @ key.mT * (query.shape[-1] ** -0.5 if scale is None else scale)
    if is_causal:
        scores = scores + torch.full(scores.shape[-2:], -math.inf).triu(1)
    if attn_mask is not None:
        scores = scores + attn_mask
    numerators = (scores - scores.amax(-1, keepdim=True).clamp_min(torch.finfo(scores.dtype).min)).exp()
    return numerators, numerators.sum(-1, keepdim=True).clamp_min(torch.finfo(scores.dtype).tiny).reciprocal()


def _compute_attention(
    query: Tensor,
    key: Tensor,
    value: Tensor,
    dropout_p: float = 0.0,
    is_causal: bool = False,
    attn_mask: Tensor | None = None,
    scale: float | None = None,
) -> tuple[Tensor, Tensor]:
    """PyTorch selects this operator only if dropout_p is 0. A query with every key masked yields zeros."""
    numerators, factors = compute_attention_terms(query, key, is_causal, attn_mask, scale)
    output = torch.empty_like(query).copy_(numerators @ value * factors)
    # The backward decomposition ignores the second result.
    return output, factors.squeeze(-1)


def _pad_constant(x: Tensor, padding: Sequence[int], value: float = 0) -> Tensor:
    for index, widths in enumerate(zip(padding[::2], padding[1::2], strict=True)):
        dim = x.ndim - 1 - index
        # A negative width removes elements, as the gradient of padding does.
        x = x.narrow(dim, max(-widths[0], 0), x.shape[dim] + sum(min(n, 0) for n in widths))
        shapes = [(*x.shape[:dim], max(n, 0), *x.shape[dim + 1 :]) for n in widths]
        before, after = (torch.full(shape, value, dtype=x.dtype) for shape in shapes)
        x = torch.cat([before, x, after], dim) if any(widths) else x.clone()
    return x


def view_windows(x: Tensor, size: int, stride: int, padding: int, dilation: int, fill: float) -> Tensor:
    return _pad_constant(x, [padding] * 2, fill).unfold(-1, (size - 1) * dilation + 1, stride)[
        ..., ::dilation
    ]


def _convolve_sequence(
    x: Tensor,
    weight: Tensor,
    bias: Tensor | None,
    stride: Sequence[int],
    padding: Sequence[int],
    dilation: Sequence[int],
    transposed: bool,
    output_padding: Sequence[int],
    groups: int,
) -> Tensor:
    if transposed or x.ndim != 3:
        raise NotImplementedError(f"convolution with transposed={transposed} and shape={tuple(x.shape)}")
    overlap = (weight.shape[2] - 1) * dilation[0]
    if padding[0] and stride[0] == 1 and 0 < overlap < x.shape[2]:
        # The interior then reads x instead of a padded copy, so that its products can be tabulated.
        start, end = (
            _pad_constant(x[..., :overlap], [padding[0], 0]),
            _pad_constant(x[..., -overlap:], [0, padding[0]]),
        )
        return torch.cat(
            [torch.conv1d(part, weight, bias, 1, 0, dilation, groups) for part in (start, x, end)], 2
        )
    windows = view_windows(x, weight.shape[2], stride[0], padding[0], dilation[0], 0)
    taps = zip(torch.unflatten(weight, 0, (groups, -1)).unbind(-1), windows.unbind(-1), strict=True)
    products = [matrix @ torch.unflatten(inputs, 1, (groups, -1)) for matrix, inputs in taps]
    output = sum(products[1:], products[0]).flatten(1, 2)
    return output if bias is None else output + bias[:, None]


def _add_product(bias: Tensor, left: Tensor, right: Tensor, beta: float = 1, alpha: float = 1) -> Tensor:
    product = left @ right * alpha
    return product + bias * beta if beta else product


def enumerate_elements(x: Tensor) -> Tensor:
    """Return the row-major index of each element."""
    return torch.arange(x.numel()).view(x.shape)


def _find_maximum(x: Tensor, dim: int, keepdim: bool = False) -> tuple[Tensor, Tensor]:
    maximum, size = x.amax(dim, keepdim=True), x.shape[dim]
    index = size - torch.where((x == maximum).movedim(dim, -1), size - torch.arange(size), 0).amax(-1)
    return (maximum, index.unsqueeze(dim)) if keepdim else (maximum.squeeze(dim), index)


def _find_minimum(x: Tensor, dim: int, keepdim: bool = False) -> tuple[Tensor, Tensor]:
    maximum, index = _find_maximum(-x, dim, keepdim)
    return -maximum, index


def _pool_maximum(
    x: Tensor,
    size: Sequence[int],
    stride: Sequence[int],
    padding: Sequence[int] = (0, 0),
    dilation: Sequence[int] = (1, 1),
) -> tuple[Tensor, Tensor]:
    """PyTorch implements the pooling of a sequence as that of an image of height 1."""
    if x.shape[-2] != 1:
        raise NotImplementedError(f"pooling with shape={tuple(x.shape)}")
    windows = view_windows(x, size[1], stride[1], padding[1], dilation[1], -math.inf)
    maximum, index = _find_maximum(windows, -1)
    starts = torch.arange(windows.shape[-2]) * stride[1] - padding[1]
    return maximum, starts.add(index, alpha=dilation[1])


def _pool_adaptive_maximum(x: Tensor, output_shape: Sequence[int]) -> tuple[Tensor, Tensor]:
    size, remainder = divmod(x.shape[-1], output_shape[1])
    if remainder:
        raise NotImplementedError(f"pooling of shape={tuple(x.shape)} to output_shape={output_shape}")
    return _pool_maximum(x, (1, size), (1, size))


def _compute_variance(
    x: Tensor, dim: list[int] | None = None, correction: float | None = None, keepdim: bool = False
) -> Tensor:
    total = (x - x.mean(dim, keepdim=True)).square().sum(dim, keepdim)
    return total / (x.numel() // total.numel() - (1 if correction is None else correction))


DECOMPOSITIONS: dict[str, Callable[..., Any]] = {
    "mean": _compute_mean,
    "native_layer_norm": _normalize_layer,
    "_softmax": _compute_softmax,
    "_scaled_dot_product_flash_attention_for_cpu": _compute_attention,
    "constant_pad_nd": _pad_constant,
    "convolution": _convolve_sequence,
    "index_select": lambda x, dim, index: x.movedim(dim, 0)[index].movedim(0, dim).contiguous(),
    "flip": lambda x, dims: x.flatten()[enumerate_elements(x).flip(dims)],
    "max": lambda x, *arguments: _find_maximum(x, *arguments) if arguments else x.amax(),
    "min": lambda x, *arguments: _find_minimum(x, *arguments) if arguments else x.amin(),
    "amin": lambda x, *arguments: -(-x).amax(*arguments),
    "max_pool2d_with_indices": _pool_maximum,
    "adaptive_max_pool2d": _pool_adaptive_maximum,
    "var": _compute_variance,
    "any": lambda x, dim=None, keepdim=False: (x != 0).sum(dim, keepdim) > 0,
    "all": lambda x, dim=None, keepdim=False: (x == 0).sum(dim, keepdim) == 0,
    "stack": lambda parts, dim=0: torch.cat([part.unsqueeze(dim) for part in parts], dim),
    "addmm": _add_product,
    "baddbmm": _add_product,
    "glu": lambda x, dim=-1: x.chunk(2, dim)[0] * x.chunk(2, dim)[1].sigmoid(),
}
