"""Packed splits of small Parquet files, which are read as one file in memory."""

import io
import random
from collections import Counter
from contextlib import suppress
from unittest.mock import Mock

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from numpy.testing import assert_array_equal

from detnewton.cache.scans import ScanAbortedError
from detnewton.datasets.snapshots import find_files
from detnewton.errors import InputError
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split
from detnewton.loading import split_reader
from detnewton.loading.chunks import summarize_split
from detnewton.loading.split_reader import SplitReader, SplitSource, check_batch_bytes
from detnewton.numerics.tile_memory import TileMemory
from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.merged_files import MergedFile, MergeLimits, merge_files
from testing.loading import LoadedRows
from tests.readers.hadoop_files import encode_checksums

FEATURES = ["a", "b", "c"]
LIMITS = MergeLimits(2**20, 256, 2**24)


def generate_table(seed, row_count=None):
    generator = np.random.default_rng(seed)
    row_count = int(generator.integers(1, 60)) if row_count is None else row_count
    return pa.table(
        {
            "a": generator.integers(-999, 999, row_count) / 8,
            "b": generator.integers(0, 5, row_count),
            "c": generator.integers(0, 99, row_count).astype(np.float32),
            "label": generator.integers(0, 2, row_count),
        }
    )


def encode_table(table, **options):
    pq.write_table(table, sink := io.BytesIO(), **options)
    return sink.getvalue()


def write_files(directory, contents, name="part-{:03}.parquet"):
    for index, content in enumerate(contents):
        path = directory / name.format(index)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content if isinstance(content, bytes) else encode_table(content))
    return find_files(str(directory))


def create_source(files):
    first, *packed = (FileEntry(0, "shard", file.path.rpartition("/")[2], file.size, True) for file in files)
    return SplitSource(Split(first, packed_files=tuple(packed)), tuple(files), "hour", 0, False)


def load_files(files, feature_names=FEATURES, max_chunk_bytes=10**9, **settings):
    reader = SplitReader(create_source(files), DataSettings(**settings), feature_names)
    chunks = [reader.load_chunk(item, TileMemory(), 2, lambda _: None) for item in reader.read_chunks(max_chunk_bytes)]
    return LoadedRows(feature_names, [summarize_split([summary for _, summary in chunks])], [r for r, _ in chunks])


def assert_rows_equal(loaded, tables):
    expected = np.vstack([np.column_stack(table.select([*FEATURES, "label"]).columns) for table in tables])
    assert_array_equal(np.column_stack([loaded.features, loaded.get_column("labels")]), expected)


def count_members(files):
    return [
        len(item.members) if isinstance(item, MergedFile) else 1
        for item in merge_files(files, LIMITS, 1, lambda _: None)
    ]


@pytest.mark.parametrize("max_chunk_bytes", [10**9, 20_000])
@pytest.mark.parametrize(
    "options",
    [
        {},
        {"use_dictionary": False, "compression": "none"},
        {"compression": "zstd", "data_page_version": "2.0", "write_page_checksum": True},
        {"compression": "gzip", "row_group_size": 7, "write_page_index": True},
        {"write_statistics": False, "store_schema": False},
    ],
)
def test_merged_files_have_the_rows_of_their_members(tmp_path, options, max_chunk_bytes):
    tables = [generate_table(seed, 0 if seed % 9 == 0 else None) for seed in range(40)]
    files = write_files(tmp_path, [encode_table(table, **options) for table in tables])
    assert count_members(files) == [40]
    assert_rows_equal(load_files(files, max_chunk_bytes=max_chunk_bytes), tables)


@pytest.mark.parametrize("max_chunk_bytes", [10**9, 20_000])
def test_merging_does_not_change_the_holdout_or_the_content_hash(tmp_path, monkeypatch, max_chunk_bytes):
    files = write_files(tmp_path, [generate_table(seed) for seed in range(30)])
    merged = load_files(files, max_chunk_bytes=max_chunk_bytes, holdout_fraction=0.3, where="b > 0")
    monkeypatch.setattr(split_reader, "_MERGED_COLUMN_BYTES", 0)
    separate = load_files(files, holdout_fraction=0.3, where="b > 0")
    assert merged.summaries == separate.summaries
    assert_array_equal(merged.get_column("weights"), separate.get_column("weights"))
    assert 0.4 < np.mean(merged.get_column("weights")) < 0.7


def test_only_neighbours_with_one_schema_are_merged(tmp_path):
    tables = [generate_table(seed) for seed in range(8)]
    tables[2:4] = (table.select(["c", "b", "a", "label"]) for table in tables[2:4])
    tables[4] = tables[4].set_column(1, "b", tables[4]["b"].cast(pa.int32()))
    tables[5] = tables[5].set_column(1, "b", tables[5]["b"].cast(pa.uint32()))
    files = write_files(tmp_path, tables)
    assert count_members(files) == [2, 2, 1, 1, 2]
    assert_rows_equal(load_files(files), tables)


def test_files_of_pandas_are_merged_unless_they_have_another_index(tmp_path):
    frames = [generate_table(seed).to_pandas() for seed in range(4)]
    frames[2].index = pd.Index(frames[2].pop("c"))
    frames[3] = frames[3][["a", "b", "label", "c"]]
    assert count_members(write_files(tmp_path, [frame.to_parquet() for frame in frames])) == [2, 1, 1]


def test_each_file_keeps_its_partition_values(tmp_path):
    tables = [generate_table(seed) for seed in range(6)]
    write_files(tmp_path / "k=1", tables[:3])
    write_files(tmp_path / "k=2", tables[3:])
    files = find_files(str(tmp_path))
    assert count_members(files) == [3, 3]
    expected = np.repeat([0, 0, 0, 1, 1, 1], list(map(len, tables)))
    assert_array_equal(load_files(files, where="k = 2", holdout_fraction=0).get_column("weights"), expected)


def test_vector_columns_are_merged(tmp_path):
    matrices = [np.random.default_rng(seed).integers(0, 9, (5 + seed, 3)).astype(float) for seed in range(5)]
    files = write_files(tmp_path, [pa.table({"v": list(item), "label": item[:, 0] > 4}) for item in matrices])
    assert count_members(files) == [5]
    assert_array_equal(load_files(files, ["v[0]", "v[1]", "v[2]"]).features, np.vstack(matrices))


@pytest.mark.parametrize("max_chunk_bytes", [10**9, 10_000])
@pytest.mark.parametrize(
    ("name", "value", "cause"),
    [("a", float("nan"), "must be finite"), ("b", None, "the cell is null"), ("label", 7, "a label must be")],
)
def test_invalid_cell_is_reported_with_its_own_file_and_row(tmp_path, name, value, cause, max_chunk_bytes):
    tables = [generate_table(seed, 50) for seed in range(10)]
    cells = tables[6][name].to_pylist()
    cells[41] = value
    tables[6] = tables[6].set_column(tables[6].column_names.index(name), name, [cells])
    files = write_files(tmp_path, tables)
    assert count_members(files) == [10]
    with pytest.raises(InputError, match=rf"^file {files[6].path}: column '{name}', row 42: .*{cause}"):
        load_files(files, max_chunk_bytes=max_chunk_bytes)


def test_missing_column_is_reported_for_the_first_file_with_rows(tmp_path):
    files = write_files(tmp_path, [generate_table(0, row_count).drop_columns("label") for row_count in (0, 5, 5)])
    with pytest.raises(InputError, match=rf"^file {files[1].path}: column 'label' is missing"):
        load_files(files)


def test_files_with_different_conventions_report_both(tmp_path):
    tables = [generate_table(seed, 50) for seed in range(3)]
    tables[1] = tables[1].set_column(3, "label", [2 * tables[1]["label"].to_numpy() - 1])
    [summary] = load_files(write_files(tmp_path, tables)).summaries
    assert summary.row_count == 150
    assert {item.value for item in summary.conventions} == {"0", "-1"}


def test_decimal_separator_of_one_file_is_not_applied_to_another(tmp_path):
    tables = [generate_table(0, 2).append_column("t", [texts]) for texts in (["1,5", "2,5"], ["1.500", "2.500"])]
    [summary] = load_files(write_files(tmp_path, tables), where="t > 2", exclude=("t",)).summaries
    assert {item.value for item in summary.conventions} >= {",", "."}


@pytest.mark.parametrize(
    ("damage", "cause"),
    [
        (lambda content: content[:-9], "truncated"),
        (lambda content: content + content, "concatenated"),
        (lambda content: content[:4] + content[300:], "truncated|corrupt"),
    ],
)
def test_damaged_file_is_named(tmp_path, damage, cause):
    contents = [encode_table(generate_table(seed, 50)) for seed in range(5)]
    contents[2] = damage(contents[2])
    files = write_files(tmp_path, contents)
    with pytest.raises(InputError, match=rf"^file {files[2].path}: .*({cause})"):
        load_files(files)


def test_changed_files_are_refused(tmp_path):
    contents = [encode_table(generate_table(seed, 50), compression="none") for seed in range(3)]
    files = write_files(tmp_path, contents)
    (tmp_path / ".part-001.parquet.crc").write_bytes(encode_checksums(contents[1][:99] + b"x" + contents[1][100:]))
    with pytest.raises(InputError, match=rf"^file {files[1].path}: .*Hadoop's checksums"):
        load_files(files)
    (tmp_path / "part-000.parquet").write_bytes(contents[0][:-1])
    with pytest.raises(DataUnavailableError, match=rf"^file {files[0].path}: it changed"):
        load_files(files)


def test_corrupt_footer_never_merges_other_rows_than_arrow_reads_from_that_file(tmp_path):
    tables = [generate_table(seed, 9) for seed in range(3)]
    contents = [encode_table(table, row_group_size=5, store_schema=False) for table in tables]
    footer_bytes = int.from_bytes(contents[1][-8:-4], "little") + 8
    generator, outcomes = random.Random(0), Counter()
    for _ in range(1500):
        content = bytearray(contents[1])
        for _ in range(generator.choice([1, 1, 2, 5])):
            content[-generator.randint(1, footer_bytes)] = generator.randrange(256)
        items = list(
            merge_files(write_files(tmp_path, [contents[0], bytes(content), contents[2]]), LIMITS, 1, lambda _: None)
        )
        outcome, merged_rows, own_rows = "separate" if len(items) > 1 else "refused", None, None
        with suppress(OSError, ValueError, NotImplementedError):
            merged_rows = pq.ParquetFile(pa.BufferReader(items[0].file.tail)).read() if len(items) == 1 else None
            own_rows = merged_rows and pq.ParquetFile(pa.BufferReader(content)).read()
        if merged_rows and len(merged_rows) == sum(items[0].row_counts):
            # Arrow may refuse the file itself for a field that no reader uses. The rows are then the original ones.
            assert merged_rows.equals(pa.concat_tables([tables[0], own_rows or tables[1], tables[2]]))
            outcome = "merged"
        outcomes[outcome] += 1
    assert min(outcomes["merged"], outcomes["separate"]) > 100


def test_each_request_for_a_small_file_is_progress_before_its_chunk_exists(bucket):
    bucket.put_objects({f"{index}.parquet": encode_table(generate_table(index)) for index in range(20)})
    reader, shares = SplitReader(create_source(find_files(bucket.uri)), DataSettings(), FEATURES), []
    next(reader.read_chunks(10**9, shares.append))
    assert np.count_nonzero(shares) == 20 and sum(shares) < 1


def test_aborted_load_sends_none_of_its_waiting_requests(bucket):
    bucket.put_objects({f"{index}.parquet": encode_table(generate_table(index)) for index in range(20)})
    reader = SplitReader(create_source(find_files(bucket.uri)), DataSettings(), FEATURES)
    bucket.proxy.pop_requests()
    with pytest.raises(ScanAbortedError):
        next(reader.read_chunks(10**9, Mock(side_effect=ScanAbortedError)))
    assert not bucket.proxy.requests


def test_each_byte_of_a_local_file_is_read_once(tmp_path):
    files, byte_counts = write_files(tmp_path, [generate_table(seed) for seed in range(20)]), []
    source = create_source(files).count_reads(byte_counts.append)
    check_batch_bytes(source, 10**9, [], numeric_names=FEATURES)
    load_files(source.files)
    assert byte_counts == [file.size for file in files]


@pytest.mark.parametrize("is_listed", [True, False])
def test_remote_file_takes_one_request_unless_its_directory_has_checksums(bucket, is_listed):
    def find_remote_files():
        files = find_files(bucket.uri)
        files = files if is_listed else [file.store.find_file(file.path) for file in files]
        bucket.proxy.pop_requests()
        return files

    tables = [generate_table(seed) for seed in range(20)]
    bucket.put_objects({f"part-{index:03}.parquet": encode_table(table) for index, table in enumerate(tables)})
    assert_rows_equal(load_files(find_remote_files()), tables)
    assert Counter(item.operation for item in bucket.proxy.requests) == Counter(GET=20, LIST=int(not is_listed))
    bucket.put_objects({".part-007.parquet.crc": encode_checksums(bytes(len(encode_table(tables[7]))))})
    find_files(bucket.uri)[0].store._probe_prefix.cache_clear()
    with pytest.raises(InputError, match=r"part-007\.parquet: .*Hadoop's checksums"):
        load_files(find_remote_files())
