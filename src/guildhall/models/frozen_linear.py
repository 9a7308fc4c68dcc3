"""Frozen linear layers on oneDNN, with weights that are reordered once instead of in every product."""

import os
from typing import Any
from weakref import WeakKeyDictionary

import torch
from torch import Tensor, nn

# oneDNN and PyTorch each keep the kernels of 1,024 shapes, about 3 MiB for every new token count. Generating
# them again takes no measurable time. Both read their variable at first use.
os.environ.update(ONEDNN_PRIMITIVE_CACHE_CAPACITY="16", LRU_CACHE_CAPACITY="16")

# oneDNN chooses the weights' layout for about this many rows.
_EXPECTED_ROW_COUNT = 256
# Outside the modules, because oneDNN's tensors cannot be copied with them.
_forward_weights: WeakKeyDictionary[nn.Linear, Tensor] = WeakKeyDictionary()
_backward_weights: WeakKeyDictionary[nn.Linear, Tensor] = WeakKeyDictionary()


def is_frozen_linear(module: nn.Module) -> bool:
    """Return whether run_frozen_linear can replace the forward method of module."""
    if type(module) is not nn.Linear or not torch.backends.cpu.get_cpu_capability().startswith("AVX"):
        return False
    # FlatModel replaces trainable parameters with plain tensors.
    is_frozen = all(isinstance(x, nn.Parameter) and not x.requires_grad for x in module.parameters())
    return is_frozen and module.weight.dtype == torch.float32


def run_frozen_linear(layer: nn.Linear, inputs: Tensor) -> Tensor:
    output: Tensor = _FrozenLinear.apply(layer, inputs)  # type: ignore[no-untyped-call]
    return output


class _FrozenLinear(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, layer: nn.Linear, inputs: Tensor) -> Tensor:
        context.layer = layer
        return _multiply_rows(inputs, layer.weight, layer.bias, _forward_weights, layer)

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[None, Tensor]:
        return None, _multiply_rows(gradient, context.layer.weight.T, None, _backward_weights, context.layer)


def _multiply_rows(
    rows: Tensor,
    weight: Tensor,
    bias: Tensor | None,
    cache: WeakKeyDictionary[nn.Linear, Tensor],
    key: nn.Linear,
) -> Tensor:
    if key not in cache:
        cache[key] = torch.ops.mkldnn._reorder_linear_weight(weight.contiguous(), _EXPECTED_ROW_COUNT)
    output: Tensor = torch.ops.mkldnn._linear_pointwise(rows.contiguous(), cache[key], bias, "none", [], "")
    return output
