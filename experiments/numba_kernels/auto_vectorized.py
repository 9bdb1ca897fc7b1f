"""Compiled loops over float32 tiles.

`tiles[t, j, i]` is column `j` of row `t * tile_row_count + i`. The column count is a multiple of `COLUMN_GROUP_SIZE`,
and padding is zero. All arithmetic is float64. The kernels release the GIL and do not check their arguments.
"""

import math
from collections.abc import Callable
from typing import Any, TypeVar

import numba
import numpy as np

COLUMN_GROUP_SIZE = 4

Function = TypeVar("Function", bound=Callable[..., Any])


def _compile_kernel(*fastmath_flags: str) -> Callable[[Function], Function]:
    decorator: Callable[[Function], Function] = numba.njit(
        nogil=True, cache=True, error_model="numpy", fastmath=set(fastmath_flags), no_cfunc_wrapper=True
    )
    return decorator


@_compile_kernel("reassoc", "contract", "nsz")
def accumulate_gradients(
    tiles: np.ndarray,
    labels: np.ndarray,
    weights: np.ndarray,
    offsets: np.ndarray,
    points: np.ndarray,
    scratch: np.ndarray,
    sums: np.ndarray,
) -> None:
    """Add the weighted gradient and loss of each point to its row of `sums`.

    A row of `points` holds one coefficient for each tile column, then the intercept. A row of `sums` has the same
    entries, then the loss. `scratch` is (point_count, tile_row_count). Each tile is read from memory once, for the
    margins, and again from the cache, for the gradients.
    """
    tile_count, column_count, row_count = tiles.shape
    for t in range(tile_count):
        start = np.uint64(t * row_count)
        for p in range(len(points)):
            for i in range(row_count):
                scratch[p, i] = offsets[start + np.uint64(i)] + points[p, column_count]
        for j in range(0, column_count, COLUMN_GROUP_SIZE):
            for p in range(len(points)):
                a, b, c, d = points[p, j], points[p, j + 1], points[p, j + 2], points[p, j + 3]
                for i in range(row_count):
                    scratch[p, i] += (
                        a * tiles[t, j, i] + b * tiles[t, j + 1, i] + c * tiles[t, j + 2, i] + d * tiles[t, j + 3, i]
                    )
        for p in range(len(points)):
            loss = residual_sum = 0.0
            for i in range(row_count):
                row = start + np.uint64(i)
                sign = -1.0 if labels[row] else 1.0
                margin = sign * scratch[p, i]
                exponential = math.exp(-abs(margin))
                loss += weights[row] * (max(margin, 0.0) + math.log1p(exponential))
                scratch[p, i] = sign * weights[row] * (1.0 if margin > 0 else exponential) / (1.0 + exponential)
                residual_sum += scratch[p, i]
            sums[p, column_count] += residual_sum
            sums[p, column_count + 1] += loss
        for j in range(0, column_count, COLUMN_GROUP_SIZE):
            for p in range(len(points)):
                a = b = c = d = 0.0
                for i in range(row_count):
                    a += scratch[p, i] * tiles[t, j, i]
                    b += scratch[p, i] * tiles[t, j + 1, i]
                    c += scratch[p, i] * tiles[t, j + 2, i]
                    d += scratch[p, i] * tiles[t, j + 3, i]
                sums[p, j] += a
                sums[p, j + 1] += b
                sums[p, j + 2] += c
                sums[p, j + 3] += d


@_compile_kernel("contract")
def gather_rows(
    tiles: np.ndarray, rows: np.ndarray, multipliers: np.ndarray, addends: np.ndarray, output: np.ndarray
) -> None:
    """Set `output[j, k] = multipliers[j] * (column j of row rows[k]) + addends[j]`. `rows` is strictly increasing."""
    row_count = tiles.shape[2]
    start = 0
    while start < len(rows):
        t = rows[start] // row_count
        first_row = t * row_count
        stop = start
        while stop < len(rows) and rows[stop] < first_row + row_count:
            stop += 1
        for j in range(len(multipliers)):
            multiplier, addend = multipliers[j], addends[j]
            if stop - start == row_count:
                for i in range(row_count):
                    output[j, np.uint64(start + i)] = multiplier * tiles[t, j, i] + addend
            else:
                for k in range(np.uint64(start), np.uint64(stop)):
                    output[j, k] = multiplier * tiles[t, j, np.uint64(rows[k] - first_row)] + addend
        start = stop


@_compile_kernel("reassoc", "contract", "nsz")
def store_column(
    values: np.ndarray,
    shift: float,
    multiplier: float,
    weights: np.ndarray,
    labels: np.ndarray,
    tiles: np.ndarray,
    column: int,
) -> tuple[float, float, float, float]:
    """Store `(values - shift) * multiplier` as a column of `tiles`.

    Return the weighted sums of `values - shift`, of its square and of its value on clicked rows, and the unweighted
    sum of its magnitude, which is finite only if every value is.
    """
    row_count = tiles.shape[2]
    total = square_total = click_total = magnitude = 0.0
    for t in range(len(tiles)):
        start = t * row_count
        for i in range(min(row_count, len(values) - start)):
            row = np.uint64(start + i)
            deviation = values[row] - shift
            tiles[t, column, i] = deviation * multiplier
            weighted = weights[row] * deviation
            total += weighted
            square_total += weighted * deviation
            click_total += weighted * labels[row]
            magnitude += abs(deviation)
    return total, square_total, click_total, magnitude
