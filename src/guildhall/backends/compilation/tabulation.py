"""Computation of matrix products once per distinct token. See journal/scoring-compiler.md.

This applies if the left operand is linear in an embedding lookup, as it is after a layer norm:
(s[t] * (e[token[t]] + p[t])) @ w becomes s[t] * ((e @ w)[token[t]] + (p @ w)[t]).
"""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, replace

from guildhall.backends.compilation.indexing import materialize_value, reindex_producer
from guildhall.backends.compilation.ir import (
    Access,
    Axis,
    Buffer,
    Expression,
    Kernel,
    Operation,
    Reduction,
    Source,
    apply_operator,
    find_sources,
    list_loads,
    transform_nodes,
)

ROWS_PER_BLOCK = 48
# With a shorter axis, a product costs about as much as the lookup of its result.
MIN_AXIS_SIZE = 32
# Bounds the memory of all tables together at 8 KiB per distinct token.
MAX_TABLE_COLUMNS = 2048
# Bounds the recursion, which would otherwise follow the residual connections of every layer.
MAX_PRODUCER_DEPTH = 12


@dataclass(frozen=True)
class TokenTables:
    """The kernels of a table treat ROWS_PER_BLOCK distinct tokens as one sample."""

    distinct_tokens: Buffer
    # The index in distinct_tokens of each token of a sample.
    row_indexes: Buffer
    # For the buffer of each whole table, the buffer of one block of its rows.
    blocks: dict[Buffer, Buffer]

    @classmethod
    def create_empty(cls, tokens: Buffer) -> "TokenTables":
        return cls(Buffer(ROWS_PER_BLOCK, Source.SAMPLES), Buffer(tokens.size, Source.SAMPLES), {})


def tabulate_products(kernels: Sequence[Kernel], tokens: Buffer) -> tuple[list[Kernel], TokenTables]:
    """Return the rewritten kernels, which include those of the tables and dead ones."""
    rewriter = _ProductRewriter(tokens)
    store_counts = Counter(kernel.output.buffer for kernel in kernels)
    for kernel in kernels:
        rewriter.kernels.append(replace(kernel, value=rewriter.rewrite_product(kernel.value) or kernel.value))
        if store_counts[kernel.output.buffer] == 1:
            rewriter.producers[kernel.output.buffer] = kernel
    return rewriter.kernels, rewriter.tables


def _is_shared(node: Expression) -> bool:
    return Source.SAMPLES not in find_sources(node)


class _UnsupportedTermError(Exception):
    """The term is not linear in lookups of the tokens, or its table would exceed MAX_TABLE_COLUMNS."""


class _ProductRewriter:
    def __init__(self, tokens: Buffer) -> None:
        self.kernels: list[Kernel] = []
        self.producers: dict[Buffer, Kernel] = {}
        self.tables = TokenTables.create_empty(tokens)
        self._tokens = tokens

    def rewrite_product(self, node: Expression) -> Expression | None:
        match node:
            # A product without weights belongs to the cached prefix.
            case Reduction("add", inner, Operation("mul", (Access() as left, Access() as right))) if (
                find_sources(node) == Source.WEIGHTS | Source.SAMPLES
            ):
                rows, matrix = (right, left) if _is_shared(left) else (left, right)
                if _is_shared(matrix) and matrix.axes & rows.axes == {inner}:
                    return self._tabulate_product(rows, matrix, inner)
        return None

    def _tabulate_product(self, rows: Access, matrix: Access, inner: Axis) -> Expression | None:
        if len(matrix.axes) != 2 or any(axis.size < MIN_AXIS_SIZE for axis in matrix.axes):
            return None
        previous_tables = self.tables
        try:
            return self._distribute_product(rows, matrix, inner, MAX_PRODUCER_DEPTH)
        except _UnsupportedTermError:
            self.tables = previous_tables
            return None

    def _distribute_product(self, term: Expression, matrix: Access, inner: Axis, depth: int) -> Expression:
        """Return the sum of term * matrix over inner, in a form that has no per-sample reduction."""
        if inner not in term.axes:
            return term * self._store_value(Reduction("add", inner, matrix))
        if _is_shared(term):
            return self._store_value(Reduction("add", inner, term * matrix))
        match term:
            case Operation("add" | "sub" as operator, operands):
                return apply_operator(
                    operator, *(self._distribute_product(x, matrix, inner, depth) for x in operands)
                )
            case Operation("mul", operands):
                for factor, other in operands, operands[::-1]:
                    if inner not in factor.axes:
                        return self._distribute_product(other, matrix, inner, depth) * factor
                    if _is_shared(factor) and factor.axes == {inner}:
                        return self._distribute_product(
                            other, self._store_value(factor * matrix), inner, depth
                        )
            case Access(buffer, row=None) if depth and buffer in self.producers:
                if value := reindex_producer(self.producers[buffer], term):
                    return self._distribute_product(value, matrix, inner, depth - 1)
            case Access(strides=((axis, _),), row=Expression() as row) if (
                axis is inner and inner not in row.axes and not term.buffer.is_per_sample
            ):
                return self._create_table(term, row, matrix, inner)
        raise _UnsupportedTermError

    def _create_table(self, lookup: Access, row: Expression, matrix: Access, inner: Axis) -> Access:
        """Return the lookup in a new table that replaces the product of lookup and matrix."""
        tables, (column,), loads = self.tables, matrix.axes - {inner}, list_loads(row)
        column_count = column.size + sum(block.size for block in tables.blocks.values()) // ROWS_PER_BLOCK
        if [load.buffer for load in loads] != [self._tokens] or column_count > MAX_TABLE_COLUMNS:
            raise _UnsupportedTermError
        block_row = Axis(ROWS_PER_BLOCK)
        token = Access(tables.distinct_tokens, 0, ((block_row, 1),))
        row = transform_nodes(row, lambda node: token if isinstance(node, Access) else node)
        embeddings = materialize_value(replace(lookup, row=row), [block_row, inner])
        block = materialize_value(Reduction("add", inner, embeddings.output * matrix), [block_row, column])
        self.kernels += [embeddings, block]
        table = replace(block.output.buffer, sources=Source.WEIGHTS)
        self.tables = replace(tables, blocks=tables.blocks | {table: block.output.buffer})
        return Access(table, 0, ((column, 1),), replace(loads[0], buffer=tables.row_indexes), column.size)

    def _store_value(self, value: Expression) -> Access:
        """Append a kernel for value. The axes of its last operand are the innermost ones."""
        axes = dict.fromkeys(axis for load in list_loads(value)[::-1] for axis, _ in load.strides)
        self.kernels.append(materialize_value(value, [axis for axis in axes if axis in value.axes]))
        return self.kernels[-1].output
