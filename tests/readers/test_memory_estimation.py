"""Batches and pages whose size neither the file's size nor its first bytes show are measured before they are read."""

import re
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from detnewton.cache.pipeline import ColumnKey, SplitPipeline
from detnewton.errors import InputError
from detnewton.formats.settings import DataSettings
from detnewton.loading.split_reader import SplitReader, check_batch_bytes, read_feature_names
from detnewton.model.vectors import find_length
from detnewton.readers import tables
from testing.known_issues import check_expectation, expect_known_issue
from testing.shards import build_columns
from testing.split_sources import build_source, scan_sources, write_batches
from tests.readers.buckets import upload_source
from tests.readers.long_texts import COLUMNS as NESTED_COLUMNS
from tests.readers.long_texts import WRITERS

pytestmark = pytest.mark.usefixtures("isolate_client")

MEMORY_LIMIT = 10**8
SAMPLED_REMOTE_FILE = expect_known_issue("a remote file is measured only above 20 MiB, and only by a sample")


@pytest.fixture
def create_source(request, monkeypatch):
    """The parameter is "local", "remote", or "large remote" for a remote file that counts as one above 20 MiB."""
    if request.param == "local":
        return build_source
    if request.param == "large remote":
        monkeypatch.setattr("detnewton.loading.split_reader._MEASURED_REMOTE_FILE_BYTES", 0)
    return partial(upload_source, request.getfixturevalue("bucket"))


def check_refusal(source, pattern, categorical_names=()):
    with pytest.raises(InputError, match=pattern):
        byte_count = check_batch_bytes(source, MEMORY_LIMIT, categorical_names)
        check_expectation(False, f"accepted with a reservation of {byte_count} bytes")


@WRITERS
@pytest.mark.parametrize(
    ("create_source", "small_batch_count"),
    [
        ("local", 0),
        ("local", 12),
        ("large remote", 0),
        pytest.param("large remote", 12, marks=SAMPLED_REMOTE_FILE),
        pytest.param("remote", 0, marks=SAMPLED_REMOTE_FILE),
        pytest.param("remote", 12, marks=SAMPLED_REMOTE_FILE),
    ],
    indirect=["create_source"],
)
def test_compressed_batch_above_the_limit_is_refused(tmp_path, create_source, create_writer, small_batch_count):
    """The small batches come first, and are stored larger."""
    names, path = ["x0", "x1", "label"], tmp_path / "a.arrow"
    small = pa.record_batch(dict.fromkeys(names, np.random.default_rng(0).random(2000)))
    with create_writer(path, small.schema, options=pa.ipc.IpcWriteOptions(compression="zstd")) as writer:
        for batch in *[small] * small_batch_count, pa.record_batch(dict.fromkeys(names, np.zeros(2**23))):
            writer.write_batch(batch)
    check_refusal(create_source(path), "its record batches need 201 MB")


@WRITERS
@pytest.mark.parametrize("compression", [None, "lz4"])
@pytest.mark.parametrize(
    "create_source", ["large remote", pytest.param("remote", marks=SAMPLED_REMOTE_FILE)], indirect=True
)
def test_many_small_remote_batches_are_measured_with_few_requests(
    tmp_path,
    bucket,
    create_source,
    create_writer,
    compression,
    request,
):
    if compression and create_writer is pa.ipc.new_stream:  # Its largest batch is not among the first 8.
        request.applymarker(SAMPLED_REMOTE_FILE)
    path = write_batches(tmp_path / "a.arrow", build_columns(200_000, 2), 200, create_writer, compression)
    source = create_source(path)

    byte_count = check_batch_bytes(source, MEMORY_LIMIT, [])
    assert len(bucket.proxy.pop_requests()) <= 20  # For 1,000 batches.
    assert scan_sources(SplitPipeline(MEMORY_LIMIT, 2, lambda: None), [source]) == 200_000
    check_expectation(byte_count == check_batch_bytes(build_source(path), MEMORY_LIMIT, []), byte_count)


@pytest.mark.parametrize("version", ["1.0", "2.0"])
@pytest.mark.parametrize(
    ("create_source", "lengths"),
    [
        ("local", (1000, 1)),
        ("local", (1, 1000)),
        ("local", (1, 1, 1000, 1)),
        ("remote", (1000, 1)),
        ("remote", (1, 1000)),
        ("remote", (1, 1, 1000, 1)),
    ],
    indirect=["create_source"],
)
def test_page_above_the_limit_is_refused_at_any_position(tmp_path, create_source, monkeypatch, version, lengths):
    """The page with texts of 1,000 characters has 250 MB, and a header above the first read. The others have 1.3 MB."""
    monkeypatch.setattr("detnewton.readers.parquet.pages._PAGE_HEADER_BYTES", (500, 2**24))
    row_count, path = 250_000, tmp_path / "a.parquet"
    pages = [pa.repeat("a" * length, row_count) for length in lengths]
    options = {"data_page_size": 2**28, "max_rows_per_page": row_count, "data_page_version": version}
    pq.write_table(
        pa.table({"text": pa.chunked_array(pages)}), path, compression="zstd", use_dictionary=False, **options
    )
    check_refusal(create_source(path), r"the pages of its columns need 25[12] MB", ["text"])


def test_large_page_counts_for_its_split_although_another_chunk_is_larger(tmp_path):
    path, schema = tmp_path / "a.parquet", pa.schema({"text": pa.string()})
    options = {"data_page_size": 2**28, "max_rows_per_page": 50_000, "use_dictionary": False}
    with pq.ParquetWriter(path, schema, compression="zstd", **options) as writer:
        writer.write_table(pa.table([pa.repeat("a" * 60, 10**6)], schema))
        writer.write_table(pa.table([pa.chunked_array([pa.repeat("a" * 800, 50_000), pa.repeat("", 950_000)])], schema))
    whole = build_source(path)
    first, second = (whole._replace(split=replace(whole.split, part=part, part_count=2)) for part in range(2))

    assert check_batch_bytes(first, MEMORY_LIMIT, ["text"]) == 0
    for source in second, whole:
        assert check_batch_bytes(source, MEMORY_LIMIT, ["text"]) == pytest.approx(40e6, rel=0.02)


SPARSE_VECTOR = {"type": 0, "size": 7, "indices": [2], "values": [1.0]}
DENSE_VECTOR = {"type": 1, "size": None, "indices": None, "values": [1.0] * 7}
VECTORS = {
    "nulls": pa.array([[0.0] * 7, None, None, [1.0] * 7]),
    "leading nulls": pa.array([None] * 70 + [[0.0] * 7]),
    "large list": pa.array([None] * 9 + [[0] * 7], pa.large_list(pa.int8())),
    "null with elements": pa.ListArray.from_arrays([0, 21, 28], np.zeros(28), mask=pa.array([True, False])),
    "other lengths": pa.array([[0.0] * 7, [0.0] * 3]),
    "sparse": pa.array([None] * 40 + [SPARSE_VECTOR, DENSE_VECTOR]),
    "dense": pa.array([None, DENSE_VECTOR, SPARSE_VECTOR]),
    "only dense": pa.array([DENSE_VECTOR]),
    "no vector": pa.nulls(50, pa.list_(pa.float64())),
}


@WRITERS
@pytest.mark.parametrize("compression", [None, "lz4", "zstd"])
@pytest.mark.parametrize("name", VECTORS)
def test_vector_length_is_found_without_reading_a_batch(tmp_path, monkeypatch, create_writer, compression, name):
    """`read_feature_names` reserves no memory, so it must not read a batch of any size."""
    vectors = VECTORS[name]
    columns = {key: column.slice(0, len(vectors)) for key, column in NESTED_COLUMNS.items()} | {"v": vectors}
    path = write_batches(tmp_path / "a.arrow", columns, 32, create_writer, compression)
    monkeypatch.setattr(tables, "validate_batch", lambda *_: pytest.fail("a batch was read"))
    lengths = tables.open_table(build_source(path).files[0], DataSettings()).vector_lengths
    assert lengths.get("v") == find_length(vectors) == (None if name == "no vector" else 7)


def test_batch_above_the_limit_is_not_read_for_the_length_of_lists_with_nulls(tmp_path, bucket, monkeypatch):
    """The batch has 200 MB, and its offsets fill several blocks before the first vector."""
    lengths = np.r_[0, np.zeros(600_001), np.full(100_000, 250)]
    offsets, mask = lengths.cumsum().astype(np.int32), pa.array(lengths[1:] == 0)
    lists = pa.ListArray.from_arrays(offsets, np.zeros(offsets[-1]), mask=mask)
    columns = {"v": lists, "label": np.zeros(len(lists))}
    path = write_batches(tmp_path / "a.arrow", columns, len(lists), compression="zstd")
    monkeypatch.setattr(tables, "validate_batch", lambda *_: pytest.fail("a batch was read"))
    for source in build_source(path), upload_source(bucket, path):
        assert len(read_feature_names(source.files[0], DataSettings(missing="indicator"))[0]) == 250


@pytest.mark.parametrize("name", ["x0", "label", "v"])
@pytest.mark.parametrize(
    "create_source", ["local", "large remote", pytest.param("remote", marks=SAMPLED_REMOTE_FILE)], indirect=True
)
def test_numeric_page_above_the_limit_is_refused_if_its_column_is_used(tmp_path, create_source, name):
    values = pa.array(np.zeros(30 * 10**6))
    table = pa.table({name: pa.FixedSizeListArray.from_arrays(values, 100) if name == "v" else values})
    options = {"data_page_size": 2**28, "max_rows_per_page": len(table), "use_dictionary": False}
    pq.write_table(table, path := tmp_path / "a.parquet", len(table), compression="zstd", **options)
    columns = ColumnKey(DataSettings(), ("v[3]", "x0"))
    source, pipeline = create_source(path), SplitPipeline(MEMORY_LIMIT, 2, lambda: None)
    pipeline.allocate_splits({0: source}, columns, ["hour"])
    assert not list(pipeline.read_scan(pipeline.start_scan([0])))
    message = str(pipeline.get_states()[0].failure.error)
    check_expectation(re.search(r"the pages of its columns need 24\d MB", message), message)
    assert check_batch_bytes(source, MEMORY_LIMIT, [], numeric_names=["other"]) == 0


@pytest.mark.parametrize(("page_row_count", "expected_bytes"), [(5 * 10**6, 40e6), (10**5, 0)])
def test_large_numeric_pages_are_reserved_and_decoded_by_one_thread(
    tmp_path, monkeypatch, page_row_count, expected_bytes
):
    def record_threads(reader, chunk, memory, thread_count, *arguments):
        thread_counts.add(thread_count)
        return load_chunk(reader, chunk, memory, thread_count, *arguments)

    row_count, thread_counts, load_chunk = 5 * 10**6, set(), SplitReader.load_chunk
    table = pa.table(dict.fromkeys(["x0", "x1", "label"], np.arange(row_count) % 2 / 1))
    options = {"data_page_size": 2**28, "max_rows_per_page": page_row_count, "use_dictionary": False}
    pq.write_table(table, path := tmp_path / "a.parquet", row_count, compression="zstd", **options)
    monkeypatch.setattr(SplitReader, "load_chunk", record_threads)
    source = build_source(path)

    assert check_batch_bytes(source, 10**9, [], numeric_names=["x0"]) == pytest.approx(expected_bytes, rel=0.01)
    assert scan_sources(SplitPipeline(10**9, 4, lambda: None), [source]) == row_count
    assert (thread_counts == {1}) == bool(expected_bytes)


@pytest.mark.parametrize(
    "page_bytes", [2**20, pytest.param(2**30, marks=expect_known_issue("each chunk reads the whole pages again"))]
)
def test_scan_under_a_small_limit_reads_a_long_row_group_at_most_20_times(tmp_path, page_bytes):
    """A large page has 40 MB. Pages of 1 MiB are read about 10 times."""

    def count_read_bytes():
        return int(re.search(r"rchar: (\d+)", Path("/proc/self/io").read_text())[1])

    row_count, generator, path = 5 * 10**6, np.random.default_rng(0), tmp_path / "a.parquet"
    columns = {"x0": generator.random(row_count), "x1": generator.random(row_count)}
    options = {"data_page_size": page_bytes, "max_rows_per_page": row_count, "use_dictionary": False}
    pq.write_table(pa.table(columns | {"label": np.arange(row_count) % 2 == 0}), path, row_count, **options)
    initial_bytes = count_read_bytes()
    assert scan_sources(SplitPipeline(150 * 10**6, 2, lambda: None), [build_source(path)]) == row_count
    read_count = (count_read_bytes() - initial_bytes) / path.stat().st_size
    assert read_count >= 1
    check_expectation(read_count <= 20, read_count)


def test_vector_below_a_null_struct_does_not_set_the_length(tmp_path, monkeypatch):
    vectors = pa.array([[0.0] * 3, None, [0.0] * 7])
    structs = pa.StructArray.from_arrays([np.zeros(3), vectors], ["x", "v"], mask=pa.array([True, False, False]))
    path = write_batches(tmp_path / "a.arrow", {"label": np.zeros(3), "user": structs}, 3)
    monkeypatch.setattr(tables, "validate_batch", lambda *_: pytest.fail("a batch was read"))
    assert tables.open_table(build_source(path).files[0], DataSettings()).vector_lengths == {"user.v": 7}
