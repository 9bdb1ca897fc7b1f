"""The memory layout that the kernels and their callers share.

`tiles[t, j, i]` is float32 column `j` of row `t * tile_row_count + i`. The column count is a multiple of
`COLUMN_GROUP_SIZE`, the tile row count is a multiple of `ROW_GROUP_SIZE`, and padding is zero.
"""

import enum

COLUMN_GROUP_SIZE = 4
ROW_GROUP_SIZE = 32
SKETCH_GROUP_SIZE = 8
CACHE_LINE_BYTES = 64
ROW_KEY_MULTIPLIER = 0x9E3779B97F4A7C15
MAX_AXIS_COUNT = 3
MAX_MARGIN = 600.0
"""Beyond this, `exp(-abs(margin))` counts as 0."""

SKETCH_TAIL_SIZE = 4
"""The distinct values that a column sketch keeps at each end."""
KERNEL_SIGNATURES = (
    ("store_columns", "lllldddffdd"),
    ("store_columns", "lllldddffdf"),
    ("decode_chunks", "lBl"),
    ("accumulate_gradients", "ff?Bdddddf"),
    ("accumulate_gradients", "ff?ddddddf"),
    ("accumulate_hessian", "flldddffddd"),
    ("gather_rows", "flldddd"),
    ("summarize_columns", "flflfddd"),
    ("sketch_column", "ffdd"),
    ("sketch_column", "dddd"),
    ("rewrite_row_groups", "BllllB"),
    ("read_footer", "Blllll"),
    ("summarize_values", "dld"),
    ("compute_curvatures", "fdd"),
    ("mark_extreme_rows", "fld?"),
    ("measure_movement", "ffdi"),
)
"""Each kernel's name, and the NumPy type code of each of its arguments. The slowest to compile come first."""


class Statistic(enum.IntEnum):
    """What `store_columns` finds for a column. The totals are weighted, and are of the values less the shift."""

    SHIFT = 0
    UNIT = 1
    TOTAL = 2
    SQUARE_TOTAL = 3
    CLICK_TOTAL = 4
    MINIMUM = 5
    MAXIMUM = 6
    """The extremes are over the rows of positive weight."""
    MAGNITUDE = 7
    """The largest of any row, or NaN."""
    HASH_BITS = 8
    ERROR_COUNT = 9
    IS_PRIVATE = 10
    """1 if the shift or the unit has lost the value of a cell, so that no other model may use the column."""
