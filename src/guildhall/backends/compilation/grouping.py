"""Runs the products of a vector and a matrix on several samples at a time. See journal/sums-per-visit.md.

One sample at a time, such a product loads a weight for each multiplication. This applies to programs with
lane_count=1, whose other kernels keep running on one sample.
"""

from collections.abc import Collection, Sequence
from dataclasses import replace

from guildhall.backends.compilation.indexing import replace_buffers
from guildhall.backends.compilation.ir import (
    GROUP_AXIS,
    Access,
    Buffer,
    Expression,
    Kernel,
    count_iterations,
    list_loads,
    list_reductions,
    transform_nodes,
)
from guildhall.backends.compilation.schedule import align_size
from guildhall.backends.compilation.vectorization import create_copy

# A smaller matrix stays in the L1 cache.
MIN_MATRIX_SIZE = 2048


def group_products(kernels: Sequence[Kernel], external: Collection[Buffer], vector_size: int) -> list[Kernel]:
    """Give those kernels GROUP_AXIS. external has the buffers that the caller of the function supplies."""
    indexes = [index for index, kernel in enumerate(kernels) if _count_weights_used_once(kernel)]
    if not indexes:
        return list(kernels)
    # A backward pass reads these after the products, so a group must store them for each of its samples.
    earlier = {x.output.buffer for x in kernels[: indexes[0]] if x.output.buffer.is_per_sample}
    retained = earlier & {load.buffer for kernel in kernels[indexes[-1] :] for load in kernel.loads}
    if sum(x.size for x in retained) > sum(_count_weights_used_once(kernels[index]) for index in indexes):
        return list(kernels)

    # The last group may be incomplete, and the caller's arrays have no room for its other samples.
    accesses = (access for index in indexes for access in (kernels[index].output, *kernels[index].loads))
    copies = {
        x.buffer: replace(x.buffer) for x in accesses if x.buffer.is_per_sample and x.buffer in external
    }
    last_writers = {kernel.output.buffer: kernel for kernel in kernels}
    uncopied_inputs = copies.keys() - last_writers.keys()
    results = []
    for index, kernel in enumerate(kernels):
        for buffer in (load.buffer for load in kernel.loads if load.buffer in uncopied_inputs):
            uncopied_inputs.remove(buffer)
            results += create_copy(copies[buffer], buffer, vector_size)
        buffer = kernel.output.buffer
        output = replace(kernel.output, buffer=copies.get(buffer, buffer))
        result = replace(kernel, output=output, value=replace_buffers(kernel.value, copies))
        results.append(_add_group_axis(result) if index in indexes else result)
        if buffer in copies and last_writers[buffer] is kernel:
            results += create_copy(buffer, copies[buffer], vector_size)
    return results


def _count_weights_used_once(kernel: Kernel) -> int:
    """Return the size of the largest matrix of which a sample uses each element once, or 0."""
    if not kernel.output.buffer.is_per_sample or any(load.row for load in kernel.loads):
        return 0
    sizes = [
        count_iterations(load.axes)
        for node in list_reductions(kernel.value)
        if not list_reductions(node.body)
        for load in list_loads(node)
        if not load.buffer.is_per_sample and load.axes == node.body.axes
    ]
    return max((size for size in sizes if size >= MIN_MATRIX_SIZE), default=0)


def _add_group_axis(kernel: Kernel) -> Kernel:
    def extend_access(access: Access) -> Access:
        return replace(access, strides=((GROUP_AXIS, align_size(access.buffer.size)), *access.strides))

    def extend_load(node: Expression) -> Expression:
        return extend_access(node) if isinstance(node, Access) and node.buffer.is_per_sample else node

    return replace(
        kernel, output=extend_access(kernel.output), value=transform_nodes(kernel.value, extend_load)
    )
