"""The record batches of an Arrow IPC file or stream, checked so that none is lost and none is unsafe to read."""

import heapq
import itertools
import struct
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from operator import itemgetter
from typing import NamedTuple

import pyarrow as pa

from detnewton.errors import InputError
from detnewton.readers.stores.downloads import ByteRange

FILE_MAGIC = b"ARROW1"
CORRUPTION_ERRORS = struct.error, IndexError
"""Raised by `read_batch_metadata` and `BatchMetadata` for corrupt metadata."""
_BLOCK = struct.Struct("<qi4xq")
"""A batch's offset, metadata size and body size."""
_BUFFER = struct.Struct("<qq")
"""A buffer's offset in its message's body, and its stored size."""
_NODE = struct.Struct("<qq")
"""The length and the null count of a column, or of an array nested in one."""
_DICTIONARIES_SLOT, _BATCHES_SLOT = 8, 10
"""The offsets of `Footer.dictionaries` and `Footer.recordBatches` in their FlatBuffers vtable."""
_VERSION_SLOT, _HEADER_TYPE_SLOT, _HEADER_SLOT, _BODY_LENGTH_SLOT, _CUSTOM_METADATA_SLOT = 4, 6, 8, 10, 12
"""Of `Message`."""
_KEY_SLOT, _VALUE_SLOT = 4, 6
"""Of `KeyValue`."""
_LENGTH_SLOT, _NODES_SLOT, _BUFFERS_SLOT, _COMPRESSION_SLOT, _VIEW_COUNTS_SLOT = 4, 6, 8, 10, 12
"""Of `RecordBatch`."""
_DICTIONARY_ID_SLOT, _DICTIONARY_DATA_SLOT, _IS_DELTA_SLOT = 4, 6, 8
"""Of `DictionaryBatch`."""
_CODEC_SLOT = 4
"""Of `BodyCompression`."""
_CODECS = "lz4", "zstd"
_DICTIONARY_BATCH_TYPE, _RECORD_BATCH_TYPE = 2, 3
_CONTINUATION_MARKER = b"\xff" * 4
_REMOTE_MESSAGE_COUNT = 8
"""Of the record batches that are examined of a remote file, where each takes a serial request."""
_EXEMPT_STORED_BYTES = 100 * 2**20
"""Of each of two compressed record batches. Arrow usually frees the first one's before it reads the second."""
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


def _read_byte_field(buffer: bytes, table: int, slot: int) -> int:
    field = _find_field(buffer, table, slot)
    return field and buffer[field]


class BatchSizes(NamedTuple):
    peak_byte_count: int = 0
    """Of the two largest batches and versions of each dictionary: one is read while the previous one is referenced."""
    total_byte_count: int = 0
    """Of all record batches, if they are compressed."""
    exempt_byte_count: int = 0
    """The part of `peak_byte_count` that causes no refusal: see `_EXEMPT_STORED_BYTES`."""
    footer_byte_count: int = 0
    """Of a parsed Parquet footer, beside `peak_byte_count`."""


class BatchMetadata(NamedTuple):
    """Of a record batch or a dictionary batch."""

    body_start: int
    body_size: int
    row_count: int
    nodes: bytes
    """A `_NODE` for each array, in pre-order."""
    buffers: bytes
    """A `_BUFFER` for each buffer of those arrays."""
    view_buffer_counts: bytes
    codec: str | None
    dictionary_id: int | None
    is_delta: bool
    is_v4: bool
    """Arrow reads only the metadata versions V4 and V5."""

    def locate_array(self, preceding_types: list[pa.DataType]) -> tuple[int, int]:
        """Return the indexes of the node and of the first buffer that follow those of arrays of `preceding_types`."""
        buffer_counts = _BatchLayout(preceding_types, self.is_v4).list_buffer_counts(self.view_buffer_counts)
        return sum(map(_count_nodes, preceding_types)), sum(count for count, _ in buffer_counts)

    def get_node(self, index: int) -> tuple[int, ...]:
        """Return an array's length and null count."""
        return _NODE.unpack_from(self.nodes, _NODE.size * index)

    def open_buffer(self, source: pa.NativeFile, index: int) -> pa.NativeFile:
        """Return a stream that decompresses only as much of a buffer as is read."""
        start, size = _BUFFER.unpack_from(self.buffers, _BUFFER.size * index)
        if not 0 <= start <= start + size <= self.body_size:
            raise IndexError(f"buffer {index} is outside its message")
        stream = source.get_stream(self.body_start + start, size)
        is_compressed = self.codec and _read_integer(stream.read(8), "q", 0) != -1
        return pa.CompressedInputStream(stream, self.codec) if is_compressed else stream


class _BatchLayout:
    """Which buffers of a record batch have a size that follows from its row count."""

    def __init__(self, types: Iterable[pa.DataType], is_v4: bool) -> None:
        self.row_byte_count, self._is_v4 = 0.0, is_v4
        self._runs: list[tuple[int | None, bool]] = []
        """Consecutive buffers: their count, or None for a view's data buffers, and whether their sizes are unknown."""
        for data_type in types:
            self._add_type(data_type, 1)

    def _add_type(self, data_type: pa.DataType, cell_count: int) -> None:
        """`cell_count` is the number of cells in each row, or 0 if it varies."""
        data_type = getattr(data_type, "storage_type", data_type)
        has_bitmap_only_in_v4 = pa.types.is_union(data_type) or pa.types.is_run_end_encoded(data_type)
        has_no_bitmap = pa.types.is_null(data_type) or (has_bitmap_only_in_v4 and not self._is_v4)
        buffer_count = data_type.num_buffers - has_no_bitmap
        try:
            self.row_byte_count += cell_count * data_type.bit_width / 8
            self._runs.append((buffer_count, not cell_count))
        except ValueError:
            self._runs.append((buffer_count, True))
        if pa.types.is_string_view(data_type) or pa.types.is_binary_view(data_type):
            self._runs.append((None, True))
        for index in range(data_type.num_fields):
            self._add_type(data_type.field(index).type, cell_count * getattr(data_type, "list_size", 0))

    def list_buffer_counts(self, view_buffer_counts: bytes) -> list[tuple[int, bool]]:
        """Return `_runs` for a batch with this `RecordBatch.variadicBufferCounts`."""
        counts = struct.iter_unpack("<q", view_buffer_counts)
        return [(next(counts, (0,))[0] if count is None else count, is_variable) for count, is_variable in self._runs]

    def select_variable_buffers(self, batch: BatchMetadata) -> bytes:
        start, selected = 0, []
        for count, is_variable in self.list_buffer_counts(batch.view_buffer_counts):
            stop = start + _BUFFER.size * count
            if is_variable:
                selected.append(batch.buffers[start:stop])
            start = stop
        return b"".join(selected)


def _read_v4_codec(metadata: bytes, message: int) -> str | None:
    """Arrow 0.17 names the codec in `Message.custom_metadata`, because it has no `RecordBatch.compression`."""
    if field := _find_field(metadata, message, _CUSTOM_METADATA_SLOT):
        vector = _follow_offset(metadata, field)
        for index in range(_read_integer(metadata, "I", vector)):
            entry = _follow_offset(metadata, vector + 4 + 4 * index)
            if _read_vector(metadata, entry, _KEY_SLOT, 1) == b"ARROW:experimental_compression":
                name = _read_vector(metadata, entry, _VALUE_SLOT, 1).decode("latin-1").lower()
                return name if name in _CODECS else None
    return None


def _read_message(source: pa.NativeFile, offset: int, file_size: int) -> tuple[BatchMetadata | None, int]:
    """Return the metadata of the message at `offset` if it is a whole batch, and the offset of the next message."""
    prefix = source.read_at(8, offset)
    prefix_size = 8 if prefix.startswith(_CONTINUATION_MARKER) else 4
    metadata_size, offset = _read_integer(prefix, "I", prefix_size - 4), offset + prefix_size
    if not metadata_size or offset + metadata_size > file_size:
        return None, offset + metadata_size
    metadata, body_start = source.read_at(metadata_size, offset), offset + metadata_size
    message = _follow_offset(metadata, 0)
    body_size = max(_read_long_field(metadata, message, _BODY_LENGTH_SLOT), 0)
    header_type, next_offset = metadata[_find_field(metadata, message, _HEADER_TYPE_SLOT)], body_start + body_size
    if next_offset > file_size or header_type not in (_DICTIONARY_BATCH_TYPE, _RECORD_BATCH_TYPE):
        return None, next_offset
    batch = _follow_offset(metadata, _find_field(metadata, message, _HEADER_SLOT))
    is_v4 = _read_byte_field(metadata, message, _VERSION_SLOT) == pa.ipc.MetadataVersion.V4
    dictionary_id, is_delta, codec = None, False, _read_v4_codec(metadata, message) if is_v4 else None
    if header_type == _DICTIONARY_BATCH_TYPE:
        dictionary_id = _read_long_field(metadata, batch, _DICTIONARY_ID_SLOT)
        is_delta = bool(_read_byte_field(metadata, batch, _IS_DELTA_SLOT))
        batch = _follow_offset(metadata, _find_field(metadata, batch, _DICTIONARY_DATA_SLOT))
    if field := _find_field(metadata, batch, _COMPRESSION_SLOT):
        codec = _CODECS[_read_byte_field(metadata, _follow_offset(metadata, field), _CODEC_SLOT)]
    return BatchMetadata(
        body_start=body_start,
        body_size=body_size,
        row_count=_read_long_field(metadata, batch, _LENGTH_SLOT),
        nodes=_read_vector(metadata, batch, _NODES_SLOT, _NODE.size),
        buffers=_read_vector(metadata, batch, _BUFFERS_SLOT, _BUFFER.size),
        view_buffer_counts=_read_vector(metadata, batch, _VIEW_COUNTS_SLOT, 8),
        codec=codec,
        dictionary_id=dictionary_id,
        is_delta=is_delta,
        is_v4=is_v4,
    ), next_offset


def _read_blocks(source: pa.NativeFile, blocks: Iterable[tuple[int, ...]]) -> Iterator[BatchMetadata]:
    size = source.size()
    return filter(None, (_read_message(source, offset, size)[0] for offset, *_ in blocks if 0 <= offset < size))


def read_batch_metadata(source: pa.NativeFile, *, is_remote: bool) -> Iterator[BatchMetadata]:
    """Yield that of each record batch in order, and of each dictionary. See `CORRUPTION_ERRORS`.

    If `is_remote`, only the first `_REMOTE_MESSAGE_COUNT` record batches are examined, and the dictionaries before
    them. Dictionaries can be replaced for every batch, so after the second batch they count towards that number.
    """
    max_count = _REMOTE_MESSAGE_COUNT if is_remote else None
    if source.read_at(len(FILE_MAGIC), 0) == FILE_MAGIC:
        blocks = _read_footer_blocks(source)[0] + _read_footer_blocks(source, _DICTIONARIES_SLOT)[0]
        yield from _read_blocks(source, blocks[:max_count])
        return
    offset, count, size = 0, 0, source.size()
    while offset < size and count != max_count:
        batch, offset = _read_message(source, offset, size)
        if batch:
            count += batch.dictionary_id is None or count >= 2
            yield batch


def _select_measured_batches(source: pa.NativeFile, *, is_remote: bool) -> Iterable[BatchMetadata]:
    """A writer compresses all batches or none, so the footer of an uncompressed file identifies its largest two.

    Of a remote compressed file, the two that are stored largest stand for the others.
    """
    if source.read_at(len(FILE_MAGIC), 0) == FILE_MAGIC:
        largest = list(_read_blocks(source, heapq.nlargest(2, _read_footer_blocks(source)[0], key=itemgetter(2))))
        if is_remote or not any(batch.codec for batch in largest):
            blocks = _read_footer_blocks(source, _DICTIONARIES_SLOT)[0][: _REMOTE_MESSAGE_COUNT if is_remote else None]
            return itertools.chain(largest, _read_blocks(source, blocks))
    return read_batch_metadata(source, is_remote=is_remote)


def _measure_batch(
    source: pa.NativeFile,
    batch: BatchMetadata,
    layout: _BatchLayout,
    open_ranges: Callable[[list[ByteRange]], pa.NativeFile] | None,
) -> int:
    """Return what Arrow allocates for the batch."""
    byte_count, buffers = batch.body_size, batch.buffers
    if batch.codec is None:
        return byte_count
    if batch.dictionary_id is None:
        byte_count += round(layout.row_byte_count * batch.row_count)
        buffers = layout.select_variable_buffers(batch)
    # A compressed buffer starts with its uncompressed length, or with -1 if it is stored as it is.
    starts = [start for start, size in _BUFFER.iter_unpack(buffers) if size > 8 and 0 <= start <= batch.body_size - 8]
    ranges = [(batch.body_start + start, batch.body_start + start + 8) for start in starts]
    if open_ranges and batch.dictionary_id is None:
        source = open_ranges(ranges)
    lengths = (_read_integer(source.read_at(8, start), "q", 0) for start, _ in ranges)
    return byte_count + sum(max(length, 0) for length in lengths)


def measure_batch_bytes(
    source: pa.NativeFile,
    report_progress: Callable[[], None] = lambda: None,
    open_ranges: Callable[[list[ByteRange]], pa.NativeFile] | None = None,
) -> BatchSizes:
    """No batch is read. Corrupt metadata ends the search, and is left for Arrow's reader to report.

    `open_ranges` is given for a remote file. It returns an input that requests the ranges concurrently.
    """
    types = open_batches(source)[0].types
    layouts = {is_v4: _BatchLayout(types, is_v4) for is_v4 in (False, True)}
    byte_counts: dict[int | None, list[int]] = {}
    compressed_sizes = [(0, 0), (0, 0)]
    with suppress(*CORRUPTION_ERRORS):
        for batch in _select_measured_batches(source, is_remote=open_ranges is not None):
            counts = byte_counts.setdefault(batch.dictionary_id, [0])
            counts.append(
                _measure_batch(source, batch, layouts[batch.is_v4], open_ranges) + batch.is_delta * counts[-1]
            )
            if batch.codec and batch.dictionary_id is None:
                compressed_sizes.append((counts[-1], batch.body_size))
            report_progress()
    peak_byte_count = sum(sum(heapq.nlargest(2, counts)) for counts in byte_counts.values())
    exempt_byte_count = 2 * min(_EXEMPT_STORED_BYTES, *(size for _, size in heapq.nlargest(2, compressed_sizes)))
    return BatchSizes(peak_byte_count, sum(byte_counts.get(None, ())), exempt_byte_count)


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
