"""The kernels of a transformer layer. Matrices are row-major, with one row per token and no padding.

A row's result depends only on its own sample, and not on the position of that sample in the batch.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from guildhall.backends.compilation.elementwise import ELEMENTWISE_OPERATORS
from guildhall.backends.compilation.elementwise_float64 import FLOAT64_OPERATORS
from guildhall.backends.compilation.ir import Expression, Operand, apply_operator
from guildhall.backends.compilation.native import Target
from guildhall.backends.post_norm.builder import FunctionBuilder, Integer, Pointer

TILE_ROW_COUNT = 6
# The next panel of weights arrives from memory while this many tiles use the current one.
PREFETCHING_TILE_COUNT = 8
# Enough independent sums to hide the latency of a multiplication.
ATTENTION_TILE_ROW_COUNT = 4


class Dimensions(NamedTuple):
    width: int
    head_count: int
    norm_epsilon: float

    @property
    def head_width(self) -> int:
        return self.width // self.head_count


class _Matrix(NamedTuple):
    start: Pointer
    row_stride: Integer | int
    column_stride: Integer | int = 1

    def locate_element(self, row: Integer, column: Integer) -> Pointer:
        return self.start + row * self.row_stride + column * self.column_stride

    def transpose(self) -> "_Matrix":
        return _Matrix(self.start, self.column_stride, self.row_stride)


def get_panel_width(target: Target) -> int:
    """Return the column count of a panel of weights. The sums of one tile fill 3/4 of the registers."""
    return target.register_count * 3 // 4 // TILE_ROW_COUNT * target.vector_size


def write_product(code: FunctionBuilder, _: Dimensions) -> None:
    """output = addend + rows @ weights, with float32 weights of shape [panel, inner_count, panel_width].

    An addend_stride of 0 adds one row to all. addend may be output.
    """
    rows, weights, addend, output = code.declare_pointers(4)
    row_count, inner_count, column_count, addend_stride = code.declare_integers(4)
    panel_width = get_panel_width(code.target)
    offsets = range(0, panel_width, code.lane_count)
    for column in code.write_loop(column_count, panel_width):
        panel = weights.cast_elements("float") + column * inner_count
        for first_row in code.write_loop(row_count, TILE_ROW_COUNT):
            # The last tile repeats the last row. It reads all its addends before it stores any sum.
            tile_rows = [(first_row + index).clamp_below(row_count) for index in range(TILE_ROW_COUNT)]
            starts = [rows + row * inner_count for row in tile_rows]
            addends = [addend + row * addend_stride + column for row in tile_rows]
            sums = [[code.create_variable((x + offset).load_vector()) for offset in offsets] for x in addends]
            prefetch_step = max(1, panel_width // PREFETCHING_TILE_COUNT)
            tile_index = (first_row // TILE_ROW_COUNT).clamp_below(PREFETCHING_TILE_COUNT)
            next_panel = panel + inner_count * (tile_index * prefetch_step + panel_width)
            for inner in code.write_loop(inner_count):
                (next_panel + inner * prefetch_step).prefetch_line()
                vectors = [(panel + inner * panel_width + offset).load_float32_vector() for offset in offsets]
                for start, row_sums in zip(starts, sums, strict=True):
                    _add_products(row_sums, (start + inner).broadcast_element(), vectors)
            for row, row_sums in zip(tile_rows, sums, strict=True):
                for offset, total in zip(offsets, row_sums, strict=True):
                    (output + row * column_count + column + offset).store_vector(total.load_vector())


def write_gelu(code: FunctionBuilder, _: Dimensions) -> None:
    """inputs may be output."""
    inputs, output = code.declare_pointers(2)
    (size,) = code.declare_integers(1)
    for index in code.write_loop(size, code.lane_count):
        (output + index).store_vector(_get_operator(code, "gelu")((inputs + index).load_vector()))


def write_gelu_gradient(code: FunctionBuilder, _: Dimensions) -> None:
    """Replaces the gradient at the output with that at inputs."""
    inputs, gradient = code.declare_pointers(2)
    (size,) = code.declare_integers(1)
    for index in code.write_loop(size, code.lane_count):
        operands = (gradient + index).load_vector(), (inputs + index).load_vector()
        (gradient + index).store_vector(_get_operator(code, "gelu_backward")(*operands))


def write_norm(code: FunctionBuilder, dimensions: Dimensions) -> None:
    """output = layer_norm(values + residual). values becomes the result before scales and biases."""
    values, residual, scales, biases, output, inverse_deviations = code.declare_pointers(6)
    (row_count,) = code.declare_integers(1)
    width = dimensions.width
    for row in code.write_loop(row_count):
        total = code.create_variable(0)
        for column in code.write_loop(width, code.lane_count):
            index = row * width + column
            value = code.evaluate_expression(
                (values + index).load_vector() + (residual + index).load_vector()
            )
            (values + index).store_vector(value)
            total.store_vector(total.load_vector() + value)
        mean = code.evaluate_expression(code.reduce_lanes("add", total.load_vector()) / width)
        total.store_vector(0)
        for column in code.write_loop(width, code.lane_count):
            deviation = (values + row * width + column).load_vector() - mean
            total.store_vector(total.load_vector() + deviation * deviation)
        variance = code.reduce_lanes("add", total.load_vector()) / width + dimensions.norm_epsilon
        factor = code.evaluate_expression(1 / apply_operator("sqrt", variance))
        (inverse_deviations + row).store_element(factor)
        for column in code.write_loop(width, code.lane_count):
            index = row * width + column
            value = code.evaluate_expression(((values + index).load_vector() - mean) * factor)
            (values + index).store_vector(value)
            (output + index).store_vector(
                value * (scales + column).load_vector() + (biases + column).load_vector()
            )


def write_norm_gradient(code: FunctionBuilder, dimensions: Dimensions) -> None:
    """Replaces the gradient at the output of write_norm with that at its inputs."""
    normalized, inverse_deviations, scales, gradient = code.declare_pointers(4)
    (row_count,) = code.declare_integers(1)
    width = dimensions.width

    def load_terms(row: Integer, column: Integer) -> tuple[Expression, Expression]:
        scaled = (gradient + row * width + column).load_vector() * (scales + column).load_vector()
        return scaled, (normalized + row * width + column).load_vector()

    for row in code.write_loop(row_count):
        total, product_total = code.create_variable(0), code.create_variable(0)
        for column in code.write_loop(width, code.lane_count):
            scaled, value = load_terms(row, column)
            total.store_vector(total.load_vector() + scaled)
            product_total.store_vector(product_total.load_vector() + scaled * value)
        mean, product_mean = (
            code.evaluate_expression(code.reduce_lanes("add", variable.load_vector()) / width)
            for variable in (total, product_total)
        )
        factor = (inverse_deviations + row).broadcast_element()
        for column in code.write_loop(width, code.lane_count):
            scaled, value = load_terms(row, column)
            (gradient + row * width + column).store_vector((scaled - mean - value * product_mean) * factor)


def write_attention(code: FunctionBuilder, dimensions: Dimensions) -> None:
    """Parameters: queries, keys, values and output, followed by those of _write_head_loop."""
    for head, (queries, keys, values, output) in _write_head_loop(code, dimensions, matrix_count=4):
        head.write_mixture(head.write_probabilities(queries, keys).transpose(), values, output)


def write_attention_gradient(code: FunctionBuilder, dimensions: Dimensions) -> None:
    """Parameters: queries, keys, values, the gradient at the output, and those at the first three."""
    for head, matrices in _write_head_loop(code, dimensions, matrix_count=7):
        queries, keys, values, gradient, query_gradient, key_gradient, value_gradient = matrices
        probabilities = head.write_probabilities(queries, keys)
        head.write_mixture(probabilities, gradient, value_gradient)
        score_gradient = head.write_score_gradient(probabilities, gradient, values)
        head.write_mixture(score_gradient.transpose(), keys, query_gradient)
        head.write_mixture(score_gradient, queries, key_gradient)


class _Head:
    """Writes the attention of one head on one sample of length tokens.

    A square matrix has one row per key and one lane per query, so a softmax combines no lanes. Those beyond
    the last query hold arbitrary values.
    """

    def __init__(
        self, code: FunctionBuilder, head_width: int, length: Integer, workspace: Pointer, stride: Integer
    ) -> None:
        self._code = code
        self._head_width = head_width
        self._length = length
        self._transposed = _Matrix(workspace, stride)
        self._probabilities = _Matrix(workspace + stride * head_width, stride)
        self._score_gradient = _Matrix(workspace + stride * (length + head_width), stride)

    def write_probabilities(self, queries: _Matrix, keys: _Matrix) -> _Matrix:
        code, scores = self._code, self._probabilities
        self._write_scaled_similarities(keys, queries, scores)
        for column in code.write_loop(self._length, code.lane_count):
            maximum, total = code.create_variable(-math.inf), code.create_variable(0)
            for (vector,) in self._write_key_loop(column, scores):
                maximum.store_vector(apply_operator("clamp_min", vector.load_vector(), maximum.load_vector()))
            for (vector,) in self._write_key_loop(column, scores):
                vector.store_vector(_get_operator(code, "exp")(vector.load_vector() - maximum.load_vector()))
                total.store_vector(total.load_vector() + vector.load_vector())
            factor = code.evaluate_expression(1 / total.load_vector())
            for (vector,) in self._write_key_loop(column, scores):
                vector.store_vector(vector.load_vector() * factor)
        return scores

    def write_score_gradient(self, probabilities: _Matrix, gradient: _Matrix, values: _Matrix) -> _Matrix:
        """Return the gradient at the unscaled products of keys and queries."""
        code, result = self._code, self._score_gradient
        self._write_scaled_similarities(values, gradient, result)
        for column in code.write_loop(self._length, code.lane_count):
            mean = code.create_variable(0)
            for vector, probability in self._write_key_loop(column, result, probabilities):
                mean.store_vector(mean.load_vector() + vector.load_vector() * probability.load_vector())
            for vector, probability in self._write_key_loop(column, result, probabilities):
                vector.store_vector((vector.load_vector() - mean.load_vector()) * probability.load_vector())
        return result

    def write_mixture(self, factors: _Matrix, vectors: _Matrix, output: _Matrix) -> None:
        self._write_small_product(factors, vectors, output, self._length, self._head_width, scale=1)

    def _write_scaled_similarities(self, left: _Matrix, right: _Matrix, output: _Matrix) -> None:
        """output = left @ right.T / sqrt(head_width)."""
        code, scale = self._code, self._head_width**-0.5
        for row in code.write_loop(self._length):
            for column in code.write_loop(self._head_width):
                value = right.locate_element(row, column).broadcast_element()
                self._transposed.locate_element(column, row).store_element(value)
        self._write_small_product(left, self._transposed, output, self._head_width, self._length, scale)

    def _write_small_product(
        self,
        left: _Matrix,
        right: _Matrix,
        output: _Matrix,
        inner_count: Integer | int,
        column_count: Integer | int,
        scale: float,
    ) -> None:
        code = self._code
        for first_row in code.write_loop(self._length, ATTENTION_TILE_ROW_COUNT):
            rows = [
                (first_row + index).clamp_below(self._length) for index in range(ATTENTION_TILE_ROW_COUNT)
            ]
            for column in code.write_loop(column_count, code.lane_count):
                sums = [code.create_variable(0) for _ in rows]
                for inner in code.write_loop(inner_count):
                    factors = [left.locate_element(row, inner).broadcast_element() for row in rows]
                    _add_products(sums, right.locate_element(inner, column).load_vector(), factors)
                for row, total in zip(rows, sums, strict=True):
                    output.locate_element(row, column).store_vector(total.load_vector() * scale)

    def _write_key_loop(self, column: Integer, *matrices: _Matrix) -> Iterator[list[Pointer]]:
        for row in self._code.write_loop(self._length):
            yield [matrix.locate_element(row, column) for matrix in matrices]


def _write_head_loop(
    code: FunctionBuilder, dimensions: Dimensions, matrix_count: int
) -> Iterator[tuple[_Head, list[_Matrix]]]:
    """Declares the matrices, then first_rows, lengths, workspace, sample_count and stride.

    workspace has head_width + 2 * max(lengths) rows of stride elements: max(lengths), in whole vectors.
    """
    *matrices, first_rows, lengths, workspace = code.declare_pointers(matrix_count + 3)
    sample_count, stride = code.declare_integers(2)
    for sample in code.write_loop(sample_count):
        first_row, length = ((x.cast_elements("i64") + sample).load_integer() for x in (first_rows, lengths))
        head = _Head(code, dimensions.head_width, length, workspace, stride)
        for column in code.write_loop(dimensions.width, dimensions.head_width):
            yield (
                head,
                [_Matrix(x + first_row * dimensions.width + column, dimensions.width) for x in matrices],
            )


def _add_products(sums: Sequence[Pointer], factor: Operand, vectors: Sequence[Expression]) -> None:
    for total, vector in zip(sums, vectors, strict=True):
        total.store_vector(total.load_vector() + vector * factor)


def _get_operator(code: FunctionBuilder, name: str) -> Callable[..., Expression]:
    return (FLOAT64_OPERATORS if code.target.dtype == np.float64 else ELEMENTWISE_OPERATORS)[name]
