"""The constants of the Parquet format, and the integer tables that the kernels and their callers exchange."""

import enum
from functools import reduce

ABSENT = -(2**62)
"""Stands for a Thrift field that is not set."""
FIELD_ID_LIMIT = 64
STACK_SHAPE = (10, 4)
SCRATCH_BYTES = 8 * 2**20
"""Half for a page, and half for a dictionary."""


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


class PageEncoding(enum.IntEnum):
    PLAIN = 0
    PLAIN_DICTIONARY = 2
    RLE = 3
    RLE_DICTIONARY = 8


class Job(enum.IntEnum):
    """The columns of the table that `decode_chunks` takes, which has a row for each column chunk."""

    SOURCE_ADDRESS = 0
    BYTE_COUNT = 1
    CODEC = 2
    PHYSICAL_TYPE = 3
    MAX_DEFINITION_LEVEL = 4
    ROW_COUNT = 5
    START_ROW = 6
    STOP_ROW = 7
    TARGET_ADDRESS = 8
    ITEM_SIZE = 9
    """4 for a float32 target, and 8 for float64."""
    IS_DECODED = 10
