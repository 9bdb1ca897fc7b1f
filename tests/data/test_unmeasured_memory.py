"""Open bugs of the memory limit: batches and pages that are decoded although they do not fit in it."""

from contextlib import suppress
from unittest.mock import patch

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.data import tables
from detnewton.data.loading import check_batch_bytes, read_feature_names
from detnewton.data.pipeline import SplitSource
from detnewton.data.snapshots import find_files
from detnewton.errors import InputError
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, Split
from tests.data.test_memory_limit import build_source, write_batches
from tests.data.test_object_store import bucket, isolate_client  # noqa: F401
from tests.support.known_issues import check_expectation, expect_known_issue

MEMORY_LIMIT = 10**8


def check_refusal(source, categorical_names):
    with suppress(InputError):
        reserved_byte_count = check_batch_bytes(source, MEMORY_LIMIT, categorical_names)
        check_expectation(False, f"accepted with a reservation of {reserved_byte_count} bytes")


@expect_known_issue("the batches of a remote file below 20 MiB are not measured")
def test_compressed_batch_above_the_limit_is_refused_in_a_remote_file(tmp_path, bucket):  # noqa: F811
    columns = dict.fromkeys(["x0", "x1", "label"], np.zeros(2**23))
    path = write_batches(tmp_path / "a.arrow", columns, 2**23, compression="zstd")
    with pytest.raises(InputError, match="its record batches need 201 MB"):
        check_batch_bytes(build_source(path), MEMORY_LIMIT, [])

    bucket.put_objects({path.name: path.read_bytes()})
    (file,) = find_files(bucket.uri)
    split = Split(FileEntry(0, "shard", path.name, file.size, file.is_splittable))
    check_refusal(SplitSource(split, (file,), "hour", 0, False), [])


@expect_known_issue("only the first page of a chunk is measured")
def test_page_above_the_limit_is_refused_after_a_small_page(tmp_path):
    """Both files have one page of 250 MB and one of 1.3 MB."""

    def write_pages(name, texts):
        table = pa.table({"text": pa.chunked_array([pa.repeat(text, row_count) for text in texts])})
        options = {"data_page_size": 2**28, "max_rows_per_page": row_count, "use_dictionary": False}
        pq.write_table(table, tmp_path / name, compression="zstd", **options)
        return build_source(tmp_path / name)

    row_count, texts = 250_000, ["a" * 1000, "a"]
    with pytest.raises(InputError, match="the pages of its categorical columns need"):
        check_batch_bytes(write_pages("first.parquet", texts), MEMORY_LIMIT, ["text"])
    check_refusal(write_pages("last.parquet", texts[::-1]), ["text"])


@expect_known_issue("with nulls, the metadata does not show the length of a list")
def test_batch_above_the_limit_is_not_read_for_the_length_of_lists_with_nulls(tmp_path):
    """`read_feature_names` reserves no memory. The batch has 200 MB."""

    def count_read_batches(null_count):
        lengths = np.r_[0, np.full(100_000, 250), np.zeros(null_count)]
        offsets, mask = lengths.cumsum().astype(np.int32), pa.array(lengths[1:] == 0)
        lists = pa.ListArray.from_arrays(offsets, np.zeros(offsets[-1]), mask=mask)
        columns = {"v": lists, "label": np.zeros(len(lists))}
        path = write_batches(tmp_path / f"{null_count}.arrow", columns, len(lists), compression="zstd")
        with patch.object(tables, "validate_batch", wraps=tables.validate_batch) as validate_batch:
            names, _ = read_feature_names(build_source(path).files[0], DataSettings(missing="indicator"))
        assert len(names) == 250
        return validate_batch.call_count

    assert count_read_batches(null_count=0) == 0
    batch_count = count_read_batches(null_count=1)
    check_expectation(batch_count == 0, batch_count)
