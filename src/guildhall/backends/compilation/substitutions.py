"""PyTorch functions in terms of supported ones. Each function has the signature of the one that it replaces.

Unlike a decomposition, a substitution precedes autograd and therefore needs no backward operator.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional


def _pool_embeddings(
    tokens: Tensor,
    weight: Tensor,
    mode: str,
    per_sample_weights: Tensor | None,
    padding_idx: int | None,
    max_norm: float | None,
    **_: Any,
) -> Tensor:
    if tokens.ndim != 2 or mode == "max" or max_norm:
        raise NotImplementedError(f"embedding_bag with shape={tuple(tokens.shape)}, {mode=} and {max_norm=}")
    factors = (tokens != (-1 if padding_idx is None else padding_idx % len(weight))).to(weight.dtype)
    if mode == "mean":
        factors = factors / factors.sum(1, keepdim=True).clamp_min(1)
    if per_sample_weights is not None:
        factors = factors * per_sample_weights
    return (functional.embedding(tokens, weight) * factors.unsqueeze(2)).sum(1)


def _convolve_rows(
    x: Tensor,
    weight: Tensor,
    bias: Tensor | None = None,
    stride: Any = 1,
    padding: Any = 0,
    dilation: Any = 1,
    groups: int = 1,
) -> Tensor:
    """Supports the conv2d of text classifiers, whose kernel has the width of the embeddings."""
    stride, padding, dilation = (np.broadcast_to(pair, 2).tolist() for pair in (stride, padding, dilation))
    if weight.shape[3] != x.shape[3] or padding[1]:
        raise NotImplementedError(f"conv2d with kernel_size={tuple(weight.shape[2:])} and {padding=}")
    rows, kernel = x.mT.flatten(1, 2), weight.mT.flatten(1, 2)
    return functional.conv1d(rows, kernel, bias, stride[0], padding[0], dilation[0], groups).unsqueeze(3)


def _attend_with_groups(
    query: Tensor, key: Tensor, value: Tensor, *arguments: Any, enable_gqa: bool = False, **options: Any
) -> Tensor:
    if enable_gqa:
        key, value = (x.repeat_interleave(query.shape[-3] // x.shape[-3], -3) for x in (key, value))
    return functional.scaled_dot_product_attention(query, key, value, *arguments, **options)


def _compute_softplus(x: Tensor, beta: float = 1, threshold: float = 20) -> Tensor:
    return torch.where(x * beta > threshold, x, (x * beta).clamp_max(threshold).exp().log1p() / beta)


def _compute_mish(x: Tensor, inplace: bool = False) -> Tensor:
    gate = _compute_softplus(x).tanh()
    return x.mul_(gate) if inplace else x * gate


SUBSTITUTIONS: dict[Callable[..., Tensor], Callable[..., Tensor]] = {
    functional.embedding_bag: _pool_embeddings,
    functional.conv2d: _convolve_rows,
    functional.scaled_dot_product_attention: _attend_with_groups,
    functional.softplus: _compute_softplus,
    functional.mish: _compute_mish,
    functional.logsigmoid: lambda x: -_compute_softplus(-x),
}
