"""Reads the column chunks of a Parquet file for the page decoder in `readers.parquet.kernels`."""

import itertools
import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from detnewton.model.struct_fields import FieldPath, get_column
from detnewton.numerics.buffers import allocate_buffer
from detnewton.numerics.layout import ValueType
from detnewton.numerics.native import call_kernel
from detnewton.readers.parquet.kernels.fields import PADDING_BYTES, Codec, Job
from detnewton.readers.parquet.parsed_footers import (
    CHUNK_METADATA,
    ChunkTable,
    ParsedFooter,
    open_parquet_reader,
    read_records,
    read_struct,
)
from detnewton.readers.parquet.span_input import SpanInput
from detnewton.readers.parquet.workspace import allocate_workspace
from detnewton.readers.stores.data_file import DataFile
from detnewton.readers.stores.downloads import ByteRange

FLAT_TYPES = {
    *(pa.bool_(), pa.float32(), pa.float64()),
    *(pa.int8(), pa.int16(), pa.int32(), pa.int64(), pa.uint8(), pa.uint16(), pa.uint32(), pa.uint64()),
}
"""The Arrow types of the numbers that the page decoder reads."""
_PAGE_FIELDS = [(1,), (2,), (3,), (5, 1), (8, 1)]
"""Of a page header: `type`, both sizes, and `num_values` of either version of a data page."""
_MIN_CHUNK_METADATA_BYTES = 8
_PARSED_CHUNK_BYTES = 1500
"""Measured: what Arrow's metadata and the page decoder's jobs take for each column chunk of a file."""
_DICTIONARY_PAGE = 2
_MAX_GAP_BYTES = 2**16
"""Reading such a gap costs less than another read."""
_STREAM_BUFFER_BYTES = 4 * 2**20
_DECODED_CELL_COUNT = 2**19
_TEXT_BATCH_ROW_COUNT = 1024
"""The most cells of text that are decoded at once. Writers check a page's size at such intervals."""
_TEXT_BATCH_BYTES = 4 * 2**20
_TEXT_BATCH_GROWTH = 8
_LARGE_CHUNK_BYTES = 16 * 2**20
_LARGE_NUMERIC_PAGE_BYTES = 32 * 2**20
"""A smaller one fits in a decoding thread's buffers."""
_PAGE_HEADER_BYTES = 2**14, 2**24
"""What is read first, and Arrow's limit. A header is long if its statistics have long cells."""
_PAGE_COPY_COUNT = 4
"""Of a page that is decoded whole: as it is stored and decompressed, and its values, whose buffer grows by doubling."""


class _Page(NamedTuple):
    is_dictionary: bool
    size: int
    stored_size: int
    """0 unless it is compressed."""
    value_count: int


@dataclass
class ParquetLayout:
    file: DataFile
    tail: bytes
    """The file's last bytes, with its footer."""
    footer: ParsedFooter
    leaf_indexes: dict[str, list[int]]
    field_paths: dict[str, FieldPath] = field(default_factory=dict)
    max_sampled_chunk_size: float = math.inf
    """Above it, every page of a remote chunk is measured."""

    @property
    def metadata(self) -> pq.FileMetaData:
        return self.footer.get_reader().metadata

    @property
    def chunks(self) -> ChunkTable:
        return self.footer.get_chunks()

    def get_chunk_sizes(self, row_groups: Sequence[int], leaf: int) -> tuple[np.ndarray, np.ndarray]:
        """Return the value counts and the uncompressed sizes of a column's chunks, as floats. Unknown ones are 0."""
        entry_counts = self.chunks.jobs[row_groups, leaf, Job.ENTRY_COUNT]
        return np.maximum(entry_counts, 0.0), np.maximum(self.chunks.uncompressed_sizes[row_groups, leaf], 0.0)

    def find_null_chunks(self, row_groups: Sequence[int], leaves: np.ndarray) -> np.ndarray:
        """Return whether the footer counts a null, by row group and by leaf."""
        return np.asarray(self.chunks.null_counts[row_groups][:, leaves] > 0)

    def list_chunk_ranges(self, row_groups: list[int], names: list[str]) -> list[ByteRange]:
        """Return the ranges that Arrow reads for the columns `names` of `row_groups`, in sorted order."""
        if not (leaves := [index for name in names for index in self.leaf_indexes.get(name, [])]):
            return []
        jobs = self.chunks.jobs[row_groups][:, leaves]
        starts, sizes = jobs[:, :, Job.SOURCE_ADDRESS].ravel(), jobs[:, :, Job.BYTE_COUNT].ravel()
        return sorted(zip(starts.tolist(), (starts + sizes).tolist(), strict=True))

    def measure_text_pages(self, row_groups: list[int], name: str, report_progress: Callable[[], None]) -> int:
        """Return the memory for decoding the pages of a categorical column, or 0 if they are small.

        A data page of many cells is decoded in batches, which copy little of it. The dictionary is held meanwhile.
        """
        leaf = self.leaf_indexes[name][0]
        row_counts, sizes = self.get_chunk_sizes(row_groups, leaf)
        batch_byte_count = max(map(_count_batch_bytes, sizes * (sizes > _LARGE_CHUNK_BYTES), row_counts), default=0)
        byte_counts = [batch_byte_count]
        for chunk_pages in self._read_large_chunks(row_groups, [leaf], _LARGE_CHUNK_BYTES, report_progress):
            pages = [page for page in chunk_pages if page.size > _TEXT_BATCH_BYTES]
            dictionary_size = sum(page.size for page in pages if page.is_dictionary)
            data_byte_counts = [
                max(page.size + page.stored_size, _count_batch_bytes(page.size, page.value_count))
                for page in pages
                if not page.is_dictionary
            ]
            data_byte_count = max([batch_byte_count, *data_byte_counts])
            byte_counts += _PAGE_COPY_COUNT * dictionary_size, dictionary_size + data_byte_count
        return int(max(byte_counts))

    def measure_numeric_pages(
        self, row_groups: list[int], names: Iterable[str], report_progress: Callable[[], None]
    ) -> int:
        """Return the memory for the largest page of these columns, or 0 if a thread's buffers hold it."""
        leaves = [leaf for name in names for leaf in self.leaf_indexes[name]]
        byte_counts = (
            page.size * (1 + page.is_dictionary) + page.stored_size  # A dictionary's values are copied.
            for pages in self._read_large_chunks(row_groups, leaves, _LARGE_NUMERIC_PAGE_BYTES, report_progress)
            for page in pages
            if page.size > _LARGE_NUMERIC_PAGE_BYTES
        )
        return max(byte_counts, default=0)

    def _read_large_chunks(
        self, row_groups: list[int], leaves: list[int], min_size: int, report_progress: Callable[[], None]
    ) -> Iterator[list[_Page]]:
        """Yield the pages of each chunk above `min_size` bytes.

        Each header of a remote file takes a serial request, so the largest chunk's first page stands for the others.
        That does not apply to a chunk above `max_sampled_chunk_size`.
        """
        sizes, max_count = self.chunks.uncompressed_sizes[row_groups][:, leaves], None if self.file.is_local else 1
        indexes = np.argwhere(sizes > min_size)[np.argsort(-sizes[sizes > min_size], kind="stable")]
        for row, column in indexes[:max_count]:
            yield list(itertools.islice(self._read_pages(row_groups[row], leaves[column], min_size), max_count))
            report_progress()
        for row, column in () if self.file.is_local else np.argwhere(sizes > self.max_sampled_chunk_size):
            pages = []
            for page in self._read_pages(row_groups[row], leaves[column], int(self.max_sampled_chunk_size)):
                pages.append(page)
                report_progress()
            yield pages

    def _read_pages(self, row_group: int, leaf: int, min_byte_count: int) -> Iterator[_Page]:
        """Yield a chunk's pages until the rest has at most `min_byte_count`. The footer states no page sizes."""
        job, remaining_size = self.chunks.jobs[row_group, leaf], int(self.get_chunk_sizes([row_group], leaf)[1][0])
        start, is_compressed = int(job[Job.SOURCE_ADDRESS]), bool(job[Job.CODEC] != Codec.UNCOMPRESSED)
        with self.file.open_metadata_input() as source:
            headers = _read_page_headers(source, start, min(start + int(job[Job.BYTE_COUNT]), self.file.size))
            for page_type, size, stored_size, *value_counts in headers:
                size = min(size, remaining_size)
                yield _Page(
                    page_type == _DICTIONARY_PAGE, size, min(stored_size, size) * is_compressed, max(value_counts)
                )
                if (remaining_size := remaining_size - size) <= min_byte_count:
                    return


@dataclass(frozen=True)
class SpanPages:
    """Consecutive row groups, which start at row `first_row` of their file."""

    layout: ParquetLayout
    row_groups: list[int]
    first_row: int
    input: SpanInput
    names: list[str]
    """The stored columns that may be read."""

    def list_chunk_ranges(self) -> list[ByteRange]:
        return self.layout.list_chunk_ranges(self.row_groups, self.names)

    def plan_jobs(self, names: Sequence[str | None], rows: range) -> np.ndarray:
        """Return the jobs that decode `rows` of flat columns, by row group and by name. None is not supported."""
        leaves = np.array([-1 if name is None else self.layout.leaf_indexes.get(name, [-1])[0] for name in names])
        jobs = self.plan_leaf_jobs(leaves, rows)
        has_entry_per_row = jobs[:, :, Job.ENTRY_COUNT] == self.list_row_counts(rows)[:, None]
        jobs[:, :, Job.IS_SUPPORTED] &= (leaves >= 0) & has_entry_per_row & (jobs[:, :, Job.MAX_REPETITION_LEVEL] == 0)
        return jobs

    def plan_leaf_jobs(self, leaves: np.ndarray, rows: range) -> np.ndarray:
        """Return the jobs that decode `rows`, by row group and by leaf column."""
        row_groups, start_rows, stop_rows = self._locate_rows(rows)
        jobs = self.layout.chunks.jobs[row_groups[:, None], leaves]
        jobs[:, :, Job.START_ROW], jobs[:, :, Job.STOP_ROW] = start_rows[:, None], stop_rows[:, None]
        return np.asarray(jobs)

    def list_row_counts(self, rows: range) -> np.ndarray:
        """Return the total row count of each row group that has some of `rows`."""
        return np.asarray(self.layout.chunks.row_counts[self._locate_rows(rows)[0]])

    def _locate_rows(self, rows: range) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """Return the row groups that have some of `rows`, and the start and the stop of those rows within each."""
        row_groups = np.array(self.row_groups)
        row_counts = self.layout.chunks.row_counts[row_groups]
        first_rows = self.first_row + row_counts.cumsum() - row_counts
        start_rows, stop_rows = np.maximum(rows.start - first_rows, 0), np.minimum(rows.stop - first_rows, row_counts)
        is_used = start_rows < stop_rows
        return row_groups[is_used], start_rows[is_used], stop_rows[is_used]

    def read_chunks(self, jobs: np.ndarray) -> list[pa.Buffer]:
        """Replace the file offsets in `jobs` by addresses, which are valid as long as the returned buffers."""
        if len(self.layout.tail) == self.layout.file.size:
            jobs[:, :, Job.SOURCE_ADDRESS] += (content := pa.py_buffer(self.layout.tail)).address
            return [content]
        offsets = jobs[:, :, Job.SOURCE_ADDRESS]
        order = offsets.argsort(axis=None)
        starts = offsets.ravel()[order]
        stops = np.maximum.accumulate(starts + jobs[:, :, Job.BYTE_COUNT].ravel()[order])
        max_gap = _MAX_GAP_BYTES * self.layout.file.is_local  # A remote file may not have requested a gap.
        is_merged = starts[1:] - stops[:-1] <= np.minimum(2 * (stops - starts)[1:], max_gap)
        bounds = np.concatenate([[0], 1 + np.flatnonzero(~is_merged), [len(starts)]])
        starts, stops = starts[bounds[:-1]], stops[bounds[1:] - 1]
        buffers = self.input.read_ranges(list(zip(starts.tolist(), stops.tolist(), strict=True)))
        offsets += ([buffer.address for buffer in buffers] - starts)[starts.searchsorted(offsets, "right") - 1]
        return buffers

    def decode_columns(self, names: list[str], rows: range, dtype: np.dtype) -> Iterator[tuple[str, np.ndarray]]:
        """Yield those of the stored columns `names` that the page decoder accepts, as `decode_jobs` does.

        Their types must be among `FLAT_TYPES`.
        """
        if names:
            for index, values in self.decode_jobs(self.plan_jobs(names, rows), len(rows), dtype):
                yield names[index], values

    def decode_jobs(self, jobs: np.ndarray, row_count: int, dtype: np.dtype) -> Iterator[tuple[int, np.ndarray]]:
        """Yield the index and the values of each flat column of `jobs` that the float type `dtype` holds exactly.

        A null is NaN. Each array is valid until the next is requested.
        """
        batch_size, value_type = max(_DECODED_CELL_COUNT // row_count, 1), ValueType[dtype.name.upper()]
        batch_size = min(batch_size, jobs.shape[1])
        is_small = batch_size * jobs[:, :, Job.BYTE_COUNT].sum(axis=0) <= _LARGE_CHUNK_BYTES
        columns = np.flatnonzero(jobs[:, :, Job.IS_SUPPORTED].all(axis=0) & is_small)
        # A column that needs float64 in place of float32 also overwrites the next one, which is decoded later.
        buffer = allocate_buffer(((batch_size - 1) * dtype.itemsize + 8) * row_count + PADDING_BYTES)
        values = buffer[: batch_size * row_count * dtype.itemsize].view(dtype).reshape(batch_size, row_count)
        targets = values.ctypes.data + np.arange(batch_size) * row_count * dtype.itemsize
        workspace, is_null = allocate_workspace(jobs), np.empty(row_count, np.uint8)
        for start in range(0, len(columns), batch_size):
            batch = columns[start : start + batch_size]
            batch_jobs, value_types = jobs.transpose(1, 0, 2).take(batch, axis=0), np.full(len(batch), value_type.value)
            buffers = self.read_chunks(batch_jobs)
            call_kernel("decode_columns", batch_jobs, workspace, targets, value_types, is_null)
            del buffers
            for index in np.flatnonzero(value_types == value_type):
                yield int(batch[index]), values[index]

    def read_batches(self, name: str, row_count: int) -> Iterator[pa.Array]:
        """Yield a column in batches of `row_count` rows, without holding its whole chunk."""
        return (batch for _, batch in self._decode_batches(name, row_count))

    def read_text_batches(self, name: str, max_row_count: int) -> Iterator[pa.Array] | None:
        """Return a column of text in batches of bounded size, or None if it is small even if every cell is the longest.

        Small chunks are decoded as dictionaries, which repeat no cell. Otherwise each batch sizes the next.
        """
        row_counts, sizes = self.layout.get_chunk_sizes(self.row_groups, self.layout.leaf_indexes[name][0])
        if row_counts @ sizes <= _LARGE_CHUNK_BYTES:
            return None
        is_small = sizes.sum() <= _TEXT_BATCH_BYTES and row_counts.sum() <= max_row_count
        return self._decode_text(name, max_row_count if is_small else 0)

    def _decode_text(self, name: str, dictionary_row_count: int) -> Iterator[pa.Array]:
        dictionaries = []
        if dictionary_row_count:
            # Arrow cannot decode the delta encodings as dictionaries. Any other error recurs below.
            with suppress(OSError, NotImplementedError):
                leaves = self.layout.leaf_indexes[name]
                dictionaries = [
                    batch for _, batch in self._decode_batches(name, dictionary_row_count, read_dictionary=leaves)
                ]
        if dictionaries:  # Unlike the reader, `from_arrays` validates the indices.
            yield from (pa.DictionaryArray.from_arrays(batch.indices, batch.dictionary) for batch in dictionaries)
            return
        for reader, batch in self._decode_batches(name, _TEXT_BATCH_GROWTH):
            growth = min(_TEXT_BATCH_BYTES / (batch.get_total_buffer_size() + 1), _TEXT_BATCH_GROWTH)
            reader.set_batch_size(min(math.ceil(growth * max(len(batch), 1)), _TEXT_BATCH_ROW_COUNT))
            yield batch

    def _decode_batches(
        self, name: str, row_count: int, **options: object
    ) -> Iterator[tuple[pq.ParquetReader, pa.Array]]:
        metadata, leaves = self.layout.metadata, self.layout.leaf_indexes[name]
        with self.input.open_input() as source:
            options |= {"buffer_size": _STREAM_BUFFER_BYTES, "pre_buffer": False}
            reader = open_parquet_reader(source, metadata=metadata, **options)
            for batch in reader.iter_batches(row_count, self.row_groups, leaves, use_threads=False):
                yield reader, get_column(batch, self.layout.field_paths, name)


def _count_batch_bytes(size: float, cell_count: float) -> float:
    """Return the memory for decoding one batch of `cell_count` texts that have `size` bytes, or 0 if it is small."""
    batch_size = size * _TEXT_BATCH_ROW_COUNT / max(cell_count, _TEXT_BATCH_ROW_COUNT)
    return _PAGE_COPY_COUNT * batch_size if batch_size > _TEXT_BATCH_BYTES else 0


def _read_page_headers(source: pa.NativeFile, start: int, stop: int) -> Iterator[list[int]]:
    """Yield `_PAGE_FIELDS` of each page in `range(start, stop)`. An invalid header is left for Arrow to report."""
    while 0 < start < stop:
        for max_byte_count in _PAGE_HEADER_BYTES:
            content = np.frombuffer(source.read_at(min(max_byte_count, stop - start), start), np.uint8)
            headers, header_size = read_struct(content, (), _PAGE_FIELDS, 1)
            if len(headers):
                break
        if not len(headers) or headers[0, 1:3].min() < 0:
            return
        yield headers[0].tolist()
        start += header_size + int(headers[0, 2])


def measure_chunks(footer: bytes) -> tuple[int, bool]:
    """Return the memory of the parsed footer, and whether `ParquetLayout` may find large pages.

    This is much faster than opening the file with Arrow, and takes little memory.
    """
    sizes = read_records(
        np.frombuffer(footer, np.uint8), CHUNK_METADATA, [(6,)], len(footer) // _MIN_CHUNK_METADATA_BYTES
    )
    may_have_large_pages = not len(sizes) or bool(sizes.max() > min(_LARGE_CHUNK_BYTES, _LARGE_NUMERIC_PAGE_BYTES))
    return _PARSED_CHUNK_BYTES * len(sizes), may_have_large_pages
