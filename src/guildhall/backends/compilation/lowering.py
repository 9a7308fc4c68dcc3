"""Translation of primitive ATen operators to kernels.

A tensor's storage identifies its buffer and its strides give the access, so views need no translation.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Any, NamedTuple

import torch
from torch import Tensor

from guildhall.backends.compilation.elementwise import ELEMENTWISE_OPERATORS, clamp_value
from guildhall.backends.compilation.elementwise_float64 import FLOAT64_OPERATORS
from guildhall.backends.compilation.ir import (
    MAX_EXACT_INTEGER,
    Access,
    Axis,
    Buffer,
    Constant,
    Expression,
    Kernel,
    Reduction,
    Source,
    apply_operator,
    find_sources,
)


class DropoutMask(NamedTuple):
    keep_probability: float
    # PyTorch draws a mask in memory order. This is the size of the dimensions outside that of the samples.
    outer_size: int
    # The seed of the global generator during the capture.
    seed_offset: int


class KernelRecorder:
    """Each lower_* method takes the result of an operator, followed by that operator's arguments."""

    def __init__(self, dtype: torch.dtype) -> None:
        self.dtype = dtype
        self._operators = FLOAT64_OPERATORS if dtype == torch.float64 else ELEMENTWISE_OPERATORS
        self.kernels: list[Kernel] = []
        self.dropout_masks: dict[Buffer, DropoutMask] = {}
        self._buffers: dict[torch.UntypedStorage, Buffer] = {}

    def get_buffer(self, tensor: Tensor) -> Buffer | None:
        return self._buffers.get(tensor.untyped_storage())

    def create_buffer(self, tensor: Tensor, sources: Source) -> Buffer:
        buffer = self._buffers[tensor.untyped_storage()] = Buffer(len(_view_storage(tensor)), sources)
        return buffer

    def record_output(self, parts: Sequence[Tensor], sources: Source) -> Buffer:
        """Return a new buffer that holds each of parts in row-major order."""
        sizes = [part.numel() for part in parts]
        output = torch.empty(sum(sizes), dtype=self.dtype)
        buffer = self.create_buffer(output, sources)
        for target, part in zip(torch.split(output, sizes), parts, strict=True):
            # A sum over samples starts at zero, so the gradient of an unused parameter needs no kernel.
            if buffer.is_per_sample or self.get_buffer(part) or part.any():
                axes = _create_axes(part)
                store = self._access_tensor(target.view(part.shape), axes)
                self.kernels.append(Kernel(store, self._access_tensor(part, axes)))
        return buffer

    def record_mutation(self, target: Tensor, source: Tensor) -> None:
        """Give the storage of target a new buffer, in which source replaces the elements of target."""
        storage = _view_storage(target)
        retained = [(storage, storage)] if target.numel() < len(storage) else []
        self._copy_parts([*retained, (target, source)])

    def record_dropout_mask(self, target: Tensor, keep_probability: float = 0.5) -> Tensor:
        """Replace target.bernoulli_(keep_probability) with a read of an additional input."""
        mask = torch.ones_like(target)
        outer_size = mask.numel() // mask.stride(mask.shape.index(1)) if 1 in mask.shape[:2] else 1
        self.dropout_masks[self.create_buffer(mask, Source.SAMPLES)] = DropoutMask(
            keep_probability, max(outer_size, 1), torch.initial_seed()
        )
        self.record_mutation(target, mask)
        return target.copy_(mask)

    def lower_elementwise(self, name: str, result: Tensor, *arguments: Any, **options: Any) -> None:
        axes = _create_axes(result)

        def convert_argument(argument: Any) -> Any:
            if isinstance(argument, Tensor):
                return self._access_tensor(argument, axes)
            return Constant(argument) if isinstance(argument, int | float) else argument

        value = self._operators[name](*map(convert_argument, arguments), **options)
        if result.dtype == torch.bool:
            value = apply_operator("ne", value, 0)
        self._assign_value(result, axes, value)

    def lower_reduction(
        self, operator: str, result: Tensor, x: Tensor, dim: Sequence[int] = (), keepdim: bool = False
    ) -> None:
        axes = _create_axes(x)
        reduced_axes = [axes[index] for index in dim] if dim else axes
        value: Expression = self._access_tensor(x, axes)
        for axis in reversed(reduced_axes):
            value = _reduce_axis(operator, axis, value)
        self._assign_value(result, [axis for axis in axes if keepdim or axis not in reduced_axes], value)

    def lower_product(self, result: Tensor, left: Tensor, right: Tensor) -> None:
        *batch, row, column = axes = _create_axes(result)
        inner = Axis(left.shape[-1])
        left_element = self._access_tensor(left, [*batch, row, inner])
        right_element = self._access_tensor(right, [*batch, inner, column])
        self._assign_value(result, axes, _reduce_axis("add", inner, left_element * right_element))

    def lower_gather(self, result: Tensor, x: Tensor, dim: int, index: Tensor) -> None:
        axes = _create_axes(result)
        first_row = x.narrow(dim, 0, 1)[tuple(map(slice, result.shape))]
        row = self._access_index(index, axes, x.shape[dim])
        value = replace(self._access_tensor(first_row, axes), row=row, row_stride=x.stride(dim))
        self._assign_value(result, axes, value)

    def lower_index(self, result: Tensor, x: Tensor, indexes: Sequence[Tensor | None]) -> None:
        """Supports x[:, first, second, :], in which the indexed dimensions are adjacent."""
        tensors = {dim: index for dim, index in enumerate(indexes) if index is not None}
        start, stop, axes = min(tensors), max(tensors) + 1, _create_axes(result)
        row_stride = math.gcd(*x.stride()[start:stop]) or 1
        last_row = sum((x.shape[dim] - 1) * x.stride(dim) for dim in tensors) // row_stride
        if stop - start != len(tensors) or last_row > MAX_EXACT_INTEGER:
            raise NotImplementedError(f"index of dimensions={list(tensors)} of shape={tuple(x.shape)}")
        index_axes = axes[start : result.ndim - x.ndim + stop]
        terms = [
            self._access_index(index, index_axes, x.shape[dim]) * (x.stride(dim) // row_stride)
            for dim, index in tensors.items()
        ]
        first_row = x[(slice(None),) * start + (0,) * len(tensors)]
        value = self._access_tensor(first_row, [axis for axis in axes if axis not in index_axes])
        self._assign_value(result, axes, replace(value, row=sum(terms[1:], terms[0]), row_stride=row_stride))

    def lower_concatenation(self, result: Tensor, parts: Sequence[Tensor], dim: int = 0) -> None:
        parts = [part for part in parts if part.numel()]
        targets = torch.split(result, [part.shape[dim] for part in parts], dim)
        self._copy_parts(list(zip(targets, parts, strict=True)))

    def _copy_parts(self, pairs: Sequence[tuple[Tensor, Tensor]]) -> None:
        """Copy each (target, source) pair, in order. All targets are views of one storage."""
        part_axes = [_create_axes(target) for target, _ in pairs]
        values = [self._access_tensor(x, axes) for (_, x), axes in zip(pairs, part_axes, strict=True)]
        self.create_buffer(pairs[0][0], find_sources(*values))
        for (target, _), axes, value in zip(pairs, part_axes, values, strict=True):
            self.kernels.append(Kernel(self._access_tensor(target, axes), value))

    def _assign_value(self, result: Tensor, axes: Sequence[Axis], value: Expression) -> None:
        self.create_buffer(result, find_sources(value))
        self.kernels.append(Kernel(self._access_tensor(result, axes), value))

    def _access_index(self, index: Tensor, axes: Sequence[Axis], size: int) -> Expression:
        """A negative index counts from the end. Clamping keeps every load within its buffer."""
        if index.itemsize == 1:
            raise NotImplementedError(f"index with dtype={index.dtype}, whose result has a variable shape")
        value = self._access_tensor(index, axes)
        return clamp_value(value + apply_operator("lt", value, 0) * size, 0, size - 1)

    def _access_tensor(self, tensor: Tensor, axes: Sequence[Axis]) -> Access:
        """Return the element of tensor, broadcast to axes. A tensor without a buffer is a constant."""
        buffer = self.get_buffer(tensor)
        if buffer is None:
            values = _view_storage(tensor).to(self.dtype).numpy()
            buffer = self._buffers[tensor.untyped_storage()] = Buffer(len(values), Source.NONE, values)
        dimensions = zip(axes[len(axes) - tensor.ndim :], tensor.shape, tensor.stride(), strict=True)
        strides = tuple((axis, stride) for axis, size, stride in dimensions if size > 1 and stride)
        return Access(buffer, int(tensor.storage_offset()), strides)


LOWERINGS: dict[str, Callable[..., None]] = {
    "mm": KernelRecorder.lower_product,
    "bmm": KernelRecorder.lower_product,
    "embedding": lambda recorder, result, table, index, *_: recorder.lower_index(result, table, [index]),
    "index": KernelRecorder.lower_index,
    "gather": KernelRecorder.lower_gather,
    "cat": KernelRecorder.lower_concatenation,
    "sum": lambda recorder, *arguments, dtype=None: recorder.lower_reduction("add", *arguments),
    "amax": lambda recorder, *arguments: recorder.lower_reduction("maximum", *arguments),
}


def _create_axes(tensor: Tensor) -> list[Axis]:
    return [Axis(size) for size in tensor.shape]


def _reduce_axis(operator: str, axis: Axis, body: Expression) -> Expression:
    return Reduction(operator, axis, body) if axis.size > 1 else body


def _view_storage(tensor: Tensor) -> Tensor:
    return tensor.detach().as_strided([tensor.untyped_storage().nbytes() // tensor.element_size()], [1], 0)
