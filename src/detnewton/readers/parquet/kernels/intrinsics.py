"""Operations of the page decoder that Numba lacks. They can be called only from compiled code."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from detnewton.numerics.jit.intrinsics import emit_uncached_store
from detnewton.numerics.layout import CACHE_LINE_BYTES


@intrinsic  # type: ignore[untyped-decorator]
def decompress_zstandard(
    _typing_context: Any, function: Any, context: Any, target: Any, capacity: Any, source: Any, byte_count: Any
) -> Any:
    """Call `ZSTD_decompressDCtx` at the address `function`. Return the decompressed size, or a negative error code.

    With a function pointer, the cached machine code imports no symbol.
    """

    def generate(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        word = ir.IntType(64)
        return builder.call(builder.inttoptr(values[0], ir.FunctionType(word, [word] * 5).as_pointer()), values[1:])

    return types.int64(*[types.int64] * 6), generate


@intrinsic  # type: ignore[untyped-decorator]
def copy_line_uncached(_typing_context: Any, source: Any, target: Any) -> Any:
    """Copy a cache line with a non-temporal store. The address `target` must be aligned."""

    def generate(_context: Any, builder: Any, _signature: Any, values: Any) -> None:
        pointer_type = ir.VectorType(ir.FloatType(), CACHE_LINE_BYTES // 4).as_pointer()
        line = builder.load(builder.inttoptr(values[0], pointer_type), align=1)
        emit_uncached_store(builder, line, values[1], CACHE_LINE_BYTES)

    return types.void(types.int64, types.int64), generate
