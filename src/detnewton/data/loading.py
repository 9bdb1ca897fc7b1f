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
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import xxhash

from detnewton.data import cells
from detnewton.data.columns import check_columns, format_names, get_role_columns, match_columns, select_features
from detnewton.data.direct_io import bypass_page_cache
from detnewton.data.encoded_columns import encode_span
from detnewton.data.encoding_advice import explain_error
from detnewton.data.errors import DataUnavailableError, translate_read_errors
from detnewton.data.listing import measure_split
from detnewton.data.roles import RoleReader
from detnewton.data.row_ranges import read_split_spans, slice_span
from detnewton.data.snapshots import DataFile
from detnewton.data.tables import RowSpan, TableFile, open_table
from detnewton.errors import InputError
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import Split, SplitSize, SplitSummary
from detnewton.numerics.limits import count_row_bytes
from detnewton.numerics.parallel import map_in_threads
from detnewton.numerics.row_block import InvalidValueError, RowBlockBuilder, hash_values
from detnewton.numerics.sampling import sample_rows
from detnewton.numerics.split_rows import SplitRows
from detnewton.numerics.tile_memory import TileMemory
from detnewton.objective.encoding import Encoding, FeatureKind, group_feature_names

_TASK_CELL_COUNT = 2**23
_BATCH_CELL_COUNT = 2**19
_PACKED_ROW_COUNT = 32_768
_MAX_SEGMENT_COUNT = 256
_REMOTE_BUFFER_BYTES = 32 * 2**20
_TEXT_CELL_BYTES = 4
_PROBED_FILE_BYTES = 2**20
_EXACT_TYPES = {pa.float32(), pa.bool_(), pa.int8(), pa.uint8(), pa.int16(), pa.uint16()}


class SplitSource(NamedTuple):
    split: Split
    files: tuple[DataFile, ...]
    """One for each of `split.files`."""
    snapshot: str
    age: int
    is_backup: bool


@dataclass(frozen=True)
class Chunk:
    """Consecutive rows of a split, from one file or from several small ones."""

    first_row: int
    row_count: int
    segments: list[tuple["_FileReader", RowSpan]]
    byte_count: int
    buffer_byte_count: int
    """What loading takes beyond the `byte_count` of the loaded rows."""


@dataclass(frozen=True)
class ChunkSummary:
    """What remains of a chunk after its eviction."""

    column_hashes: bytes
    byte_count: int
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
        table = open_table(file)
    with translate_read_errors(f"file {table.path}"):
        names = select_features(table, settings)
        return names, file.size > _PROBED_FILE_BYTES or any(table.read_spans(names[:1]))


class SplitReader:
    """Reads one split, with its columns in the order of `feature_names`.

    The newest snapshot must have exactly these features. In an older one, other columns are ignored, and an absent
    one is missing in every row if the settings allow that; otherwise `SplitRows.absent_column` reports it.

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
        count_bytes: Callable[[int], None] = lambda _byte_count: None,
    ) -> None:
        """`is_direct` lets large files bypass the page cache. `count_bytes` receives the size of each read."""
        self.source, self._settings, self._encoding = source, settings, encoding
        self._feature_names = tuple(feature_names)
        self._is_direct, self._count_bytes = is_direct, count_bytes
        self.estimated_row_count = 1
        self.has_exact_features = True
        """Whether the rows that were read so far are also valid as part of the newest snapshot."""

    def read_chunks(self, max_byte_count: int) -> Iterator[Chunk]:
        """Yield the chunks in order. A row group above `max_byte_count` is decoded again for each of its chunks."""
        segments: list[tuple[_FileReader, RowSpan]] = []
        first_row, row_count, row_byte_count = None, 0, 0
        for segment in itertools.chain(self._read_segments(max_byte_count), [None]):
            if segment is not None:
                reader, span = segment
                first_row = span.first_row if first_row is None else first_row
                byte_count = (row_count + span.row_count) * max(row_byte_count, reader.row_byte_count)
                if segments and byte_count > max_byte_count:
                    yield _build_chunk(first_row, segments, max_byte_count)
                    first_row, row_count, segments = first_row + row_count, 0, []
                segments.append(segment)
                row_count, row_byte_count = row_count + span.row_count, max(row_byte_count, reader.row_byte_count)
            is_full = row_count >= _PACKED_ROW_COUNT or len(segments) == _MAX_SEGMENT_COUNT
            if first_row is not None and segments and (is_full or segment is None or len(self.source.files) == 1):
                yield _build_chunk(first_row, segments, max_byte_count)
                first_row, row_count, segments = first_row + row_count, 0, []

    def _read_segments(self, max_byte_count: int) -> Iterator[tuple["_FileReader", RowSpan]]:
        split, row_count, byte_count = self.source.split, 0, 0
        for entry, file in zip(split.files, self.source.files, strict=True):
            file = bypass_page_cache(file) if self._is_direct and file.is_splittable else file
            with translate_read_errors(f"file {file.path}"):
                table = open_table(file, count_bytes=self._count_bytes)
            with translate_read_errors(f"file {table.path}"):
                plan = _plan_columns(_Schema(table), self._settings, self._feature_names, self._encoding)
                # A file that was cut from another one holds out the rows that its source would.
                name = entry.path if table.path == file.path else posixpath.basename(table.path)
                row_byte_count = count_row_bytes(len(self._feature_names) + plan.wide_column_count)
                seed = xxhash.xxh3_64_intdigest(name.encode())
                reader = _FileReader(file, f"file {table.path}", plan, RoleReader(self._settings), seed, row_byte_count)
                spans = read_split_spans(table, [*get_role_columns(self._settings), *plan.input_names], split)
                if file.is_splittable:
                    spans = iter(listed_spans := list(spans))
                    row_count += sum(span.row_count for span in listed_spans)
                else:
                    row_count += file.size // (_TEXT_CELL_BYTES * len(table.schema))
                    self._count_bytes(file.size)
                byte_count += file.size
                self.estimated_row_count = round(row_count * max(split.byte_count / (byte_count or 1), 1)) or 1
                for span in spans:
                    if plan.mismatch is not None and self.source.age == 0:
                        raise InputError(plan.mismatch)
                    self.has_exact_features &= plan.mismatch is None
                    count = math.ceil(span.row_count * row_byte_count / max_byte_count)
                    bounds = (span.first_row + span.row_count * index // count for index in range(count + 1))
                    for part in filter(None, (slice_span(span, *pair) for pair in itertools.pairwise(bounds))):
                        yield reader, part

    def load_chunk(
        self, chunk: Chunk, memory: TileMemory, thread_count: int, report_progress: Callable[[float], None]
    ) -> tuple[SplitRows, ChunkSummary]:
        """`report_progress` receives each finished share of the chunk, in any thread. It may raise to abort."""
        plan, feature_count = chunk.segments[0][0].plan, len(self._feature_names)
        columns = [*plan.indexes.values(), *plan.absent_indexes]
        segments = [(reader, encode_span(span, self._encoding)) for reader, span in chunk.segments]
        cell_count = feature_count * chunk.row_count
        task_count = max(math.ceil(cell_count / _TASK_CELL_COUNT), min(thread_count, cell_count // _BATCH_CELL_COUNT))
        tasks = [task.tolist() for task in np.array_split(columns, task_count) if len(task)]

        def store_columns(task: list[int]) -> None:
            names = [self._feature_names[column] for column in task]
            parts = [reader.read_features(span, names) for reader, span in segments]
            arrays = parts[0] if len(parts) == 1 else map(np.concatenate, zip(*map(list, parts), strict=True))
            step = math.ceil(_BATCH_CELL_COUNT / chunk.row_count)
            for start in range(0, len(task), step):
                try:
                    builder.store_columns(task[start : start + step], list(itertools.islice(arrays, step)))
                except InvalidValueError:
                    for reader, span in segments:
                        reader.check_features(span, names[start : start + step])
                    raise
            report_progress(len(task) / feature_count)

        roles = [reader.read_roles(span, self._settings.holdout_fraction) for reader, span in chunk.segments]
        labels, weights, offsets, is_held_out = map(np.concatenate, zip(*roles, strict=True))
        builder = RowBlockBuilder(chunk.first_row, feature_count, labels, weights, offsets, is_held_out, memory)
        list(map_in_threads(store_columns, tasks, min(thread_count, task_count)))
        rows = SplitRows([builder], feature_count)
        if not self._settings.missing:
            rows.absent_column = min((i for reader, _ in segments for i in reader.plan.absent_indexes), default=None)
        role_hashes = np.array([hash_values(values, chunk.first_row) for values in (labels, weights, offsets)])
        return rows, ChunkSummary(
            column_hashes=builder.get_column_hashes().tobytes() + role_hashes.tobytes(),
            byte_count=rows.byte_count,
            row_count=rows.row_count,
            training_row_count=rows.training_row_count,
            held_out_weight_sum=rows.held_out_weight_sum,
            training_weight_sum=rows.moments.weight_sum,
            squared_weight_sum=rows.squared_weight_sum,
            click_weight_sum=rows.moments.click_weight_sum,
        )

    def check_unchanged(self) -> None:
        """Raise `DataUnavailableError` if a file is no longer the one that was listed."""
        for file in self.source.files:
            with translate_read_errors(f"file {file.path}"):
                entry = file.filesystem.get_file_info(file.path)
                # An object store may list milliseconds, but it states whole seconds for one object.
                is_modified = abs((entry.mtime_ns or 0) - (file.modification_time_ns or 0)) >= (
                    1 if file.is_local else 10**9
                )
                if entry.size != file.size or is_modified:
                    raise DataUnavailableError("it changed while it was being read")

    def explain_error(self, error: Exception) -> Exception:
        """Return `error` with the options that would make its file valid, if there are any."""
        if not isinstance(error, InputError):
            return error
        files = self.source.files
        file = next((file for file in files if str(error).startswith(f"file {file.path}: ")), files[0])
        names = group_feature_names(self._feature_names, self._encoding)
        return explain_error(error, file, self._settings, self.source.split, names)

    def measure_size(self) -> SplitSize:
        sizes = [measure_split(file, self.source.split, self._settings) for file in self.source.files]
        row_counts = [size.row_count for size in sizes if size.row_count is not None]
        weight_sums = [size.weight_sum for size in sizes if size.weight_sum is not None]
        return SplitSize(
            sum(row_counts) if len(row_counts) == len(sizes) else None,
            math.fsum(weight_sums) if len(weight_sums) == len(sizes) else None,
        )


def _build_chunk(first_row: int, segments: list[tuple["_FileReader", RowSpan]], max_byte_count: int) -> Chunk:
    row_count = sum(span.row_count for _, span in segments)
    byte_count = row_count * max(reader.row_byte_count for reader, _ in segments)
    # Many remote loads run at once, each with a response and its decoded columns.
    buffer_byte_count = max(min(2 * byte_count, _REMOTE_BUFFER_BYTES, max_byte_count - byte_count), 0)
    return Chunk(first_row, row_count, segments, byte_count, 0 if segments[0][0].file.is_local else buffer_byte_count)


@dataclass(frozen=True)
class _FileReader:
    file: DataFile
    context: str
    plan: "_ColumnPlan"
    roles: RoleReader
    holdout_seed: int
    row_byte_count: int
    """About what a loaded row takes, if every column that may need its rounding errors keeps them."""

    def read_roles(self, span: RowSpan, holdout_fraction: float) -> tuple[np.ndarray, ...]:
        """Return the labels, the weights, the offsets, and which rows are held out."""
        with translate_read_errors(self.context):
            roles = self.roles.read_columns(span)
            return *roles, sample_rows(span.first_row, span.row_count, holdout_fraction, self.holdout_seed)

    def read_features(self, span: RowSpan, names: list[str]) -> Iterator[np.ndarray]:
        with translate_read_errors(self.context):
            arrays = cells.read_values(span, [name for name in names if name in self.plan.indexes])
            for name in names:
                absent_value = name in self.plan.indicator_names
                yield next(arrays) if name in self.plan.indexes else np.full(span.row_count, absent_value, np.float32)

    def check_features(self, span: RowSpan, names: list[str]) -> None:
        for name, values in zip(names, self.read_features(span, names), strict=True):
            with translate_read_errors(self.context):
                cells.check_finite(values, name, span)


@dataclass(frozen=True)
class _ColumnPlan:
    input_names: list[str]
    indexes: dict[str, int]
    """The index of each feature that the file has, in file order."""
    absent_indexes: list[int]
    indicator_names: set[str]
    """The features that are 1 where their column is absent."""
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
    encoded_features = encoding.list_features() if encoding else []
    indicator_names = {feature.name for feature in encoded_features if feature.kind is FeatureKind.MISSING}
    return _ColumnPlan(list(inputs), indexes, absent_indexes, indicator_names, wide_column_count, mismatch)
