"""Decodes and stores many columns in one call. Each is stored while its values are still in the cache."""

import numpy as np
from numba import carray

from detnewton.numerics.jit.intrinsics import cast_address, fence_stores
from detnewton.numerics.jit.kernels import compile_kernel
from detnewton.numerics.jit.memory_access import copy_bytes
from detnewton.numerics.jit.store_kernel import store_column
from detnewton.numerics.layout import ValueType
from detnewton.readers.parquet.kernels.columns import decode_column
from detnewton.readers.parquet.kernels.fields import REFUSED, ColumnSource, ColumnState


@compile_kernel()
def load_columns(
    sources: np.ndarray,
    jobs: np.ndarray,
    fill_values: np.ndarray,
    is_selected: np.ndarray,
    workspace: np.ndarray,
    values: np.ndarray,
    is_missing: np.ndarray,
    builder: np.ndarray,
    states: np.ndarray,
) -> None:
    """Store the features of each row of `sources`, and set their `ColumnState` in `states`.

    `jobs[k]` are the chunks of `sources[k]`, and `fill_values[k]` replaces its nulls and NaNs if it has an indicator.
    Without an indicator, it is 0, and only a row that is not in the mask `is_selected` may be null.
    `values` and `is_missing` are the scratch buffers of `decode_column`. `builder` is `RowBlockBuilder.descriptor`.
    """
    buffer: int = np.int64(values.ctypes.data)  # type: ignore[assignment]
    for k in range(len(sources)):
        column, indicator_column = (
            sources[k, ColumnSource.COLUMN.value],
            sources[k, ColumnSource.INDICATOR_COLUMN.value],
        )
        address, value_type = sources[k, ColumnSource.ADDRESS.value], sources[k, ColumnSource.VALUE_TYPE.value]
        state = ColumnState.STORED.value
        if address:
            for row in range(len(is_missing) if indicator_column >= 0 else 0):
                is_missing[row] = 0
        else:
            address = buffer
            value_type, null_count = decode_column(
                jobs[k], workspace, address, ValueType.UINT8.value, fill_values[k], is_missing
            )
            if value_type == REFUSED:
                continue
            if null_count and indicator_column < 0:
                if _has_selected_row(is_missing, is_selected):
                    continue
                state = ColumnState.STORED_FOR_SELECTION.value
        if indicator_column >= 0 and value_type >= ValueType.FLOAT32.value:
            if not _replace_nans(address, value_type, fill_values[k], buffer, is_missing):
                continue
            address = buffer
        # The loop gives `store_column`, which is large and inlined, a single call site.
        while column >= 0 and store_column(builder, column, value_type, address):
            states[column] = state
            column, indicator_column = indicator_column, -1
            address, value_type = np.int64(is_missing.ctypes.data), ValueType.UINT8.value
    fence_stores()


@compile_kernel()
def _has_selected_row(is_missing: np.ndarray, is_selected: np.ndarray) -> bool:
    has_row = False
    for row in range(len(is_missing)):
        has_row |= (is_missing[row] != 0) & is_selected[row]
    return has_row


@compile_kernel()
def _replace_nans(source: int, value_type: int, fill_value: float, target: int, is_missing: np.ndarray) -> bool:
    """Copy floats to `target` with `fill_value` for each NaN, which is added to `is_missing`.

    Return False if `value_type` cannot hold `fill_value`.
    """
    if value_type == ValueType.FLOAT64.value:
        _copy_replacing_nans(source, fill_value, carray(cast_address(target), len(is_missing), np.float64), is_missing)
        return True
    narrow_value = np.float32(fill_value)
    _copy_replacing_nans(source, narrow_value, carray(cast_address(target), len(is_missing), np.float32), is_missing)  # type: ignore[arg-type]
    return bool(narrow_value == fill_value)


@compile_kernel()
def _copy_replacing_nans(source: int, fill_value: float, values: np.ndarray, is_missing: np.ndarray) -> None:
    if source != values.ctypes.data:
        copy_bytes(values.ctypes.data, source, values.nbytes)
    for row in range(len(values)):
        is_nan = values[row] != values[row]
        is_missing[row] |= is_nan
        values[row] = fill_value if is_nan else values[row]
