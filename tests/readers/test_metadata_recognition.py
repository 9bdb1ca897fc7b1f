"""Lists of data files are recognized and decoded, and other metadata is no table's log."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.datasets.snapshots import find_files
from detnewton.errors import InputError

TABLE = pa.table({"x": [1.0, 2.0], "label": [0, 1]})


def find_listing_error(directory):
    try:
        find_files(str(directory))
    except InputError as error:
        return str(error)
    return None


def write_listed_file(directory, name):
    collected = []
    pq.write_table(TABLE, directory / name, metadata_collector=collected)
    collected[0].set_file_path(name)
    pq.write_metadata(TABLE.schema, directory / "_metadata", collected)


def test_an_empty_part_does_not_contradict_the_metadata(tmp_path):
    write_listed_file(tmp_path, "part-1.parquet")
    pq.ParquetWriter(tmp_path / "part-0.parquet", TABLE.schema).close()
    error = find_listing_error(tmp_path)
    assert error is None


def test_a_directory_with_only_unlisted_files_is_refused(tmp_path):
    write_listed_file(tmp_path, "current.parquet")
    (tmp_path / "current.parquet").rename(tmp_path / "removed.parquet")
    error = find_listing_error(tmp_path)
    assert error


@pytest.mark.parametrize("name", ["metadata.json", "_manifest.jsonl"])
def test_a_file_that_a_json_list_omits_is_refused(tmp_path, name):
    pq.write_table(TABLE, tmp_path / "current.parquet")
    pq.write_table(TABLE, tmp_path / "removed.parquet")
    (tmp_path / name).write_text(json.dumps({"files": ["current.parquet"]}))
    error = find_listing_error(tmp_path)
    assert error


@pytest.mark.parametrize("city", ["Köln", "Austin, TX"])
def test_a_json_list_may_have_any_path(tmp_path, city):
    names = ["Bonn.parquet", f"{city}.parquet"]
    for name in names:
        pq.write_table(TABLE, tmp_path / name)
    (tmp_path / "manifest").write_text(json.dumps({"entries": [{"url": name} for name in names]}))
    error = find_listing_error(tmp_path)
    assert error is None


def test_a_project_may_have_metadata_beside_its_data(tmp_path):
    (tmp_path / "data").mkdir()
    (tmp_path / "metadata").mkdir()
    pq.write_table(TABLE, tmp_path / "data/clicks.parquet")
    (tmp_path / "metadata/encoder_v2.pkl").write_bytes(b"\x80\x04N.")
    error = find_listing_error(tmp_path / "data")
    assert error is None
