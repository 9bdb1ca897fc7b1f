"""Decodes flat numeric columns, each from its chunks in consecutive row groups."""

import numpy as np
from numba import carray

from detnewton.numerics.jit.intrinsics import cast_address
from detnewton.numerics.jit.kernels import compile_kernel
from detnewton.readers.parquet.kernels.fields import BATCH_SIZE, REFUSED, Job, Region, State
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
from detnewton.readers.parquet.kernels.values import find_narrowest_type, get_value_size, insert_nulls, store_number


@compile_kernel()
def decode_columns(
    jobs: np.ndarray, workspace: np.ndarray, targets: np.ndarray, value_types: np.ndarray, is_null: np.ndarray
) -> None:
    """Decode the column `jobs[k]` to the address `targets[k]`, with NaN for a null. See `decode_column`.

    `value_types[k]` is the narrowest type to use, and receives the type that was used.
    """
    for k in range(len(jobs)):
        value_types[k], _ = decode_column(jobs[k], workspace, targets[k], value_types[k], np.nan, is_null)


@compile_kernel()
def decode_column(
    jobs: np.ndarray, workspace: np.ndarray, target: int, value_type: int, fill_value: float, is_null: np.ndarray
) -> tuple[int, int]:
    """Decode the rows of `jobs` to `target`, in the narrowest type from `value_type` on that the pages allow.

    Return that type or `REFUSED`, and the null count. A null gets `fill_value`, and 1 in the uint8 array `is_null`,
    which has an item for each row. `target` must hold as many float64 values, and `PADDING_BYTES`.
    """
    row_count = 0
    for k in range(len(jobs)):
        row_count += jobs[k, Job.STOP_ROW.value] - jobs[k, Job.START_ROW.value]
    if row_count != len(is_null):
        return REFUSED, 0
    fill_values = carray(cast_address(get_address(workspace, Region.FILL_VALUE.value)), 1, np.float64)
    fill_values[0] = fill_value
    value_type = max(value_type, find_narrowest_type(fill_values))
    for row in range(len(is_null)):
        is_null[row] = 0
    k = null_count = 0
    first_row: int = np.int64(0)  # type: ignore[assignment]  # A literal would compile `_decode_chunk` twice.
    while k < len(jobs):
        job = jobs[k]
        value_type, chunk_null_count = _decode_chunk(job, workspace, target, first_row, value_type, fill_value, is_null)
        if value_type == REFUSED:
            break
        if chunk_null_count == REFUSED:  # The type has grown, which happens at most three times.
            k = first_row = null_count = 0
        else:
            null_count += chunk_null_count
            first_row += job[Job.STOP_ROW.value] - job[Job.START_ROW.value]
            k += 1
    return value_type, null_count


@compile_kernel()
def _decode_chunk(
    job: np.ndarray,
    workspace: np.ndarray,
    target: int,
    output_row: int,
    value_type: int,
    fill_value: float,
    is_null: np.ndarray,
) -> tuple[int, int]:
    """Decode a chunk to the rows from `output_row` on. Return its value type and its null count.

    The count is `REFUSED` if values have already been written in a narrower type, so that the column must start again.
    """
    address, row, null_count = job[Job.SOURCE_ADDRESS.value], 0, 0
    end, workspace[State.DICTIONARY_SIZE.value] = address + job[Job.BYTE_COUNT.value], -1
    reader = get_address(workspace, Region.DEFINITION_READER.value)
    levels = get_address(workspace, Region.DEFINITION_LEVELS.value)
    defined_values = get_address(workspace, Region.DEFINED_VALUES.value)
    # No checksum covers a header, and a wrong count shifts all later rows. Only the counts' total reveals that.
    while row < job[Job.ENTRY_COUNT.value]:
        is_dictionary, count, body, address = read_page_header(workspace, address, end)
        has_dictionary = workspace[State.DICTIONARY_SIZE.value] >= 0
        if address > end or (is_dictionary and (row > 0 or has_dictionary)):
            return REFUSED, 0
        start, stop, max_level = 0, count, 0
        if not is_dictionary:
            start, stop = max(job[Job.START_ROW.value] - row, 0), min(job[Job.STOP_ROW.value] - row, count)
            max_level = job[Job.MAX_DEFINITION_LEVEL.value]
            row += count
            if start >= stop:
                continue
        if not (open_page(job, workspace, body) and start_values(job, workspace, is_dictionary)):
            return REFUSED, 0
        index = 0
        while index < count:  # Each batch is entirely before `start`, before `stop`, or after it.
            batch_size = min((start if index < start else stop if index < stop else count) - index, BATCH_SIZE)
            value_count = read_levels(reader, levels, batch_size, max_level)
            is_output = start <= index < stop and not is_dictionary
            output = target + output_row * get_value_size(value_type)
            values = (output if value_count == batch_size else defined_values) if is_output else 0
            if is_dictionary:
                values = get_dictionary_target(workspace, index, batch_size, value_type)
            if value_count == REFUSED or (is_dictionary and not values):
                return REFUSED, 0
            may_widen = output_row == 0 and (index == 0 if is_dictionary else not has_dictionary)
            required_type = read_values(job, workspace, value_count, values, value_type, may_widen)
            if required_type == REFUSED or (required_type != value_type and not may_widen):
                return required_type, REFUSED
            value_type = required_type
            if is_output and value_count < batch_size:
                fill = get_address(workspace, Region.FILL_VALUE.value)
                store_number(fill, value_type, fill_value)
                insert_nulls(values, levels, max_level, batch_size, fill, get_value_size(value_type), output)
                _mark_nulls(carray(cast_address(levels), batch_size, np.uint8), max_level, is_null[output_row:])
                null_count += batch_size - value_count
            output_row += batch_size * is_output
            index += batch_size
        if not finish_values(job, workspace):
            return REFUSED, 0
        if is_dictionary:
            workspace[State.DICTIONARY_SIZE.value] = count
    is_complete = address == end and row == job[Job.ENTRY_COUNT.value] >= job[Job.STOP_ROW.value]
    return value_type if is_complete else REFUSED, null_count


@compile_kernel()
def _mark_nulls(levels: np.ndarray, max_level: int, is_null: np.ndarray) -> None:
    for i in range(len(levels)):
        is_null[i] = levels[i] != np.uint8(max_level)
