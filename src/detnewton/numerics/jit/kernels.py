"""Numba loops over tiles (see `numerics/layout.py`), which they receive as `Tiles.descriptor`.

All arithmetic is float64. The innermost loops are written so that LLVM vectorises them;
journal/decisions/gradient-kernel.md lists what prevents it. Their order of summation depends only on the processor, the
array shapes and the cell types. Indexes are not checked. Call the kernels through `numerics/native.py`, which caches
their machine code if they neither allocate nor raise.
"""

import math
from collections.abc import Callable
from typing import TypeVar

import numba
import numpy as np

from detnewton.numerics.jit.intrinsics import allocate_stack, prefetch_line
from detnewton.numerics.jit.matrix_intrinsics import add_group_margins, add_group_products
from detnewton.numerics.jit.tile_intrinsics import RUN_BUFFER_BYTES, get_cell_size, read_run
from detnewton.numerics.layout import CACHE_LINE_BYTES, CELL_TYPE_BITS, MAX_MARGIN, TileField

Function = TypeVar("Function")

_EXP_COEFFICIENTS = tuple(1 / math.factorial(power) for power in range(16))
_LOG1P_COEFFICIENTS = tuple(2 / power for power in range(1, 33, 2))
_LN2_HIGH, _LN2_LOW = 0.6931471803691238, 1.9082149292705877e-10
_ROUNDING_ADDEND = 1.5 * 2**52 + 1023
"""Adding it rounds a value to an integer, and leaves that integer plus the exponent bias in the low bits."""
_GATHER_PREFETCH_COLUMN_COUNT = 8

_OPTIONS = {"error_model": "numpy", "no_cpython_wrapper": True, "no_cfunc_wrapper": True}


def compile_kernel(*, reorders_sums: bool = False) -> Callable[[Function], Function]:
    flags = {"contract", "reassoc"} if reorders_sums else {"contract"}
    decorator: Callable[[Function], Function] = numba.njit(fastmath=flags, **_OPTIONS)
    return decorator


def compile_reproducible_kernel(function: Function) -> Function:
    """Without fused or reordered operations, the results have the same bits on every processor (P5)."""
    decorator: Callable[[Function], Function] = numba.njit(fastmath=False, **_OPTIONS)
    return decorator(function)


@compile_kernel()
def unpack_tiles(tiles: np.ndarray) -> tuple[int, int, int, int]:
    """Return the address, the tile count, the tile row count and the stride."""
    return (
        tiles[TileField.ADDRESS.value],
        tiles[TileField.TILE_COUNT.value],
        tiles[TileField.TILE_ROW_COUNT.value],
        tiles[TileField.STRIDE.value],
    )


@compile_kernel()
def prefetch_run(tile: int, position: int, row_count: int) -> None:
    start = tile + (position >> CELL_TYPE_BITS)
    for offset in range(0, row_count * get_cell_size(position), CACHE_LINE_BYTES):
        prefetch_line(start + offset)


@compile_kernel()
def accumulate_gradients(
    tiles: np.ndarray,
    groups: np.ndarray,
    labels: np.ndarray,
    weights: np.ndarray,
    offsets: np.ndarray,
    points: np.ndarray,
    scratch: np.ndarray,
    sums: np.ndarray,
    margins: np.ndarray,
) -> None:
    """Add the weighted gradient and loss of each point to its row of `sums`.

    Two points share each conversion to float64. A point has a coefficient for each column of `groups`, which is
    `ColumnGroups.positions`, then the intercept. Its sums have the same entries, then the loss. `scratch` is
    (2, tile_row_count). A tile is read from memory once, and otherwise from the cache. `margins`, of shape
    (point_count, row_count), receives every row's margin, clipped to the range in which a row has any curvature.
    """
    address, tile_count, row_count, stride = unpack_tiles(tiles)
    for t in range(tile_count):
        tile = address + t * stride
        for p in range(0, len(points), 2):
            count, remaining_points, remaining_sums = min(2, len(points) - p), points[p:], sums[p:]
            for k in range(count):
                for i in range(row_count):
                    scratch[k, i] = offsets[np.uint64(t * row_count + i)] + points[p + k, -1]
            for group in range(len(groups)):
                if count > 1:
                    add_group_margins(tile, stride, groups, group, remaining_points, scratch, 2)
                else:
                    add_group_margins(tile, stride, groups, group, remaining_points, scratch, 1)
            for k in range(count):
                for i in range(row_count):
                    margins[p + k, np.uint64(t * row_count + i)] = min(max(scratch[k, i], -MAX_MARGIN), MAX_MARGIN)
                _replace_margins_by_residuals(scratch[k], labels, weights, t * row_count, sums[p + k])
            for group in range(len(groups)):
                if count > 1:
                    add_group_products(tile, stride, groups, group, remaining_sums, scratch, 2)
                else:
                    add_group_products(tile, stride, groups, group, remaining_sums, scratch, 1)


@compile_kernel(reorders_sums=True)
def _replace_margins_by_residuals(
    margins: np.ndarray, labels: np.ndarray, weights: np.ndarray, first_row: int, sums: np.ndarray
) -> None:
    residual_sum = loss_sum = 0.0
    for i in range(len(margins)):
        row = np.uint64(first_row + i)
        residual, loss = evaluate_row(margins[i], labels[row])
        margins[i] = weights[row] * residual
        residual_sum += margins[i]
        loss_sum += weights[row] * loss
    sums[-2] += residual_sum
    sums[-1] += loss_sum


@compile_kernel()
def evaluate_row(margin: float, label: float) -> tuple[float, float]:
    """Return the residual and the loss. Nothing overflows or cancels. `math.exp` would prevent vectorisation."""
    # From here on, `label` is the share of the class that the margin predicts to be the rarer one.
    sign, label = (-1.0, 1.0 - label) if margin > 0 else (1.0, 1.0 * label)
    # exp(-|margin|) = 2 ** k * exp(r), with |r| <= ln(2) / 2.
    rounded = _ROUNDING_ADDEND - abs(margin) * (1 / math.log(2))
    negative_k = _ROUNDING_ADDEND - rounded
    r = negative_k * _LN2_HIGH - abs(margin) + negative_k * _LN2_LOW
    power_of_two = float(np.int64(np.float64(rounded).view(np.int64) << 52).view(np.float64))
    exponential = 0.0 if abs(margin) > MAX_MARGIN else power_of_two * _evaluate_polynomial(_EXP_COEFFICIENTS, r)
    # log(1 + exponential) = 2 * atanh(z).
    z = exponential / (2.0 + exponential)
    loss = (0.0 if label == 0 else label * abs(margin)) + z * _evaluate_polynomial(_LOG1P_COEFFICIENTS, z * z)
    return sign * ((1.0 - label) * exponential - label) / (1.0 + exponential), loss


@compile_kernel()
def _evaluate_polynomial(c: tuple[float, ...], x: float) -> float:
    """Return the sum of `c[n] * x ** n` for 16 coefficients. A loop here would prevent the caller's vectorisation."""
    high = c[8] + x * (c[9] + x * (c[10] + x * (c[11] + x * (c[12] + x * (c[13] + x * (c[14] + x * c[15]))))))
    middle = c[4] + x * (c[5] + x * (c[6] + x * (c[7] + x * high)))
    return c[0] + x * (c[1] + x * (c[2] + x * (c[3] + x * middle)))


@compile_kernel()
def gather_rows(
    tiles: np.ndarray,
    positions: np.ndarray,
    rows: np.ndarray,
    factors: np.ndarray,
    multipliers: np.ndarray,
    addends: np.ndarray,
    output: np.ndarray,
) -> None:
    """Set `output[j, k] = factors[k] * (multipliers[j] * (column positions[j] of row rows[k]) + addends[j])`.

    `rows` is strictly increasing.
    """
    address, _, row_count, stride = unpack_tiles(tiles)
    start, buffer = 0, allocate_stack(RUN_BUFFER_BYTES)
    while start < len(rows):
        t, stop = rows[start] // row_count, start + 1
        while stop < len(rows) and rows[stop] < (t + 1) * row_count:
            stop += 1
        tile, first = address + t * stride, rows[start] - t * row_count
        is_contiguous = rows[stop - 1] - rows[start] == stop - 1 - start
        for j in range(len(multipliers)):
            prefetch_run(tile, positions[min(j + _GATHER_PREFETCH_COLUMN_COUNT, len(positions) - 1)], row_count)
            cells, multiplier, addend = read_run(tile, positions[j], row_count, buffer), multipliers[j], addends[j]
            if is_contiguous:
                for n in range(stop - start):
                    k = np.uint64(start + n)
                    output[j, k] = factors[k] * (multiplier * cells[np.uint64(first + n)] + addend)
            else:
                for n in range(stop - start):
                    k = np.uint64(start + n)
                    output[j, k] = factors[k] * (multiplier * cells[np.uint64(rows[k] - t * row_count)] + addend)
        start = stop
