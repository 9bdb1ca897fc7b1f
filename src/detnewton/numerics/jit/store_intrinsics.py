"""The loop of the store kernel for unshifted float32 columns. It can be called only from compiled code.

It computes while its non-temporal stores drain. LLVM's vectoriser cannot emit those, so the vectors are explicit.
"""

from collections.abc import Callable
from functools import partial, reduce
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from detnewton.numerics.jit.intrinsics import emit_uncached_store
from detnewton.numerics.jit.matrix_intrinsics import LANE_COUNT, select_lanes, widen_floats
from detnewton.numerics.layout import ROW_KEY_MULTIPLIER

_MAX_INT32 = 2**31 - 1
_HALF_COUNT = LANE_COUNT // 2
_FLOATS, _KEYS = (ir.VectorType(element, LANE_COUNT) for element in (ir.FloatType(), ir.IntType(32)))
_DOUBLES, _WORDS = (ir.VectorType(element, _HALF_COUNT) for element in (ir.DoubleType(), ir.IntType(64)))


@intrinsic  # type: ignore[untyped-decorator]
def copy_and_summarize(
    _typing_context: Any, source: Any, target: Any, stride: Any, tile_count: Any, row_count: Any, first_row: Any
) -> Any:
    """Copy `tile_count` > 0 runs of `row_count` floats from the address `source` to `target`, `stride` bytes apart.

    Return their total, the total of their squares, their minimum, their maximum and their `hash_values`.
    """

    def generate(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        source, target, stride, tile_count, row_count, first_row = values
        integer = source.type
        rows = builder.add(_broadcast_word(builder, first_row), _WORDS(list(range(_HALF_COUNT))))
        initial = _DOUBLES(None), _DOUBLES(None), _KEYS(_MAX_INT32), _KEYS(~_MAX_INT32), _WORDS(None)
        total, square_total, minimum, maximum, content_hash = (cgutils.alloca_once_value(builder, v) for v in initial)
        row_keys = cgutils.alloca_once_value(builder, builder.mul(rows, _WORDS(ROW_KEY_MULTIPLIER)))
        keep_smaller, keep_larger = (partial(_select_extremes, builder, operator) for operator in "<>")

        def update_sum(pointer: Any, combine: Callable[[Any, Any], Any], value: Any) -> None:
            builder.store(combine(builder.load(pointer), value), pointer)

        run_bytes = builder.mul(row_count, integer(4))
        with (
            cgutils.for_range(builder, tile_count) as tile,
            cgutils.for_range_slice(builder, integer(0), run_bytes, integer(4 * LANE_COUNT)) as (offset, _),
        ):
            address = builder.add(builder.add(source, builder.mul(tile.index, run_bytes)), offset)
            cells = builder.load(builder.inttoptr(address, _FLOATS.as_pointer()), align=1)
            emit_uncached_store(
                builder, cells, builder.add(builder.add(target, builder.mul(tile.index, stride)), offset)
            )
            keys = _flip_negative_keys(builder, builder.bitcast(cells, _KEYS))
            update_sum(minimum, keep_smaller, keys)
            update_sum(maximum, keep_larger, keys)
            for start in 0, _HALF_COUNT:
                wide = widen_floats(builder, select_lanes(builder, cells, cells, range(start, start + _HALF_COUNT)))
                update_sum(total, builder.fadd, wide)
                square = builder.fmul(wide, wide, flags=("contract",))
                update_sum(square_total, partial(builder.fadd, flags=("contract",)), square)
                keyed = builder.xor(bits := builder.bitcast(wide, _WORDS), builder.load(row_keys))
                product = builder.mul(builder.lshr(keyed, _WORDS(32)), builder.and_(keyed, _WORDS(0xFFFFFFFF)))
                update_sum(content_hash, builder.add, builder.add(product, bits))
                update_sum(row_keys, builder.add, _WORDS(_HALF_COUNT * ROW_KEY_MULTIPLIER % 2**64))

        def reduce_lanes(pointer: Any, combine: Callable[[Any, Any], Any]) -> Any:
            vector = builder.load(pointer)
            return reduce(combine, [builder.extract_element(vector, integer(k)) for k in range(vector.type.count)])

        totals = [reduce_lanes(pointer, builder.fadd) for pointer in (total, square_total)]
        extreme_keys = reduce_lanes(minimum, keep_smaller), reduce_lanes(maximum, keep_larger)
        extremes = [builder.bitcast(_flip_negative_keys(builder, key), ir.FloatType()) for key in extreme_keys]
        results = [*totals, *extremes, reduce_lanes(content_hash, builder.add)]
        return context.make_tuple(builder, signature.return_type, results)

    return_type = types.Tuple([types.float64, types.float64, types.float32, types.float32, types.uint64])
    return return_type(*[types.int64] * 6), generate


def _broadcast_word(builder: Any, word: Any) -> Any:
    vector = builder.insert_element(_WORDS(None), word, word.type(0))
    return select_lanes(builder, vector, vector, [0] * _HALF_COUNT)


def _flip_negative_keys(builder: Any, bits: Any) -> Any:
    """Convert the bits of floats to integers of the same order, or back. A NaN is beyond the infinities."""
    return builder.xor(bits, builder.and_(builder.ashr(bits, bits.type(31)), bits.type(_MAX_INT32)))


def _select_extremes(builder: Any, operator: str, first: Any, second: Any) -> Any:
    return builder.select(builder.icmp_signed(operator, first, second), first, second)
