"""Affine changes of the loop variables of an expression."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import replace

from guildhall.backends.compilation.ir import (
    Access,
    Axis,
    Buffer,
    Expression,
    Kernel,
    count_iterations,
    find_sources,
    transform_nodes,
)


def reindex_producer(producer: Kernel, load: Access) -> Expression | None:
    """Return the value of producer in terms of the axes of load, or None if that mapping is not affine."""
    indexes = _solve_indexes(producer.output, load)
    return None if indexes is None else substitute_indexes(producer.value, indexes)


# A constant, and the coefficient of each axis.
AffineIndex = tuple[int, dict[Axis, int]]


def _solve_indexes(store: Access, load: Access) -> dict[Axis, AffineIndex] | None:
    """Return, for each axis of the dense store, the index at which it writes the element that load reads."""
    indexes = {}
    offset, remainders = load.offset, dict(load.strides)
    for store_axis, store_stride in sorted(store.strides, key=lambda item: -item[1]):
        start, offset = divmod(offset, store_stride)
        steps = {
            axis: stride // store_stride for axis, stride in remainders.items() if stride >= store_stride
        }
        remainders = {axis: stride % store_stride for axis, stride in remainders.items()}
        if start + sum((axis.size - 1) * step for axis, step in steps.items()) >= store_axis.size:
            return None
        indexes[store_axis] = (start, steps)
    return indexes


def substitute_indexes(root: Expression, indexes: dict[Axis, AffineIndex]) -> Expression:
    return transform_nodes(root, lambda x: substitute_access(x, indexes) if isinstance(x, Access) else x)


def substitute_access(access: Access, indexes: dict[Axis, AffineIndex]) -> Access:
    offset, strides = access.offset, defaultdict[Axis, int](int)
    for axis, stride in access.strides:
        start, steps = indexes.get(axis, (0, {axis: 1}))
        offset += start * stride
        for new_axis, step in steps.items():
            strides[new_axis] += step * stride
    return replace(access, offset=offset, strides=tuple(strides.items()))


def replace_buffers(root: Expression, replacements: Mapping[Buffer, Buffer]) -> Expression:
    def replace_buffer(node: Expression) -> Expression:
        if isinstance(node, Access) and node.buffer in replacements:
            return replace(node, buffer=replacements[node.buffer])
        return node

    return transform_nodes(root, replace_buffer)


def materialize_value(value: Expression, axes: Sequence[Axis]) -> Kernel:
    strides = tuple((axis, count_iterations(axes[index + 1 :])) for index, axis in enumerate(axes))
    return Kernel(Access(Buffer(count_iterations(axes), find_sources(value)), 0, strides), value)
