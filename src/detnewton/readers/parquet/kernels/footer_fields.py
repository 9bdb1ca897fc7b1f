"""The integer tables that the kernel `rewrite_row_groups` and its caller exchange."""

import enum

from detnewton.readers.parquet.kernels.fields import encode_path

CHUNK_PATHS = tuple(encode_path(3, *ids) for ids in [(1,), (4,), (5,), (6,), (7,), (9,), (11,), (12, 3)])
"""In a `ColumnChunk`: `type`, `codec`, `num_values`, both total sizes, both page offsets, and `null_count`."""


class FileColumn(enum.IntEnum):
    """The table has a row for each file. Its offsets are relative to the buffer that holds all files."""

    START = 0
    STOP = 1
    IS_REWRITTEN = 2
    """The later columns are valid only if this one is 1."""
    OUTPUT_START = 3
    OUTPUT_STOP = 4
    """These two are relative to the kernel's output."""
    DATA_STOP = 5
    """The offset after the last column chunk, or 0 if the file has no rows."""
    FOOTER_START = 6
    NUM_ROWS_START = 7
    ROW_GROUPS_STOP = 8
    """The footer's fields `num_rows` and `row_groups` lie between these two offsets."""
    ROW_COUNT = 9
    GROUP_COUNT = 10
    COLUMN_COUNT = 11
