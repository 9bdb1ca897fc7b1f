"""The Arrow columns, row groups and Parquet writer options of each `FileLayout`.

The options of the typed layouts reproduce Spark's files. See journal/decisions/synthetic-data.md.
"""

import itertools
import threading
from collections.abc import Iterator
from typing import Any

import numpy as np
import pyarrow as pa

from detnewton.datasets.synthetic.features import ColumnKind, build_column_chain
from detnewton.datasets.synthetic.ids import build_id_array
from detnewton.datasets.synthetic.rows import SyntheticRows, generate_blocks
from detnewton.datasets.synthetic.spec import (
    LABEL_COLUMN,
    OFFSET_COLUMN,
    VECTOR_COLUMN,
    WEIGHT_COLUMN,
    FileLayout,
    SyntheticSpec,
)
from detnewton.model.arrow_arrays import convert_to_arrow

_BLOCKS_PER_TYPED_ROW_GROUP = 2
"""With 400 features, a row group of this many blocks has about Spark's 128 MB."""
_SPARK_PAGE_ROW_COUNT = 20_000
_WIDENING_FACTOR = 1 + 1e-8 / 3
"""A product with it uses all digits of a float64, and rounds back to the same float32."""
_VECTOR_FIELDS = [
    pa.field("type", pa.int8(), nullable=False),
    pa.field("size", pa.int32()),
    pa.field("indices", pa.list_(pa.field("element", pa.int32(), nullable=False))),
    pa.field("values", pa.list_(pa.field("element", pa.float64(), nullable=False))),
]
_WRAPPING_LOCK = threading.Lock()
"""Arrow releases the GIL for each column, and threads that compete for it there make small shards 2 to 3x slower."""


def choose_writer_options(spec: SyntheticSpec) -> dict[str, Any]:
    """Return the keyword arguments of `pyarrow.parquet.ParquetWriter`."""
    if spec.file_layout == FileLayout.PLAIN:
        # Dictionaries for continuous columns would make writing over 10 times slower.
        options = {"use_dictionary": spec.get_id_names() or False, "write_statistics": False}
        return options | {"write_batch_size": 65_536, "write_page_checksum": True}
    # Spark abandons a column's dictionary if it does not shrink the first page.
    is_continuous = np.isin(_get_column_kinds(spec), [ColumnKind.NORMAL, ColumnKind.HEAVY_TAILED])
    dictionary_names = [*itertools.compress(spec.get_feature_names(), ~is_continuous), *spec.get_id_names()]
    return {
        "use_dictionary": FileLayout(spec.file_layout).has_vectors or [*dictionary_names, LABEL_COLUMN],
        "compression": "zstd" if spec.file_layout in (FileLayout.ZSTD, FileLayout.ZSTD_NULLS) else "snappy",
        "compression_level": 3 if spec.file_layout in (FileLayout.ZSTD, FileLayout.ZSTD_NULLS) else None,
        "data_page_version": "1.0",
        "max_rows_per_page": _SPARK_PAGE_ROW_COUNT,
        "write_batch_size": _SPARK_PAGE_ROW_COUNT,
        "write_page_checksum": True,
        "write_page_index": True,
        "store_schema": False,
    }


def generate_row_groups(spec: SyntheticSpec, shard_index: int) -> Iterator[pa.Table]:
    tables = (_build_table(spec, block) for block in generate_blocks(spec, shard_index))
    block_count = 1 if spec.file_layout == FileLayout.PLAIN else _BLOCKS_PER_TYPED_ROW_GROUP
    while blocks := list(itertools.islice(tables, block_count)):
        yield pa.concat_tables(blocks)


def _get_column_kinds(spec: SyntheticSpec) -> np.ndarray:
    return build_column_chain(spec.seed, spec.feature_count, spec.file_layout).kinds


def _build_table(spec: SyntheticSpec, rows: SyntheticRows) -> pa.Table:
    roles = {LABEL_COLUMN: rows.labels if spec.file_layout == FileLayout.PLAIN else rows.labels.astype(np.int32)}
    if spec.has_weights:
        roles[WEIGHT_COLUMN] = rows.weights
    if spec.has_offsets:
        roles[OFFSET_COLUMN] = rows.offsets
    columns = _build_feature_columns(spec, rows.features)
    columns |= {name: convert_to_arrow(values) for name, values in roles.items()}
    columns |= {name: build_id_array(index, rows.ids[index]) for index, name in enumerate(spec.get_id_names())}
    with _WRAPPING_LOCK:
        return pa.Table.from_arrays(list(columns.values()), names=list(columns))


def _build_feature_columns(spec: SyntheticSpec, features: np.ndarray) -> dict[str, pa.Array]:
    names, kinds = spec.get_feature_names(), _get_column_kinds(spec)
    if spec.file_layout == FileLayout.PLAIN:
        with _WRAPPING_LOCK:
            return dict(zip(names, map(convert_to_arrow, features.T), strict=True))
    if spec.file_layout == FileLayout.LIST:
        return {VECTOR_COLUMN: _build_lists(features.ravel(), np.full(len(features), spec.feature_count))}
    if spec.file_layout == FileLayout.VECTOR:
        return {VECTOR_COLUMN: _build_spark_vectors(np.ascontiguousarray(features), kinds)}
    return {name: _build_typed_column(features[:, index], kinds[index], index) for index, name in enumerate(names)}


def _build_typed_column(values: np.ndarray, kind: int, column_index: int) -> pa.Array:
    """Return int64 for a count and for every other flag, and float64 otherwise. NaN becomes a null."""
    is_null = np.isnan(values)
    validity = None
    if is_null.any():
        validity = pa.py_buffer(np.packbits(~is_null, bitorder="little"))
        values = np.where(is_null, 0, values)
    if kind == ColumnKind.COUNT or (kind == ColumnKind.BINARY and column_index % 2):
        values = values.astype(np.int64)
    else:
        values = np.multiply(values, 1.0 if kind == ColumnKind.BINARY else _WIDENING_FACTOR, dtype=np.float64)
    return pa.Array.from_buffers(pa.from_numpy_dtype(values.dtype), len(values), [validity, pa.py_buffer(values)])


def _build_lists(
    elements: np.ndarray, lengths: np.ndarray, list_type: pa.DataType = None, is_null: np.ndarray | None = None
) -> pa.Array:
    offsets = convert_to_arrow(np.append(0, lengths.cumsum()).astype(np.int32))
    mask = None if is_null is None else pa.array(is_null)
    return pa.ListArray.from_arrays(offsets, convert_to_arrow(elements), list_type, mask=mask)


def _build_spark_vectors(features: np.ndarray, kinds: np.ndarray) -> pa.Array:
    """Store each row in the smaller of the sparse and the dense form, as Spark's `VectorAssembler` does."""
    row_count, feature_count = features.shape
    is_stored = features != 0
    is_dense = 1.5 * (is_stored.sum(axis=1) + 1) >= feature_count
    is_stored[is_dense] = True
    lengths = is_stored.sum(axis=1)
    indices = np.broadcast_to(np.arange(feature_count, dtype=np.int32), features.shape)[is_stored]
    factors = np.where(np.isin(kinds, [ColumnKind.BINARY, ColumnKind.COUNT]), 1.0, _WIDENING_FACTOR)
    children = [
        convert_to_arrow(is_dense.astype(np.int8)),
        pa.array(np.full(row_count, feature_count, np.int32), mask=is_dense),
        _build_lists(indices[np.repeat(~is_dense, lengths)], lengths * ~is_dense, _VECTOR_FIELDS[2].type, is_dense),
        _build_lists(features[is_stored] * factors[indices], lengths, _VECTOR_FIELDS[3].type),
    ]
    return pa.StructArray.from_arrays(children, fields=_VECTOR_FIELDS)
