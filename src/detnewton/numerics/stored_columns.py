"""The feature tiles of one chunk, which the rows of several models can share. See journal/decisions/shared-reads.md."""

import weakref
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any

import numpy as np

from detnewton.numerics.row_block import RowBlock
from detnewton.numerics.tile_memory import TileMemory, round_to_pages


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
    narrower: "weakref.ref[StoredColumns] | None" = None
    """These tiles have its columns at the same positions."""

    @cached_property
    def byte_count(self) -> int:
        return round_to_pages(self.block.tiles.nbytes) + round_to_pages(self.block.error_tiles.nbytes)

    def append_columns(self, other: "StoredColumns", memory: TileMemory) -> "StoredColumns":
        """Return a copy with further columns of the same rows, whose tiles have the same row count."""
        first, second, count = self.block, other.block, len(self.block.positions)
        block = replace(
            first,
            tiles=_join_tiles(first.tiles, second.tiles, memory),
            error_tiles=_join_tiles(first.error_tiles, second.error_tiles, memory),
            positions=np.append(first.positions, first.tiles.shape[1] + second.positions),
            error_columns=np.append(first.error_columns, count + second.error_columns),
            error_positions=np.append(first.error_positions, first.error_tiles.shape[1] + second.error_positions),
            shifts=np.append(first.shifts, second.shifts),
            units=np.append(first.units, second.units),
        )
        indexes = self.indexes | {name: count + index for name, index in other.indexes.items()}
        hashes, conventions = np.append(self.hashes, other.hashes), self.conventions | other.conventions
        return StoredColumns(block, indexes, hashes, self.encoding, conventions, weakref.ref(self))


def _join_tiles(first: np.ndarray, second: np.ndarray, memory: TileMemory) -> np.ndarray:
    shape = len(first), first.shape[1] + second.shape[1], first.shape[2]
    return np.concatenate([first, second], axis=1, out=memory.allocate_tiles(shape) if shape[1] else None)


def is_precise_view(block: RowBlock) -> bool:
    """Return whether tiles that were scaled for all rows represent the training rows of `block` as its own would.

    Other rows may have set a column's unit. And the moments of a constant column need its value without rounding.
    """
    if len(rows := np.flatnonzero(block.weights)) + len(block.held_out_rows) == block.row_count or not len(rows):
        return True
    sample = block.take_rows(rows[:: len(rows) // 16 + 1], rows[:0])
    errors, cells = sample.error_tiles[0], sample.tiles[0, block.error_columns]
    is_suspect = (errors[:, 0] != 0) & (np.ptp(errors, axis=1) == 0) & (np.ptp(cells, axis=1) == 0)
    values = (block.restore_column(column)[0][rows] for column in block.error_columns[is_suspect])
    return bool((block.units == 1).all()) and all(map(np.ptp, values))
