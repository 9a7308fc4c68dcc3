"""Removes the input gradient of a linear layer that only the parameters of a preceding layer norm need.

After frozen embeddings, linear(n * gain + offset, w, b) equals linear(n, w * gain, b + w @ offset), where the
normalized input n needs no gradient. That saves one of the layer's three matrix products.
"""

from typing import Any, NamedTuple

from torch import Tensor
from torch.nn import functional
from torch.overrides import TorchFunctionMode

# Folding adds a few passes over w per sample, which fewer rows do not repay.
MIN_ROW_COUNT = 16


class _Norm(NamedTuple):
    output: Tensor
    # Of output, which an in-place operation increments.
    version: int
    normalized: Tensor
    gain: Tensor
    offset: Tensor


class NormFoldingMode(TorchFunctionMode):
    """For the capture of one sample."""

    def __init__(self) -> None:
        self._norms: list[_Norm] = []

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if func is functional.layer_norm:
            func = self._normalize_rows
        elif func is functional.linear:
            func = self._project_rows
        return func(*args, **(kwargs or {}))

    def _normalize_rows(
        self,
        input: Tensor,
        normalized_shape: list[int],
        weight: Tensor | None = None,
        bias: Tensor | None = None,
        eps: float = 1e-5,
    ) -> Tensor:
        output = functional.layer_norm(input, normalized_shape, weight, bias, eps)
        is_first_layer = output.requires_grad and not input.requires_grad
        has_many_rows = len(normalized_shape) == 1 and input.shape[:-1].numel() >= MIN_ROW_COUNT
        if is_first_layer and has_many_rows and weight is not None and bias is not None:
            normalized = functional.layer_norm(input, normalized_shape, eps=eps)
            self._norms.append(_Norm(output, output._version, normalized, weight, bias))
        return output

    def _project_rows(self, input: Tensor, weight: Tensor, bias: Tensor | None = None) -> Tensor:
        for norm in self._norms:
            if norm.output is input and norm.version == input._version and weight.requires_grad:
                shift = (weight * norm.offset).sum(-1)
                return functional.linear(
                    norm.normalized, weight * norm.gain, shift if bias is None else shift + bias
                )
        return functional.linear(input, weight, bias)
