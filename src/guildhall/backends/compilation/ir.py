"""The intermediate representation: loop nests that assign a scalar expression to a strided buffer.

All values of a program have one type, float32 or float64, including booleans (0 or 1) and token indexes.
"""

import enum
import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from guildhall.errors import GuildhallError

MAX_EXACT_INTEGER = 2**24
FloatType = np.dtype[np.floating]


class UnsupportedModelError(GuildhallError):
    """The function cannot be compiled and must run eagerly."""


class Source(enum.Flag):
    """The arguments that a buffer depends on. With SAMPLES, each of its elements is a SIMD vector."""

    NONE = 0
    WEIGHTS = enum.auto()
    SAMPLES = enum.auto()


@dataclass(frozen=True, eq=False)
class Axis:
    """A loop variable."""

    size: int


# Runs over the sample_count of a call. Its size only estimates costs, and is odd so that no loop unrolls it.
SAMPLE_AXIS = Axis(9)
# Runs over the samples of one group; see grouping.py. A register tile has room for all of them.
GROUP_AXIS = Axis(4)


@dataclass(frozen=True, eq=False)
class Buffer:
    size: int
    sources: Source
    constant: NDArray[np.floating] | None = None
    # For an input of a float64 program, which converts the contiguous vectors that it loads.
    is_float32: bool = False

    @cached_property
    def is_per_sample(self) -> bool:
        return Source.SAMPLES in self.sources


class Expression:
    """An immutable node of a directed acyclic graph."""

    @property
    def children(self) -> tuple["Expression", ...]:
        return ()

    @cached_property
    def axes(self) -> frozenset[Axis]:
        """The loop variables that the value depends on."""
        return frozenset().union(*(child.axes for child in self.children))

    def __add__(self, other: "Operand") -> "Expression":
        return apply_operator("add", self, other)

    def __sub__(self, other: "Operand") -> "Expression":
        return apply_operator("sub", self, other)

    def __mul__(self, other: "Operand") -> "Expression":
        return self if other in (1, Constant(1)) else apply_operator("mul", self, other)

    def __truediv__(self, other: "Operand") -> "Expression":
        return apply_operator("div", self, other)

    def __rtruediv__(self, other: float) -> "Expression":
        return apply_operator("div", other, self)


Operand = Expression | float


@dataclass(frozen=True)
class Constant(Expression):
    value: float


@dataclass(frozen=True)
class Access(Expression):
    """buffer[offset + sum(axis * stride) + row * row_stride]. row is the index of an embedding lookup."""

    buffer: Buffer
    offset: int
    strides: tuple[tuple[Axis, int], ...]
    row: Expression | None = None
    row_stride: int = 0

    @property
    def children(self) -> tuple[Expression, ...]:
        return () if self.row is None else (self.row,)

    @cached_property
    def axes(self) -> frozenset[Axis]:
        return frozenset(dict(self.strides)).union(*(child.axes for child in self.children))


@dataclass(frozen=True, eq=False)
class Operation(Expression):
    """operator is a key of assembly.INSTRUCTIONS."""

    operator: str
    operands: tuple[Expression, ...]

    @property
    def children(self) -> tuple[Expression, ...]:
        return self.operands


@dataclass(frozen=True, eq=False)
class Reduction(Expression):
    """operator is "add" or "maximum"."""

    operator: str
    axis: Axis
    body: Expression

    @property
    def children(self) -> tuple[Expression, ...]:
        return (self.body,)

    @cached_property
    def axes(self) -> frozenset[Axis]:
        return self.body.axes - {self.axis}


@dataclass(frozen=True, eq=False)
class Kernel:
    """Assigns value to output. A per-sample value is summed over samples if output is not per-sample."""

    output: Access
    value: Expression
    # The axis along the SIMD lanes. If it is None, each lane holds one sample.
    vector_axis: Axis | None = None

    def is_vector(self, access: Access) -> bool:
        return self.vector_axis in access.axes if self.vector_axis else access.buffer.is_per_sample

    @cached_property
    def loads(self) -> list[Access]:
        return list_loads(self.value)


def apply_operator(operator: str, *operands: Operand) -> Expression:
    return Operation(operator, tuple(x if isinstance(x, Expression) else Constant(x) for x in operands))


def iterate_nodes(root: Expression) -> Iterator[Expression]:
    """Yield each distinct node once."""
    pending, visited = [root], set()
    while pending:
        if (node := pending.pop()) not in visited:
            visited.add(node)
            pending.extend(node.children)
            yield node


def list_loads(root: Expression) -> list[Access]:
    return [node for node in iterate_nodes(root) if isinstance(node, Access)]


def list_reductions(root: Expression) -> list[Reduction]:
    return [node for node in iterate_nodes(root) if isinstance(node, Reduction)]


def find_sources(*roots: Expression) -> Source:
    sources = Source.NONE
    for root in roots:
        for load in list_loads(root):
            sources |= load.buffer.sources
    return sources


def count_iterations(axes: Iterable[Axis]) -> int:
    return math.prod(axis.size for axis in axes)


def transform_nodes(root: Expression, transform: Callable[[Expression], Expression]) -> Expression:
    """Apply transform bottom-up, once for each distinct node, so that shared nodes remain shared."""
    results: dict[Expression, Expression] = {}

    def visit_node(node: Expression) -> Expression:
        if node not in results:
            results[node] = transform(_replace_children(node, tuple(map(visit_node, node.children))))
        return results[node]

    return visit_node(root)


def _replace_children(node: Expression, children: tuple[Expression, ...]) -> Expression:
    if children != node.children:
        match node:
            case Operation():
                return replace(node, operands=children)
            case Reduction():
                return replace(node, body=children[0])
            case Access():
                return replace(node, row=children[0])
    return node
