"""A float32 Hessian from outer products of packed rows.

It was no faster; see journal/measurements/train-roofline.md.
"""

import numpy as np
from numba import carray

from detnewton.numerics.jit.intrinsics import cast_address, prefetch_line
from detnewton.numerics.jit.kernels import compile_kernel
from detnewton.numerics.layout import CACHE_LINE_BYTES, COLUMN_GROUP_SIZE
from experiments.packed_hessian.matrix_intrinsics import (
    BLOCK_HEIGHT,
    SKETCH_BLOCK_WIDTH,
    SKETCH_SIZE,
    STRIP_WIDTH,
    add_product_block,
    add_sketch_block,
    pack_cells,
)

_FLOAT32_TERM_COUNT = 64
"""So many products are summed in float32. So many rows of two strips also stay in the L1 cache."""
_L2_COLUMN_COUNT = 96
_PREFETCH_BYTES = 8192


@compile_kernel()
def accumulate_hessian(
    tiles: np.ndarray,
    rows: np.ndarray,
    factors: np.ndarray,
    basis_map: np.ndarray,
    sketch: np.ndarray,
    scratch: np.ndarray,
    products: np.ndarray,
    matrix: np.ndarray,
    bounds: np.ndarray,
) -> None:
    """Add the outer product of each gathered row to the lower triangle of `matrix`, and set its entry of `bounds`.

    A row is what `gather_rows` would write, then its factor. Its bound is the squared norm of its product with
    `sketch`, and is skipped if `bounds` is empty. `scratch` holds zeros for a panel: a multiple of `ROW_GROUP_SIZE`
    rows. It and `matrix` have 32 further columns. `products` is (BLOCK_HEIGHT, SKETCH_SIZE) zeros.
    """
    capacity, dimension = len(scratch), len(sketch)
    shape = (dimension + STRIP_WIDTH - 1) // STRIP_WIDTH, capacity, STRIP_WIDTH
    panel = carray(cast_address(scratch.ctypes.data), shape, np.float32)
    for index in range((len(rows) + capacity - 1) // capacity):
        start = index * capacity
        count = min(capacity, len(rows) - start)
        _pack_rows(tiles, rows[start : start + count], factors[start:], basis_map, panel)
        for i in range(count):
            panel[-1, i, (dimension - 1) % STRIP_WIDTH] = factors[np.uint64(start + i)]
        if len(bounds):
            _sketch_rows(panel, sketch, products, bounds[start : start + count])
        _multiply_panel(panel, count, dimension, matrix)


@compile_kernel()
def _pack_rows(
    tiles: np.ndarray, rows: np.ndarray, factors: np.ndarray, basis_map: np.ndarray, panel: np.ndarray
) -> None:
    """Also prefetch the next columns: one cache line for each row, which does not waste bandwidth on a sparse tile."""
    (_, column_count, row_count), start = tiles.shape, 0
    group_bytes = COLUMN_GROUP_SIZE * row_count * tiles.itemsize
    while start < len(rows):
        t, stop = rows[start] // row_count, start + 1
        while stop < len(rows) and rows[stop] < (t + 1) * row_count:
            stop += 1
        tile = tiles[t]
        for column in range(0, column_count, COLUMN_GROUP_SIZE):
            address = np.int64(tile[column].ctypes.data) + _PREFETCH_BYTES
            index = column // STRIP_WIDTH * STRIP_WIDTH * panel.shape[1] + column % STRIP_WIDTH
            for n in range(stop - start):
                prefetch_line(address + min(n * CACHE_LINE_BYTES, group_bytes))
                row, factor = rows[np.uint64(start + n)] - t * row_count, factors[np.uint64(start + n)]
                pack_cells(tile, row, column, factor, basis_map, panel, index + (start + n) * STRIP_WIDTH)
        start = stop


@compile_kernel(reorders_sums=True)
def _sketch_rows(panel: np.ndarray, sketch: np.ndarray, products: np.ndarray, bounds: np.ndarray) -> None:
    for row in range(0, len(bounds), BLOCK_HEIGHT):
        for first in range(0, SKETCH_SIZE, SKETCH_BLOCK_WIDTH):
            add_sketch_block(panel, row, sketch, first, products)
        for a in range(BLOCK_HEIGHT):
            total = 0.0
            for b in range(SKETCH_SIZE):
                total += products[a, b] ** 2
                products[a, b] = 0.0
            if row + a < len(bounds):
                bounds[row + a] = total


@compile_kernel()
def _multiply_panel(panel: np.ndarray, row_count: int, dimension: int, matrix: np.ndarray) -> None:
    for outer in range(0, dimension, _L2_COLUMN_COUNT):
        for strip in range(outer, dimension, STRIP_WIDTH):
            for second in range(outer, min(outer + _L2_COLUMN_COUNT, strip + 1), STRIP_WIDTH):
                for start in range(0, row_count, _FLOAT32_TERM_COUNT):
                    stop = min(start + _FLOAT32_TERM_COUNT, row_count)
                    for first in range(strip, min(strip + STRIP_WIDTH, dimension), BLOCK_HEIGHT):
                        add_product_block(panel, start, stop, first, second, matrix)
