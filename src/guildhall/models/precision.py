"""Float64 evaluation of a module whose code names float32."""

from typing import Any

import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode


class Float64Mode(TorchFunctionMode):
    """Makes x.float(), dtype=torch.float32 and factories such as torch.zeros produce float64."""

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        options = {name: _promote_dtype(value) for name, value in (kwargs or {}).items()}
        result = _REPLACEMENTS.get(func, func)(*map(_promote_dtype, args), **options)
        return result.double() if isinstance(result, Tensor) and result.dtype == torch.float32 else result


def _promote_dtype(argument: Any) -> Any:
    return torch.float64 if argument is torch.float32 else argument


def _compute_rms_norm(
    input: Tensor, normalized_shape: list[int], weight: Tensor | None = None, eps: float | None = None
) -> Tensor:
    """PyTorch's default eps is the dtype's, so float64 would evaluate another function than float32."""
    epsilon = torch.finfo(torch.float32).eps if eps is None else eps
    return torch.rms_norm(input, normalized_shape, weight, epsilon)


_REPLACEMENTS: dict[Any, Any] = {
    Tensor.float: Tensor.double,
    torch.rms_norm: _compute_rms_norm,
    torch.nn.functional.rms_norm: _compute_rms_norm,
}
