"""Numba loops that copy or summarise stored cells. `kernels.py` states the conventions."""

import numpy as np

from detnewton.numerics.jit.intrinsics import allocate_stack, prefetch_line
from detnewton.numerics.jit.kernels import compile_kernel, prefetch_run, unpack_tiles
from detnewton.numerics.jit.memory_access import copy_bytes, load_item, store_value
from detnewton.numerics.jit.tile_intrinsics import RUN_BUFFER_BYTES, copy_cell, get_cell_size, read_run
from detnewton.numerics.layout import CELL_TYPE_BITS, CellType, Statistic

_MAX_INT64 = 2**63 - 1
_BATCH_ROW_COUNT = 64
_BATCH_BYTES = 32 * _BATCH_ROW_COUNT


@compile_kernel()
def widen_tiles(tiles: np.ndarray, positions: np.ndarray, values: np.ndarray) -> None:
    """Set `values[t, j]` to the float32 values of the run at `positions[j]` in tile `t`."""
    address, tile_count, row_count, stride = unpack_tiles(tiles)
    for t in range(tile_count):
        for j in range(len(positions)):
            target = np.int64(values[t, j].ctypes.data)
            source = np.int64(read_run(address + t * stride, positions[j], row_count, target).ctypes.data)
            if source != target:
                copy_bytes(target, source, 4 * row_count)


@compile_kernel()
def copy_rows(
    tiles: np.ndarray,
    positions: np.ndarray,
    rows: np.ndarray,
    target_tiles: np.ndarray,
    target_positions: np.ndarray,
    first_row: int,
) -> None:
    """Copy the cell of `rows[k]` at `positions[j]` to row `first_row + k` at `target_positions[j]`."""
    address, _, row_count, stride = unpack_tiles(tiles)
    target_address, _, target_row_count, target_stride = unpack_tiles(target_tiles)
    batch = allocate_stack(_BATCH_BYTES)  # For each row: its tile and its index there, in the source and the target.
    for start in range(0, len(rows), _BATCH_ROW_COUNT):
        count = min(_BATCH_ROW_COUNT, len(rows) - start)
        for k in range(count):
            row, target_row = rows[start + k], first_row + start + k
            store_value(batch + 32 * k, address + row // row_count * stride)
            store_value(batch + 32 * k + 8, row % row_count)
            store_value(batch + 32 * k + 16, target_address + target_row // target_row_count * target_stride)
            store_value(batch + 32 * k + 24, target_row % target_row_count)
        for j in range(len(positions)):
            position, target_position = positions[j], target_positions[j]
            following = positions[min(j + 1, len(positions) - 1)]
            offset, size = following >> CELL_TYPE_BITS, get_cell_size(following)
            for k in range(count):
                tile, row = load_item(batch, 4 * k, np.int64), load_item(batch, 4 * k + 1, np.int64)
                target_tile, target_row = load_item(batch, 4 * k + 2, np.int64), load_item(batch, 4 * k + 3, np.int64)
                prefetch_line(tile + offset + row * size)
                copy_cell(tile, position, row, target_tile, target_position, target_row)


@compile_kernel()
def mark_extreme_rows(tiles: np.ndarray, positions: np.ndarray, bounds: np.ndarray, is_marked: np.ndarray) -> None:
    """Mark each row whose cell at any `positions[j]` is outside `bounds[0, j]` to `bounds[1, j]`."""
    address, tile_count, row_count, stride = unpack_tiles(tiles)
    buffer = allocate_stack(RUN_BUFFER_BYTES)
    for t in range(tile_count):
        tile = address + t * stride
        for j in range(len(positions)):
            prefetch_run(tile + stride, positions[j], row_count)
            cells, low, high = read_run(tile, positions[j], row_count, buffer), bounds[0, j], bounds[1, j]
            for i in range(row_count):
                is_marked[np.uint64(t * row_count + i)] |= (cells[i] < low) | (cells[i] > high)


@compile_kernel()
def summarize_columns(
    tiles: np.ndarray,
    positions: np.ndarray,
    error_positions: np.ndarray,
    weights: np.ndarray,
    click_weights: np.ndarray,
    statistics: np.ndarray,
) -> None:
    """Add the totals and extremes of stored cells to `statistics`. An error position of -1 stands for no errors."""
    address, tile_count, row_count, stride = unpack_tiles(tiles)
    buffer, zeros = allocate_stack(RUN_BUFFER_BYTES), allocate_stack(RUN_BUFFER_BYTES)
    no_errors = read_run(zeros, CellType.FLOAT32.value, row_count, zeros)
    for i in range(row_count):
        no_errors[i] = 0
    for t in range(tile_count):
        tile, start = address + t * stride, t * row_count
        for j in range(len(positions)):
            prefetch_run(tile + stride, positions[j], row_count)
            if error_positions[j] >= 0:
                prefetch_run(tile + stride, error_positions[j], row_count)
            cells, column = read_run(tile, positions[j], row_count, buffer), statistics[j]
            errors = read_run(tile, error_positions[j], row_count, zeros) if error_positions[j] >= 0 else no_errors
            _sum_cells(cells, errors, weights[start:], click_weights[start:], column)
            if error_positions[j] >= 0 or _exceeds_extremes(cells, column):
                _update_extremes(cells, errors, weights[start:], column)


@compile_kernel(reorders_sums=True)
def _sum_cells(
    cells: np.ndarray, errors: np.ndarray, weights: np.ndarray, click_weights: np.ndarray, statistics: np.ndarray
) -> None:
    total = square_total = click_total = 0.0
    for i in range(len(cells)):
        value = _add_error(cells[i], errors[i])
        total += weights[i] * value
        square_total += weights[i] * value * value
        click_total += click_weights[i] * value
    statistics[Statistic.TOTAL.value] += total
    statistics[Statistic.SQUARE_TOTAL.value] += square_total
    statistics[Statistic.CLICK_TOTAL.value] += click_total


@compile_kernel()
def _exceeds_extremes(cells: np.ndarray, statistics: np.ndarray) -> bool:
    """This check is several times faster than `_update_extremes`, and rarely true after the first tiles."""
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
        key = _encode_order(_add_error(cells[i], errors[i]))
        minimum = min(minimum, key if weights[i] > 0 else highest)
        maximum = max(maximum, key if weights[i] > 0 else lowest)
    statistics[Statistic.MINIMUM.value] = min(statistics[Statistic.MINIMUM.value], _decode_order(minimum))
    statistics[Statistic.MAXIMUM.value] = max(statistics[Statistic.MAXIMUM.value], _decode_order(maximum))


@compile_kernel()
def _add_error(cell: float, error: float) -> float:
    """A separate function, because the caller's permission to reorder must not apply to this addition."""
    return np.float64(cell) + np.float64(error)


@compile_kernel()
def _encode_order(value: float) -> int:
    """Return an integer that sorts as `value` does. LLVM vectorises the minimum of integers, but not of floats."""
    bits: int = np.float64(value).view(np.int64)  # type: ignore[assignment]
    return bits ^ _MAX_INT64 if bits < 0 else bits


@compile_kernel()
def _decode_order(key: int) -> float:
    return np.int64(key ^ _MAX_INT64 if key < 0 else key).view(np.float64)
