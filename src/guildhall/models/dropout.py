"""Measures a module's dropout from its operators, whichever layer or function applies it."""

from typing import Any

import torch

from guildhall.models.dispatch import DispatchMode


class DropoutCounter(DispatchMode):  # type: ignore[no-untyped-call]
    """Disables dropout, and counts the values that it would drop on average, which no CPU type changes."""

    def __init__(self) -> None:
        super().__init__()
        self.dropped_value_count: float = 0.0

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        # On CPUs, every kind of dropout draws its mask with this operator. A default argument is omitted.
        if func.name() == "aten::bernoulli_.float":
            keep_probability = args[1] if len(args) > 1 else 0.5
            self.dropped_value_count += args[0].numel() * (1 - keep_probability)
            # Dropout divides the mask by this.
            return args[0].fill_(keep_probability)
        # In these forms, the draws would depend on the CPU type.
        if func.name() == "aten::bernoulli.p":
            return torch.bernoulli(torch.full_like(args[0], args[1], dtype=torch.float64)).to(args[0].dtype)
        if func.name() in ("aten::randn", "aten::normal.float_float"):
            options = kwargs or {}
            return func(*args, **options | {"dtype": torch.float64}).to(options.get("dtype") or torch.float32)
        return func(*args, **(kwargs or {}))
