"""Explicit SIMD for Numba kernels: a value of `LANE_COUNT` float64 lanes, with arithmetic operators.

LLVM lowers the vectors to whatever the processor has. The functions work only inside compiled code. An `index` is a
flat index into a C-contiguous array, and is not checked. Numba's cache does not notice edits to this file: touch
`explicit_simd.py` after changing it. See journal/decisions/gradient-kernel.md for the comparison with auto-vectorised
loops.
"""

import inspect
import operator
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import lower_builtin, models, register_model, type_callable

LANE_COUNT = 8

_DOUBLES = ir.VectorType(ir.DoubleType(), LANE_COUNT)
_INTEGERS = ir.VectorType(ir.IntType(64), LANE_COUNT)
_INT32 = ir.IntType(32)


class _VectorType(types.Type):  # type: ignore[misc]
    pass


_VECTOR = _VectorType("float64_vector")
register_model(_VectorType)(lambda manager, numba_type: models.PrimitiveModel(manager, numba_type, _DOUBLES))


def _define_intrinsic(result_type: Any) -> Callable[[Callable[..., Any]], Callable[..., Any]]:
    """Make `generate(builder, *arguments)` callable from kernels. It receives an array as a pointer to its data."""

    def define(generate: Callable[..., Any]) -> Callable[..., Any]:
        def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
            arguments = [
                context.make_array(kind)(context, builder, value).data if isinstance(kind, types.Array) else value
                for kind, value in zip(signature.args, values, strict=True)
            ]
            result = generate(builder, *arguments)
            return context.get_dummy_value() if result_type is types.none else result

        def infer_type(*_argument_types: Any) -> Any:
            return result_type

        parameters = list(inspect.signature(generate).parameters.values())
        infer_type.__signature__ = inspect.Signature(parameters[1:])  # type: ignore[attr-defined]
        type_callable(generate)(lambda _context: infer_type)
        lower_builtin(generate, types.VarArg(types.Any))(lower)
        return generate

    return define


def _define_operator(function: Any, instruction: str) -> None:
    def lower(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        return getattr(builder, instruction)(*(_as_vector(builder, value) for value in values), flags=["contract"])

    type_callable(function)(lambda _context: lambda left, right: _VECTOR if _VECTOR in (left, right) else None)
    for operand_types in (_VECTOR, _VECTOR), (_VECTOR, types.float64), (types.float64, _VECTOR):
        lower_builtin(function, *operand_types)(lower)


for _name, _instruction in ("add", "fadd"), ("sub", "fsub"), ("mul", "fmul"), ("truediv", "fdiv"):
    _define_operator(getattr(operator, _name), _instruction)
_define_operator(operator.iadd, "fadd")


def _as_vector(builder: Any, value: Any) -> Any:
    if isinstance(value.type, ir.VectorType):
        return value
    vector = builder.insert_element(ir.VectorType(value.type, LANE_COUNT)(ir.Undefined), value, _INT32(0))
    return builder.shuffle_vector(vector, vector, ir.VectorType(_INT32, LANE_COUNT)(None))


def _get_vector_pointer(builder: Any, array: Any, index: Any) -> Any:
    vector_type = ir.VectorType(array.type.pointee, LANE_COUNT)
    return builder.bitcast(builder.gep(array, [index]), vector_type.as_pointer())


def _call_llvm(builder: Any, name: str, result_type: Any, *arguments: Any) -> Any:
    function_type = ir.FunctionType(result_type, [argument.type for argument in arguments])
    return builder.call(cgutils.get_or_insert_function(builder.module, function_type, name), arguments)


@_define_intrinsic(_VECTOR)
def broadcast_value(builder: Any, value: Any) -> Any:
    return _as_vector(builder, value)


@_define_intrinsic(_VECTOR)
def load_vector(builder: Any, array: Any, index: Any) -> Any:
    """Load consecutive float64, float32 or uint8 elements."""
    vector = builder.load(_get_vector_pointer(builder, array, index), align=1)
    if isinstance(vector.type.element, ir.IntType):
        return builder.uitofp(vector, _DOUBLES)
    return builder.fpext(vector, _DOUBLES)


@_define_intrinsic(types.none)
def store_vector(builder: Any, array: Any, index: Any, vector: Any) -> None:
    """Store consecutive float64 or float32 elements."""
    pointer = _get_vector_pointer(builder, array, index)
    builder.store(builder.fptrunc(vector, pointer.type.pointee), pointer, align=1)


@_define_intrinsic(types.none)
def stream_vector(builder: Any, array: Any, index: Any, vector: Any) -> None:
    """Store float32 elements at a 32-byte boundary, without reading their cache line first."""
    pointer = _get_vector_pointer(builder, array, index)
    store = builder.store(builder.fptrunc(vector, pointer.type.pointee), pointer, align=32)
    store.set_metadata("nontemporal", builder.module.add_metadata([_INT32(1)]))


@_define_intrinsic(types.none)
def fence_stores(builder: Any) -> None:
    """Make streamed stores visible to other threads."""
    builder.fence("seq_cst")


@_define_intrinsic(types.none)
def prefetch_line(builder: Any, array: Any, index: Any) -> None:
    """Start loading an element's cache line into L2. An index past the end is harmless."""
    address = builder.bitcast(builder.gep(array, [index]), ir.IntType(8).as_pointer())
    _call_llvm(builder, "llvm.prefetch.p0", ir.VoidType(), address, _INT32(0), _INT32(2), _INT32(1))


@_define_intrinsic(_VECTOR)
def select_less(builder: Any, left: Any, right: Any, if_less: Any, otherwise: Any) -> Any:
    """Return `if_less if left < right else otherwise` in each lane. Any argument may be a float64 scalar."""
    left, right, if_less, otherwise = (_as_vector(builder, value) for value in (left, right, if_less, otherwise))
    return builder.select(builder.fcmp_ordered("<", left, right), if_less, otherwise)


@_define_intrinsic(_VECTOR)
def compute_absolute(builder: Any, vector: Any) -> Any:
    return _call_llvm(builder, f"llvm.fabs.v{LANE_COUNT}f64", _DOUBLES, vector)


@_define_intrinsic(_VECTOR)
def shift_into_exponent(builder: Any, vector: Any) -> Any:
    """Return `2 ** (k - 1023)`, where `k` is the integer in the low 11 bits of each lane's representation."""
    return builder.bitcast(builder.shl(builder.bitcast(vector, _INTEGERS), _INTEGERS([52] * LANE_COUNT)), _DOUBLES)


@_define_intrinsic(_VECTOR)
def insert_lane(builder: Any, vector: Any, lane: Any, value: Any) -> Any:
    return builder.insert_element(vector, builder.fpext(value, ir.DoubleType()), lane)


@_define_intrinsic(types.float64)
def extract_lane(builder: Any, vector: Any, lane: Any) -> Any:
    return builder.extract_element(vector, lane)
