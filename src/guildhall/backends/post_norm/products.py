"""The product of a matrix, with one row per token, and frozen weights.

AMD processors add on other units than those that multiply, so plain products leave half of them idle.
Winograd's identity a*v + b*w = (a + w) * (b + v) - a*b - v*w trades a multiplication for two additions: the
sum of a*b belongs to the row, and that of v*w to the column. Applying it to two of every three terms
occupies both kinds of units equally. Rows and columns are first scaled to the same magnitude, which keeps the
error that of float32. See journal/encoder-products.md.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from guildhall.backends.compilation.ir import UnsupportedModelError, apply_operator
from guildhall.backends.compilation.native import Target, allocate_aligned
from guildhall.backends.interface import FloatArray
from guildhall.backends.post_norm.builder import FunctionBuilder, Integer, Pointer, Register

WINOGRAD_CPUS = "znver3", "znver4", "znver5"
# The inner indexes of a group, by the multiplication that they share.
PLAIN_GROUP = ((0,),)
WINOGRAD_GROUP = (0, 1), (2,)
WINOGRAD_GROUP_SIZE = 3
# The sums of a tile fill 3/4 or 1/2 of the registers.
PLAIN_TILE_ROW_COUNT = 6
WINOGRAD_TILE_ROW_COUNT = 4
# The next panel of weights arrives from memory while this many tiles use the current one.
PREFETCHING_TILE_COUNT = 8
# The squares of smaller elements may underflow. A row or column of them is scaled as if it had this size.
MIN_MAGNITUDE = 1e-18


class Panels(NamedTuple):
    """A float32 matrix [inner_count, column_count]."""

    # [panel, inner_count, panel_width].
    values: FloatArray
    # For Winograd's product, [2, column_count]: the divisor of each column of values, and its sum of v*w.
    column_terms: FloatArray | None = None


class _Tile(NamedTuple):
    # The last tile repeats the last row.
    rows: list[Integer]
    # The first of each vector.
    columns: list[Integer]


def prefers_winograd(target: Target) -> bool:
    """In float64, the conversions of the weights already occupy the adding units."""
    return target.cpu in WINOGRAD_CPUS and target.dtype == np.float32


def pack_plain_weights(weights: FloatArray, target: Target) -> Panels:
    (inner_count, column_count), panel_width = weights.shape, _get_panel_width(target)
    if column_count % panel_width:
        raise UnsupportedModelError(f"{column_count=} is not a multiple of {panel_width=}")
    panels = allocate_aligned(weights.size, np.dtype(np.float32)).reshape(-1, inner_count, panel_width)
    panels[:] = weights.reshape(inner_count, -1, panel_width).swapaxes(0, 1)
    return Panels(panels)


def pack_winograd_weights(weights: FloatArray, target: Target) -> Panels:
    """Zeros extend inner_count to whole groups in every lane."""
    magnitudes = np.sqrt(np.square(weights).mean(0) + np.float32(MIN_MAGNITUDE**2))
    padding_count = -len(weights) % (WINOGRAD_GROUP_SIZE * target.vector_size)
    scaled = np.pad(weights / magnitudes, ((0, padding_count), (0, 0)))
    pair_sums = (scaled[::WINOGRAD_GROUP_SIZE] * scaled[1::WINOGRAD_GROUP_SIZE]).sum(0, np.float64)
    column_terms = np.array([magnitudes, pair_sums], np.float32)
    return Panels(pack_plain_weights(scaled, target).values, column_terms)


def write_plain_product(code: FunctionBuilder) -> None:
    """output = addend + rows @ weights. An addend_stride of 0 adds one row to all."""
    rows, weights, addend, output = code.declare_pointers(4)
    row_count, inner_count, column_count, addend_stride = code.declare_integers(4)
    for tile in _write_tile_loop(code, row_count, column_count, PLAIN_TILE_ROW_COUNT):
        sums = [
            [code.create_variable((addend + row * addend_stride + x).load_vector()) for x in tile.columns]
            for row in tile.rows
        ]
        _write_inner_loop(code, tile, rows, weights, inner_count, sums, PLAIN_GROUP)
        for row, row_sums in zip(tile.rows, sums, strict=True):
            for column, total in zip(tile.columns, row_sums, strict=True):
                (output + row * column_count + column).store_vector(total.load_vector())


def write_row_scaling(code: FunctionBuilder) -> None:
    """Write the rows and row_terms of write_winograd_product. Beyond inner_count, output must have zeros."""
    rows, output, row_terms = code.declare_pointers(3)
    row_count, inner_count, padded_count = code.declare_integers(3)
    block_size = WINOGRAD_GROUP_SIZE * code.lane_count

    def load_group_elements(block: Pointer, index: int) -> Register:
        lanes = ", ".join(f"i32 {lane}" for lane in range(index, block_size, WINOGRAD_GROUP_SIZE))
        block_type = f"<{block_size} x float>"
        templates = [
            f"load {block_type}, ptr {{0}}, align 4",
            f"shufflevector {block_type} {{last}}, {block_type} poison, {{integers}} <{lanes}>",
        ]
        return Register(code.write_instructions(templates, block.name))

    for row in code.write_loop(row_count):
        source, scaled, total = rows + row * inner_count, output + row * padded_count, code.create_variable(0)
        for column in code.write_loop(inner_count, code.lane_count):
            value = (source + column).load_vector()
            total.store_vector(total.load_vector() + value * value)
        mean_square = code.reduce_lanes("add", total.load_vector()) / inner_count.broadcast_value()
        magnitude = code.evaluate_expression(apply_operator("sqrt", mean_square + MIN_MAGNITUDE**2))
        factor = code.evaluate_expression(1 / magnitude)
        for column in code.write_loop(inner_count, code.lane_count):
            (scaled + column).store_vector((source + column).load_vector() * factor)
        total.store_vector(0)
        for column in code.write_loop(padded_count, block_size):
            first, second = (load_group_elements(scaled + column, index) for index in WINOGRAD_GROUP[0])
            total.store_vector(total.load_vector() + first * second)
        (row_terms + row).store_element(magnitude)
        (row_terms + row_count + row).store_element(code.reduce_lanes("add", total.load_vector()))


def write_winograd_product(code: FunctionBuilder) -> None:
    """Like write_plain_product, with the results of write_row_scaling and pack_winograd_weights."""
    rows, row_terms, weights, column_terms, addend, output = code.declare_pointers(6)
    row_count, inner_count, column_count, addend_stride = code.declare_integers(4)
    for tile in _write_tile_loop(code, row_count, column_count, WINOGRAD_TILE_ROW_COUNT):
        sums = [[code.create_variable(0) for _ in tile.columns] for _ in tile.rows]
        _write_inner_loop(code, tile, rows, weights, inner_count, sums, WINOGRAD_GROUP)
        for row, row_sums in zip(tile.rows, sums, strict=True):
            row_magnitude = (row_terms + row).broadcast_element()
            row_pair_sum = (row_terms + row_count + row).broadcast_element()
            for column, total in zip(tile.columns, row_sums, strict=True):
                pair_sum = (column_terms + column_count + column).load_vector() + row_pair_sum
                product = (total.load_vector() - pair_sum) * (column_terms + column).load_vector()
                result = product * row_magnitude + (addend + row * addend_stride + column).load_vector()
                (output + row * column_count + column).store_vector(result)


def _get_panel_width(target: Target) -> int:
    return target.register_count // 8 * target.vector_size


def _write_tile_loop(
    code: FunctionBuilder, row_count: Integer, column_count: Integer, tile_row_count: int
) -> Iterator[_Tile]:
    panel_width = _get_panel_width(code.target)
    for column in code.write_loop(column_count, panel_width):
        for row in code.write_loop(row_count, tile_row_count):
            yield _Tile(
                [(row + index).clamp_below(row_count) for index in range(tile_row_count)],
                [column + offset for offset in range(0, panel_width, code.lane_count)],
            )


def _write_inner_loop(
    code: FunctionBuilder,
    tile: _Tile,
    rows: Pointer,
    weights: Pointer,
    inner_count: Integer,
    sums: list[list[Pointer]],
    group: tuple[tuple[int, ...], ...],
) -> None:
    panel_width = _get_panel_width(code.target)
    panel = weights.cast_elements("float") + tile.columns[0] * inner_count
    starts = [rows + row * inner_count for row in tile.rows]
    prefetch_step = max(1, panel_width // PREFETCHING_TILE_COUNT)
    tile_index = (tile.rows[0] // len(tile.rows)).clamp_below(PREFETCHING_TILE_COUNT)
    next_panel = panel + inner_count * (tile_index * prefetch_step + panel_width)
    for inner in code.write_loop(inner_count, sum(map(len, group))):
        (next_panel + inner * prefetch_step).prefetch_line()
        for indexes in group:
            vectors = [
                [
                    (panel + inner * panel_width + (index * panel_width + x)).load_float32_vector()
                    for index in indexes
                ]
                for x in range(0, panel_width, code.lane_count)
            ]
            for start, row_sums in zip(starts, sums, strict=True):
                x = [(start + inner + index).broadcast_element() for index in indexes]
                for total, w in zip(row_sums, vectors, strict=True):
                    term = x[0] * w[0] if len(indexes) == 1 else (x[0] + w[1]) * (x[1] + w[0])
                    total.store_vector(total.load_vector() + term)
