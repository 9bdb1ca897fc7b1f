"""Decodes a leaf column of lists: the indices of Spark's sparse vectors, or the values of vectors.

The values are transposed to a matrix with a row for each element. A block holds one cache line of each row of that
matrix, so the scattered writes stay in the L1 cache, and only whole lines are written to memory.
"""

import numpy as np
from numba import carray

from detnewton.numerics.jit.intrinsics import cast_address, fence_stores
from detnewton.numerics.jit.kernels import compile_kernel
from detnewton.numerics.jit.memory_access import load_byte, load_item, load_value, store_value
from detnewton.numerics.layout import CACHE_LINE_BYTES, ValueType
from detnewton.readers.parquet.kernels.fields import BATCH_SIZE, REFUSED, Job, ListCursor, Region, State
from detnewton.readers.parquet.kernels.intrinsics import copy_line_uncached
from detnewton.readers.parquet.kernels.pages import (
    finish_values,
    get_address,
    get_dictionary_target,
    open_page,
    read_levels,
    read_page_header,
    read_values,
    start_values,
)
from detnewton.readers.parquet.kernels.values import get_value_size, insert_nulls, store_number

_NULL_ROW = -1
_ONES = 0x0101010101010101


@compile_kernel()
def decode_list_pages(
    job: np.ndarray,
    cursor: np.ndarray,
    content: np.ndarray,
    workspace: np.ndarray,
    counts: np.ndarray,
    index_offsets: np.ndarray,
    indices: np.ndarray,
    block: np.ndarray,
    matrix: np.ndarray,
) -> None:
    """Decode the complete pages at the start of `content`, which continues the chunk `job`. See `ListCursor`.

    `counts` receives the number of elements in each output row's list, or -1 for a null row.
    `indices[index_offsets[i] : index_offsets[i + 1]]` are those of output row `i`, which has none if it is dense. The
    leaf of the indices writes both arrays. The leaf of the values reads them, and writes `matrix`, with NaN for a null.
    `block` starts as zeros. It and `matrix` are bytes with a row for each element, aligned to cache lines.
    """
    start = address = np.int64(content.ctypes.data)
    end, outputs = start + len(content), (counts, index_offsets, indices, block, matrix)
    cursor[ListCursor.CONSUMED_BYTES.value], cursor[ListCursor.REQUIRED_BYTES.value] = REFUSED, 0
    while address < end:
        is_dictionary, count, body, page_end = read_page_header(workspace, address, end)  # type: ignore[arg-type]
        if page_end > end:
            cursor[ListCursor.REQUIRED_BYTES.value] = page_end - address
            break
        if is_dictionary and (cursor[ListCursor.ENTRY_COUNT.value] or workspace[State.DICTIONARY_SIZE.value] >= 0):
            return
        is_needed = cursor[ListCursor.ROW_COUNT.value] <= job[Job.STOP_ROW.value]
        if is_needed and not _decode_page(job, cursor, workspace, is_dictionary, count, body, outputs):
            return
        cursor[ListCursor.ENTRY_COUNT.value] += 0 if is_dictionary else count
        address = page_end  # type: ignore[assignment]
    row_count = min(cursor[ListCursor.ROW_COUNT.value], job[Job.STOP_ROW.value]) - job[Job.START_ROW.value]
    if row_count > 0 and cursor[ListCursor.VALUE_TYPE.value] != ValueType.INT16.value:
        last_row = cursor[ListCursor.FIRST_OUTPUT_ROW.value] + row_count - 1
        _write_block(block, matrix, last_row * get_value_size(cursor[ListCursor.VALUE_TYPE.value]))
    fence_stores()
    cursor[ListCursor.CONSUMED_BYTES.value] = address - start


@compile_kernel()
def _decode_page(
    job: np.ndarray,
    cursor: np.ndarray,
    workspace: np.ndarray,
    is_dictionary: bool,
    count: int,
    body: int,
    outputs: tuple[np.ndarray, ...],
) -> bool:
    if not (open_page(job, workspace, body) and start_values(job, workspace, is_dictionary)):
        return False
    value_type, max_level = cursor[ListCursor.VALUE_TYPE.value], job[Job.MAX_DEFINITION_LEVEL.value]
    repetitions = get_address(workspace, Region.REPETITION_LEVELS.value)
    definitions = get_address(workspace, Region.DEFINITION_LEVELS.value)
    for index in range(0, count, BATCH_SIZE):
        value_count = batch_size = min(count - index, BATCH_SIZE)
        if is_dictionary:
            values = get_dictionary_target(workspace, index, batch_size, value_type)
        else:
            values = get_address(workspace, Region.DEFINED_VALUES.value)
            reader = get_address(workspace, Region.REPETITION_READER.value)
            if read_levels(reader, repetitions, batch_size, job[Job.MAX_REPETITION_LEVEL.value]) == REFUSED:
                return False
            reader = get_address(workspace, Region.DEFINITION_READER.value)
            value_count = read_levels(reader, definitions, batch_size, max_level)
        if value_count == REFUSED or not values:
            return False
        if read_values(job, workspace, value_count, values, value_type, np.bool_(False)) != value_type:  # type: ignore[arg-type]
            return False
        if value_count < batch_size:
            if _continues_empty_list(repetitions, definitions, batch_size, cursor[ListCursor.ELEMENT_LEVEL.value]):
                return False
            fill, entries = (
                get_address(workspace, Region.FILL_VALUE.value),
                get_address(workspace, Region.LIST_VALUES.value),
            )
            store_number(fill, value_type, -1.0 if value_type == ValueType.INT16.value else np.nan)
            insert_nulls(values, definitions, max_level, batch_size, fill, get_value_size(value_type), entries)
            values = entries
        if not (is_dictionary or _add_entries(job, cursor, repetitions, definitions, values, batch_size, outputs)):
            return False
    if is_dictionary:
        workspace[State.DICTIONARY_SIZE.value] = count
    return finish_values(job, workspace)


@compile_kernel()
def _continues_empty_list(repetitions: int, definitions: int, count: int, element_level: int) -> bool:
    """Return whether an entry stands for a null or empty list although it does not start a row."""
    is_invalid = False
    for i in range(count):
        is_invalid |= (load_item(repetitions, i, np.uint8) != 0) & (load_item(definitions, i, np.uint8) < element_level)
    return is_invalid


@compile_kernel()
def _add_entries(
    job: np.ndarray,
    cursor: np.ndarray,
    repetitions: int,
    definitions: int,
    values: int,
    count: int,
    outputs: tuple[np.ndarray, ...],
) -> bool:
    """Append a batch of entries, each with a value, to their rows. A repetition level of 0 starts a row."""
    counts, index_offsets, indices, block, matrix = outputs
    value_type, length = cursor[ListCursor.VALUE_TYPE.value], cursor[ListCursor.LENGTH.value]
    value_size, has_indices = get_value_size(value_type), value_type == ValueType.INT16.value
    stop = 0
    while stop < count:
        start, stop = stop, _find_row_start(repetitions, stop + 1, count)
        is_new_row = load_byte(repetitions + start) == 0
        cursor[ListCursor.ROW_COUNT.value] += is_new_row
        row = cursor[ListCursor.ROW_COUNT.value] - 1
        if row < 0:
            return False
        if not job[Job.START_ROW.value] <= row < job[Job.STOP_ROW.value]:
            continue
        row += cursor[ListCursor.FIRST_OUTPUT_ROW.value] - job[Job.START_ROW.value]
        lane = np.int64(block.ctypes.data) + row * value_size % CACHE_LINE_BYTES
        if is_new_row:
            counts[row] = 0
            if has_indices:
                index_offsets[row + 1] = index_offsets[row]
            elif row and lane == block.ctypes.data:
                _write_block(block, matrix, (row - 1) * value_size)
                for offset in range(0, block.size, 8):
                    store_value(lane + offset, 0)
        elif counts[row] <= 0:
            return False
        level = load_byte(definitions + start)
        if level < cursor[ListCursor.ELEMENT_LEVEL.value]:
            if stop - start > 1:
                return False
            if level < cursor[ListCursor.LIST_LEVEL.value]:
                counts[row] = _NULL_ROW
                for element in range(0 if has_indices else length):
                    store_number(lane + element * CACHE_LINE_BYTES, value_type, np.nan)
            continue
        source, first, last = values + start * value_size, counts[row], counts[row] + stop - start
        counts[row], row_indices = last, indices[index_offsets[row] :]
        if has_indices:
            index_offsets[row + 1] = index_offsets[row] + last
            if last > len(row_indices) or not _append_indices(source, first, last, length, row_indices):
                return False
            continue
        index_count = index_offsets[row + 1] - index_offsets[row]
        if last > (index_count if index_count else length):
            return False
        if value_size == 4:
            _scatter_values(
                carray(cast_address(source), last - first, np.uint32), first, row_indices[:index_count], lane
            )
        else:
            _scatter_values(
                carray(cast_address(source), last - first, np.uint64), first, row_indices[:index_count], lane
            )
    return True


@compile_kernel()
def _find_row_start(repetitions: int, index: int, count: int) -> int:
    """Return the first index from `index` on whose repetition level is 0, or `count`. All levels are 0 or 1."""
    while index + 8 <= count and load_value(repetitions + index, np.int64) == _ONES:
        index += 8
    while index < count and load_byte(repetitions + index):
        index += 1
    return index


@compile_kernel()
def _append_indices(source: int, first: int, last: int, length: int, row_indices: np.ndarray) -> bool:
    """Copy to `row_indices[first:last]`. Return whether they increase strictly and are in `range(length)`."""
    count, targets = last - first, row_indices[first:last]
    is_valid = load_value(source, np.int16) > (row_indices[first - 1] if first else -1)
    for i in range(count - 1):
        is_valid &= load_item(source, i, np.int16) < load_item(source, i + 1, np.int16)
    for i in range(count):
        targets[i] = load_item(source, i, np.int16)
    return bool(is_valid and targets[count - 1] < length)


@compile_kernel()
def _scatter_values(values: np.ndarray, first: int, row_indices: np.ndarray, lane: int) -> None:
    """Write the values from position `first` on of one row's list to its `lane` of the block."""
    if len(row_indices):
        elements = row_indices[first:]
        for i in range(len(values)):
            store_value(lane + elements[i] * CACHE_LINE_BYTES, values[i])
    else:
        for i in range(len(values)):
            store_value(lane + (first + i) * CACHE_LINE_BYTES, values[i])


@compile_kernel()
def _write_block(block: np.ndarray, matrix: np.ndarray, offset: int) -> None:
    """Copy each line of `block` to the line that has the byte `offset` of the same row of `matrix`."""
    source = np.int64(block.ctypes.data)
    target = np.int64(matrix.ctypes.data) + offset - offset % CACHE_LINE_BYTES
    for element in range(len(block)):
        copy_line_uncached(source + element * CACHE_LINE_BYTES, target + element * matrix.shape[1])
