"""Reads one Parquet page: its header, and then its levels and values in batches.

Every length and index in the input is checked. A chunk with anything invalid or unsupported is refused, and Arrow then
reads it or explains its defect. `fields.State` and `fields.Region` describe the `workspace` that the functions share.
"""

import numpy as np
from numba import carray

from detnewton.numerics.jit.intrinsics import cast_address
from detnewton.numerics.jit.kernels import compile_kernel
from detnewton.numerics.jit.memory_access import copy_bytes, load_byte, load_value
from detnewton.numerics.layout import ValueType
from detnewton.readers.parquet.kernels.checksum import EXTRA_SCRATCH_BYTES, compute_crc32
from detnewton.readers.parquet.kernels.fields import (
    ABSENT,
    PADDING_BYTES,
    REFUSED,
    STACK_SHAPE,
    Codec,
    Job,
    PageEncoding,
    PhysicalType,
    Region,
    State,
    encode_path,
)
from detnewton.readers.parquet.kernels.intrinsics import decompress_zstandard
from detnewton.readers.parquet.kernels.runs import get_item_size, read_runs, start_bits, start_runs
from detnewton.readers.parquet.kernels.snappy import decompress_snappy
from detnewton.readers.parquet.kernels.thrift import read_records
from detnewton.readers.parquet.kernels.values import (
    find_narrowest_type,
    get_value_size,
    look_up_codes,
    narrow_values,
    store_number,
    widen_values,
)

_DATA_PAGE, _DICTIONARY_PAGE, _DATA_PAGE_V2 = 0, 2, 3
_HEADER_FIELDS = [(1,), (2,), (3,), (4,), (5, 3), (5, 4), (8, 5), (8, 6), (8, 7)]
_TYPE, _SIZE, _STORED_SIZE, _CRC, _DEFINITION_ENCODING, _REPETITION_ENCODING = range(6)
_DEFINITION_BYTES, _REPETITION_BYTES, _IS_COMPRESSED, _COUNTS = range(6, 10)
_COUNT_FIELDS = [(5, 1), (5, 2), (7, 1), (7, 2), (8, 1), (8, 4)]
"""From `_COUNTS` on, each page type has its entry count and its encoding."""
_HEADER_PATHS = np.array([encode_path(*field_ids) for field_ids in _HEADER_FIELDS + _COUNT_FIELDS])
_MAX_PAGE_BYTES = Region.DICTIONARY - Region.PAGE - EXTRA_SCRATCH_BYTES
_MAX_DICTIONARY_BYTES = Region.END - Region.DICTIONARY - PADDING_BYTES
_MAX_PAGE_ENTRY_COUNT = 2**31
_MAX_LEVEL = 255


@compile_kernel()
def get_address(workspace: np.ndarray, region: int) -> int:
    return np.int64(workspace.ctypes.data) + region  # type: ignore[return-value]


@compile_kernel()
def _get_headers(workspace: np.ndarray) -> np.ndarray:
    return carray(cast_address(get_address(workspace, Region.HEADER.value)), (1, len(_HEADER_PATHS)), np.int64)  # type: ignore[no-any-return]


@compile_kernel()
def read_page_header(workspace: np.ndarray, address: int, end: int) -> tuple[bool, int, int, int]:
    """Return whether the page is a dictionary, its entry count, and the start and the end of its body.

    The body ends after `end` if the page is truncated. It ends twice as far as `end` if the header is invalid.
    """
    headers = _get_headers(workspace)
    stack = carray(cast_address(get_address(workspace, Region.THRIFT_STACK.value)), STACK_SHAPE, np.int64)
    header_count, body = read_records(address, end, np.int64(0), _HEADER_PATHS, stack, headers)  # type: ignore[arg-type]
    header = headers[0]
    if header_count == 1 and header[_TYPE] in (_DATA_PAGE, _DICTIONARY_PAGE, _DATA_PAGE_V2):
        index = _COUNTS + 2 * max(header[_TYPE] - 1, 0)
        count, workspace[State.ENCODING.value] = header[index], header[index + 1]
        has_valid_sizes = 0 <= header[_STORED_SIZE] <= _MAX_PAGE_BYTES and 0 <= header[_SIZE] <= _MAX_PAGE_BYTES
        if has_valid_sizes and 0 <= count < _MAX_PAGE_ENTRY_COUNT:
            return header[_TYPE] == _DICTIONARY_PAGE, count, body, body + header[_STORED_SIZE]
    return False, 0, end, end + (end - address) + 1


@compile_kernel()
def open_page(job: np.ndarray, workspace: np.ndarray, body: int) -> bool:
    """Verify and decompress the page whose header was read last, and start reading its levels.

    It sets `State.VALUE_START` and `State.VALUE_END`.
    """
    header, page = _get_headers(workspace)[0], get_address(workspace, Region.PAGE.value)
    size, stored_size, is_v2 = header[_SIZE], header[_STORED_SIZE], header[_TYPE] == _DATA_PAGE_V2
    if header[_CRC] != ABSENT and compute_crc32(body, stored_size, page) != header[_CRC] & 0xFFFFFFFF:
        return False
    level_bytes, codec = 0, job[Job.CODEC.value]
    if is_v2:  # Its levels are not compressed.
        if not (0 <= header[_REPETITION_BYTES] <= size and 0 <= header[_DEFINITION_BYTES] <= size):
            return False
        level_bytes = header[_REPETITION_BYTES] + header[_DEFINITION_BYTES]
        if level_bytes > min(size, stored_size):
            return False
        copy_bytes(page, body, level_bytes)
        if header[_IS_COMPRESSED] == 0 or level_bytes == stored_size:
            codec = Codec.UNCOMPRESSED.value
    if not _decompress(workspace, codec, body + level_bytes, body + stored_size, page + level_bytes, page + size):
        return False
    address, end = page, page + size
    for index in range(0 if header[_TYPE] == _DICTIONARY_PAGE else 2):  # The repetition levels come first.
        max_level = job[Job.MAX_REPETITION_LEVEL.value - index]
        byte_count = header[_REPETITION_BYTES - index] if is_v2 else 0
        if max_level and not is_v2:
            if header[_REPETITION_ENCODING - index] != PageEncoding.RLE.value:
                return False
            byte_count, address = load_value(address, np.int64) & 0xFFFFFFFF, address + 4
        if byte_count > end - address or max_level > _MAX_LEVEL:
            return False
        reader = get_address(workspace, Region.DEFINITION_READER.value if index else Region.REPETITION_READER.value)
        start_runs(reader, address, address + byte_count, _count_bits(max_level), np.int64(1))  # type: ignore[arg-type]
        address += byte_count
    workspace[State.VALUE_START.value], workspace[State.VALUE_END.value] = address, end
    return True


@compile_kernel()
def _decompress(workspace: np.ndarray, codec: int, source: int, source_end: int, target: int, target_end: int) -> bool:
    byte_count = target_end - target
    if codec == Codec.SNAPPY.value:
        return decompress_snappy(source, source_end, target, byte_count)
    if codec == Codec.ZSTANDARD.value:
        function, context = workspace[State.ZSTANDARD_FUNCTION.value], workspace[State.ZSTANDARD_CONTEXT.value]
        if not context:
            return False
        return bool(
            decompress_zstandard(function, context, target, byte_count, source, source_end - source) == byte_count
        )
    if byte_count != source_end - source:
        return False
    copy_bytes(target, source, byte_count)
    return True


@compile_kernel()
def _count_bits(value: int) -> int:
    bit_count = 0
    while value >> bit_count:
        bit_count += 1
    return bit_count


@compile_kernel()
def read_levels(reader: int, target: int, count: int, max_level: int) -> int:
    """Write the next `count` levels to `target` as bytes. Return how many equal `max_level`, or `REFUSED`.

    `count` is at most `BATCH_SIZE`. A column whose `max_level` is 0 stores no levels, and nothing is written.
    """
    if not max_level:
        return count
    if not read_runs(reader, target, count):
        return REFUSED
    levels, expected = carray(cast_address(target), count, np.uint8), np.uint8(max_level)
    total, highest = np.uint16(0), np.uint8(0)  # Narrow accumulators give the loop more lanes.
    for i in range(count):
        total = np.uint16(total + np.uint16(levels[i] == expected))
        highest = max(highest, levels[i])
    return np.int64(total) if highest <= expected else REFUSED  # type: ignore[return-value]


@compile_kernel()
def is_plain_page(workspace: np.ndarray, is_dictionary: bool) -> bool:
    encoding = workspace[State.ENCODING.value]
    return bool(
        encoding == PageEncoding.PLAIN.value or (is_dictionary and encoding == PageEncoding.PLAIN_DICTIONARY.value)
    )


@compile_kernel()
def start_codes(workspace: np.ndarray, min_item_size: int) -> bool:
    """Start `Region.CODE_READER` on the open data page. Return False unless that has dictionary codes."""
    address, end = workspace[State.VALUE_START.value], workspace[State.VALUE_END.value]
    bit_width = load_byte(address) if address < end else 0  # A page of nulls may omit it.
    reader, item_size = get_address(workspace, Region.CODE_READER.value), 4 if bit_width > 8 else min_item_size
    start_runs(reader, address + 1, end, bit_width, item_size)
    encoding = workspace[State.ENCODING.value]
    return bit_width <= 32 and encoding in (PageEncoding.PLAIN_DICTIONARY.value, PageEncoding.RLE_DICTIONARY.value)


@compile_kernel()
def start_values(job: np.ndarray, workspace: np.ndarray, is_dictionary: bool) -> bool:
    """Prepare `read_values` for the open page of a numeric or boolean column. Return whether it is supported."""
    address, end = workspace[State.VALUE_START.value], workspace[State.VALUE_END.value]
    workspace[State.VALUE_COUNT.value] = 0
    physical_type, is_plain = job[Job.PHYSICAL_TYPE.value], is_plain_page(workspace, is_dictionary)
    if physical_type == PhysicalType.BOOLEAN.value:
        reader, byte_count = get_address(workspace, Region.CODE_READER.value), load_value(address, np.int32)
        if is_plain:
            start_bits(reader, address, end)
        elif workspace[State.ENCODING.value] == PageEncoding.RLE.value and 0 <= byte_count <= end - address - 4:
            start_runs(reader, address + 4, address + 4 + byte_count, np.int64(1), np.int64(1))  # type: ignore[arg-type]
        else:
            return False
        return not is_dictionary
    if not _get_plain_size(physical_type):
        return False
    if is_plain:
        workspace[State.ENCODING.value] = PageEncoding.PLAIN.value
        return True
    return not is_dictionary and workspace[State.DICTIONARY_SIZE.value] >= 0 and start_codes(workspace, np.int64(1))  # type: ignore[arg-type]


@compile_kernel()
def _get_plain_size(physical_type: int) -> int:
    """Return the bytes of a plain number, or 0 for another type."""
    if physical_type in (PhysicalType.INT32.value, PhysicalType.FLOAT.value):
        return 4
    return 8 if physical_type in (PhysicalType.INT64.value, PhysicalType.DOUBLE.value) else 0


@compile_kernel()
def get_dictionary_target(workspace: np.ndarray, index: int, count: int, value_type: int) -> int:
    """Return the address of a dictionary's entry `index`, or 0 unless the `count` entries from there on fit."""
    offset = index * get_value_size(value_type)
    return (
        get_address(workspace, Region.DICTIONARY.value) + offset if offset + 8 * count <= _MAX_DICTIONARY_BYTES else 0
    )


@compile_kernel()
def read_values(
    job: np.ndarray, workspace: np.ndarray, count: int, target: int, value_type: int, may_widen: bool
) -> int:
    """Write the open page's next `count` values to `target`, or skip them if that is 0.

    Return the narrowest type from `value_type` on that holds them, or `REFUSED`. If it is wider than `value_type`, the
    values are written in that type if `may_widen` is set, and otherwise are lost. `count` is at most `BATCH_SIZE`.
    """
    physical_type, first_index = job[Job.PHYSICAL_TYPE.value], workspace[State.VALUE_COUNT.value]
    workspace[State.VALUE_COUNT.value] += count
    is_boolean = physical_type == PhysicalType.BOOLEAN.value
    if is_boolean or workspace[State.ENCODING.value] != PageEncoding.PLAIN.value:
        return value_type if _read_codes(workspace, is_boolean, count, target, value_type) else REFUSED
    plain_size = _get_plain_size(physical_type)
    source = workspace[State.VALUE_START.value] + first_index * plain_size
    if source + count * plain_size > workspace[State.VALUE_END.value]:
        return REFUSED
    if not target:
        return value_type
    float_type, required_type = REFUSED, value_type
    if physical_type in (PhysicalType.FLOAT.value, PhysicalType.DOUBLE.value):
        float_type = ValueType.FLOAT32.value if plain_size == 4 else ValueType.FLOAT64.value
        if _get_headers(workspace)[0, _TYPE] != _DICTIONARY_PAGE:  # The store kernel examines such values anyway.
            required_type = max(value_type, float_type)
    if required_type == float_type:
        if may_widen or required_type == value_type:
            copy_bytes(target, source, count * plain_size)
        return required_type
    doubles = carray(cast_address(get_address(workspace, Region.DOUBLES.value)), count, np.float64)
    if not widen_values(job, source, doubles):
        return REFUSED
    if value_type != ValueType.FLOAT64.value:
        required_type = max(value_type, find_narrowest_type(doubles))
    if may_widen or required_type == value_type:
        narrow_values(doubles, required_type, target)
    return required_type


@compile_kernel()
def _read_codes(workspace: np.ndarray, is_boolean: bool, count: int, target: int, value_type: int) -> bool:
    reader, codes = get_address(workspace, Region.CODE_READER.value), get_address(workspace, Region.CODES.value)
    if not read_runs(reader, codes, count):
        return False
    if not target:  # Skipped codes are checked too, because an invalid one shows that the page is corrupt.
        target = get_address(workspace, Region.DOUBLES.value)
    dictionary, entry_count = get_address(workspace, Region.DICTIONARY.value), workspace[State.DICTIONARY_SIZE.value]
    value_size = get_value_size(value_type)
    if is_boolean:
        entry_count = 2
        for index in range(entry_count):
            store_number(dictionary + index * value_size, value_type, np.float64(index))
    if get_item_size(reader) == 1:
        return look_up_codes(carray(cast_address(codes), count, np.uint8), dictionary, entry_count, value_size, target)
    return look_up_codes(carray(cast_address(codes), count, np.uint32), dictionary, entry_count, value_size, target)


@compile_kernel()
def finish_values(job: np.ndarray, workspace: np.ndarray) -> bool:
    """Return False if a plain page has more values than were read, which reveals a wrong count in its header."""
    bit_count = workspace[State.VALUE_COUNT.value] * max(8 * _get_plain_size(job[Job.PHYSICAL_TYPE.value]), 1)
    is_complete = workspace[State.VALUE_START.value] + (bit_count + 7) // 8 == workspace[State.VALUE_END.value]
    return bool(is_complete or workspace[State.ENCODING.value] != PageEncoding.PLAIN.value)
