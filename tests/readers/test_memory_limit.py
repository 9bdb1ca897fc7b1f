"""Long row groups, large Arrow batches and the windows of several models, under a memory limit."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.cache.pipeline import SplitPipeline
from detnewton.cache.split_cache import SplitCache
from detnewton.errors import InputError, MemoryLimitError
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import Split, SplitSize
from detnewton.loading import split_reader as loading
from detnewton.loading.merged_segments import count_files
from detnewton.loading.profiling import profile_split
from detnewton.loading.split_reader import SplitReader
from detnewton.readers.arrow.batches import measure_batch_bytes
from detnewton.readers.row_ranges import slice_span
from detnewton.readers.tables import open_table
from testing.shards import build_columns, write_columns
from testing.split_sources import COLUMNS, build_source, scan_sources, write_batches

LONG_ROW_COUNT = 6 * 2**20 + 5


@pytest.fixture(scope="module")
def long_source(tmp_path_factory):
    path, indices = tmp_path_factory.mktemp("long") / "long.parquet", np.arange(LONG_ROW_COUNT)
    columns = {"x0": indices / 1, "x1": indices % 3, "weight": indices % 2, "label": indices % 5 == 0}
    pq.write_table(pa.table(columns), path, row_group_size=LONG_ROW_COUNT)
    return build_source(path)


def test_slice_of_long_row_group_holds_only_its_batches(long_source):
    (span,) = open_table(long_source.files[0], DataSettings()).read_spans(["X0"])
    start = 3 * 2**20 - 10
    (column,) = slice_span(slice_span(span, start - 7, LONG_ROW_COUNT), start, start + 20).read_columns(["X0"])

    assert column.to_pylist() == list(range(start, start + 20))
    assert column.get_total_buffer_size() < 8 * LONG_ROW_COUNT / 2


def test_profile_of_long_row_group_holds_no_whole_column(long_source):
    settings, byte_counts = DataSettings(categorical=("x1",), missing="indicator", weight="weight"), []
    baseline = pa.total_allocated_bytes()

    def record_allocation():
        byte_counts.append(pa.total_allocated_bytes() - baseline)

    profile = profile_split(long_source.files[0], long_source.split, settings, ["x0", "x1"], record_allocation)

    assert profile.category_counts == {"x1": {"0": 2**21 + 2, "1": 2**21 + 2, "2": 2**21 + 1}}
    assert profile.size.weight_sum == LONG_ROW_COUNT // 2
    assert max(byte_counts) < 8 * LONG_ROW_COUNT


def test_long_row_group_has_the_same_content_under_any_limit(long_source):
    summaries = []
    for memory_limit in 300 * 10**6, 4 * 10**9:
        pipeline = SplitPipeline(memory_limit, 2, lambda: None)
        assert scan_sources(pipeline, [long_source]) == LONG_ROW_COUNT
        summaries.append(pipeline.get_states()[0].summary)
    assert summaries[0].content_hash == summaries[1].content_hash


@pytest.mark.parametrize("create_writer", [pa.ipc.new_file, pa.ipc.new_stream])
@pytest.mark.parametrize("compression", [None, "zstd"])
@pytest.mark.parametrize(("batch_row_count", "expected"), [(100_000, 800_000), (10_000, 160_000)])
def test_batches_are_measured_from_their_metadata(tmp_path, create_writer, compression, batch_row_count, expected):
    path = write_batches(tmp_path / "a.arrow", {"x": np.zeros(100_000)}, batch_row_count, create_writer, compression)
    with pa.OSFile(str(path)) as source:
        assert measure_batch_bytes(source).peak_byte_count == pytest.approx(expected, rel=0.01)


def test_batch_above_the_limit_is_refused_before_it_is_read(tmp_path, monkeypatch):
    columns = {"x0": np.zeros(2**23), "x1": np.zeros(2**23), "label": np.zeros(2**23)}
    source = build_source(write_batches(tmp_path / "a.arrow", columns, 2**23, compression="zstd"))
    opened = []
    monkeypatch.setattr(loading, "open_table", lambda *arguments, **_: opened.append(arguments))
    monkeypatch.setattr(loading, "measure_split", lambda *arguments: opened.append(arguments) or SplitSize())
    pipeline = SplitPipeline(10**8, 2, lambda: None)

    assert scan_sources(pipeline, [source]) == 0 and not opened
    error = pipeline.get_states()[0].failure.error
    assert isinstance(error, InputError) and "a.arrow: its record batches need 201 MB" in str(error)


@pytest.mark.parametrize(
    ("compression", "batch_count", "exempt_byte_count", "required_limit", "reserved_byte_count"),
    [
        (None, 3, 10**6, 2_560_000, 1_600_000),
        ("lz4", 3, 10**6, 2_560_000, 1_920_000),
        ("lz4", 3, 300_000, 4_160_000, 3_120_000),
        ("lz4", 1, 10**6, 2_560_000, 1_600_000),
    ],
)
def test_stored_size_of_two_compressed_batches_is_partly_exempt(
    tmp_path, monkeypatch, compression, batch_count, exempt_byte_count, required_limit, reserved_byte_count
):
    """Each batch takes 800 kB, both stored and decompressed."""
    monkeypatch.setattr(loading, "_PARSER_BYTES", 10**5)
    monkeypatch.setattr("detnewton.readers.arrow.batches._EXEMPT_STORED_BYTES", exempt_byte_count, raising=False)
    columns = {"x": np.random.default_rng(0).normal(size=100_000 * batch_count)}
    source = build_source(write_batches(tmp_path / "a.arrow", columns, 100_000, compression=compression))

    byte_count = loading.check_batch_bytes(source, int(1.01 * required_limit), ())
    assert byte_count == pytest.approx(reserved_byte_count, rel=0.02)
    with pytest.raises(MemoryLimitError):
        loading.check_batch_bytes(source, int(0.99 * required_limit), ())


def test_large_batches_are_reserved_one_file_at_a_time(tmp_path, monkeypatch):
    paths = [write_batches(tmp_path / f"{seed}.arrow", build_columns(100_000, 50, seed), 100_000) for seed in range(3)]
    reservations, reserve_bytes, memory_limit = [], SplitCache.reserve_bytes, 40 * 10**6

    def record_reservation(cache, row_byte_count, buffer_byte_count):
        reserve_bytes(cache, row_byte_count, buffer_byte_count)
        reservations.append((buffer_byte_count, cache.used_byte_count if row_byte_count else 0))

    monkeypatch.setattr(SplitCache, "reserve_bytes", record_reservation)
    pipeline = SplitPipeline(memory_limit, 2, lambda: None)
    pipeline.allocate_splits(dict(enumerate(map(build_source, paths))), COLUMNS, ["hour"])

    assert sum(rows.row_count for _, _, rows in pipeline.read_scan(pipeline.start_scan(range(3)))) == 300_000
    assert sum(byte_count > 20 * 10**6 for byte_count, _ in reservations) >= 3
    assert max(used for _, used in reservations) <= memory_limit


def test_rows_stay_cached_until_they_leave_every_models_window(tmp_path, monkeypatch):
    monkeypatch.setattr("detnewton.cache.split_cache.is_memory_scarce", lambda: False)
    paths = [write_columns(tmp_path / f"{index}.parquet", build_columns(2000, 2, index)) for index in range(4)]
    sources = [build_source(path, path.stem) for path in paths]
    pipeline = SplitPipeline(10**9, 2, lambda: None)

    scan_sources(pipeline, sources[:2], ["1", "0"], "default")
    scan_sources(pipeline, sources[2:3], ["2"], "conversion")
    assert all(pipeline.is_cached(source) for source in sources[:3])

    scan_sources(pipeline, sources[3:], ["3", "1"], "default")
    assert [pipeline.is_cached(source) for source in sources] == [False, True, True, True]


def test_compressed_batch_of_lists_is_measured_with_its_elements(tmp_path):
    columns = {"x": pa.ListArray.from_arrays(np.arange(1001, dtype=np.int32) * 200, np.zeros(200_000, np.float32))}
    with pa.OSFile(str(write_batches(tmp_path / "a.arrow", columns, 1000, compression="zstd"))) as source:
        assert measure_batch_bytes(source).peak_byte_count >= 800_000


@pytest.mark.parametrize(("max_byte_count", "expected_file_counts"), [(5 * 10**7, [4, 4, 2]), (10**10, [10])])
def test_open_files_of_a_packed_chunk_follow_the_memory_limit(tmp_path, max_byte_count, expected_file_counts):
    """Each open file takes 1.6 MB."""
    pq.write_table(pa.table(build_columns(10, 400)), path := tmp_path / "a.parquet")
    source = build_source(path)
    split = Split(source.split.file, packed_files=source.split.files * 9)
    names = [f"x{index}" for index in range(400)]
    reader = SplitReader(source._replace(split=split, files=source.files * 10), DataSettings(), names)
    assert [
        sum(map(count_files, chunk.segments)) for chunk in reader.read_chunks(max_byte_count)
    ] == expected_file_counts
