"""The length of the vectors in a column of an Arrow IPC file, found without reading a batch.

Arrow's reader can only decompress a whole column, and nothing reserves memory for reading a schema.
"""

from functools import partial
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa

from detnewton.data.arrow_batches import BatchMetadata, open_batches, read_batch_metadata
from detnewton.vectors import get_vector_length, is_vector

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

    def find_valid_row(self, start: int = 0) -> int | None:
        """Return the first row from `start` that is not null."""
        node_index, buffer_index = self.batch.locate_array(self.preceding_types)
        row_count, null_count = self.batch.get_node(node_index)
        if null_count in (0, row_count):
            return start if start < row_count - null_count else None
        stream, first_row = self.batch.open_buffer(self.source, buffer_index), 0
        for block in iter(partial(stream.read, _BLOCK_BYTES), b""):
            is_valid = np.unpackbits(np.frombuffer(block, np.uint8), bitorder="little")[: max(row_count - first_row, 0)]
            is_valid[: max(start - first_row, 0)] = 0
            if is_valid.any():
                return first_row + int(is_valid.argmax())
            first_row += 8 * len(block)
        return None

    def read_number(self, row: int) -> Any:
        is_number = pa.types.is_integer(self.data_type) or pa.types.is_floating(self.data_type)
        return self._read_items(self.data_type, row, 1)[0] if is_number and self.find_valid_row(row) == row else None

    def read_list_length(self, row: int) -> int:
        if self.find_valid_row(row) != row:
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


def find_vector_length(source: pa.NativeFile, name: str, *, is_remote: bool) -> int | None:
    """Return `vectors.find_length` of column `name`, or None if the examined batches have no vector.

    Raise one of `CORRUPTION_ERRORS` if the metadata or the offsets are inconsistent, as with another byte order.
    """
    schema = open_batches(source)[0]
    index = schema.get_field_index(name)
    if index < 0 or not is_vector(data_type := schema.types[index]):
        return None
    preceding_types = schema.types[:index]
    for batch in read_batch_metadata(source, is_remote=is_remote):
        column = _StoredArray(source, batch, data_type, preceding_types)
        if batch.dictionary_id is not None or (row := column.find_valid_row()) is None:
            continue
        if not pa.types.is_struct(data_type):
            return column.read_list_length(row)
        spark_type, size = (column.get_child(field).read_number(row) for field in ("type", "size"))
        return get_vector_length(spark_type, size, column.get_child("values").read_list_length(row))
    return None
