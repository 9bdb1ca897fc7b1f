"""The leverage of every row of a block."""

import numpy as np

from detnewton.numerics.row_block import RowBlock

MAX_LEVERAGE = 1e100
"""It also stands for a leverage whose computation has overflowed."""
_ROUNDING_FACTOR = 1.05
_PANEL_SIZE = 64
_GROUP_CELL_COUNT = 2**20


@np.errstate(over="ignore", invalid="ignore")
def compute_leverages(block: RowBlock, whitening: np.ndarray, origins: np.ndarray, is_precise: bool) -> np.ndarray:
    """Return upper bounds on the squared norm of `whitening` times each padded row less `origins`, with a final 1.

    `is_precise` asks for float64, and for the cells' rounding errors. The zeros of a triangular matrix are skipped.
    """
    tile_count, column_count, tile_row_count = block.tiles.shape
    shifts = np.append(block.shifts - origins, 1.0)
    matrix, addends = whitening[:, :-1] * block.units, whitening @ shifts
    dtype = np.float64 if is_precise else np.float32
    panels = []
    for start in range(0, len(matrix), _PANEL_SIZE):
        rows = slice(start, start + _PANEL_SIZE)
        width = np.flatnonzero(matrix[rows].any(axis=0)).max(initial=-1) + 1
        panels.append((matrix[rows, :width].astype(dtype), addends[rows, None].astype(dtype)))
    leverages, step = np.zeros((tile_count, tile_row_count)), _GROUP_CELL_COUNT // (column_count * tile_row_count) + 1
    for start in range(0, tile_count, step):
        group = slice(start, start + step)
        tiles: np.ndarray = block.tiles[group].astype(dtype, copy=False)
        if is_precise:
            tiles[:, block.error_columns] += block.error_tiles[group, : len(block.error_columns)]
        for panel, panel_addends in panels:
            whitened = panel @ tiles[:, : panel.shape[1]]
            whitened += panel_addends
            leverages[group] += np.einsum("tji,tji->ti", whitened, whitened)
    return np.asarray(np.fmin(_ROUNDING_FACTOR * leverages.ravel(), MAX_LEVERAGE))
