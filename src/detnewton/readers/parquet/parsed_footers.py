"""Parses a Parquet footer once for all splits of its file that are open at the same time.

With thousands of row groups, parsing takes longer than decoding one split's rows.
"""

import threading
from collections.abc import Sequence
from typing import NamedTuple
from weakref import WeakValueDictionary

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xxhash

from detnewton.numerics.native import call_kernel
from detnewton.readers.parquet.kernels.fields import ABSENT, STACK_SHAPE, Codec, Job, encode_path

_SCHEMA_ELEMENT, _SCHEMA_FIELDS = (2,), [(1,), (3,), (5,), (6,), (10, 10, 2)]
"""Thrift field ids: `type`, `repetition_type`, `num_children`, `converted_type`, and an integer type's `isSigned`."""
CHUNK_METADATA, _CHUNK_FIELDS = (4, 1, 3), [(1,), (4,), (5,), (6,), (7,), (9,), (11,), (12, 3)]
"""`type`, `codec`, `num_values`, both total sizes, the data and dictionary page offsets, and `null_count`."""
_REQUIRED, _OPTIONAL, _REPEATED = range(3)
_UNSIGNED_TYPES = range(11, 15)
"""The converted types from UINT_8 to UINT_64."""
_TRAILER_BYTES = 8
_MAX_THRIFT_BYTES = 2**31 - 1


class ChunkTable(NamedTuple):
    """The column chunks of a file. The first three arrays are by row group and by leaf column."""

    jobs: np.ndarray
    """A `Job` for each chunk, with a file offset as its source. None is supported if the footer is inconsistent."""
    uncompressed_sizes: np.ndarray
    null_counts: np.ndarray
    """An unknown size or count is at most 0."""
    is_optional: np.ndarray
    """For each leaf: whether it may be null although its parent is not."""
    row_counts: np.ndarray
    """For each row group."""


class ParsedFooter:
    """Each part is computed at its first use, by one thread. A failure is not remembered."""

    def __init__(self, footer: bytes, file_size: int) -> None:
        self._footer, self._file_size = footer, file_size
        self._lock = threading.Lock()
        self._reader: pq.ParquetReader | None = None
        self._chunks: ChunkTable | None = None

    def get_reader(self) -> pq.ParquetReader:
        """Return a reader of the metadata and the schema, which cannot read rows."""
        with self._lock:
            if self._reader is None:
                # Arrow's default limit of 100 MB would refuse a long metadata value as corrupt.
                max_string_bytes = min(max(len(self._footer), 1), _MAX_THRIFT_BYTES)
                with pa.BufferReader(self._footer) as source:
                    self._reader = open_parquet_reader(source, thrift_string_size_limit=max_string_bytes)
            return self._reader

    def get_chunks(self) -> ChunkTable:
        """Return arrays that the caller must not change."""
        metadata = self.get_reader().metadata
        with self._lock:
            if self._chunks is None:
                self._chunks = self._build_chunks(metadata)
            return self._chunks

    def _build_chunks(self, metadata: pq.FileMetaData) -> ChunkTable:
        """Arrow's accessors take microseconds for each chunk, and abort the process if its statistics are corrupt."""
        footer = np.frombuffer(self._footer, np.uint8)[-metadata.serialized_size - _TRAILER_BYTES :]
        shape = metadata.num_row_groups, metadata.num_columns
        jobs = np.zeros((*shape, len(Job)), np.int64)
        row_counts = np.array([metadata.row_group(index).num_rows for index in range(shape[0])], np.int64)
        elements = read_records(footer, _SCHEMA_ELEMENT, _SCHEMA_FIELDS, 1 + 8 * metadata.num_columns)
        leaves = elements[(elements[:, 0] != ABSENT) & (elements[:, 2] <= 0)]
        types, repetitions, _, converted_types, is_signed = leaves.T
        chunks = read_records(footer, CHUNK_METADATA, _CHUNK_FIELDS, shape[0] * shape[1])
        if len(types) != shape[1] or len(chunks) != shape[0] * shape[1]:
            zeros = np.zeros(shape, np.int64)
            return ChunkTable(jobs, zeros, zeros, np.zeros(shape[1], bool), row_counts)
        chunk_types, *values, null_counts = chunks.T.reshape(len(_CHUNK_FIELDS), *shape)
        codecs, entry_counts, uncompressed_sizes, sizes, data_offsets, dictionary_offsets = values
        starts = np.minimum(np.where(dictionary_offsets > 0, dictionary_offsets, data_offsets), data_offsets)
        fields = jobs.transpose(2, 0, 1)
        fields[[Job.SOURCE_ADDRESS, Job.BYTE_COUNT, Job.CODEC, Job.ENTRY_COUNT]] = starts, sizes, codecs, entry_counts
        fields[Job.PHYSICAL_TYPE], fields[Job.CONVERTED_TYPE] = types, converted_types
        if len(elements) == 1 + len(leaves):
            fields[Job.MAX_DEFINITION_LEVEL] = repetitions != _REQUIRED
            fields[Job.MAX_REPETITION_LEVEL] = repetitions == _REPEATED
        else:
            levels = [(column.max_definition_level, column.max_repetition_level) for column in metadata.schema]
            fields[Job.MAX_DEFINITION_LEVEL], fields[Job.MAX_REPETITION_LEVEL] = np.transpose(levels)
        # The kernels take an integer's range from its converted type, which writers state beside the logical type.
        is_unsigned = (converted_types >= _UNSIGNED_TYPES.start) & (converted_types < _UNSIGNED_TYPES.stop)
        is_supported = (chunk_types == types) & (is_unsigned | (is_signed != 0)) & (repetitions >= _REQUIRED)
        is_supported &= (codecs == Codec.UNCOMPRESSED) | (codecs == Codec.SNAPPY) | (codecs == Codec.ZSTANDARD)
        is_supported &= (starts > 0) & (sizes > 0) & (sizes <= self._file_size - starts) & (repetitions <= _REPEATED)
        fields[Job.IS_SUPPORTED] = is_supported & (row_counts >= 0).all()
        return ChunkTable(jobs, uncompressed_sizes, null_counts, repetitions == _OPTIONAL, row_counts)


_footers: WeakValueDictionary[tuple[int, int], ParsedFooter] = WeakValueDictionary()
"""By the footer's hash and the file's size. An entry lasts only as long as a reader, which has reserved its memory."""
_footers_lock = threading.Lock()


def find_parsed_footer(footer: bytes, file_size: int) -> ParsedFooter:
    """`footer` has the last bytes of a file, from the start of its footer."""
    key = xxhash.xxh3_128_intdigest(footer), file_size
    with _footers_lock:
        return _footers.setdefault(key, ParsedFooter(footer, file_size))


def open_parquet_reader(source: pa.NativeFile, **options: object) -> pq.ParquetReader:
    """`pq.ParquetFile` is avoided because it builds an index of all column names each time it is opened.

    INT96 timestamps are read in microseconds, because nanoseconds overflow outside the years 1677 to 2262.
    """
    reader = pq.ParquetReader()
    reader.open(source, page_checksum_verification=True, coerce_int96_timestamp_unit="us", **options)
    return reader


def read_records(
    footer: np.ndarray, record: tuple[int, ...], fields: Sequence[tuple[int, ...]], max_count: int
) -> np.ndarray:
    return read_struct(footer, record, fields, max_count)[0]


def read_struct(
    content: np.ndarray, record: tuple[int, ...], fields: Sequence[tuple[int, ...]], max_count: int
) -> tuple[np.ndarray, int]:
    """Return the records of the Thrift struct at the start of `content`, and its size in bytes."""
    paths = np.array([encode_path(*record, *field) for field in fields])
    records, count = np.empty((max_count, len(fields)), np.int64), np.empty(2, np.int64)
    call_kernel("read_footer", content, encode_path(*record), paths, np.empty(STACK_SHAPE, np.int64), records, count)
    return records[: max(count[0], 0)], int(count[1])
