"""Writes one LLVM function from Python loops over integers, pointers and vector expressions."""

import itertools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from guildhall.backends.compilation import assembly
from guildhall.backends.compilation.ir import Constant, Expression, Operand, Operation
from guildhall.backends.compilation.native import Target


@dataclass(frozen=True, eq=False)
class Register(Expression):
    """A vector that the function has already computed."""

    name: str


@dataclass(frozen=True)
class Integer:
    builder: "FunctionBuilder"
    name: str

    def __str__(self) -> str:
        return self.name

    def __add__(self, other: "Integer | int") -> "Integer":
        return Integer(self.builder, self.builder.write_instructions(["add nsw i64 {0}, {1}"], self, other))

    def __mul__(self, other: "Integer | int") -> "Integer":
        return Integer(self.builder, self.builder.write_instructions(["mul nsw i64 {0}, {1}"], self, other))

    def __floordiv__(self, divisor: int) -> "Integer":
        """self must not be negative."""
        return Integer(self.builder, self.builder.write_instructions(["udiv i64 {0}, {1}"], self, divisor))

    def clamp_below(self, stop: "Integer | int") -> "Integer":
        """Return min(self, stop - 1)."""
        templates = ["sub i64 {1}, 1", "call i64 @llvm.smin(i64 {0}, i64 {last})"]
        return Integer(self.builder, self.builder.write_instructions(templates, self, stop))


@dataclass(frozen=True)
class Pointer:
    """Offsets count elements. The loads and stores of a method use the target's dtype unless it names one."""

    builder: "FunctionBuilder"
    name: str
    element_type: str = "{scalar}"

    def __add__(self, offset: Integer | int) -> "Pointer":
        template = f"getelementptr {self.element_type}, ptr {{0}}, i64 {{1}}"
        name = self.builder.write_instructions([template], self.name, offset)
        return Pointer(self.builder, name, self.element_type)

    def cast_elements(self, element_type: str) -> "Pointer":
        return Pointer(self.builder, self.name, element_type)

    def load_integer(self) -> Integer:
        return Integer(self.builder, self.builder.write_instructions(["load i64, ptr {0}"], self.name))

    def load_vector(self) -> Expression:
        return Register(self.builder.write_instructions(assembly.LOAD_VECTOR, self.name))

    def load_float32_vector(self) -> Expression:
        if self.builder.target.dtype == np.float32:
            return self.load_vector()
        templates = ["load {float32s}, ptr {0}, align 4", "fpext {float32s} {last} to {floats}"]
        return Register(self.builder.write_instructions(templates, self.name))

    def broadcast_element(self) -> Expression:
        return Register(self.builder.write_instructions(assembly.BROADCAST, self.name))

    def store_vector(self, value: Operand) -> None:
        vector = self.builder.evaluate_expression(value).name
        self.builder.write_statement("store {floats} {0}, ptr {1}, align 4", vector, self.name)

    def store_element(self, value: Expression) -> None:
        """Store the first lane of value."""
        vector = self.builder.evaluate_expression(value).name
        element = self.builder.write_instructions(["extractelement {floats} {0}, i32 0"], vector)
        self.builder.write_statement("store {scalar} {0}, ptr {1}", element, self.name)

    def prefetch_line(self) -> None:
        """Load into the second-level cache. An invalid address is ignored."""
        self.builder.write_statement("call void @llvm.prefetch(ptr {0}, i32 0, i32 2, i32 1)", self.name)


class FunctionBuilder:
    """Loads take effect where they are written, and arithmetic where its result is stored or evaluated."""

    def __init__(self, target: Target) -> None:
        self.target = target
        self.lane_count = lane_count = target.vector_size
        scalar, bits = assembly.SCALAR_TYPES[target.dtype.itemsize], f"i{8 * target.dtype.itemsize}"
        self._types = {
            "scalar": scalar,
            "floats": f"<{lane_count} x {scalar}>",
            "float32s": f"<{lane_count} x float>",
            "integers": f"<{lane_count} x i32>",
            "flags": f"<{lane_count} x i1>",
            "bits": f"<{lane_count} x {bits}>",
            "mantissa_bit_count": f"{bits} {np.finfo(target.dtype).nmant}",
        }
        self._numbers = itertools.count()
        self._parameters: list[str] = []
        self._allocations: list[str] = []
        self._lines: list[str] = []

    def format_c_type(self) -> str:
        types = ("char *" if parameter.startswith("ptr") else "int64_t" for parameter in self._parameters)
        return f"void (*)({', '.join(types)})"

    def format_function(self, name: str) -> str:
        header = f"define void @{name}({', '.join(self._parameters)}) nounwind {{"
        return "\n".join([header, *self._allocations, *self._lines, "ret void\n}"])

    def declare_pointers(self, count: int) -> list[Pointer]:
        return [Pointer(self, self._declare_parameter("ptr")) for _ in range(count)]

    def declare_integers(self, count: int) -> list[Integer]:
        return [Integer(self, self._declare_parameter("i64")) for _ in range(count)]

    def create_variable(self, initial_value: Operand) -> Pointer:
        """Return the address of one vector, which the optimizer moves to a register."""
        variable = Pointer(self, self._allocate_variable(self._types["floats"]))
        variable.store_vector(initial_value)
        return variable

    def write_loop(self, stop: Integer | int, step: int = 1) -> Iterator[Integer]:
        """Yield the counter once, for the caller to write the body. stop must be positive."""
        counter, label = self._allocate_variable("i64"), f"loop{next(self._numbers)}"
        self.write_statement("store i64 0, ptr {0}\nbr label %{1}\n{1}:", counter, label)
        index = Pointer(self, counter).load_integer()
        yield index
        next_index = index + step
        is_running = self.write_instructions(["icmp slt i64 {0}, {1}"], next_index, stop)
        self.write_statement("store i64 {0}, ptr {1}", next_index, counter)
        self.write_statement("br i1 {0}, label %{1}, label %{1}.end\n{1}.end:", is_running, label)

    def reduce_lanes(self, operator: str, value: Expression) -> Expression:
        """Return the result of operator, "add" or "maximum", in every lane."""
        templates = [assembly.HORIZONTAL[operator], *assembly.SPLAT]
        return Register(self.write_instructions(templates, self.evaluate_expression(value).name))

    def evaluate_expression(self, value: Operand) -> Register:
        registers: dict[Expression, Register] = {}

        def evaluate_node(node: Expression) -> Register:
            if isinstance(node, Register):
                return node
            if isinstance(node, Constant):
                bits = np.float64(self.target.dtype.type(node.value)).view(np.uint64)
                return Register(f"splat ({self._types['scalar']} 0x{int(bits):016X})")
            if isinstance(node, Operation) and node not in registers:
                operands = [evaluate_node(operand).name for operand in node.operands]
                templates = assembly.INSTRUCTIONS[node.operator]
                registers[node] = Register(self.write_instructions(templates, *operands))
            return registers[node]

        return evaluate_node(value if isinstance(value, Expression) else Constant(value))

    def write_instructions(self, templates: Sequence[str], *operands: object) -> str:
        """Return the name of the last result. The templates are those of the assembly module."""
        last = ""
        for template in templates:
            instruction = template.format(*operands, last=last, **self._types)
            last = self._create_name()
            self._lines.append(f"{last} = {instruction}")
        return last

    def write_statement(self, template: str, *operands: object) -> None:
        self._lines.append(template.format(*operands, **self._types))

    def _declare_parameter(self, type_name: str) -> str:
        name = self._create_name()
        self._parameters.append(f"{type_name} {name}")
        return name

    def _allocate_variable(self, type_name: str) -> str:
        name = self._create_name()
        self._allocations.append(f"{name} = alloca {type_name}")
        return name

    def _create_name(self) -> str:
        return f"%value{next(self._numbers)}"
