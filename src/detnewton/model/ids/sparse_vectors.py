"""A column of Spark ML vectors as an id field: each index is an id, which has the element as its value."""

from typing import Any

import numpy as np
import pyarrow as pa

from detnewton.errors import CellError
from detnewton.model.ids.arrow_cells import join_chunks
from detnewton.model.ids.cells import find_arrow_array
from detnewton.model.ids.fields import FieldEntries
from detnewton.model.ids.keys import hash_integers
from detnewton.model.vectors import build_vector_array, decode_entries, is_vector

MAX_ID_VALUE = 1e15
"""The largest magnitude of an element. Its square must fit in float32."""


def convert_vectors(column: Any, length: int) -> FieldEntries:
    """`column` may also be a SciPy sparse matrix. The values are rounded to float32, in training and in scoring."""
    if hasattr(column, "tocsr"):
        matrix = column.tocsr()
        if matrix.shape[-1] != length:
            raise CellError(0, f"the vector has {matrix.shape[-1]} elements, expected {length}")
        indices, offsets, values = matrix.indices, matrix.indptr, matrix.data
    else:
        array = find_arrow_array(column)
        array = join_chunks(build_vector_array(list(map(_describe_vector, column))) if array is None else array)
        if array.null_count == len(array):
            return FieldEntries(np.zeros(len(array), np.uint64))
        if not is_vector(array.type):
            raise TypeError(f"expected vectors, got type {array.type}")
        values, sparse_indices, offsets = decode_entries(array, length, 0)
        indices = np.tile(np.arange(length), len(array)) if sparse_indices is None else sparse_indices
    if not (is_valid := np.abs(values) <= MAX_ID_VALUE).all():
        cause = f"an element must be finite and at most {MAX_ID_VALUE:g} in magnitude, got {values[is_valid.argmin()]}"
        raise CellError(int(offsets.searchsorted(is_valid.argmin(), "right")) - 1, cause)
    kept = np.flatnonzero(values := values.astype(np.float32))
    return FieldEntries(hash_integers(indices[kept].astype(np.int64)), kept.searchsorted(offsets), values[kept])


def _describe_vector(vector: Any) -> Any:
    """Return a vector of PySpark as it is stored, without expanding a sparse one."""
    if isinstance(vector, pa.Scalar):
        return vector.as_py()
    if not hasattr(vector, "toArray"):
        return vector
    if hasattr(vector, "indices"):
        return {"type": 0, "size": vector.size, "indices": vector.indices, "values": vector.values}
    return {"type": 1, "values": vector.toArray()}
