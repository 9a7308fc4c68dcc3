"""Removal of the matrix products that have an outer product as an operand.

The gradient of pooling is such an operand, m[t] * g[i]. Its product with w becomes m[t] * (g @ w).
"""

import functools
import operator
from collections import Counter
from collections.abc import Sequence

from guildhall.backends.compilation.indexing import materialize_value, reindex_producer
from guildhall.backends.compilation.ir import (
    Access,
    Buffer,
    Constant,
    Expression,
    Kernel,
    Operation,
    Reduction,
    list_loads,
    transform_nodes,
)


def factorize_products(kernels: Sequence[Kernel]) -> list[Kernel]:
    """Inline each outer product into its readers, and move its invariant factors out of their sums."""
    store_counts = Counter(kernel.output.buffer for kernel in kernels)
    outer_products: dict[Buffer, Kernel] = {}
    results: list[Kernel] = []

    def rewrite_node(node: Expression) -> Expression:
        match node:
            case Access(buffer, row=None) if buffer in outer_products:
                return reindex_producer(outer_products[buffer], node) or node
            case Reduction("add"):
                return _hoist_factors(node, results)
        return node

    for kernel in kernels:
        kernel, output = Kernel(kernel.output, transform_nodes(kernel.value, rewrite_node)), kernel.output
        is_outer_product = all(x.axes < output.axes and not x.children for x in _list_factors(kernel.value))
        if is_outer_product and store_counts[output.buffer] == 1:
            outer_products[output.buffer] = kernel
        results.append(kernel)
    return results


def _list_factors(node: Expression) -> list[Expression]:
    match node:
        case Operation("mul", (left, right)):
            return _list_factors(left) + _list_factors(right)
        case Operation("div", (left, Constant(divisor))) if divisor:
            return [*_list_factors(left), Constant(1 / divisor)]
    return [node]


def _hoist_factors(node: Reduction, kernels: list[Kernel]) -> Expression:
    """If the sum has fewer axes without its invariant factors, append a kernel for that smaller sum."""
    factors = _list_factors(node.body)
    varying = [factor for factor in factors if node.axis in factor.axes]
    if not varying:
        return node
    total = Reduction("add", node.axis, functools.reduce(operator.mul, varying))
    if total.axes == node.axes:
        return node
    axes = dict.fromkeys(axis for load in list_loads(total) for axis, _ in load.strides if axis in total.axes)
    kernels.append(materialize_value(total, list(axes)))
    invariant = [factor for factor in factors if node.axis not in factor.axes]
    return functools.reduce(operator.mul, [*invariant, kernels[-1].output])
