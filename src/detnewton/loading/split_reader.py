"""Division of a split into chunks of consecutive rows, which `chunk_loader.py` loads."""

import dataclasses
import heapq
import itertools
import math
import sys
import threading
from collections.abc import Callable, Hashable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from dataclasses import dataclass, replace
from functools import lru_cache, partial
from typing import NamedTuple, Protocol

import msgspec
import numpy as np
import xxhash

from detnewton.datasets.fingerprint import read_missing_pages
from detnewton.datasets.listing import measure_split
from detnewton.datasets.partitions import is_added_field
from detnewton.datasets.snapshots import DataFile
from detnewton.errors import DetnewtonError, InputError, MemoryLimitError, MissingIndicatorError
from detnewton.formats.settings import DETECTED_DIALECT, DataSettings
from detnewton.formats.splits import Split, SplitSize, sum_sizes
from detnewton.loading.chunk_loader import ChunkLoader
from detnewton.loading.chunks import Chunk, ChunkRoles, ChunkSummary, Segment
from detnewton.loading.column_plans import ColumnPlan, Schema, plan_columns
from detnewton.loading.corrections import compute_corrections, select_readable_corrections
from detnewton.loading.encoding_advice import explain_error
from detnewton.loading.encoding_evidence import collect_evidence
from detnewton.loading.id_blocks import SnapshotDictionaries, load_id_blocks
from detnewton.loading.merged_segments import MergedSegment, count_files
from detnewton.model.encoding import Encoding, group_feature_names
from detnewton.model.id_types import StoredIdColumn
from detnewton.model.scoring import fold_column_name
from detnewton.numerics.parallel import map_in_threads
from detnewton.numerics.split_rows import SplitRows
from detnewton.numerics.tile_memory import TileMemory
from detnewton.objective.corrections import Correction
from detnewton.objective.id_fields import divide_columns
from detnewton.readers.arrow.batches import BatchSizes, measure_batch_bytes
from detnewton.readers.columns import (
    get_role_columns,
    match_columns,
    narrow_settings,
    select_features,
)
from detnewton.readers.encoded_columns import encode_span
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.id_columns import count_list_entries, list_stored_id_columns
from detnewton.readers.merged_files import MergedFile, MergeLimits, group_small_files, merge_files
from detnewton.readers.names import FileFormat, get_codec
from detnewton.readers.parquet.byte_ranges import measure_footer, read_tail
from detnewton.readers.parquet.pages import measure_chunks
from detnewton.readers.roles import RoleReader
from detnewton.readers.row_ranges import read_split_spans, slice_span
from detnewton.readers.stores.direct_io import bypass_page_cache
from detnewton.readers.stores.downloads import READ_AHEAD_BYTES
from detnewton.readers.stores.hadoop_checksums import rule_out_checksums
from detnewton.readers.table_file import MAX_SPAN_BYTES, SPAN_BYTES
from detnewton.readers.tables import TableFile, is_empty_file, open_stored_table, open_table, prefetch_schema
from detnewton.row_filter.tree import list_filter_columns

PARSER_SHARE = 0.25
"""Of the memory limit, for all CSV, Arrow and remote files that are being read."""
_PARSER_RATIO = 8
"""The memory that parsing a small file takes, as a multiple of its size."""
_COMPRESSED_CSV_RATIO = 1024
"""Such a file does not state its decompressed size, so this is about the largest ratio of gzip."""
_SPAN_DIVISOR = 6
"""Two spans are referenced at once, and the heaps of the parser threads hold about twice as much again."""
_MIN_SPAN_BYTES = 8 * 2**20
_PACKED_ROW_COUNT = 32_768
_MIN_PACKED_COLUMN_COUNT, _MAX_PACKED_COLUMN_COUNT = 2**11, 2**14
"""Of all files of a chunk. A load references two chunks' files."""
_OPEN_COLUMN_BYTES = 2**12
"""What an open Parquet file takes for each column."""
_PACKED_COLUMN_BYTES = 2**16
"""Of a chunk's maximum size for each such column, so that the open files take an eighth of that size."""
_MERGED_COLUMN_BYTES = 2**16
"""For each feature, of a file that is read whole and merged. Larger column chunks amortise the opening of a file."""
_UNMEASURED_FILE_BYTES = 2**19
"""Neither the footer nor a numeric page of a smaller Parquet file is large, so a packed one is not read for that."""
_PARSER_BYTES = 160 * 2**20
"""The measured peak of the CSV blocks that are read ahead, their tables, and the heaps of the parser threads."""
_PARSED_COLUMN_BYTES = 2 * _PACKED_ROW_COUNT * 14
"""The text and the offsets of two spans: one is parsed while the previous one is still referenced."""
_REMOTE_FILE_COUNT = 16
"""The files of a packed split whose first requests overlap. Parsing in those threads would contend for the GIL."""
_RECEIVING_SHARE = 0.9
"""Of a remote chunk's progress. The leader deals more splits as it rises, so the link does not wait for decoding."""
_LOCAL_READING_SHARE = 0.2
_TEXT_CELL_BYTES = 4
_PROBED_FILE_BYTES = 2**20
_MAX_PARTIAL_PAGE_COUNT = 16
_MAX_BATCH_SHARE = 0.625
"""Of the memory limit, for the Arrow batches that one read holds."""
_MAX_EXEMPT_BATCH_SHARE = 0.75
"""Reserved instead for batches that are admitted only because of `BatchSizes.exempt_byte_count`."""
_FOOTER_OVERHEAD_BYTES = 230 * 10**6
"""What a reading process leaves of the documented overhead. A footer beyond it and the limit is certain not to fit."""
_MAX_UNRESERVED_FOOTER_BYTES, _UNRESERVED_FOOTER_SHARE = 16 * 2**20, 1 / 64
"""A parsed footer below either fits in the overhead or in the limit's reserve."""
_MEASURED_REMOTE_FILE_BYTES = _PARSER_BYTES // 8
"""Measuring a smaller one would multiply its requests. Unless it compresses over 8 times, the overhead covers it."""
_SIZE_FIELDS = "row_byte_count", "slot_count", "buffer_row_byte_count", "list_names"


class Verification(Protocol):
    """Hashes the bytes that the loads of one split read. A method that verifies raises a `DetnewtonError`."""

    digest: int
    """Of the expected fingerprints, or 0 if none is expected yet."""

    @property
    def is_passed(self) -> bool:
        """Whether `verify_reads` has succeeded for `digest` since the last `start_reading`."""

    def adopt_expectation(self, other: "Verification") -> None:
        """Expect what `other` expects. This does not block."""

    def start_reading(self, files: tuple[DataFile, ...]) -> tuple[DataFile, ...]:
        """Return equal files whose reads are hashed."""

    def verify_reads(self, report_progress: Callable[[], None]) -> None:
        """Verify every byte that was read from those files. This reads the rest of the blocks that they belong to."""

    def verify_failed_reads(self) -> None:
        """Verify the files, and the bytes that were read from them before a decoding error."""

    def verify_whole_files(self) -> None:
        """Verify the files by a separate read, whose result is cached."""


class SplitSource(NamedTuple):
    split: Split
    files: tuple[DataFile, ...]
    """One for each of `split.files`."""
    snapshot: str
    age: int
    is_speculative: bool
    verification: Verification | None = None
    corrections: tuple[Correction, ...] = ()

    def check_unchanged(self) -> None:
        """Raise `DataUnavailableError` if a file is no longer the one that was listed."""
        for file in self.files:
            with translate_read_errors(f"file {file.path}"):
                file.check_unchanged()

    def count_reads(self, count_bytes: Callable[[int], None]) -> "SplitSource":
        return self._replace(files=tuple(file.count_reads(count_bytes) for file in self.files))

    def start_reading(self) -> "SplitSource":
        """Return the source to decode. No result may be used until its `verify_reads` has returned."""
        if self.files[0].is_local and len(self.files) == 1:  # For small files, this would cost as much as the read.
            self.check_unchanged()
        return self._replace(files=self.verification.start_reading(self.files)) if self.verification else self

    def verify_reads(self, report_progress: Callable[[], None]) -> None:
        self.check_unchanged()
        if self.verification:
            self.verification.verify_reads(report_progress)

    def verify_whole_files(self) -> None:
        self.check_unchanged()
        if self.verification:
            self.verification.verify_whole_files()

    def may_have_corrupt_response(self, error: Exception) -> bool:
        """Return whether `error` may be due to an object store's response, so that a second read can succeed."""
        return isinstance(error, InputError) and not self.files[0].is_local

    def attribute_failure(self, error: Exception, size: SplitSize) -> tuple[Exception, SplitSize]:
        """Return `error` and `size`, unless they may be those of other bytes than the expected ones."""
        if self.verification and not isinstance(error, InputError):
            return error, SplitSize()
        try:
            self.check_unchanged()
            if self.verification:
                self.verification.verify_failed_reads()
        except DetnewtonError as cause:
            return cause.with_traceback(None) if isinstance(error, InputError) else error, SplitSize()
        return error, size

    @property
    def response_byte_count(self) -> int:
        """A bound on the responses of an object store that a load keeps between chunks."""
        return 0 if self.files[0].is_local else min(math.ceil(self.split.byte_count), READ_AHEAD_BYTES)


def estimate_parser_bytes(source: SplitSource, feature_count: int) -> int:
    """Return the memory that reading takes between chunks: CSV and Arrow rows are parsed before they are counted."""
    files = (file for file in source.files if not file.is_splittable)
    byte_count = sum(file.size * (_COMPRESSED_CSV_RATIO if get_codec(file.path) else _PARSER_RATIO) for file in files)
    return source.response_byte_count + min(byte_count, _PARSER_BYTES + _PARSED_COLUMN_BYTES * feature_count)


def estimate_open_file_bytes(source: SplitSource, feature_count: int, row_capacity: int) -> int:
    """Return the memory of the files that a load keeps open. Its chunks take up to half of `row_capacity`."""
    file_count = 2 * _count_packed_files(row_capacity // 2, feature_count) if len(source.files) > 1 else 0
    file_bytes = _OPEN_COLUMN_BYTES * (32 + feature_count)
    merged_byte_count = int(source.split.byte_count) if file_count else 0
    return max(min(file_count * file_bytes, max(len(source.files) * file_bytes, merged_byte_count)), 1)


def _count_packed_columns(max_byte_count: int) -> int:
    return min(max(max_byte_count // _PACKED_COLUMN_BYTES, _MIN_PACKED_COLUMN_COUNT), _MAX_PACKED_COLUMN_COUNT)


def _count_packed_files(max_byte_count: int, feature_count: int) -> int:
    """Return how many files a chunk of up to `max_byte_count` may span."""
    return max(_count_packed_columns(max_byte_count) // (32 + feature_count), 1)


def _choose_merge_limits(max_byte_count: int, feature_count: int) -> MergeLimits:
    """The merged files of a chunk take no more memory than its open files would."""
    buffer_byte_count = _count_packed_columns(max_byte_count) * _OPEN_COLUMN_BYTES // 2
    file_byte_count = min(_MERGED_COLUMN_BYTES * (1 + feature_count), buffer_byte_count // 4)
    return MergeLimits(file_byte_count, _count_packed_files(max_byte_count, feature_count), buffer_byte_count)


def choose_profile_merge_limits(max_span_bytes: int, column_count: int) -> MergeLimits:
    """Return those of a load whose `choose_span_bytes` is `max_span_bytes`."""
    return _choose_merge_limits(_SPAN_DIVISOR * max_span_bytes, column_count)


def choose_span_bytes(byte_count: int) -> int:
    """Return the size of the CSV and Arrow spans of a read whose chunks or buffers may take `byte_count`."""
    return min(max(byte_count // _SPAN_DIVISOR, _MIN_SPAN_BYTES), MAX_SPAN_BYTES)


def estimate_profile_bytes(source: SplitSource, column_count: int) -> int:
    """Return the memory that profiling takes. Of a Parquet file, it decodes whole columns of a row group."""
    return max(estimate_parser_bytes(source, column_count), min(round(8 * source.split.byte_count), _PARSER_BYTES))


def check_batch_bytes(
    source: SplitSource,
    memory_limit: int,
    categorical_names: Sequence[str],
    report_progress: Callable[[], None] = lambda: None,
    matrix_byte_count: int = 0,
    numeric_names: Sequence[str] = (),
    min_required_limit: int = 0,
) -> int:
    """Return the memory for the split's Arrow batches or large Parquet pages. Raise `MemoryLimitError` if too large.

    `matrix_byte_count` of `memory_limit` cannot be reserved for them. It is an upper estimate, so it causes no refusal.
    The error names a limit that suffices for all of the split's files, and is at least `min_required_limit`.
    """

    def measure_file(file: DataFile) -> BatchSizes:
        if file.is_splittable:
            is_tiny = len(source.files) > 1 and file.size <= _UNMEASURED_FILE_BYTES
            names = numeric_names if _is_measurable(file) and not is_tiny else ()
            return _measure_file_pages(file, source.split, categorical_names, names, report_progress, memory_limit)
        return _measure_file_batches(file, report_progress)

    sizes = list(map_in_threads(measure_file, source.files, choose_file_thread_count(source)))
    # Parquet needs no parser, so a page may also take that part of the process's overhead.
    required_limits = [
        math.ceil(
            (size.peak_byte_count - size.exempt_byte_count - _PARSER_BYTES * file.is_splittable) / _MAX_BATCH_SHARE
        )
        * (size.peak_byte_count > _PARSER_BYTES)
        for file, size in zip(source.files, sizes, strict=True)
    ]
    footer_byte_counts = [size.footer_byte_count for size in sizes]
    if (footer_byte_count := max(footer_byte_counts)) > memory_limit + _FOOTER_OVERHEAD_BYTES:
        source.verify_whole_files()
        file = source.files[int(np.argmax(footer_byte_counts))]
        required_memory_limit = max(footer_byte_count - _FOOTER_OVERHEAD_BYTES, *required_limits, min_required_limit)
        raise MemoryLimitError(
            f"file {file.path}: its footer needs {footer_byte_count / 1e6:.0f} MB, which is too much for "
            f"memory_limit={memory_limit / 1e6:.0f}MB: write larger row groups, or raise --memory-limit to "
            f"{math.ceil(required_memory_limit / 1e6)}MB",
            required_memory_limit,
        )
    if required_limits[index := int(np.argmax(required_limits))] > memory_limit:
        source.verify_whole_files()
        file, required_memory_limit = source.files[index], max(required_limits[index], min_required_limit)
        unit = "pages" if file.is_splittable else "batches"
        subject = "the pages of its columns" if file.is_splittable else "its record batches"
        raise MemoryLimitError(
            f"file {file.path}: {subject} need {sizes[index].peak_byte_count / 1e6:.0f} MB at once, which is too much "
            f"for memory_limit={memory_limit / 1e6:.0f}MB: write smaller {unit}, or raise the limit to "
            f"{math.ceil(required_memory_limit / 1e6)}MB",
            required_memory_limit,
        )
    max_byte_count = max(_MAX_BATCH_SHARE * memory_limit, _PARSER_BYTES)
    needs_exemption = any(size.exempt_byte_count and size.peak_byte_count > max_byte_count for size in sizes)
    is_footer_reserved = footer_byte_count > max(_MAX_UNRESERVED_FOOTER_BYTES, _UNRESERVED_FOOTER_SHARE * memory_limit)
    memory_limit -= matrix_byte_count
    # The first batch of a packed file is read while the last one of the previous file is referenced.
    byte_count = sum(heapq.nlargest(2, (size.peak_byte_count for size in sizes)))
    byte_count += footer_byte_count * is_footer_reserved
    total_byte_count = sum(size.total_byte_count for size in sizes)
    if total_byte_count > _PARSER_RATIO * source.split.byte_count:  # Merged batches exceed `estimate_parser_bytes`.
        byte_count = max(byte_count, min(total_byte_count, _PARSER_BYTES, int(PARSER_SHARE * memory_limit)))
    share = _MAX_EXEMPT_BATCH_SHARE if needs_exemption else _MAX_BATCH_SHARE
    # The overhead covers only so much of a footer beyond that share.
    return min(byte_count, max(int(share * memory_limit), footer_byte_count - _FOOTER_OVERHEAD_BYTES))


def _is_measurable(file: DataFile) -> bool:
    return file.is_local or len(file.head) == file.size or file.size > _MEASURED_REMOTE_FILE_BYTES


def choose_file_thread_count(source: SplitSource) -> int:
    return 1 if source.files[0].is_local else min(len(source.files), _REMOTE_FILE_COUNT)


def _measure_file_pages(
    file: DataFile,
    split: Split,
    categorical_names: Sequence[str],
    numeric_names: Sequence[str],
    report_progress: Callable[[], None],
    memory_limit: int,
) -> BatchSizes:
    """Columns with large pages are decoded one at a time. Return zeros for invalid content.

    A footer that is too large for `memory_limit` is not parsed, so its pages are not measured.
    """
    byte_counts, footer_byte_count = [0], 0
    if categorical_names or numeric_names:
        with suppress(InputError), translate_read_errors(f"file {file.path}"):
            tail = read_tail(file)
            footer_byte_count, may_have_large_pages = measure_chunks(tail[-measure_footer(file, tail) :])
            if not may_have_large_pages or footer_byte_count > memory_limit + _FOOTER_OVERHEAD_BYTES:
                report_progress()
                return BatchSizes(footer_byte_count=footer_byte_count)
            table = open_stored_table(msgspec.structs.replace(file, tail=tail), DETECTED_DIALECT)
            vector_names = {name.rpartition("[")[0] for name in (*categorical_names, *numeric_names) if "[" in name}
            text_names, other_names = (
                set(map(table.resolve_name, names)).intersection(table.schema.names)
                for names in (categorical_names, [*numeric_names, *vector_names])
            )
            if spans := [span.pages for span in read_split_spans(table, [], split) if span.pages]:
                layout, row_groups = spans[0].layout, [index for pages in spans for index in pages.row_groups]
                # A page takes up to twice its size, so those of a smaller chunk cannot cause a refusal.
                layout.max_sampled_chunk_size = max(_MAX_BATCH_SHARE * memory_limit, _PARSER_BYTES) / 2
                byte_counts.append(layout.measure_numeric_pages(row_groups, other_names - text_names, report_progress))
                byte_counts += (layout.measure_text_pages(row_groups, name, report_progress) for name in text_names)
        report_progress()
    return BatchSizes(max(byte_counts), footer_byte_count=footer_byte_count)


def _measure_file_batches(file: DataFile, report_progress: Callable[[], None] = lambda: None) -> BatchSizes:
    """Return zeros for invalid content, whose cause the reader reports."""
    if file.format is FileFormat.ARROW and _is_measurable(file):
        with suppress(InputError), translate_read_errors(f"file {file.path}"), file.open_metadata_input() as stream:
            return measure_batch_bytes(stream, report_progress, None if file.is_local else file.open_ranges)
    return BatchSizes()


class FileColumns(NamedTuple):
    feature_names: list[str]
    """In file order."""
    has_rows: bool
    """False only if the file is known to have none."""
    unselected_names: set[str]
    """As `fold_column_name` names them."""
    unmatched_patterns: dict[tuple[str, str], InputError]
    """See `narrow_settings`."""
    stored_id_columns: list[StoredIdColumn]
    """See `list_stored_id_columns`."""
    predates_filter: bool
    """The file lacks a column of `where` that its table has."""


def read_feature_names(file: DataFile, settings: DataSettings) -> FileColumns:
    with translate_read_errors(f"file {file.path}"):
        file = file.buffer_ends() if file.format is FileFormat.ARROW else file
        table = open_table(file, settings)
    with translate_read_errors(f"file {table.path}"):
        settings, unmatched_patterns = narrow_settings(table, settings)
        names = select_features(table, settings)
        is_large = file.size > _PROBED_FILE_BYTES or _measure_file_batches(file).peak_byte_count > _PARSER_BYTES
        unselected_names = set(map(fold_column_name, set(table.schema.names).difference(names)))
        has_rows = is_large or any(table.read_spans(list(match_columns(table, names[:1]))))
        id_columns = list_stored_id_columns(table, divide_columns(names, settings)[1])
        predates_filter = any(map(is_added_field, table.schema))
        return FileColumns(names, has_rows, unselected_names, unmatched_patterns, id_columns, predates_filter)


@dataclass(eq=False)
class ChunkLayout:
    """Fixes the boundaries of a split's chunks, whichever models a later read serves. The first read fills it."""

    max_byte_count: int = 0
    feature_count: int = 0
    plans: dict[int, ColumnPlan] = dataclasses.field(default_factory=dict)
    """By file: the plan by whose sizes it is divided."""


class FilePlan(NamedTuple):
    columns: ColumnPlan
    corrections: tuple[Correction, ...]
    names: list[str]
    """Of all columns that are read."""


def get_dense_encoding(settings: DataSettings, encoding: Encoding | None) -> Encoding | None:
    """Return what decides the features' values beside their names."""
    return msgspec.structs.replace(encoding, id_fields=()) if encoding and settings.needs_encoding else None


class SplitReader:
    """Reads one split, with its columns in the order of `feature_names`.

    An absent column is missing in every row if the settings allow that. Otherwise it is invalid in the newest snapshot,
    and `SplitRows.absent_column` reports it in an older one. Only an older snapshot may have other features.

    The methods raise `InputError` for invalid content, and `DataUnavailableError` for a cause that may pass.
    """

    def __init__(
        self,
        source: SplitSource,
        settings: DataSettings,
        feature_names: Sequence[str],
        encoding: Encoding | None = None,
        *,
        is_direct: bool = False,
        decode_semaphore: AbstractContextManager[object] | None = None,
        dictionaries: SnapshotDictionaries | None = None,
        layout: ChunkLayout | None = None,
    ) -> None:
        """`is_direct` lets large files bypass the page cache.

        `decode_semaphore` limits how many received chunks are decoded at once, so that they reuse one another's
        buffers. A chunk that still waits for the store does not hold it.
        """
        self._decode_semaphore = decode_semaphore or nullcontext()
        self._dictionaries = dictionaries or SnapshotDictionaries()
        self.source, self.settings, self.encoding = source, settings, encoding
        self.feature_names = tuple(feature_names)
        self._is_direct = is_direct
        self._layout = layout or ChunkLayout()
        self.estimated_row_count = 1
        self._counted_row_count = self._counted_byte_count = 0
        self.has_large_pages = False
        """Categorical columns are then decoded one at a time, because `check_batch_bytes` counts only one page."""
        self.has_exact_features = True
        """Whether the rows that were read so far are also valid as part of the newest snapshot."""

    def read_chunks(
        self, max_byte_count: int, report_share: Callable[[float], None] = lambda _share: None
    ) -> Iterator[Chunk]:
        """Yield the chunks in order. A row group above `max_byte_count` is divided among several.

        Small files and footers are read before their chunk exists. `report_share` receives the share of the split's
        loading that each such read has finished, in any thread. It may raise to abort.
        """
        first_row, self._layout.feature_count = None, self._layout.feature_count or len(self.feature_names)
        for segments in self._group_segments(self._read_segments(max_byte_count, report_share), max_byte_count):
            first_row = segments[0].span.first_row if first_row is None else first_row
            yield (chunk := Chunk(first_row, segments))
            first_row += chunk.row_count
            for file in self.source.files:  # The fragments beside unselected columns would grow with the split.
                if file.is_local and file.is_splittable and (hashes := file.observer.page_hashes):
                    read_missing_pages(
                        file, hashes, hashes.list_partial_pages()[_MAX_PARTIAL_PAGE_COUNT:], lambda: None
                    )

    def _group_segments(self, segments: Iterator[Segment], max_byte_count: int) -> Iterator[list[Segment]]:
        is_packed = len(self.source.files) > 1
        max_count = _count_packed_files(max_byte_count, self._layout.feature_count) if is_packed else 1
        max_held_bytes = min(choose_span_bytes(max_byte_count), SPAN_BYTES)
        group: list[Segment] = []
        row_count = byte_count = 0
        for segment in segments:
            is_too_large = byte_count + segment.peak_byte_count > max_byte_count
            if group and (is_too_large or (segment.is_continued and not group[-1].is_continued)):
                yield group
                group, row_count, byte_count = [], 0, 0
            group.append(segment)
            row_count, byte_count = row_count + segment.span.row_count, byte_count + segment.peak_byte_count
            held_byte_count = sum(item.span.held_byte_count for item in group)
            file_count = sum(map(count_files, group))
            if row_count >= _PACKED_ROW_COUNT or file_count >= max_count or held_byte_count >= max_held_bytes:
                yield group
                group, row_count, byte_count = [], 0, 0
        if group:
            yield group

    def _open_table(self, max_byte_count: int, file: DataFile) -> TableFile:
        file = bypass_page_cache(file) if self._is_direct and file.is_splittable else file
        with translate_read_errors(f"file {file.path}"):
            return open_table(file, self.settings, max_span_bytes=choose_span_bytes(max_byte_count))

    def plan_file(self, file_index: int, schema: Schema) -> FilePlan:
        plan = plan_columns(schema, self.settings, self.feature_names, self.encoding)
        corrections = _select_corrections(schema, self.source.corrections)
        names = [*get_role_columns(self.settings), *list_filter_columns(self.settings.row_filter), *plan.input_names]
        return FilePlan(plan, corrections, names + [name for item in corrections for name in item.column_names])

    def _read_segments(self, max_byte_count: int, report_share: Callable[[float], None]) -> Iterator[Segment]:
        reading_share = _LOCAL_READING_SHARE if self.source.files[0].is_local else _RECEIVING_SHARE
        share_per_byte = reading_share / (sum(file.size for file in self.source.files) or 1)

        def report_bytes(byte_count: int) -> None:
            report_share(share_per_byte * byte_count)

        def fetch_schema(file: DataFile) -> DataFile:
            file = prefetch_schema(file)
            if byte_count := len(file.head) + len(file.tail):
                report_bytes(byte_count)
            return file

        with translate_read_errors(f"file {self.source.files[0].path}"):
            files = rule_out_checksums(self.source.files)
        limits = _choose_merge_limits(max_byte_count, self._layout.feature_count)
        thread_count = choose_file_thread_count(self.source)
        has_vectors = any(name.endswith("]") for name in self.feature_names)  # Their lengths take another request.
        open_file = partial(self._open_table, max_byte_count)
        self._counted_row_count = self._counted_byte_count = file_index = 0
        for group, are_small in group_small_files(files, limits):
            if not are_small:
                fetched_files = map_in_threads(fetch_schema, group, thread_count)
                for table in map_in_threads(open_file, fetched_files, thread_count if has_vectors else 1):
                    yield from self._divide_table(file_index, table, max_byte_count)
                    file_index += 1
                continue
            for item in merge_files(group, limits, thread_count, report_bytes):
                if isinstance(item, MergedFile):
                    yield from self._divide_merged_file(file_index, item, max_byte_count)
                    file_index += len(item.members)
                else:
                    yield from self._divide_table(file_index, open_file(item), max_byte_count)
                    file_index += 1

    def _divide_merged_file(self, file_index: int, merged: MergedFile, max_byte_count: int) -> Iterator[Segment]:
        """If `merged` is invalid, yield its members' segments instead, so that an error names the right file."""
        entries = self.source.split.files[file_index : file_index + len(merged.members)]
        seeds = [_compute_holdout_seed(entry.path) for entry in entries]
        try:
            table = self._open_table(max_byte_count, merged.file)
            segments = list(self._divide_table(file_index, table, max_byte_count, merged.members))
        except InputError:
            for index in range(len(merged.members)):
                table = self._open_table(max_byte_count, merged.get_member(index))
                yield from self._divide_table(file_index + index, table, max_byte_count)
            return
        for segment in segments:
            fields = vars(replace(segment, span=replace(segment.span, held_byte_count=merged.file.size)))
            yield MergedSegment(**fields, merged=merged, holdout_seeds=seeds)

    def _divide_table(
        self, file_index: int, table: TableFile, max_byte_count: int, members: Sequence[DataFile] = ()
    ) -> Iterator[Segment]:
        """Yield the segments of one file, or of the merged `members` that start at `file_index`."""
        split, file = self.source.split, self.source.files[file_index]
        with translate_read_errors(f"file {table.path}"):
            try:
                plan, corrections, names = self.plan_file(file_index, Schema(table))
            except InputError:
                if not members and is_empty_file(file):
                    return
                raise
            # A part holds out the rows that its source would: as a whole snapshot, that has an empty entry path.
            seed = _compute_holdout_seed(split.files[file_index].path if table.path == file.path else "")
            roles = RoleReader(self.settings)
            if (sizes := self._layout.plans.setdefault(file_index, plan)) is not plan:
                plan = replace(plan, **{name: getattr(sizes, name) for name in _SIZE_FIELDS})
                names = [*names, *(sizes.list_names if file.is_splittable else sizes.input_names)]
            spans = read_split_spans(table, list(dict.fromkeys(names)), split)
            if file.is_splittable:
                spans = iter(listed_spans := list(spans))
                row_count = sum(span.row_count for span in listed_spans)
            else:
                row_count = file.size // (_TEXT_CELL_BYTES * len(table.schema))
            self._update_estimate(row_count, sum(item.size for item in members or [file]))
            for span in spans:
                if plan.mismatch is not None and self.source.age == 0:
                    raise InputError(plan.mismatch)
                self.has_exact_features &= plan.mismatch is None
                segment = Segment(span, f"file {table.path}", plan, roles, self.settings.holdout_fraction, seed)
                segment = replace(segment, file_index=file_index)
                if plan.list_names:
                    segment = replace(segment, list_length=count_list_entries(span, plan.list_names) / span.row_count)
                count = math.ceil(segment.peak_byte_count / max_byte_count)
                bounds = (span.first_row + span.row_count * index // count for index in range(count + 1))
                for part in filter(None, (slice_span(span, *pair) for pair in itertools.pairwise(bounds))):
                    is_continued = part.first_row + part.row_count < segment.rows.stop
                    yield replace(segment, span=part, corrections=corrections, is_continued=is_continued)

    def _update_estimate(self, row_count: int, byte_count: int) -> None:
        """Extrapolate the split's row count from the files that were opened, which include a further one."""
        self._counted_row_count += row_count
        self._counted_byte_count += byte_count
        ratio = max(self.source.split.byte_count / (self._counted_byte_count or 1), 1)
        self.estimated_row_count = round(self._counted_row_count * ratio) or 1

    def _separate_members(self, segment: Segment) -> Iterator[Segment]:
        """Yield the same rows, in segments that each come from one file."""
        if not isinstance(segment, MergedSegment):
            yield segment
            return
        reader = SplitReader(self.source, self.settings, self.feature_names, self.encoding)
        for index, rows in segment.merged.find_member_rows(segment.rows).items():
            table = reader._open_table(sys.maxsize, segment.merged.get_member(index))
            for whole in reader._divide_table(segment.file_index + index, table, sys.maxsize):
                if span := slice_span(whole.span, rows.start, rows.stop):
                    yield replace(whole, span=span)

    def load_chunk(
        self, chunk: Chunk, memory: TileMemory, thread_count: int, report_progress: Callable[[float], None]
    ) -> tuple[SplitRows, ChunkSummary]:
        """`report_progress` receives each finished share of the chunk, in any thread. It may raise to abort."""
        if not any(isinstance(segment, MergedSegment) for segment in chunk.segments):
            return self._load_segments(chunk, memory, thread_count, report_progress)
        with suppress(InputError):
            return self._load_segments(chunk, memory, thread_count, report_progress)
        # Separate files give an error its file and row. They may also be valid, each with its own conventions.
        segments = [part for segment in chunk.segments for part in self._separate_members(segment)]
        return self._load_segments(
            replace(chunk, segments=segments), memory, thread_count, lambda _share: report_progress(0.0)
        )

    def _load_segments(
        self, chunk: Chunk, memory: TileMemory, thread_count: int, report_progress: Callable[[float], None]
    ) -> tuple[SplitRows, ChunkSummary]:
        with self._receive_chunk(chunk, memory, report_progress) as decoding_share:
            field_count = len(self.encoding.id_fields or ()) if self.encoding else 0
            id_share = field_count and decoding_share * field_count / (field_count + len(self.feature_names))
            roles = self.read_roles(chunk, thread_count, lambda share: report_progress(id_share * share))
            loader = ChunkLoader(self._encode_chunk(roles.chunk, self.encoding), roles.arrays, memory)
            stored = loader.load_columns(
                thread_count,
                lambda share: report_progress((decoding_share - id_share) * share),
                get_dense_encoding(self.settings, self.encoding),
            )
            rows = SplitRows([stored.block], len(self.feature_names), stored)
            rows.set_moments(loader.builder)
            return self.complete_rows(roles, rows, stored.hashes)

    @contextmanager
    def _receive_chunk(
        self, chunk: Chunk, memory: TileMemory, report_progress: Callable[[float], None]
    ) -> Iterator[float]:
        """Yield the share of the progress that is left to decoding."""
        received_share = 0.0
        for share in chunk.receive_bytes(memory):
            received_share += share
            report_progress(_RECEIVING_SHARE * share)
        with self._decode_semaphore if math.isclose(received_share, 1) else nullcontext():
            yield 1 - _RECEIVING_SHARE * received_share

    def _encode_chunk(self, chunk: Chunk, encoding: Encoding | None) -> Chunk:
        lock = threading.Lock() if self.has_large_pages else None
        segments = [replace(item, span=encode_span(item.span, encoding, lock)) for item in chunk.segments]
        return replace(chunk, segments=segments)

    def read_roles(self, chunk: Chunk, thread_count: int, report_progress: Callable[[float], None]) -> ChunkRoles:
        """`report_progress` receives shares of the id fields."""
        if row_filter := self.settings.row_filter:
            chunk = replace(chunk, segments=[segment.select_rows(row_filter) for segment in chunk.segments])
        roles = ChunkRoles(chunk)
        if id_fields := self.encoding and self.encoding.id_fields:
            thread_count = 1 if self.has_large_pages else thread_count
            roles.id_blocks, roles.id_hashes, roles.uncovered_id_columns = load_id_blocks(
                chunk, id_fields, self.source.snapshot, self._dictionaries, thread_count, report_progress
            )
        return roles

    def complete_rows(self, roles: ChunkRoles, rows: SplitRows, hashes: np.ndarray) -> tuple[SplitRows, ChunkSummary]:
        parts = list(map(compute_corrections, roles.chunk.segments)) if self.source.corrections else []
        summary = roles.complete_rows(rows, hashes, np.concatenate(parts) if parts else None)
        if self.encoding and self.settings.needs_encoding:
            absent_indexes = {index for segment in roles.chunk.segments for index in segment.plan.absent_indexes}
            evidence = collect_evidence(rows, self.encoding, self.feature_names, absent_indexes)
            summary = replace(summary, encoding_evidence=evidence)
        return rows, summary

    def explain_error(self, error: Exception) -> Exception:
        """Return `error` with the options that would make its file valid, if there are any."""
        if not isinstance(error, InputError) or isinstance(error, MissingIndicatorError):
            return error
        files = self.source.files
        file = next((file for file in files if str(error).startswith(f"file {file.path}: ")), files[0])
        names = group_feature_names(self.feature_names, self.encoding)
        return explain_error(error, file, self.settings, self.source.split, names)

    def measure_size(self) -> SplitSize:
        return sum_sizes([measure_split(file, self.source.split, self.settings) for file in self.source.files])


def _compute_holdout_seed(entry_path: str) -> int:
    return xxhash.xxh3_64_intdigest(entry_path.encode())


def _select_corrections(schema: Schema, corrections: tuple[Correction, ...]) -> tuple[Correction, ...]:
    if not (results := _get_correction_cache(schema.key, corrections)):
        results.append(select_readable_corrections(schema.table, corrections))
    return results[0]


@lru_cache(maxsize=8)
def _get_correction_cache(_schema_key: Hashable, _corrections: tuple[Correction, ...]) -> list[tuple[Correction, ...]]:
    return []
