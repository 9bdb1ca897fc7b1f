"""The Numba code that checks, summarises, hashes and stores a decoded column. `kernels.py` states the conventions.

A source is the address of values and their `ValueType`. The vector loops take whole tiles, so a column is passed to
them as two parts: its whole tiles, and a padded float64 copy of its other rows.
"""

from typing import Any

import numpy as np

from detnewton.numerics.jit.intrinsics import allocate_stack, exchange_atomically, fence_stores
from detnewton.numerics.jit.kernels import compile_kernel, unpack_tiles
from detnewton.numerics.jit.memory_access import load_item, load_value, store_value
from detnewton.numerics.jit.store_intrinsics import (
    FLOAT32_MAX,
    are_cells_exact,
    find_extremes,
    find_weighted_extremes,
    read_value,
    write_runs,
)
from detnewton.numerics.jit.tile_intrinsics import get_cell_size
from detnewton.numerics.layout import (
    CELL_TYPE_BITS,
    MAX_TILE_ROW_COUNT,
    ROW_KEY_MULTIPLIER,
    SLOT_BYTES,
    BuilderField,
    CellType,
    Statistic,
    ValueType,
)
from detnewton.numerics.limits import MAX_MAGNITUDE

Source = tuple[Any, Any]
Parts = tuple[tuple[Source, Any, Any], ...]
"""Each part's source, first row and row count."""

_FLOAT32_MAX_INTEGER = 2.0**24
_FLOAT64_MAX_INTEGER = 2.0**53
_BUFFER_BYTES = 8 * MAX_TILE_ROW_COUNT
_STATISTICS_BYTES = 8 * len(Statistic)
_SEARCH_ROW_COUNT = 4096
"""The search for weighted extremes checks after this many rows whether it has found the unweighted ones."""


@compile_kernel()
def store_columns(builder: np.ndarray, sources: np.ndarray, is_stored: np.ndarray) -> None:
    """Each row of `sources` has the address of a column's values, their `ValueType`, and the column."""
    for k in range(len(sources)):
        is_stored[k] = store_column(builder, sources[k, 2], sources[k, 1], sources[k, 0])
    fence_stores()


@compile_kernel()
def store_column(builder: np.ndarray, column: int, value_type: int, address: int) -> bool:
    """Store all values of `column` in the narrowest exact `CellType`, with their statistics and rounding errors.

    `builder` is `RowBlockBuilder.descriptor`. Return False, with nothing stored, if a value is not finite, exceeds
    `MAX_MAGNITUDE` or is an integer that float64 may round, or if the tiles are full. A stored column is left as it is.
    Call `fence_stores` before another thread reads the tiles.
    """
    positions = builder[BuilderField.POSITIONS_ADDRESS.value] + 16 * column
    if load_value(positions, np.int64) >= 0:
        return True
    tiles, _, tile_row_count, stride = unpack_tiles(builder)
    source, row_count = (np.int64(address), np.int64(value_type)), builder[BuilderField.ROW_COUNT.value]
    remainder = row_count % tile_row_count
    whole_count, padded_count, buffer = (
        row_count - remainder,
        tile_row_count * (remainder > 0),
        allocate_stack(_BUFFER_BYTES),
    )
    for i in range(padded_count):
        store_value(buffer + 8 * i, read_value(source, min(whole_count + i, row_count - 1)))
    last_source = buffer, np.int64(ValueType.FLOAT64.value)
    parts = (source, np.int64(0), whole_count), (last_source, whole_count, padded_count)

    lowest, highest, has_nan = _find_range(parts)
    magnitude = max(-lowest, highest)
    if (
        has_nan
        or magnitude > MAX_MAGNITUDE
        or (value_type == ValueType.INT64.value and magnitude >= _FLOAT64_MAX_INTEGER)
    ):
        return False
    weights, has_equal_weights = (
        builder[BuilderField.WEIGHTS_ADDRESS.value],
        builder[BuilderField.HAS_EQUAL_WEIGHTS.value],
    )
    minimum, maximum = (lowest, highest) if has_equal_weights else _find_weighted_range(parts, weights, lowest, highest)
    shift = _choose_shift(builder, parts, minimum, maximum)
    unit = _choose_unit(max(maximum - shift, shift - minimum))
    for i in range(remainder, padded_count):
        store_value(buffer + 8 * i, shift)
    cell_type, has_errors = _choose_cell_type(parts, lowest - shift, highest - shift, shift, unit)
    position, error_position = _allocate_positions(builder, cell_type, has_errors)
    if position < 0:
        return False

    total, square_total, content_hash, has_underflow = 0.0, 0.0, np.uint64(0), False
    first_row = builder[BuilderField.FIRST_ROW.value]
    for part, start, count in parts:
        part_tiles = tiles + start // tile_row_count * stride, count // tile_row_count, tile_row_count, stride
        rows = first_row + start, 0 if has_equal_weights else weights + 8 * start
        sums = write_runs(part, part_tiles, (position, error_position), (shift, unit), rows)
        total += sums[0]
        square_total += sums[1]
        content_hash += sums[2]
        has_underflow |= sums[3]
    for row in range(row_count, whole_count + padded_count):
        content_hash -= hash_value(shift, first_row + row)
    common_weight = load_value(weights, np.float64) if has_equal_weights else 1.0
    is_clipped = max(highest - shift, shift - lowest) > FLOAT32_MAX * unit
    has_small_values = abs(shift) > 16 * abs(min(max(0.0, lowest), highest)) + (maximum - minimum)
    statistics = builder[BuilderField.STATISTICS_ADDRESS.value] + _STATISTICS_BYTES * column
    store_value(statistics + 8 * Statistic.SHIFT.value, shift)
    store_value(statistics + 8 * Statistic.UNIT.value, unit)
    store_value(statistics + 8 * Statistic.TOTAL.value, total * common_weight)
    store_value(statistics + 8 * Statistic.SQUARE_TOTAL.value, square_total * common_weight)
    store_value(statistics + 8 * Statistic.CLICK_TOTAL.value, _sum_clicks(builder, source, shift))
    store_value(statistics + 8 * Statistic.MINIMUM.value, minimum)
    store_value(statistics + 8 * Statistic.MAXIMUM.value, maximum)
    store_value(statistics + 8 * Statistic.HASH_BITS.value, content_hash)
    store_value(statistics + 8 * Statistic.IS_PRIVATE.value, 1.0 * (is_clipped or has_small_values or has_underflow))
    store_value(positions, position)
    store_value(positions + 8, error_position)
    return True


@compile_kernel()
def _find_range(parts: Parts) -> tuple[float, float, bool]:
    """Return the extremes of all rows, and whether a value is NaN."""
    lowest, highest, has_nan = np.inf, -np.inf, False
    for source, _, count in parts:
        if count:
            minimum, maximum, is_invalid = find_extremes(source, count)
            lowest, highest, has_nan = min(lowest, minimum), max(highest, maximum), has_nan or is_invalid
    return lowest, highest, has_nan


@compile_kernel()
def _find_weighted_range(parts: Parts, weights: int, lowest: float, highest: float) -> tuple[float, float]:
    """Return the extremes of the rows of positive weight, or `lowest` and `highest` if there is no such row."""
    minimum, maximum = np.inf, -np.inf
    for source, first_row, count in parts:
        start = 0
        while start < count and (minimum > lowest or maximum < highest):
            stop = min(start + _SEARCH_ROW_COUNT, count)
            low, high = find_weighted_extremes(source, start, stop, weights + 8 * first_row)
            minimum, maximum, start = min(minimum, low), max(maximum, high), stop
    return (minimum, maximum) if minimum <= maximum else (lowest, highest)


@compile_kernel()
def _choose_shift(builder: np.ndarray, parts: Parts, minimum: float, maximum: float) -> float:
    """Return a sample median if it is far larger than the spread, otherwise mostly 0, which keeps float32 values exact.

    Subtracting the median from a far smaller value would round that value away, so such a column does not use it.
    `minimum` and `maximum` are those of the rows of positive weight.
    """
    source, count, sample = parts[0][0], builder[BuilderField.SAMPLE_COUNT.value], allocate_stack(_BUFFER_BYTES)
    store_value(sample, 0.0)
    for k in range(count):
        value, index = read_value(source, load_item(builder[BuilderField.SAMPLE_ROWS_ADDRESS.value], k, np.int64)), k
        while index > 0 and load_item(sample, index - 1, np.float64) > value:
            store_value(sample + 8 * index, load_item(sample, index - 1, np.float64))
            index -= 1
        store_value(sample + 8 * index, value)
    median: float = load_item(sample, count // 2, np.float64)
    spread = load_item(sample, max(count - 1 - count // 8, 0), np.float64) - load_item(sample, count // 8, np.float64)
    if abs(median) > 16 * spread and not _has_smaller_value(builder, source, minimum, maximum, abs(median) / 16):
        return median
    # The limit of precision is checked relative to the origin, also where sentinels hide the offset from the sample.
    origin = min(max(0.0, minimum), maximum)
    if abs(origin) <= _FLOAT32_MAX_INTEGER and np.float32(origin) == origin:
        return 0.0
    return 0.0 if _are_parts_exact(parts, 0.0, 1.0, False) else origin


@compile_kernel()
def _are_parts_exact(parts: Parts, shift: float, unit: float, is_integer: bool) -> bool:
    is_exact = True
    for source, _, count in parts:
        is_exact = is_exact and are_cells_exact(source, count, shift, unit, is_integer)
    return is_exact


@compile_kernel()
def _has_smaller_value(builder: np.ndarray, source: Source, minimum: float, maximum: float, limit: float) -> bool:
    """Return whether a row of positive weight has a magnitude below `limit`."""
    if minimum > -limit or maximum < limit:
        return minimum < limit and maximum > -limit
    weights = builder[BuilderField.WEIGHTS_ADDRESS.value]
    for row in range(builder[BuilderField.ROW_COUNT.value]):
        if abs(read_value(source, row)) < limit and load_item(weights, row, np.float64) > 0:
            return True
    return False


@compile_kernel()
def _choose_unit(deviation: float) -> float:
    """Return a power of two that keeps a column clear of float32's overflow and subnormal ranges."""
    if 1e20 < deviation < np.inf or 1e-290 < deviation < 1e-10:
        return np.int64(((np.float64(deviation).view(np.int64) >> 52) - 31) << 52).view(np.float64)
    return 1.0


@compile_kernel()
def _choose_cell_type(parts: Parts, lowest: float, highest: float, shift: float, unit: float) -> tuple[int, bool]:
    """Return the `CellType` of values whose differences from `shift` have these extremes, and whether it rounds any."""
    value_type = parts[0][0][1]
    has_integers = value_type < ValueType.FLOAT32.value
    is_integer = unit == 1 and lowest >= -(2**15) and highest < 2**15
    is_float = unit == 1 and value_type == ValueType.FLOAT32.value and shift == 0
    is_float |= has_integers and max(-lowest, highest) <= _FLOAT32_MAX_INTEGER
    while True:  # The integer types are tried first, and then float32.
        is_exact = (has_integers if is_integer else is_float) or _are_parts_exact(parts, shift, unit, is_integer)
        if not is_integer:
            return CellType.FLOAT32.value, not is_exact
        if is_exact:
            return CellType.UINT8.value if lowest >= 0 and highest < 2**8 else CellType.INT16.value, False
        is_integer = False


@compile_kernel()
def _allocate_positions(builder: np.ndarray, cell_type: int, has_errors: bool) -> tuple[int, int]:
    """Return the positions of a column's cells and of its rounding errors. The first is -1 if the tiles are full."""
    lock = np.int64(builder.ctypes.data) + 8 * BuilderField.LOCK.value
    while exchange_atomically(lock, 1):
        pass
    position = _allocate_position(builder, cell_type)
    error_position = _allocate_position(builder, CellType.FLOAT32.value) if has_errors else -1
    is_full = builder[BuilderField.SLOT_COUNT.value] > builder[BuilderField.MAX_SLOT_COUNT.value]
    exchange_atomically(lock, 0)
    return -1 if is_full else position, error_position


@compile_kernel()
def _allocate_position(builder: np.ndarray, cell_type: int) -> int:
    """A slot has only one cell type, so the number of slots does not depend on the order of the columns."""
    _, _, tile_row_count, stride = unpack_tiles(builder)
    cursor = builder[BuilderField.UINT8_CURSOR.value + cell_type]
    if cursor % SLOT_BYTES == 0:
        cursor = SLOT_BYTES * builder[BuilderField.SLOT_COUNT.value]
        builder[BuilderField.SLOT_COUNT.value] += 1
    builder[BuilderField.UINT8_CURSOR.value + cell_type] = cursor + get_cell_size(cell_type)
    offset = cursor * tile_row_count
    position: int = (offset // stride * builder[BuilderField.PANEL_BYTES.value] + offset % stride) << CELL_TYPE_BITS
    return position | cell_type


@compile_kernel()
def _sum_clicks(builder: np.ndarray, source: Source, shift: float) -> float:
    rows, weights = builder[BuilderField.CLICK_ROWS_ADDRESS.value], builder[BuilderField.CLICK_WEIGHTS_ADDRESS.value]
    total = 0.0
    for k in range(builder[BuilderField.CLICK_COUNT.value]):
        total += load_item(weights, k, np.float64) * (read_value(source, load_item(rows, k, np.int64)) - shift)
    return total


@compile_kernel()
def hash_value(value: float, row: int) -> np.uint64:
    """Return XXH3's accumulation step for one cell, keyed by the index of its row in the file."""
    bits = np.float64(value).view(np.uint64)
    keyed = bits ^ np.uint64(row) * np.uint64(ROW_KEY_MULTIPLIER)
    return (keyed >> np.uint64(32)) * (keyed & np.uint64(0xFFFFFFFF)) + bits


@compile_kernel()
def hash_values(values: np.ndarray, first_row: int, content_hash: np.ndarray) -> None:
    total = np.uint64(0)
    for i in range(len(values)):
        total += hash_value(values[i], first_row + i)
    content_hash[0] = total
