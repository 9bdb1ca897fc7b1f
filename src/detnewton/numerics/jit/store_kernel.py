"""The Numba loop that checks, summarises, hashes and stores decoded columns. `kernels.py` states the conventions."""

from typing import Any

import numpy as np
from numba import carray

from detnewton.numerics.jit.intrinsics import cast_address, copy_line_uncached, fence_stores, prefetch_line
from detnewton.numerics.jit.kernels import compile_kernel
from detnewton.numerics.jit.store_intrinsics import copy_and_summarize
from detnewton.numerics.layout import CACHE_LINE_BYTES, ROW_KEY_MULTIPLIER, Statistic

_MAX_INT64 = 2**63 - 1
_FLOAT32_MAX_INTEGER = 2.0**24
_FLOAT32_MAX = float(np.finfo(np.float32).max)
_PREFETCH_COLUMN_COUNT = 4
_NO_SUMS = 0.0, 0.0, np.float32(np.inf), np.float32(-np.inf), np.uint64(0)


@compile_kernel()
def store_columns(
    sources: np.ndarray,
    bounds: np.ndarray,
    sample_rows: np.ndarray,
    click_rows: np.ndarray,
    click_weights: np.ndarray,
    weights: np.ndarray,
    scratch: np.ndarray,
    tiles: np.ndarray,
    errors: np.ndarray,
    statistics: np.ndarray,
    prototype: np.ndarray,
) -> None:
    """Store columns in `tiles`, and fill their rows of `statistics`.

    Each row of `sources` has the address of the values, their item size, and the column; only those of `prototype`'s
    type are stored. `bounds` has the index of the first row in its file, and the row count. `weights` has one entry if
    all are equal and positive. Only the rows of positive weight choose a column's shift and unit.
    `errors[k]` receives the rounding errors of source `k`, unless it cannot have any.
    `scratch` is at least as long as `sample_rows` and as a column of a tile.
    """
    for k in range(len(sources)):
        address, column = cast_address(sources[k, 0]), sources[k, 2]
        rows, outputs = (sample_rows, click_rows, click_weights, weights, scratch), (errors[k], statistics[column])
        if sources[k, 1] == prototype.itemsize:
            values = carray(address, bounds[1], prototype.dtype)
            _store_column(values, bounds[0], rows, tiles, column, outputs)
    fence_stores()


@compile_kernel()
def _store_column(
    values: np.ndarray,
    first_row: int,
    rows: tuple[np.ndarray, ...],
    tiles: np.ndarray,
    column: int,
    outputs: tuple[np.ndarray, ...],
) -> None:
    (sample_rows, click_rows, click_weights, weights, scratch), (errors, statistics) = rows, outputs
    shift = _choose_shift(values, weights, sample_rows, scratch)
    row_count = tiles.shape[2]
    sums, copied_count = _NO_SUMS, len(values) // row_count if values.itemsize == 4 and shift == 0 else 0
    if copied_count:
        source, target = np.int64(values.ctypes.data), np.int64(tiles.ctypes.data) + 4 * column * row_count
        sums = copy_and_summarize(source, target, tiles.strides[0], copied_count, row_count, first_row)
    start = copied_count * row_count
    _summarize_values(values[start:], shift, first_row + start, sums, statistics)
    lowest, highest = statistics[Statistic.MINIMUM.value], statistics[Statistic.MAXIMUM.value]
    statistics[Statistic.MAGNITUDE.value] = abs(lowest) if abs(lowest) > highest or lowest != lowest else abs(highest)
    if len(weights) > 1:
        _summarize_weighted_values(values, shift, weights, statistics)
    minimum, maximum = statistics[Statistic.MINIMUM.value], statistics[Statistic.MAXIMUM.value]
    if minimum > maximum:  # No row has weight.
        minimum, maximum = lowest, highest
    # The limit of precision is checked relative to the origin, also where sentinels hide the offset from the sample.
    origin = min(max(0.0, minimum), maximum)
    if shift == 0 and values.itemsize > 4 and (abs(origin) > _FLOAT32_MAX_INTEGER or np.float32(origin) != origin):
        shift = origin
        if len(weights) > 1:
            _summarize_weighted_values(values, shift, weights, statistics)
        else:
            _summarize_values(values, shift, first_row, _NO_SUMS, statistics)
    statistics[Statistic.SHIFT.value] = shift
    statistics[Statistic.UNIT.value] = unit = _choose_unit(max(maximum - shift, shift - minimum))
    if len(weights) == 1:
        statistics[Statistic.TOTAL.value] *= weights[0]
        statistics[Statistic.SQUARE_TOTAL.value] *= weights[0]
    click_total = 0.0
    for k in range(len(click_rows)):
        row = np.uint64(click_rows[k])
        click_total += click_weights[k] * (values[row] - shift)
    statistics[Statistic.CLICK_TOTAL.value] = click_total
    buffer = carray(cast_address(scratch.ctypes.data), row_count, np.float32)
    _write_tiles(values, shift, 1 / unit, buffer, tiles, column, copied_count if unit == 1 else 0)
    error_count = underflow_count = 0
    if values.itemsize > 4 or shift != 0:
        for i in range(len(values)):
            exact = _scale_value(values[i], shift, 1 / unit)
            errors[i] = exact - np.float32(exact)
            error_count += errors[i] != 0
            underflow_count += (np.float32(exact) == 0) & (values[i] != shift)
    statistics[Statistic.ERROR_COUNT.value] = error_count
    is_clipped = max(highest - shift, shift - lowest) > _FLOAT32_MAX * unit
    has_small_values = abs(shift) > 16 * abs(min(max(0.0, lowest), highest)) + (maximum - minimum)
    statistics[Statistic.IS_PRIVATE.value] = is_clipped or has_small_values or underflow_count > 0


@compile_kernel()
def _choose_shift(values: np.ndarray, weights: np.ndarray, sample_rows: np.ndarray, sample: np.ndarray) -> float:
    """Return a sample median if it is far larger than the spread, otherwise 0, which keeps float32 input exact.

    Subtracting it from a far smaller value would round that value away, so such a column is not shifted.
    """
    count = len(sample_rows)
    sample[0] = 0.0
    for k in range(count):
        value, position = values[sample_rows[k]], k
        while position > 0 and sample[position - 1] > value:
            sample[position] = sample[position - 1]
            position -= 1
        sample[position] = value
    median: float = sample[count // 2]
    if not abs(median) > 16 * (sample[max(count - 1 - count // 8, 0)] - sample[count // 8]):
        return 0.0
    small_count = 0
    for i in range(len(values)):
        small_count += (abs(values[i]) < abs(median) / 16) & (len(weights) == 1 or weights[i] > 0)
    return 0.0 if small_count else median


@compile_kernel()
def _choose_unit(deviation: float) -> float:
    """Return a power of two that keeps a column clear of float32's overflow and subnormal ranges."""
    if 1e20 < deviation < np.inf or 1e-290 < deviation < 1e-10:
        return np.int64(((np.float64(deviation).view(np.int64) >> 52) - 31) << 52).view(np.float64)
    return 1.0


@compile_kernel()
def summarize_values(values: np.ndarray, first_row: int, statistics: np.ndarray) -> None:
    """Set the unweighted sums, the extremes and the hash of values that are not stored."""
    _summarize_values(values, 0.0, first_row, _NO_SUMS, statistics)


@compile_kernel(reorders_sums=True)
def _summarize_values(
    values: np.ndarray, shift: float, first_row: int, sums: tuple[Any, ...], statistics: np.ndarray
) -> None:
    """Set the sums and the extremes as if every weight were 1, and the hash. A NaN becomes an extreme.

    `sums` are those of the column's earlier values, as `copy_and_summarize` returns them.
    """
    total, square_total, lowest, highest, content_hash = sums
    minimum, maximum = _encode_order(lowest), _encode_order(highest)
    row_key = np.uint64(first_row) * np.uint64(ROW_KEY_MULTIPLIER)
    for i in range(len(values)):
        deviation = _subtract_shift(values[i], shift)
        total += deviation
        square_total += deviation * deviation
        minimum, maximum = min(minimum, _encode_order(values[i])), max(maximum, _encode_order(values[i]))
        bits = np.float64(values[i]).view(np.uint64)
        content_hash += ((bits ^ row_key) >> np.uint64(32)) * ((bits ^ row_key) & np.uint64(0xFFFFFFFF)) + bits
        row_key += np.uint64(ROW_KEY_MULTIPLIER)
    statistics[Statistic.TOTAL.value], statistics[Statistic.SQUARE_TOTAL.value] = total, square_total
    statistics[Statistic.MINIMUM.value] = _decode_order(minimum)
    statistics[Statistic.MAXIMUM.value] = _decode_order(maximum)
    statistics[Statistic.HASH_BITS.value] = np.uint64(content_hash).view(np.float64)


@compile_kernel(reorders_sums=True)
def _summarize_weighted_values(values: np.ndarray, shift: float, weights: np.ndarray, statistics: np.ndarray) -> None:
    total = square_total = 0.0
    highest, lowest = _encode_order(np.inf), _encode_order(-np.inf)
    minimum, maximum = highest, lowest
    for i in range(len(values)):
        deviation, key = _subtract_shift(values[i], shift), _encode_order(values[i])
        total += weights[i] * deviation
        square_total += weights[i] * deviation * deviation
        minimum = min(minimum, key if weights[i] > 0 else highest)
        maximum = max(maximum, key if weights[i] > 0 else lowest)
    statistics[Statistic.TOTAL.value], statistics[Statistic.SQUARE_TOTAL.value] = total, square_total
    statistics[Statistic.MINIMUM.value] = _decode_order(minimum)
    statistics[Statistic.MAXIMUM.value] = _decode_order(maximum)


@compile_kernel()
def summarize_columns(
    tiles: np.ndarray,
    positions: np.ndarray,
    error_tiles: np.ndarray,
    error_positions: np.ndarray,
    no_errors: np.ndarray,
    weights: np.ndarray,
    click_weights: np.ndarray,
    statistics: np.ndarray,
) -> None:
    """Add the totals and extremes of stored cells to `statistics`. The zeros `no_errors` stand for a position of -1."""
    for t in range(len(tiles)):
        start = t * tiles.shape[2]
        for j in range(len(positions)):
            cells, column = tiles[t, positions[j]], statistics[j]
            following = tiles[t, positions[min(j + _PREFETCH_COLUMN_COUNT, len(positions) - 1)]]
            for offset in range(0, 4 * len(cells), CACHE_LINE_BYTES):
                prefetch_line(np.int64(following.ctypes.data) + offset)
            errors = error_tiles[t, error_positions[j]] if error_positions[j] >= 0 else no_errors
            _sum_cells(cells, errors, weights[start:], click_weights[start:], column)
            if error_positions[j] >= 0 or _exceeds_extremes(cells, column):
                _update_extremes(cells, errors, weights[start:], column)


@compile_kernel(reorders_sums=True)
def _sum_cells(
    cells: np.ndarray, errors: np.ndarray, weights: np.ndarray, click_weights: np.ndarray, statistics: np.ndarray
) -> None:
    total = square_total = click_total = 0.0
    for i in range(len(cells)):
        value = _subtract_shift(np.float64(cells[i]), -np.float64(errors[i]))
        total += weights[i] * value
        square_total += weights[i] * value * value
        click_total += click_weights[i] * value
    statistics[Statistic.TOTAL.value] += total
    statistics[Statistic.SQUARE_TOTAL.value] += square_total
    statistics[Statistic.CLICK_TOTAL.value] += click_total


@compile_kernel()
def _exceeds_extremes(cells: np.ndarray, statistics: np.ndarray) -> bool:
    """It is several times faster than `_update_extremes`, and rarely true after the first tiles."""
    minimum, maximum = np.float32(statistics[Statistic.MINIMUM.value]), np.float32(statistics[Statistic.MAXIMUM.value])
    is_exceeded = False
    for i in range(len(cells)):
        is_exceeded |= (cells[i] < minimum) | (cells[i] > maximum)
    return is_exceeded


@compile_kernel()
def _update_extremes(cells: np.ndarray, errors: np.ndarray, weights: np.ndarray, statistics: np.ndarray) -> None:
    highest, lowest = _encode_order(np.inf), _encode_order(-np.inf)
    minimum, maximum = highest, lowest
    for i in range(len(cells)):
        key = _encode_order(np.float64(cells[i]) + np.float64(errors[i]))
        minimum = min(minimum, key if weights[i] > 0 else highest)
        maximum = max(maximum, key if weights[i] > 0 else lowest)
    statistics[Statistic.MINIMUM.value] = min(statistics[Statistic.MINIMUM.value], _decode_order(minimum))
    statistics[Statistic.MAXIMUM.value] = max(statistics[Statistic.MAXIMUM.value], _decode_order(maximum))


@compile_kernel()
def _write_tiles(
    values: np.ndarray,
    shift: float,
    multiplier: float,
    buffer: np.ndarray,
    tiles: np.ndarray,
    column: int,
    first_tile: int,
) -> None:
    """The stores bypass the cache, which would otherwise read each line from memory before it is overwritten."""
    row_count = tiles.shape[2]
    for t in range(first_tile, len(tiles)):
        count = min(row_count, len(values) - t * row_count)
        source = np.int64(values.ctypes.data) + 4 * t * row_count
        if values.itemsize > 4 or shift != 0 or multiplier != 1 or count < row_count:
            source = np.int64(buffer.ctypes.data)
            for i in range(count):
                buffer[i] = _scale_value(values[np.uint64(t * row_count + i)], shift, multiplier)
            for i in range(count, row_count):
                buffer[np.uint64(i)] = 0
        target = np.int64(tiles.ctypes.data) + 4 * (t * tiles.shape[1] + column) * row_count
        for line in range(4 * row_count // CACHE_LINE_BYTES):
            copy_line_uncached(source + line * CACHE_LINE_BYTES, target + line * CACHE_LINE_BYTES)


@compile_kernel()
def _scale_value(value: float, shift: float, multiplier: float) -> float:
    """Only a row of weight 0 can exceed float32's range. It stays finite, so that its product with that weight is 0."""
    return min(max((value - shift) * multiplier, -_FLOAT32_MAX), _FLOAT32_MAX)


@compile_kernel()
def _subtract_shift(value: float, shift: float) -> float:
    """A separate function, because the caller's permission to reorder must not apply to this subtraction."""
    return value - shift


@compile_kernel()
def _encode_order(value: float) -> int:
    """Return an integer that sorts as `value` does. LLVM vectorises the minimum of integers, but not of floats."""
    bits: int = np.float64(value).view(np.int64)  # type: ignore[assignment]
    return bits ^ _MAX_INT64 if bits < 0 else bits


@compile_kernel()
def _decode_order(key: int) -> float:
    return np.int64(key ^ _MAX_INT64 if key < 0 else key).view(np.float64)
