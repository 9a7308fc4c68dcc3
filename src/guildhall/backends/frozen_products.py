"""Runs an eager pass's products with large frozen matrices on the encoder's product kernel.

That covers a language model's output layer and a decoder's layers. See journal/task-heads.md.
"""

import functools
import logging
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional
from torch.overrides import TorchFunctionMode
from torch.utils.weak import WeakIdKeyDictionary

from guildhall.backends.compilation.native import Target
from guildhall.backends.compilation.verification import check_result
from guildhall.backends.interface import FloatArray
from guildhall.backends.post_norm.codegen import Dimensions, get_panel_width
from guildhall.backends.post_norm.kernels import Kernels

# For a smaller matrix, the call costs what the kernel saves.
MIN_ELEMENT_COUNT = 1 << 16
# The kernel rereads a panel with this many rows for every few tokens, so that must stay in the CPU's cache.
MAX_INNER_COUNT = 2048

logger = logging.getLogger(__name__)


class _PackedMatrix:
    def __init__(self, kernels: Kernels, panel_width: int, matrix: Tensor) -> None:
        """matrix is [inner_count, column_count], and has float32 values in any dtype."""
        self._kernels = kernels
        self._column_count = matrix.shape[1]
        padding = -self._column_count % panel_width
        self._zeros = np.zeros(self._column_count + padding, kernels.dtype)
        self._blocks = [
            kernels.pack_weights(functional.pad(block, (0, padding)).numpy())
            for block in torch.split(matrix, MAX_INNER_COUNT)
        ]

    def multiply_rows(self, rows: Tensor, bias: Tensor | None = None) -> Tensor:
        """Return bias + rows @ matrix."""
        total = self._zeros.copy()
        if bias is not None:
            total[: self._column_count] = bias.numpy()
        for panels, part in zip(self._blocks, torch.split(rows, MAX_INNER_COUNT, dim=1), strict=True):
            total = self._kernels.multiply_rows(part.contiguous().numpy(), panels, total)
        return torch.from_numpy(total[:, : self._column_count])


class _FrozenProduct(torch.autograd.Function):
    @staticmethod
    def forward(
        context: Any,
        rows: Tensor,
        products: "FrozenProducts",
        weight: Tensor,
        bias: Tensor | None,
        transposes: bool,
    ) -> Tensor:
        context.get_transpose = functools.partial(products.get_matrix, weight, not transposes)
        return products.get_matrix(weight, transposes).multiply_rows(rows.detach(), bias)

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> Any:
        return context.get_transpose().multiply_rows(gradient), None, None, None, None


class FrozenProducts:
    """Keeps a packed copy of each matrix for each direction, for as long as its parameter exists."""

    def __init__(self, target: Target) -> None:
        # Only the other kernels depend on the dimensions.
        self.kernels = Kernels(Dimensions(target.vector_size, 1, 1.0), target)
        self._panel_width = get_panel_width(target)
        self._matrices: Any = WeakIdKeyDictionary()

    def get_matrix(self, weight: Tensor, transposes: bool) -> _PackedMatrix:
        matrices: dict[bool, _PackedMatrix] = self._matrices.setdefault(weight, {})
        if transposes not in matrices:
            matrix = weight.T if transposes else weight
            matrices[transposes] = _PackedMatrix(self.kernels, self._panel_width, matrix)
        return matrices[transposes]


class FrozenProductMode(TorchFunctionMode):
    """A step's weights are plain tensors, so a Parameter without a gradient is frozen."""

    def __init__(self, products: FrozenProducts) -> None:
        super().__init__()
        self._products = products

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        # The Conv1D of GPT-2 calls addmm.
        if func in (functional.linear, torch.addmm) and len(args) == 3 and not kwargs:
            is_linear = func is functional.linear
            rows, weight, bias = args if is_linear else (*args[1:], args[0])
            if self._is_supported(rows, weight, bias, is_linear):
                flat_rows = rows.reshape(-1, rows.shape[-1])
                outputs = _FrozenProduct.apply(flat_rows, self._products, weight, bias, is_linear)  # type: ignore[no-untyped-call]
                return outputs.unflatten(0, rows.shape[:-1])
        return func(*args, **(kwargs or {}))

    def _is_supported(self, rows: Tensor, weight: Tensor, bias: Tensor | None, is_linear: bool) -> bool:
        """The kernel receives raw pointers, so another shape or dtype would corrupt memory."""
        return (
            _is_frozen(weight)
            and weight.ndim == 2
            and weight.numel() >= MIN_ELEMENT_COUNT
            and (bias is None or (_is_frozen(bias) and bias.shape == (weight.shape[not is_linear],)))
            and rows.ndim > 1
            and rows.numel() > 0
            and rows.shape[-1] == weight.shape[is_linear]
            and rows.dtype == weight.dtype == getattr(torch, self._products.kernels.dtype.name)
        )


def _is_frozen(tensor: Tensor) -> bool:
    return isinstance(tensor, nn.Parameter) and not tensor.requires_grad


@functools.cache
def create_frozen_products(dtype: type) -> FrozenProducts | None:
    """Return None unless the kernel gives the product that NumPy does."""
    values: FloatArray = np.random.default_rng(0).standard_normal(990, np.float32).astype(dtype)
    rows, matrix = values[:99].reshape(11, 9), values[99:].reshape(9, 99)
    try:
        products = FrozenProducts(Target(dtype=np.dtype(dtype)))
        result = products.get_matrix(torch.from_numpy(matrix), False).multiply_rows(torch.from_numpy(rows))
        check_result(result.numpy(), rows @ matrix)
    except Exception as reason:
        logger.warning("frozen matrices are multiplied eagerly: %r", reason)
        return None
    return products
