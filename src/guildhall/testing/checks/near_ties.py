"""The inputs of a maximum at which float32 may select another position than float64 does.

A maximum is continuous, but its gradient goes to the selected position alone. At a near-tie, a correct
float32 gradient therefore differs from the float64 one by a whole term.
"""

from collections.abc import Callable
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode

# Relative to the largest output of the call. This is 16 float32 rounding errors of that output.
NEAR_TIE_MARGIN = 2.0**-20
_MAXIMUM_NAMES = {"amax", "max"} | {
    f"{prefix}max_pool{rank}d{suffix}"
    for prefix in ("", "adaptive_")
    for rank in (1, 2, 3)
    for suffix in ("", "_with_indices")
}


class NearTie(NamedTuple):
    """Adding increment to one element of the input of one maximum makes that element the selected one."""

    call_index: int
    element_index: int
    increment: float


class NearTieMode(TorchFunctionMode):
    """Lists the near-ties of one forward pass, or reverses reversed_tie if that is given."""

    def __init__(self, reversed_tie: NearTie | None = None) -> None:
        super().__init__()
        self.near_ties: list[NearTie] = []
        self._reversed_tie = reversed_tie
        self._call_index = -1

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if getattr(func, "__name__", "") not in _MAXIMUM_NAMES or not (args and args[0].requires_grad):
            return func(*args, **kwargs or {})

        def compute_maximum(values: Tensor) -> Any:
            return func(values, *args[1:], **kwargs or {})

        self._call_index += 1
        values = args[0]
        if self._reversed_tie is None:
            self._record_near_ties(compute_maximum, values.detach())
        elif self._reversed_tie.call_index == self._call_index:
            increments = torch.zeros(values.numel(), dtype=values.dtype)
            increments[self._reversed_tie.element_index] = self._reversed_tie.increment
            values = values + increments.view(values.shape)
        return compute_maximum(values)

    def _record_near_ties(self, compute_maximum: Callable[[Tensor], Any], values: Tensor) -> None:
        maxima, is_selected = _find_selection(compute_maximum, values)
        margin = NEAR_TIE_MARGIN * float(maxima.nan_to_num(neginf=0).abs().max())
        _, is_runner_up = _find_selection(compute_maximum, values - margin * is_selected)
        # The zeros of a ReLU or a mask tie exactly, and pass no gradient.
        is_near_tie = is_runner_up & ~is_selected & (values != 0)
        for index in is_near_tie.flatten().nonzero().flatten().tolist():
            self.near_ties.append(NearTie(self._call_index, index, margin))


def _find_selection(compute_maximum: Callable[[Tensor], Any], values: Tensor) -> tuple[Tensor, Tensor]:
    """Return the maxima, and whether each of values receives a gradient."""
    values = values.clone().requires_grad_()
    result = compute_maximum(values)
    maxima = result if isinstance(result, Tensor) else result[0]
    (gradient,) = torch.autograd.grad(maxima.sum(), values)
    return maxima.detach(), gradient != 0
