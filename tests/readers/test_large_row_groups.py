"""A row group that exceeds a chunk is read once for all of its chunks."""

import io

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.cache.pipeline import SplitPipeline, SplitSource
from detnewton.formats.splits import FileEntry, Split
from detnewton.loading import split_reader as loading
from detnewton.readers.stores import downloads
from testing.pipelines import COLUMNS, NAMES, load_rows, set_anchor

pytestmark = pytest.mark.usefixtures("isolate_client")


MEMORY_LIMIT, GROUP_ROW_COUNT, GROUP_COUNT, FILE_COUNT = 100 * 10**6, 400_000, 2, 3


@pytest.mark.parametrize(
    ("is_remote", "compression", "has_summaries"),
    [(False, "snappy", True), (False, "zstd", False), (False, "lz4", False), (True, "snappy", True)],
)
def test_row_groups_below_a_third_of_the_limit_are_read_once(
    bucket, used_byte_counts, monkeypatch, is_remote, compression, has_summaries
):
    monkeypatch.setattr(loading, "READ_AHEAD_BYTES", downloads.READ_AHEAD_BYTES)
    values, sink = np.random.default_rng(0).random((9, GROUP_COUNT * GROUP_ROW_COUNT), np.float32), io.BytesIO()
    table = pa.table(dict(zip(NAMES, values, strict=False)) | {"label": values[8] < 0.3})
    pq.write_table(table, sink, GROUP_ROW_COUNT, compression=compression, use_dictionary=False)
    sources = {}
    for index in range(1 if is_remote else FILE_COUNT):
        file = bucket.write_copies(name := f"{index}.parquet", sink.getvalue())[is_remote]
        sources[index] = SplitSource(Split(FileEntry(0, "shard", name, file.size, True)), (file,), "hour", 0, False)
    pipeline = SplitPipeline(MEMORY_LIMIT, 2, lambda: None)
    if has_summaries:
        set_anchor(pipeline, -1.0)
    with pipeline._condition:  # A load without a scan would be cancelled once the memory is full.
        pipeline.allocate_splits(sources, COLUMNS, ["hour"])
        scan = pipeline.start_scan(sources)

    row_count = sum(map(lambda item: item[2].row_count, pipeline.read_scan(scan)))  # noqa: C417

    assert row_count == len(sources) * len(table)
    assert pipeline.read_byte_count == pytest.approx(len(sources) * file.size, rel=0.02)
    assert max(used_byte_counts) <= MEMORY_LIMIT
    assert [state.summary for state in pipeline.get_states().values()] == load_rows(sources).summaries
