"""Lets a float64 program read its weights as the sum of two float32 vectors. See journal/scorer-jobs.md.

A score's pass over a few samples takes less time than writing and reading that sum in float64.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from guildhall.backends.compilation.ir import (
    GROUP_AXIS,
    Access,
    Axis,
    Buffer,
    Expression,
    Kernel,
    Source,
    transform_nodes,
)
from guildhall.backends.compilation.vectorization import vectorize_kernel
from guildhall.backends.interface import FloatArray
from guildhall.formats.weights import Vector


def split_float64(weights: FloatArray) -> tuple[Vector, Vector]:
    """Return two terms whose sum has 48 bits of weights. It is exact if weights is such a sum."""
    with np.errstate(all="ignore"):
        rounded = weights.astype(np.float32)
        return rounded, (weights - rounded).astype(np.float32)


def add_weight_terms(
    kernels: Sequence[Kernel], weights: Buffer, vector_size: int
) -> tuple[list[Kernel], list[Buffer]]:
    """Return the kernels without weights, and the two buffers that replace it.

    A kernel with GROUP_AXIS adds the terms as it loads them. The others read stored sums of their ranges.
    """
    terms = [Buffer(weights.size, Source.WEIGHTS, is_float32=True) for _ in range(2)]

    def add_terms(load: Access) -> Expression:
        return replace(load, buffer=terms[0]) + replace(load, buffer=terms[1])

    def inline_sums(kernel: Kernel) -> Kernel:
        if GROUP_AXIS not in kernel.output.axes:
            return kernel
        loads = [x for x in kernel.loads if x.buffer is weights and (kernel.vector_axis, 1) in x.strides]
        sums: dict[Expression, Expression] = {load: add_terms(load) for load in loads}
        return replace(kernel, value=transform_nodes(kernel.value, lambda node: sums.get(node, node)))

    kernels = list(map(inline_sums, kernels))
    ranges = _merge_ranges([_get_range(x) for kernel in kernels for x in kernel.loads if x.buffer is weights])
    buffers = {elements: Buffer(len(elements), Source.WEIGHTS) for elements in ranges}
    additions = []
    for elements, buffer in buffers.items():
        strides = ((Axis(buffer.size), 1),)
        value = add_terms(Access(weights, elements.start, strides))
        additions += vectorize_kernel(Kernel(Access(buffer, 0, strides), value), vector_size)

    def redirect_load(node: Expression) -> Expression:
        if not isinstance(node, Access) or node.buffer is not weights:
            return node
        elements = next(x for x in ranges if node.offset in x)
        return replace(node, buffer=buffers[elements], offset=node.offset - elements.start)

    return [*additions, *(replace(x, value=transform_nodes(x.value, redirect_load)) for x in kernels)], terms


def _get_range(load: Access) -> range:
    if load.row:
        return range(load.offset, load.buffer.size)
    return range(
        load.offset, load.offset + 1 + sum((axis.size - 1) * stride for axis, stride in load.strides)
    )


def _merge_ranges(ranges: Sequence[range]) -> list[range]:
    merged: list[range] = []
    for elements in sorted(ranges, key=lambda x: x.start):
        if merged and elements.start <= merged[-1].stop:
            merged[-1] = range(merged[-1].start, max(merged[-1].stop, elements.stop))
        else:
            merged.append(elements)
    return merged
