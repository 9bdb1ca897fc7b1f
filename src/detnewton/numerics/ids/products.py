"""Products of id blocks and float64 vectors. One kernel call handles many blocks, so threads rarely need the GIL."""

from collections.abc import Sequence

import numpy as np

from detnewton.numerics.ids.block import IdBlock
from detnewton.numerics.native import call_kernel


def add_id_margins(blocks: Sequence[IdBlock], slot_coefficients: Sequence[np.ndarray], margins: np.ndarray) -> None:
    """Add the terms of several fields of the same rows to `margins`. Without `slot_coefficients`, add nothing."""
    address, fields = margins.ctypes.data, zip(blocks, slot_coefficients, strict=False)
    jobs = [(*block.extents, coefficients.ctypes.data, address) for block, coefficients in fields]
    call_kernel("add_id_margins", np.array(jobs, np.int64))


def add_id_products(
    blocks: Sequence[IdBlock], row_factors: Sequence[np.ndarray], sums: np.ndarray, squares_values: bool = False
) -> float:
    """Add each entry of one field's `blocks`, times its row's factor, to `sums[slot]`. Bound the errors' sum."""
    address, magnitude_sum = sums.ctypes.data, np.zeros(1)
    jobs = [(*block.extents, address, factors.ctypes.data) for block, factors in zip(blocks, row_factors, strict=True)]
    call_kernel("add_id_products", np.array(jobs, np.int64), squares_values, magnitude_sum)
    return 2.0**-53 * float(magnitude_sum[0])
