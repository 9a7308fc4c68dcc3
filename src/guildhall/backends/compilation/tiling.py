"""The choice of a kernel's register tile and loop order."""

import itertools
import math

from guildhall.backends.compilation.ir import (
    Access,
    Axis,
    Kernel,
    count_iterations,
    list_loads,
    list_reductions,
)

# The unroll factor of each unrolled axis.
Tile = dict[Axis, int]
# Two FMA units with a latency of four cycles need 8 independent accumulators. Exactly 8 lose 6%.
_PIPELINE_DEPTH = 8.5
# The unroll factor of an innermost loop.
_UNROLL_FACTOR = 4
# The cost of loading a vector or broadcasting a scalar, relative to an FMA.
_LOAD_COST = 0.25


def find_transposed_axis(kernel: Kernel, load: Access, lane_count: int) -> Axis | None:
    """Return the axis along which a lookup can read a vector from each lane's row, instead of gathering."""
    if load.row is None or kernel.vector_axis or lane_count == 1 or not kernel.output.buffer.is_per_sample:
        return None
    axes = frozenset() if load.buffer.is_per_sample else kernel.output.axes - load.row.axes
    return next((x for x, stride in load.strides if stride == 1 and x in axes and x.size >= lane_count), None)


def find_copied_row_axis(kernel: Kernel) -> Axis | None:
    """Return the axis along which a transposing copy can load whole vectors, instead of gathering."""
    load, lanes = kernel.value, kernel.vector_axis
    if not isinstance(load, Access) or load.row or lanes is None or lanes.size.bit_count() != 1:
        return None
    if dict(load.strides).get(lanes, 1) == 1:
        return None
    axes = (axis for axis, stride in load.strides if stride == 1 and axis in kernel.output.axes)
    return next((axis for axis in axes if axis.size % lanes.size == 0), None)


def choose_tile(kernel: Kernel, lane_count: int, register_count: int) -> Tile:
    """Return the tile that minimizes the loads per iteration of the kernel's most expensive reduction."""
    if kernel.vector_axis and (row_axis := find_copied_row_axis(kernel)):
        return {row_axis: kernel.vector_axis.size}
    for load in kernel.loads:
        if transposed_axis := find_transposed_axis(kernel, load, lane_count):
            return {transposed_axis: lane_count}
    reductions = [node for node in list_reductions(kernel.value) if node.axis is not kernel.vector_axis]
    if not reductions:
        return {axis: math.gcd(axis.size, _UNROLL_FACTOR) for axis in order_loops(kernel)[-1:]}
    reduction = max(reductions, key=lambda node: count_iterations(node.body.axes))
    loads = list_loads(reduction)
    all_axes = dict.fromkeys([*dict(kernel.output.strides), *(node.axis for node in reductions)])
    axes = [axis for axis in all_axes if axis in reduction.axes - {kernel.vector_axis}]
    streams = [load for load in loads if reduction.axis in load.axes]

    def estimate_tile_cost(tile: Tile) -> float:
        load_count = sum(math.prod(tile[axis] for axis in tile.keys() & load.axes) for load in streams)
        return _LOAD_COST * load_count + max(math.prod(tile.values()), _PIPELINE_DEPTH)

    def estimate_cost(tile: Tile) -> tuple[float, int]:
        """Return the cost per iteration, with the smaller tiles at the end of each axis, and the size."""
        # The factor and the number of the tiles of each kind, per element of the axis.
        kinds = [
            [(factor, axis.size // factor / axis.size), (axis.size % factor, 1 / axis.size)]
            for axis, factor in tile.items()
        ]
        cost = sum(
            estimate_tile_cost({axis: factor for axis, (factor, _) in zip(tile, kind, strict=True)})
            * math.prod(count for _, count in kind)
            for kind in itertools.product(*kinds)
            if all(factor for factor, _ in kind)
        )
        return cost, math.prod(tile.values())

    tile = min(_list_tiles(kernel, axes, register_count), key=estimate_cost)
    # The operands along the last axis stay in registers, so that axis has the smaller factor.
    tile = dict(sorted(tile.items(), key=lambda item: -item[1]))
    is_small_body = not any(child.children for child in reduction.body.children)
    return tile | {reduction.axis: math.gcd(reduction.axis.size, _UNROLL_FACTOR if is_small_body else 1)}


def _list_tiles(kernel: Kernel, axes: list[Axis], register_count: int) -> list[Tile]:
    """Return the tiles of at most two axes whose accumulators and operands fit in the registers."""
    limit = register_count * 3 // 4
    # Only the loop over an axis of the output can end with a smaller tile.
    candidates = {
        axis: [
            n for n in range(1, min(axis.size, limit) + 1) if axis in kernel.output.axes or axis.size % n == 0
        ]
        for axis in axes
    }
    return [
        dict(zip(pair, factors, strict=True))
        for pair in itertools.combinations(axes, min(2, len(axes)))
        for factors in itertools.product(*(candidates[axis] for axis in pair))
        if math.prod(factors) <= limit
    ]


def order_loops(kernel: Kernel) -> list[Axis]:
    """Return the output's axes, outermost first, so that inner loops reuse the vectors of a reduction."""
    vector_axes = {
        axis
        for node in list_reductions(kernel.value)
        for load in list_loads(node)
        if kernel.is_vector(load)
        for axis in load.axes
    }
    if kernel.vector_axis and not kernel.output.buffer.is_per_sample:
        # A gradient's sum is larger than its factors, so it is written in the order of memory.
        vector_axes.clear()
    strides = {axis: stride for axis, stride in kernel.output.strides if axis is not kernel.vector_axis}
    return sorted(strides, key=lambda axis: (axis not in vector_axes, -strides[axis]))
