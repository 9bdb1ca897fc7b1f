"""No published model has rows of a stale copy. On real processes."""

import contextlib
import json
import os
import shutil
import signal

import psutil
import pytest

from testing.commands import run_command
from testing.deployment import run_deployment
from testing.processes import run_process, suspend_process
from testing.reference import compute_model_gap
from testing.retrains import run_retrain
from testing.shards import build_columns, write_columns
from testing.waiting import wait_until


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


def retrain_without_gate(client, snapshot, **options):
    return run_retrain(client, snapshot, timeout_seconds=60, gate=False, **options)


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
            status = retrain_without_gate(client, "hour-2", window=2, l2=l2)
            assert status.state == "published", status.reason
            assert compute_model_gap(client.get_model(), paths) <= 1e-8


def test_corrupt_copy_of_a_valid_file_delays_the_retrain_until_it_is_repaired(tmp_path):
    paths, copies = (write_hour(tmp_path / disk, 1) for disk in ("data", "disk"))
    copies[0].write_bytes(bytes(copies[0].stat().st_size))
    worker_options = [["--name", "pool-default", "--data-directory", tmp_path / "disk"]]
    with run_deployment(tmp_path, ["--data", tmp_path / "data"], worker_options) as client:
        wait_until(lambda: client.get_status().workers)
        retrain_id = client.submit_retrain("hour-1")
        wait_until(lambda: "differs from the leader's" in client.get_retrain(retrain_id).reason)
        os.replace(shutil.copyfile(paths[0], tmp_path / "repaired"), copies[0])
        assert client.wait_for_retrain(retrain_id, timeout_seconds=60).state == "published"
        assert compute_model_gap(client.get_model(), paths) <= 1e-8


def test_corrected_snapshot_waits_for_copies_that_are_equal_but_both_stale(tmp_path):
    for disk in ("data", "a", "b"):
        write_hour(tmp_path / disk, 1, stale_indices=[0])
    worker_options = [["--name", "pool-default", "--data-directory", tmp_path / disk] for disk in "ab"]
    with run_deployment(tmp_path, ["--data", tmp_path / "data"], worker_options) as client:
        wait_until(lambda: len(client.get_status().workers) == 2)
        assert retrain_without_gate(client, "hour-1").state == "published"
        paths = write_hour(tmp_path / "data", 1)
        retrain_id = client.submit_retrain("hour-1", gate=False)
        wait_until(lambda: client.get_retrain(retrain_id).state in ("delayed", "published"))
        os.replace(shutil.copyfile(paths[0], tmp_path / "corrected"), tmp_path / "a/hour-1/region=a" / paths[0].name)
        assert client.wait_for_retrain(retrain_id, timeout_seconds=60).state == "published"
        assert compute_model_gap(client.get_model(), paths) <= 1e-8


def test_stale_copy_is_not_counted_until_the_other_holder_returns(tmp_path, start_cluster):
    paths = write_hour(tmp_path / "data", 1)
    write_hour(tmp_path / "stale", 1, [0, 1], stale_indices=[0, 1])
    write_hour(tmp_path / "valid", 1)
    cluster = start_cluster(tmp_path / "data", "--workers", 1, replica_count=1)
    client, (worker,) = cluster.client, cluster.read_description()["workers"]
    psutil.Process(worker["pid"]).kill()
    wait_until(lambda: not any(item.state == "connected" for item in client.get_status().workers))
    with contextlib.ExitStack() as stack:

        def start_holder(disk):
            options = [f"--data-directory={tmp_path / disk}", f"--worker-name={disk}"]
            process = stack.enter_context(run_process([*worker["command"], *options], signal.SIGKILL))
            return psutil.Process(process.pid)

        stale_holder = start_holder("stale")
        retrain_id = client.submit_retrain("hour-1")
        wait_until(lambda: "differs from the leader's" in client.get_retrain(retrain_id).reason)
        assert client.get_retrain(retrain_id).progress.coverage == 0
        start_holder("valid")
        assert client.wait_for_retrain(retrain_id, timeout_seconds=60).state == "published"
        assert compute_model_gap(client.get_model(), paths) <= 1e-8

        # The next leader knows no fingerprint, and the stale rows are still cached.
        cluster.kill_node("replica-0")
        cluster.restart_node("replica-0")
        cluster.get_leader()
        wait_until(lambda: sum(item.state == "connected" for item in client.get_status().workers) == 2)
        assert retrain_without_gate(client, "hour-1", l2=1e-3).state == "published"
        assert compute_model_gap(client.get_model(), paths) <= 1e-8

        suspend_process(stale_holder)
        paths, *_ = (write_hour(tmp_path / disk, 2) for disk in ("data", "stale", "valid"))
        assert retrain_without_gate(client, "hour-2").state == "published"
        assert compute_model_gap(client.get_model(), paths) <= 1e-8


@pytest.mark.parametrize("manifest_kind", ["shard", "file"])
@pytest.mark.parametrize("pool_options", [[], ["--workers", 2]], ids=["shards", "pool"])
def test_cached_rows_match_the_newest_manifest(tmp_path, start_cluster, pool_options, manifest_kind):
    paths = write_hour(tmp_path / "data", 1, stale_indices=range(4))
    corrected_paths = write_hour(tmp_path / "corrected", 1)
    client = start_cluster(tmp_path / "data", *pool_options, replica_count=1).client
    assert retrain_without_gate(client, "hour-1").state == "published"
    for index in (1, 2):
        replace_content(paths[index], corrected_paths[index])
        write_manifest(tmp_path / "data/hour-1", manifest_kind)
        assert retrain_without_gate(client, "hour-1").state == "published"
        assert compute_model_gap(client.get_model(), paths) <= 1e-8


def test_shared_file_that_contradicts_the_manifest_is_invalid(tmp_path, start_cluster):
    write_hour(tmp_path / "data", 1)
    write_manifest(tmp_path / "data/hour-1", "file")
    write_hour(tmp_path / "data", 1, [1, 2], stale_indices=[1, 2])
    status = retrain_without_gate(start_cluster(tmp_path / "data", "--workers", 2, replica_count=1).client, "hour-1")
    assert status.state == "failed"
    assert "differs from the manifest's fingerprint" in status.reason


def test_speculative_worker_does_not_reuse_the_rows_of_a_file_that_was_rewritten_with_the_same_size(
    tmp_path, start_cluster
):
    paths = write_hour(tmp_path / "data", 1, range(6), stale_indices=range(6))
    cluster = start_cluster(tmp_path / "data", "--workers", 3, replica_count=1)
    client = cluster.client
    assert retrain_without_gate(client, "hour-1").state == "published"
    cluster.pause_node("worker-0")  # The other workers then cache its splits too.
    assert retrain_without_gate(client, "hour-1", l2=1e-3, warm_start=False).state == "published"
    cluster.resume_node("worker-0")
    write_hour(tmp_path / "data", 1, range(6))
    assert retrain_without_gate(client, "hour-1").state == "published"
    cluster.pause_node("worker-0")
    assert retrain_without_gate(client, "hour-1", l2=1e-3).state == "published"
    assert compute_model_gap(client.get_model(), paths) <= 1e-8
