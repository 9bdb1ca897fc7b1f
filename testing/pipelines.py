"""A `SplitPipeline` over seeded Parquet files with eight features."""

import numpy as np

from detnewton.cache.pipeline import ColumnKey, SplitPipeline, SplitSource
from detnewton.cache.scans import MemoryPolicy
from detnewton.datasets.snapshots import find_files
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.objective.basis import Basis
from detnewton.objective.penalty import Penalty
from detnewton.optimizer.reference import CurvatureModel
from detnewton.optimizer.summaries.anchor import Anchor
from detnewton.optimizer.task import Frame
from testing.loading import LoadedRows
from testing.shards import write_columns

NAMES = tuple(f"x{index}" for index in range(8))
COLUMNS = ColumnKey(DataSettings(holdout_fraction=0.1), NAMES)


def write_sources(directory, row_counts, edit_columns=lambda _index, _columns: None):
    for index, row_count in enumerate(row_counts):
        values = np.random.default_rng(index).random((9, row_count), np.float32)
        columns = dict(zip(NAMES, values, strict=False)) | {"label": values[8] < 0.3}
        edit_columns(index, columns)
        write_columns(directory / f"part-{index:03d}.parquet", columns)
    files = find_files(str(directory))
    entries = [FileEntry(0, "shard", file.path.rpartition("/")[2], file.size, True) for file in files]
    return {k: SplitSource(Split(entries[k]), (file,), "hour", 0, False) for k, file in enumerate(files)}


def start_pipeline(sources, memory_limit=10**9, on_change=lambda: None):
    pipeline = SplitPipeline(memory_limit, 2, on_change)
    pipeline.allocate_splits(sources, COLUMNS, ["hour"])
    return pipeline


def load_rows(sources, memory_limit=10**9):
    pipeline = start_pipeline(sources, memory_limit)
    items = sorted(pipeline.read_scan(pipeline.start_scan(sources)), key=lambda item: item[0])
    return LoadedRows(NAMES, [state.summary for state in pipeline.get_states().values()], [item[2] for item in items])


def set_anchor(pipeline, intercept):
    basis, penalty = Basis(np.zeros(8), np.full(8, 0.5), np.full(8, 0.3)), Penalty(np.zeros(9), np.zeros(9))
    model = CurvatureModel(Frame(basis=basis, penalty=penalty, group_shares={"": 1.0}, mean_curvature=0.2), None)
    point = np.append(np.zeros(8), intercept)
    pipeline.set_policy(MemoryPolicy.SUMMARIZE, lambda: Anchor(point, model))
    return point
