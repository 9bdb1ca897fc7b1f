"""Operations that Numba lacks. They can be called only from compiled code."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from detnewton.numerics.layout import CACHE_LINE_BYTES

_INT32 = ir.IntType(32)


def emit_prefetch(builder: Any, address: Any) -> None:
    pointer = builder.inttoptr(address, ir.IntType(8).as_pointer())
    function_type = ir.FunctionType(ir.VoidType(), [pointer.type, _INT32, _INT32, _INT32])
    function = builder.module.declare_intrinsic("llvm.prefetch.p0", fnty=function_type)
    builder.call(function, [pointer, _INT32(0), _INT32(3), _INT32(1)])


def emit_uncached_store(builder: Any, vector: Any, address: Any, byte_count: int) -> None:
    """`address` must be a multiple of the size of `vector`, which is `byte_count`."""
    store = builder.store(vector, builder.inttoptr(address, vector.type.as_pointer()), align=byte_count)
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


@intrinsic(prefer_literal=True)  # type: ignore[untyped-decorator]
def allocate_stack(_typing_context: Any, byte_count: Any) -> Any:
    """Return the address of a constant number of undefined bytes. They are valid until the calling function returns."""

    def generate(_context: Any, builder: Any, _signature: Any, _values: Any) -> Any:
        with builder.goto_entry_block():
            pointer = builder.alloca(ir.ArrayType(ir.IntType(8), byte_count.literal_value))
        pointer.align = CACHE_LINE_BYTES
        return builder.ptrtoint(pointer, cgutils.intp_t)

    return types.int64(byte_count), generate


@intrinsic  # type: ignore[untyped-decorator]
def exchange_atomically(_typing_context: Any, address: Any, value: Any) -> Any:
    """Store the int64 `value`, and return the previous one. Other accesses are not reordered across this."""

    def generate(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        pointer = builder.inttoptr(values[0], values[1].type.as_pointer())
        return builder.atomic_rmw("xchg", pointer, values[1], "seq_cst")

    return types.int64(types.int64, types.int64), generate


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
