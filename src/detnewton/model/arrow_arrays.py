"""Arrow columns as NumPy arrays, and as their distinct values, so that Python interprets each of those once."""

from collections.abc import Iterator
from itertools import chain
from typing import Any

import numpy as np
import pyarrow as pa

_BATCH_VALUE_COUNT = 2**14
_BATCH_BYTES = 4 * 2**20
_VIEW_REPLACEMENTS = {pa.string_view().id: pa.large_string(), pa.binary_view().id: pa.large_binary()}
NUMBER_DTYPES = {pa.from_numpy_dtype(code).id: np.dtype(code) for code in "efdbhiqBHIQ"}
"""By the id of the Arrow type."""


def factorize_column(column: pa.Array | pa.ChunkedArray) -> tuple[Iterator[Any], np.ndarray]:
    """Return Python values, with text as bytes, and each row's index among them. A value may repeat or have no row."""
    if pa.types.is_float16(column.type):
        column = column.cast(pa.float32())
    elif pa.types.is_decimal32(column.type) or pa.types.is_decimal64(column.type):
        column = column.cast(pa.decimal128(column.type.precision, column.type.scale))
    if not pa.types.is_dictionary(column.type):
        column = column.dictionary_encode()
    dictionaries: list[pa.Array] = []
    indices, start, stop = [np.empty(0, np.int64)], 0, 0
    for chunk in filter(len, getattr(column, "chunks", [column])):
        if not dictionaries or not chunk.dictionary.equals(dictionaries[-1]):
            dictionaries.append(chunk.dictionary)
            start, stop = stop, stop + 1 + len(chunk.dictionary)
        indices.append(convert_to_numpy(chunk.indices.cast(pa.int64()), np.dtype(np.int64), -1) + (start + 1))
    return chain.from_iterable(map(_convert_dictionary, dictionaries)), np.concatenate(indices)


def _convert_dictionary(dictionary: pa.Array) -> Iterator[Any]:
    """Yield None, then the values. They are converted in batches, because a column of ids has one for each row."""
    is_text = dictionary.type in (pa.string(), pa.large_string(), pa.string_view())
    dictionary = dictionary.cast(pa.large_binary()) if is_text else dictionary
    yield None
    count = min(_BATCH_BYTES * len(dictionary) // (dictionary.get_total_buffer_size() + 1) + 1, _BATCH_VALUE_COUNT)
    for start in range(0, len(dictionary), count):
        yield from dictionary.slice(start, count).to_pylist()


def convert_to_arrow(values: np.ndarray) -> pa.Array:
    """Wrap contiguous numeric `values` without a copy. `pa.array` is avoided because it imports pandas."""
    return pa.Array.from_buffers(pa.from_numpy_dtype(values.dtype), len(values), [None, pa.py_buffer(values)])


def replace_view_types(data_type: pa.DataType) -> pa.DataType:
    """Return `data_type` with a large string or binary for each view, at any depth of lists, maps and structs."""

    def replace_field(field: pa.Field) -> pa.Field:
        return field.with_type(replace_view_types(field.type))

    match data_type:
        case pa.MapType():
            return pa.map_(
                replace_field(data_type.key_field), replace_field(data_type.item_field), data_type.keys_sorted
            )
        case pa.ListType() | pa.FixedSizeListType():
            return pa.list_(replace_field(data_type.value_field), getattr(data_type, "list_size", -1))
        case pa.LargeListType():
            return pa.large_list(replace_field(data_type.value_field))
        case pa.StructType():
            return pa.struct(map(replace_field, data_type))
    return _VIEW_REPLACEMENTS.get(data_type.id, data_type)


def take_rows(column: pa.Array | pa.ChunkedArray, indices: pa.Array) -> Any:
    """Return `column.take(indices)`, which has no kernel for views, with the type `replace_view_types`."""
    data_type = replace_view_types(column.type)
    return (column if data_type == column.type else column.cast(data_type)).take(indices)


def mask_column(column: pa.ChunkedArray, is_kept: np.ndarray) -> pa.ChunkedArray:
    """Return `column` with a null wherever `is_kept` is False."""
    buffers = np.packbits(is_kept, bitorder="little"), np.arange(len(column))
    return take_rows(column, pa.Array.from_buffers(pa.int64(), len(column), list(map(pa.py_buffer, buffers))))


def convert_to_numpy(chunk: pa.Array, dtype: np.dtype, null_value: float) -> np.ndarray:
    """`Array.to_numpy` and `fill_null` are avoided because they import pandas, which takes 0.3 s."""
    values = np.frombuffer(chunk.buffers()[1], dtype, len(chunk), chunk.offset * dtype.itemsize)
    return values if (is_valid := read_validity(chunk)) is None else np.where(is_valid, values, null_value)


def convert_numeric_columns(columns: dict[int, pa.ChunkedArray]) -> dict[int, np.ndarray]:
    """Return those of `columns` that have a numeric type, with NaN for a null. All have one positive length."""
    indices_by_type: dict[int, list[int]] = {}
    for index, column in columns.items():
        indices_by_type.setdefault(column.type.id, []).append(index)
    converted: dict[int, np.ndarray] = {}
    for type_id, indices in indices_by_type.items():
        if type_id in NUMBER_DTYPES:
            group = map(columns.__getitem__, indices)
            joined = pa.concat_arrays([column.chunk(index) for column in group for index in range(column.num_chunks)])
            values = convert_to_numpy(joined, NUMBER_DTYPES[type_id], np.nan).reshape(len(indices), -1)
            converted.update(zip(indices, values, strict=True))
    return converted


def read_validity(chunk: pa.Array) -> np.ndarray | None:
    """Return False for each null, or None if there is no null."""
    if not chunk.null_count:
        return None
    first_byte, first_bit = divmod(chunk.offset, 8)
    bitmap = np.frombuffer(chunk.buffers()[0], np.uint8, offset=first_byte)
    return np.unpackbits(bitmap, count=first_bit + len(chunk), bitorder="little")[first_bit:].view(bool)
