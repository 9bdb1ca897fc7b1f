"""Two operations that Numba lacks. They can be called only from compiled code."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.extending import intrinsic

_INT32 = ir.IntType(32)


@intrinsic  # type: ignore[untyped-decorator]
def prefetch_line(_typing_context: Any, address: Any) -> Any:
    """Start loading the cache line at the integer `address`. An invalid address is harmless."""

    def generate(_context: Any, builder: Any, _signature: Any, values: Any) -> None:
        pointer = builder.inttoptr(values[0], ir.IntType(8).as_pointer())
        function_type = ir.FunctionType(ir.VoidType(), [pointer.type, _INT32, _INT32, _INT32])
        function = builder.module.declare_intrinsic("llvm.prefetch.p0", fnty=function_type)
        builder.call(function, [pointer, _INT32(0), _INT32(3), _INT32(1)])

    return types.void(address), generate
