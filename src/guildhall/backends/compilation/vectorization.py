"""SIMD along a tensor axis, for programs that run one sample at a time. See journal/gradient-passes.md."""

from collections import Counter
from collections.abc import Collection, Hashable, Sequence
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from guildhall.backends.compilation.indexing import (
    materialize_value,
    replace_buffers,
    substitute_access,
    substitute_indexes,
)
from guildhall.backends.compilation.ir import (
    Access,
    Axis,
    Buffer,
    Expression,
    Kernel,
    Reduction,
    Source,
    apply_operator,
    count_iterations,
    iterate_nodes,
    list_reductions,
    transform_nodes,
)

# Costs relative to one vector operation: one strided element, and one reduction across the lanes.
_STRIDED_COST = 3
_HORIZONTAL_COST = 12
# A copy of the weights, or of a sum over the samples, serves about this many samples.
_EXPECTED_SAMPLE_COUNT = 8


def vectorize_kernel(kernel: Kernel, vector_size: int) -> list[Kernel]:
    """Return the cheapest vector form of kernel."""
    candidates = [
        [part for member in group for part in _choose_vector_axis(member, vector_size)]
        for group in ([kernel], _separate_reductions(kernel))
    ]
    return [
        result for part in min(candidates, key=_estimate_total_cost) for result in _transpose_operands(part)
    ]


def create_copy(destination: Buffer, source: Buffer, vector_size: int) -> list[Kernel]:
    strides = ((Axis(source.size), 1),)
    return vectorize_kernel(Kernel(Access(destination, 0, strides), Access(source, 0, strides)), vector_size)


def merge_equal_copies(kernels: Sequence[Kernel], outputs: Collection[Buffer]) -> list[Kernel]:
    """Keep one transposed copy of an operand that several kernels read."""
    store_counts = Counter(kernel.output.buffer for kernel in kernels)
    copies: dict[Hashable, Buffer] = {}
    replacements: dict[Buffer, Buffer] = {}
    for kernel in kernels:
        store, load = kernel.output, kernel.value
        is_temporary = store_counts[store.buffer] == 1 and store.buffer not in outputs
        if is_temporary and isinstance(load, Access) and not load.row:
            layout = [(axis.size, stride, dict(load.strides).get(axis)) for axis, stride in store.strides]
            key = load.buffer, load.offset, store.buffer.sources, *layout
            if copies.setdefault(key, store.buffer) is not store.buffer:
                replacements[store.buffer] = copies[key]
    return [
        replace(x, value=replace_buffers(x.value, replacements))
        for x in kernels
        if x.output.buffer not in replacements
    ]


def _separate_reductions(kernel: Kernel) -> list[Kernel]:
    """Give each reduction its own kernel, so that it can have another vector axis than the others."""
    kernels: list[Kernel] = []

    def store_reduction(node: Expression) -> Expression:
        if not isinstance(node, Reduction) or not node.axes <= kernel.output.axes:
            return node
        kernels.append(materialize_value(node, [x for x, _ in kernel.output.strides if x in node.axes]))
        return kernels[-1].output

    value = transform_nodes(kernel.value, store_reduction)
    return [*kernels, Kernel(kernel.output, value)]


def _choose_vector_axis(kernel: Kernel, vector_size: int) -> list[Kernel]:
    candidates = [_split_output_axis(kernel, axis, vector_size) for axis, _ in kernel.output.strides]
    candidates.append([_split_reductions(kernel, vector_size)])
    return min(candidates, key=_estimate_total_cost)


def _split_output_axis(kernel: Kernel, axis: Axis, vector_size: int) -> list[Kernel]:
    """Return a kernel for the whole vectors along axis, and one with a shorter vector for the remainder."""
    vector_count, remainder = divmod(axis.size, vector_size)
    parts = []
    for start, count, lanes in (
        (0, vector_count, Axis(vector_size)),
        (axis.size - remainder, 1, Axis(remainder)),
    ):
        if count and lanes.size:
            indexes = {axis: (start, {Axis(count): lanes.size, lanes: 1})}
            output, value = (
                substitute_access(kernel.output, indexes),
                substitute_indexes(kernel.value, indexes),
            )
            parts.append(Kernel(output, value, lanes))
    return parts


def _split_reductions(kernel: Kernel, vector_size: int) -> Kernel:
    """Vectorize the innermost reductions, each of which then ends with a reduction across the lanes."""
    innermost = [node for node in list_reductions(kernel.value) if not list_reductions(node.body)]
    lanes = Axis(min([vector_size, *(node.axis.size for node in innermost)]))

    def split_reduction(node: Expression) -> Expression:
        if not isinstance(node, Reduction) or node not in innermost:
            return node
        outer, remainder = map(Axis, divmod(node.axis.size, lanes.size))
        body = substitute_indexes(node.body, {node.axis: (0, {outer: lanes.size, lanes: 1})})
        total = Reduction(node.operator, lanes, Reduction(node.operator, outer, body))
        if not remainder.size:
            return total
        body = substitute_indexes(node.body, {node.axis: (outer.size * lanes.size, {remainder: 1})})
        return apply_operator(node.operator, total, Reduction(node.operator, remainder, body))

    return Kernel(kernel.output, transform_nodes(kernel.value, split_reduction), lanes)


def _transpose_operands(kernel: Kernel) -> list[Kernel]:
    """Precede kernel with a contiguous copy of each strided operand that it reads more than once."""
    iteration_count = max(count_iterations(node.axes) for node in iterate_nodes(kernel.value))
    copies: list[Kernel] = []
    replacements: dict[Expression, Expression] = {}
    for load in kernel.loads:
        is_shared = kernel.output.buffer.is_per_sample and not load.buffer.is_per_sample
        is_repeated = is_shared or count_iterations(load.axes) < iteration_count
        if _is_strided(load, kernel) and load.row is None and is_repeated:
            # The vector axis is innermost, preceded by the reduced axes.
            axes = sorted(
                dict(load.strides), key=lambda x: (x is kernel.vector_axis, x not in kernel.output.axes)
            )
            copy = replace(materialize_value(load, axes), vector_axis=kernel.vector_axis)
            if load.buffer.constant is None:
                copies.append(copy)
                replacements[load] = copy.output
            else:
                replacements[load] = replace(
                    copy.output, buffer=_copy_constant(load.buffer.constant, load, axes)
                )
    value = transform_nodes(kernel.value, lambda node: replacements.get(node, node))
    return [*copies, replace(kernel, value=value)]


def _copy_constant(values: NDArray[np.floating], load: Access, axes: Sequence[Axis]) -> Buffer:
    strides = [dict(load.strides)[axis] * values.itemsize for axis in axes]
    view = np.lib.stride_tricks.as_strided(values[load.offset :], [axis.size for axis in axes], strides)
    return Buffer(view.size, Source.NONE, view.flatten())


def _is_strided(access: Access, kernel: Kernel) -> bool:
    return kernel.vector_axis in access.axes and (kernel.vector_axis, 1) not in access.strides


def _estimate_total_cost(kernels: Sequence[Kernel]) -> float:
    return sum(map(_estimate_cost, kernels))


def _estimate_cost(kernel: Kernel) -> float:
    cost = 0.0
    for node in kernel.output, *iterate_nodes(kernel.value):
        if isinstance(node, Access) and _is_strided(node, kernel):
            is_shared = not node.buffer.is_per_sample
            cost += _STRIDED_COST * count_iterations(node.axes) / (_EXPECTED_SAMPLE_COUNT if is_shared else 1)
        elif isinstance(node, Reduction) and node.axis is kernel.vector_axis:
            cost += _HORIZONTAL_COST * count_iterations(node.axes)
        else:
            cost += count_iterations(node.axes - {kernel.vector_axis})
    return cost
