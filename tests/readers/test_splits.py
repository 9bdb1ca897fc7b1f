"""The parts of a file: their rows, their sizes and their content hashes."""

import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from numpy.testing import assert_array_equal

from detnewton.datasets.listing import DataLocation, list_snapshot_files, measure_split
from detnewton.datasets.snapshots import find_files
from detnewton.formats.settings import DETECTED_DIALECT, DataSettings
from detnewton.formats.splits import Split, SplitSize
from detnewton.loading.split_reader import SplitReader, SplitSource
from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.stores import direct_io
from detnewton.readers.tables import open_table
from testing.loading import load_shard


def write_rows(directory, row_count, group_size=None, **columns):
    directory.mkdir(exist_ok=True)
    indexes = np.arange(row_count)
    columns = {"index": indexes, "flag": indexes % 3 == 0, "w": 1 + indexes % 4, "label": indexes % 2} | columns
    pq.write_table(pa.table(columns), directory / "shard.parquet", row_group_size=group_size)
    return directory


@pytest.mark.parametrize("part_count", [2, 3, 4, 50])
@pytest.mark.parametrize(("row_count", "group_size"), [(0, 10), (3, 2), (130_000, 1000), (130_000, 50_000)])
def test_parts_partition_the_rows_and_hold_out_the_same_ones(tmp_path, row_count, group_size, part_count):
    directory = write_rows(tmp_path / "hour", row_count, group_size)
    settings = DataSettings(weight="w", holdout_fraction=0.2)
    whole, parts = (load_shard(directory, settings=settings, part_count=count) for count in (1, part_count))
    [(entry, file)] = list_snapshot_files(DataLocation(str(tmp_path)), "hour").items()

    assert_array_equal(parts.features[:, 0], np.arange(row_count))
    assert_array_equal(parts.get_column("weights"), whole.get_column("weights"))
    sizes = [measure_split(file, Split(entry, part, part_count), settings) for part in range(part_count)]
    assert sizes == [SplitSize(summary.row_count, summary.weight_sum) for summary in parts.summaries]


@pytest.mark.parametrize(
    ("part_count", "expected"), [(3, [100_000, 100_000, 40_000]), (2, [100_000, 140_000]), (4, [60_000] * 4)]
)
def test_parts_follow_the_row_groups_that_are_near_their_bounds(tmp_path, part_count, expected):
    summaries = load_shard(write_rows(tmp_path, 240_000, 100_000), part_count=part_count).summaries
    assert [summary.row_count for summary in summaries] == expected


def test_small_files_hold_out_different_rows(tmp_path):
    (tmp_path / "shard").mkdir()
    for index in range(100):
        (tmp_path / "shard" / f"part-{index}.csv").write_text("x,label\n1,0\n")
    summaries = load_shard(tmp_path, settings=DataSettings(holdout_fraction=0.3)).summaries
    assert 50 < sum(summary.training_row_count for summary in summaries) < 90


def test_content_hash_depends_only_on_the_values(tmp_path):
    def compute_hash(group_size=None, options=None, **columns):
        directory = write_rows(tmp_path, 300_000, group_size, **columns)
        return load_shard(directory, settings=DataSettings(weight="w"), **options or {}).summaries[0].content_hash

    indexes = np.arange(300_000)
    flags, moved = indexes % 3 == 0, indexes.copy()
    moved[[3, 4, 8, 9]] = 4, 3, 9, 8  # It preserves every sum, also the sum of a flag's row indexes.
    equal = [
        compute_hash(),
        compute_hash(33_333),
        compute_hash(options={"thread_count": 1}),
        compute_hash(options={"thread_count": 5, "max_chunk_bytes": 10**6}),
        compute_hash(flag=flags.astype(np.float64)),
    ]
    different = [
        compute_hash(flag=flags[moved]),
        compute_hash(label=moved % 2),
        compute_hash(w=1 + moved % 4),
        compute_hash(index=np.where(indexes == 299_999, np.nextafter(299_999, 0), indexes)),
        compute_hash(index=flags, flag=indexes),
    ]
    assert len(set(equal)) == 1 and len({*equal, *different}) == 1 + len(different)


def test_file_that_changes_during_its_load_is_unavailable(tmp_path):
    write_rows(tmp_path / "hour", 10)
    [(entry, file)] = list_snapshot_files(DataLocation(str(tmp_path)), "hour").items()
    reader = SplitReader(SplitSource(Split(entry), (file,), "hour", 0, False), DataSettings(), ["flag", "index", "w"])
    os.utime(file.path, (0, 0))
    with pytest.raises(DataUnavailableError, match="changed while it was being read"):
        reader.source.check_unchanged()


def test_size_is_known_as_far_as_the_file_can_be_read(tmp_path):
    write_rows(tmp_path / "hour", 2, w=[1, -1])
    (tmp_path / "hour" / "truncated.parquet").write_bytes(b"PAR1")
    files = list_snapshot_files(DataLocation(str(tmp_path)), "hour")
    sizes = [measure_split(file, Split(entry), DataSettings(weight="w")) for entry, file in files.items()]
    assert sizes == [SplitSize(2, None), SplitSize(None, None)]


def test_direct_reads_give_the_same_rows(tmp_path, monkeypatch):
    values = np.random.default_rng(0).random(1_200_001)
    [file] = find_files(str(write_rows(tmp_path, len(values), 500_000, index=values)))
    monkeypatch.setattr(direct_io, "_is_cached", lambda _file: False)
    if (direct_file := direct_io.bypass_page_cache(file)) is file:
        pytest.skip("the file system has no direct I/O")
    spans = open_table(direct_file, DETECTED_DIALECT).read_spans(["index"])
    assert_array_equal(np.hstack([next(span.read_columns(["index"])) for span in spans]), values)
