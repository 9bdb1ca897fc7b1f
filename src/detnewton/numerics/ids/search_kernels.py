"""The compiled search of `model/ids/table.py`. `numerics/jit/kernels.py` states the conventions."""

import numpy as np

from detnewton.numerics.jit.intrinsics import prefetch_line
from detnewton.numerics.jit.kernels import compile_kernel

_BLOCK_KEY_COUNT = 256
"""Each of three passes over a block prefetches what the next one reads."""


@compile_kernel()
def search_keys(
    starts: np.ndarray,
    first_buckets: np.ndarray,
    shifts: np.ndarray,
    table_keys: np.ndarray,
    table_coefficients: np.ndarray,
    keys: np.ndarray,
    coefficients: np.ndarray,
) -> None:
    """Each row of `keys` is of one field, and has an entry in `first_buckets` and in `shifts`."""
    for row in range(len(keys)):
        field_starts, shift = starts[first_buckets[row] :], shifts[row]
        for first in range(0, keys.shape[1], _BLOCK_KEY_COUNT):
            block = keys[row][first : first + _BLOCK_KEY_COUNT]
            for key in block:
                prefetch_line(field_starts.ctypes.data + np.uint64(4) * (key >> shift))
            for key in block:
                prefetch_line(table_keys.ctypes.data + np.uint64(8) * field_starts[key >> shift])
                prefetch_line(table_coefficients.ctypes.data + np.uint64(4) * field_starts[key >> shift])
            for column, key in enumerate(block):
                index = np.uint64(field_starts[key >> shift])
                count = field_starts[(key >> shift) + np.uint64(1)] - index
                while count > 1:
                    half = count >> np.uint64(1)
                    index, count = index + half * np.uint64(table_keys[index + half] <= key), count - half
                coefficients[row, first + column] = (
                    table_coefficients[index] if count and table_keys[index] == key else 0
                )
