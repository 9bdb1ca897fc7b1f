"""Chooses the held-out rows of a table by their values, which a compaction keeps, unlike their files and indexes."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from detnewton.datasets.partitions import is_partition_field
from detnewton.model.arrow_arrays import convert_to_numpy
from detnewton.model.ids.cells import compute_item_keys, convert_cells
from detnewton.numerics.sampling import combine_keys
from detnewton.readers.file_context import TEXT_TYPES
from detnewton.readers.table_file import RowSpan, TableFile

_COLUMN_COUNT = 4
"""Of each kind: floats, integers or times, and texts."""
_PROBE_ROW_COUNT = 4096
_MIN_DISTINCT_SHARE = 0.9


def select_key_columns(table: TableFile) -> tuple[str, ...]:
    """Return the columns that identify a row, or none if the file's first rows repeat them.

    Rows with equal keys are held out together, so with few distinct keys the held-out rows would be no sample.
    """
    fields = [field for field in table.schema if not is_partition_field(field)]
    types = {
        field.name: field.type.value_type if pa.types.is_dictionary(field.type) else field.type for field in fields
    }
    predicates = pa.types.is_floating, _is_integral, TEXT_TYPES.__contains__
    groups = ([name for name in types if predicate(types[name])] for predicate in predicates)
    names = [name for group in groups for name in group[:_COLUMN_COUNT]]
    assert table.select_rows is not None
    for span in table.select_rows(range(_PROBE_ROW_COUNT)).read_spans(names):
        keys = compute_row_keys(span, names, min(span.row_count, _PROBE_ROW_COUNT))
        return tuple(names) if len(np.unique(keys)) >= _MIN_DISTINCT_SHARE * len(keys) else ()
    return ()


def compute_row_keys(span: RowSpan, names: Sequence[str], row_count: int) -> np.ndarray:
    """Hash the first `row_count` rows. Neither a widened type nor a null in an added column changes a key."""
    keys = np.zeros(row_count, np.uint64)
    for column in span.read_columns(list(names)):
        array = column.slice(0, row_count).combine_chunks()
        bits = _convert_to_bits(array.dictionary_decode() if pa.types.is_dictionary(array.type) else array)
        keys = np.where(bits == 0, keys, combine_keys(keys, bits))
    return keys


def _is_integral(data_type: pa.DataType) -> bool:
    return bool(pa.types.is_integer(data_type) or pa.types.is_timestamp(data_type))


def _convert_to_bits(array: pa.Array) -> np.ndarray:
    """A null is 0."""
    if array.type in TEXT_TYPES:
        return compute_item_keys([convert_cells(array)])[0].view(np.uint64)
    if pa.types.is_floating(array.type):
        return convert_to_numpy(array.cast(pa.float64()), np.dtype(np.float64), 0).view(np.uint64)
    if pa.types.is_timestamp(array.type):  # Writers differ in the unit.
        array = array.cast(pa.timestamp("us", array.type.tz), safe=False)
    return convert_to_numpy(array.cast(pa.int64(), safe=False), np.dtype(np.int64), 0).view(np.uint64)
