"""Float64 evaluation of a module whose code names float32."""

from typing import Any

import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode


class Float64Mode(TorchFunctionMode):
    """Makes x.float(), dtype=torch.float32 and factories such as torch.zeros produce float64."""

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        options = {name: _promote_dtype(value) for name, value in (kwargs or {}).items()}
        result = (Tensor.double if func is Tensor.float else func)(*map(_promote_dtype, args), **options)
        return result.double() if isinstance(result, Tensor) and result.dtype == torch.float32 else result


def _promote_dtype(argument: Any) -> Any:
    return torch.float64 if argument is torch.float32 else argument
