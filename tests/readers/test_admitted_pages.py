"""A Parquet page that needs more than the memory limit is admitted only within the documented overhead."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.loading.split_reader import check_batch_bytes
from testing.split_sources import build_source
from tests.readers.long_texts import DOCUMENTED_OVERHEAD_BYTES, measure_allocated_bytes

MEMORY_LIMIT = 10**8


@pytest.mark.parametrize(("use_dictionary", "row_count"), [(True, 50_000), (False, 50_000), (False, 120_000)])
def test_admitted_page_is_decoded_within_the_documented_overhead(tmp_path, use_dictionary, row_count):
    """The page has 1,000 bytes for each row."""
    table = pa.table({"text": [f"{index % 50_000:05}" * 200 for index in range(row_count)]})
    options = {"data_page_size": 2**28, "dictionary_pagesize_limit": 2**28, "max_rows_per_page": row_count}
    pq.write_table(table, path := tmp_path / "a.parquet", compression="zstd", use_dictionary=use_dictionary, **options)

    reserved_byte_count = check_batch_bytes(build_source(path), MEMORY_LIMIT, ["text"])
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        peak_byte_count = executor.submit(measure_allocated_bytes, path).result()

    assert 0 < reserved_byte_count <= MEMORY_LIMIT
    assert 1000 * row_count < peak_byte_count <= reserved_byte_count + DOCUMENTED_OVERHEAD_BYTES
