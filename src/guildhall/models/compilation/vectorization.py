"""SIMD along a tensor axis, for programs that run one sample at a time. See journal/gradient-passes.md."""

import math
from dataclasses import replace

from guildhall.models.compilation.indexing import materialize_value, substitute_access, substitute_indexes
from guildhall.models.compilation.ir import (
    Access,
    Axis,
    Expression,
    Kernel,
    Reduction,
    count_iterations,
    iterate_nodes,
    list_reductions,
    transform_nodes,
)

# Costs relative to one vector operation: one strided element, and one reduction across the lanes.
_STRIDED_COST = 3
_HORIZONTAL_COST = 12
# A copy of the weights serves about this many samples.
_EXPECTED_SAMPLE_COUNT = 8


def vectorize_kernel(kernel: Kernel, vector_size: int) -> list[Kernel]:
    """Return the cheapest vector form of kernel, preceded by the transpositions of its reused operands."""
    candidates = [_split_output_axis(kernel, axis, vector_size) for axis, _ in kernel.output.strides]
    kernel = min([*candidates, _split_reductions(kernel, vector_size)], key=_estimate_cost)
    iteration_count = max(count_iterations(node.axes) for node in iterate_nodes(kernel.value))
    copies: dict[Expression, Kernel] = {
        load: _transpose_load(load, kernel)
        for load in kernel.loads
        if _is_strided(load, kernel) and load.row is None and count_iterations(load.axes) < iteration_count
    }
    value = transform_nodes(kernel.value, lambda node: copies[node].output if node in copies else node)
    return [*copies.values(), replace(kernel, value=value)]


def _split_output_axis(kernel: Kernel, axis: Axis, vector_size: int) -> Kernel:
    lanes = Axis(math.gcd(axis.size, vector_size))
    indexes = {axis: (0, {Axis(axis.size // lanes.size): lanes.size, lanes: 1})}
    return Kernel(substitute_access(kernel.output, indexes), substitute_indexes(kernel.value, indexes), lanes)


def _split_reductions(kernel: Kernel, vector_size: int) -> Kernel:
    """Vectorize the innermost reductions, each of which then ends with a reduction across the lanes."""
    innermost = [node for node in list_reductions(kernel.value) if not list_reductions(node.body)]
    lanes = Axis(math.gcd(vector_size, *(node.axis.size for node in innermost)))

    def split_reduction(node: Expression) -> Expression:
        if not isinstance(node, Reduction) or node not in innermost:
            return node
        outer = Axis(node.axis.size // lanes.size)
        body = substitute_indexes(node.body, {node.axis: (0, {outer: lanes.size, lanes: 1})})
        return Reduction(node.operator, lanes, Reduction(node.operator, outer, body))

    return Kernel(kernel.output, transform_nodes(kernel.value, split_reduction), lanes)


def _is_strided(access: Access, kernel: Kernel) -> bool:
    return kernel.vector_axis in access.axes and (kernel.vector_axis, 1) not in access.strides


def _estimate_cost(kernel: Kernel) -> float:
    cost = 0.0
    for node in kernel.output, *iterate_nodes(kernel.value):
        if isinstance(node, Access) and _is_strided(node, kernel):
            is_shared = node is not kernel.output and not node.buffer.is_per_sample
            cost += _STRIDED_COST * count_iterations(node.axes) / (_EXPECTED_SAMPLE_COUNT if is_shared else 1)
        elif isinstance(node, Reduction) and node.axis is kernel.vector_axis:
            cost += _HORIZONTAL_COST * count_iterations(node.axes)
        else:
            cost += count_iterations(node.axes - {kernel.vector_axis})
    return cost


def _transpose_load(load: Access, kernel: Kernel) -> Kernel:
    """Return a copy of load that is contiguous along the vector axis, and then along the reduced axes."""
    axes = sorted(dict(load.strides), key=lambda x: (x is kernel.vector_axis, x not in kernel.output.axes))
    return replace(materialize_value(load, axes), vector_axis=kernel.vector_axis)
