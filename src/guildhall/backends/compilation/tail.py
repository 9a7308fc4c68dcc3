"""The kernels after pooling, which run on several blocks of samples at a time.

With one vector per sample, a matrix product would otherwise load a weight for each multiplication.
"""

from collections.abc import Collection, Sequence
from dataclasses import dataclass, replace

from guildhall.backends.compilation.ir import Access, Axis, Buffer, Kernel, list_reductions, transform_nodes
from guildhall.backends.compilation.rewrites import remove_dead_kernels

BLOCKS_PER_GROUP = 2
# Bounds the elements per sample of each buffer, because those that enter the tail are stored for all samples.
MAX_BUFFER_SIZE = 1024


@dataclass(frozen=True)
class Tail:
    kernels: list[Kernel]
    # The per-sample inputs and outputs. Each maps to its buffer in kernels, which holds a whole group.
    parameters: dict[Buffer, Buffer]


def split_tail(kernels: Sequence[Kernel], outputs: Collection[Buffer]) -> tuple[list[Kernel], Tail | None]:
    """Return the kernels that precede the tail, and the tail if it contains a reduction."""
    start = len(kernels)
    while start and all(_is_small(x.buffer) for x in (kernels[start - 1].output, *kernels[start - 1].loads)):
        start -= 1
    tail = [kernel for kernel in kernels[start:] if kernel.output.buffer.is_per_sample]
    if not all(x.is_per_sample for x in outputs) or not any(list_reductions(x.value) for x in tail):
        return list(kernels), None
    head = [kernel for kernel in kernels if kernel not in tail]
    buffers = {
        x.buffer: replace(x.buffer, size=x.buffer.size * BLOCKS_PER_GROUP)
        for kernel in tail
        for x in (kernel.output, *kernel.loads)
        if x.buffer.is_per_sample
    }
    temporaries = {x.output.buffer for x in tail} - {x.output.buffer for x in head} - set(outputs)
    parameters = {buffer: group for buffer, group in buffers.items() if buffer not in temporaries}
    shared = [kernel for kernel in head if not kernel.output.buffer.is_per_sample]
    tail = remove_dead_kernels([*shared, *(_add_block_axis(x, buffers) for x in tail)], buffers.values())
    return remove_dead_kernels(head, [*outputs, *parameters]), Tail(tail, parameters)


def _is_small(buffer: Buffer) -> bool:
    return not buffer.is_per_sample or buffer.size <= MAX_BUFFER_SIZE


def _add_block_axis(kernel: Kernel, group_buffers: dict[Buffer, Buffer]) -> Kernel:
    axis = Axis(BLOCKS_PER_GROUP)

    def extend_access(access: Access) -> Access:
        if access.buffer not in group_buffers:
            return access
        strides = ((axis, access.buffer.size), *access.strides)
        return replace(access, buffer=group_buffers[access.buffer], strides=strides)

    value = transform_nodes(kernel.value, lambda x: extend_access(x) if isinstance(x, Access) else x)
    return Kernel(extend_access(kernel.output), value)
