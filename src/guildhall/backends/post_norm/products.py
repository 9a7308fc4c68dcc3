"""The products of a matrix, with one row per token, and frozen weights: in floats, or in 16-bit integers.

x86 processors multiply pairs of 16-bit integers as fast as single floats. A pair occupies the 32 bits of
one float, so both products share their layout and loops. See journal/integer-products.md.
"""

import math
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np

from guildhall.backends.compilation.ir import Expression, Operand, UnsupportedModelError, apply_operator
from guildhall.backends.compilation.native import Target, allocate_aligned
from guildhall.backends.interface import FloatArray
from guildhall.backends.post_norm.builder import FunctionBuilder, Integer, Pointer, Register

TILE_ROW_COUNT = 6
# The next panel of weights arrives from memory while this many tiles use the current one.
PREFETCHING_TILE_COUNT = 8
# The norm of a row or column before it is rounded. Rounding adds at most 2**7 to that of 2**16 elements, so
# each element fits in 16 bits and, by the Cauchy-Schwarz inequality, each dot product in 32.
ROW_NORM = 2**15 - 2**7 - 1
MAX_COLUMN_NORM = 2**16 - 2**7
# The squares of a smaller row's elements may underflow. It is scaled as if it had this norm.
MIN_NORM = 1e-15
# Adding this rounds a float32 to an integer, which is then in the low bits of the sum.
_ROUNDING_OFFSET = 1.5 * 2**23
# By lane count. Each multiplies 16-bit integers, and adds adjacent products.
_PAIR_INTRINSICS = {8: "llvm.x86.avx2.pmadd.wd", 16: "llvm.x86.avx512.pmaddw.d.512"}


class Panels(NamedTuple):
    """A matrix [inner_count, column_count] as [panel, inner_count, panel_width] elements of 32 bits."""

    values: FloatArray
    # With pairs of integers, which halve inner_count: the value of 1 in each column.
    column_units: FloatArray | None = None


class _Tile(NamedTuple):
    # The last tile repeats the last row.
    rows: list[Integer]
    # The first of each vector.
    columns: list[Integer]


def has_integer_products(target: Target) -> bool:
    return {8: "+avx2", 16: "+avx512bw"}.get(target.vector_size) in target.features.split(",")


def pack_floats(weights: FloatArray, target: Target) -> Panels:
    """weights has elements of 32 bits."""
    (inner_count, column_count), panel_width = weights.shape, _get_panel_width(target)
    if column_count % panel_width:
        raise UnsupportedModelError(f"{column_count=} is not a multiple of {panel_width=}")
    panels = allocate_aligned(weights.size, weights.dtype).reshape(-1, inner_count, panel_width)
    panels[:] = weights.reshape(inner_count, -1, panel_width).swapaxes(0, 1)
    return Panels(panels)


def pack_integers(weights: FloatArray, target: Target) -> Panels:
    """inner_count is a multiple of the lane count, because it is the column count of another matrix."""
    norms, maximums = np.linalg.norm(weights, axis=0), np.abs(weights).max(0)
    units = np.maximum(norms / MAX_COLUMN_NORM, maximums.clip(MIN_NORM) / ROW_NORM)
    pairs = np.rint(weights / units).T.astype(np.int16, order="C").view(np.int32).T
    return Panels(pack_floats(pairs, target).values, units)


def write_product(code: FunctionBuilder) -> None:
    """output = addend + rows @ weights, with float32 weights. An addend_stride of 0 adds one row to all."""
    rows, weights, addend, output = code.declare_pointers(4)
    row_count, inner_count, column_count, addend_stride = code.declare_integers(4)
    for tile in _write_tile_loop(code, row_count, column_count):
        sums = [
            [code.create_variable((addend + row * addend_stride + x).load_vector()) for x in tile.columns]
            for row in tile.rows
        ]
        _write_inner_loop(code, tile, rows, weights, inner_count, sums, lambda total, x, y: total + x * y)
        for row, row_sums in zip(tile.rows, sums, strict=True):
            for column, total in zip(tile.columns, row_sums, strict=True):
                (output + row * column_count + column).store_vector(total.load_vector())


def write_rounding(code: FunctionBuilder) -> None:
    """output * row_units = rows, with 16-bit integers in output. A row that is not finite has such a unit."""
    rows, output, row_units = code.declare_pointers(3)
    row_count, inner_count = code.declare_integers(2)
    halves = f"<{code.lane_count} x i16>"
    templates = ["bitcast {floats} {0} to {integers}", f"trunc {{integers}} {{last}} to {halves}"]
    for row in code.write_loop(row_count):
        start, total = rows + row * inner_count, code.create_variable(0)
        for column in code.write_loop(inner_count, code.lane_count):
            value = (start + column).load_vector()
            total.store_vector(total.load_vector() + value * value)
        norm = apply_operator("sqrt", code.reduce_lanes("add", total.load_vector()) + MIN_NORM**2)
        (row_units + row).store_element(norm / ROW_NORM)
        factor = code.evaluate_expression(ROW_NORM / norm)
        for column in code.write_loop(inner_count, code.lane_count):
            rounded = code.evaluate_expression((start + column).load_vector() * factor + _ROUNDING_OFFSET)
            address = output.cast_elements("i16") + row * inner_count + column
            integers = code.write_instructions(templates, rounded.name)
            code.write_statement(f"store {halves} {{0}}, ptr {{1}}, align 2", integers, address.name)


def write_integer_product(code: FunctionBuilder) -> None:
    """Like write_product, with the results of write_rounding and pack_integers."""
    rows, row_units, weights, column_units, addend, output = code.declare_pointers(6)
    row_count, pair_count, column_count, addend_stride = code.declare_integers(4)
    halves = f"<{2 * code.lane_count} x i16>"

    def cast_bits(value: Operand, type_name: str) -> str:
        template = f"bitcast {{floats}} {{0}} to {type_name}"
        return code.write_instructions([template], code.evaluate_expression(value).name)

    def add_pair_products(total: Expression, left: Expression, right: Expression) -> Expression:
        templates = [
            f"call {{integers}} @{_PAIR_INTRINSICS[code.lane_count]}({halves} {{1}}, {halves} {{2}})",
            "add {integers} {0}, {last}",
            "bitcast {integers} {last} to {floats}",
        ]
        operands = cast_bits(total, "{integers}"), cast_bits(left, halves), cast_bits(right, halves)
        return Register(code.write_instructions(templates, *operands))

    for tile in _write_tile_loop(code, row_count, column_count):
        sums = [[code.create_variable(0) for _ in tile.columns] for _ in tile.rows]
        _write_inner_loop(code, tile, rows, weights, pair_count, sums, add_pair_products)
        for row, row_sums in zip(tile.rows, sums, strict=True):
            row_unit = (row_units + row).broadcast_element()
            for column, total in zip(tile.columns, row_sums, strict=True):
                integers = cast_bits(total.load_vector(), "{integers}")
                product = Register(code.write_instructions(["sitofp {integers} {0} to {floats}"], integers))
                (output + row * column_count + column).store_vector(
                    product * (column_units + column).load_vector() * row_unit
                    + (addend + row * addend_stride + column).load_vector()
                )


def _get_panel_width(target: Target) -> int:
    """The sums of one tile fill 3/4 of the registers."""
    return target.register_count * 3 // 4 // TILE_ROW_COUNT * target.vector_size


def _write_tile_loop(code: FunctionBuilder, row_count: Integer, column_count: Integer) -> Iterator[_Tile]:
    panel_width = _get_panel_width(code.target)
    for column in code.write_loop(column_count, panel_width):
        for row in code.write_loop(row_count, TILE_ROW_COUNT):
            yield _Tile(
                [(row + index).clamp_below(row_count) for index in range(TILE_ROW_COUNT)],
                [column + offset for offset in range(0, panel_width, code.lane_count)],
            )


def _write_inner_loop(
    code: FunctionBuilder,
    tile: _Tile,
    rows: Pointer,
    weights: Pointer,
    inner_count: Integer,
    sums: list[list[Pointer]],
    add_product: Callable[[Expression, Expression, Expression], Expression],
) -> None:
    panel_width = _get_panel_width(code.target)
    panel = weights.cast_elements("float") + tile.columns[0] * inner_count
    starts = [rows + row * inner_count for row in tile.rows]
    prefetch_step = math.ceil(panel_width / PREFETCHING_TILE_COUNT)
    tile_index = (tile.rows[0] // TILE_ROW_COUNT).clamp_below(PREFETCHING_TILE_COUNT)
    next_panel = panel + inner_count * (tile_index * prefetch_step + panel_width)
    for inner in code.write_loop(inner_count):
        (next_panel + inner * prefetch_step).prefetch_line()
        offsets = range(0, panel_width, code.lane_count)
        vectors = [(panel + inner * panel_width + offset).load_float32_vector() for offset in offsets]
        for start, row_sums in zip(starts, sums, strict=True):
            factor = (start + inner).broadcast_element()
            for total, vector in zip(row_sums, vectors, strict=True):
                total.store_vector(add_product(total.load_vector(), vector, factor))
