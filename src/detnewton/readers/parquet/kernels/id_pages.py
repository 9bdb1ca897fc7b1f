"""Decodes flat Parquet column chunks of texts or signed integers into keys, and hashes a dictionary's values once.

As in `readers/parquet/kernels/pages.py`, every length and index in the input is checked, and Arrow reads what is
refused.
"""

import numpy as np
from numba import carray

from detnewton.numerics.ids.hash_kernels import hash_integer, hash_text
from detnewton.numerics.jit.intrinsics import cast_address
from detnewton.numerics.jit.kernels import compile_kernel
from detnewton.numerics.jit.memory_access import copy_bytes, load_item, load_value
from detnewton.readers.parquet.kernels.fields import BATCH_SIZE, REFUSED, Job, PhysicalType, Region, State
from detnewton.readers.parquet.kernels.pages import (
    get_address,
    is_plain_page,
    open_page,
    read_levels,
    read_page_header,
    start_codes,
)
from detnewton.readers.parquet.kernels.runs import read_runs
from detnewton.readers.parquet.kernels.values import look_up_codes


@compile_kernel()
def decode_id_chunks(
    jobs: np.ndarray,
    workspace: np.ndarray,
    scratch: np.ndarray,
    keys: np.ndarray,
    indices: np.ndarray,
    count: np.ndarray,
) -> None:
    """Decode the consecutive rows of `jobs`, so that row `i` has `keys[indices[i]]`. Only `keys[0]` is `NULL_KEY`.

    `count` receives the number of keys, at most `2 * len(indices) + 1`, or 0 if a chunk is refused.
    `scratch` has 4 rows, whose length limits the values of a page.
    """
    key_count, row, keys[0] = np.int64(1), 0, 0
    for k in range(len(jobs)):
        if key_count:
            key_count = _decode_chunk(jobs[k], workspace, scratch, keys, key_count, indices[row:])  # type: ignore[arg-type, assignment]
        row += jobs[k, Job.STOP_ROW.value] - jobs[k, Job.START_ROW.value]
    count[0] = key_count


@compile_kernel()
def _decode_chunk(
    job: np.ndarray, workspace: np.ndarray, scratch: np.ndarray, keys: np.ndarray, key_count: int, indices: np.ndarray
) -> int:
    words = carray(cast_address(np.int64(scratch[2].ctypes.data)), (4, scratch.shape[1]), np.uint32)
    sequence, dictionary_indices, levels, codes = words[0], words[1], words[2], words[3]
    address = job[Job.SOURCE_ADDRESS.value]
    end, row, dictionary_count = address + job[Job.BYTE_COUNT.value], 0, 0
    selected_count, is_lazy = job[Job.STOP_ROW.value] - job[Job.START_ROW.value], True
    while row < job[Job.ENTRY_COUNT.value]:
        is_dictionary, count, body, address = read_page_header(workspace, address, end)
        if address > end or not 0 <= count <= scratch.shape[1] or (is_dictionary and (row > 0 or dictionary_count > 0)):
            return 0
        start, stop = max(job[Job.START_ROW.value] - row, 0), min(job[Job.STOP_ROW.value] - row, count)
        target, row = row + start - job[Job.START_ROW.value], row + (0 if is_dictionary else count)
        if start >= stop and not is_dictionary:
            continue
        max_level = 0 if is_dictionary else job[Job.MAX_DEFINITION_LEVEL.value]
        if not (open_page(job, workspace, body) and _decode_levels(workspace, max_level, levels[:count])):
            return 0
        values, page_end = workspace[State.VALUE_START.value], workspace[State.VALUE_END.value]
        value_count, is_plain = _count_values(levels, count), is_plain_page(workspace, is_dictionary)
        if is_dictionary:
            if not (is_plain and _hash_values(job[Job.PHYSICAL_TYPE.value], values, page_end, scratch[0][:count])):
                return 0
            # A slice of the rows uses few entries, so each is appended at its first use.
            dictionary_count, is_lazy = count, not count <= job[Job.ENTRY_COUNT.value] == selected_count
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
        elif start_codes(workspace, np.int64(4)):  # type: ignore[arg-type]
            entries = (sequence if is_lazy else dictionary_indices)[:dictionary_count]
            if not _decode_codes(workspace, entries, codes[:value_count]):
                return 0
            if is_lazy:
                key_count = _append_used_keys(scratch[0], dictionary_indices, codes[first:last], keys, key_count)
        else:
            return 0
        if value_count == count:
            copy_bytes(indices[target:].ctypes.data, codes[first:].ctypes.data, 4 * (stop - start))
        else:
            _insert_nulls(codes[first:], levels[start:stop], indices[target:])
    return key_count if address == end and row == job[Job.ENTRY_COUNT.value] else 0


@compile_kernel()
def _decode_levels(workspace: np.ndarray, max_level: int, is_defined: np.ndarray) -> bool:
    reader = get_address(workspace, Region.DEFINITION_READER.value)
    levels = get_address(workspace, Region.DEFINITION_LEVELS.value)
    for start in range(0, len(is_defined), BATCH_SIZE):
        batch = is_defined[start : start + BATCH_SIZE]
        if read_levels(reader, levels, len(batch), max_level) == REFUSED:
            return False
        for i in range(len(batch)):
            batch[i] = (load_item(levels, i, np.uint8) == max_level) | (max_level == 0)
    return True


@compile_kernel()
def _decode_codes(workspace: np.ndarray, entries: np.ndarray, values: np.ndarray) -> bool:
    """Write the uint32 `entries` of the open page's codes to `values`."""
    reader, codes = get_address(workspace, Region.CODE_READER.value), get_address(workspace, Region.CODES.value)
    for start in range(0, len(values), BATCH_SIZE):
        batch = carray(cast_address(codes), min(len(values) - start, BATCH_SIZE), np.uint32)
        source, target = np.int64(entries.ctypes.data), np.int64(values.ctypes.data) + 4 * start
        if not (read_runs(reader, codes, len(batch)) and look_up_codes(batch, source, len(entries), 4, target)):  # type: ignore[arg-type]
            return False
    return True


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
