"""Open bugs of the readers: damage that is not detected, and memory that is not reserved."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.datasets.snapshots import find_files
from detnewton.errors import InputError
from detnewton.formats.settings import DETECTED_DIALECT
from detnewton.loading.split_reader import check_batch_bytes
from detnewton.readers.tables import count_rows
from testing.known_issues import check_expectation, expect_known_issue
from testing.split_sources import build_source
from tests.readers.buckets import upload_source
from tests.readers.long_texts import MEMORY_LIMIT

pytestmark = pytest.mark.usefixtures("isolate_client")

CSV = b"x0,label\n" + b"1.5,0\n2.5,1\n" * 20


def check_complete_or_refused(uri, expected_row_count):
    try:
        row_count = sum(count_rows(file, DETECTED_DIALECT) for file in find_files(uri))
    except InputError:
        return
    check_expectation(row_count == expected_row_count, row_count)


@expect_known_issue("a prefix of whole lines is a valid CSV file")
def test_csv_part_that_is_cut_at_the_end_of_a_line_is_refused_without_checksums(tmp_path):
    (tmp_path / "part-0.csv").write_bytes(CSV)
    assert count_rows(*find_files(str(tmp_path)), DETECTED_DIALECT) == 40
    (tmp_path / "part-0.csv").write_bytes(b"".join(CSV.splitlines(keepends=True)[:11]))
    check_complete_or_refused(str(tmp_path), 40)


@pytest.mark.parametrize(
    "name",
    [
        "part-1.csv",
        "part-00001.csv",
        pytest.param("part-00001-0b21-c000.csv", marks=expect_known_issue("it equals an empty partition of Spark")),
    ],
)
def test_emptied_remote_part_is_refused(bucket, name):
    bucket.put_objects({"part-0.csv": CSV, name: CSV})
    assert [count_rows(file, DETECTED_DIALECT) for file in find_files(bucket.uri)] == [40, 40]
    bucket.put_objects({name: b""})
    check_complete_or_refused(bucket.uri, 80)


def test_remote_numeric_page_above_the_limit_is_refused_after_three_small_ones(tmp_path, bucket, monkeypatch):
    """The first three pages have only null vectors. The fourth has 240 MB."""
    monkeypatch.setattr("detnewton.loading.split_reader._MEASURED_REMOTE_FILE_BYTES", 0)
    row_count, path = 300_000, tmp_path / "a.parquet"
    vectors = pa.ListArray.from_arrays(100 * np.arange(row_count + 1, dtype=np.int32), np.zeros(100 * row_count))
    table = pa.table({"v": pa.chunked_array([pa.nulls(3 * row_count, vectors.type), vectors])})
    options = {"data_page_size": 2**28, "max_rows_per_page": row_count, "use_dictionary": False}
    pq.write_table(table, path, len(table), compression="zstd", **options)
    with pytest.raises(InputError, match=r"the pages of its columns need 24\d MB"):
        check_batch_bytes(build_source(path), MEMORY_LIMIT, [], numeric_names=["v"])
    source = upload_source(bucket, path)
    with pytest.raises(InputError, match=r"the pages of its columns need 24\d MB"):
        check_batch_bytes(source, MEMORY_LIMIT, [], numeric_names=["v"])
