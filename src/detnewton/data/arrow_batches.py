"""The record batches of an Arrow IPC file or stream, checked so that none is lost and none is unsafe to read."""

import heapq
import struct
from collections.abc import Iterator
from contextlib import suppress
from operator import itemgetter
from typing import NamedTuple

import pyarrow as pa

from detnewton.errors import InputError

FILE_MAGIC = b"ARROW1"
_BLOCK = struct.Struct("<qi4xq")
"""A batch's offset, metadata size and body size."""
_BUFFER = struct.Struct("<qq")
"""A buffer's offset in its message's body, and its stored size."""
_NODE = struct.Struct("<qq")
"""The length and the null count of a column, or of an array nested in one."""
_DICTIONARIES_SLOT, _BATCHES_SLOT = 8, 10
"""The offsets of `Footer.dictionaries` and `Footer.recordBatches` in their FlatBuffers vtable."""
_HEADER_TYPE_SLOT, _HEADER_SLOT, _BODY_LENGTH_SLOT = 6, 8, 10
"""Of `Message`."""
_LENGTH_SLOT, _NODES_SLOT, _BUFFERS_SLOT, _COMPRESSION_SLOT, _VIEW_COUNTS_SLOT = 4, 6, 8, 10, 12
"""Of `RecordBatch`."""
_DICTIONARY_ID_SLOT, _DICTIONARY_DATA_SLOT, _IS_DELTA_SLOT = 4, 6, 8
"""Of `DictionaryBatch`."""
_DICTIONARY_BATCH_TYPE, _RECORD_BATCH_TYPE = 2, 3
_CONTINUATION_MARKER = b"\xff" * 4
_PROBED_MESSAGE_COUNT = 8
_END_MARKER_SIZES = 4, 8
"""Before and since Arrow 0.15. Every other message is longer."""


def open_batches(source: pa.NativeFile) -> tuple[pa.Schema, Iterator[pa.RecordBatch]]:
    magic = source.read_at(len(FILE_MAGIC), 0)
    if magic == FILE_MAGIC:
        reader = pa.ipc.open_file(source, options=pa.ipc.IpcReadOptions(use_threads=False))
        return reader.schema, map(reader.get_batch, range(reader.num_record_batches))
    if magic.startswith(b"FEA1"):
        raise InputError("it has Feather's version 1, which is not Arrow IPC: write it with version 2")
    source.seek(0)
    stream = pa.ipc.open_stream(source)
    return stream.schema, _read_streams(source, stream)


def find_footer_gap(source: pa.NativeFile) -> tuple[int, int]:
    """Return where the last batch ends, or 0, and where the footer starts. pyarrow has verified, but hides, both."""
    blocks, footer_start = _read_footer_blocks(source)
    return max(map(sum, blocks), default=0), footer_start


def _read_footer_blocks(source: pa.NativeFile, slot: int = _BATCHES_SLOT) -> tuple[list[tuple[int, ...]], int]:
    """Return a `_BLOCK` for each batch or dictionary, and where the footer starts."""
    footer_end = source.size() - len(FILE_MAGIC) - 4
    footer_size = int.from_bytes(source.read_at(4, footer_end), "little")
    footer = source.read_at(footer_size, footer_start := footer_end - footer_size)
    return list(_BLOCK.iter_unpack(_read_vector(footer, _follow_offset(footer, 0), slot, _BLOCK.size))), footer_start


def _read_vector(buffer: bytes, table: int, slot: int, item_size: int) -> bytes:
    if not (field := _find_field(buffer, table, slot)):
        return b""
    start = _follow_offset(buffer, field) + 4
    return buffer[start : start + item_size * _read_integer(buffer, "I", start - 4)]


def _read_integer(buffer: bytes, code: str, offset: int) -> int:
    return int(struct.unpack_from(f"<{code}", buffer, offset)[0])


def _follow_offset(buffer: bytes, offset: int) -> int:
    return offset + _read_integer(buffer, "I", offset)


def _find_field(buffer: bytes, table: int, slot: int) -> int:
    """Return the offset of a FlatBuffers table's field, or 0 if it is absent."""
    vtable = table - _read_integer(buffer, "i", table)
    field = _read_integer(buffer, "H", vtable) > slot and _read_integer(buffer, "H", vtable + slot)
    return table + field if field else 0


def _read_long_field(buffer: bytes, table: int, slot: int) -> int:
    field = _find_field(buffer, table, slot)
    return field and _read_integer(buffer, "q", field)


class BatchSizes(NamedTuple):
    peak_byte_count: int = 0
    """Of the two largest batches and versions of each dictionary: one is read while the previous one is referenced."""
    total_byte_count: int = 0
    """Of all record batches."""


class _MessageSize(NamedTuple):
    byte_count: int
    """What Arrow allocates for the message."""
    next_offset: int
    dictionary_id: int | None = None
    is_delta: bool = False
    nodes: bytes = b""
    """A `_NODE` for each array, in pre-order."""


class _BatchLayout:
    """Which buffers of a record batch have a size that follows from its row count."""

    def __init__(self, schema: pa.Schema) -> None:
        self.row_byte_count = 0.0
        self._runs: list[tuple[int | None, bool]] = []
        """Consecutive buffers: their count, or None for a view's data buffers, and whether their sizes are unknown."""
        for data_type in schema.types:
            self._add_type(data_type, 1)

    def _add_type(self, data_type: pa.DataType, cell_count: int) -> None:
        """`cell_count` is the number of cells in each row, or 0 if it varies."""
        data_type = getattr(data_type, "storage_type", data_type)
        has_no_bitmap = pa.types.is_null(data_type) or pa.types.is_union(data_type)
        buffer_count = data_type.num_buffers - (has_no_bitmap or pa.types.is_run_end_encoded(data_type))
        try:
            self.row_byte_count += cell_count * data_type.bit_width / 8
            self._runs.append((buffer_count, not cell_count))
        except ValueError:
            self._runs.append((buffer_count, True))
        if pa.types.is_string_view(data_type) or pa.types.is_binary_view(data_type):
            self._runs.append((None, True))
        for index in range(data_type.num_fields):
            self._add_type(data_type.field(index).type, cell_count * getattr(data_type, "list_size", 0))

    def select_variable_buffers(self, buffers: bytes, view_buffer_counts: bytes) -> bytes:
        """The arguments are `RecordBatch.buffers` and `RecordBatch.variadicBufferCounts`."""
        start, selected, counts = 0, [], struct.iter_unpack("<q", view_buffer_counts)
        for count, is_variable in self._runs:
            stop = start + _BUFFER.size * (next(counts, (0,))[0] if count is None else count)
            if is_variable:
                selected.append(buffers[start:stop])
            start = stop
        return b"".join(selected)


def _measure_message(source: pa.NativeFile, offset: int, layout: _BatchLayout) -> _MessageSize:
    prefix = source.read_at(8, offset)
    prefix_size = 8 if prefix.startswith(_CONTINUATION_MARKER) else 4
    metadata_size, offset = _read_integer(prefix, "I", prefix_size - 4), offset + prefix_size
    if not metadata_size or offset + metadata_size > source.size():
        return _MessageSize(0, offset + metadata_size)
    metadata, body_start = source.read_at(metadata_size, offset), offset + metadata_size
    message = _follow_offset(metadata, 0)
    byte_count = body_size = max(_read_long_field(metadata, message, _BODY_LENGTH_SLOT), 0)
    header_type, next_offset = metadata[_find_field(metadata, message, _HEADER_TYPE_SLOT)], body_start + body_size
    if next_offset > source.size() or header_type not in (_DICTIONARY_BATCH_TYPE, _RECORD_BATCH_TYPE):
        return _MessageSize(0, next_offset)
    batch = _follow_offset(metadata, _find_field(metadata, message, _HEADER_SLOT))
    dictionary_id, is_delta = None, False
    if header_type == _DICTIONARY_BATCH_TYPE:
        dictionary_id = _read_long_field(metadata, batch, _DICTIONARY_ID_SLOT)
        is_delta = bool((field := _find_field(metadata, batch, _IS_DELTA_SLOT)) and metadata[field])
        batch = _follow_offset(metadata, _find_field(metadata, batch, _DICTIONARY_DATA_SLOT))
    if _find_field(metadata, batch, _COMPRESSION_SLOT):
        buffers = _read_vector(metadata, batch, _BUFFERS_SLOT, _BUFFER.size)
        if dictionary_id is None:
            byte_count += round(layout.row_byte_count * _read_long_field(metadata, batch, _LENGTH_SLOT))
            buffers = layout.select_variable_buffers(buffers, _read_vector(metadata, batch, _VIEW_COUNTS_SLOT, 8))
        # A compressed buffer starts with its uncompressed length, or with -1 if it is stored as it is.
        starts = [start for start, size in _BUFFER.iter_unpack(buffers) if size > 8 and 0 <= start <= body_size - 8]
        byte_count += sum(max(_read_integer(source.read_at(8, body_start + start), "q", 0), 0) for start in starts)
    return _MessageSize(
        byte_count, next_offset, dictionary_id, is_delta, _read_vector(metadata, batch, _NODES_SLOT, _NODE.size)
    )


def _measure_messages(source: pa.NativeFile, max_message_count: int | None) -> Iterator[_MessageSize]:
    layout = _BatchLayout(open_batches(source)[0])
    with suppress(struct.error, IndexError):
        if source.read_at(len(FILE_MAGIC), 0) == FILE_MAGIC:
            blocks = sorted(_read_footer_blocks(source)[0], key=itemgetter(2), reverse=True)
            blocks = blocks[: None if max_message_count is None else 2]
            for offset, *_ in *blocks, *_read_footer_blocks(source, _DICTIONARIES_SLOT)[0][:max_message_count]:
                if 0 <= offset < source.size():
                    yield _measure_message(source, offset, layout)
        else:
            offset = count = 0
            while offset < source.size() and count != max_message_count:
                yield (size := _measure_message(source, offset, layout))
                offset, count = size.next_offset, count + 1


def measure_batch_bytes(source: pa.NativeFile, max_message_count: int | None) -> BatchSizes:
    """No batch is read. Corrupt metadata ends the search, and is left for Arrow's reader to report.

    If `max_message_count` is set, only a stream's first messages are examined, or a file's first dictionaries and the
    two batches that are stored largest.
    """
    byte_counts: dict[int | None, list[int]] = {}
    for size in _measure_messages(source, max_message_count):
        counts = byte_counts.setdefault(size.dictionary_id, [0])
        counts.append(size.byte_count + size.is_delta * counts[-1])
    peak_byte_count = sum(sum(heapq.nlargest(2, counts)) for counts in byte_counts.values())
    return BatchSizes(peak_byte_count, sum(byte_counts.get(None, ())))


def find_list_length(source: pa.NativeFile, name: str, min_byte_count: int) -> int | None:
    """Return the length of the lists in column `name` if the metadata of a batch above `min_byte_count` shows it."""
    schema = open_batches(source)[0]
    index = schema.get_field_index(name)
    if index < 0 or not isinstance(schema.types[index], pa.ListType | pa.LargeListType):
        return None
    start = _NODE.size * sum(map(_count_nodes, schema.types[:index]))
    for size in _measure_messages(source, _PROBED_MESSAGE_COUNT):
        nodes = size.nodes[start : start + 2 * _NODE.size]
        if size.dictionary_id is None and size.byte_count > min_byte_count and len(nodes) == 2 * _NODE.size:
            (row_count, null_count), (element_count, _) = _NODE.iter_unpack(nodes)
            if row_count > 0 and not null_count and element_count % row_count == 0:
                return int(element_count // row_count)
    return None


def _count_nodes(data_type: pa.DataType) -> int:
    data_type = getattr(data_type, "storage_type", data_type)
    return 1 + sum(_count_nodes(data_type.field(index).type) for index in range(data_type.num_fields))


def _read_streams(source: pa.NativeFile, stream: pa.ipc.RecordBatchStreamReader) -> Iterator[pa.RecordBatch]:
    """Arrow's reader stops at the first end marker, and takes the end of the file for one."""
    schema = stream.schema
    while True:
        position = source.tell()
        for batch in stream:
            position = source.tell()
            yield batch
        if source.tell() - position not in _END_MARKER_SIZES:
            raise InputError("the Arrow stream has no end marker, so it is truncated or its writer was not closed")
        if source.tell() == source.size():
            return
        if (stream := pa.ipc.open_stream(source)).schema != schema:
            raise InputError("it holds several Arrow streams with different columns: write each to its own file")


def validate_batch(batch: pa.RecordBatch, is_text: bool) -> pa.RecordBatch:
    """Arrow's kernels trust offsets and indices, and only a full validation reads them. CSV text need not be UTF-8."""
    batch.validate()
    for column in batch.columns:
        (column.view(pa.binary()) if is_text and column.type == pa.string() else column).validate(full=True)
    return batch
