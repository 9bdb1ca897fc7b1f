"""Decodes flat numeric column chunks that have no null.

Every length and index in the input is checked. A chunk with anything invalid or unsupported is left undecoded, and
Arrow then reads it or explains its defect.
"""

import numpy as np
from numba import carray

from detnewton.numerics.jit.intrinsics import cast_address
from detnewton.numerics.jit.kernels import compile_kernel
from detnewton.numerics.jit.memory_access import (
    copy_bytes,
    load_byte,
    load_item,
    load_value,
    read_varint,
    store_value,
)
from detnewton.readers.parquet.kernels.checksum import EXTRA_SCRATCH_BYTES, compute_crc32
from detnewton.readers.parquet.kernels.fields import ABSENT, Codec, Job, PageEncoding, PhysicalType, encode_path
from detnewton.readers.parquet.kernels.snappy import decompress_snappy
from detnewton.readers.parquet.kernels.thrift import read_records

_DATA_PAGE, _DICTIONARY_PAGE, _DATA_PAGE_V2 = 0, 2, 3
_HEADER_FIELDS = [
    (1,),
    (2,),
    (3,),
    (4,),
    (5, 3),
    (8, 5),
    (8, 6),
    (8, 7),
    (5, 1),
    (5, 2),
    (7, 1),
    (7, 2),
    (8, 1),
    (8, 4),
]
HEADER_FIELD_COUNT = len(_HEADER_FIELDS)
_HEADER_PATHS = np.array([encode_path(*field_ids) for field_ids in _HEADER_FIELDS])
_TYPE, _SIZE, _STORED_SIZE, _CRC, _LEVEL_ENCODING, _LEVEL_BYTES, _REPETITION_BYTES, _IS_COMPRESSED, _COUNTS = range(9)
"""From `_COUNTS` on, each page type has its value count and its encoding."""
_MAX_EXACT_INTEGER = 2**53
_MAX_PAGE_VALUE_COUNT = 2**31


@compile_kernel()
def decode_chunks(jobs: np.ndarray, scratch: np.ndarray, stack: np.ndarray) -> None:
    """Decode the rows from `START_ROW` to `STOP_ROW` of each job, and set its `IS_DECODED`."""
    page, capacity = np.int64(scratch.ctypes.data), len(scratch) // 2 - EXTRA_SCRATCH_BYTES
    dictionary = page + len(scratch) // 2
    headers = carray(cast_address(dictionary + capacity), (1, HEADER_FIELD_COUNT), np.int64)
    for k in range(len(jobs)):
        jobs[k, Job.IS_DECODED.value] = _decode_chunk(jobs[k], page, dictionary, capacity, headers, stack)  # type: ignore[arg-type]


@compile_kernel()
def _decode_chunk(
    job: np.ndarray, page: int, dictionary: int, capacity: int, headers: np.ndarray, stack: np.ndarray
) -> bool:
    address, header, item_size = job[Job.SOURCE_ADDRESS.value], headers[0], job[Job.ITEM_SIZE.value]
    end, row, dictionary_count = address + job[Job.BYTE_COUNT.value], 0, 0
    start_row, stop_row = job[Job.START_ROW.value], job[Job.STOP_ROW.value]
    max_level = job[Job.MAX_DEFINITION_LEVEL.value]
    # No checksum covers a header, and a wrong count shifts all later rows. Only the counts' total reveals that.
    while row < job[Job.ROW_COUNT.value]:
        is_dictionary, count, encoding, body, address = read_page_header(address, end, capacity, headers, stack)
        if address > end:
            return False
        if is_dictionary:
            is_plain = encoding in (PageEncoding.PLAIN.value, PageEncoding.PLAIN_DICTIONARY.value)
            if row or dictionary_count or not is_plain or not 0 < count <= capacity // item_size:
                return False
            start, stop, target, encoding, dictionary_count = 0, count, dictionary, PageEncoding.PLAIN.value, count
        else:
            if not 0 <= count <= min(job[Job.ROW_COUNT.value] - row, _MAX_PAGE_VALUE_COUNT):
                return False
            start, stop = max(start_row - row, 0), min(stop_row - row, count)
            target, row = job[Job.TARGET_ADDRESS.value] + (row + start - start_row) * item_size, row + count
        if start < stop:
            levels, levels_end, values, page_end = unpack_page(job, header, body, page)
            if values > page_end or (levels and not _are_all_defined(levels, levels_end, count, max_level)):
                return False
            if not _decode_values(
                job, encoding, values, page_end, start, stop, count, target, dictionary, dictionary_count
            ):
                return False
    return bool(address == end)


@compile_kernel()
def read_page_header(
    address: int, end: int, capacity: int, headers: np.ndarray, stack: np.ndarray
) -> tuple[bool, int, int, int, int]:
    """Return whether it is a dictionary, its value count, its encoding, and its body's range, past `end` if invalid."""
    header_count, body = read_records(address, end, np.int64(0), _HEADER_PATHS, stack, headers)  # type: ignore[arg-type]
    header = headers[0]
    is_known = header_count == 1 and header[_TYPE] in (_DATA_PAGE, _DICTIONARY_PAGE, _DATA_PAGE_V2)
    if not (is_known and 0 <= header[_STORED_SIZE] <= min(end - body, capacity) and 0 <= header[_SIZE] <= capacity):
        return False, 0, 0, end, end + 1
    index = _COUNTS + 2 * max(header[_TYPE] - 1, 0)
    return header[_TYPE] == _DICTIONARY_PAGE, header[index], header[index + 1], body, body + header[_STORED_SIZE]


@compile_kernel()
def unpack_page(job: np.ndarray, header: np.ndarray, body: int, page: int) -> tuple[int, int, int, int]:
    """Verify and decompress `body` into `page`. Return the ranges of its definition levels and of its values.

    The values of an invalid page start after their end.
    """
    size, stored_size, is_v2 = header[_SIZE], header[_STORED_SIZE], header[_TYPE] == _DATA_PAGE_V2
    if header[_CRC] != ABSENT and compute_crc32(body, stored_size, page) != header[_CRC] & 0xFFFFFFFF:
        return 0, 0, 1, 0
    levels, level_bytes = body, header[_LEVEL_BYTES] if is_v2 else 0
    if not 0 <= level_bytes <= min(size, stored_size) or (is_v2 and header[_REPETITION_BYTES]):
        return 0, 0, 1, 0
    values, end = page, page + size - level_bytes
    if job[Job.CODEC.value] == Codec.SNAPPY.value and not (is_v2 and header[_IS_COMPRESSED] == 0):
        if not decompress_snappy(body + level_bytes, body + stored_size, page, size - level_bytes):
            return 0, 0, 1, 0
    elif size == stored_size:
        copy_bytes(page, body + level_bytes, size - level_bytes)
    else:
        return 0, 0, 1, 0
    if header[_TYPE] == _DICTIONARY_PAGE or not job[Job.MAX_DEFINITION_LEVEL.value]:
        return 0, 0, values, end
    if not is_v2:
        levels, level_bytes = page + 4, load_value(page, np.int64) & 0xFFFFFFFF
        values = levels + level_bytes if header[_LEVEL_ENCODING] == PageEncoding.RLE.value else end + 1
    return levels, levels + level_bytes, values, end


@compile_kernel()
def _are_all_defined(address: int, end: int, count: int, max_level: int) -> bool:
    """Return whether the first `count` definition levels equal `max_level`, which must be below 256."""
    bit_width, packed_levels = 1, 0
    while max_level >> bit_width:
        bit_width += 1
    for index in range(16 // bit_width + 1):
        packed_levels |= max_level << index * bit_width
    while count > 0:
        is_packed, run_count, run, address = _read_run(address, end, bit_width)
        if address > end:
            return False
        bit_count = min(run_count, count) * bit_width if is_packed else 0
        for k in range((bit_count + 7) // 8):
            if (load_byte(run + k) ^ packed_levels >> 8 * k % bit_width) & (1 << min(bit_count - 8 * k, 8)) - 1:
                return False
        if not is_packed and load_byte(run) != max_level:
            return False
        count -= run_count
    return True


@compile_kernel()
def _read_run(address: int, end: int, bit_width: int) -> tuple[bool, int, int, int]:
    """Return whether the run is bit-packed, its value count, its start, and its end, which is past `end` if invalid."""
    header, run = read_varint(address, end)
    count, is_packed = header >> 1, header & 1 == 1
    if not 0 < count < _MAX_PAGE_VALUE_COUNT // 8:
        return False, 0, run, end + 1
    if is_packed:
        return True, 8 * count, run, run + count * bit_width
    return False, count, run, run + (bit_width + 7) // 8


@compile_kernel()
def _decode_values(
    job: np.ndarray,
    encoding: int,
    address: int,
    end: int,
    start: int,
    stop: int,
    count: int,
    target: int,
    dictionary: int,
    dictionary_count: int,
) -> bool:
    """Write the page's values from index `start` to `stop` to `target`, and check that it has `count`."""
    physical_type, is_plain = job[Job.PHYSICAL_TYPE.value], encoding == PageEncoding.PLAIN.value
    bit_width, is_wide = 1, job[Job.ITEM_SIZE.value] == 8
    if physical_type == PhysicalType.BOOLEAN.value:
        if dictionary_count or not (is_plain or encoding == PageEncoding.RLE.value):
            return False
        if not is_plain:
            if not 0 <= load_value(address, np.int32) <= end - address - 4:
                return False
            address, end = address + 4, address + 4 + load_value(address, np.int32)
        store_value(dictionary, np.float32(0))
        store_value(dictionary + 4, np.float32(0 if is_wide else 1))
        store_value(dictionary + 8, np.float64(1))
        dictionary_count = 2
    elif encoding in (PageEncoding.PLAIN_DICTIONARY.value, PageEncoding.RLE_DICTIONARY.value):
        bit_width, address = load_byte(address), address + 1
    elif is_plain:
        bit_width = 32 if physical_type in (PhysicalType.INT32.value, PhysicalType.FLOAT.value) else 64
    else:
        return False
    if (address + (count * bit_width + 7) // 8 != end) if is_plain else (bit_width > 32 or not dictionary_count):
        return False
    page = physical_type, is_plain, bit_width, address, end, start, count
    if is_wide:
        wide_entries = carray(cast_address(dictionary), dictionary_count, np.float64)
        return fill_values(page, wide_entries, carray(cast_address(target), stop - start, np.float64))
    entries = carray(cast_address(dictionary), dictionary_count, np.float32)
    return fill_values(page, entries, carray(cast_address(target), stop - start, np.float32))


@compile_kernel()
def fill_values(page: tuple[int, bool, int, int, int, int, int], entries: np.ndarray, values: np.ndarray) -> bool:
    physical_type, is_plain, bit_width, address, end, start, count = page
    if is_plain and bit_width > 1:
        return _convert_plain(physical_type, address + start * bit_width // 8, values)
    position = -start
    while position < count - start:
        is_packed, run_count, run = True, count, address
        if not is_plain:
            is_packed, run_count, run, address = _read_run(address, end, bit_width)
        if address > end:
            return False
        first, last = max(position, 0), min(position + run_count, len(values))
        if is_packed:
            bit, mask = (first - position) * bit_width, (1 << bit_width) - 1
            for i in range(first, last):
                index = load_value(run + (bit >> 3), np.int64) >> (bit & 7) & mask
                if index >= len(entries):
                    return False
                values[np.uint64(i)], bit = entries[np.uint64(index)], bit + bit_width
        else:
            index = load_value(run, np.int64) & (1 << 8 * (address - run)) - 1
            if index >= len(entries):
                return False
            value = entries[index]
            for i in range(first, last):
                values[np.uint64(i)] = value
        position += run_count
    return True


@compile_kernel()
def _convert_plain(physical_type: int, address: int, values: np.ndarray) -> bool:
    """Return False if `values` may not hold them exactly. A float32 target takes integers of up to 16 bits."""
    is_exact = values.itemsize == 8 or physical_type in (PhysicalType.INT32.value, PhysicalType.FLOAT.value)
    if physical_type == PhysicalType.INT32.value:
        for i in range(len(values)):
            values[i] = narrow = load_item(address, i, np.int32)
            is_exact &= values.itemsize == 8 or -(2**15) <= narrow < 2**16
    elif physical_type == PhysicalType.INT64.value:
        for i in range(len(values)):
            values[i] = integer = load_item(address, i, np.int64)
            is_exact &= -_MAX_EXACT_INTEGER <= integer <= _MAX_EXACT_INTEGER
    elif physical_type == PhysicalType.FLOAT.value and values.itemsize == 8:
        for i in range(len(values)):
            values[i] = load_item(address, i, np.float32)
    else:
        copy_bytes(values.ctypes.data, address, len(values) * values.itemsize)
    return is_exact
