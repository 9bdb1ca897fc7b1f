"""A directory whose metadata lists its current files is read only if it has exactly those."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.datasets.snapshots import find_files, find_shard_files
from detnewton.errors import InputError
from tests.readers.csv_files import write_rows

UUID = "0197a1b2-1111-7222-8333-444444444444"
TABLE = pa.table({"x": [1.0, 2.0], "label": [0, 1]})
LISTED_PATHS = ["hour=01%3A00/site=eu/part.0.parquet", "hour=01%3A00/site=eu/part.1.parquet", "hour=2/part.2.parquet"]


def list_paths(directory):
    return [file.path.removeprefix(f"{directory}/") for file in find_files(str(directory))]


@pytest.mark.parametrize("directory", ["", "data", "data/hour=5", "data/hour=5/bucket-0"])
@pytest.mark.parametrize(
    "name",
    [
        f"manifest/manifest-list-{UUID}-0",
        f"data/manifest/manifest-{UUID}-1",
        "metadata/snap-1.avro",
        "_versions/1.manifest",
        "data/_symlink_format_manifest/hour=5/manifest",
        "_unknown_log/0001.json",
        "data/_unknown_metadata/current",
        f"data/hour=5/bucket-0/ducklake-{UUID}.parquet",
    ],
)
def test_table_with_a_log_is_refused_at_any_depth(tmp_path, directory, name):
    write_rows(tmp_path, "data/hour=5/bucket-0/a.csv", name)
    with pytest.raises(InputError, match="removed or uncommitted rows: export"):
        list_paths(tmp_path / directory)


@pytest.mark.parametrize(
    "name",
    ["_delta_log/0.json", ".hoodie/hoodie.properties", "_spark_metadata/0", f"metadata/00001-{UUID}.metadata.json"],
)
def test_log_above_directories_without_keys_is_refused(tmp_path, name):
    write_rows(tmp_path, "data/2027/03/dt=1/a.csv", "data/2027/.export/dt=1/a.csv", "metadata/notes.metadata.json")
    assert list_paths(tmp_path / "data/2027/03/dt=1") == ["a.csv"]
    write_rows(tmp_path, name)
    for directory in "data/2027/03", "data/2027/03/dt=1":
        with pytest.raises(InputError, match="removed or uncommitted rows: export"):
            list_paths(tmp_path / directory)
    assert list_paths(tmp_path / "data/2027/.export/dt=1") == ["a.csv"]


def test_unexplained_directory_is_refused_until_it_is_renamed(tmp_path):
    write_rows(tmp_path, "a.csv", "_catalog/state.bin")
    with pytest.raises(InputError, match=r"_catalog may list the current files.*leading '\.'"):
        list_paths(tmp_path)
    (tmp_path / "_catalog").rename(tmp_path / ".catalog")
    assert list_paths(tmp_path) == ["a.csv"]


@pytest.mark.parametrize(
    "name",
    ["_quarantine/a.csv", "_models/1.bin", "manifests/hour-5.json", "metadata/sites-2027.csv", "log/1.log", "manifest"],
)
def test_other_output_beside_the_input_is_ignored(tmp_path, name):
    write_rows(tmp_path, "hour=5/a.csv", name)
    assert list_paths(tmp_path / "hour=5") == ["a.csv"]


@pytest.fixture(params=["_metadata", "manifest", f"{UUID}-manifest.csv", "_files.json"])
def dataset(request, tmp_path):
    footers, uris = [], [f"s3://bucket/export/{path}" for path in LISTED_PATHS]
    for path in LISTED_PATHS:
        (tmp_path / path).parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(TABLE, tmp_path / path, metadata_collector=footers)
        footers[-1].set_file_path(path)
    if request.param == "_metadata":
        pq.write_metadata(TABLE.schema, tmp_path / "_common_metadata")
        pq.write_metadata(TABLE.schema, tmp_path / "_metadata", footers)
    else:
        documents = {"manifest": {"entries": [{"url": uri} for uri in uris]}, "_files.json": LISTED_PATHS}
        text = json.dumps(documents[request.param]) if request.param in documents else "\n".join(uris)
        (tmp_path / request.param).write_text(text)
    return tmp_path


def test_directory_that_matches_its_list_is_read(dataset):
    assert list_paths(dataset) == LISTED_PATHS
    assert list_paths(dataset / "hour=2") == ["part.2.parquet"]
    assert len(find_shard_files(str(dataset), "hour=2")) == 1
    assert len(find_shard_files(str(dataset / "hour=01%3A00/site=eu"), "part.0")) == 1


@pytest.mark.parametrize("is_added", [False, True])
def test_directory_that_differs_from_its_list_is_refused(dataset, is_added):
    partition = dataset / "hour=01%3A00"
    if is_added:
        pq.write_table(TABLE, partition / "site=eu/part.2.parquet")
    else:
        (partition / "site=eu/part.1.parquet").unlink()
    expected = r"but not .*part\.2\.parquet" if is_added else r"part\.1\.parquet is absent"
    for directory, shard in (dataset, partition.name), (partition, "site=eu"):
        with pytest.raises(InputError, match=expected):
            list_paths(directory)
        with pytest.raises(InputError, match=expected):
            find_shard_files(str(directory), shard)


def test_partition_that_its_table_does_not_list_is_refused(dataset):
    write_rows(dataset, "hour=3/a.csv")
    with pytest.raises(InputError, match=r"but not hour=3/a\.csv"):
        list_paths(dataset / "hour=3")
    with pytest.raises(InputError, match=r"but not hour=3/a\.csv"):
        find_shard_files(str(dataset), "hour=3")


def test_file_that_is_only_named_like_a_list_changes_nothing(tmp_path):
    write_rows(tmp_path, "a.csv")
    (tmp_path / "manifest.csv").write_text("source,label\n" + "a.csv,0\nb.csv,1\n" * 9)
    (tmp_path / "manifest.json").write_text(json.dumps({"source": "s3://raw/events.csv"}))
    assert list_paths(tmp_path) == ["a.csv", "manifest.csv"]
