"""Compiled loops over float32 tiles, written in the language of `simd.py`.

`tiles[t, j, i]` is column `j` of row `t * tile_row_count + i`. The column count is a multiple of `COLUMN_GROUP_SIZE`,
the tile row count is a multiple of `LANE_COUNT`, tiles are aligned to a cache line, and padding is zero. All
arithmetic is float64, in a fixed order. Sums are left in `LANE_COUNT` parts, which the caller adds.
"""

import math

from experiments.llvmlite_kernels.compiler import Kernel
from experiments.llvmlite_kernels.simd import (
    LANE_COUNT,
    Array,
    Operand,
    Value,
    Variable,
    emit_fence,
    emit_if,
    emit_loop,
    replace_lane,
    select_minimum,
    select_value,
    shift_into_exponent,
)

COLUMN_GROUP_SIZE = 4
STATISTIC_COUNT = 6

_GATHER_ROW_COUNT = 256
_GATHER_PREFETCH_COLUMN_COUNT = 4
_EXP_COEFFICIENTS = [1 / math.factorial(power) for power in range(14)]
_ATANH_COEFFICIENTS = [1 / power for power in range(1, 35, 2)]
_LN2_HIGH, _LN2_LOW = 0.6931471803691238, 1.9082149292705877e-10
_ROUNDING_ADDEND = 1.5 * 2**52 + 1023
"""Adding it rounds a value to an integer, and leaves that integer plus the exponent bias in the low bits."""
_MAX_EXP_ARGUMENT = 600.0


@Kernel
def accumulate_gradients(
    tiles: Array,
    error_tiles: Array,
    labels: Array,
    weights: Array,
    offsets: Array,
    points: Array,
    scratch: Array,
    sums: Array,
) -> None:
    """Add the weighted gradient and loss of each point to `sums`, (point_count, dimension + 1, LANE_COUNT).

    `points[p]` holds a coefficient for each column of `tiles`, then of `error_tiles`, then the intercept. `sums[p]`
    has the same entries, then the loss. `scratch` is (2, tile_row_count). Points are taken in pairs, which share the
    conversion to float64.
    """
    tile_count, column_count, row_count = tiles.shape
    point_count, dimension = points.shape

    def emit_points(t: Value, indexes: list[Value]) -> None:
        parts = _Tile(tiles, t, first_column=0), _Tile(error_tiles, t, first_column=column_count)
        tile_labels, tile_weights, tile_offsets = (a.advance_start(t * row_count) for a in (labels, weights, offsets))
        group = [points.advance_start(p * dimension) for p in indexes]
        buffers = [scratch.advance_start(k * row_count) for k in range(len(indexes))]
        totals = [sums.advance_start(p * (dimension + 1) * LANE_COUNT) for p in indexes]
        for i in emit_loop(0, row_count, LANE_COUNT):
            for point, margins in zip(group, buffers, strict=True):
                margins.store_vector(i, tile_offsets.load_vector(i) + point[dimension - 1])
        for part in parts:
            part.emit_margins(group, buffers)
        for k in emit_loop(0, len(indexes)):
            scalar_totals = totals[0].advance_start((k * (dimension + 1) + dimension - 1) * LANE_COUNT)
            _emit_residuals(scratch.advance_start(k * row_count), tile_labels, tile_weights, row_count, scalar_totals)
        for part in parts:
            part.emit_column_products(buffers, totals)

    for t in emit_loop(0, tile_count):
        for p in emit_loop(0, point_count - 1, 2):
            emit_points(t, [p, p + 1])
        with emit_if(point_count // 2 * 2 < point_count):
            emit_points(t, [point_count - 1])


class _Tile:
    """The two passes over a tile. Each prefetches half of the next tile, so memory is never idle and is read once."""

    def __init__(self, tiles: Array, index: Value, first_column: Operand) -> None:
        _, self._column_count, self._row_count = tiles.shape
        self._cells = tiles.advance_start(index * self._column_count * self._row_count)
        self._first_column = first_column

    def emit_margins(self, points: list[Array], margins: list[Array]) -> None:
        for j in emit_loop(0, self._column_count, COLUMN_GROUP_SIZE):
            coefficients = [[point[j + k + self._first_column] for k in range(COLUMN_GROUP_SIZE)] for point in points]
            for i in emit_loop(0, self._row_count, LANE_COUNT):
                columns = self._load_group(j, i, pass_index=0)
                for group, output in zip(coefficients, margins, strict=True):
                    total = output.load_vector(i)
                    for coefficient, column in zip(group, columns, strict=True):
                        total += coefficient * column
                    output.store_vector(i, total)

    def emit_column_products(self, residuals: list[Array], sums: list[Array]) -> None:
        for j in emit_loop(0, self._column_count, COLUMN_GROUP_SIZE):
            products = [[Variable(0.0) for _ in range(COLUMN_GROUP_SIZE)] for _ in residuals]
            for i in emit_loop(0, self._row_count, LANE_COUNT):
                columns = self._load_group(j, i, pass_index=1)
                for group, residual in zip(products, [array.load_vector(i) for array in residuals], strict=True):
                    for product, column in zip(group, columns, strict=True):
                        product.value += residual * column
            for group, output in zip(products, sums, strict=True):
                for k, product in enumerate(group):
                    output.add_vector((j + k + self._first_column) * LANE_COUNT, product.value)

    def _load_group(self, j: Value, i: Value, pass_index: int) -> list[Value]:
        half_row_count = self._row_count // 2
        half_start = (2 + pass_index) * self._column_count * half_row_count
        self._cells.prefetch_line(half_start + j * half_row_count + i * (COLUMN_GROUP_SIZE // 2))
        return [self._cells.load_vector((j + k) * self._row_count + i) for k in range(COLUMN_GROUP_SIZE)]


def _emit_residuals(margins: Array, labels: Array, weights: Array, row_count: Value, sums: Array) -> None:
    """Replace margins by weighted residuals, and add their sum and the loss to `sums`. Nothing overflows or cancels."""
    residual_sum, loss_sum = Variable(0.0), Variable(0.0)
    for i in emit_loop(0, row_count, LANE_COUNT):
        sign, weight = 1.0 - 2.0 * labels.load_vector(i), weights.load_vector(i)
        margin = sign * margins.load_vector(i)
        exponential = _compute_negative_exp(abs(margin))
        residual = sign * weight * select_value(margin > 0.0, 1.0, exponential) / (1.0 + exponential)
        margins.store_vector(i, residual)
        residual_sum.value += residual
        loss_sum.value += weight * (select_value(margin < 0.0, 0.0, margin) + _compute_log1p(exponential))
    sums.add_vector(0, residual_sum.value)
    sums.add_vector(LANE_COUNT, loss_sum.value)


def _compute_negative_exp(x: Value) -> Value:
    """Return `exp(-x)` for x >= 0, as `2 ** k * exp(r)` with |r| <= ln(2) / 2; 0 beyond `_MAX_EXP_ARGUMENT`."""
    rounded = _ROUNDING_ADDEND - x * (1 / math.log(2))
    negative_k = _ROUNDING_ADDEND - rounded
    r = negative_k * _LN2_HIGH - x + negative_k * _LN2_LOW
    power = _evaluate_polynomial(_EXP_COEFFICIENTS, r) * shift_into_exponent(rounded)
    return select_value(x > _MAX_EXP_ARGUMENT, 0.0, power)


def _compute_log1p(x: Value) -> Value:
    """Return `log(1 + x)` for 0 <= x <= 1, as `2 * atanh(x / (2 + x))`."""
    z = x / (2.0 + x)
    return 2.0 * z * _evaluate_polynomial(_ATANH_COEFFICIENTS, z * z)


def _evaluate_polynomial(coefficients: list[float], x: Value) -> Value:
    result: Value = x * coefficients[-1] + coefficients[-2]
    for coefficient in reversed(coefficients[:-2]):
        result = result * x + coefficient
    return result


@Kernel
def gather_rows(tiles: Array, row_starts: Array, multipliers: Array, addends: Array, output: Array) -> None:
    """Set `output[j, k] = multipliers[j] * (column j of row k) + addends[j]`.

    `row_starts[k]` is the flat index of row k's first column in `tiles`, and is strictly increasing.
    """
    tile_row_count, (row_count,) = tiles.shape[2], row_starts.shape
    for start in emit_loop(0, row_count, _GATHER_ROW_COUNT):
        stop = select_minimum(start + _GATHER_ROW_COUNT, row_count)
        for j in emit_loop(0, multipliers.shape[0]):
            multiplier, addend = multipliers[j], addends[j]
            source, target = tiles.advance_start(j * tile_row_count), output.advance_start(j * row_count)
            ahead = source.advance_start(_GATHER_PREFETCH_COLUMN_COUNT * tile_row_count)
            for k in emit_loop(start, stop, LANE_COUNT):
                is_whole = k + (LANE_COUNT - 1) < stop
                extent = row_starts[select_minimum(k + LANE_COUNT, stop) - 1] - row_starts[k]
                extent = select_value(is_whole, extent, LANE_COUNT)
                with emit_if(extent < LANE_COUNT):
                    ahead.prefetch_line(row_starts[k])
                    target.store_vector(k, source.load_vector(row_starts[k]) * multiplier + addend)
                with emit_if(extent > LANE_COUNT - 1):
                    for row in emit_loop(k, select_minimum(k + LANE_COUNT, stop)):
                        ahead.prefetch_line(row_starts[row])
                        target[row] = source[row_starts[row]] * multiplier + addend


@Kernel
def store_column(
    values: Array,
    shift: Value,
    multiplier: Value,
    weights: Array,
    labels: Array,
    tiles: Array,
    column: Value,
    statistics: Array,
) -> None:
    """Store `(values - shift) * multiplier` as a column of `tiles`.

    `statistics`, (STATISTIC_COUNT, LANE_COUNT), receives the weighted sums of `values - shift`, of its square and of
    its value on clicked rows; the unweighted sum of its magnitude; and the minimum and maximum of `values` over the
    rows of positive weight.
    """
    tile_count, column_count, row_count = tiles.shape
    results = [Variable(initial) for initial in (0.0, 0.0, 0.0, 0.0, math.inf, -math.inf)]
    total, square_total, click_total, magnitude, minimum, maximum = results
    for t in emit_loop(0, tile_count):
        for i in emit_loop(0, row_count, LANE_COUNT):
            row = t * row_count + i
            value, weight = _load_padded_vector(values, row, shift), weights.load_vector(row)
            deviation = value - shift
            tiles.stream_vector((t * column_count + column) * row_count + i, deviation * multiplier)
            weighted = weight * deviation
            total.value += weighted
            square_total.value += weighted * deviation
            click_total.value += weighted * labels.load_vector(row)
            magnitude.value += abs(deviation)
            low, high = select_value(weight > 0.0, value, math.inf), select_value(weight > 0.0, value, -math.inf)
            minimum.value = select_minimum(low, minimum.value)
            maximum.value = select_value(high > maximum.value, high, maximum.value)
    emit_fence()
    for index, result in enumerate(results):
        statistics.store_vector(index * LANE_COUNT, result.value)


def _load_padded_vector(values: Array, index: Value, padding: Value) -> Value:
    remaining_count, vector = values.shape[0] - index, Variable(0.0)
    with emit_if(remaining_count > LANE_COUNT - 1):
        vector.value = values.load_vector(index)
    with emit_if(remaining_count < LANE_COUNT):
        vector.value += padding
        for lane in emit_loop(0, remaining_count):
            vector.value = replace_lane(vector.value, lane, values[index + lane])
    return vector.value
