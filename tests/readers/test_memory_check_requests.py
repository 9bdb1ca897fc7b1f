"""The memory checks add few requests and bytes to the load of an ordinary remote file."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.cache.pipeline import SplitPipeline
from detnewton.formats.settings import DataSettings
from detnewton.loading.split_reader import check_batch_bytes, read_feature_names
from testing.split_sources import scan_sources, write_batches
from tests.readers.buckets import upload_source
from tests.readers.long_texts import WRITERS

pytestmark = pytest.mark.usefixtures("isolate_client")

MEMORY_LIMIT = 10**9


def build_random_columns(row_count):
    generator = np.random.default_rng(0)
    return {"x0": generator.random(row_count), "x1": generator.random(row_count), "label": np.arange(row_count) % 2}


def check_requests(remote_bucket, max_request_count, max_byte_count):
    requests = remote_bucket.proxy.pop_requests()
    assert len(requests) <= max_request_count
    assert sum(request.byte_count for request in requests) <= max_byte_count


@WRITERS
@pytest.mark.parametrize("compression", [None, "lz4"])
@pytest.mark.parametrize(("row_count", "max_request_count"), [(500, 1), (1_500_000, 60)])
def test_arrow_file_is_received_once(tmp_path, bucket, create_writer, compression, row_count, max_request_count):
    """The large file has 1,500 batches and up to 35 MiB, and `bucket` lowers the size of a request to 1 MiB."""
    path = write_batches(tmp_path / "a.arrow", build_random_columns(row_count), 1000, create_writer, compression)
    source = upload_source(bucket, path)
    assert scan_sources(SplitPipeline(MEMORY_LIMIT, 2, lambda: None), [source]) == row_count
    check_requests(bucket, max_request_count, path.stat().st_size + 3 * 2**20)


def test_small_parquet_file_takes_one_request(tmp_path, bucket):
    pq.write_table(pa.table(build_random_columns(500)), path := tmp_path / "a.parquet")
    assert scan_sources(SplitPipeline(MEMORY_LIMIT, 2, lambda: None), [upload_source(bucket, path)]) == 500
    check_requests(bucket, 1, path.stat().st_size)


def test_large_parquet_chunks_are_measured_without_being_received(tmp_path, bucket):
    """Each of the four chunks has about 36 MB, in pages of 1 MB."""
    values = np.random.default_rng(0).random(9 * 10**6)
    texts = pa.FixedSizeBinaryArray.from_buffers(pa.binary(72), 10**6, [None, pa.py_buffer(values)]).cast(pa.binary())
    table = pa.table({"text": texts, "v": pa.FixedSizeListArray.from_arrays(values, 9)})
    pq.write_table(table, path := tmp_path / "a.parquet", 500_000, compression=None, use_dictionary=False)
    assert check_batch_bytes(upload_source(bucket, path), MEMORY_LIMIT, ["text"], numeric_names=["v[0]"]) == 0
    check_requests(bucket, 4, 2**19)


@WRITERS
@pytest.mark.parametrize("null_count", [0, 199_999])
def test_vector_length_takes_few_requests(tmp_path, bucket, create_writer, null_count):
    vectors = pa.array([None] * null_count + [[1.0, 2.0]] * (200_000 - null_count))
    columns = build_random_columns(200_000) | {"v": vectors}
    source = upload_source(bucket, write_batches(tmp_path / "a.arrow", columns, 200, create_writer))
    assert read_feature_names(source.files[0], DataSettings(missing="indicator"))[0] == ["x0", "x1", "v[0]", "v[1]"]
    check_requests(bucket, 12, 2 * source.files[0].size)
