"""Compiled loops over float32 tiles.

`tiles[t, j, i]` is column `j` of row `t * tile_row_count + i`. The column count is a multiple of `COLUMN_GROUP_SIZE`,
the tile row count is a multiple of `LANE_COUNT`, tiles are aligned to a cache line, and padding is zero. All
arithmetic is float64, in a fixed order. The kernels release the GIL and do not check their arguments.
"""

import math
from collections.abc import Callable
from typing import Any

import numba
import numpy as np

from experiments.numba_kernels.simd import (
    LANE_COUNT,
    broadcast_value,
    compute_absolute,
    extract_lane,
    fence_stores,
    insert_lane,
    load_vector,
    prefetch_line,
    select_less,
    shift_into_exponent,
    store_vector,
    stream_vector,
)

COLUMN_GROUP_SIZE = 4

_LINE_ELEMENT_COUNT = 16
_EXP_COEFFICIENTS = tuple(1 / math.factorial(power) for power in range(13, -1, -1))
_ATANH_COEFFICIENTS = tuple(2 / power for power in range(33, 0, -2))
_LN2_HIGH, _LN2_LOW = 0.6931471803691238, 1.9082149292705877e-10
_ROUNDING_ADDEND = 1.5 * 2**52 + 1023
"""Adding it rounds a value to an integer, and leaves that integer plus the exponent bias in the low bits."""
_MAX_EXP_ARGUMENT = 600.0

_Decorator = Callable[[Callable[..., Any]], Callable[..., Any]]
_OPTIONS = {"nogil": True, "error_model": "numpy", "no_cfunc_wrapper": True, "_nrt": False}
_compile_kernel: _Decorator = numba.njit(cache=True, **_OPTIONS)
_compile_helper: _Decorator = numba.njit(no_cpython_wrapper=True, forceinline=True, **_OPTIONS)


@_compile_kernel
def accumulate_gradients(
    tiles: np.ndarray,
    labels: np.ndarray,
    weights: np.ndarray,
    offsets: np.ndarray,
    points: np.ndarray,
    scratch: np.ndarray,
    sums: np.ndarray,
) -> None:
    """Add the weighted gradient and loss of each point to `sums`, (point_count, column_count + 2, LANE_COUNT).

    `points[p]` holds one coefficient for each tile column, then the intercept. `sums[p]` has the same entries, then
    the loss. `scratch` has `tile_row_count` elements. A tile is read from the cache twice for each point, and the next
    tile is prefetched at an even pace meanwhile, so memory is read once and is never idle.
    """
    tile_count, column_count, row_count = tiles.shape
    point_count, tile_size = points.shape[0], column_count * row_count
    prefetch_step = -(-_LINE_ELEMENT_COUNT // point_count)
    for t in range(tile_count):
        start, first_row = t * tile_size, t * row_count
        for p in range(point_count):
            ahead = start + tile_size + p * tile_size // point_count
            first_sum = p * (column_count + 2) * LANE_COUNT
            for i in range(0, row_count, LANE_COUNT):
                store_vector(scratch, i, load_vector(offsets, first_row + i) + points[p, column_count])
            ahead = _add_margins(tiles, start, points, p, scratch, ahead, prefetch_step)
            loss, residual = _replace_margins_by_residuals(scratch, labels, weights, first_row)
            _add_vector(sums, first_sum + column_count * LANE_COUNT, residual)
            _add_vector(sums, first_sum + (column_count + 1) * LANE_COUNT, loss)
            _add_column_products(tiles, start, scratch, sums, first_sum, ahead, prefetch_step)


@_compile_helper
def _add_margins(
    tiles: np.ndarray, start: int, points: np.ndarray, p: int, margins: np.ndarray, ahead: int, prefetch_step: int
) -> int:
    _, column_count, row_count = tiles.shape
    for j in range(0, column_count, COLUMN_GROUP_SIZE):
        a, b, c, d = points[p, j], points[p, j + 1], points[p, j + 2], points[p, j + 3]
        for i in range(0, row_count, LANE_COUNT):
            prefetch_line(tiles, ahead)
            ahead += prefetch_step
            index = start + j * row_count + i
            total = load_vector(margins, i) + a * load_vector(tiles, index)
            total += b * load_vector(tiles, index + row_count)
            total += c * load_vector(tiles, index + 2 * row_count)
            total += d * load_vector(tiles, index + 3 * row_count)
            store_vector(margins, i, total)
    return ahead


@_compile_helper
def _replace_margins_by_residuals(
    scratch: np.ndarray, labels: np.ndarray, weights: np.ndarray, first_row: int
) -> tuple[Any, Any]:
    """Return the weighted sums of the loss and of the residuals. No step overflows or cancels."""
    loss_sum = residual_sum = broadcast_value(0.0)
    for i in range(0, scratch.shape[0], LANE_COUNT):
        sign = 1.0 - 2.0 * load_vector(labels, first_row + i)
        weight = load_vector(weights, first_row + i)
        margin = sign * load_vector(scratch, i)
        exponential = _compute_negative_exp(compute_absolute(margin))
        loss_sum += weight * (select_less(margin, 0.0, 0.0, margin) + _compute_log1p(exponential))
        residual = sign * weight * select_less(0.0, margin, 1.0, exponential) / (1.0 + exponential)
        residual_sum += residual
        store_vector(scratch, i, residual)
    return loss_sum, residual_sum


@_compile_helper
def _add_column_products(
    tiles: np.ndarray,
    start: int,
    residuals: np.ndarray,
    sums: np.ndarray,
    first_sum: int,
    ahead: int,
    prefetch_step: int,
) -> None:
    _, column_count, row_count = tiles.shape
    for j in range(0, column_count, COLUMN_GROUP_SIZE):
        a = b = c = d = broadcast_value(0.0)
        for i in range(0, row_count, LANE_COUNT):
            prefetch_line(tiles, ahead)
            ahead += prefetch_step
            index = start + j * row_count + i
            residual = load_vector(residuals, i)
            a += residual * load_vector(tiles, index)
            b += residual * load_vector(tiles, index + row_count)
            c += residual * load_vector(tiles, index + 2 * row_count)
            d += residual * load_vector(tiles, index + 3 * row_count)
        _add_vector(sums, first_sum + j * LANE_COUNT, a)
        _add_vector(sums, first_sum + (j + 1) * LANE_COUNT, b)
        _add_vector(sums, first_sum + (j + 2) * LANE_COUNT, c)
        _add_vector(sums, first_sum + (j + 3) * LANE_COUNT, d)


@_compile_helper
def _add_vector(array: np.ndarray, index: int, vector: Any) -> None:
    store_vector(array, index, load_vector(array, index) + vector)


@_compile_helper
def _compute_negative_exp(x: Any) -> Any:
    """Return `exp(-x)` for x >= 0, as `2 ** k * exp(r)` with |r| <= ln(2) / 2; 0 beyond `_MAX_EXP_ARGUMENT`."""
    rounded = _ROUNDING_ADDEND - x * (1 / math.log(2))
    k = rounded - _ROUNDING_ADDEND
    r = (0.0 - x) - k * _LN2_HIGH - k * _LN2_LOW
    series = broadcast_value(0.0)
    for coefficient in _EXP_COEFFICIENTS:
        series = series * r + coefficient
    return select_less(_MAX_EXP_ARGUMENT, x, 0.0, series * shift_into_exponent(rounded))


@_compile_helper
def _compute_log1p(x: Any) -> Any:
    """Return `log(1 + x)` for 0 <= x <= 1, as `2 * atanh(x / (2 + x))`."""
    z = x / (2.0 + x)
    series = broadcast_value(0.0)
    for coefficient in _ATANH_COEFFICIENTS:
        series = series * (z * z) + coefficient
    return series * z


@_compile_kernel
def gather_rows(
    tiles: np.ndarray, rows: np.ndarray, multipliers: np.ndarray, addends: np.ndarray, output: np.ndarray
) -> None:
    """Set `output[j, k] = multipliers[j] * (column j of row rows[k]) + addends[j]`. `rows` is strictly increasing."""
    _, column_count, row_count = tiles.shape
    start = 0
    while start < rows.shape[0]:
        t = rows[start] // row_count
        first_row = t * row_count
        stop = start
        while stop < rows.shape[0] and rows[stop] < first_row + row_count:
            stop += 1
        is_contiguous = rows[stop - 1] - rows[start] == stop - 1 - start
        vector_stop = stop - (stop - start) % LANE_COUNT if is_contiguous else start
        for j in range(multipliers.shape[0]):
            multiplier, addend = multipliers[j], addends[j]
            origin = (t * column_count + j) * row_count - first_row
            for k in range(start, vector_stop, LANE_COUNT):
                prefetch_line(tiles, origin + rows[start] - start + k + 8 * row_count)
                value = load_vector(tiles, origin + rows[start] - start + k) * multiplier + addend
                store_vector(output, j * output.shape[1] + k, value)
            for k in range(vector_stop, stop):
                row = rows[np.uint64(k)]
                prefetch_line(tiles, origin + row + 8 * row_count)
                output[j, np.uint64(k)] = tiles[t, j, np.uint64(row - first_row)] * multiplier + addend
        start = stop


@_compile_kernel
def store_column(
    values: np.ndarray,
    shift: float,
    multiplier: float,
    weights: np.ndarray,
    labels: np.ndarray,
    tiles: np.ndarray,
    column: int,
    statistics: np.ndarray,
) -> float:
    """Store `(values - shift) * multiplier` as a column of `tiles`, and return the sum of `abs(values - shift)`.

    `statistics[column]`, (5, LANE_COUNT), receives the weighted sums of `values - shift`, of its square and of its
    value on clicked rows, then the minimum and maximum of `values` over the rows of positive weight.
    """
    tile_count, column_count, row_count = tiles.shape
    total = square_total = click_total = magnitude = broadcast_value(0.0)
    minimum, maximum = broadcast_value(np.inf), broadcast_value(-np.inf)
    for t in range(tile_count):
        for i in range(0, row_count, LANE_COUNT):
            row = t * row_count + i
            if row + LANE_COUNT <= values.shape[0]:
                value = load_vector(values, row)
            else:
                value = broadcast_value(shift)
                for lane in range(values.shape[0] - row):
                    value = insert_lane(value, lane, values[row + lane])
            deviation, weight = value - shift, load_vector(weights, row)
            stream_vector(tiles, (t * column_count + column) * row_count + i, deviation * multiplier)
            total += weight * deviation
            square_total += weight * deviation * deviation
            click_total += weight * deviation * load_vector(labels, row)
            magnitude += compute_absolute(deviation)
            low, high = select_less(0.0, weight, value, np.inf), select_less(0.0, weight, value, -np.inf)
            minimum, maximum = select_less(low, minimum, low, minimum), select_less(maximum, high, high, maximum)
    fence_stores()
    results = (total, square_total, click_total, minimum, maximum)
    for index in range(5):
        store_vector(statistics, (column * 5 + index) * LANE_COUNT, results[index])
    magnitude_sum = 0.0
    for lane in range(LANE_COUNT):
        magnitude_sum += extract_lane(magnitude, lane)
    return magnitude_sum
