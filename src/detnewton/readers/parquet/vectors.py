"""Decodes a Parquet column of lists or of Spark ML vectors to a matrix, with the kernel in `kernels/lists.py`."""

import math
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from detnewton.numerics.layout import CACHE_LINE_BYTES, ValueType
from detnewton.numerics.native import call_kernel
from detnewton.numerics.tile_memory import TileMemory
from detnewton.numerics.tiles import allocate_aligned, round_up
from detnewton.readers.parquet.kernels.fields import REFUSED, Job, ListCursor, Region, State
from detnewton.readers.parquet.pages import FLAT_TYPES, SpanPages
from detnewton.readers.parquet.workspace import allocate_workspace

_READ_BYTES = 8 * 2**20
"""The size of one read of a column chunk, which may have hundreds of megabytes."""
_SPARK_SPARSE_TYPE = 0


class VectorMatrix(NamedTuple):
    elements: np.ndarray
    """By element and by row, with each element contiguous. It is float32 if the file's values are, or else float64."""
    is_null: np.ndarray
    """Whether each row's vector is null. Its elements are then NaN, as is a null element."""


def decode_vectors(
    pages: SpanPages, name: str, data_type: pa.DataType, length: int, rows: range, memory: TileMemory
) -> VectorMatrix | None:
    """Return `rows` of the vector column `name`, or None if Arrow must read it because it is unsupported or invalid."""
    is_spark = pa.types.is_struct(data_type)
    types = {field.name: field.type for field in data_type} if is_spark else {"values": data_type}
    if len(leaves := pages.layout.leaf_indexes.get(name, [])) != len(types):
        return None
    jobs = pages.plan_leaf_jobs(np.array(leaves), rows)
    is_list = np.array([field_name in ("indices", "values") for field_name in types])
    if not (jobs[:, :, Job.IS_SUPPORTED].all() and (jobs[:, :, Job.MAX_REPETITION_LEVEL] == is_list).all()):
        return None
    if not all(getattr(item, "value_type", item) in FLAT_TYPES for item in types.values()):
        return None
    if (jobs[:, 0, Job.STOP_ROW] - jobs[:, 0, Job.START_ROW]).sum() != len(rows):
        return None
    decoder = _VectorDecoder(pages, dict(zip(types, leaves, strict=True)), length, rows, memory)
    dtype = np.dtype(np.float32 if types["values"].value_type == pa.float32() else np.float64)
    return decoder.decode_spark_vectors(dtype) if is_spark else decoder.decode_lists(dtype)


class _VectorDecoder:
    """Decodes the leaves one after another, so the file is read in order. The kernel's arrays are its attributes."""

    def __init__(self, pages: SpanPages, leaves: dict[str, int], length: int, rows: range, memory: TileMemory) -> None:
        self._pages, self._leaves, self._length, self._rows, self._memory = pages, leaves, length, rows, memory
        self._jobs = {name: pages.plan_leaf_jobs(np.array([leaf]), rows)[:, 0] for name, leaf in leaves.items()}
        self._workspace = allocate_workspace(np.array(list(self._jobs.values())))
        self._counts = np.empty(len(rows), np.int64)
        self._index_offsets, self._indices = np.zeros(len(rows) + 1, np.int64), np.empty(0, np.int16)
        self._block = allocate_aligned((length, CACHE_LINE_BYTES), np.uint8)
        self._matrix = np.empty((length, 0), np.uint8)

    def decode_lists(self, dtype: np.dtype) -> VectorMatrix | None:
        vectors = self._decode_values(dtype, self._get_required_level("values") - 1)
        return vectors if vectors and ((self._counts == self._length) | vectors.is_null).all() else None

    def decode_spark_vectors(self, dtype: np.dtype) -> VectorMatrix | None:
        scalars = np.empty((2, len(self._rows)))
        scalar_jobs = np.stack([self._jobs["type"], self._jobs["size"]], axis=1)
        decoded_count = 0
        for index, values in self._pages.decode_jobs(scalar_jobs, len(self._rows), scalars.dtype):
            scalars[index] = values
            decoded_count += 1
        if decoded_count < len(scalars):
            return None
        spark_types, sizes = scalars
        struct_level = self._get_required_level("type")
        entry_count = self._jobs["indices"][:, Job.ENTRY_COUNT].sum(dtype=float)
        index_count = int(np.clip(entry_count, 1, len(self._rows) * self._length))
        self._indices = self._memory.allocate_bytes(2 * index_count).view(np.int16)
        if not self._decode_leaf("indices", ValueType.INT16, struct_level):
            return None
        index_counts = self._counts.copy()
        if not (vectors := self._decode_values(dtype, struct_level)):
            return None
        is_valid = np.where(
            spark_types == _SPARK_SPARSE_TYPE,
            (sizes == self._length) & (self._counts == index_counts) & ~vectors.is_null,
            (self._counts == self._length) & (index_counts == 0),
        )
        is_valid = np.where(np.isnan(spark_types), vectors.is_null & (index_counts < 0), is_valid)
        return vectors if is_valid.all() else None

    def _get_required_level(self, name: str) -> int:
        """Return the definition level at which the leaf's parent is present, whether or not the leaf is null."""
        is_optional = int(self._pages.layout.chunks.is_optional[self._leaves[name]])
        return int(self._jobs[name][0, Job.MAX_DEFINITION_LEVEL]) - is_optional

    def _decode_values(self, dtype: np.dtype, list_level: int) -> VectorMatrix | None:
        shape = self._length, round_up(len(self._rows) * dtype.itemsize, CACHE_LINE_BYTES)
        self._matrix = self._memory.allocate_bytes(math.prod(shape)).reshape(shape)
        if not self._decode_leaf("values", ValueType[dtype.name.upper()], list_level):
            return None
        return VectorMatrix(self._matrix.view(dtype)[:, : len(self._rows)], self._counts < 0)

    def _decode_leaf(self, name: str, value_type: ValueType, list_level: int) -> bool:
        output_row, element_level = 0, self._get_required_level(name)
        for job, row_count in zip(self._jobs[name], self._pages.list_row_counts(self._rows), strict=True):
            cursor = np.zeros(len(ListCursor), np.int64)
            cursor[[ListCursor.LENGTH, ListCursor.VALUE_TYPE]] = self._length, value_type
            cursor[[ListCursor.LIST_LEVEL, ListCursor.ELEMENT_LEVEL]] = list_level, element_level
            cursor[ListCursor.FIRST_OUTPUT_ROW] = output_row
            if not self._decode_chunk(job.copy(), cursor) or cursor[ListCursor.ENTRY_COUNT] != job[Job.ENTRY_COUNT]:
                return False
            if not job[Job.STOP_ROW] <= cursor[ListCursor.ROW_COUNT] <= row_count:
                return False
            output_row += job[Job.STOP_ROW] - job[Job.START_ROW]
        return True

    def _decode_chunk(self, job: np.ndarray, cursor: np.ndarray) -> bool:
        """Read each byte of the chunk once. Only a page that spans two reads is copied."""
        start = int(job[Job.SOURCE_ADDRESS])
        stop, content = start + int(job[Job.BYTE_COUNT]), np.empty(0, np.uint8)
        outputs = self._counts, self._index_offsets, self._indices, self._block, self._matrix
        self._workspace[State.DICTIONARY_SIZE] = -1
        while start < stop and len(content) < Region.END:
            missing_count = int(cursor[ListCursor.REQUIRED_BYTES]) - len(content)
            byte_count = min(max(missing_count, 1) if len(content) else _READ_BYTES, stop - start)
            (buffer,) = self._pages.input.read_ranges([(start, start + byte_count)])
            block = np.frombuffer(buffer, np.uint8)
            content = np.concatenate([content, block]) if len(content) else block
            call_kernel("decode_list_pages", job, cursor, content, self._workspace, *outputs)
            if cursor[ListCursor.CONSUMED_BYTES] == REFUSED:
                return False
            start, content = start + byte_count, content[cursor[ListCursor.CONSUMED_BYTES] :]
        return not len(content)
