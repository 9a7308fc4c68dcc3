"""The values of a vector kernel. Each operation appends LLVM instructions to the code of one block.

Floating-point operations are correctly rounded and never fused or reordered, so every processor computes the
same bits as NumPy. Integer operations wrap around.
"""

import itertools
import struct
from collections.abc import Callable
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import DTypeLike

Operand: TypeAlias = "Lanes | float"
_Operator: TypeAlias = "Callable[[Lanes, Operand], Lanes]"
_FLOAT_NAMES = {4: "float", 8: "double"}


def format_element_type(dtype: np.dtype[Any]) -> str:
    if dtype.kind == "f":
        return _FLOAT_NAMES[dtype.itemsize]
    return "i1" if dtype.kind == "b" else f"i{8 * dtype.itemsize}"


def format_vector_type(dtype: np.dtype[Any], lane_count: int) -> str:
    return f"<{lane_count} x {format_element_type(dtype)}>"


class CodeWriter:
    """Collects instructions, whose results have names that start with prefix."""

    def __init__(self, prefix: str) -> None:
        self.lines: list[str] = []
        self._names = (f"%{prefix}.{index}" for index in itertools.count())

    def write_instruction(self, instruction: str) -> str:
        name = next(self._names)
        self.lines.append(f"{name} = {instruction}")
        return name

    def write_lanes(self, dtype: DTypeLike, lane_count: int, instruction: str) -> "Lanes":
        return Lanes(self, self.write_instruction(instruction), np.dtype(dtype), lane_count)

    def write_scalar(self, dtype: DTypeLike, name: str) -> "Lanes":
        """Return the LLVM scalar called name as one lane."""
        vector, element = format_vector_type(np.dtype(dtype), 1), format_element_type(np.dtype(dtype))
        return self.write_lanes(dtype, 1, f"insertelement {vector} poison, {element} {name}, i32 0")


def _define_operator(by_kind: dict[str, str], is_reflected: bool = False) -> _Operator:
    """by_kind maps NumPy's dtype kinds to an instruction or an intrinsic function."""

    def apply_operator(self: "Lanes", other: Operand) -> "Lanes":
        left, right = self.match_operand(other)
        if is_reflected:
            left, right = right, left
        name = next((name for kinds, name in by_kind.items() if self.dtype.kind in kinds), None)
        if name is None:
            raise TypeError(f"{list(by_kind.values())} is not defined for dtype={self.dtype}")
        if name.startswith("@"):
            return left.call_intrinsic(name, right)
        dtype = np.bool_ if "cmp" in name else self.dtype
        return self.writer.write_lanes(dtype, left.lane_count, f"{name} {left}, {right.name}")

    return apply_operator


class Lanes:
    """One value per element of a block, or a single lane that applies to the whole block.

    Both operands of an operation have the same dtype. A Python number takes the other operand's.
    """

    def __init__(self, writer: CodeWriter, name: str, dtype: np.dtype[Any], lane_count: int) -> None:
        self.writer, self.name, self.dtype, self.lane_count = writer, name, dtype, lane_count
        self.vector_type = format_vector_type(dtype, lane_count)

    def __str__(self) -> str:
        return f"{self.vector_type} {self.name}"

    def __bool__(self) -> bool:
        raise TypeError("Lanes have no truth value; use select")

    __add__ = __radd__ = _define_operator({"f": "fadd", "iu": "add"})
    __mul__ = __rmul__ = _define_operator({"f": "fmul", "iu": "mul"})
    __sub__ = _define_operator({"f": "fsub", "iu": "sub"})
    __rsub__ = _define_operator({"f": "fsub", "iu": "sub"}, is_reflected=True)
    __truediv__ = _define_operator({"f": "fdiv"})
    __rtruediv__ = _define_operator({"f": "fdiv"}, is_reflected=True)
    __and__ = _define_operator({"iub": "and"})
    __or__ = _define_operator({"iub": "or"})
    __xor__ = _define_operator({"iub": "xor"})
    __lshift__ = _define_operator({"iu": "shl"})
    __rshift__ = _define_operator({"i": "ashr", "u": "lshr"})
    # A comparison with NaN is false.
    __lt__ = _define_operator({"f": "fcmp olt", "i": "icmp slt", "u": "icmp ult"})
    __le__ = _define_operator({"f": "fcmp ole", "i": "icmp sle", "u": "icmp ule"})
    __gt__ = _define_operator({"f": "fcmp ogt", "i": "icmp sgt", "u": "icmp ugt"})
    __ge__ = _define_operator({"f": "fcmp oge", "i": "icmp sge", "u": "icmp uge"})
    is_equal = _define_operator({"f": "fcmp oeq", "iub": "icmp eq"})
    # As numpy.fmin and numpy.fmax: if one operand is NaN, the result is the other.
    minimum = _define_operator({"f": "@llvm.minnum", "i": "@llvm.smin", "u": "@llvm.umin"})
    maximum = _define_operator({"f": "@llvm.maxnum", "i": "@llvm.smax", "u": "@llvm.umax"})

    def __neg__(self) -> "Lanes":
        return self._write_same_type(f"fneg {self}") if self.dtype.kind == "f" else 0 - self

    def __abs__(self) -> "Lanes":
        return self.call_intrinsic("@llvm.fabs") if self.dtype.kind == "f" else self.maximum(-self)

    def floor(self) -> "Lanes":
        return self.call_intrinsic("@llvm.floor")

    def rint(self) -> "Lanes":
        return self.call_intrinsic("@llvm.roundeven")

    def sqrt(self) -> "Lanes":
        return self.call_intrinsic("@llvm.sqrt")

    def select(self, if_true: "Lanes", if_false: Operand) -> "Lanes":
        """As numpy.where, with these boolean lanes as the condition."""
        first, second = if_true.broadcast(self.lane_count).match_operand(if_false)
        return first._write_same_type(f"select {self.broadcast(first.lane_count)}, {first}, {second}")

    def astype(self, dtype: DTypeLike) -> "Lanes":
        """A float is truncated toward zero. If the integer type cannot hold it, the result is arbitrary."""
        source, target = self.dtype, np.dtype(dtype)
        if target.kind == "b":
            raise TypeError("astype cannot produce booleans; use a comparison")
        if source.kind == "f" and target.kind != "f":
            signed_dtype = np.dtype(np.int32 if np.can_cast(target, np.int32) else np.int64)
            integers = self._convert("fptosi", signed_dtype)
            return integers._write_same_type(f"freeze {integers}").astype(target)
        if source.kind == "f":
            operator = "fpext" if target.itemsize > source.itemsize else "fptrunc"
        elif target.kind == "f":
            operator = "sitofp" if source.kind == "i" else "uitofp"
        elif target.itemsize < source.itemsize:
            operator = "trunc"
        else:
            operator = "sext" if source.kind == "i" else "zext"
        is_same_type = format_element_type(source) == format_element_type(target)
        return self.view(target) if is_same_type else self._convert(operator, target)

    def view(self, dtype: DTypeLike) -> "Lanes":
        """Reinterpret the bits as a dtype of the same size."""
        return self._convert("bitcast", np.dtype(dtype))

    def reduce_maximum(self) -> "Lanes":
        """Return the largest of these unsigned integers, as a single lane."""
        if self.dtype.kind != "u":
            raise TypeError(f"reduce_maximum requires unsigned integers; got dtype={self.dtype}")
        call = f"call {format_element_type(self.dtype)} @llvm.vector.reduce.umax({self})"
        return self.writer.write_scalar(self.dtype, self.writer.write_instruction(call))

    def fold_lanes(self, lane_count: int) -> "Lanes":
        """Add the second half of the lanes to the first, until at most lane_count remain."""
        if self.lane_count <= lane_count:
            return self
        half = self.lane_count // 2
        return (self._shuffle(range(half)) + self._shuffle(range(half, 2 * half))).fold_lanes(lane_count)

    def broadcast(self, lane_count: int) -> "Lanes":
        return self if self.lane_count >= lane_count else self._shuffle([0] * lane_count)

    def match_operand(self, other: Operand) -> tuple["Lanes", "Lanes"]:
        """Return self and other with the same dtype and lane count."""
        if not isinstance(other, Lanes):
            return self, Lanes(self.writer, _format_constant(other, self.dtype), self.dtype, self.lane_count)
        if other.dtype != self.dtype:
            raise TypeError(f"operands have dtypes {self.dtype} and {other.dtype}; use astype")
        return self.broadcast(other.lane_count), other.broadcast(self.lane_count)

    def call_intrinsic(self, name: str, *others: "Lanes") -> "Lanes":
        return self._write_same_type(
            f"call {self.vector_type} {name}({', '.join(map(str, (self, *others)))})"
        )

    def _write_same_type(self, instruction: str) -> "Lanes":
        return self.writer.write_lanes(self.dtype, self.lane_count, instruction)

    def _convert(self, operator: str, dtype: np.dtype[Any]) -> "Lanes":
        vector_type = format_vector_type(dtype, self.lane_count)
        return self.writer.write_lanes(dtype, self.lane_count, f"{operator} {self} to {vector_type}")

    def _shuffle(self, indexes: range | list[int]) -> "Lanes":
        mask = f"<{len(indexes)} x i32> <{', '.join(f'i32 {index}' for index in indexes)}>"
        instruction = f"shufflevector {self}, {self.vector_type} poison, {mask}"
        return self.writer.write_lanes(self.dtype, len(indexes), instruction)


def _format_constant(value: float, dtype: np.dtype[Any]) -> str:
    """Raises OverflowError or TypeError if an integer dtype cannot represent value."""
    if dtype.kind == "f":
        text = "0x" + struct.pack(">d", dtype.type(value)).hex()
    elif value != int(value):
        raise TypeError(f"constant={value} is no value of dtype={dtype}")
    else:
        text = str(dtype.type(value).view(f"i{dtype.itemsize}"))
    return f"splat ({format_element_type(dtype)} {text})"
