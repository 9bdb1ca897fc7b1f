"""Operations that Numba lacks. They can be called only from compiled code."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from detnewton.numerics.layout import CACHE_LINE_BYTES

_INT32 = ir.IntType(32)


def emit_prefetch(builder: Any, address: Any) -> None:
    pointer = builder.inttoptr(address, ir.IntType(8).as_pointer())
    function_type = ir.FunctionType(ir.VoidType(), [pointer.type, _INT32, _INT32, _INT32])
    function = builder.module.declare_intrinsic("llvm.prefetch.p0", fnty=function_type)
    builder.call(function, [pointer, _INT32(0), _INT32(3), _INT32(1)])


def emit_uncached_store(builder: Any, vector: Any, address: Any) -> None:
    """`address` must be a multiple of the size of the float32 `vector`."""
    store = builder.store(vector, builder.inttoptr(address, vector.type.as_pointer()), align=4 * vector.type.count)
    store.set_metadata("nontemporal", builder.module.add_metadata([_INT32(1)]))


@intrinsic  # type: ignore[untyped-decorator]
def prefetch_line(_typing_context: Any, address: Any) -> Any:
    """Start loading the cache line at the integer `address`. An invalid address is harmless."""
    return types.void(address), lambda _context, builder, _signature, values: emit_prefetch(builder, values[0])


@intrinsic  # type: ignore[untyped-decorator]
def cast_address(_typing_context: Any, address: Any) -> Any:
    """Return the integer `address` as a pointer for `numba.carray`."""

    def generate(context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        return builder.inttoptr(values[0], context.get_value_type(types.voidptr))

    return types.voidptr(address), generate


@intrinsic  # type: ignore[untyped-decorator]
def copy_line_uncached(_typing_context: Any, source: Any, target: Any) -> Any:
    """Copy a cache line of float32 values with a non-temporal store. The address `target` must be aligned."""

    def generate(_context: Any, builder: Any, _signature: Any, values: Any) -> None:
        pointer_type = ir.VectorType(ir.FloatType(), CACHE_LINE_BYTES // 4).as_pointer()
        line = builder.load(builder.inttoptr(values[0], pointer_type), align=1)
        emit_uncached_store(builder, line, values[1])

    return types.void(source, target), generate


@intrinsic  # type: ignore[untyped-decorator]
def fence_stores(_typing_context: Any) -> Any:
    """Make earlier non-temporal stores visible to other threads."""

    def generate(_context: Any, builder: Any, _signature: Any, _values: Any) -> None:
        builder.fence("seq_cst")

    return types.void(), generate


@intrinsic  # type: ignore[untyped-decorator]
def compute_square_root(_typing_context: Any, value: Any) -> Any:
    """Unlike `math.sqrt`, it declares no symbol of the C library, so the kernel's machine code can be cached."""

    def generate(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        return builder.call(builder.module.declare_intrinsic("llvm.sqrt", [values[0].type]), values)

    return value(value), generate
