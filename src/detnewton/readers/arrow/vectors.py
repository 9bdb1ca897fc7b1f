"""The length of the vectors in a column of an Arrow IPC file, found without reading a batch.

Arrow's reader can only decompress a whole column, and nothing reserves memory for reading a schema.
"""

from collections.abc import Iterator
from itertools import accumulate, islice
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa

from detnewton.model.struct_fields import flatten_schema
from detnewton.model.vectors import get_vector_length, is_vector
from detnewton.readers.arrow.batches import BatchMetadata, open_batches, read_batch_metadata

_BLOCK_BYTES = 2**20


class _StoredArray(NamedTuple):
    source: pa.NativeFile
    batch: BatchMetadata
    data_type: pa.DataType
    preceding_types: list[pa.DataType]
    """Their nodes and buffers precede the array's."""

    def get_child(self, name: str) -> "_StoredArray":
        fields, index = self.data_type.fields, self.data_type.get_field_index(name)
        preceding_types = [*self.preceding_types, pa.struct(fields[:index])]
        return _StoredArray(self.source, self.batch, fields[index].type, preceding_types)

    def read_validity(self) -> Iterator[np.ndarray]:
        """Yield whether each row is not null, in blocks of `8 * _BLOCK_BYTES` rows."""
        node_index, buffer_index = self.batch.locate_array(self.preceding_types)
        row_count, null_count = self.batch.get_node(node_index)
        stream = None if null_count in (0, row_count) else self.batch.open_buffer(self.source, buffer_index)
        for first_row in range(0, row_count if null_count < row_count else 0, 8 * _BLOCK_BYTES):
            count = min(row_count - first_row, 8 * _BLOCK_BYTES)
            if stream is None:
                yield np.ones(count, np.uint8)
            else:
                yield np.unpackbits(np.frombuffer(stream.read(_BLOCK_BYTES), np.uint8), count=count, bitorder="little")

    def is_valid(self, row: int) -> bool:
        block_index, offset = divmod(row, 8 * _BLOCK_BYTES)
        return any(
            block[offset : offset + 1].any() for block in islice(self.read_validity(), block_index, block_index + 1)
        )

    def read_number(self, row: int) -> Any:
        is_number = pa.types.is_integer(self.data_type) or pa.types.is_floating(self.data_type)
        return self._read_items(self.data_type, row, 1)[0] if is_number and self.is_valid(row) else None

    def read_list_length(self, row: int) -> int:
        if not self.is_valid(row):
            return 0
        if pa.types.is_fixed_size_list(self.data_type):
            return int(self.data_type.list_size)
        start, stop = self._read_items(pa.int64() if pa.types.is_large_list(self.data_type) else pa.int32(), row, 2)
        element_count = self.batch.get_node(self.batch.locate_array(self.preceding_types)[0] + 1)[0]
        if not 0 <= start <= stop <= element_count:
            raise IndexError(f"offsets {start} and {stop} of row {row} are outside the {element_count} elements")
        return int(stop - start)

    def _read_items(self, item_type: pa.DataType, start: int, count: int) -> list[Any]:
        """Read from the buffer after the validity bitmap, which has a primitive array's values or a list's offsets."""
        stream = self.batch.open_buffer(self.source, self.batch.locate_array(self.preceding_types)[1] + 1)
        skipped_byte_count = start * item_type.byte_width
        while skipped_byte_count and (block := stream.read(min(skipped_byte_count, _BLOCK_BYTES))):
            skipped_byte_count -= len(block)
        buffers = [None, pa.py_buffer(stream.read(count * item_type.byte_width))]
        return list(pa.Array.from_buffers(item_type, count, buffers).to_pylist())


def _find_valid_row(arrays: list[_StoredArray]) -> int | None:
    """Return the first row that is null in none of `arrays`: a field and the structs that contain it."""
    for block_index, blocks in enumerate(zip(*(array.read_validity() for array in arrays), strict=False)):
        if (is_valid := np.logical_and.reduce(blocks)).any():
            return 8 * _BLOCK_BYTES * block_index + int(is_valid.argmax())
    return None


def find_vector_length(source: pa.NativeFile, name: str, *, is_remote: bool) -> int | None:
    """Return `vectors.find_length` of column `name`, or None if the examined batches have no vector.

    Raise one of `CORRUPTION_ERRORS` if the metadata or the offsets are inconsistent, as with another byte order.
    """
    schema = open_batches(source)[0]
    flat_schema, paths, _ = flatten_schema(schema)
    if (flat_index := flat_schema.get_field_index(name)) < 0 or not is_vector(flat_schema.types[flat_index]):
        return None
    column_name, *field_names = paths.get(name, (name,))
    index = schema.get_field_index(column_name)
    for batch in read_batch_metadata(source, is_remote=is_remote):
        root = _StoredArray(source, batch, schema.types[index], schema.types[:index])
        arrays = list(accumulate(field_names, _StoredArray.get_child, initial=root))
        if batch.dictionary_id is not None or (row := _find_valid_row(arrays)) is None:
            continue
        if not pa.types.is_struct((column := arrays[-1]).data_type):
            return column.read_list_length(row)
        spark_type, size = (column.get_child(field).read_number(row) for field in ("type", "size"))
        return get_vector_length(spark_type, size, column.get_child("values").read_list_length(row))
    return None
