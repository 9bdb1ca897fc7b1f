"""Loads the features of one chunk.

Threads decode ranges of columns and store each column straight into the tiles, so no file is ever in memory as a whole.
The page decoder takes the Parquet columns that it can. Arrow reads all others, and is the source of error messages.
"""

import itertools
import math
from collections.abc import Callable

import numpy as np

from detnewton.errors import InputError
from detnewton.loading.chunks import Chunk
from detnewton.numerics.buffers import allocate_buffer
from detnewton.numerics.layout import ValueType
from detnewton.numerics.native import call_kernel
from detnewton.numerics.parallel import map_in_threads
from detnewton.numerics.row_block import InvalidValueError, RowBlockBuilder, RowRoles
from detnewton.numerics.stored_columns import StoredColumns
from detnewton.numerics.tile_memory import TileMemory
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.parquet.kernels.fields import PADDING_BYTES, ColumnSource, ColumnState, Job
from detnewton.readers.parquet.workspace import allocate_workspace
from detnewton.readers.table_file import BATCH_ROW_COUNT

_PAGE_TASK_BYTES = 7 * 2**20
"""About what a thread reads of a file for one call of the page decoder."""
_PAGE_TASK_ROW_BYTES = 64 * 2**20
"""Of the rows that one such call loads. Progress is reported between the calls."""
_MAX_COLUMN_CHUNK_BYTES = 15 * 2**20
"""The page decoder reads whole column chunks, also for a part of a row group. Arrow streams a larger one."""
_ARROW_TASK_BYTES = 15 * 2**20
"""Of the rows that a thread loads through Arrow. It reads about as much of the file at once."""
_READ_AHEAD_ARROW_TASK_BYTES = _ARROW_TASK_BYTES // 4
"""Where small reads cost no more than large ones, small buffers save page faults."""
_BATCH_CELL_COUNT = 2**19
"""The values from Arrow that are stored by one call."""


class ChunkLoader:
    """Decodes the features of a chunk."""

    def __init__(self, chunk: Chunk, roles: RowRoles | None, memory: TileMemory) -> None:
        """Without `roles`, the columns are for several models, so an invalid one is omitted and raises no error."""
        self._chunk, self._memory, self._is_shared = chunk, memory, roles is None
        self._segments, self._plan, self._row_count = chunk.segments, chunk.segments[0].plan, chunk.row_count
        if roles is None:
            zeros = np.zeros(self._row_count, bool)
            roles = RowRoles(zeros, ~zeros, zeros, zeros)
        feature_count = len(self._plan.feature_names)
        self.builder = RowBlockBuilder(chunk.first_row, feature_count, roles, memory, chunk.slot_budget)
        self._private_columns = {index for segment in chunk.segments for index in segment.plan.absent_indexes}
        """Those that may not have the file's value in every row."""
        self._batch_size = max(_BATCH_CELL_COUNT // self._row_count, 1)
        self._is_selected = np.concatenate([segment.is_selected for segment in self._segments])
        self._states = np.full(feature_count, ColumnState.PENDING, np.uint8)
        """By feature: what the page decoder has done."""
        self._sources = np.zeros((feature_count, len(ColumnSource)), np.int64)
        self._sources[:, ColumnSource.COLUMN] = np.arange(feature_count)
        self._sources[:, ColumnSource.INDICATOR_COLUMN] = self._plan.indicator_indexes
        self._jobs, self._job_bounds = self._plan_jobs()
        chunk_sizes = self._jobs[:, :, Job.BYTE_COUNT]
        self._has_jobs = (self._jobs[:, :, Job.IS_SUPPORTED] & (chunk_sizes <= _MAX_COLUMN_CHUNK_BYTES)).all(axis=1)
        self._is_decodable = self._has_jobs.copy()
        """By feature: whether it has jobs, or is an element of a decoded vector."""
        pages = self._segments[0].span.pages if len(self._segments) == 1 else None
        has_read_ahead = pages is not None and pages.layout.file.is_local and pages.layout.file.has_read_ahead
        self._column_bytes = self._row_count * self._plan.row_byte_count / (feature_count or 1)
        self._arrow_task_bytes = _READ_AHEAD_ARROW_TASK_BYTES if has_read_ahead else _ARROW_TASK_BYTES

    def load_columns(
        self, thread_count: int, report_progress: Callable[[float], None], encoding: object
    ) -> StoredColumns:
        thread_count = min(thread_count, max(thread_count * BATCH_ROW_COUNT // self._row_count, 2))

        def store_columns(task: np.ndarray) -> None:
            indicators = self._plan.indicator_indexes[task[self._is_decodable[task]]]
            columns = np.concatenate([task, indicators[indicators >= 0]])
            if self._is_decodable[task].any():
                self._store_from_pages(task[self._is_decodable[task]])
            pending = sorted(columns[self._states[columns] == ColumnState.PENDING].tolist(), key=order.__getitem__)
            step = math.ceil(self._arrow_task_bytes / self._column_bytes)
            for start in range(0, len(pending), step):
                self._store_valid_columns(pending[start : start + step])
            report_progress(len(columns) / len(order))

        order = {
            column: index for index, column in enumerate([*self._plan.indexes.values(), *self._plan.absent_indexes])
        }
        for segment in self._segments:
            segment.span.retain_rows(segment.rows)
        self._decode_vectors(thread_count)
        tasks = self._divide_columns(np.array(list(order), np.int64), thread_count)
        list(map_in_threads(store_columns, tasks, min(thread_count, len(tasks))))
        for segment in self._segments:
            segment.span.retain_rows(range(0))
        indexes = self._plan.indexes
        self._private_columns.update(self.builder.list_private_columns())
        self._private_columns.update(np.flatnonzero(self._states == ColumnState.STORED_FOR_SELECTION).tolist())
        if self._private_columns:
            indexes = {name: index for name, index in indexes.items() if index not in self._private_columns}
        hashes, conventions = self.builder.get_column_hashes().copy(), self._chunk.collect_conventions()
        return StoredColumns(self.builder.finish_block(), indexes, hashes, encoding, conventions)

    def _plan_jobs(self) -> tuple[np.ndarray, list[int]]:
        """Return the jobs by feature and by row group, and the bounds of each segment's row groups."""
        parts = []
        for segment in self._segments:
            if segment.span.pages is None or not self._plan.feature_names:
                return np.zeros((len(self._plan.feature_names), 1, len(Job)), np.int64), []
            with translate_read_errors(segment.context):
                parts.append(segment.span.pages.plan_jobs(segment.plan.flat_names, segment.rows))
        return np.concatenate(parts).transpose(1, 0, 2), [0, *itertools.accumulate(map(len, parts))]

    def _decode_vectors(self, thread_count: int) -> None:
        """Point the sources at the elements of vectors. The span keeps them in memory until its rows are released.

        The elements of several segments are not contiguous, so `_store_from_arrow` concatenates them.
        """
        segment, names = self._segments[0], list(self._plan.vector_elements) if len(self._segments) == 1 else []

        def decode_vector(name: str) -> None:
            with translate_read_errors(segment.context):
                matrix = segment.span.decode_matrix(name, self._memory)
            if matrix:
                values, (columns, element_indexes) = matrix.elements, self._plan.vector_elements[name].T
                self._sources[columns, ColumnSource.ADDRESS] = values.ctypes.data + element_indexes * values.strides[0]
                self._sources[columns, ColumnSource.VALUE_TYPE] = ValueType[values.dtype.name.upper()]
                self._is_decodable[columns] = True

        list(map_in_threads(decode_vector, names, min(thread_count, len(names))))

    def _divide_columns(self, columns: np.ndarray, thread_count: int) -> list[np.ndarray]:
        """Return tasks of consecutive `columns`. They omit an indicator that is decoded with its values."""
        columns = columns[~np.isin(columns, self._plan.indicator_indexes[self._is_decodable])]
        if not len(columns):
            return []
        read_bytes = self._jobs[:, :, Job.BYTE_COUNT].sum(axis=1) * self._has_jobs
        page_shares = np.maximum(read_bytes / _PAGE_TASK_BYTES, self._column_bytes / _PAGE_TASK_ROW_BYTES)
        shares = np.where(self._is_decodable, page_shares, self._column_bytes / self._arrow_task_bytes)[columns]
        task_count = max(math.ceil(shares.sum()), min(thread_count, len(columns) // self._batch_size))
        task_indexes = ((shares.cumsum() - shares) * (task_count / shares.sum())).astype(np.int64)
        return np.split(columns, 1 + np.flatnonzero(np.diff(task_indexes)))

    def _store_from_pages(self, columns: np.ndarray) -> None:
        """Store those of `columns` and of their indicators that the page decoder accepts, and update their states."""
        jobs, buffers, has_jobs = np.ascontiguousarray(self._jobs[columns]), [], self._has_jobs[columns]
        if has_jobs.any():
            flat_jobs = jobs[has_jobs]
            for segment, (start, stop) in zip(self._segments, itertools.pairwise(self._job_bounds), strict=True):
                assert segment.span.pages is not None
                with translate_read_errors(segment.context):
                    buffers += segment.span.pages.read_chunks(flat_jobs[:, start:stop])
            jobs[has_jobs] = flat_jobs
        values, is_missing = np.split(allocate_buffer(9 * self._row_count + PADDING_BYTES), [-self._row_count])
        inputs = self._sources[columns], jobs, self._plan.fill_values[columns], self._is_selected
        scratch = allocate_workspace(jobs), values, is_missing
        call_kernel("load_columns", *inputs, *scratch, self.builder.descriptor, self._states)

    def _store_valid_columns(self, columns: list[int]) -> None:
        if self._segments[0].span.selection:
            self._private_columns.update(columns)
        try:
            self._store_from_arrow(columns)
        except InputError:
            if not self._is_shared:
                raise
            if len(columns) > 1:
                for column in columns:
                    self._store_valid_columns([column])
            else:
                self._private_columns.update(columns)
                self.builder.store_columns(columns, [np.zeros(self._row_count, np.float32)])

    def _store_from_arrow(self, columns: list[int]) -> None:
        parts = [segment.read_features(columns) for segment in self._segments]
        arrays = parts[0] if len(parts) == 1 else map(np.concatenate, zip(*map(list, parts), strict=True))
        for start in range(0, len(columns), self._batch_size):
            batch = columns[start : start + self._batch_size]
            try:
                self.builder.store_columns(batch, list(itertools.islice(arrays, len(batch))))
            except InvalidValueError:
                for segment in self._segments:
                    list(segment.read_features(batch, is_checked=True))
                raise
