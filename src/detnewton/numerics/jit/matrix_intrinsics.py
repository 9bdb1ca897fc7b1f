"""The register-blocked inner loops of the Hessian and gradient kernels. They can be called only from compiled code.

They use explicit vectors, because LLVM's vectoriser chooses 256 bits on many AVX-512 processors, and reduces each sum
separately. None keeps more than `LANE_COUNT` accumulators, which is half of the vector registers.
"""

from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from detnewton.numerics.jit.intrinsics import emit_prefetch
from detnewton.numerics.jit.tile_intrinsics import (
    DOUBLES,
    FLOATS,
    LANE_COUNT,
    emit_cell_load,
    emit_switch,
    select_lanes,
)
from detnewton.numerics.layout import (
    CACHE_LINE_BYTES,
    CELL_SIZES,
    CELL_TYPE_BITS,
    COLUMN_GROUP_SIZE,
    ROW_GROUP_SIZE,
    SKETCH_GROUP_SIZE,
    CellType,
)

_STEP_ROW_COUNT = CACHE_LINE_BYTES // max(CELL_SIZES)
"""An iteration of the gradient's loops takes this many rows, so that one prefetch covers its part of a run."""
_FLAGS = ("contract",)


@intrinsic  # type: ignore[untyped-decorator]
def add_product_block(_typing_context: Any, panel: Any, first: Any, second: Any, row_count: Any, matrix: Any) -> Any:
    """Add `panel[first + a, :row_count] @ panel[second + b, :row_count]` to `matrix[first + a, second + b]`.

    `a` and `b` range over `COLUMN_GROUP_SIZE`. `row_count` is a multiple of `ROW_GROUP_SIZE`.
    """

    def generate(context: Any, builder: Any, signature: Any, values: Any) -> None:
        panel, matrix = (_Matrix(context, builder, signature.args[index], values[index]) for index in (0, 4))
        first, second, row_count = values[1:4]
        width = LANE_COUNT // COLUMN_GROUP_SIZE
        for start in range(0, COLUMN_GROUP_SIZE, width):

            def load_operands(row: Any, start: int = start) -> tuple[list[Any], list[Any]]:
                left = [panel.load_vector(first, a, row, 0) for a in range(COLUMN_GROUP_SIZE)]
                return left, [panel.load_vector(second, start + b, row, 0) for b in range(width)]

            totals = _sum_lanes(builder, _sum_outer_products(builder, row_count, LANE_COUNT, load_operands))
            for a in range(COLUMN_GROUP_SIZE):
                part = select_lanes(builder, totals, totals, range(a * width, (a + 1) * width))
                matrix.add_vector(first, a, second, start, widen_floats(builder, part))

    return types.void(panel, types.int64, types.int64, types.int64, matrix), generate


@intrinsic  # type: ignore[untyped-decorator]
def add_sketch_squares(_typing_context: Any, sketch: Any, first: Any, panel: Any, row: Any, squares: Any) -> Any:
    """Add `(sketch[first + a] @ panel[:, row + n]) ** 2` to `squares[0, row + n]`, squaring in float64.

    `a` ranges over `SKETCH_GROUP_SIZE`, and `n` over `ROW_GROUP_SIZE`.
    """

    def generate(context: Any, builder: Any, signature: Any, values: Any) -> None:
        sketch, panel, squares = (_Matrix(context, builder, signature.args[i], values[i]) for i in (0, 2, 4))
        first, row, width = values[1], values[3], LANE_COUNT // SKETCH_GROUP_SIZE
        for start in range(0, ROW_GROUP_SIZE, width * LANE_COUNT):
            offsets = range(start, start + width * LANE_COUNT, LANE_COUNT)

            def load_operands(column: Any, offsets: range = offsets) -> tuple[list[Any], list[Any]]:
                left = [sketch.broadcast_cell(first, a, column) for a in range(SKETCH_GROUP_SIZE)]
                return left, [panel.load_vector(column, 0, row, offset) for offset in offsets]

            for index, total in enumerate(_sum_outer_products(builder, sketch.width, 1, load_operands)):
                wide = widen_floats(builder, total)
                squares.add_vector(row.type(0), 0, row, offsets[index % width], builder.fmul(wide, wide, flags=_FLAGS))

    return types.void(sketch, types.int64, panel, types.int64, squares), generate


@intrinsic(prefer_literal=True)  # type: ignore[untyped-decorator]
def add_group_margins(
    _typing_context: Any, tile: Any, stride: Any, groups: Any, group: Any, points: Any, margins: Any, count: Any
) -> Any:
    """Add `points[p, COLUMN_GROUP_SIZE * group + a]` times the run at position `groups[group, a]` to `margins[p]`.

    `tile` is the address of a tile. `a` ranges over `COLUMN_GROUP_SIZE`, and `p` over the constant `count`.
    It prefetches the first half of the group's other positions in the next tile, which is `stride` bytes further.
    """

    def generate(context: Any, builder: Any, signature: Any, values: Any) -> None:
        groups, points, margins = (_Matrix(context, builder, signature.args[i], values[i]) for i in (2, 4, 5))
        runs, zero = _GroupRuns(builder, values[0], values[1], groups, values[3]), values[0].type(0)
        coefficients = [
            [points.broadcast_cell(zero, p, runs.first_index, a, DOUBLES) for a in range(COLUMN_GROUP_SIZE)]
            for p in range(count.literal_value)
        ]
        for cell_type in emit_switch(builder, runs.cell_type, CellType):
            with cgutils.for_range_slice(builder, zero, margins.width, zero.type(_STEP_ROW_COUNT)) as (row, _):
                runs.prefetch_cells(cell_type, row, 0)
                for offset in range(0, _STEP_ROW_COUNT, DOUBLES.count):
                    cells = runs.load_cells(cell_type, row, offset)
                    for p, point in enumerate(coefficients):
                        total = margins.load_vector(zero, p, row, offset, DOUBLES)
                        for coefficient, vector in zip(point, cells, strict=True):
                            total = builder.fadd(total, builder.fmul(coefficient, vector, flags=_FLAGS), flags=_FLAGS)
                        margins.store_vector(zero, p, row, offset, total)

    return types.void(types.int64, types.int64, groups, types.int64, points, margins, count), generate


@intrinsic(prefer_literal=True)  # type: ignore[untyped-decorator]
def add_group_products(
    _typing_context: Any, tile: Any, stride: Any, groups: Any, group: Any, sums: Any, residuals: Any, count: Any
) -> Any:
    """Add the dot product of `residuals[p]` and the run at `groups[group, a]` to `sums[p]`.

    The indexes are those of `add_group_margins`. It prefetches the second half of the group's other positions.
    """

    def generate(context: Any, builder: Any, signature: Any, values: Any) -> None:
        groups, sums, residuals = (_Matrix(context, builder, signature.args[i], values[i]) for i in (2, 4, 5))
        runs, zero = _GroupRuns(builder, values[0], values[1], groups, values[3]), values[0].type(0)
        totals = [
            [cgutils.alloca_once_value(builder, DOUBLES(None)) for _ in range(COLUMN_GROUP_SIZE)]
            for _ in range(count.literal_value)
        ]
        for cell_type in emit_switch(builder, runs.cell_type, CellType):
            with cgutils.for_range_slice(builder, zero, residuals.width, zero.type(_STEP_ROW_COUNT)) as (row, _):
                runs.prefetch_cells(cell_type, row, 1)
                for offset in range(0, _STEP_ROW_COUNT, DOUBLES.count):
                    cells = runs.load_cells(cell_type, row, offset)
                    for p, point_totals in enumerate(totals):
                        factor = residuals.load_vector(zero, p, row, offset, DOUBLES)
                        for total, vector in zip(point_totals, cells, strict=True):
                            product = builder.fmul(factor, vector, flags=_FLAGS)
                            builder.store(builder.fadd(builder.load(total), product, flags=_FLAGS), total)
        for p, point_totals in enumerate(totals):
            sums.add_vector(zero, p, runs.first_index, 0, _sum_lanes(builder, list(map(builder.load, point_totals))))

    return types.void(types.int64, types.int64, groups, types.int64, sums, residuals, count), generate


class _GroupRuns:
    """Emits accesses to the runs of one group of columns in one tile. All of them have the same `CellType`."""

    def __init__(self, builder: Any, tile: Any, stride: Any, groups: "_Matrix", group: Any) -> None:
        integer = tile.type
        positions = [groups.load_vector(group, 0, integer(0), a, integer) for a in range(2 * COLUMN_GROUP_SIZE)]
        self._builder, self._stride = builder, stride
        addresses = [builder.add(tile, builder.lshr(item, integer(CELL_TYPE_BITS))) for item in positions]
        self._addresses, self._prefetched_addresses = addresses[:COLUMN_GROUP_SIZE], addresses[COLUMN_GROUP_SIZE:]
        self.cell_type = builder.and_(positions[0], integer(2**CELL_TYPE_BITS - 1))
        self.first_index = builder.mul(group, integer(COLUMN_GROUP_SIZE))

    def load_cells(self, cell_type: CellType, row: Any, offset: int) -> list[Any]:
        """Return a float64 vector of each run, from `row + offset` on."""
        row = self._builder.add(row, row.type(offset))
        return [emit_cell_load(self._builder, cell_type, address, row, DOUBLES) for address in self._addresses]

    def prefetch_cells(self, cell_type: CellType, row: Any, half: int) -> None:
        builder, count = self._builder, COLUMN_GROUP_SIZE // 2
        offset = builder.add(self._stride, builder.mul(row, row.type(CELL_SIZES[cell_type])))
        for address in self._prefetched_addresses[half * count : (half + 1) * count]:
            emit_prefetch(builder, builder.add(address, offset))


class _Matrix:
    """Emits accesses to a C-contiguous 2-d array. Each index is a run-time value plus a constant offset."""

    def __init__(self, context: Any, builder: Any, array_type: Any, value: Any) -> None:
        array = context.make_array(array_type)(context, builder, value)
        self._builder, self._data, self.width = builder, array.data, builder.extract_value(array.shape, 1)

    def load_vector(self, i: Any, i_offset: int, j: Any, j_offset: int, vector_type: Any = FLOATS) -> Any:
        return self._builder.load(self._locate_cell(i, i_offset, j, j_offset, vector_type), align=4)

    def broadcast_cell(self, i: Any, i_offset: int, j: Any, j_offset: int = 0, vector_type: Any = FLOATS) -> Any:
        cell = self.load_vector(i, i_offset, j, j_offset, ir.VectorType(vector_type.element, 1))
        return select_lanes(self._builder, cell, cell, [0] * vector_type.count)

    def store_vector(self, i: Any, i_offset: int, j: Any, j_offset: int, vector: Any) -> None:
        self._builder.store(vector, self._locate_cell(i, i_offset, j, j_offset, vector.type), align=4)

    def add_vector(self, i: Any, i_offset: int, j: Any, j_offset: int, vector: Any) -> None:
        total = self._builder.fadd(self.load_vector(i, i_offset, j, j_offset, vector.type), vector, flags=_FLAGS)
        self.store_vector(i, i_offset, j, j_offset, total)

    def _locate_cell(self, i: Any, i_offset: int, j: Any, j_offset: int, value_type: Any) -> Any:
        builder = self._builder
        start = builder.mul(builder.add(i, i.type(i_offset)), self.width)
        index = builder.add(start, builder.add(j, j.type(j_offset)))
        return builder.bitcast(builder.gep(self._data, [index]), value_type.as_pointer())


def _sum_outer_products(
    builder: Any, stop: Any, step: int, load_operands: Callable[[Any], tuple[list[Any], list[Any]]]
) -> list[Any]:
    """Emit a loop over `range(0, stop, step)`, and return the lane-wise sums of each left times each right operand."""
    preceding_block = builder.block
    with cgutils.for_range_slice(builder, stop.type(0), stop, stop.type(step)) as (index, _):
        left, right = load_operands(index)
        products = [builder.fmul(a, b, flags=_FLAGS) for a in left for b in right]
        sums = [cgutils.alloca_once(builder, product.type) for product in products]
        for total, product in zip(sums, products, strict=True):
            builder.store(builder.fadd(builder.load(total), product, flags=_FLAGS), total)
    with builder.goto_block(preceding_block):
        for total, product in zip(sums, products, strict=True):
            builder.store(product.type(None), total)
    return [builder.load(total) for total in sums]


def _sum_lanes(builder: Any, vectors: list[Any]) -> Any:
    """Return the vector whose lane `k` is the sum of the lanes of `vectors[k]`. Both counts are powers of two."""

    def add_neighbours(first: Any, second: Any, count: int) -> Any:
        return builder.fadd(*(select_lanes(builder, first, second, range(parity, count, 2)) for parity in (0, 1)))

    vector_count = len(vectors)
    while len(vectors) > 1:
        pairs = zip(vectors[::2], vectors[1::2], strict=True)
        vectors = [add_neighbours(first, second, 2 * first.type.count) for first, second in pairs]
    total = vectors[0]
    while total.type.count > vector_count:
        total = add_neighbours(total, total, total.type.count)
    return total


def widen_floats(builder: Any, vector: Any) -> Any:
    return builder.fpext(vector, ir.VectorType(ir.DoubleType(), vector.type.count))
