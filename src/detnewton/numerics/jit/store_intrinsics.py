"""The vector loops of `store_kernel.py`. They can be called only from compiled code.

Each loop branches on the `ValueType` of its source, and then computes in float64, so it is compiled only once. The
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

from detnewton.numerics.jit.tile_intrinsics import (
    DOUBLES,
    emit_cell_store,
    emit_number_load,
    emit_switch,
    select_lanes,
    unpack_position,
)
from detnewton.numerics.layout import ROW_KEY_MULTIPLIER, CellType, ValueType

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
    """Return the minimum, the maximum, and a total that is NaN if a value is. `count` has whole row groups."""

    def generate(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        minimum, maximum = _create_extremes(builder)
        total = _Accumulator(builder, DOUBLES(None), builder.fadd)
        with _loop_over_steps(builder, values[0].type.element(0), values[1]) as index:
            vectors = _split_step(builder, _load_values(builder, values[0], index))
            for accumulator in minimum, maximum, total:
                accumulator.add_vectors(vectors)
        return context.make_tuple(builder, signature.return_type, [item.reduce() for item in (minimum, maximum, total)])

    return types.UniTuple(types.float64, 3)(_SOURCE, types.int64), generate


@intrinsic  # type: ignore[untyped-decorator]
def find_weighted_extremes(_typing_context: Any, source: Any, start: Any, stop: Any, weights: Any) -> Any:
    """Return the extremes of the values from `start` to `stop` whose float64 at the address `weights` is positive."""

    def generate(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        source, start, stop, weights = values
        minimum, maximum = _create_extremes(builder)
        with _loop_over_steps(builder, start, stop) as index:
            numbers = _load_values(builder, source, index)
            factors = emit_number_load(builder, ir.DoubleType(), weights, index, _STEP)
            is_positive = builder.fcmp_ordered(">", factors, _STEP(None))
            minimum.add_vectors(_split_step(builder, builder.select(is_positive, numbers, _STEP(math.inf))))
            maximum.add_vectors(_split_step(builder, builder.select(is_positive, numbers, _STEP(-math.inf))))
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
    The sums are computed while the stores drain.
    """

    def generate(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        address, tile_count, row_count, stride = cgutils.unpack_tuple(builder, values[1])
        (position, error_position), (shift, unit), (first_row, weights) = (
            cgutils.unpack_tuple(builder, value) for value in values[2:]
        )
        integer, shifts = address.type, _broadcast(builder, shift, _STEP)
        multipliers = _broadcast(builder, builder.fdiv(unit.type(1), unit), _STEP)
        add = partial(builder.fadd, flags=_FLAGS)
        total, square_total = (_Accumulator(builder, DOUBLES(None), add) for _ in range(2))
        content_hash, weighted = _ContentHash(builder, first_row), cgutils.alloca_once(builder, _STEP)
        has_underflow = cgutils.alloca_once_value(builder, cgutils.false_bit)

        def store_floats(tile: Any, run: Any, row: Any, deviations: Any) -> None:
            # Only a row of weight 0 can exceed float32's range. It stays finite, so that its weighted products are 0.
            cells = _select_extremes(builder, "<", builder.fmul(deviations, multipliers), _STEP(FLOAT32_MAX))
            cells = _select_extremes(builder, ">", cells, _STEP(-FLOAT32_MAX))
            emit_cell_store(builder, CellType.FLOAT32, run, row, cells, is_uncached=True)
            with builder.if_then(builder.icmp_signed(">=", error_position, integer(0))):
                rounded, (error_run, _) = (
                    _round_to_floats(builder, cells),
                    unpack_position(builder, tile, error_position),
                )
                errors = builder.fsub(cells, rounded)
                emit_cell_store(builder, CellType.FLOAT32, error_run, row, errors, is_uncached=True)
                is_zero = builder.fcmp_ordered("==", rounded, _STEP(None))
                is_lost = builder.and_(is_zero, builder.fcmp_ordered("!=", deviations, _STEP(None)))
                builder.store(builder.or_(builder.load(has_underflow), _is_any(builder, is_lost)), has_underflow)

        with cgutils.for_range(builder, tile_count) as loop, _loop_over_steps(builder, integer(0), row_count) as row:
            index = builder.add(builder.mul(loop.index, row_count), row)
            numbers = _load_values(builder, values[0], index)
            content_hash.add_values(_split_step(builder, numbers))
            deviations = builder.fsub(numbers, shifts)
            builder.store(deviations, weighted)
            with builder.if_then(builder.icmp_signed("!=", weights, integer(0))):
                factors = emit_number_load(builder, ir.DoubleType(), weights, index, _STEP)
                builder.store(builder.fmul(factors, deviations), weighted)
            total.add_vectors(_split_step(builder, builder.load(weighted)))
            square_total.add_vectors(
                _split_step(builder, builder.fmul(builder.load(weighted), deviations, flags=_FLAGS))
            )
            tile = builder.add(address, builder.mul(loop.index, stride))
            run, selector = unpack_position(builder, tile, position)
            for cell_type in emit_switch(builder, selector, CellType):
                if cell_type == CellType.FLOAT32:
                    store_floats(tile, run, row, deviations)
                else:
                    emit_cell_store(builder, cell_type, run, row, deviations, is_uncached=True)
        results = [total.reduce(), square_total.reduce(), content_hash.total.reduce(), builder.load(has_underflow)]
        return context.make_tuple(builder, signature.return_type, results)

    return_type = types.Tuple([types.float64, types.float64, types.uint64, types.boolean])
    pair = types.UniTuple(types.int64, 2)
    return return_type(_SOURCE, types.UniTuple(types.int64, 4), pair, types.UniTuple(types.float64, 2), pair), generate


class _Accumulator:
    """Emits the lane-wise reduction of vectors by `combine`."""

    def __init__(self, builder: Any, initial: Any, combine: Callable[[Any, Any], Any]) -> None:
        self._builder, self._combine, self._pointer = builder, combine, cgutils.alloca_once_value(builder, initial)

    def add_vectors(self, vectors: list[Any]) -> None:
        """The vectors are combined with each other first, so that an iteration waits for only one earlier result."""
        self._builder.store(
            self._combine(self._builder.load(self._pointer), reduce(self._combine, vectors)), self._pointer
        )

    def reduce(self) -> Any:
        vector = self._builder.load(self._pointer)
        lanes = [self._builder.extract_element(vector, cgutils.intp_t(lane)) for lane in range(vector.type.count)]
        return reduce(self._combine, lanes)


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


def _split_step(builder: Any, step: Any) -> list[Any]:
    starts = range(0, _STEP.count, DOUBLES.count)
    return [select_lanes(builder, step, step, range(start, start + DOUBLES.count)) for start in starts]


def _broadcast(builder: Any, value: Any, vector_type: Any) -> Any:
    vector = builder.insert_element(vector_type(None), value, cgutils.intp_t(0))
    return select_lanes(builder, vector, vector, [0] * vector_type.count)


def _round_to_floats(builder: Any, step: Any) -> Any:
    return builder.fpext(builder.fptrunc(step, _FLOAT_STEP), _STEP)


def _is_any(builder: Any, mask: Any) -> Any:
    bits = builder.bitcast(mask, ir.IntType(mask.type.count))
    return builder.icmp_unsigned("!=", bits, bits.type(0))


def _select_extremes(builder: Any, operator: str, first: Any, second: Any) -> Any:
    return builder.select(builder.fcmp_ordered(operator, first, second), first, second)


def _create_extremes(builder: Any) -> tuple[_Accumulator, _Accumulator]:
    minimum = _Accumulator(builder, DOUBLES(math.inf), partial(_select_extremes, builder, "<"))
    return minimum, _Accumulator(builder, DOUBLES(-math.inf), partial(_select_extremes, builder, ">"))
