"""Loading of a split into memory, in chunks of consecutive rows.

A chunk's labels, weights and offsets are read first. Then threads decode ranges of its columns and store each column
straight into the tiles, so no file is ever in memory as a whole.
"""

import itertools
import math
import posixpath
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
import pyarrow as pa
import xxhash

from detnewton.data import cells
from detnewton.data.columns import check_columns, format_names, get_role_columns, match_columns, select_features
from detnewton.data.encoded_columns import encode_span
from detnewton.data.errors import DataUnavailableError, translate_read_errors
from detnewton.data.roles import RoleReader
from detnewton.data.row_ranges import read_split_spans, slice_span
from detnewton.data.snapshots import DataFile
from detnewton.data.tables import RowSpan, TableFile, open_table
from detnewton.errors import InputError
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import Split, SplitSummary
from detnewton.numerics.limits import count_row_bytes
from detnewton.numerics.parallel import map_in_threads
from detnewton.numerics.row_block import InvalidValueError, RowBlockBuilder, hash_values
from detnewton.numerics.sampling import sample_rows
from detnewton.numerics.split_rows import SplitRows
from detnewton.numerics.tile_memory import TileMemory
from detnewton.objective.encoding import Encoding, group_feature_names

_TASK_CELL_COUNT = 2**23
_BATCH_CELL_COUNT = 2**19
_TEXT_CELL_BYTES = 4
_PROBED_FILE_BYTES = 2**20
_EXACT_TYPES = {pa.float32(), pa.bool_(), pa.int8(), pa.uint8(), pa.int16(), pa.uint16()}


@dataclass(frozen=True)
class ChunkSummary:
    """What remains of a chunk after its eviction."""

    column_hashes: bytes
    row_count: int
    training_row_count: int
    held_out_weight_sum: float
    training_weight_sum: float
    squared_weight_sum: float
    click_weight_sum: float


def summarize_split(chunks: Sequence[ChunkSummary]) -> SplitSummary:
    hashes = np.sum([np.frombuffer(chunk.column_hashes, np.uint64) for chunk in chunks], axis=0, dtype=np.uint64)
    training_weight_sum = math.fsum(chunk.training_weight_sum for chunk in chunks)
    return SplitSummary(
        content_hash=xxhash.xxh3_64_hexdigest(hashes.tobytes()),
        row_count=sum(chunk.row_count for chunk in chunks),
        weight_sum=training_weight_sum + math.fsum(chunk.held_out_weight_sum for chunk in chunks),
        training_row_count=sum(chunk.training_row_count for chunk in chunks),
        training_weight_sum=training_weight_sum,
        squared_weight_sum=math.fsum(chunk.squared_weight_sum for chunk in chunks),
        click_weight_sum=math.fsum(chunk.click_weight_sum for chunk in chunks),
    )


def read_feature_names(file: DataFile, settings: DataSettings) -> tuple[list[str], bool]:
    """Return the file's features in file order, and False if it is known to have no rows."""
    with translate_read_errors(f"file {file.path}"):
        table = open_table(file, settings)
    with translate_read_errors(f"file {table.path}"):
        names = select_features(table, settings)
        return names, file.size > _PROBED_FILE_BYTES or any(table.read_spans(names[:1]))


class SplitReader:
    """Reads one split, with its columns in the order of `feature_names`.

    The newest snapshot must have exactly these features. In an older one, a missing feature is 0 and other columns are
    ignored. The methods raise `InputError` for invalid content, and `DataUnavailableError` for a cause that may pass.
    """

    def __init__(
        self,
        file: DataFile,
        split: Split,
        settings: DataSettings,
        feature_names: Sequence[str],
        encoding: Encoding | None = None,
    ) -> None:
        self.file, self._split, self._settings, self._encoding = file, split, settings, encoding
        self._feature_count = len(feature_names)
        self._roles = RoleReader(settings)
        with translate_read_errors(f"file {file.path}"):
            self._table = table = open_table(file, settings)
        self._context = f"file {table.path}"
        with translate_read_errors(self._context):
            self._plan = _plan_columns(_Schema(table), settings, tuple(feature_names), encoding)
        self._columns, self._mismatch = self._plan.indexes, self._plan.mismatch
        self.row_byte_count = count_row_bytes(self._feature_count + self._plan.wide_column_count)
        """About what a loaded row takes, if every column that may need its rounding errors keeps them."""
        self.estimated_row_count = 1 + file.size // (_TEXT_CELL_BYTES * len(table.schema))
        # A file that was cut from another one holds out the rows that its source would.
        name = split.file.path if table.path == file.path else posixpath.basename(table.path)
        self._holdout_seed = xxhash.xxh3_64_intdigest(name.encode())

    @property
    def has_exact_features(self) -> bool:
        """Whether the loaded rows are also valid as part of the newest snapshot."""
        return self._mismatch is None

    def read_chunks(self, max_byte_count: int) -> Iterator[RowSpan]:
        """Yield the chunks in order. A row group above `max_byte_count` is decoded again for each of its chunks."""
        with translate_read_errors(self._context):
            names = [*get_role_columns(self._settings), *self._plan.input_names]
            spans = read_split_spans(self._table, names, self._split)
            if self._split.file.is_splittable:
                listed_spans = list(spans)
                self.estimated_row_count = sum(span.row_count for span in listed_spans) or 1
                spans = iter(listed_spans)
            for span in spans:
                if self._mismatch is not None and self._split.file.age == 0:
                    raise InputError(self._mismatch)
                chunk_count = math.ceil(span.row_count * self.row_byte_count / max_byte_count)
                bounds = (span.first_row + span.row_count * index // chunk_count for index in range(chunk_count + 1))
                yield from filter(None, (slice_span(span, *pair) for pair in itertools.pairwise(bounds)))

    def load_chunk(
        self, span: RowSpan, memory: TileMemory, thread_count: int, report_progress: Callable[[float], None]
    ) -> tuple[SplitRows, ChunkSummary]:
        """`report_progress` receives each finished share of the chunk, in any thread. It may raise to abort."""
        names, feature_span = list(self._columns), encode_span(span, self._encoding)
        cell_count = len(names) * span.row_count
        task_count = max(math.ceil(cell_count / _TASK_CELL_COUNT), min(thread_count, cell_count // _BATCH_CELL_COUNT))
        tasks = [names[len(names) * k // task_count : len(names) * (k + 1) // task_count] for k in range(task_count)]

        def store_columns(task_names: list[str]) -> None:
            columns, step = cells.read_values(feature_span, task_names), math.ceil(_BATCH_CELL_COUNT / span.row_count)
            for start in range(0, len(task_names), step):
                batch = dict(zip(task_names[start : start + step], columns, strict=False))
                try:
                    builder.store_columns([self._columns[name] for name in batch], list(batch.values()))
                except InvalidValueError:
                    for name, values in batch.items():
                        cells.check_finite(values, name, span)
                    raise
            report_progress(len(task_names) / len(names))

        with translate_read_errors(self._context):
            labels, weights, offsets = self._roles.read_columns(span)
            fraction = self._settings.holdout_fraction
            is_held_out = sample_rows(span.first_row, span.row_count, fraction, self._holdout_seed)
            builder = RowBlockBuilder(
                span.first_row, self._feature_count, labels, weights, offsets, is_held_out, memory
            )
            for column in self._plan.absent_indexes:
                builder.store_columns([column], [np.zeros(span.row_count, np.float32)])
            list(map_in_threads(store_columns, filter(None, tasks), min(thread_count, task_count)))
            rows = SplitRows([builder], self._feature_count)
        role_hashes = np.array([hash_values(values, span.first_row) for values in (labels, weights, offsets)])
        return rows, ChunkSummary(
            column_hashes=builder.get_column_hashes().tobytes() + role_hashes.tobytes(),
            row_count=rows.row_count,
            training_row_count=rows.training_row_count,
            held_out_weight_sum=rows.held_out_weight_sum,
            training_weight_sum=rows.moments.weight_sum,
            squared_weight_sum=rows.squared_weight_sum,
            click_weight_sum=rows.moments.click_weight_sum,
        )

    def check_unchanged(self) -> None:
        """Raise `DataUnavailableError` if the file is no longer the one that was listed."""
        file = self.file
        with translate_read_errors(self._context):
            entry = file.filesystem.get_file_info(file.path)
            # An object store may list milliseconds, but it states whole seconds for one object.
            is_modified = abs((entry.mtime_ns or 0) - (file.modification_time_ns or 0)) >= (
                1 if file.is_local else 10**9
            )
            if entry.size != file.size or is_modified:
                raise DataUnavailableError("it changed while it was being read")


@dataclass(frozen=True)
class _ColumnPlan:
    input_names: list[str]
    indexes: dict[str, int]
    """The index of each feature that the file has, in file order."""
    absent_indexes: list[int]
    wide_column_count: int
    mismatch: str | None
    """How the file's own features differ from the requested ones."""


class _Schema:
    """A cache key that is equal for files with the same columns."""

    def __init__(self, table: TableFile) -> None:
        self.table = table
        self._key = table.schema.serialize().to_pybytes(), table.is_text, tuple(table.vector_types)

    def __hash__(self) -> int:
        return hash(self._key)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, _Schema) and self._key == other._key


@lru_cache(maxsize=8)
def _plan_columns(
    schema: _Schema, settings: DataSettings, feature_names: tuple[str, ...], encoding: Encoding | None
) -> _ColumnPlan:
    """Raise `InputError` if a needed column is invalid. The result is shared by a snapshot's files."""
    table = schema.table
    types = dict(zip(table.schema.names, table.schema.types, strict=True))
    requested = {name: index for index, name in enumerate(feature_names)}
    features = group_feature_names(feature_names, encoding)
    inputs = match_columns(table, features)
    indexes = {feature: requested[feature] for name in inputs.values() for feature in features[name]}
    categorical_names = set(encoding.list_categorical_names() if encoding else ())
    check_columns(
        table,
        [*get_role_columns(settings), *(name for name in inputs if inputs[name] not in categorical_names)],
        [name for name in inputs if inputs[name] in categorical_names],
    )
    absent_indexes = sorted(set(range(len(feature_names))) - set(indexes.values()))
    try:
        extra_names = [name for name in select_features(table, settings) if name not in inputs]
        mismatch = None
        if absent_indexes or extra_names:
            mismatch = (
                "its columns differ from those of the snapshot's other files: "
                f"missing {format_names([name for name in features if features[name][0] not in indexes])}, "
                f"extra {format_names(extra_names)}"
            )
    except InputError as error:
        mismatch = str(error)
    wide_column_count = sum(types[name] not in _EXACT_TYPES for name in inputs)
    return _ColumnPlan(list(inputs), indexes, absent_indexes, wide_column_count, mismatch)
