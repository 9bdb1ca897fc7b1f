"""A block's rows in coordinates in which a Hessian is the identity: their leverages, and their outer products."""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from detnewton.numerics.row_block import RowBlock

MAX_LEVERAGE = 1e100
"""It also stands for a leverage whose computation has overflowed."""
PRODUCT_ROUNDING = 1e-4
"""An allowance for the error of `sum_outer_products`, relative to the Frobenius norm of its result."""
_LEVERAGE_ROUNDING = 0.05
_PANEL_SIZE = 64
_GROUP_CELL_COUNT = 2**18


class Whitening(NamedTuple):
    matrix: np.ndarray
    """It multiplies a row less `origins`, with a final 1. The zeros of a triangular one are skipped."""
    origins: np.ndarray
    is_precise: bool
    """Products are in float64, and include the cells' rounding errors."""

    @np.errstate(over="ignore", invalid="ignore")
    def compute_leverages(self, block: RowBlock) -> np.ndarray:
        """Return an upper bound on the squared norm of each padded row."""
        squares = [np.einsum("tji,tji->ti", tiles, tiles).ravel() for _, tiles in self._whiten_tiles(block)]
        return np.asarray(np.fmin((1 + _LEVERAGE_ROUNDING) * np.concatenate(squares, dtype=np.float64), MAX_LEVERAGE))

    @np.errstate(over="ignore", invalid="ignore")
    def sum_outer_products(self, block: RowBlock, factors: np.ndarray) -> np.ndarray:
        """Return the sum of each padded row's outer product times its factor."""
        unit, total = float(factors.max()) or 1.0, np.zeros_like(self.matrix)
        roots = np.sqrt(factors / unit).reshape(block.tiles.tile_count, 1, -1)
        roots[roots < 1e-15] = 0  # Their products would be subnormal in float32.
        for group, tiles in self._whiten_tiles(block):
            tiles *= roots[group].astype(tiles.dtype)
            if not math.isfinite(tiles.sum()):  # A row of factor 0 may have overflowed.
                np.copyto(tiles, 0, where=roots[group] == 0)
            total += (tiles @ tiles.transpose(0, 2, 1)).sum(axis=0, dtype=np.float64)
        return np.asarray(unit * total)

    def _whiten_tiles(self, block: RowBlock) -> Iterator[tuple[slice, np.ndarray]]:
        """Yield runs of tiles. Each overwrites the last."""
        tile_count, tile_row_count = block.tiles.tile_count, block.tiles.tile_row_count
        dtype = np.float64 if self.is_precise else np.float32
        matrix = (self.matrix[:, :-1] * block.units).astype(dtype)
        addends = (self.matrix @ np.append(block.shifts - self.origins, 1.0)).astype(dtype)[:, None]
        panels = [slice(start, start + _PANEL_SIZE) for start in range(0, len(matrix), _PANEL_SIZE)]
        widths = [np.flatnonzero(matrix[panel].any(axis=0)).max(initial=-1) + 1 for panel in panels]
        step = min(_GROUP_CELL_COUNT // (len(matrix) * tile_row_count) + 1, tile_count)
        buffer: np.ndarray = np.empty((step, len(matrix), tile_row_count), dtype)
        for group in (slice(start, start + step) for start in range(0, tile_count, step)):
            stored = block.tiles.slice_tiles(group.start, group.stop)
            tiles: np.ndarray = stored.read_columns(block.positions).astype(dtype, copy=False)
            if self.is_precise:
                tiles[:, block.error_columns] += stored.read_columns(block.error_positions)
            whitened = buffer[: len(tiles)]
            for panel, width in zip(panels, widths, strict=True):
                np.matmul(matrix[panel, :width], tiles[:, :width], out=whitened[:, panel])
            whitened += addends
            yield group, whitened
