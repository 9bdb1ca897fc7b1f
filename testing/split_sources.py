"""Scans single files through a `SplitPipeline`, each as one split."""

import pyarrow as pa

from detnewton.cache.pipeline import ColumnKey, SplitSource
from detnewton.datasets.snapshots import find_files
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split

COLUMNS = ColumnKey(DataSettings(features=("x0", "x1")), ("x0", "x1"))


def build_source(path, snapshot="hour"):
    (file,) = find_files(str(path))
    return SplitSource(
        Split(FileEntry(0, "shard", path.name, file.size, file.is_splittable)), (file,), snapshot, 0, False
    )


def scan_sources(pipeline, sources, snapshots=("hour",), slot=""):
    pipeline.allocate_splits(dict(enumerate(sources)), COLUMNS, snapshots, slot)
    scan = pipeline.start_scan(range(len(sources)), slot=slot)
    return sum(rows.row_count for _, _, rows in pipeline.read_scan(scan))


def write_batches(path, columns, batch_row_count, create_writer=pa.ipc.new_file, compression=None):
    table = pa.table(columns)
    with create_writer(path, table.schema, options=pa.ipc.IpcWriteOptions(compression=compression)) as writer:
        writer.write_table(table, batch_row_count)
    return path
