"""The parts of a file: their rows, their sizes and their content hashes."""

import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from numpy.testing import assert_array_equal

from detnewton import Model
from detnewton.datasets.listing import DataLocation, list_snapshot_files, measure_split
from detnewton.datasets.snapshots import find_files
from detnewton.formats.codec import decode_value, encode_value
from detnewton.formats.settings import DETECTED_DIALECT, DataSettings
from detnewton.formats.splits import Split, SplitSize, find_part_rows
from detnewton.loading.split_reader import SplitReader, SplitSource
from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.stores import direct_io
from detnewton.readers.tables import open_table
from detnewton.training.scheduler.division import Division
from testing.commands import run_successfully
from testing.loading import load_shard
from testing.reference import compute_model_gap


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


@pytest.mark.parametrize("seed", range(20))
def test_parts_that_keep_row_groups_partition_the_rows_at_their_bounds(seed):
    generator = np.random.default_rng(seed)
    group_sizes = [*generator.integers(90_000, 110_000, generator.integers(4, 20)), generator.integers(1, 110_000)]
    bounds = [0, *np.cumsum(group_sizes).tolist()]
    for part_count in range(2, len(group_sizes) + 2):
        splits = (Split(None, part, part_count, keeps_row_groups=True) for part in range(part_count))
        ranges = [find_part_rows(bounds, split) for split in splits]
        assert [0, *(rows.stop for rows in ranges)] == [*(rows.start for rows in ranges), bounds[-1]]
        assert {rows.start for rows in ranges} <= set(bounds)
        assert max(map(len, ranges)) <= 3 * bounds[-1] / part_count


@pytest.mark.parametrize(("group_size", "expected"), [(100_000, [100_000, 0, 100_000, 40_000]), (None, [60_000] * 4)])
def test_row_groups_stay_whole_unless_they_are_far_larger_than_a_part(tmp_path, group_size, expected):
    loaded = load_shard(write_rows(tmp_path, 240_000, group_size), part_count=4, keeps_row_groups=True)
    assert [summary.row_count for summary in loaded.summaries] == expected
    assert_array_equal(loaded.features[:, 0], np.arange(240_000))


def test_stored_split_without_the_last_field_keeps_its_rows():
    split = decode_value(encode_value([[0, "shard", "shard.parquet", 100, True], 1, 4, []]), Split)
    assert find_part_rows([0, 100_000, 200_000, 240_000], split) == range(60_000, 120_000)


def test_training_counts_every_row_once_if_the_largest_file_has_smaller_row_groups(tmp_path):
    """The leader then expects more row groups in the other file than it has, so one of its parts is empty."""
    generator, directory = np.random.default_rng(0), tmp_path / "data"
    directory.mkdir()
    for index in range(2):
        values = generator.normal(size=134_000 + 1000 * index)
        table = pa.table({"x": values, "label": values > generator.logistic(size=len(values))})
        pq.write_table(table, directory / f"{index}.parquet", row_group_size=34_000 if index else 46_000)
    entries = list(list_snapshot_files(DataLocation(str(tmp_path)), "data"))
    division = Division(sum(entry.byte_count for entry in entries), entries[1].byte_count // 4 + 1000)
    assert not all(find_part_rows([0, 46_000, 92_000, 134_000], split) for split in division.build_splits(entries[:1]))
    run_successfully("train", directory, "--workers", 1, "--output", tmp_path / "model.json")
    model = Model.load(tmp_path / "model.json")
    assert model.coverage == 1 and compute_model_gap(model, sorted(directory.iterdir())) <= 1e-8
