"""Decodes flat Parquet column chunks of texts or signed integers into keys, and hashes a dictionary's values once.

As in `readers/parquet/kernels/pages.py`, every length and index in the input is checked, and Arrow reads what is
refused.
"""

import numpy as np
from numba import carray

from detnewton.numerics.ids.hash_kernels import hash_integer, hash_text
from detnewton.numerics.jit.intrinsics import cast_address
from detnewton.numerics.jit.kernels import compile_kernel
from detnewton.numerics.jit.memory_access import copy_bytes, load_byte, load_item, load_value
from detnewton.readers.parquet.kernels.checksum import EXTRA_SCRATCH_BYTES
from detnewton.readers.parquet.kernels.fields import STACK_SHAPE, Job, PageEncoding, PhysicalType
from detnewton.readers.parquet.kernels.pages import HEADER_FIELD_COUNT, fill_values, read_page_header, unpack_page

_PARSER_BYTES = 8 * (HEADER_FIELD_COUNT + STACK_SHAPE[0] * STACK_SHAPE[1])


@compile_kernel()
def decode_id_chunks(
    jobs: np.ndarray, page: np.ndarray, scratch: np.ndarray, keys: np.ndarray, indices: np.ndarray, count: np.ndarray
) -> None:
    """Decode the consecutive rows of `jobs`, so that row `i` has `keys[indices[i]]`. Only `keys[0]` is `NULL_KEY`.

    `count` receives the number of keys, at most `2 * len(indices) + 1`, or 0 if a chunk is refused.
    `scratch` has 4 rows, whose length is at least 2 and limits the values of a page.
    """
    key_count, row, keys[0] = np.int64(1), 0, 0
    for k in range(len(jobs)):
        if key_count:
            key_count = _decode_chunk(jobs[k], page, scratch, keys, key_count, indices[row:])  # type: ignore[arg-type, assignment]
        row += jobs[k, Job.STOP_ROW.value] - jobs[k, Job.START_ROW.value]
    count[0] = key_count


@compile_kernel()
def _decode_chunk(
    job: np.ndarray, page_buffer: np.ndarray, scratch: np.ndarray, keys: np.ndarray, key_count: int, indices: np.ndarray
) -> int:
    parser = np.int64(page_buffer.ctypes.data)
    page, capacity = parser + _PARSER_BYTES, len(page_buffer) - _PARSER_BYTES - EXTRA_SCRATCH_BYTES
    headers = carray(cast_address(parser), (1, HEADER_FIELD_COUNT), np.int64)
    stack = carray(cast_address(parser + 8 * HEADER_FIELD_COUNT), STACK_SHAPE, np.int64)
    words = carray(cast_address(np.int64(scratch[2].ctypes.data)), (4, scratch.shape[1]), np.uint32)
    sequence, dictionary_indices, levels, codes = words[0], words[1], words[2], words[3]
    address, sequence[0], sequence[1] = job[Job.SOURCE_ADDRESS.value], 0, 1
    end, row, dictionary_count = address + job[Job.BYTE_COUNT.value], 0, 0
    selected_count, is_lazy = job[Job.STOP_ROW.value] - job[Job.START_ROW.value], True
    while row < job[Job.ROW_COUNT.value]:
        is_dictionary, count, encoding, body, address = read_page_header(address, end, capacity, headers, stack)
        if address > end or not 0 <= count <= scratch.shape[1] or (is_dictionary and (row > 0 or dictionary_count > 0)):
            return 0
        start, stop = max(job[Job.START_ROW.value] - row, 0), min(job[Job.STOP_ROW.value] - row, count)
        target, row = row + start - job[Job.START_ROW.value], row + (0 if is_dictionary else count)
        if start >= stop and not is_dictionary:
            continue
        level_start, level_end, values, page_end = unpack_page(job, headers[0], body, page)  # type: ignore[arg-type]
        if values > page_end or job[Job.MAX_DEFINITION_LEVEL.value] > 1:
            return 0
        levels[:count] = 1
        if level_start and not _decode_runs(level_start, level_end, 1, sequence[:2], levels[:count]):
            return 0
        value_count = _count_values(levels, count)
        is_plain = encoding == PageEncoding.PLAIN.value
        if is_dictionary:
            is_plain |= encoding == PageEncoding.PLAIN_DICTIONARY.value
            if not (is_plain and _hash_values(job[Job.PHYSICAL_TYPE.value], values, page_end, scratch[0][:count])):
                return 0
            # A slice of the rows uses few entries, so each is appended at its first use.
            dictionary_count, is_lazy = count, not count <= job[Job.ROW_COUNT.value] == selected_count
            for index in range(count):
                sequence[index], dictionary_indices[index] = index, 0
            if not is_lazy:
                key_count = _append_keys(scratch[0], dictionary_indices[:count], keys, key_count)
            continue
        first, last = _count_values(levels, start), _count_values(levels, stop)
        if is_plain:
            if not _hash_values(job[Job.PHYSICAL_TYPE.value], values, page_end, scratch[1][:value_count]):
                return 0
            key_count = _append_keys(scratch[1][first:last], codes[first:last], keys, key_count)
        elif encoding in (PageEncoding.PLAIN_DICTIONARY.value, PageEncoding.RLE_DICTIONARY.value):
            entries = (sequence if is_lazy else dictionary_indices)[:dictionary_count]
            if not _decode_runs(values + 1, page_end, load_byte(values), entries, codes[:value_count]):
                return 0
            if is_lazy:
                key_count = _append_used_keys(scratch[0], dictionary_indices, codes[first:last], keys, key_count)
        else:
            return 0
        if value_count == count:
            copy_bytes(indices[target:].ctypes.data, codes[first:].ctypes.data, 4 * (stop - start))
        else:
            _insert_nulls(codes[first:], levels[start:stop], indices[target:])
    return key_count if address == end and row == job[Job.ROW_COUNT.value] else 0


@compile_kernel()
def _decode_runs(address: int, end: int, bit_width: int, entries: np.ndarray, values: np.ndarray) -> bool:
    page = np.int64(0), np.bool_(False), np.int64(bit_width), address, end, np.int64(0), len(values)
    return bit_width <= 32 and fill_values(page, entries, values)  # type: ignore[arg-type]


@compile_kernel()
def _count_values(levels: np.ndarray, row_count: int) -> int:
    count = 0
    for row in range(row_count):
        count += levels[row]
    return count


@compile_kernel()
def _hash_values(physical_type: int, address: int, end: int, keys: np.ndarray) -> bool:
    """Return False unless the range has exactly `len(keys)` plain values, and each text is its own identity."""
    if physical_type == PhysicalType.BYTE_ARRAY.value:
        content, stop = carray(cast_address(address), end - address, np.uint8), 0
        for index in range(len(keys)):
            start, stop = stop + 4, stop + 4 + (load_value(address + stop, np.int64) & 0xFFFFFFFF)
            if stop > len(content):
                return False
            keys[index], is_irregular = hash_text(content, start, stop)
            if is_irregular:
                return False
        return stop == len(content)
    is_wide = physical_type == PhysicalType.INT64.value
    if not (is_wide or physical_type == PhysicalType.INT32.value) or end - address != len(keys) * (8 if is_wide else 4):
        return False
    for index in range(len(keys)):
        value = load_item(address, index, np.int64) if is_wide else np.int64(load_item(address, index, np.int32))
        keys[index] = hash_integer(np.uint64(value), 1)
    return True


@compile_kernel()
def _append_keys(page_keys: np.ndarray, codes: np.ndarray, keys: np.ndarray, key_count: int) -> int:
    """Write the index in `keys` of each of `page_keys` to `codes`, and return the new `key_count`."""
    for index in range(len(codes)):
        keys[np.uint64(key_count)] = key = page_keys[index]
        codes[index] = key_count * (key != 0)
        key_count += key != 0
    return key_count


@compile_kernel()
def _append_used_keys(
    dictionary_keys: np.ndarray, dictionary_indices: np.ndarray, codes: np.ndarray, keys: np.ndarray, key_count: int
) -> int:
    """Replace each of `codes` by the index in `keys` of its entry, which is appended at its first use."""
    for index in range(len(codes)):
        code = codes[index]
        keys[np.uint64(key_count)] = key = dictionary_keys[code]
        is_new = (dictionary_indices[code] == 0) & (key != 0)
        codes[index] = dictionary_indices[code] = dictionary_indices[code] + key_count * is_new
        key_count += is_new
    return key_count


@compile_kernel()
def _insert_nulls(codes: np.ndarray, levels: np.ndarray, indices: np.ndarray) -> None:
    position = np.uint64(0)
    for row in range(len(levels)):
        indices[row] = codes[position] * levels[row]
        position += levels[row]


@compile_kernel()
def expand_slots(
    keys: np.ndarray, slots: np.ndarray, row_factors: np.ndarray, indices: np.ndarray, column_hash: np.ndarray
) -> None:
    """Replace `indices` into `keys` by their `slots`, and write the rows' keys times `row_factors` to `column_hash`."""
    total = np.uint64(0)
    for row in range(len(indices)):
        total += keys[indices[row]] * row_factors[row]
        indices[row] = slots[indices[row]]
    column_hash[0] = total
