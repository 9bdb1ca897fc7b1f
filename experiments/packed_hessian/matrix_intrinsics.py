"""The register-blocked inner loops of the Hessian kernel. They can be called only from compiled code.

They use explicit vectors, because LLVM's vectoriser chooses 256 bits on many AVX-512 processors. A panel is divided
into strips of `STRIP_WIDTH` columns: `panel[s, i, n]` is column `s * STRIP_WIDTH + n` of row `i`.
"""

from typing import Any

from llvmlite import binding, ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from detnewton.numerics.layout import COLUMN_GROUP_SIZE

SKETCH_SIZE = 32
# The accumulators of a block, and one row of its operands, fit in the vector registers.
_LANE_COUNT, BLOCK_HEIGHT, STRIP_WIDTH = (16, 8, 32) if binding.get_host_cpu_features().get("avx512f") else (8, 4, 24)
SKETCH_BLOCK_WIDTH = 2 * _LANE_COUNT
_FLAGS = ("contract",)


@intrinsic  # type: ignore[untyped-decorator]
def pack_cells(
    _context: Any, tile: Any, row: Any, column: Any, factor: Any, basis_map: Any, panel: Any, index: Any
) -> Any:
    """Write `factor * (basis_map[0, j] * tile[j, row] + basis_map[1, j])` to `panel.flat[index + j - column]`.

    `j` ranges over the `COLUMN_GROUP_SIZE` columns from `column`.
    """

    def generate(context: Any, builder: Any, signature: Any, values: Any) -> None:
        tile, row, column, factor, basis_map, panel, index = _wrap_arguments(context, builder, signature, values)
        cells = ir.VectorType(ir.FloatType(), COLUMN_GROUP_SIZE)(None)
        for n in range(COLUMN_GROUP_SIZE):
            cell = builder.load(tile.locate_cell(tile.flatten_index(column, n, row), 0))
            cells = builder.insert_element(cells, cell, row.type(n))
        multipliers, addends = (
            basis_map.load_vector(basis_map.flatten_index(row.type(0), i, column), 0, COLUMN_GROUP_SIZE) for i in (0, 1)
        )
        mapped = _multiply_add(builder, multipliers, builder.fpext(cells, addends.type), addends)
        scaled = builder.fmul(mapped, _broadcast_value(builder, factor, COLUMN_GROUP_SIZE))
        builder.store(builder.fptrunc(scaled, cells.type), panel.locate_vector(index, 0, COLUMN_GROUP_SIZE), align=4)

    return types.void(tile, types.int64, types.int64, factor, basis_map, panel, types.int64), generate


@intrinsic  # type: ignore[untyped-decorator]
def add_product_block(_context: Any, panel: Any, start: Any, stop: Any, first: Any, second: Any, matrix: Any) -> Any:
    """Add the product of columns `first + a` and `second + b`, over rows `start` to `stop`, to that cell of `matrix`.

    `a` ranges over `BLOCK_HEIGHT`, and `b` over the strip that starts at `second`.
    """

    def generate(context: Any, builder: Any, signature: Any, values: Any) -> None:
        panel, start, stop, first, second, matrix = _wrap_arguments(context, builder, signature, values)
        block = _Block(builder, STRIP_WIDTH)
        with cgutils.for_range(builder, stop, start) as loop:
            left, right = (panel.flatten_panel_index(loop.index, column) for column in (first, second))
            block.add_outer_product(panel, left, 1, panel, right)
        block.add_to_matrix(matrix, first, second)

    return types.void(panel, *[types.int64] * 4, matrix), generate


@intrinsic  # type: ignore[untyped-decorator]
def add_sketch_block(_context: Any, panel: Any, row: Any, sketch: Any, first: Any, products: Any) -> Any:
    """Add row `row + a` of `panel` times `sketch[:, first + b]` to `products[a, first + b]`.

    `a` ranges over `BLOCK_HEIGHT`, and `b` over `SKETCH_BLOCK_WIDTH`.
    """

    def generate(context: Any, builder: Any, signature: Any, values: Any) -> None:
        panel, row, sketch, first, products = _wrap_arguments(context, builder, signature, values)
        block = _Block(builder, SKETCH_BLOCK_WIDTH)
        with cgutils.for_range(builder, sketch.shape[0]) as loop:
            right = builder.add(builder.mul(loop.index, row.type(SKETCH_SIZE)), first)
            block.add_outer_product(panel, panel.flatten_panel_index(row, loop.index), STRIP_WIDTH, sketch, right)
        block.add_to_matrix(products, row.type(0), first)

    return types.void(panel, types.int64, sketch, types.int64, products), generate


class _Array:
    """Emits accesses to a C-contiguous array. Each index is a run-time value plus a constant offset."""

    def __init__(self, builder: Any, array: Any) -> None:
        self._builder, self._data, self.shape = builder, array.data, cgutils.unpack_tuple(builder, array.shape)

    def flatten_index(self, i: Any, i_offset: int, j: Any) -> Any:
        return self._builder.add(self._builder.mul(self._builder.add(i, i.type(i_offset)), self.shape[1]), j)

    def flatten_panel_index(self, row: Any, column: Any) -> Any:
        builder, width = self._builder, row.type(STRIP_WIDTH)
        strip_row = self.flatten_index(builder.udiv(column, width), 0, row)
        return builder.add(builder.mul(strip_row, width), builder.urem(column, width))

    def locate_cell(self, index: Any, offset: int) -> Any:
        return self._builder.gep(self._builder.gep(self._data, [index]), [index.type(offset)])

    def locate_vector(self, index: Any, offset: int, lane_count: int) -> Any:
        vector_type = ir.VectorType(self._data.type.pointee, lane_count)
        return self._builder.bitcast(self.locate_cell(index, offset), vector_type.as_pointer())

    def load_vector(self, index: Any, offset: int, lane_count: int) -> Any:
        return self._builder.load(self.locate_vector(index, offset, lane_count), align=4)


class _Block:
    """Emits operations on `BLOCK_HEIGHT` by `width` float32 sums, which stay in registers."""

    def __init__(self, builder: Any, width: int) -> None:
        self._builder, self._offsets = builder, range(0, width, _LANE_COUNT)
        zeros = ir.VectorType(ir.FloatType(), _LANE_COUNT)(None)
        cells = [(a, b) for a in range(BLOCK_HEIGHT) for b in self._offsets]
        self._sums = {cell: cgutils.alloca_once_value(builder, zeros) for cell in cells}

    def add_outer_product(self, left: _Array, left_index: Any, stride: int, right: _Array, right_index: Any) -> None:
        builder, vectors = self._builder, {b: right.load_vector(right_index, b, _LANE_COUNT) for b in self._offsets}
        for (a, b), total in self._sums.items():
            cell = _broadcast_value(builder, builder.load(left.locate_cell(left_index, a * stride)), _LANE_COUNT)
            builder.store(_multiply_add(builder, cell, vectors[b], builder.load(total)), total)

    def add_to_matrix(self, matrix: _Array, row: Any, column: Any) -> None:
        builder = self._builder
        for (a, b), total in self._sums.items():
            pointer = matrix.locate_vector(matrix.flatten_index(row, a, column), b, _LANE_COUNT)
            cells = builder.load(pointer, align=8)
            builder.store(builder.fadd(cells, builder.fpext(builder.load(total), cells.type)), pointer, align=8)


def _wrap_arguments(context: Any, builder: Any, signature: Any, values: Any) -> list[Any]:
    return [
        _Array(builder, context.make_array(kind)(context, builder, value)) if isinstance(kind, types.Array) else value
        for kind, value in zip(signature.args, values, strict=True)
    ]


def _multiply_add(builder: Any, left: Any, right: Any, addend: Any) -> Any:
    return builder.fadd(builder.fmul(left, right, flags=_FLAGS), addend, flags=_FLAGS)


def _broadcast_value(builder: Any, value: Any, lane_count: int) -> Any:
    vector = builder.insert_element(ir.VectorType(value.type, lane_count)(None), value, cgutils.int32_t(0))
    return builder.shuffle_vector(vector, vector, ir.VectorType(cgutils.int32_t, lane_count)([0] * lane_count))
