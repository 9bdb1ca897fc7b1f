"""Columns that hold a vector in each row: Arrow lists, and the dense and sparse vectors of Spark ML."""

from dataclasses import dataclass
from decimal import Decimal
from typing import Any

import numpy as np
import pyarrow as pa

from detnewton.errors import CellError, InputError

_SPARK_TYPE = pa.struct(
    {"type": pa.int8(), "size": pa.int32(), "indices": pa.list_(pa.int32()), "values": pa.list_(pa.float64())}
)
_SPARK_SPARSE_TYPE = 0
_MAX_EMPTY_LENGTH = 2**31
"""A column with no rows, or with only nulls, has vectors of any length."""
_TRANSPOSE_BLOCK_CELL_COUNT = 2**15


def is_vector(data_type: pa.DataType) -> bool:
    if pa.types.is_struct(data_type):
        if sorted(data_type.names) != sorted(_SPARK_TYPE.names):
            return False
        data_type = data_type.field("values").type
    if not isinstance(data_type, pa.ListType | pa.LargeListType | pa.FixedSizeListType):
        return False
    predicates = pa.types.is_floating, pa.types.is_integer, pa.types.is_boolean, pa.types.is_decimal
    return any(predicate(data_type.value_type) for predicate in predicates)


def check_categorical_vector(name: str, vector_type: pa.DataType) -> None:
    """Elements are read as floats, and Arrow's cast of a decimal does not preserve even small integers."""
    list_type = vector_type.field("values").type if pa.types.is_struct(vector_type) else vector_type
    if pa.types.is_decimal(list_type.value_type):
        raise InputError(
            f"column {name!r} has categorical elements, but its vectors hold decimals: cast them to integers, "
            "or store those elements as scalar columns"
        )


def find_length(column: pa.Array | pa.ChunkedArray) -> int | None:
    """Return the length of the first vector that is not null."""
    if column.null_count == len(column):
        return None
    vector = column.drop_null()[0].as_py()
    if not isinstance(vector, dict):
        return len(vector)
    return get_vector_length(vector["type"], vector["size"], len(vector["values"] or []))


def get_vector_length(spark_type: int | None, size: int | None, value_count: int) -> int:
    """The arguments describe the fields `type`, `size` and `values` of a Spark vector."""
    return (size or 0) if spark_type == _SPARK_SPARSE_TYPE else value_count


@dataclass(frozen=True)
class _VectorChunk:
    elements: Any
    """(length, row_count): a NumPy array, or a SciPy CSR array if some row is sparse or null."""
    validity: pa.Buffer | None

    def get_element(self, index: int) -> pa.Array:
        if isinstance(self.elements, np.ndarray):
            values = self.elements[index]
        else:
            entries = slice(*self.elements.indptr[index : index + 2])
            values = np.zeros(self.elements.shape[1], self.elements.dtype)
            values[self.elements.indices[entries]] = self.elements.data[entries]
        buffers = [self.validity, pa.py_buffer(values)]
        return pa.Array.from_buffers(pa.from_numpy_dtype(values.dtype), len(values), buffers)


class VectorColumn:
    """A decoded column. The elements of a null vector are null, and a null element is NaN."""

    def __init__(self, column: pa.ChunkedArray, length: int) -> None:
        """Raise `CellError` unless each vector is null or has `length` elements."""
        self.type = column.type
        self._length = length
        self._chunks = []
        first_row = 0
        for chunk in filter(len, column.chunks):
            validity = chunk.is_valid().buffers()[1] if chunk.null_count else None
            self._chunks.append(_VectorChunk(_decode_elements(chunk, length, first_row), validity))
            first_row += len(chunk)

    def __getitem__(self, index: int) -> pa.ChunkedArray:
        """Return element `index` of every vector."""
        if index >= self._length:
            raise IndexError(index)
        return pa.chunked_array([chunk.get_element(index) for chunk in self._chunks])


def convert_to_elements(
    values: Any, is_single_row: bool | None, expected_length: int | None
) -> tuple[VectorColumn | np.ndarray, int | None]:
    """Return a data frame's column, a matrix or one vector as an object that is indexed by element, and their length.

    The length is None if there is no vector. `is_single_row` is None if the container of `values` does not show it.
    """
    if hasattr(values, "toArray"):
        values = values.toArray()
    values = None if values is np.ma.masked else _fill_masked(values)
    if isinstance(values, np.ndarray) and values.ndim == 2:
        return _transpose(values), values.shape[1]
    if hasattr(values, "to_arrow"):
        values = values.to_arrow()
    if isinstance(values, dict | pa.Scalar) or _is_missing(values):
        values = build_vector_array([values])
    elif not isinstance(values, pa.Array | pa.ChunkedArray):
        items = list(values)
        values = build_vector_array([items] if _is_single_vector(items, is_single_row, expected_length) else items)
    if values.null_count == len(values):
        return np.broadcast_to(np.nan, (_MAX_EMPTY_LENGTH, len(values))), None
    if not is_vector(values.type):
        raise TypeError(f"got type {values.type}")
    length = find_length(values) or 0
    return VectorColumn(pa.chunked_array([values]) if isinstance(values, pa.Array) else values, length), length


def _is_missing(value: Any) -> bool:
    return (
        value is None or type(value).__name__ == "NAType" or (isinstance(value, float | np.floating) and value != value)
    )


def _is_number(value: Any) -> bool:
    return isinstance(value, int | float | np.number | np.bool_) or _is_missing(value)


def _is_single_vector(items: list[Any], is_single_row: bool | None, expected_length: int | None) -> bool:
    """Return whether `items` are the elements of one vector, rather than the vectors of several rows."""
    if is_single_row is False or not all(_is_number(item) or isinstance(item, Decimal) for item in items):
        return False
    if is_single_row or not all(map(_is_missing, items)):
        return True
    if len(items) > 1 and expected_length in (None, len(items)):
        raise ValueError(
            f"{len(items)} missing values are either one vector or {len(items)} rows; pass a data frame or a table"
        )
    return False


def build_vector_array(vectors: list[Any]) -> pa.Array:
    if vectors and all(isinstance(vector, pa.Scalar) for vector in vectors):
        data_type = next((vector.type for vector in vectors if vector.is_valid), None)
        return pa.array([vector.as_py() for vector in vectors], data_type)
    if vectors and {*map(type, vectors)} <= {list, np.ndarray} and len({*map(len, vectors)}) == 1:
        # Complete rows are converted at once.
        matrix = np.array(vectors)
        if matrix.ndim == 2 and matrix.size and matrix.dtype.char in "fd":
            return pa.FixedSizeListArray.from_arrays(matrix.ravel(), matrix.shape[1])
    vectors = [None if vector is np.ma.masked or _is_missing(vector) else vector for vector in vectors]
    is_spark = any(isinstance(vector, dict) for vector in vectors)
    return pa.array(
        vectors if is_spark else _widen_vectors(vectors), _SPARK_TYPE if is_spark else None, from_pandas=True
    )


def _widen_vectors(vectors: list[Any]) -> list[Any]:
    """Convert each vector to floats by itself, because Arrow would infer one element type from all rows."""
    vectors = [vector.toArray() if hasattr(vector, "toArray") else _fill_masked(vector) for vector in vectors]
    arrays = {
        index: np.asarray(item) for index, item in enumerate(vectors) if isinstance(item, list | tuple | np.ndarray)
    }
    objects = (element for array in arrays.values() if array.dtype.kind not in "biuf" for element in array.flat)
    if not all(map(_is_number, objects)):
        return vectors  # Arrow converts decimals as it does those of a file. Other objects are refused.
    float_type = np.float32 if all(array.dtype == np.float32 for array in arrays.values()) else np.float64
    for index, array in arrays.items():
        elements = [np.nan if _is_missing(item) else item for item in array] if array.dtype == object else array
        vectors[index] = np.asarray(elements, float_type)
    return vectors


def _fill_masked(values: Any) -> Any:
    """Return a masked array with its masked elements missing. A float keeps its type, which has its own exact range."""
    if not (np.ma.isMaskedArray(values) and np.ma.is_masked(values)):
        return values
    if values.dtype.kind not in "fiub":
        return np.where(values.mask, np.array(None), values.data)
    return np.ma.filled(values if values.dtype.kind == "f" else values.astype(float), np.nan)


def _decode_elements(chunk: pa.Array, length: int, first_row: int) -> Any:
    values, indexes, offsets = decode_entries(chunk, length, first_row)
    if indexes is None:
        return _transpose(values.reshape(len(chunk), length))

    from scipy.sparse import csr_array

    return csr_array((values, indexes, offsets), shape=(len(chunk), length)).tocsc().T


def decode_entries(chunk: pa.Array, length: int, first_row: int) -> tuple[np.ndarray, np.ndarray | None, np.ndarray]:
    """Return the values, indexes and row offsets of a CSR matrix. The indexes are None if every row is dense."""

    def check_rows(is_invalid: np.ndarray, cause: str, row_indexes: np.ndarray | None = None) -> None:
        if is_invalid.any():
            index = int(is_invalid.argmax())
            raise CellError(first_row + (index if row_indexes is None else int(row_indexes[index])), cause)

    is_spark = pa.types.is_struct(chunk.type)
    fields = dict(zip(chunk.type.names, chunk.flatten(), strict=True)) if is_spark else {}
    lists = fields["values"] if is_spark else chunk
    counts, values = _count_elements(lists), _convert_to_floats(lists.flatten())
    is_sparse = _to_numpy(fields["type"], 1) == _SPARK_SPARSE_TYPE if is_spark else np.zeros(len(chunk), bool)
    lengths = np.where(is_sparse, _to_numpy(fields["size"], 0), counts) if is_spark else counts
    is_other_length = (lengths != length) & _to_numpy(chunk.is_valid().cast(pa.uint8()), 0).astype(bool)
    other_length = lengths[is_other_length.argmax()]
    check_rows(is_other_length, f"the vector has {other_length} elements, but the first one has {length}")
    offsets = np.concatenate(
        [np.zeros(1, np.int32), np.cumsum(counts, dtype=np.int32 if len(values) < 2**31 else None)]
    )
    if not is_sparse.any() and not chunk.null_count:
        return values, None, offsets
    indexes = np.empty(len(values), np.int32)
    is_sparse_entry = np.repeat(is_sparse, counts)
    indexes[~is_sparse_entry] = np.tile(np.arange(length, dtype=np.int32), np.count_nonzero(counts[~is_sparse]))
    if is_spark:
        check_rows(_count_elements(fields["indices"]) != counts * is_sparse, "`indices` does not match `values`")
        sparse_indexes = _to_numpy(fields["indices"].flatten(), -1)
        row_indexes = np.repeat(np.arange(len(chunk), dtype=np.int32), counts * is_sparse)
        is_invalid = (sparse_indexes < 0) | (sparse_indexes >= length)
        is_invalid[1:] |= (sparse_indexes[1:] <= sparse_indexes[:-1]) & (row_indexes[1:] == row_indexes[:-1])
        check_rows(is_invalid, f"`indices` must increase strictly and be between 0 and {length - 1}", row_indexes)
        indexes[is_sparse_entry] = sparse_indexes
    return values, indexes, offsets


def _count_elements(lists: pa.Array) -> np.ndarray:
    return _to_numpy(lists.value_lengths(), 0)


def _convert_to_floats(values: pa.Array) -> np.ndarray:
    return _to_numpy(values if values.type == pa.float32() else values.cast(pa.float64(), safe=False), np.nan)


def _to_numpy(values: pa.Array, null_value: float) -> np.ndarray:
    """`Array.to_numpy`, and any conversion of a Python scalar, would import pandas, which takes 0.4 s."""
    filler = pa.Array.from_buffers(pa.float64(), 1, [None, pa.py_buffer(np.array([null_value], float))])
    return np.from_dlpack(values.fill_null(filler.cast(values.type)[0]) if values.null_count else values)


def _transpose(matrix: np.ndarray) -> np.ndarray:
    """Copy blocks that fit in the cache: NumPy's own copy would read a cache line for each cell."""
    transposed = np.empty(matrix.shape[::-1], matrix.dtype)
    step = max(64, _TRANSPOSE_BLOCK_CELL_COUNT // max(1, matrix.shape[1]))
    for start in range(0, len(matrix), step):
        transposed[:, start : start + step] = matrix[start : start + step].T
    return transposed
