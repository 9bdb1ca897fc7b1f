"""Vector columns of each kind, and direct calls of the page decoder for them."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from detnewton.datasets.snapshots import find_files
from detnewton.formats.settings import DETECTED_DIALECT
from detnewton.model.vectors import VectorColumn
from detnewton.numerics.tile_memory import TileMemory
from detnewton.readers.parquet.vectors import decode_vectors
from detnewton.readers.tables import open_stored_table
from testing.parquet_pages import convert_to_doubles

SPARK_FIELDS = {
    "type": pa.int8(),
    "size": pa.int32(),
    "indices": pa.list_(pa.int32()),
    "values": pa.list_(pa.float64()),
}
VECTOR_KINDS = ["float", "double", "required", "fixed", "large", "int64", "boolean", "spark", "nullable_spark"]


def build_vector_type(kind, length):
    def require_elements(value_type):
        return pa.list_(pa.field("element", value_type, nullable=False))

    lists = {"indices": require_elements(pa.int32()), "values": require_elements(pa.float64())}
    return {
        "float": pa.list_(pa.float32()),
        "double": pa.list_(pa.float64()),
        "required": require_elements(pa.float32()),
        "fixed": pa.list_(pa.float32(), length),
        "large": pa.large_list(pa.float64()),
        "int64": pa.list_(pa.int64()),
        "boolean": pa.list_(pa.bool_()),
        "spark": pa.struct([pa.field("type", pa.int8(), nullable=False), ("size", pa.int32()), *lists.items()]),
        "nullable_spark": pa.struct(dict(reversed(SPARK_FIELDS.items()))),
    }[kind]


def build_vectors(generator, kind, row_count, length, *, has_nulls=False):
    """Return an Arrow array whose first vector is not null, and its matrix by row and element, with NaN for a null."""
    matrix = generator.standard_normal((row_count, length)) * 100
    matrix[:, ::2] = matrix[:, ::2].round() + 0.0
    matrix[generator.random(matrix.shape) < generator.random((row_count, 1)) * 1.2] = 0
    dtype = {"float": "f", "required": "f", "fixed": "f", "int64": int, "boolean": bool}.get(kind, "d")
    matrix = matrix.astype(dtype)
    rows, matrix = matrix.tolist(), matrix.astype(np.float64)
    if has_nulls and kind not in ("required", "spark"):
        for row, element in np.argwhere(generator.random(matrix.shape) < 0.02):
            rows[row][element], matrix[row, element] = None, np.nan
    if kind.endswith("spark"):
        rows = [encode_spark_vector(row, generator.random() < 0.7) for row in rows]
    for row in np.flatnonzero(generator.random(row_count) < 0.1 * (has_nulls and kind != "fixed"))[1:]:
        rows[row], matrix[row] = None, np.nan
    return pa.array(rows, build_vector_type(kind, length)), matrix


def encode_spark_vector(elements, is_sparse):
    if not is_sparse:
        return {"type": 1, "values": elements}
    indices = [index for index, value in enumerate(elements) if value != 0]
    return {"type": 0, "size": len(elements), "indices": indices, "values": [elements[index] for index in indices]}


def decode_matrix(path, data_type, length, rows):
    """Return `rows` of the column `x` by row and element, or None if the page decoder refuses them."""
    (span,) = open_stored_table(find_files(str(path))[0], DETECTED_DIALECT).read_spans(["x"])
    vectors = decode_vectors(span.pages, "x", data_type, length, rows, TileMemory())
    if vectors is None:
        return None
    assert np.isnan(vectors.elements[:, vectors.is_null]).all()
    with np.errstate(invalid="ignore"):
        return vectors.elements.T.astype(np.float64)


def read_matrix_with_arrow(path, length, rows):
    column = pq.ParquetFile(path, page_checksum_verification=True).read(["x"], use_threads=False)[0]
    vectors = VectorColumn(column[rows.start : rows.stop], length)
    return np.column_stack([convert_to_doubles(vectors[index]) for index in range(length)])
