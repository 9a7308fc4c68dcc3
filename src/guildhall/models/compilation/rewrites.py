"""Rewrites of a kernel sequence that preserve its outputs up to rounding."""

from collections import Counter, defaultdict
from collections.abc import Collection, Sequence
from dataclasses import replace

from guildhall.models.compilation.ir import (
    Access,
    Axis,
    Buffer,
    Constant,
    Expression,
    Kernel,
    Operation,
    Reduction,
    apply_operator,
    count_iterations,
    find_sources,
    iterate_nodes,
    transform_nodes,
)

# Bounds the code size of a fused kernel and the recursion depth of the passes.
MAX_INLINED_NODES = 120
# The rounding error of a sequential sum grows with its length, so longer sums are split into partial sums.
# Pooling averages the errors of a matrix over its tokens; those of a vector reach the loss directly.
MAX_TERMS_IN_MATRIX = 64
MAX_TERMS_IN_VECTOR = 8


def optimize_kernels(kernels: Sequence[Kernel], outputs: Collection[Buffer]) -> list[Kernel]:
    fused = _fuse_kernels(kernels, outputs)
    fused = _fuse_kernels([result for kernel in fused for result in _commute_sums(kernel)], outputs)
    return [Kernel(kernel.output, transform_nodes(kernel.value, _split_long_sum)) for kernel in fused]


def remove_dead_kernels(kernels: Sequence[Kernel], outputs: Collection[Buffer]) -> list[Kernel]:
    """Return the kernels that outputs depend on."""
    live_buffers = set(outputs)
    for kernel in reversed(kernels):
        if kernel.output.buffer in live_buffers:
            live_buffers.update(load.buffer for load in kernel.loads)
    return [kernel for kernel in kernels if kernel.output.buffer in live_buffers]


def _fuse_kernels(kernels: Sequence[Kernel], outputs: Collection[Buffer]) -> list[Kernel]:
    """Replace loads with the expression that computes them, where that repeats no arithmetic."""
    load_counts = Counter(load.buffer for kernel in kernels for load in kernel.loads)
    store_counts = Counter(kernel.output.buffer for kernel in kernels)
    producers: dict[Buffer, Kernel] = {}
    results = []
    for kernel in kernels:
        kernel, buffer = _inline_producers(kernel, producers), kernel.output.buffer
        is_small = len(list(iterate_nodes(kernel.value))) <= MAX_INLINED_NODES
        is_inlinable = (load_counts[buffer] == 1 and is_small) or not kernel.value.children
        if is_inlinable and store_counts[buffer] == 1 and buffer not in outputs:
            producers[buffer] = kernel
        results.append(kernel)
    return remove_dead_kernels(results, outputs)


def _inline_producers(kernel: Kernel, producers: dict[Buffer, Kernel]) -> Kernel:
    reductions = [node for node in iterate_nodes(kernel.value) if isinstance(node, Reduction)]
    replacements: dict[Expression, Expression] = {}
    for load in kernel.loads:
        if load.row is None and (producer := producers.get(load.buffer)):
            loops = kernel.output.axes | {node.axis for node in reductions if load in iterate_nodes(node)}
            is_repeated = count_iterations(loops) > load.buffer.size
            if not (is_repeated and producer.value.children):
                replacements[load] = _reindex_producer(producer, load) or load
    return Kernel(kernel.output, transform_nodes(kernel.value, lambda node: replacements.get(node, node)))


def _reindex_producer(producer: Kernel, load: Access) -> Expression | None:
    """Return the value of producer in terms of the axes of load, or None if that mapping is not affine."""
    indexes = _solve_indexes(producer.output, load)
    return None if indexes is None else _substitute_indexes(producer.value, indexes)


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


def _substitute_indexes(root: Expression, indexes: dict[Axis, AffineIndex]) -> Expression:
    return transform_nodes(root, lambda x: _substitute_access(x, indexes) if isinstance(x, Access) else x)


def _substitute_access(access: Access, indexes: dict[Axis, AffineIndex]) -> Access:
    offset, strides = access.offset, defaultdict[Axis, int](int)
    for axis, stride in access.strides:
        start, steps = indexes.get(axis, (0, {axis: 1}))
        offset += start * stride
        for new_axis, step in steps.items():
            strides[new_axis] += step * stride
    return replace(access, offset=offset, strides=tuple(strides.items()))


def _commute_sums(kernel: Kernel) -> list[Kernel]:
    """Move sums before matrix products: sum_t(m[t] * (x[t] @ w)) becomes sum_t(m[t] * x[t]) @ w."""
    pooling_kernels: list[Kernel] = []

    def rewrite_sum(node: Expression) -> Expression:
        if isinstance(node, Reduction) and node.operator == "add":
            return _distribute_sum(node.axis, node.body, Constant(1), pooling_kernels) or node
        return node

    value = transform_nodes(kernel.value, rewrite_sum)
    return [*pooling_kernels, Kernel(kernel.output, value)]


def _distribute_sum(
    axis: Axis, term: Expression, factor: Expression, kernels: list[Kernel]
) -> Expression | None:
    """Return the sum of term * factor over axis, or None if term is not linear in a matrix product."""
    match term:
        case Operation("add" | "sub" as operator, operands):
            sums = [_distribute_sum(axis, operand, factor, kernels) for operand in operands]
            if any(sums):
                pairs = zip(sums, operands, strict=True)
                return apply_operator(operator, *(s or Reduction("add", axis, x * factor) for s, x in pairs))
        case Operation("mul", (left, right)):
            left_sum = _distribute_sum(axis, left, right * factor, kernels)
            return left_sum or _distribute_sum(axis, right, left * factor, kernels)
        case Operation("div", (left, right)):
            return _distribute_sum(axis, left, factor / right, kernels)
        case Reduction("add", inner, Operation("mul", (Access() as left, Access() as right))):
            rows, matrix = (left, right) if axis in left.axes else (right, left)
            if axis not in matrix.axes and factor.axes <= rows.axes and rows.row is None:
                axes = [other for other, _ in rows.strides if other is not axis]
                kernels.append(_materialize_value(Reduction("add", axis, rows * factor), axes))
                return Reduction("add", inner, kernels[-1].output * matrix)
    return None


def _materialize_value(value: Expression, axes: Sequence[Axis]) -> Kernel:
    strides = tuple((axis, count_iterations(axes[index + 1 :])) for index, axis in enumerate(axes))
    return Kernel(Access(Buffer(count_iterations(axes), find_sources(value)), 0, strides), value)


def _split_long_sum(node: Expression) -> Expression:
    if not isinstance(node, Reduction) or node.operator != "add":
        return node
    term_count = MAX_TERMS_IN_MATRIX if len(node.axes) > 1 else MAX_TERMS_IN_VECTOR
    if node.axis.size <= term_count:
        return node
    sizes = range(term_count, term_count // 4, -1)
    inner_size = next((size for size in sizes if node.axis.size % size == 0), None)
    if inner_size is None:
        return node
    outer, inner = Axis(node.axis.size // inner_size), Axis(inner_size)
    body = _substitute_indexes(node.body, {node.axis: (0, {outer: inner_size, inner: 1})})
    return Reduction("add", outer, Reduction("add", inner, body))
