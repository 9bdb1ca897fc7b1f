"""Unaligned and unchecked little-endian access to integer addresses, from compiled code."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from detnewton.numerics.jit.kernels import compile_kernel

BLOCK_BYTES = 64
_BLOCK_TYPE = ir.VectorType(ir.IntType(64), BLOCK_BYTES // 8)


def _load(builder: Any, address: Any, value_type: Any) -> Any:
    return builder.load(builder.inttoptr(address, value_type.as_pointer()), align=1)


def _store(builder: Any, address: Any, value: Any) -> None:
    builder.store(value, builder.inttoptr(address, value.type.as_pointer()), align=1)


@intrinsic  # type: ignore[untyped-decorator]
def load_item(_typing_context: Any, address: Any, index: Any, number_class: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        items = builder.inttoptr(values[0], context.get_value_type(signature.return_type).as_pointer())
        return builder.load(builder.gep(items, [values[1]], inbounds=True), align=1)

    return number_class.instance_type(types.int64, types.int64, number_class), generate


@intrinsic  # type: ignore[untyped-decorator]
def load_value(_typing_context: Any, address: Any, number_class: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return _load(builder, values[0], context.get_value_type(signature.return_type))

    return number_class.instance_type(types.int64, number_class), generate


@intrinsic  # type: ignore[untyped-decorator]
def store_value(_typing_context: Any, address: Any, value: Any) -> Any:
    return types.void(types.int64, value), lambda _context, builder, _signature, values: _store(builder, *values)


@intrinsic  # type: ignore[untyped-decorator]
def copy_bytes(_typing_context: Any, target: Any, source: Any, byte_count: Any) -> Any:
    """The ranges may overlap. A constant `byte_count` compiles to vector moves."""

    def generate(_context: Any, builder: Any, _signature: Any, values: Any) -> None:
        pointers = [builder.inttoptr(address, cgutils.voidptr_t) for address in values[:2]]
        cgutils.raw_memmove(builder, *pointers, values[2], 1)

    return types.void(types.int64, types.int64, types.int64), generate


@intrinsic  # type: ignore[untyped-decorator]
def xor_blocks(_typing_context: Any, target: Any, sources: Any) -> Any:
    """Store the exclusive or of the `BLOCK_BYTES` bytes at each address in the tuple `sources`."""

    def generate(_context: Any, builder: Any, _signature: Any, values: Any) -> None:
        result, *blocks = (_load(builder, source, _BLOCK_TYPE) for source in cgutils.unpack_tuple(builder, values[1]))
        for block in blocks:
            result = builder.xor(result, block)
        _store(builder, values[0], result)

    return types.void(types.int64, sources), generate


@compile_kernel()
def load_byte(address: int) -> int:
    return types.int64(load_value(address, types.uint8))  # type: ignore[no-any-return]


@compile_kernel()
def read_varint(address: int, end: int) -> tuple[int, int]:
    """Return the value and the next address, which exceeds `end` if the value is truncated or has over 63 bits."""
    value = shift = 0
    while address < end and shift < 63:
        byte = load_byte(address)
        value |= (byte & 127) << shift
        address, shift = address + 1, shift + 7
        if byte < 128:
            return value, address
    return 0, end + 1
