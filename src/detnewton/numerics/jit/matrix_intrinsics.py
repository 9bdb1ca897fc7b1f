"""The register-blocked inner loops of the Hessian kernel. They can be called only from compiled code.

They use explicit vectors, because LLVM's vectoriser chooses 256 bits on many AVX-512 processors, and reduces each sum
separately. Each keeps `_LANE_COUNT` accumulators, which is half of the vector registers.
"""

from collections.abc import Callable
from typing import Any

from llvmlite import binding, ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from detnewton.numerics.layout import COLUMN_GROUP_SIZE, ROW_GROUP_SIZE, SKETCH_GROUP_SIZE

_LANE_COUNT = 16 if binding.get_host_cpu_features().get("avx512f") else 8
_FLOATS = ir.VectorType(ir.FloatType(), _LANE_COUNT)
_FLAGS = ("contract",)


@intrinsic  # type: ignore[untyped-decorator]
def add_product_block(_typing_context: Any, panel: Any, first: Any, second: Any, row_count: Any, matrix: Any) -> Any:
    """Add `panel[first + a, :row_count] @ panel[second + b, :row_count]` to `matrix[first + a, second + b]`.

    `a` and `b` range over `COLUMN_GROUP_SIZE`. `row_count` is a multiple of `ROW_GROUP_SIZE`.
    """

    def generate(context: Any, builder: Any, signature: Any, values: Any) -> None:
        panel, matrix = (_Matrix(context, builder, signature.args[index], values[index]) for index in (0, 4))
        first, second, row_count = values[1:4]
        width = _LANE_COUNT // COLUMN_GROUP_SIZE
        for start in range(0, COLUMN_GROUP_SIZE, width):

            def load_operands(row: Any, start: int = start) -> tuple[list[Any], list[Any]]:
                left = [panel.load_vector(first, a, row, 0) for a in range(COLUMN_GROUP_SIZE)]
                return left, [panel.load_vector(second, start + b, row, 0) for b in range(width)]

            totals = _sum_lanes(builder, _sum_outer_products(builder, row_count, _LANE_COUNT, load_operands))
            for a in range(COLUMN_GROUP_SIZE):
                part = _select_lanes(builder, totals, totals, range(a * width, (a + 1) * width))
                matrix.add_vector(first, a, second, start, _widen_floats(builder, part))

    return types.void(panel, types.int64, types.int64, types.int64, matrix), generate


@intrinsic  # type: ignore[untyped-decorator]
def add_sketch_squares(_typing_context: Any, sketch: Any, first: Any, panel: Any, row: Any, squares: Any) -> Any:
    """Add `(sketch[first + a] @ panel[:, row + n]) ** 2` to `squares[0, row + n]`, squaring in float64.

    `a` ranges over `SKETCH_GROUP_SIZE`, and `n` over `ROW_GROUP_SIZE`.
    """

    def generate(context: Any, builder: Any, signature: Any, values: Any) -> None:
        sketch, panel, squares = (_Matrix(context, builder, signature.args[i], values[i]) for i in (0, 2, 4))
        first, row, width = values[1], values[3], _LANE_COUNT // SKETCH_GROUP_SIZE
        for start in range(0, ROW_GROUP_SIZE, width * _LANE_COUNT):
            offsets = range(start, start + width * _LANE_COUNT, _LANE_COUNT)

            def load_operands(column: Any, offsets: range = offsets) -> tuple[list[Any], list[Any]]:
                left = [sketch.broadcast_cell(first, a, column) for a in range(SKETCH_GROUP_SIZE)]
                return left, [panel.load_vector(column, 0, row, offset) for offset in offsets]

            for index, total in enumerate(_sum_outer_products(builder, sketch.width, 1, load_operands)):
                wide = _widen_floats(builder, total)
                squares.add_vector(row.type(0), 0, row, offsets[index % width], builder.fmul(wide, wide, flags=_FLAGS))

    return types.void(sketch, types.int64, panel, types.int64, squares), generate


class _Matrix:
    """Emits accesses to a C-contiguous 2-d array. Each index is a run-time value plus a constant offset."""

    def __init__(self, context: Any, builder: Any, array_type: Any, value: Any) -> None:
        array = context.make_array(array_type)(context, builder, value)
        self._builder, self._data, self.width = builder, array.data, builder.extract_value(array.shape, 1)

    def load_vector(self, i: Any, i_offset: int, j: Any, j_offset: int) -> Any:
        return self._builder.load(self._locate_cell(i, i_offset, j, j_offset, _FLOATS), align=4)

    def broadcast_cell(self, i: Any, i_offset: int, j: Any) -> Any:
        cell = self._builder.load(self._locate_cell(i, i_offset, j, 0, ir.VectorType(ir.FloatType(), 1)), align=4)
        return _select_lanes(self._builder, cell, cell, [0] * _LANE_COUNT)

    def add_vector(self, i: Any, i_offset: int, j: Any, j_offset: int, vector: Any) -> None:
        builder, pointer = self._builder, self._locate_cell(i, i_offset, j, j_offset, vector.type)
        builder.store(builder.fadd(builder.load(pointer, align=8), vector, flags=_FLAGS), pointer, align=8)

    def _locate_cell(self, i: Any, i_offset: int, j: Any, j_offset: int, value_type: Any) -> Any:
        builder = self._builder
        start = builder.mul(builder.add(i, i.type(i_offset)), self.width)
        index = builder.add(start, builder.add(j, j.type(j_offset)))
        return builder.bitcast(builder.gep(self._data, [index]), value_type.as_pointer())


def _sum_outer_products(
    builder: Any, stop: Any, step: int, load_operands: Callable[[Any], tuple[list[Any], list[Any]]]
) -> list[Any]:
    """Emit a loop over `range(0, stop, step)`, and return the lane-wise sums of each left times each right operand."""
    sums = [cgutils.alloca_once_value(builder, _FLOATS([0.0] * _LANE_COUNT)) for _ in range(_LANE_COUNT)]
    with cgutils.for_range_slice(builder, stop.type(0), stop, stop.type(step)) as (index, _):
        left, right = load_operands(index)
        products = (builder.fmul(a, b, flags=_FLAGS) for a in left for b in right)
        for total, product in zip(sums, products, strict=True):
            builder.store(builder.fadd(builder.load(total), product, flags=_FLAGS), total)
    return [builder.load(total) for total in sums]


def _sum_lanes(builder: Any, vectors: list[Any]) -> Any:
    """Return the vector whose lane `k` is the sum of the lanes of `vectors[k]`."""
    if len(vectors) == 1:
        return vectors[0]
    halves = _sum_lanes(builder, vectors[: len(vectors) // 2]), _sum_lanes(builder, vectors[len(vectors) // 2 :])
    return builder.fadd(*(_select_lanes(builder, *halves, range(parity, 2 * _LANE_COUNT, 2)) for parity in (0, 1)))


def _select_lanes(builder: Any, first: Any, second: Any, lanes: range | list[int]) -> Any:
    return builder.shuffle_vector(first, second, ir.VectorType(ir.IntType(32), len(lanes))(list(lanes)))


def _widen_floats(builder: Any, vector: Any) -> Any:
    return builder.fpext(vector, ir.VectorType(ir.DoubleType(), vector.type.count))
