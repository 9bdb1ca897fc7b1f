"""The interface of every table format: a schema, and spans of rows that are read column by column."""

import itertools
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field, replace
from decimal import Decimal
from functools import cached_property, partial

import numpy as np
import pyarrow as pa

from detnewton.model.arrow_arrays import take_rows
from detnewton.model.cell_text import fold_name
from detnewton.numerics.tile_memory import TileMemory
from detnewton.readers.file_context import TEXT_TYPES, FileContext
from detnewton.readers.parquet.pages import SpanPages
from detnewton.readers.parquet.vectors import VectorMatrix

SPAN_ROW_COUNT = 32_768
"""Smaller row groups and record batches are merged, which amortises the interpreter's work for each column."""
SPAN_BYTES = 64 * 2**20
"""Record batches are merged only up to this size, or more for many columns, for which more is reserved."""
MAX_SPAN_BYTES = 256 * 2**20
_SPAN_COLUMN_BYTES = 14 * SPAN_ROW_COUNT
BATCH_ROW_COUNT = 2**20
"""A column of a longer row group is decoded in batches, so that its buffers do not grow with the row group."""
_PART_BYTES = 8 * 2**20
"""Of text that is factorized at once, which copies it several times."""
_VIEW_TYPES = pa.string_view(), pa.binary_view()


@dataclass(frozen=True)
class TextSource:
    """The CSV file that a span's cells come from."""

    get_line: Callable[[int], int]
    """The line number of a row, from its index in the file."""


@dataclass(frozen=True)
class RowSelection:
    first_row: int
    mask: np.ndarray
    """Whether a row filter selects each row from `first_row` of the file on."""


@dataclass(frozen=True)
class RowSpan:
    """Consecutive rows of a file. `read_columns(names)` may be called from several threads at once."""

    first_row: int
    row_count: int
    read_columns: Callable[[list[str]], Iterator[pa.ChunkedArray]]
    text_source: TextSource | None = None
    pages: SpanPages | None = None
    """Of a Parquet file."""
    retain_rows: Callable[[range], object] = len
    """Frees the decoded vectors of other rows. Until the next call, only these rows of the file have valid elements."""
    decode_matrix: Callable[[str, TileMemory], VectorMatrix | None] = lambda _name, _memory: None
    """Returns the retained rows of a vector column, or None if only `read_columns` can read its elements."""
    buffer_byte_count: int = 0
    """A bound on the responses of an object store that are in memory while the span is read."""
    receive_bytes: Callable[[TileMemory], Iterable[float]] = lambda _memory: ()
    """`ReadAhead.receive_range` of a remote span."""
    context: FileContext | None = None
    """Set by `open_table`, and shared by the spans of one `read_spans` call."""
    read_batches: Callable[[str], Iterator[pa.Array] | None] = lambda _name: None
    """Returns a column in batches of at most `BATCH_ROW_COUNT` rows, or None if only `read_columns` can read it."""
    held_byte_count: int = 0
    """Of the record batches that the span keeps in memory."""
    get_element_bounds: Callable[[str], list[Decimal]] = lambda _name: []
    """Returns the exact bounds of each decoded batch of a vector's element, which `read_columns` rounds to float64."""
    selection: RowSelection | None = None
    """Set by `select_span`. An invalid cell of an unselected row is replaced instead of refused."""
    temporal_names: frozenset[str] = frozenset()
    """The folded names of the partition columns whose text a row filter compares as a time."""
    decimal_names: frozenset[str] = frozenset()
    """The folded names of the partition columns whose text a row filter compares as a number."""
    untyped_names: frozenset[str] = frozenset()
    """The folded names of the columns that the directories of a path state. Like CSV cells, they have no type."""
    promoted_float_names: frozenset[str] = frozenset()
    """The folded names of a table's double columns that the file may store as float32."""

    @property
    def is_selected(self) -> np.ndarray | None:
        """The mask of the selected rows, or None without a row filter."""
        if self.selection is None:
            return None
        return self.selection.mask[self.first_row - self.selection.first_row :][: self.row_count]

    @property
    def has_selected_rows(self) -> bool:
        return (mask := self.is_selected) is None or bool(mask.any())

    def take_selected(self, row_values: np.ndarray) -> np.ndarray:
        return row_values if self.selection is None else row_values[self.is_selected]

    def find_selected_row(self, mask: np.ndarray) -> int | None:
        """Return the index of the first selected row in `mask`, if there is one."""
        mask = mask if self.selection is None else mask & self.is_selected
        return int(mask.argmax()) if mask.any() else None

    def count_selected_indices(self, indices: np.ndarray) -> np.ndarray:
        """Return `np.bincount(indices)`, counting only the selected rows."""
        return np.bincount(self.take_selected(indices), minlength=indices.max() + 1 if self.selection else 0)

    def get_context(self) -> FileContext:
        assert self.context is not None
        return self.context


@dataclass(frozen=True)
class TableFile:
    """`read_spans(names)` yields the non-empty spans in order. They can read only the columns in `names`."""

    path: str
    schema: pa.Schema
    read_spans: Callable[[list[str]], Iterator[RowSpan]]
    is_text: bool = False
    """String columns hold numbers that are still to be parsed."""
    vector_types: dict[str, pa.DataType] = field(default_factory=dict)
    """The columns that `schema` lists as their elements."""
    vector_lengths: dict[str, int] = field(default_factory=dict)
    select_rows: Callable[[range], "TableFile"] | None = None
    """Returns a table that may omit the spans outside these rows, and then does not prefetch them."""
    sparse_lengths: dict[str, int] = field(default_factory=dict)
    """Of the columns of Spark vectors that are too long to be listed as their elements. Each is an id field."""
    struct_types: dict[str, pa.DataType] = field(default_factory=dict)
    """The columns that `schema` lists as their fields. They can still be read whole."""
    is_merged: bool = False
    """Its rows are those of several small files: see `merged_files.py`."""

    def wrap_spans(
        self, read_spans: Callable[["TableFile", list[str]], Iterator[RowSpan]], schema: pa.Schema
    ) -> "TableFile":
        """Return a table with `schema`, whose spans `read_spans` derives from this one or from its selected rows."""
        select = self.select_rows
        select_rows = None if select is None else lambda rows: select(rows).wrap_spans(read_spans, schema)
        return replace(self, schema=schema, read_spans=partial(read_spans, self), select_rows=select_rows)

    def resolve_name(self, name: str) -> str:
        """Return `name`, or if no column has it, the only name that differs from it in case or Unicode form alone."""
        if name in self._names:
            return name
        matches = self._names_by_folded_name.get(fold_name(name), [])
        return matches[0] if len(matches) == 1 else name

    @cached_property
    def _names(self) -> set[str]:
        return {*self.schema.names, *self.vector_types, *self.struct_types}

    @cached_property
    def _names_by_folded_name(self) -> dict[str, list[str]]:
        names: dict[str, list[str]] = {}
        for name in *self.schema.names, *self.vector_types, *self.struct_types:
            names.setdefault(fold_name(name), []).append(name)
        return names


def merge_batches(
    batches: Iterator[pa.RecordBatch],
    first_row: int,
    max_span_bytes: int,
    select_columns: Callable[[pa.RecordBatch], pa.RecordBatch] = lambda batch: batch,
) -> Iterator[RowSpan]:
    """A batch counts with all its columns, because those that `select_columns` returns may share their memory."""
    pending: list[pa.RecordBatch] = []
    row_count = byte_count = max_byte_count = 0
    dictionary_indexes = None
    for batch in itertools.chain(batches, [None]):
        if batch is not None:
            if dictionary_indexes is None:
                dictionary_indexes = [i for i, item in enumerate(batch.schema.types) if pa.types.is_dictionary(item)]
            shared_byte_count = sum(batch.column(i).dictionary.get_total_buffer_size() for i in dictionary_indexes)
            byte_count += max(batch.get_total_buffer_size() - shared_byte_count, 0)
            pending.append(batch := select_columns(batch))
            row_count += batch.num_rows
            max_byte_count = min(max(_SPAN_COLUMN_BYTES * batch.num_columns, SPAN_BYTES), max_span_bytes)
        if row_count >= SPAN_ROW_COUNT or (row_count > 0 and (batch is None or byte_count >= max_byte_count)):
            read_columns = partial(map, pa.Table.from_batches(pending).column)
            yield RowSpan(first_row, row_count, read_columns, held_byte_count=byte_count)
            first_row, row_count, byte_count, pending = first_row + row_count, 0, 0, []


def read_column_parts(span: RowSpan, names: list[str]) -> Iterator[tuple[str, RowSpan, pa.ChunkedArray]]:
    """Yield each column in parts of bounded rows and bytes, each with a span that only locates its rows."""
    readers = list(map(span.read_batches, names))
    columns = span.read_columns([name for name, batches in zip(names, readers, strict=True) if batches is None])
    for name, batches in zip(names, readers, strict=True):
        first_row = span.first_row
        for column in _divide_column(next(columns)) if batches is None else _join_batches(batches):
            part = span if len(column) == span.row_count else replace(span, first_row=first_row, row_count=len(column))
            yield name, part, column
            first_row += len(column)
        if (row_count := first_row - span.first_row) != span.row_count:
            raise ValueError(f"column {name!r} has {row_count} rows where the footer states {span.row_count}")


def _divide_column(column: pa.ChunkedArray) -> Iterator[pa.ChunkedArray]:
    may_be_large = len(column) > 1 and column.get_total_buffer_size() > 2 * _PART_BYTES
    if len(column) > BATCH_ROW_COUNT:
        step = BATCH_ROW_COUNT
    elif may_be_large and column.type in TEXT_TYPES and _count_text_bytes(column) > 2 * _PART_BYTES:
        step = (len(column) + 1) // 2
    else:
        yield column
        return
    for start in range(0, len(column), step):
        yield from _divide_column(column.slice(start, step))


def _count_text_bytes(column: pa.ChunkedArray) -> int:
    """For a slice of views, `nbytes` counts the whole data buffers. The first word of each view is its length."""
    if column.type not in _VIEW_TYPES:
        return int(column.nbytes)
    chunks = filter(len, column.chunks)
    views = (np.frombuffer(chunk.buffers()[1], np.uint32, 4 * len(chunk), 16 * chunk.offset) for chunk in chunks)
    return sum(int(words[::4].sum()) for words in views)


def _trim_dictionary(batch: pa.Array) -> pa.Array:
    """Each value of a dictionary is interpreted in Python, so a slice keeps only its own."""
    if not isinstance(batch, pa.DictionaryArray) or len(batch.dictionary) <= len(batch):
        return batch
    used = batch.indices.dictionary_encode()
    return pa.DictionaryArray.from_arrays(used.indices, take_rows(batch.dictionary, used.dictionary))


def _join_batches(batches: Iterator[pa.Array]) -> Iterator[pa.ChunkedArray]:
    pending: list[pa.Array] = []
    row_count = byte_count = 0
    for batch in itertools.chain(batches, [None]):
        if batch is not None:
            pending.append(batch := _trim_dictionary(batch))
            row_count, byte_count = row_count + len(batch), byte_count + batch.get_total_buffer_size()
        if pending and (batch is None or byte_count >= _PART_BYTES or row_count > BATCH_ROW_COUNT // 2):
            column = pa.chunked_array([pa.concat_arrays(pending)] if len(pending) > 1 else pending)
            pending, row_count, byte_count = [], 0, 0
            yield from _divide_column(column)
