"""The compiled kernels of one precision, as functions of contiguous arrays."""

from collections.abc import Callable
from typing import NamedTuple

import _cffi_backend
import numpy as np
from numpy.typing import NDArray

from guildhall.backends.compilation.ir import UnsupportedModelError
from guildhall.backends.compilation.native import Target, allocate_aligned, compile_assembly
from guildhall.backends.interface import FloatArray
from guildhall.backends.post_norm import codegen
from guildhall.backends.post_norm.builder import FunctionBuilder
from guildhall.backends.post_norm.codegen import Dimensions
from guildhall.errors import InvalidInputError

# cffi releases the GIL during each call, and refuses an array that is not contiguous.
_FFI = _cffi_backend.FFI()
_Writer = Callable[[FunctionBuilder, Dimensions], None]
_WRITERS: tuple[_Writer, ...] = (
    codegen.write_product,
    codegen.write_gelu,
    codegen.write_gelu_gradient,
    codegen.write_norm,
    codegen.write_norm_gradient,
    codegen.write_attention,
    codegen.write_attention_gradient,
)


class Normalization(NamedTuple):
    """What the gradient of a layer normalization needs."""

    normalized: FloatArray
    inverse_deviations: FloatArray
    scales: FloatArray


class Kernels:
    """Thread-safe. All matrices have one row per token, and at least one row."""

    def __init__(self, dimensions: Dimensions, target: Target) -> None:
        if dimensions.head_width % target.vector_size:
            raise UnsupportedModelError(f"{dimensions.head_width=} is not a multiple of {target.vector_size}")
        self.dtype = target.dtype
        self._dimensions = dimensions
        self._target = target
        builders = {write: FunctionBuilder(target) for write in _WRITERS}
        for write, builder in builders.items():
            write(builder, dimensions)
        assembly = "\n".join(builder.format_function(write.__name__) for write, builder in builders.items())
        self._engine = compile_assembly(assembly, target, has_variables=True)
        self._functions = {
            write: _FFI.cast(builder.format_c_type(), self._engine.get_function_address(write.__name__))
            for write, builder in builders.items()
        }

    def pack_weights(self, weights: FloatArray) -> FloatArray:
        """Return the form of a float32 matrix [inner_count, column_count] that multiply_rows needs."""
        (inner_count, column_count), panel_width = weights.shape, codegen.get_panel_width(self._target)
        if column_count % panel_width:
            raise UnsupportedModelError(f"{column_count=} is not a multiple of {panel_width=}")
        panels = allocate_aligned(weights.size, np.dtype(np.float32)).reshape(-1, inner_count, panel_width)
        panels[:] = weights.reshape(inner_count, -1, panel_width).swapaxes(0, 1)
        return panels

    def multiply_rows(self, rows: FloatArray, panels: FloatArray, addend: FloatArray) -> FloatArray:
        """Return addend + rows @ weights. addend is one row or a matrix."""
        column_count = addend.shape[-1]
        output = self._allocate_matrix(len(rows), column_count)
        addend_stride = column_count if addend.ndim == 2 else 0
        self._call(
            codegen.write_product, rows, panels, addend, output, *rows.shape, column_count, addend_stride
        )
        return output

    def apply_gelu(self, inputs: FloatArray, in_place: bool) -> FloatArray:
        output = inputs if in_place else self._allocate_matrix(*inputs.shape)
        self._call(codegen.write_gelu, inputs, output, inputs.size)
        return output

    def backpropagate_gelu(self, inputs: FloatArray, gradient: FloatArray) -> None:
        """Overwrites gradient."""
        self._call(codegen.write_gelu_gradient, inputs, gradient, inputs.size)

    def normalize_sum(
        self, values: FloatArray, residual: FloatArray, scales: FloatArray, biases: FloatArray
    ) -> tuple[FloatArray, Normalization]:
        """Overwrites values."""
        output, inverse_deviations = self._allocate_matrix(*values.shape), np.empty(len(values), self.dtype)
        self._call(
            codegen.write_norm, values, residual, scales, biases, output, inverse_deviations, len(values)
        )
        return output, Normalization(values, inverse_deviations, scales)

    def backpropagate_norm(self, normalization: Normalization, gradient: FloatArray) -> None:
        """Overwrites gradient."""
        self._call(codegen.write_norm_gradient, *normalization, gradient, len(gradient))

    def attend_tokens(self, inputs: list[FloatArray], lengths: NDArray[np.int64]) -> FloatArray:
        """inputs are the queries, keys and values of consecutive samples with positive lengths."""
        output = self._allocate_matrix(*inputs[0].shape)
        self._call_attention(codegen.write_attention, [*inputs, output], lengths)
        return output

    def backpropagate_attention(
        self, inputs: list[FloatArray], lengths: NDArray[np.int64], gradient: FloatArray
    ) -> list[FloatArray]:
        gradients = [self._allocate_matrix(*gradient.shape) for _ in inputs]
        self._call_attention(codegen.write_attention_gradient, [*inputs, gradient, *gradients], lengths)
        return gradients

    def _call_attention(self, write: _Writer, matrices: list[FloatArray], lengths: NDArray[np.int64]) -> None:
        if lengths.min() < 1 or lengths.sum() != len(matrices[0]):
            raise InvalidInputError(f"lengths must be positive and sum to token_count={len(matrices[0])}")
        max_length, lane_count = int(lengths.max()), self._target.vector_size
        stride = max_length + -max_length % lane_count
        workspace = self._allocate_matrix(self._dimensions.head_width + 2 * max_length, stride)
        # Subnormal values in the unused lanes would be slow.
        workspace.fill(0)
        self._call(write, *matrices, lengths.cumsum() - lengths, lengths, workspace, len(lengths), stride)

    def _allocate_matrix(self, row_count: int, column_count: int) -> FloatArray:
        return allocate_aligned(row_count * column_count, self.dtype).reshape(row_count, column_count)

    def _call(self, write: _Writer, *arguments: FloatArray | int) -> None:
        self._functions[write](*(x if isinstance(x, int) else _FFI.from_buffer(x) for x in arguments))
