"""Arrow columns as `IdCells`, which refer to Arrow's own buffers."""

from dataclasses import replace
from functools import partial

import numpy as np
import pyarrow as pa

from detnewton.errors import CellError
from detnewton.model.arrow_arrays import NUMBER_DTYPES, convert_to_numpy, factorize_column, read_validity, take_rows
from detnewton.model.id_types import IdType
from detnewton.model.ids.cells import (
    UNTYPED_UUID_CAUSE,
    IdCells,
    PackedTexts,
    convert_cells,
    convert_lists,
    convert_numbers,
)
from detnewton.model.ids.identities import IDENTITY_RULES, TEXT_OR_UUID_RULE, UUID_BYTE_COUNT

_OFFSET_TYPES = {
    data_type.id: np.dtype(code)
    for data_type, code in ((pa.string(), "i"), (pa.binary(), "i"), (pa.large_string(), "l"), (pa.large_binary(), "l"))
}
_BINARY_TYPE_IDS = {pa.string_view().id, pa.binary_view().id, pa.binary(1).id}
_UUID_STORAGE_TYPE = pa.binary(UUID_BYTE_COUNT)
_LIST_TYPES = pa.ListType, pa.LargeListType, pa.FixedSizeListType, pa.ListViewType, pa.LargeListViewType


def _get_cell_type(data_type: pa.DataType) -> pa.DataType:
    for container_types in _LIST_TYPES, pa.DictionaryType:
        data_type = data_type.value_type if isinstance(data_type, container_types) else data_type
    return data_type


def is_id_type(data_type: pa.DataType) -> bool:
    data_type = _get_cell_type(data_type)
    is_stored = data_type.id in {*NUMBER_DTYPES, *_OFFSET_TYPES, *_BINARY_TYPE_IDS} or data_type == pa.uuid()
    return is_stored or _is_formatted(data_type)


def choose_id_type(data_type: pa.DataType) -> IdType:
    """Return the `IdType` that a file's column type declares."""
    data_type = _get_cell_type(data_type)
    if data_type in (pa.uuid(), _UUID_STORAGE_TYPE):
        return IdType.UUID
    if data_type in (pa.binary(), pa.large_binary(), pa.binary_view()) or pa.types.is_fixed_size_binary(data_type):
        return IdType.BINARY
    if pa.types.is_boolean(data_type):
        return IdType.NUMBER
    return IdType.INTEGER if data_type.id in NUMBER_DTYPES or _is_formatted(data_type) else IdType.TEXT


def has_only_integer_ids(data_type: pa.DataType) -> bool:
    """A float id must be an integer. A decimal with a scale may have a fraction."""
    data_type = _get_cell_type(data_type)
    if pa.types.is_decimal(data_type):
        return bool(data_type.scale <= 0)
    return data_type.id in NUMBER_DTYPES or pa.types.is_null(data_type)


def _is_formatted(data_type: pa.DataType) -> bool:
    return bool(pa.types.is_boolean(data_type) or pa.types.is_decimal(data_type) or pa.types.is_null(data_type))


def join_chunks(column: pa.Array | pa.ChunkedArray) -> pa.Array:
    if isinstance(column, pa.Array):
        return column
    if column.num_chunks > 1 and isinstance(column.type, pa.DictionaryType):
        return pa.concat_arrays(list(map(_decode_dictionary, column.chunks)))
    return column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()


def _decode_dictionary(array: pa.DictionaryArray) -> pa.Array:
    return take_rows(array.dictionary, array.indices)


def convert_arrow_cells(id_type: IdType | None, column: pa.Array | pa.ChunkedArray) -> IdCells:
    if not (count := len(column)):
        return IdCells(np.empty(0, np.int64))
    array = join_chunks(column)
    data_type = array.type
    if (offset_type := _OFFSET_TYPES.get(data_type.id)) is not None:
        _, offsets, data = array.buffers()
        bounds = np.frombuffer(offsets, offset_type, count + 1, array.offset * offset_type.itemsize)
        content = memoryview(data or b"")[(start := bounds.item(0)) : bounds.item(count)]
        return IdCells(PackedTexts(content, count, bounds - start if start else bounds), read_validity(array))
    if (dtype := NUMBER_DTYPES.get(data_type.id)) is not None:
        values = np.frombuffer(array.buffers()[1], dtype, count, array.offset * dtype.itemsize)
        return convert_numbers(values, read_validity(array))
    if not is_id_type(data_type):
        raise TypeError(f"got type {data_type}")
    if data_type == pa.uuid():
        if id_type is None:
            raise CellError(0, UNTYPED_UUID_CAUSE)
        cells = convert_arrow_cells(id_type, array.storage)
        return replace(cells, rule=IDENTITY_RULES[id_type if id_type is IdType.BINARY else IdType.UUID])
    if isinstance(data_type, _LIST_TYPES):
        return convert_lists(partial(convert_arrow_cells, id_type), array.flatten(), find_list_offsets(array))
    if isinstance(data_type, pa.DictionaryType):
        if data_type.value_type.id not in _OFFSET_TYPES or len(array.dictionary) > count:
            return convert_arrow_cells(id_type, _decode_dictionary(array))
        cells, indices = convert_arrow_cells(id_type, array.dictionary), array.indices
        indices = indices if indices.type == pa.int32() else indices.cast(pa.int32())
        cells.indices = convert_to_numpy(indices, np.dtype(np.int32), -1)
        return cells
    if pa.types.is_decimal(data_type) and data_type.scale:  # Arrow would write 0E-18.
        distinct, indices = factorize_column(array)
        return replace(convert_cells(list(distinct), id_type), indices=indices)
    cells = convert_arrow_cells(
        id_type, array.cast(pa.large_string() if _is_formatted(data_type) else pa.large_binary())
    )
    cells.has_numbers = pa.types.is_decimal(data_type) and array.null_count < count
    if id_type is IdType.TEXT and data_type == _UUID_STORAGE_TYPE:
        cells.rule = TEXT_OR_UUID_RULE
    return cells


def find_list_offsets(lists: pa.Array) -> np.ndarray:
    """Return the bounds of the rows in `lists.flatten()`."""
    lengths = convert_to_numpy(lists.value_lengths().cast(pa.int64()), np.dtype(np.int64), 0)
    return np.concatenate([np.zeros(1, np.int64), lengths.cumsum()])
