"""Open bugs of the readers: damage that is not detected, and memory that is not counted."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.data.pipeline import SplitPipeline
from detnewton.data.profiling import profile_split
from detnewton.data.snapshots import find_files
from detnewton.data.tables import count_rows
from detnewton.errors import InputError
from detnewton.formats.settings import DETECTED_DIALECT, DataSettings
from tests.data.test_memory_limit import build_source, scan_sources, write_batches
from tests.data.test_object_store import bucket, isolate_client  # noqa: F401
from tests.support.known_issues import check_expectation, expect_known_issue

CSV = b"x0,label\n" + b"1.5,0\n2.5,1\n" * 20
MEMORY_LIMIT = 50 * 10**6
DOCUMENTED_OVERHEAD_BYTES = 400 * 10**6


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


@expect_known_issue("a remote part without bytes is taken for an empty partition")
def test_emptied_remote_part_is_refused(bucket):  # noqa: F811
    bucket.put_objects({"part-0.csv": CSV, "part-1.csv": CSV})
    assert [count_rows(file, DETECTED_DIALECT) for file in find_files(bucket.uri)] == [40, 40]
    bucket.put_objects({"part-1.csv": b""})
    check_complete_or_refused(bucket.uri, 80)


def measure_peak_bytes(path):
    """Return the peak of Arrow's allocations in this process, after it has read or refused the file.

    Loading decodes only the selected columns of a Parquet file, so its texts are profiled, which takes no limit.
    """
    source = build_source(path)
    if path.suffix == ".parquet":
        profile_split(source.files[0], source.split, DataSettings(categorical=("text",)), ["text"])
    else:
        scan_sources(SplitPipeline(MEMORY_LIMIT, 1, lambda: None), [source])
    return pa.default_memory_pool().max_memory()


@pytest.mark.parametrize("name", ["texts.arrow", "texts.parquet"])
@expect_known_issue("a batch's size is estimated from its row count, whatever the lengths of its texts")
def test_long_texts_stay_within_the_memory_limit(tmp_path, name):
    """The texts have 500 MB in all."""
    row_count, path = 50_000, tmp_path / name
    columns = dict.fromkeys(["x0", "x1", "label"], np.arange(row_count) % 2)
    columns["text"] = pa.repeat("a" * 10_000, row_count)
    if path.suffix == ".parquet":
        pq.write_table(pa.table(columns), path, compression="zstd", use_dictionary=False)
    else:
        write_batches(path, columns, row_count, compression="zstd")
    del columns
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        peak_bytes = executor.submit(measure_peak_bytes, path).result()
    check_expectation(peak_bytes <= MEMORY_LIMIT + DOCUMENTED_OVERHEAD_BYTES, peak_bytes)
