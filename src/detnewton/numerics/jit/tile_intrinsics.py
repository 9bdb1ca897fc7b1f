"""Access to cells of every `CellType`. It can be called only from compiled code.

The type is a run-time value, and each intrinsic branches on it in LLVM's IR, so Numba compiles each kernel once.
"""

import enum
from collections.abc import Iterator
from typing import Any, TypeVar

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from detnewton.numerics.jit.compilation import describe_processor
from detnewton.numerics.jit.intrinsics import emit_uncached_store
from detnewton.numerics.layout import CELL_SIZES, CELL_TYPE_BITS, MAX_TILE_ROW_COUNT, CellType

Member = TypeVar("Member", bound=enum.IntEnum)

LANE_COUNT = 16 if "+avx512f" in describe_processor()["features"] else 8
FLOATS = ir.VectorType(ir.FloatType(), LANE_COUNT)
DOUBLES = ir.VectorType(ir.DoubleType(), LANE_COUNT // 2)
RUN_BUFFER_BYTES = 4 * MAX_TILE_ROW_COUNT
"""The size of the buffer of `read_run`."""
_CELL_ELEMENTS = {CellType.UINT8: ir.IntType(8), CellType.INT16: ir.IntType(16), CellType.FLOAT32: ir.FloatType()}


def emit_switch(builder: Any, selector: Any, members: type[Member]) -> Iterator[Member]:
    """Yield each of `members` while `builder` is in the branch that runs if `selector` has its value."""
    blocks = {member: builder.append_basic_block(member.name) for member in members}
    end_block, (*others, last) = builder.append_basic_block("end_switch"), blocks
    switch = builder.switch(selector, blocks[last])
    for member in others:
        switch.add_case(selector.type(member.value), blocks[member])
    for member, block in blocks.items():
        builder.position_at_end(block)
        yield member
        builder.branch(end_block)
    builder.position_at_end(end_block)


def select_lanes(builder: Any, first: Any, second: Any, lanes: range | list[int]) -> Any:
    return builder.shuffle_vector(first, second, ir.VectorType(ir.IntType(32), len(lanes))(list(lanes)))


def emit_vector_load(builder: Any, address: Any, index: Any, vector_type: Any) -> Any:
    """Load a vector from element `index` of the array at `address`, which may be unaligned."""
    element = vector_type.element
    pointer = builder.gep(builder.inttoptr(address, element.as_pointer()), [index], source_etype=element)
    return builder.load(builder.bitcast(pointer, vector_type.as_pointer()), align=1)


def emit_number_load(builder: Any, element: Any, address: Any, index: Any, result_type: Any) -> Any:
    """Load numbers of the type `element` from `index` on, as the float vector `result_type`."""
    numbers = emit_vector_load(builder, address, index, ir.VectorType(element, result_type.count))
    return emit_conversion(builder, numbers, result_type)


def emit_conversion(builder: Any, numbers: Any, result_type: Any) -> Any:
    """Return the vector `numbers` as the float vector `result_type`. Bytes are unsigned."""
    if not isinstance(element := numbers.type.element, ir.IntType):
        return numbers if numbers.type == result_type else builder.fpext(numbers, result_type)
    if element.width < 32:
        extend = builder.zext if element.width == 8 else builder.sext
        numbers = extend(numbers, ir.VectorType(ir.IntType(32), result_type.count))
    return builder.sitofp(numbers, result_type)


def emit_cell_load(builder: Any, cell_type: CellType, run: Any, row: Any, result_type: Any) -> Any:
    """Return the values of the cells from `row` on, as the float vector `result_type`."""
    return emit_number_load(builder, _CELL_ELEMENTS[cell_type], run, row, result_type)


def emit_cell_store(builder: Any, cell_type: CellType, run: Any, row: Any, values: Any, is_uncached: bool) -> None:
    """Store the float vector `values` from `row` on. They must be in the range of `cell_type`."""
    count, size = values.type.count, CELL_SIZES[cell_type]
    stored_type = ir.VectorType(_CELL_ELEMENTS[cell_type], count)
    if cell_type != CellType.FLOAT32:
        values = builder.trunc(builder.fptosi(values, ir.VectorType(ir.IntType(32), count)), stored_type)
    elif values.type != stored_type:
        values = builder.fptrunc(values, stored_type)
    address = builder.add(run, builder.mul(row, row.type(size)))
    if is_uncached:
        emit_uncached_store(builder, values, address, count * size)
    else:
        builder.store(values, builder.inttoptr(address, stored_type.as_pointer()), align=1)


def unpack_position(builder: Any, tile: Any, position: Any) -> tuple[Any, Any]:
    """Return the address of the run at `position` in the tile at the address `tile`, and its `CellType`."""
    run = builder.add(tile, builder.lshr(position, position.type(CELL_TYPE_BITS)))
    return run, builder.and_(position, position.type(2**CELL_TYPE_BITS - 1))


@intrinsic  # type: ignore[untyped-decorator]
def get_cell_size(_typing_context: Any, position: Any) -> Any:
    def generate(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        integer = values[0].type
        _, cell_type = unpack_position(builder, integer(0), values[0])
        sizes = integer(int.from_bytes(CELL_SIZES, "little"))
        return builder.and_(builder.lshr(sizes, builder.mul(cell_type, integer(8))), integer(255))

    return types.int64(types.int64), generate


@intrinsic  # type: ignore[untyped-decorator]
def read_run(_typing_context: Any, tile: Any, position: Any, row_count: Any, buffer: Any) -> Any:
    """Return the float32 values of a run: the cells themselves, or a copy at the address `buffer` if they are narrower.

    `row_count` is a multiple of `ROW_GROUP_SIZE`.
    """

    def generate(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        tile, position, row_count, buffer = values
        integer, (run, selector) = tile.type, unpack_position(builder, tile, position)
        for cell_type in emit_switch(builder, selector, CellType):
            if cell_type != CellType.FLOAT32:
                with cgutils.for_range_slice(builder, integer(0), row_count, integer(LANE_COUNT)) as (row, _):
                    cells = emit_cell_load(builder, cell_type, run, row, FLOATS)
                    emit_cell_store(builder, CellType.FLOAT32, buffer, row, cells, is_uncached=False)
        address = builder.select(builder.icmp_signed("==", selector, integer(CellType.FLOAT32.value)), run, buffer)
        data = builder.inttoptr(address, ir.FloatType().as_pointer())
        array = context.make_array(signature.return_type)(context, builder)
        context.populate_array(
            array, data=data, shape=[row_count], strides=[integer(4)], itemsize=integer(4), meminfo=None
        )
        return array._getvalue()

    return types.float32[::1](*[types.int64] * 4), generate


@intrinsic  # type: ignore[untyped-decorator]
def copy_cell(
    _typing_context: Any, tile: Any, position: Any, row: Any, target_tile: Any, target_position: Any, target_row: Any
) -> Any:
    """The type of the target cell must hold the value."""

    def generate(_context: Any, builder: Any, _signature: Any, values: Any) -> None:
        run, selector = unpack_position(builder, *values[:2])
        target_run, target_selector = unpack_position(builder, *values[3:5])
        value_type = ir.VectorType(ir.FloatType(), 1)
        value = cgutils.alloca_once(builder, value_type)
        for cell_type in emit_switch(builder, selector, CellType):
            builder.store(emit_cell_load(builder, cell_type, run, values[2], value_type), value)
        for cell_type in emit_switch(builder, target_selector, CellType):
            emit_cell_store(builder, cell_type, target_run, values[5], builder.load(value), is_uncached=False)

    return types.void(*[types.int64] * 6), generate
