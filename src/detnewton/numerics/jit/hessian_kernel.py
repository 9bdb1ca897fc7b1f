"""The Numba loop that sums a float32 Hessian.

`kernels.py` states the conventions; see journal/decisions/hessian-kernel.md.
"""

import numpy as np

from detnewton.numerics.jit.kernels import compile_kernel, gather_rows
from detnewton.numerics.jit.matrix_intrinsics import add_product_block, add_sketch_squares
from detnewton.numerics.layout import COLUMN_GROUP_SIZE, ROW_GROUP_SIZE, SKETCH_GROUP_SIZE

_L1_COLUMN_COUNT = 8
_L2_COLUMN_COUNT = 96
"""Blocks of this many of the panel's columns stay in each cache while they are multiplied by each other."""


@compile_kernel()
def accumulate_hessian(
    tiles: np.ndarray,
    positions: np.ndarray,
    rows: np.ndarray,
    factors: np.ndarray,
    multipliers: np.ndarray,
    addends: np.ndarray,
    sketch: np.ndarray,
    panel: np.ndarray,
    squares: np.ndarray,
    matrix: np.ndarray,
    bounds: np.ndarray,
) -> None:
    """Add the outer product of each gathered row to the lower triangle of `matrix`, and set its entry of `bounds`.

    A row is what `gather_rows` writes, then its factor. Its bound is the squared norm of `sketch` times it. `panel`
    and `squares`, of shape (1, panel.shape[1]), are scratch memory. `panel` and `matrix` are padded with zero columns
    to whole groups, and `sketch` with zero rows. Only a panel's products are accumulated in float32.
    """
    capacity = panel.shape[1] // ROW_GROUP_SIZE * ROW_GROUP_SIZE
    for index in range((len(rows) + capacity - 1) // capacity):
        start = index * capacity
        count = min(capacity, len(rows) - start)
        padded_count = (count + ROW_GROUP_SIZE - 1) // ROW_GROUP_SIZE * ROW_GROUP_SIZE
        gather_rows(tiles, positions, rows[start : start + count], factors[start:], multipliers, addends, panel)
        for i in range(count):
            panel[len(multipliers), i], squares[0, i] = factors[np.uint64(start + i)], 0.0
        for i in range(count, padded_count):
            for j in range(len(panel)):
                panel[j, i] = 0.0
        _multiply_panel(panel, padded_count, sketch, squares, matrix)
        for i in range(count):
            bounds[np.uint64(start + i)] = squares[0, i]


@compile_kernel()
def _multiply_panel(
    panel: np.ndarray, row_count: int, sketch: np.ndarray, squares: np.ndarray, matrix: np.ndarray
) -> None:
    for row in range(0, row_count, ROW_GROUP_SIZE):
        for first in range(0, len(sketch), SKETCH_GROUP_SIZE):
            add_sketch_squares(sketch, first, panel, row, squares)
    for outer in range(0, len(panel), _L2_COLUMN_COUNT):
        for start in range(outer, len(panel), _L1_COLUMN_COUNT):
            stop = min(start + _L1_COLUMN_COUNT, len(panel))
            for second in range(outer, min(outer + _L2_COLUMN_COUNT, stop), COLUMN_GROUP_SIZE):
                for first in range(max(start, second), stop, COLUMN_GROUP_SIZE):
                    add_product_block(panel, first, second, row_count, matrix)
