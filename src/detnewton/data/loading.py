"""Loading of a shard's files into memory.

Each span of rows becomes one block. Its labels, weights and offsets are read first; then threads decode ranges of its
columns and store each column straight into the tiles, so no file is ever in memory as a whole.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from detnewton.data import cells
from detnewton.data.columns import format_names, get_role_columns, select_features
from detnewton.data.errors import DataUnavailableError, translate_read_errors
from detnewton.data.fingerprint import compute_fingerprint
from detnewton.data.snapshots import DataFile, find_shard_files
from detnewton.data.tables import RowSpan, TableFile, open_table
from detnewton.errors import InputError
from detnewton.formats.settings import DataSettings
from detnewton.numerics.dense_shard import DenseShard
from detnewton.numerics.parallel import map_in_threads
from detnewton.numerics.row_block import InvalidValueError, RowBlockBuilder
from detnewton.numerics.sampling import sample_rows
from detnewton.numerics.tile_memory import TileMemory
from detnewton.retrain.messages import ShardSummary

_TASK_CELL_COUNT = 2**23
_HOLDOUT_SEED = 0x686F6C646F7574


def load_shard(
    snapshot_uri: str, shard: str, settings: DataSettings, thread_count: int = 1, memory: TileMemory | None = None
) -> tuple[DenseShard, ShardSummary]:
    """Load and validate a shard; raise `InputError` for invalid content and `DataUnavailableError` if it may pass.

    Pass the `memory` of an earlier call, whose shard is no longer referenced, to reuse its pages.
    """
    memory = memory or TileMemory()
    memory.reclaim_tiles()
    files = find_shard_files(snapshot_uri, shard)
    with translate_read_errors(f"shard {shard!r}"):
        fingerprint = compute_fingerprint(files)
        tables, feature_names = _open_tables(files, settings)
        loader = _ShardLoader(settings, feature_names, memory)
        tasks = (task for table in tables for task in loader.plan_tasks(table))
        for _ in map_in_threads(_store_columns, tasks, thread_count):
            pass
        if find_shard_files(snapshot_uri, shard) != files:
            raise DataUnavailableError("its files changed while they were being read")
    memory.release_spare_memory()
    data = DenseShard(loader.builders, len(feature_names), thread_count)
    return data, summarize_shard(data, feature_names, fingerprint)


def summarize_shard(shard: DenseShard, feature_names: list[str], fingerprint: str) -> ShardSummary:
    moments = shard.moments
    return ShardSummary(
        fingerprint=fingerprint,
        feature_names=feature_names,
        row_count=shard.row_count,
        weight_sum=moments.weight_sum + shard.held_out_weight_sum,
        training_row_count=shard.training_row_count,
        training_weight_sum=moments.weight_sum,
        click_weight_sum=moments.click_weight_sum,
        offset_mean=moments.offset_mean,
        means=moments.means,
        variances=moments.variances,
        click_means=moments.click_means,
        minima=moments.minima,
        maxima=moments.maxima,
    )


def _open_tables(files: list[DataFile], settings: DataSettings) -> tuple[list[TableFile], list[str]]:
    """Check every schema before any row is read. The first file determines the order of the features."""
    tables: list[TableFile] = []
    feature_names: list[str] = []
    for file in files:
        with translate_read_errors(f"file {file.path}"):
            tables.append(open_table(file))
        with translate_read_errors(f"file {tables[-1].path}"):
            names = select_features(tables[-1], settings)
            feature_names = feature_names or names
            missing, extra = sorted(set(feature_names) - set(names)), sorted(set(names) - set(feature_names))
            if missing or extra:
                raise InputError(
                    f"its columns differ from those of {tables[0].path}: "
                    f"missing {format_names(missing)}, extra {format_names(extra)}"
                )
    return tables, feature_names


@dataclass(frozen=True)
class _ColumnTask:
    path: str
    span: RowSpan
    builder: RowBlockBuilder
    first_column: int
    names: list[str]


def _store_columns(task: _ColumnTask) -> None:
    with translate_read_errors(f"file {task.path}"):
        for index, values in enumerate(cells.read_values(task.span, task.names)):
            try:
                task.builder.store_column(task.first_column + index, values)
            except InvalidValueError:
                cells.check_finite(values, task.names[index], task.span)
                raise


class _ShardLoader:
    """Creates the blocks in row order, as their tasks are requested."""

    def __init__(self, settings: DataSettings, feature_names: list[str], memory: TileMemory) -> None:
        self.builders: list[RowBlockBuilder] = []
        self._settings = settings
        self._feature_names = feature_names
        self._memory = memory
        self._row_count = 0
        self._negative_labels: set[int] = set()

    def plan_tasks(self, table: TableFile) -> Iterator[_ColumnTask]:
        names = self._feature_names
        with translate_read_errors(f"file {table.path}"):
            for span in table.read_spans(get_role_columns(self._settings) + names):
                builder = self._create_builder(span)
                self.builders.append(builder)
                self._row_count += span.row_count
                step = math.ceil(_TASK_CELL_COUNT / span.row_count)
                for start in range(0, len(names), step):
                    yield _ColumnTask(table.path, span, builder, start, names[start : start + step])

    def _create_builder(self, span: RowSpan) -> RowBlockBuilder:
        settings = self._settings
        labels = cells.read_labels(span, settings.label)
        self._negative_labels.update(value for value in (0, -1) if (labels == value).any())
        if len(self._negative_labels) > 1:
            raise InputError(f"column {settings.label!r} has both 0 and -1: labels must be 0/1, -1/+1 or boolean")
        weights = np.ones(span.row_count) if settings.weight is None else cells.read_weights(span, settings.weight)
        offsets = np.full(span.row_count, -math.log(settings.negative_sampling_rate))
        if settings.offset is not None:
            offsets += cells.read_finite_values(span, settings.offset)
        is_held_out = sample_rows(self._row_count, span.row_count, settings.holdout_fraction, _HOLDOUT_SEED)
        rows = labels > 0, weights, offsets, is_held_out
        return RowBlockBuilder(self._row_count, len(self._feature_names), *rows, self._memory)
