"""The vector loops of `store_kernel.py`. They can be called only from compiled code.

Each function branches on the `ValueType` of its source at run time, so Numba compiles its callers only once. The
vectors are explicit, because LLVM's vectoriser can emit neither such a branch nor non-temporal stores.
"""

import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial, reduce
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from detnewton.numerics.jit.intrinsics import emit_uncached_store
from detnewton.numerics.jit.tile_intrinsics import (
    DOUBLES,
    emit_cell_store,
    emit_conversion,
    emit_number_load,
    emit_switch,
    emit_vector_load,
    select_lanes,
    unpack_position,
)
from detnewton.numerics.layout import CELL_SIZES, ROW_KEY_MULTIPLIER, CellType, ValueType

FLOAT32_MAX = float(np.finfo(np.float32).max)
_VECTOR_COUNT = 4
_STEP = ir.VectorType(ir.DoubleType(), _VECTOR_COUNT * DOUBLES.count)
"""The values of one iteration. Their count divides `ROW_GROUP_SIZE`."""
_FLOAT_STEP = ir.VectorType(ir.FloatType(), _STEP.count)
_WORDS = ir.VectorType(ir.IntType(64), DOUBLES.count)
_FLAGS = ("contract",)
_VALUE_ELEMENTS = {
    ValueType.UINT8: ir.IntType(8),
    ValueType.INT16: ir.IntType(16),
    ValueType.INT32: ir.IntType(32),
    ValueType.INT64: ir.IntType(64),
    ValueType.FLOAT32: ir.FloatType(),
    ValueType.FLOAT64: ir.DoubleType(),
}
_SOURCE = types.UniTuple(types.int64, 2)
"""The address of values, and their `ValueType`."""


@intrinsic  # type: ignore[untyped-decorator]
def read_value(_typing_context: Any, source: Any, index: Any) -> Any:
    def generate(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        return builder.extract_element(
            _load_values(builder, values[0], values[1], ir.VectorType(ir.DoubleType(), 1)), values[1].type(0)
        )

    return types.float64(_SOURCE, types.int64), generate


@intrinsic  # type: ignore[untyped-decorator]
def find_extremes(_typing_context: Any, source: Any, count: Any) -> Any:
    """Return the minimum, the maximum, and whether a value is NaN. `count` is positive, and has whole row groups.

    Unlike the other loops, it computes in the type of the values, of which a vector holds up to 8 times as many.
    """

    def generate(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        (address, selector), count = cgutils.unpack_tuple(builder, values[0]), values[1]
        extremes = [cgutils.alloca_once(builder, ir.DoubleType()) for _ in range(2)]
        has_nan = cgutils.alloca_once_value(builder, cgutils.false_bit)
        for value_type in emit_switch(builder, selector, ValueType):
            element = _VALUE_ELEMENTS[value_type]
            first = emit_vector_load(builder, address, count.type(0), ir.VectorType(element, _STEP.count))
            accumulators = [_Accumulator(builder, first, partial(_select_extremes, builder, sign)) for sign in "<>"]
            with _loop_over_steps(builder, count.type(0), count) as index:
                numbers = emit_vector_load(builder, address, index, first.type)
                for accumulator in accumulators:
                    accumulator.add_vectors([numbers])
                if not isinstance(element, ir.IntType):
                    is_nan = builder.fcmp_unordered("uno", *_split_vector(builder, numbers, 2))
                    builder.store(builder.or_(builder.load(has_nan), _is_any(builder, is_nan)), has_nan)
            for accumulator, extreme in zip(accumulators, extremes, strict=True):
                wide = emit_conversion(builder, accumulator.reduce_lanes(), ir.VectorType(ir.DoubleType(), 1))
                builder.store(builder.extract_element(wide, count.type(0)), extreme)
        return context.make_tuple(builder, signature.return_type, list(map(builder.load, [*extremes, has_nan])))

    return types.Tuple([types.float64, types.float64, types.boolean])(_SOURCE, types.int64), generate


@intrinsic  # type: ignore[untyped-decorator]
def find_weighted_extremes(_typing_context: Any, source: Any, start: Any, stop: Any, weights: Any) -> Any:
    """Return the extremes of the values from `start` to `stop` whose float64 at the address `weights` is positive."""

    def generate(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        source, start, stop, weights = values
        minimum = _Accumulator(builder, DOUBLES(math.inf), partial(_select_extremes, builder, "<"))
        maximum = _Accumulator(builder, DOUBLES(-math.inf), partial(_select_extremes, builder, ">"))
        with _loop_over_steps(builder, start, stop) as index:
            numbers = _load_values(builder, source, index)
            factors = emit_number_load(builder, ir.DoubleType(), weights, index, _STEP)
            is_positive = builder.fcmp_ordered(">", factors, _STEP(None))
            minimum.add_vectors(_split_vector(builder, builder.select(is_positive, numbers, _STEP(math.inf))))
            maximum.add_vectors(_split_vector(builder, builder.select(is_positive, numbers, _STEP(-math.inf))))
        return context.make_tuple(builder, signature.return_type, [minimum.reduce(), maximum.reduce()])

    return types.UniTuple(types.float64, 2)(_SOURCE, *[types.int64] * 3), generate


@intrinsic  # type: ignore[untyped-decorator]
def are_cells_exact(_typing_context: Any, source: Any, count: Any, shift: Any, unit: Any, is_integer: Any) -> Any:
    """Return whether every `(value - shift) / unit` is a float32 value, or with `is_integer` an integer.

    With `is_integer`, `unit` is 1 and the quotients are in the range of int32. It returns at the first other value.
    """

    def generate(_context: Any, builder: Any, _signature: Any, values: Any) -> Any:
        source, count, shift, unit, is_integer = values
        shifts, units = _broadcast(builder, shift, _STEP), _broadcast(builder, unit, _STEP)
        multipliers = _broadcast(builder, builder.fdiv(unit.type(1), unit), _STEP)
        is_exact, rounded = cgutils.alloca_once_value(builder, cgutils.true_bit), cgutils.alloca_once(builder, _STEP)
        end_block = builder.append_basic_block("end_check")
        with _loop_over_steps(builder, count.type(0), count) as index:
            deviations = builder.fsub(_load_values(builder, source, index), shifts)
            with builder.if_else(is_integer) as (integer_branch, float_branch):
                with integer_branch:
                    integers = builder.fptosi(deviations, ir.VectorType(ir.IntType(32), _STEP.count))
                    builder.store(builder.sitofp(integers, _STEP), rounded)
                with float_branch:
                    cells = _round_to_floats(builder, builder.fmul(deviations, multipliers))
                    builder.store(builder.fmul(cells, units), rounded)
            with builder.if_then(_is_any(builder, builder.fcmp_unordered("!=", builder.load(rounded), deviations))):
                builder.store(cgutils.false_bit, is_exact)
                builder.branch(end_block)
        builder.branch(end_block)
        builder.position_at_end(end_block)
        return builder.load(is_exact)

    return types.boolean(_SOURCE, types.int64, types.float64, types.float64, types.boolean), generate


@intrinsic  # type: ignore[untyped-decorator]
def write_runs(_typing_context: Any, source: Any, tiles: Any, positions: Any, scale: Any, rows: Any) -> Any:
    """Store `(value - shift) / unit` in the runs of consecutive tiles, with non-temporal stores.

    `tiles` has the `TileField` values, `positions` those of the cells and of the rounding errors (or -1), and `scale`
    the shift and the unit. `rows` has the first row's index in its file, and the address of its weight (or 0 for 1).
    Return the weighted totals of `value - shift` and of its square, `hash_values`, and whether a cell underflowed.
    The sums are computed while the stores drain. Values that already are their cells are copied without conversion.
    """

    def generate(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        writer = _RunWriter(builder, values)
        with builder.if_else(writer.are_values_cells()) as (copy_branch, conversion_branch):
            with copy_branch:
                writer.copy_values()
            with conversion_branch:
                writer.convert_values()
        return context.make_tuple(builder, signature.return_type, writer.get_results())

    return_type = types.Tuple([types.float64, types.float64, types.uint64, types.boolean])
    pair = types.UniTuple(types.int64, 2)
    return return_type(_SOURCE, types.UniTuple(types.int64, 4), pair, types.UniTuple(types.float64, 2), pair), generate


class _RunWriter:
    """Emits the loops of `write_runs`, whose arguments are `values`."""

    def __init__(self, builder: Any, values: Any) -> None:
        self._builder, self._source = builder, values[0]
        self._address, self._tile_count, self._row_count, self._stride = cgutils.unpack_tuple(builder, values[1])
        self._position, self._error_position = cgutils.unpack_tuple(builder, values[2])
        self._shift, self._unit = cgutils.unpack_tuple(builder, values[3])
        first_row, self._weights = cgutils.unpack_tuple(builder, values[4])
        _, self._cell_type = unpack_position(builder, self._address, self._position)
        self._total = _Accumulator(builder, DOUBLES(None), partial(builder.fadd, flags=_FLAGS))
        self._square_total = _Accumulator(builder, DOUBLES(None), partial(builder.fadd, flags=_FLAGS))
        self._content_hash = _ContentHash(builder, first_row)
        self._has_underflow = cgutils.alloca_once_value(builder, cgutils.false_bit)

    def are_values_cells(self) -> Any:
        builder, (_, value_type) = self._builder, cgutils.unpack_tuple(self._builder, self._source)
        has_same_type = cgutils.false_bit
        for cell_type in CellType:
            is_cell_type = builder.icmp_signed("==", self._cell_type, value_type.type(cell_type.value))
            is_value_type = builder.icmp_signed("==", value_type, value_type.type(ValueType[cell_type.name].value))
            has_same_type = builder.or_(has_same_type, builder.and_(is_cell_type, is_value_type))
        is_unshifted = builder.fcmp_ordered("==", self._shift, self._shift.type(0))
        is_unscaled = builder.fcmp_ordered("==", self._unit, self._unit.type(1))
        return builder.and_(has_same_type, builder.and_(is_unshifted, is_unscaled))

    def copy_values(self) -> None:
        builder, (address, _) = self._builder, cgutils.unpack_tuple(self._builder, self._source)
        for cell_type in emit_switch(builder, self._cell_type, CellType):
            size, element = CELL_SIZES[cell_type], _VALUE_ELEMENTS[ValueType[cell_type.name]]
            with self._loop_over_cells() as (_, run, row, index):
                cells = emit_vector_load(builder, address, index, ir.VectorType(element, _STEP.count))
                target = builder.add(run, builder.mul(row, row.type(size)))
                emit_uncached_store(builder, cells, target, size * _STEP.count)
                numbers = emit_conversion(builder, cells, _STEP)
                self._add_sums(index, numbers, numbers)

    def convert_values(self) -> None:
        builder = self._builder
        shifts = _broadcast(builder, self._shift, _STEP)
        multipliers = _broadcast(builder, builder.fdiv(self._unit.type(1), self._unit), _STEP)
        with self._loop_over_cells() as (tile, run, row, index):
            numbers = _load_values(builder, self._source, index)
            deviations = builder.fsub(numbers, shifts)
            self._add_sums(index, numbers, deviations)
            for cell_type in emit_switch(builder, self._cell_type, CellType):
                cells = deviations
                if cell_type == CellType.FLOAT32:
                    # Only a row of weight 0 can exceed float32's range. It stays finite, so that its products are 0.
                    cells = _select_extremes(builder, "<", builder.fmul(cells, multipliers), _STEP(FLOAT32_MAX))
                    cells = _select_extremes(builder, ">", cells, _STEP(-FLOAT32_MAX))
                    with builder.if_then(builder.icmp_signed(">=", self._error_position, row.type(0))):
                        self._store_errors(tile, row, deviations, cells)
                emit_cell_store(builder, cell_type, run, row, cells, is_uncached=True)

    def get_results(self) -> list[Any]:
        sums = [item.reduce() for item in (self._total, self._square_total, self._content_hash.total)]
        return [*sums, self._builder.load(self._has_underflow)]

    @contextmanager
    def _loop_over_cells(self) -> Iterator[tuple[Any, Any, Any, Any]]:
        """Yield the addresses of the tile and of the run, the row in the tile, and the index of the value."""
        builder = self._builder
        with cgutils.for_range(builder, self._tile_count) as loop:
            tile = builder.add(self._address, builder.mul(loop.index, self._stride))
            run, _ = unpack_position(builder, tile, self._position)
            with _loop_over_steps(builder, tile.type(0), self._row_count) as row:
                yield tile, run, row, builder.add(builder.mul(loop.index, self._row_count), row)

    def _add_sums(self, index: Any, numbers: Any, deviations: Any) -> None:
        builder = self._builder
        self._content_hash.add_values(_split_vector(builder, numbers))
        weighted = cgutils.alloca_once_value(builder, deviations)
        with builder.if_then(builder.icmp_signed("!=", self._weights, index.type(0))):
            factors = emit_number_load(builder, ir.DoubleType(), self._weights, index, _STEP)
            builder.store(builder.fmul(factors, deviations), weighted)
        squares = builder.fmul(builder.load(weighted), deviations, flags=_FLAGS)
        self._total.add_vectors(_split_vector(builder, builder.load(weighted)))
        self._square_total.add_vectors(_split_vector(builder, squares))

    def _store_errors(self, tile: Any, row: Any, deviations: Any, cells: Any) -> None:
        builder, rounded = self._builder, _round_to_floats(self._builder, cells)
        run, _ = unpack_position(builder, tile, self._error_position)
        emit_cell_store(builder, CellType.FLOAT32, run, row, builder.fsub(cells, rounded), is_uncached=True)
        is_zero = builder.fcmp_ordered("==", rounded, _STEP(None))
        is_lost = builder.and_(is_zero, builder.fcmp_ordered("!=", deviations, _STEP(None)))
        builder.store(builder.or_(builder.load(self._has_underflow), _is_any(builder, is_lost)), self._has_underflow)


class _Accumulator:
    """Emits the lane-wise reduction of vectors by `combine`."""

    def __init__(self, builder: Any, initial: Any, combine: Callable[[Any, Any], Any]) -> None:
        self._builder, self._combine, self._pointer = builder, combine, cgutils.alloca_once_value(builder, initial)

    def add_vectors(self, vectors: list[Any]) -> None:
        """The vectors are combined with each other first, so that an iteration waits for only one earlier result."""
        self._builder.store(
            self._combine(self._builder.load(self._pointer), reduce(self._combine, vectors)), self._pointer
        )

    def reduce_lanes(self) -> Any:
        """Return a vector of one lane."""
        vector = self._builder.load(self._pointer)
        while vector.type.count > 1:
            vector = self._combine(*_split_vector(self._builder, vector, 2))
        return vector

    def reduce(self) -> Any:
        return self._builder.extract_element(self.reduce_lanes(), cgutils.intp_t(0))


class _ContentHash:
    """Emits the vector form of `hash_value` in `store_kernel.py`, for consecutive rows."""

    def __init__(self, builder: Any, first_row: Any) -> None:
        rows = builder.add(_broadcast(builder, first_row, _WORDS), _WORDS(list(range(_WORDS.count))))
        self._builder, self.total = builder, _Accumulator(builder, _WORDS(None), builder.add)
        self._row_keys = cgutils.alloca_once_value(builder, builder.mul(rows, _WORDS(ROW_KEY_MULTIPLIER)))

    def add_values(self, vectors: list[Any]) -> None:
        builder, terms = self._builder, []
        for vector in vectors:
            bits, row_keys = builder.bitcast(vector, _WORDS), builder.load(self._row_keys)
            keyed = builder.xor(bits, row_keys)
            product = builder.mul(builder.lshr(keyed, _WORDS(32)), builder.and_(keyed, _WORDS(0xFFFFFFFF)))
            terms.append(builder.add(product, bits))
            builder.store(builder.add(row_keys, _WORDS(_WORDS.count * ROW_KEY_MULTIPLIER % 2**64)), self._row_keys)
        self.total.add_vectors(terms)


@contextmanager
def _loop_over_steps(builder: Any, start: Any, stop: Any) -> Iterator[Any]:
    with cgutils.for_range_slice(builder, start, stop, start.type(_STEP.count)) as (index, _):
        yield index


def _load_values(builder: Any, source: Any, index: Any, result_type: Any = _STEP) -> Any:
    address, selector = cgutils.unpack_tuple(builder, source)
    result = cgutils.alloca_once(builder, result_type)
    for value_type in emit_switch(builder, selector, ValueType):
        builder.store(emit_number_load(builder, _VALUE_ELEMENTS[value_type], address, index, result_type), result)
    return builder.load(result)


def _split_vector(builder: Any, vector: Any, part_count: int = _VECTOR_COUNT) -> list[Any]:
    count = vector.type.count // part_count
    return [
        select_lanes(builder, vector, vector, range(part * count, (part + 1) * count)) for part in range(part_count)
    ]


def _broadcast(builder: Any, value: Any, vector_type: Any) -> Any:
    vector = builder.insert_element(vector_type(None), value, cgutils.intp_t(0))
    return select_lanes(builder, vector, vector, [0] * vector_type.count)


def _round_to_floats(builder: Any, step: Any) -> Any:
    return builder.fpext(builder.fptrunc(step, _FLOAT_STEP), _STEP)


def _is_any(builder: Any, mask: Any) -> Any:
    bits = builder.bitcast(mask, ir.IntType(mask.type.count))
    return builder.icmp_unsigned("!=", bits, bits.type(0))


def _select_extremes(builder: Any, operator: str, first: Any, second: Any) -> Any:
    """Bytes are unsigned."""
    compare = builder.fcmp_ordered
    if isinstance(element := first.type.element, ir.IntType):
        compare = builder.icmp_unsigned if element.width == 8 else builder.icmp_signed
    return builder.select(compare(operator, first, second), first, second)
