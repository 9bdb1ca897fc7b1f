"""The memory that holds a block's cells. `layout.py` describes tiles, runs and positions."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from detnewton.numerics.layout import (
    CACHE_LINE_BYTES,
    CELL_SIZES,
    CELL_TYPE_BITS,
    COLUMN_GROUP_SIZE,
    MAX_TILE_ROW_COUNT,
    ROW_GROUP_SIZE,
    SLOT_BYTES,
    CellType,
)
from detnewton.numerics.native import call_kernel

_CELL_TYPE_MASK = 2**CELL_TYPE_BITS - 1
_CELL_DTYPES = [np.dtype(cell_type.name.lower()) for cell_type in CellType]
_TILE_BYTES = 250 * 1024
"""If every cell is float32. Two tiles fit the L2 cache."""
_MAX_STRIDE = 16 * 1024
"""Memory is read faster in longer pieces, up to about this size."""
MIN_PANEL_COUNT = 8
"""If every cell is float32. It limits the unused slots of the last panel."""
_MIN_STAGGERED_TILE_COUNT = 32


@dataclass(frozen=True, eq=False)
class Tiles:
    memory: np.ndarray
    """uint8. It starts at the offset 0 of the first tile."""
    tile_count: int
    tile_row_count: int
    stride: int

    @property
    def row_count(self) -> int:
        """The number of rows, including the padding rows."""
        return self.tile_count * self.tile_row_count

    @property
    def byte_count(self) -> int:
        """The size in bytes, which is valid only for tiles that are not a slice of other tiles."""
        return len(self.memory)

    @property
    def descriptor(self) -> np.ndarray:
        """The `TileField` values, by which a kernel receives the tiles."""
        return np.array([self.memory.ctypes.data, self.tile_count, self.tile_row_count, self.stride])

    def slice_tiles(self, start: int, stop: int) -> "Tiles":
        return replace(self, memory=self.memory[start * self.stride :], tile_count=min(stop, self.tile_count) - start)

    def read_column(self, position: int) -> np.ndarray:
        """Return the float32 values of the column at `position`, for every padded row."""
        dtype, shape = _CELL_DTYPES[position & _CELL_TYPE_MASK], (self.tile_count, self.tile_row_count)
        cells: np.ndarray = np.ndarray(
            shape, dtype, self.memory.data, position >> CELL_TYPE_BITS, (self.stride, dtype.itemsize)
        )
        return cells.astype(np.float32).ravel()

    def read_columns(self, positions: np.ndarray) -> np.ndarray:
        """Return the float32 values of the columns at `positions`, by tile, column and row."""
        values = np.empty((self.tile_count, len(positions), self.tile_row_count), np.float32)
        call_kernel("widen_tiles", self.descriptor, positions, values)
        return values

    def read_rows(self, positions: np.ndarray, rows: np.ndarray) -> np.ndarray:
        """Return the float32 values of `rows` in the columns at `positions`, by column and row."""
        values = np.empty((len(positions), len(rows)), np.float32)
        target = Tiles(values.reshape(-1).view(np.uint8), 1, max(len(rows), 1), values.nbytes)
        target_positions = np.arange(len(positions)) * values.strides[0] << CELL_TYPE_BITS | CellType.FLOAT32
        self.write_rows(positions, rows, target, target_positions, 0)
        return values

    def write_rows(
        self, positions: np.ndarray, rows: np.ndarray, target: "Tiles", target_positions: np.ndarray, first_row: int
    ) -> None:
        """Copy `rows` to the consecutive rows of `target` from `first_row` on. Its cell types must hold the values."""
        rows = np.ascontiguousarray(rows, np.int64)
        if len(rows) and not 0 <= rows.min() <= rows.max() < self.row_count:
            raise IndexError(f"rows {rows.min()} to {rows.max()} are outside of {self.row_count} rows")
        call_kernel("copy_rows", self.descriptor, positions, rows, target.descriptor, target_positions, first_row)


def copy_rows(
    sources: Sequence[Tiles], positions: np.ndarray, rows: Sequence[np.ndarray], tile_row_count: int
) -> tuple[Tiles, np.ndarray]:
    """Return new tiles with the `rows` of each of `sources`, and the new positions of the columns at `positions`."""
    run_sizes = get_cell_sizes(positions) * tile_row_count
    new_positions = (run_sizes.cumsum() - run_sizes) << CELL_TYPE_BITS | positions & _CELL_TYPE_MASK
    tile_count, stride = math.ceil(sum(map(len, rows)) / tile_row_count) or 1, int(run_sizes.sum())
    tiles = Tiles(allocate_aligned((tile_count * stride,), np.uint8), tile_count, tile_row_count, stride)
    first_row = 0
    for source, source_rows in zip(sources, rows, strict=True):
        source.write_rows(positions, source_rows, tiles, new_positions, first_row)
        first_row += len(source_rows)
    return tiles, new_positions


def get_cell_sizes(positions: np.ndarray) -> np.ndarray:
    return np.asarray(np.take(CELL_SIZES, positions & _CELL_TYPE_MASK))


class ColumnGroups(NamedTuple):
    """The order in which the gradient reads a block's columns and their rounding errors.

    It depends only on the cell types. The positions also depend on the timing of the threads that stored the columns.
    """

    positions: np.ndarray
    """By group: `COLUMN_GROUP_SIZE` positions of one cell type, and as many whose runs are prefetched meanwhile.

    A group is padded by repeating a position. A tile is read twice, and the first reading prefetches the first half of
    each type's runs in the order of their addresses.
    """
    columns: np.ndarray
    """The column of each position that is read, or the column count for padding. One more such entry follows."""


def group_columns(positions: np.ndarray, error_columns: np.ndarray, error_positions: np.ndarray) -> ColumnGroups:
    column_count = len(positions)
    columns, positions = np.append(np.arange(column_count), error_columns), np.append(positions, error_positions)
    position_parts, column_parts = [], []
    for cell_type in CellType:
        indexes = np.flatnonzero(positions & _CELL_TYPE_MASK == cell_type)
        padding_count = -len(indexes) % COLUMN_GROUP_SIZE
        read = np.append(positions[indexes], positions[indexes[-1:]].repeat(padding_count))
        prefetched = np.sort(read).reshape(2, -1, COLUMN_GROUP_SIZE // 2)
        position_parts.append(np.hstack([read.reshape(-1, COLUMN_GROUP_SIZE), *prefetched]))
        column_parts += [columns[indexes], np.full(padding_count, column_count)]
    return ColumnGroups(np.vstack(position_parts), np.concatenate([*column_parts, [column_count]]))


class PanelShape(NamedTuple):
    """The geometry of tiles whose columns are allocated one at a time. See `BuilderField`."""

    tile_count: int
    tile_row_count: int
    slot_count: int
    """The number of slots in one panel."""

    @property
    def stride(self) -> int:
        return self.slot_count * SLOT_BYTES * self.tile_row_count

    @property
    def panel_byte_count(self) -> int:
        """An odd number of strides spreads a tile's runs over the cache's sets."""
        return self.stride * (self.tile_count | (self.tile_count >= _MIN_STAGGERED_TILE_COUNT))

    def count_bytes(self, slot_count: int) -> int:
        return max(math.ceil(slot_count / self.slot_count), 1) * self.panel_byte_count

    def create_tiles(self, memory: np.ndarray) -> Tiles:
        return Tiles(memory, self.tile_count, self.tile_row_count, self.stride)


def plan_panels(row_count: int, feature_count: int) -> PanelShape:
    """A run of 1-byte cells has whole cache lines, because non-temporal stores to part of a line are slow."""
    feature_count = max(feature_count, 1)
    tile_row_count = min(
        round_up(max(_TILE_BYTES // (SLOT_BYTES * feature_count), 1), CACHE_LINE_BYTES),
        round_up(row_count, ROW_GROUP_SIZE),
        MAX_TILE_ROW_COUNT,
    )
    max_slot_count = min(math.ceil(feature_count / MIN_PANEL_COUNT), _MAX_STRIDE // (SLOT_BYTES * tile_row_count))
    # Of similar sizes, the one that leaves the fewest slots unused if every cell is float32.
    slot_count = min(range(max_slot_count, 2 * max_slot_count // 3, -1), key=lambda count: -feature_count % count)
    return PanelShape(math.ceil(row_count / tile_row_count), tile_row_count, slot_count)


def allocate_aligned(shape: tuple[int, ...], dtype: type) -> np.ndarray:
    """Return zeros that start at a cache line boundary."""
    byte_count = np.dtype(dtype).itemsize * math.prod(shape)
    memory = np.zeros(byte_count + CACHE_LINE_BYTES, np.uint8)
    start = -memory.ctypes.data % CACHE_LINE_BYTES
    return memory[start : start + byte_count].view(dtype).reshape(shape)


def round_up(value: int, multiple: int) -> int:
    return math.ceil(value / multiple) * multiple
