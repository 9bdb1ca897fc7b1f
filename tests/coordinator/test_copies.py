"""No published model has rows of a stale copy. On real processes."""

import json
import os
import shutil

import pytest

from tests.support.commands import run_command
from tests.support.deployment import run_deployment
from tests.support.reference import compute_model_gap
from tests.support.shards import build_columns, write_columns
from tests.support.waiting import wait_until


def write_hour(root, hour, indices=range(4), stale_indices=()):
    """Write files of one directory shard. A stale one has two columns swapped, and the same size."""
    paths = []
    for index in indices:
        columns = build_columns(seed=(hour, index))
        columns |= {"x0": columns["x3"], "x3": columns["x0"]} if index in stale_indices else {}
        paths.append(write_columns(root / f"hour-{hour}/region=a/part-{index}.parquet", columns))
    (root / f"hour-{hour}/_SUCCESS").touch()
    return paths


def write_manifest(directory, kind):
    if kind != "none":
        assert run_command("manifest", directory, "--write").returncode == 0
    if kind == "shard":
        manifest = json.loads((directory / "_manifest.json").read_text())
        del manifest["shards"][0]["files"]
        (directory / "_manifest.json").write_text(json.dumps(manifest))


def replace_content(path, source):
    """Keep the file's identity."""
    status = path.stat()
    shutil.copyfile(source, path)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert path.stat().st_size == status.st_size


def run_retrain(client, snapshot, **options):
    return client.wait_for_retrain(client.submit_retrain(snapshot, gate=False, **options), timeout_seconds=60)


@pytest.mark.parametrize("manifest_kind", ["none", "shard", "file"])
def test_window_on_the_disks_of_a_pool_omits_the_stale_copies_of_an_older_hour(tmp_path, manifest_kind):
    paths = [path for hour in (1, 2) for path in write_hour(tmp_path / "data", hour)]
    write_manifest(tmp_path / "data/hour-1", manifest_kind)
    for disk, indices, stale_index in (("a", [0, 1, 2], 1), ("b", [1, 2, 3], 2)):
        write_hour(tmp_path / disk, 1, indices, [stale_index])
        write_hour(tmp_path / disk, 2, indices)
    worker_options = [["--name", "pool-default", "--data-directory", tmp_path / disk] for disk in "ab"]
    with run_deployment(tmp_path, ["--data", tmp_path / "data"], worker_options) as client:
        wait_until(lambda: len(client.get_status().workers) == 2)
        for l2 in (1e-4, 1e-3):
            status = run_retrain(client, "hour-2", window=2, l2=l2)
            assert status.state == "published", status.reason
            assert compute_model_gap(client.get_model(), paths) <= 1e-8


@pytest.mark.parametrize("manifest_kind", ["shard", "file"])
@pytest.mark.parametrize("pool_options", [[], ["--workers", 2]], ids=["shards", "pool"])
def test_cached_rows_match_the_newest_manifest(tmp_path, start_cluster, pool_options, manifest_kind):
    paths = write_hour(tmp_path / "data", 1, stale_indices=range(4))
    corrected_paths = write_hour(tmp_path / "corrected", 1)
    client = start_cluster(tmp_path / "data", *pool_options, replica_count=1).client
    assert run_retrain(client, "hour-1").state == "published"
    for index in (1, 2):
        replace_content(paths[index], corrected_paths[index])
        write_manifest(tmp_path / "data/hour-1", manifest_kind)
        assert run_retrain(client, "hour-1").state == "published"
        assert compute_model_gap(client.get_model(), paths) <= 1e-8


@pytest.mark.parametrize("manifest_kind", ["shard", "file"])
def test_shared_file_that_contradicts_the_manifest_is_invalid(tmp_path, start_cluster, manifest_kind):
    write_hour(tmp_path / "data", 1)
    write_manifest(tmp_path / "data/hour-1", manifest_kind)
    write_hour(tmp_path / "data", 1, [1, 2], stale_indices=[1, 2])
    status = run_retrain(start_cluster(tmp_path / "data", "--workers", 2, replica_count=1).client, "hour-1")
    assert status.state == "failed"
    assert "differs from the manifest's fingerprint" in status.reason
