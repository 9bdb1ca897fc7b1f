"""The Numba loops of `objective/column_sketch.py`. `kernels.py` states the conventions."""

import numpy as np

from detnewton.numerics.jit.kernels import compile_kernel
from detnewton.numerics.layout import SKETCH_TAIL_SIZE
from detnewton.numerics.limits import MAX_MAGNITUDE

_BLOCK_LENGTH = 512


@compile_kernel()
def sketch_column(cells: np.ndarray, extremes: np.ndarray, counts: np.ndarray, interior: np.ndarray) -> None:
    """Write the lowest and then the highest distinct values, their counts, and the others' count, mean and variance.

    `counts` and `interior` start as zeros. An unused entry of `extremes` is infinite, and its count is meaningless.
    """
    lowest, highest = extremes[:SKETCH_TAIL_SIZE], extremes[SKETCH_TAIL_SIZE:]
    lowest[:], highest[:] = np.inf, -np.inf
    for start in range(0, len(cells), _BLOCK_LENGTH):
        block = cells[start : start + _BLOCK_LENGTH]
        if _has_tail_cell(block, lowest[-1], highest[-1]):
            _extend_tail(block, lowest, counts[:SKETCH_TAIL_SIZE], np.float32(1))
            _extend_tail(block, highest, counts[SKETCH_TAIL_SIZE:], np.float32(-1))
    _measure_interior(cells, lowest[-1], highest[-1], interior)


@compile_kernel()
def _has_tail_cell(block: np.ndarray, low: float, high: float) -> bool:
    has_tail_cell = False
    for i in range(len(block)):
        has_tail_cell |= (block[i] <= low) | (block[i] >= high)
    return has_tail_cell


@compile_kernel()
def _extend_tail(block: np.ndarray, tail: np.ndarray, counts: np.ndarray, sign: np.float32) -> None:
    """`sign * tail` ascends. A value that enters it cannot have occurred in an earlier block."""
    new_count, limit = 0, sign * tail[-1]
    for i in range(len(block)):
        is_new = sign * block[i] < limit
        for k in range(SKETCH_TAIL_SIZE - 1):
            is_new &= block[i] != tail[k]
        new_count += is_new
    for i in range(len(block) if new_count else 0):
        if sign * block[i] < sign * tail[-1] and abs(block[i]) <= MAX_MAGNITUDE:
            position = 0
            while sign * tail[position] < sign * block[i]:
                position += 1
            if tail[position] != block[i]:
                for k in range(SKETCH_TAIL_SIZE - 1, 0, -1):
                    if k > position:
                        tail[k], counts[k] = tail[k - 1], counts[k - 1]
                tail[position], counts[position] = block[i], 0
    for k in range(SKETCH_TAIL_SIZE):
        count, value = np.int32(0), tail[k]
        for i in range(len(block)):
            count = np.int32(count + (block[i] == value))
        counts[k] += count


@compile_kernel(reorders_sums=True)
def _measure_interior(cells: np.ndarray, low: float, high: float, interior: np.ndarray) -> None:
    """The second pass corrects the rounding error of the first one's mean."""
    for _ in range(2):
        center, count, total, square_total = interior[1], 0.0, 0.0, 0.0
        for i in range(len(cells)):
            is_interior = (cells[i] > low) & (cells[i] < high)
            deviation = cells[i] - center if is_interior else 0.0
            count += 1.0 if is_interior else 0.0
            total += deviation
            square_total += deviation * deviation
        shift = total / max(count, 1.0)
        interior[0], interior[1] = count, center + shift
        interior[2] = max(square_total / max(count, 1.0) - shift * shift, 0.0)
