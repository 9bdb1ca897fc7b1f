"""A list of the current files is understood however it is written."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.datasets.snapshots import find_files
from detnewton.errors import InputError

TABLE = pa.table({"x": [1.0], "label": [1]})


def write_part(directory, name, collected=None):
    (directory / name).parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(TABLE, directory / name, metadata_collector=collected)
    if collected:
        collected[-1].set_file_path(name)


@pytest.mark.parametrize(
    ("name", "text", "listed"),
    [
        ("manifest", json.dumps({"entries": [{"url": "s3://b/t/city=Köln, DE/0.parquet"}]}), "city=Köln, DE/0.parquet"),
        ("metadata.json", '{"files": {"a.parquet": 1}}', "a.parquet"),
        ("manifest.yaml", "files:\n  - 'a b.parquet'\n", "a b.parquet"),
        ("MANIFEST.txt", "a.parquet 1234\n", "a.parquet"),
        ("_manifest", "d41d8cd9  a.parquet\n", "a.parquet"),
        ("_manifest.jsonl", '{"path": "a.parquet"}\n{"count": 1}\n', "a.parquet"),
        ("_files", "['a.parquet']", "a.parquet"),
    ],
)
def test_directory_is_read_only_while_it_matches_its_list(tmp_path, name, text, listed):
    write_part(tmp_path, listed)
    (tmp_path / name).write_text(text)
    assert [file.path for file in find_files(str(tmp_path))] == [str(tmp_path / listed)]

    write_part(tmp_path, "stale.parquet")
    with pytest.raises(InputError, match=r"not stale\.parquet"):
        find_files(str(tmp_path))


def test_summary_file_may_omit_an_empty_part_but_not_every_part(tmp_path):
    write_part(tmp_path, "new.parquet", collected := [])
    pq.ParquetWriter(tmp_path / "empty.parquet", TABLE.schema).close()
    pq.write_metadata(TABLE.schema, tmp_path / "_metadata", collected)
    assert len(find_files(str(tmp_path))) == 2

    (tmp_path / "new.parquet").rename(tmp_path / "old.parquet")
    with pytest.raises(InputError, match=r"new\.parquet is absent"):
        find_files(str(tmp_path))


def test_project_directory_named_metadata_is_no_table_log(tmp_path):
    write_part(tmp_path, "data/a.parquet")
    (tmp_path / "metadata").mkdir()
    (tmp_path / "metadata" / "encoder_v2.pkl").write_text("x")
    assert len(find_files(str(tmp_path / "data"))) == 1
