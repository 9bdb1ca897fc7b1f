"""The feature tiles of one chunk, which the rows of several models can share. See journal/decisions/shared-reads.md."""

from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np

from detnewton.numerics.moments import ColumnMoments
from detnewton.numerics.row_block import RowBlock
from detnewton.numerics.tile_memory import round_to_pages

_SAMPLE_SIZE = 32
_MAX_LOSS = 256
"""The factor by which a stored cell may exceed its distance from the column's origin."""
_MAX_COARSE_SHARE = 1 / 4


@dataclass(frozen=True, eq=False)
class StoredColumns:
    block: RowBlock
    indexes: dict[str, int]
    """By name: the columns of `block` that are valid in every row, whichever rows a model selects."""
    hashes: np.ndarray
    encoding: object = None
    """Names mean the same features only under equal values of this."""
    conventions: frozenset[Any] = frozenset()
    """Those that decoding has found."""

    @cached_property
    def byte_count(self) -> int:
        return round_to_pages(self.block.tiles.byte_count)


def is_precise_view(block: RowBlock, moments: ColumnMoments) -> bool:
    """Return whether tiles that were scaled for other rows are as precise as the optimizer assumes of `block`.

    It assumes rounding errors relative to each column's origin: the value nearest to 0 in the range of `moments`, which
    are those of the training rows. And a constant column needs its value without rounding.
    """
    if not len(rows := np.flatnonzero(block.weights)):
        return True
    rows = rows[:: len(rows) // _SAMPLE_SIZE + 1]
    cells = block.tiles.read_rows(block.positions, rows).astype(np.float64)
    errors = np.zeros_like(cells)
    errors[block.error_columns] = block.tiles.read_rows(block.error_positions, rows)
    minima, maxima, origins = (
        (values - block.shifts) / block.units
        for values in (moments.minima, moments.maxima, np.clip(0.0, moments.minima, moments.maxima))
    )
    deviations = np.maximum(np.abs(minima), np.abs(maxima))
    has_own_unit = np.where(block.units == 1, (deviations == 0) | (deviations >= 1e-10), deviations >= 2.0**30)
    has_own_shift = np.where(minima == maxima, errors[:, 0] == 0, np.abs(origins) <= _MAX_LOSS * (maxima - minima))
    # A sentinel widens the range, so the cells themselves are compared with the origin too.
    is_coarse = (errors != 0) & (np.abs(cells) > _MAX_LOSS * np.abs(cells + errors - origins[:, None]))
    return bool((has_own_unit & has_own_shift & (is_coarse.mean(axis=1) <= _MAX_COARSE_SHARE)).all())
