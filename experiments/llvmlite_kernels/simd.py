"""The language of the kernels: Python expressions that emit LLVM instructions.

A kernel's Python body runs once, during compilation (see `compiler.py`). Operators on a `Value` and the `emit_*`
functions append instructions to the function being compiled; ordinary Python loops and calls are thereby unrolled and
inlined. A value is an int64, a float64, a vector of `LANE_COUNT` float64 lanes, or the result of a comparison.
Scalars are broadcast where a vector is needed. LLVM lowers the vectors to whatever the processor has.
"""

from collections.abc import Iterator
from contextlib import AbstractContextManager
from contextvars import ContextVar
from dataclasses import dataclass
from functools import partialmethod
from typing import Any, TypeAlias

from llvmlite import ir

LANE_COUNT = 8
CURRENT_BUILDER: ContextVar[Any] = ContextVar("current_builder")

_INT32, _INT64, _DOUBLE = ir.IntType(32), ir.IntType(64), ir.DoubleType()
_VECTOR = ir.VectorType(_DOUBLE, LANE_COUNT)

Operand: TypeAlias = "Value | int | float"


@dataclass(frozen=True, eq=False)
class Value:
    instruction: Any

    def _apply(self, integer_name: str, float_name: str, other: Operand, is_reflected: bool = False) -> "Value":
        left, right = _unify_operands(other, self) if is_reflected else _unify_operands(self, other)
        if left.type == _INT64:
            return Value(getattr(CURRENT_BUILDER.get(), integer_name)(left, right))
        return Value(getattr(CURRENT_BUILDER.get(), float_name)(left, right, flags=["contract"]))

    __add__ = __radd__ = partialmethod(_apply, "add", "fadd")
    __mul__ = __rmul__ = partialmethod(_apply, "mul", "fmul")
    __sub__ = partialmethod(_apply, "sub", "fsub")
    __rsub__ = partialmethod(_apply, "sub", "fsub", is_reflected=True)
    __truediv__ = __floordiv__ = partialmethod(_apply, "sdiv", "fdiv")

    def __lt__(self, other: Operand) -> "Value":
        return _compare_less(self, other)

    def __gt__(self, other: Operand) -> "Value":
        return _compare_less(other, self)

    def __abs__(self) -> "Value":
        return _call_intrinsic(f"llvm.fabs.v{LANE_COUNT}f64", _VECTOR, self.instruction)

    def __bool__(self) -> bool:
        raise TypeError("a kernel's value is unknown during compilation: use emit_if or select_value")


class Variable:
    """A vector that is carried from one loop iteration to the next, through `value`."""

    def __init__(self, initial: float) -> None:
        builder = CURRENT_BUILDER.get()
        with builder.goto_entry_block():
            self._pointer = builder.alloca(_VECTOR)
        builder.store(_VECTOR([initial] * LANE_COUNT), self._pointer)

    @property
    def value(self) -> Value:
        return Value(CURRENT_BUILDER.get().load(self._pointer))

    @value.setter
    def value(self, vector: Value) -> None:
        CURRENT_BUILDER.get().store(vector.instruction, self._pointer)


@dataclass(frozen=True)
class Array:
    """A C-contiguous array. Indexes are flat and unchecked; float32 and uint8 elements are read as float64."""

    pointer: Any
    shape: tuple[Value, ...]

    def advance_start(self, index: Operand) -> "Array":
        return Array(self._get_address(index), ())

    def __getitem__(self, index: Operand) -> Value:
        element = CURRENT_BUILDER.get().load(self._get_address(index))
        return Value(element if element.type == _INT64 else CURRENT_BUILDER.get().fpext(element, _DOUBLE))

    def __setitem__(self, index: Operand, value: Value) -> None:
        self._store(self._get_address(index), value)

    def load_vector(self, index: Operand) -> Value:
        builder = CURRENT_BUILDER.get()
        vector = builder.load(self._get_vector_address(index), align=1)
        convert = builder.uitofp if isinstance(vector.type.element, ir.IntType) else builder.fpext
        return Value(convert(vector, _VECTOR))

    def store_vector(self, index: Operand, vector: Value) -> None:
        self._store(self._get_vector_address(index), vector, alignment=1)

    def add_vector(self, index: Operand, vector: Value) -> None:
        self.store_vector(index, self.load_vector(index) + vector)

    def stream_vector(self, index: Operand, vector: Value) -> None:
        """Store at a 32-byte boundary without reading the cache line first. Finish with `emit_fence`."""
        store = self._store(self._get_vector_address(index), vector, alignment=32)
        store.set_metadata("nontemporal", CURRENT_BUILDER.get().module.add_metadata([_INT32(1)]))

    def prefetch_line(self, index: Operand) -> None:
        """Start loading an element's cache line. An index past the end is harmless."""
        address = CURRENT_BUILDER.get().bitcast(self._get_address(index), ir.IntType(8).as_pointer())
        _call_intrinsic("llvm.prefetch.p0", ir.VoidType(), address, _INT32(0), _INT32(3), _INT32(1))

    def _get_address(self, index: Operand) -> Any:
        return CURRENT_BUILDER.get().gep(self.pointer, [_get_instruction(index)])

    def _get_vector_address(self, index: Operand) -> Any:
        vector_type = ir.VectorType(self.pointer.type.pointee, LANE_COUNT)
        return CURRENT_BUILDER.get().bitcast(self._get_address(index), vector_type.as_pointer())

    @staticmethod
    def _store(address: Any, value: Value, alignment: int | None = None) -> Any:
        builder = CURRENT_BUILDER.get()
        return builder.store(builder.fptrunc(value.instruction, address.type.pointee), address, align=alignment)


def emit_loop(start: Operand, stop: Operand, step: int = 1) -> Iterator[Value]:
    """The compiled counterpart of `range`: the body of a `for` statement over it is emitted once, as a loop."""
    builder = CURRENT_BUILDER.get()
    predecessor = builder.block
    header, body, end = (builder.append_basic_block() for _ in range(3))
    builder.branch(header)
    builder.position_at_end(header)
    index = Value(builder.phi(_INT64))
    index.instruction.add_incoming(_get_instruction(start), predecessor)
    builder.cbranch((index < stop).instruction, body, end)
    builder.position_at_end(body)
    yield index
    index.instruction.add_incoming((index + step).instruction, builder.block)
    builder.branch(header)
    builder.position_at_end(end)


def emit_if(condition: Value) -> AbstractContextManager[None]:
    block: AbstractContextManager[None] = CURRENT_BUILDER.get().if_then(condition.instruction)
    return block


def emit_fence() -> None:
    CURRENT_BUILDER.get().fence("seq_cst")


def select_value(condition: Value, if_true: Operand, if_false: Operand) -> Value:
    """Choose in each lane if `condition` compares vectors, and as a whole otherwise."""
    _, *choices = _unify_operands(condition, if_true, if_false)
    return Value(CURRENT_BUILDER.get().select(condition.instruction, *choices))


def select_minimum(left: Value, right: Operand) -> Value:
    return select_value(left < right, left, right)


def replace_lane(vector: Value, lane: Value, scalar: Value) -> Value:
    return Value(CURRENT_BUILDER.get().insert_element(vector.instruction, scalar.instruction, lane.instruction))


def shift_into_exponent(vector: Value) -> Value:
    """Return `2 ** (k - 1023)`, where `k` is the integer in the low 11 bits of each lane's representation."""
    builder, integers = CURRENT_BUILDER.get(), ir.VectorType(_INT64, LANE_COUNT)
    shifted = builder.shl(builder.bitcast(vector.instruction, integers), integers([52] * LANE_COUNT))
    return Value(builder.bitcast(shifted, _VECTOR))


def _compare_less(left: Operand, right: Operand) -> Value:
    builder, operands = CURRENT_BUILDER.get(), _unify_operands(left, right)
    compare = builder.icmp_signed if operands[0].type == _INT64 else builder.fcmp_ordered
    return Value(compare("<", *operands))


def _get_instruction(operand: Operand) -> Any:
    if isinstance(operand, Value):
        return operand.instruction
    return _INT64(operand) if isinstance(operand, int) else _DOUBLE(operand)


def _unify_operands(*operands: Operand) -> list[Any]:
    """Return the operands' instructions, with float64 scalars broadcast if any operand is a vector."""
    instructions = [_get_instruction(operand) for operand in operands]
    if not any(isinstance(instruction.type, ir.VectorType) for instruction in instructions):
        return instructions
    return [_broadcast_scalar(each) if each.type == _DOUBLE else each for each in instructions]


def _broadcast_scalar(scalar: Any) -> Any:
    if isinstance(scalar, ir.Constant):
        return _VECTOR([scalar] * LANE_COUNT)
    builder = CURRENT_BUILDER.get()
    vector = builder.insert_element(_VECTOR(ir.Undefined), scalar, _INT32(0))
    return builder.shuffle_vector(vector, vector, ir.VectorType(_INT32, LANE_COUNT)(None))


def _call_intrinsic(name: str, result_type: Any, *arguments: Any) -> Value:
    builder = CURRENT_BUILDER.get()
    function_type = ir.FunctionType(result_type, [argument.type for argument in arguments])
    function = builder.module.globals.get(name) or ir.Function(builder.module, function_type, name)
    return Value(builder.call(function, arguments))
