"""Manifests built from files, and stored ones."""

import json
import os
from contextlib import nullcontext

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.datasets import manifest
from detnewton.datasets.manifest import build_manifest, read_manifest_file, write_manifest
from detnewton.errors import InputError
from detnewton.formats.settings import DataSettings, ManifestEntry
from testing.loading import load_shard

WEIGHTED = DataSettings(weight="w", holdout_fraction=0.5)


def write_shard(path, weights):
    zeros = pa.array([0] * len(weights), pa.int8())
    pq.write_table(pa.table({"x": zeros, "w": pa.array(weights, pa.float32()), "label": zeros}), path)


@pytest.mark.parametrize(("settings", "weight_sums"), [(DataSettings(), [30, 2, 0]), (WEIGHTED, [45, 7, 0])])
def test_manifest_agrees_with_the_loaded_shards(tmp_path, settings, weight_sums):
    write_shard(tmp_path / "a.parquet", [1.5] * 30)
    (tmp_path / "b.csv").write_text("x,w,label\n1,3,0\n\n2,4,1")
    write_shard(tmp_path / "c.parquet", [])
    entries = build_manifest(str(tmp_path), settings)

    assert [(entry.shard, entry.row_count) for entry in entries] == [("a", 30), ("b", 2), ("c", 0)]
    assert [entry.weight_sum for entry in entries] == weight_sums
    for entry in entries:
        [loaded] = load_shard(tmp_path, entry.shard, settings).summaries
        assert (entry.row_count, entry.weight_sum) == (loaded.row_count, loaded.weight_sum)


def test_unreadable_shard_is_refused_instead_of_estimated(tmp_path):
    write_shard(tmp_path / "a.parquet", [1] * 100)
    write_shard(tmp_path / "b.parquet", [-1] * 20)
    with pytest.raises(InputError, match=r"b\.parquet: column 'w', row 1: a weight must not be negative"):
        build_manifest(str(tmp_path), WEIGHTED)
    (tmp_path / "b.parquet").write_bytes(b"PAR1")
    with pytest.raises(InputError, match=r"b\.parquet: the content is truncated"):
        build_manifest(str(tmp_path), DataSettings())


def test_snapshot_without_shards_is_refused(tmp_path):
    with pytest.raises(InputError, match="has no shards"):
        build_manifest(str(tmp_path), DataSettings())


def test_stored_manifest_takes_precedence_over_the_files(tmp_path):
    write_shard(tmp_path / "a.parquet", [1])
    assert read_manifest_file(str(tmp_path)) is None
    entries = [*build_manifest(str(tmp_path), WEIGHTED), ManifestEntry(shard="remote", row_count=5, weight_sum=2.5)]
    write_manifest(str(tmp_path), WEIGHTED, entries)

    decoded = read_manifest_file(str(tmp_path)).decode_entries(WEIGHTED)
    assert msgspec.to_builtins(decoded.entries) == msgspec.to_builtins(entries)
    assert json.loads((tmp_path / "_manifest.json").read_text())["format_version"] == 4
    assert sorted(path.name for path in tmp_path.iterdir()) == ["_manifest.json", "a.parquet"]


ENTRY = {"shard": "a", "row_count": 1, "weight_sum": 1}


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"format_version": 5, "shards": "different"}, "format_version is 5"),
        ({"weight": "w"}, "written for weight='w'"),
        ({"shards": []}, "at least one shard"),
        ({"shards": [ENTRY, ENTRY]}, "each shard only once"),
        ({"shards": [ENTRY | {"shard": "../a"}]}, "invalid shard name"),
        ({"shards": [ENTRY | {"row_count": -1}]}, "row_count"),
    ],
)
def test_invalid_stored_manifest_is_refused(tmp_path, fields, expected):
    (tmp_path / "_manifest.json").write_text(json.dumps({"format_version": 1, "shards": [ENTRY]} | fields))
    with pytest.raises(InputError, match=expected):
        read_manifest_file(str(tmp_path)).decode_entries(DataSettings())


@pytest.mark.parametrize(
    ("staged_path", "is_refused"),
    [
        ("dt=1/hour=2/_temporary/0/task_0/b.parquet", True),
        ("dt=1/hour=2/region=eu/.b.parquet.inprogress.1", True),
        ("dt=1/.hive-staging_1/-ext-10000/hour=2/b.parquet", True),
        (".spark-staging-1/dt=1/hour=2/b.parquet", True),
        (".spark-staging-1/dt=1/hour=3/b.parquet", False),
    ],
)
def test_snapshot_with_staged_files_and_no_marker_is_refused(tmp_path, staged_path, is_refused):
    directory = tmp_path / "dt=1/hour=2"
    for path in directory / "a.parquet", tmp_path / staged_path:
        path.parent.mkdir(parents=True, exist_ok=True)
        write_shard(path, [1])
    if is_refused:
        with pytest.raises(InputError, match="is still being written"):
            build_manifest(str(directory), DataSettings())
        (directory / "_SUCCESS").touch()
    assert [entry.shard for entry in build_manifest(str(directory), DataSettings())] == ["a"]


def test_snapshot_that_gains_a_file_while_it_is_measured_is_refused(tmp_path, monkeypatch):
    def count_rows(*_):
        write_shard(tmp_path / "b.parquet", [1])
        return 1

    write_shard(tmp_path / "a.parquet", [1])
    monkeypatch.setattr(manifest, "count_rows", count_rows)
    with pytest.raises(InputError, match="files were added or removed"):
        build_manifest(str(tmp_path), DataSettings())


def test_snapshot_that_lacks_a_numbered_file_is_refused(tmp_path):
    write_shard(tmp_path / "part-00000-of-00002.parquet", [1])
    with pytest.raises(InputError, match="has 1 of the 2 files"):
        build_manifest(str(tmp_path), DataSettings())
    write_shard(tmp_path / "part-00001-of-00002.parquet", [1])
    assert len(build_manifest(str(tmp_path), DataSettings())) == 2


def test_snapshot_below_a_job_without_staged_files_is_refused(tmp_path):
    (directory := tmp_path / "dt=1/hour=2").mkdir(parents=True)
    write_shard(directory / "a.parquet", [1])
    (tmp_path / "_temporary").mkdir()
    with pytest.raises(InputError, match="a _temporary directory above it"):
        build_manifest(str(directory), DataSettings())
    (tmp_path / "_temporary").rmdir()
    assert len(build_manifest(str(directory), DataSettings())) == 1


@pytest.mark.parametrize(("marker", "time", "is_refused"), [("_DONE", 2, False), ("_DONE", 0, True), ("_RUN", 2, True)])
def test_custom_marker_overrides_a_leftover_staging_directory(tmp_path, marker, time, is_refused):
    write_shard(tmp_path / "a.parquet", [1])
    (tmp_path / "_temporary").mkdir()
    (tmp_path / marker).touch()
    os.utime(tmp_path / "a.parquet", (1, 1))
    os.utime(tmp_path / marker, (time, time))
    with pytest.raises(InputError, match="is still being written") if is_refused else nullcontext():
        assert len(build_manifest(str(tmp_path), DataSettings())) == 1
