"""The constants of the Parquet format, and the integer tables that the kernels and their callers exchange."""

import enum
from functools import reduce

ABSENT = -(2**62)
"""Stands for a Thrift field that is not set."""
FIELD_ID_LIMIT = 64
STACK_SHAPE = (10, 4)
BATCH_SIZE = 2048
"""The entries of a page that are decoded at once. Their levels, codes and values fit in the L1 cache."""
PADDING_BYTES = 128
"""What the kernels may overwrite after the end of a buffer of decoded values."""
REFUSED = -1
"""Returned in place of a count or a `ValueType` if the input is invalid or unsupported."""


def encode_path(*field_ids: int) -> int:
    """Return the key of a nested Thrift field. A list's elements have the key of the list."""
    return reduce(lambda path, field_id: path * FIELD_ID_LIMIT + field_id, field_ids, 0)


class PhysicalType(enum.IntEnum):
    BOOLEAN = 0
    INT32 = 1
    INT64 = 2
    FLOAT = 4
    DOUBLE = 5
    BYTE_ARRAY = 6


class Codec(enum.IntEnum):
    UNCOMPRESSED = 0
    SNAPPY = 1
    ZSTANDARD = 6


class PageEncoding(enum.IntEnum):
    PLAIN = 0
    PLAIN_DICTIONARY = 2
    RLE = 3
    RLE_DICTIONARY = 8


class Job(enum.IntEnum):
    """The columns of a table that has a row for each column chunk."""

    SOURCE_ADDRESS = 0
    BYTE_COUNT = 1
    CODEC = 2
    PHYSICAL_TYPE = 3
    CONVERTED_TYPE = 4
    MAX_DEFINITION_LEVEL = 5
    MAX_REPETITION_LEVEL = 6
    ENTRY_COUNT = 7
    """Parquet's `num_values`, which includes nulls and empty lists. A flat column has one entry in each row."""
    START_ROW = 8
    STOP_ROW = 9
    """The range of rows to decode, counted from the start of the row group."""
    IS_SUPPORTED = 10
    """0 if the footer already shows that the kernels cannot decode the chunk."""


class ColumnSource(enum.IntEnum):
    """The columns of the table that `load_columns` takes, which has a row for each input column."""

    COLUMN = 0
    """The index of the feature that receives the values."""
    INDICATOR_COLUMN = 1
    """The index of the feature that marks the missing values, or -1."""
    ADDRESS = 2
    """The address of values that are already decoded, or 0 if the jobs must be decoded."""
    VALUE_TYPE = 3
    """The `ValueType` of the values at `ADDRESS`."""


class ColumnState(enum.IntEnum):
    """What `load_columns` reports for each feature."""

    PENDING = 0
    STORED = 1
    STORED_FOR_SELECTION = 2
    """The column is stored with 0 for missing values, all of which are in rows that the row filter omits."""


class ListCursor(enum.IntEnum):
    """The arguments and the state of `decode_list_pages`, which is called for consecutive parts of a column chunk."""

    LENGTH = 0
    """The number of elements of a vector."""
    VALUE_TYPE = 1
    """INT16 for the indices of sparse vectors. FLOAT32 or FLOAT64 for the values."""
    LIST_LEVEL = 2
    """The lowest definition level of a row that is not null."""
    ELEMENT_LEVEL = 3
    """The lowest definition level of an entry that is an element of a list."""
    FIRST_OUTPUT_ROW = 4
    """The index in the outputs of the row `Job.START_ROW`."""
    ROW_COUNT = 5
    """The rows of the chunk that have started so far."""
    ENTRY_COUNT = 6
    """The entries in the pages that have been consumed so far."""
    CONSUMED_BYTES = 7
    """The size of the complete pages in the last call's input, or `REFUSED`."""
    REQUIRED_BYTES = 8
    """The least input for the next call, which starts with the bytes that the last call did not consume."""


class State(enum.IntEnum):
    """Indexes of the first words of a workspace, an int64 array of `Region.END` bytes that one thread uses."""

    ZSTANDARD_FUNCTION = 0
    """The address of `ZSTD_decompressDCtx`."""
    ZSTANDARD_CONTEXT = 1
    DICTIONARY_SIZE = 2
    """The entries in `Region.DICTIONARY`, or -1 if the chunk has had no dictionary page."""
    VALUE_START = 3
    VALUE_END = 4
    """The addresses of the current page's encoded values."""
    VALUE_COUNT = 5
    """The values of the current page that have been decoded or skipped."""
    ENCODING = 6


class Region(enum.IntEnum):
    """The byte offsets of the other parts of a workspace."""

    REPETITION_READER = 128
    DEFINITION_READER = 256
    CODE_READER = 384
    HEADER = 512
    THRIFT_STACK = 768
    FILL_VALUE = 1152
    REPETITION_LEVELS = 2048
    DEFINITION_LEVELS = REPETITION_LEVELS + BATCH_SIZE + PADDING_BYTES
    CODES = DEFINITION_LEVELS + BATCH_SIZE + PADDING_BYTES
    DOUBLES = CODES + 4 * BATCH_SIZE + PADDING_BYTES
    """A batch of plain values, before they are converted to a narrower type."""
    DEFINED_VALUES = DOUBLES + 8 * BATCH_SIZE + PADDING_BYTES
    """A batch of values, before the nulls are inserted."""
    LIST_VALUES = DEFINED_VALUES + 8 * BATCH_SIZE + PADDING_BYTES
    ZSTANDARD_CONTEXT = 2**16
    PAGE = 2**18
    DICTIONARY = 4 * 2**20
    END = 8 * 2**20
