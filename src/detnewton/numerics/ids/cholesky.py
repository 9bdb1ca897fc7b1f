"""A threaded Cholesky factorization of a semidefinite matrix, with the same bits on every machine."""

import numpy as np

from detnewton.numerics.native import call_kernel
from detnewton.numerics.parallel import map_in_threads

_PANEL_ROW_COUNT = 48
_MIN_ROWS_PER_THREAD = 256


def pack_upper(matrix: np.ndarray) -> np.ndarray:
    """Return the upper triangle, row by row. Unlike `pack_symmetric`, it caches no mask, because sizes vary."""
    return np.concatenate([np.zeros(0), *(row[index:] for index, row in enumerate(matrix))])


def unpack_upper(packed: np.ndarray, dimension: int) -> np.ndarray:
    matrix, start = np.zeros((dimension, dimension)), 0
    for index, row in enumerate(matrix):
        row[index:] = packed[start : (start := start + dimension - index)]
    return matrix


def factorize_semidefinite(matrix: np.ndarray, dampings: np.ndarray, thread_count: int) -> np.ndarray:
    """Return the packed factor of the upper triangle, with its diagonal scaled by `1 + dampings`. Overwrite it."""
    additions = np.diag(matrix) * dampings
    matrix[np.diag_indices_from(matrix)] += additions
    for start in range(0, len(matrix), _PANEL_ROW_COUNT):
        stop = min(start + _PANEL_ROW_COUNT, len(matrix))
        call_kernel("factorize_rows", matrix, additions / 4, start, stop)
        _eliminate_panel(matrix, start, stop, max(1, min(thread_count, (len(matrix) - stop) // _MIN_ROWS_PER_THREAD)))
    return pack_upper(matrix)


def _eliminate_panel(matrix: np.ndarray, start: int, stop: int, thread_count: int) -> None:
    def eliminate_rows(first_target: int) -> None:
        call_kernel("eliminate_rows", matrix, start, stop, first_target, thread_count)

    list(map_in_threads(eliminate_rows, range(stop, stop + thread_count), thread_count))


def solve_factored(packed_factor: np.ndarray, target: np.ndarray) -> np.ndarray:
    solution = target.copy()
    call_kernel("solve_factored", packed_factor, solution)
    return solution
