"""Open bugs in which a worker reads the same bytes twice."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.cache.pipeline import ColumnKey, SplitPipeline, SplitSource
from detnewton.datasets.snapshots import find_files
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.loading.feature_names import find_feature_names
from detnewton.model.encoding import Encoding, InputColumn
from detnewton.model.id_types import IdType
from detnewton.objective.id_fields import plan_encoding
from testing.known_issues import check_expectation, expect_known_issue
from testing.pipelines import NAMES
from testing.shards import write_columns

ROW_COUNT = 60_000


@pytest.fixture
def source(tmp_path):
    generator = np.random.default_rng(0)
    columns = dict(zip(NAMES, generator.random((len(NAMES), ROW_COUNT), np.float32), strict=True))
    columns["time"] = pa.array(generator.random(ROW_COUNT, np.float32), mask=generator.random(ROW_COUNT) < 0.1)
    columns["label"] = generator.random(ROW_COUNT) < 0.3
    pq.write_table(pa.table(columns), tmp_path / "part.parquet", use_dictionary=False)
    [file] = find_files(str(tmp_path))
    return SplitSource(Split(FileEntry(0, "shard", "part.parquet", file.size, True)), (file,), "hour", 0, False)


def count_reads(source, column_keys, memory_limit=10**9):
    """Scan `source` once for each of `column_keys`. Return the bytes that were read, over the file's size."""
    pipeline = SplitPipeline(memory_limit, 1, lambda: None)
    for columns in column_keys:
        with pipeline.start_scans_together():
            pipeline.allocate_splits({0: source}, columns, ["hour"])
            scan = pipeline.start_scan([0])
        assert sum(item[2].row_count for item in pipeline.read_scan(scan)) == ROW_COUNT
    return pipeline.read_byte_count / source.files[0].size


def build_column_key(origin):
    columns = *map(InputColumn, NAMES), InputColumn("time", has_indicator=True, origin=origin)
    encoding = Encoding(columns=columns, allows_missing=True)
    return ColumnKey(DataSettings(missing="indicator"), tuple(encoding.list_feature_names()), encoding)


@pytest.mark.parametrize("origin", [0.5, pytest.param(9.0, marks=expect_known_issue("the origin is in the cache key"))])
def test_new_origin_of_one_column_does_not_reload_the_others(source, origin):
    read_count = count_reads(source, [build_column_key(0.5), build_column_key(origin)])
    check_expectation(read_count < 1.3, read_count)


@pytest.mark.parametrize(
    "memory_limit", [10**9, pytest.param(22 * 10**6, marks=expect_known_issue("a probe reads the row group first"))]
)
def test_row_group_is_read_once_before_summaries_start(source, memory_limit):
    read_count = count_reads(source, [ColumnKey(DataSettings(features=NAMES), NAMES)], memory_limit)
    check_expectation(read_count < 1.3, read_count)


@pytest.mark.parametrize(
    "large_file_count", [1, pytest.param(4, marks=expect_known_issue("only a few schemas are sampled"))]
)
def test_first_load_has_the_id_type_of_every_file(tmp_path, large_file_count):
    """The window is loaded again if a loaded file changes the type."""
    for index, cells in enumerate([*[[0, 1] * 1000] * large_file_count, [False, True]]):
        columns = {"x": np.sqrt(np.arange(len(cells))), "ad": cells, "label": [0, 1] * (len(cells) // 2)}
        write_columns(tmp_path / f"part-{index}.parquet", columns)
    names, _, stored_columns = find_feature_names(find_files(str(tmp_path)), settings := DataSettings(ids=("ad",)))
    [field] = plan_encoding(names, settings, stored_columns)[1].id_fields
    check_expectation(field.columns[0].id_type is IdType.NUMBER, field)
