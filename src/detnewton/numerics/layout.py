"""The memory layout that the kernels and their callers share. See journal/decisions/narrow-cells.md.

A block's rows are divided into tiles. A column's cells in one tile are contiguous, and are called a run. Each column
has a position, which is `offset << CELL_TYPE_BITS | cell_type`, and its run in tile `t` starts `offset + t * stride`
bytes into the tiles. The tile row count is a multiple of `ROW_GROUP_SIZE`, and the cells of padding rows are zero.
"""

import enum

COLUMN_GROUP_SIZE = 4
ROW_GROUP_SIZE = 32
MAX_TILE_ROW_COUNT = 256
CELL_TYPE_BITS = 3
SKETCH_GROUP_SIZE = 8
CACHE_LINE_BYTES = 64
ROW_KEY_MULTIPLIER = 0x9E3779B97F4A7C15
MAX_AXIS_COUNT = 3
MAX_MARGIN = 600.0
"""Beyond this, `exp(-abs(margin))` counts as 0."""

SKETCH_TAIL_SIZE = 4
"""The distinct values that a column sketch keeps at each end."""
KERNEL_SIGNATURES = (
    ("load_columns", "lld?lBBlB"),
    ("decode_list_pages", "llBlllhBB"),
    ("store_columns", "llB"),
    ("decode_columns", "llllB"),
    ("accumulate_gradients", "llBdddddf"),
    ("accumulate_gradients", "llddddddf"),
    ("accumulate_hessian", "llldddffddd"),
    ("gather_rows", "llldddd"),
    ("summarize_columns", "lllddd"),
    ("copy_rows", "llllll"),
    ("widen_tiles", "llf"),
    ("sketch_column", "ffdd"),
    ("sketch_column", "dddd"),
    ("rewrite_row_groups", "BllllB"),
    ("read_footer", "Blllll"),
    ("hash_values", "dlL"),
    ("compute_curvatures", "fdd"),
    ("mark_extreme_rows", "lld?"),
    ("measure_movement", "ffdi"),
)
"""Each kernel's name, and the NumPy type code of each of its arguments. The slowest to compile come first."""


class ValueType(enum.IntEnum):
    """The type of a decoded column's values. The stored cells do not depend on it."""

    UINT8 = 0
    INT16 = 1
    INT32 = 2
    INT64 = 3
    FLOAT32 = 4
    FLOAT64 = 5


VALUE_SIZES = 1, 2, 4, 8, 4, 8
"""By `ValueType`."""


class CellType(enum.IntEnum):
    """How a column's cells are stored. Each cell stands for a float32 value, which the integer types hold exactly.

    Kernels read cells only through `emit_cell_load` in `jit/tile_intrinsics.py`, and NumPy through `Tiles.read_column`.
    """

    UINT8 = 0
    INT16 = 1
    FLOAT32 = 2


CELL_SIZES = 1, 2, 4
"""By `CellType`."""
SLOT_BYTES = 4
"""Of each row. A slot holds one float32 column, or as many columns of one narrower type as fit."""


class TileField(enum.IntEnum):
    """The entries of `Tiles.descriptor`, by which kernels receive tiles."""

    ADDRESS = 0
    TILE_COUNT = 1
    TILE_ROW_COUNT = 2
    STRIDE = 3


class BuilderField(enum.IntEnum):
    """The entries of `RowBlockBuilder.descriptor`, after those of `TileField`.

    Slots are allocated in order. A panel has `STRIDE` bytes of consecutive slots for each tile, so the number of slots
    need not be known before the columns are stored.
    """

    PANEL_BYTES = 4
    FIRST_ROW = 5
    """The index of the block's first row in its file."""
    ROW_COUNT = 6
    WEIGHTS_ADDRESS = 7
    """Of the padded rows' float64 weights."""
    HAS_EQUAL_WEIGHTS = 8
    """1 if all rows have the same positive weight."""
    SAMPLE_COUNT = 9
    SAMPLE_ROWS_ADDRESS = 10
    """Of the int64 rows from which a column's shift is chosen. There are at most `MAX_TILE_ROW_COUNT`."""
    CLICK_COUNT = 11
    CLICK_ROWS_ADDRESS = 12
    CLICK_WEIGHTS_ADDRESS = 13
    STATISTICS_ADDRESS = 14
    """Of float64 values by column and `Statistic`."""
    POSITIONS_ADDRESS = 15
    """Of two int64 values for each column: the positions of its cells and of its rounding errors, or -1."""
    MAX_SLOT_COUNT = 16
    LOCK = 17
    """A spin lock for the following fields."""
    SLOT_COUNT = 18
    """It exceeds `MAX_SLOT_COUNT` once a column did not fit."""
    UINT8_CURSOR = 19
    INT16_CURSOR = 20
    FLOAT32_CURSOR = 21
    """By `CellType`: `SLOT_BYTES` times the type's last slot, plus the bytes of each row that are used in it."""


class Statistic(enum.IntEnum):
    """What `store_column` finds for a column. The totals are weighted, and are of the values less the shift."""

    SHIFT = 0
    UNIT = 1
    TOTAL = 2
    SQUARE_TOTAL = 3
    CLICK_TOTAL = 4
    MINIMUM = 5
    MAXIMUM = 6
    """The extremes are over the rows of positive weight."""
    HASH_BITS = 7
    IS_PRIVATE = 8
    """1 if the shift or the unit has lost the value of a cell, so that no other model may use the column."""
