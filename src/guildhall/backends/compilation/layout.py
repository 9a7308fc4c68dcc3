"""Padding of temporary buffers, whose rows would otherwise map to a few sets of the L1 cache."""

from collections import defaultdict
from collections.abc import Collection, Sequence
from dataclasses import replace

from guildhall.backends.compilation.indexing import reindex_producer
from guildhall.backends.compilation.ir import Access, Buffer, Expression, Kernel, transform_nodes

# A stride that is a multiple of this many vectors uses at most an eighth of the sets.
_CONFLICTING_STRIDE = 16
_PADDING_VECTORS = 2


def pad_buffers(kernels: Sequence[Kernel], outputs: Collection[Buffer]) -> list[Kernel]:
    """Pad each per-sample buffer that has one producer, if all its loads are affine in the stored axes."""
    stores, loads = defaultdict[Buffer, list[Access]](list), defaultdict[Buffer, list[Access]](list)
    for kernel in kernels:
        stores[kernel.output.buffer].append(kernel.output)
        for load in kernel.loads:
            loads[load.buffer].append(load)
    padded_stores: dict[Access, Access] = {}
    padded_loads: dict[Expression, Expression | None] = {}
    for buffer, (store, *other_stores) in stores.items():
        if buffer.is_per_sample and buffer not in outputs and not other_stores:
            padded = _pad_strides(store)
            values = [None if x.row else reindex_producer(Kernel(store, padded), x) for x in loads[buffer]]
            if all(values):
                padded_stores[store] = padded
                padded_loads.update(zip(loads[buffer], values, strict=True))
    return [
        replace(
            kernel,
            output=padded_stores.get(kernel.output, kernel.output),
            value=transform_nodes(kernel.value, lambda node: padded_loads.get(node) or node),
        )
        for kernel in kernels
    ]


def _pad_strides(store: Access) -> Access:
    size, strides = 1, {}
    for axis, _ in sorted(store.strides, key=lambda item: item[1]):
        strides[axis] = size if size % _CONFLICTING_STRIDE else size + _PADDING_VECTORS
        size = strides[axis] * axis.size
    return Access(replace(store.buffer, size=size), 0, tuple((x, strides[x]) for x, _ in store.strides))
