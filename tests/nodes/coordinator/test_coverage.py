"""No published coverage is overstated (P3), and no changed file is ignored. On real processes."""

import contextlib
import json
import os
import shutil

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import feather

from detnewton import Model
from testing.commands import run_command
from testing.deployment import run_deployment, run_node
from testing.reference import compute_model_gap
from testing.shards import build_columns, write_columns, write_shards
from testing.waiting import wait_until


def wait_for_verdict(client, retrain_id):
    """Return the first status in which the retrain has finished, or waits for data."""
    for status in client.follow_retrain(retrain_id, timeout_seconds=60):
        if status.state in ("published", "rejected", "failed", "delayed") or "waiting for the snap" in status.reason:
            return status
    raise AssertionError(status)


def publish_snapshot(client, snapshot, **options):
    status = client.wait_for_retrain(client.submit_retrain(snapshot, **options), timeout_seconds=60)
    assert status.state == "published", status.reason
    return client.get_model()


def write_manifest(directory, row_counts):
    shards = [{"shard": shard, "row_count": count, "weight_sum": count} for shard, count in row_counts.items()]
    (directory / "_manifest.json").write_text(json.dumps({"format_version": 1, "shards": shards}))


def build_weighted_columns(row_count, seed):
    return build_columns(row_count, seed=seed) | {"weight": np.ones(row_count)}


def replace_with_dangling_link(path):
    path.unlink()
    path.symlink_to(path.parent / "unmounted")


def write_nan_weight(path):
    """Half of the snapshot's weight is in 500 rows."""
    write_columns(path, build_columns(500) | {"weight": np.append(np.full(499, 12.0), np.nan)})


DAMAGES = {
    "empty": lambda path: os.truncate(path, 0),
    "truncated": lambda path: os.truncate(path, 1000),
    "dangling": replace_with_dangling_link,
    "nan-weight": write_nan_weight,
}


@pytest.mark.parametrize("pool_options", [[], ["--workers", 2]], ids=["shards", "pool"])
@pytest.mark.parametrize("bound", [None, 6000])
def test_damaged_shard_with_half_the_data_is_never_left_out(tmp_path, start_cluster, pool_options, bound):
    for name, damage_file in DAMAGES.items():
        for index in range(12):
            write_columns(tmp_path / f"data/{name}/small-{index}.parquet", build_weighted_columns(500, index))
        damage_file(write_columns(tmp_path / f"data/{name}/large.parquet", build_weighted_columns(6000, 12)))
        (tmp_path / f"data/{name}/_SUCCESS").touch()
    bounds = [f"--set=snapshots.max_shard_{key}={bound}" for key in ("rows", "weight") if bound]
    client = start_cluster(tmp_path / "data", "--weight", "weight", *bounds, *pool_options, replica_count=1).client
    for logical_time, name in enumerate(DAMAGES, 1):
        status = wait_for_verdict(client, client.submit_retrain(name, logical_time=logical_time))
        assert status.state in ("failed", "delayed"), name
        assert "large" in status.reason, name
    assert client.get_status().latest_version is None


@pytest.mark.parametrize("pool_options", [[], ["--workers", 2]], ids=["shards", "pool"])
@pytest.mark.parametrize("present_count", [1, 11])
def test_local_cluster_waits_for_the_shards_that_it_knows(tmp_path, start_cluster, pool_options, present_count):
    write_shards(tmp_path / "data/hour-1", shard_count=12, row_count=300)
    staged_paths = write_shards(tmp_path / "staging", shard_count=12, row_count=300, seed=1)
    client = start_cluster(tmp_path / "data", *pool_options, replica_count=1).client
    assert publish_snapshot(client, "hour-1").coverage == 1

    (tmp_path / "data/hour-2").mkdir()
    paths = [path.rename(tmp_path / "data/hour-2" / path.name) for path in staged_paths[:present_count]]
    retrain_id = client.submit_retrain("hour-2", gate=False)
    assert f"lacks files of {12 - present_count} of the 12 shards" in wait_for_verdict(client, retrain_id).reason
    paths += [path.rename(tmp_path / "data/hour-2" / path.name) for path in staged_paths[present_count:]]
    assert client.wait_for_retrain(retrain_id, timeout_seconds=60).state == "published"
    assert compute_model_gap(client.get_model(), paths) <= 1e-8


def test_stale_manifest_does_not_shrink_the_snapshot(tmp_path, start_cluster):
    paths = write_shards(tmp_path / "data/hour-1", shard_count=12, row_count=300)
    write_manifest(tmp_path / "data/hour-1", {"shard-0": 300, "shard-1": 300})
    model = publish_snapshot(start_cluster(tmp_path / "data", replica_count=1).client, "hour-1")
    assert model.coverage == 1
    assert compute_model_gap(model, paths) <= 1e-8


@pytest.mark.parametrize("has_root", [True, False])
def test_deployment_waits_for_half_written_shards(tmp_path, has_root):
    directory, shards = tmp_path / "data/hour-1", ["a", "b"]

    def write_parts(part_count):
        return [
            write_columns(directory / f"{shard}/part-{part}.parquet", build_columns(100, seed=(index, part)))
            for index, shard in enumerate(shards)
            for part in range(part_count)
        ]

    write_parts(2)
    init_options = ["--shard", "a", "--shard", "b", "--max-shard-rows", 2400]
    init_options += ["--data", tmp_path / "data"] if has_root else []
    worker_options = [["--name", shard, "--data-directory", tmp_path / "data", "--threads", 1] for shard in shards]
    with run_deployment(tmp_path, init_options, worker_options) as client:
        wait_until(lambda: len(client.get_status().workers) == 2)
        retrain_id = client.submit_retrain("hour-1")
        status = wait_for_verdict(client, retrain_id)
        assert status.state in ("pending", "delayed")
        assert "_SUCCESS" in status.reason
        paths = write_parts(24)
        (directory / "_SUCCESS").touch()
        assert client.wait_for_retrain(retrain_id, timeout_seconds=60).state == "published"
        assert compute_model_gap(client.get_model(), paths) <= 1e-8


@pytest.mark.parametrize("is_stored", [True, False], ids=["stored", "sent"])
def test_corrected_files_under_a_manifest_without_fingerprints_are_retrained(tmp_path, start_cluster, is_stored):
    directory, row_counts = tmp_path / "data/hour-1", {"shard-0": 2000, "shard-1": 2000}
    write_shards(directory, shard_count=2)
    options = {"gate": False}
    if is_stored:
        write_manifest(directory, row_counts)
    else:
        options["manifest"] = [{"shard": shard, "row_count": 2000, "weight_sum": 2000} for shard in row_counts]
    client = start_cluster(tmp_path / "data", replica_count=1).client
    publish_snapshot(client, "hour-1", **options)
    paths = write_shards(directory, shard_count=2, seed=1)
    assert compute_model_gap(publish_snapshot(client, "hour-1", **options), paths) <= 1e-8


def test_delayed_retrain_continues_with_a_repaired_file(tmp_path, start_cluster):
    paths = write_shards(tmp_path / "data/hour-1", shard_count=2)
    paths[0].rename(tmp_path / "moved.parquet")
    paths[0].symlink_to(tmp_path / "unmounted.parquet")
    client = start_cluster(tmp_path / "data", "--workers", 2, replica_count=1).client
    retrain_id = client.submit_retrain("hour-1")
    assert wait_for_verdict(client, retrain_id).state == "delayed"
    (tmp_path / "moved.parquet").rename(tmp_path / "unmounted.parquet")
    status = client.wait_for_retrain(retrain_id, timeout_seconds=60)
    assert (status.state, status.id) == ("published", client.submit_retrain("hour-1"))
    assert compute_model_gap(client.get_model(), paths) <= 1e-8


def test_file_that_disappears_after_the_submission_is_awaited(tmp_path, start_cluster):
    paths = write_shards(tmp_path / "data/hour-1", shard_count=2)
    (tmp_path / "data/hour-1/_SUCCESS").touch()
    cluster = start_cluster(tmp_path / "data", replica_count=1)
    cluster.kill_node("shard-0")
    retrain_id = cluster.client.submit_retrain("hour-1")
    cluster.kill_node("replica-0")
    paths[0].rename(tmp_path / "moved.parquet")
    for name in ("replica-0", "shard-0"):
        cluster.restart_node(name)
    wait_until(lambda: "1 of the 2 files" in cluster.client.get_retrain(retrain_id).reason)
    (tmp_path / "moved.parquet").rename(paths[0])
    assert cluster.client.wait_for_retrain(retrain_id, timeout_seconds=60).id == retrain_id
    assert compute_model_gap(cluster.client.get_model(), paths) <= 1e-8


@pytest.mark.parametrize("has_root", [True, False])
def test_standby_with_other_content_is_refused(tmp_path, has_root):
    (path,) = write_shards(tmp_path / "data/hour-1", shard_count=1)
    (tmp_path / "data/hour-1/_SUCCESS").touch()
    write_manifest(tmp_path / "data/hour-1", {"shard-0": 2000})
    shutil.copytree(tmp_path / "data", tmp_path / "copy")
    columns = build_columns(seed=(0, 0))
    write_columns(tmp_path / "copy/hour-1" / path.name, columns | {"x0": columns["x0"][::-1].copy()})
    init_options = ["--shard", "shard-0", *(["--data", tmp_path / "data"] if has_root else ["--max-shard-rows", 2000])]
    worker_options = [["--name", "shard-0", "--data-directory", tmp_path / "data"]]
    with contextlib.ExitStack() as stack:
        client = stack.enter_context(run_deployment(tmp_path, init_options, worker_options))
        config = ["--config", tmp_path / "deployment.toml"]
        assert run_command("credential", "worker", *config, "--name", "standby", "--shard", "shard-0").returncode == 0
        stack.enter_context(run_node("worker", *config, "--name", "standby", "--data-directory", tmp_path / "copy"))
        wait_until(lambda: len(client.get_status().workers) == 2)
        status = client.wait_for_retrain(client.submit_retrain("hour-1"), timeout_seconds=60)
        assert status.state == "published", status.reason
        assert compute_model_gap(client.get_model(), [path]) <= 1e-8


def test_cause_of_a_dropped_shard_is_in_the_result(tmp_path, start_cluster):
    paths = write_shards(tmp_path / "data/hour-1", shard_count=2)
    write_columns(tmp_path / "data/hour-1/bad.parquet", build_columns(100) | {"x1": [None, *[1.0] * 99]})
    cluster = start_cluster(tmp_path / "data", replica_count=1)
    connection = ["--state-directory", cluster.state_directory]
    for options in (["--json"], []):
        result = run_command("retrain", "hour-1", "--wait", *options, *connection)
        assert result.returncode == 0, result.stderr
        assert "column 'x1', row 1: the cell is null" in result.stdout
    model = Model.decode_json(run_command("model", "get", *connection).stdout)
    assert model.missing_shards == ["bad"]
    assert compute_model_gap(model, paths) <= 1e-8


@pytest.mark.parametrize("row_count", [2000, 2100], ids=["same size", "other size"])
def test_files_that_are_replaced_during_the_loads_start_the_retrain_again(tmp_path, start_cluster, row_count):
    def write_files(row_count, seed):
        paths = [tmp_path / f"data/hour-1/shard-{index}.arrow" for index in range(2)]
        for index, path in enumerate(paths):
            feather.write_feather(pa.table(build_columns(row_count, seed=(seed, index))), path, "uncompressed")

    (tmp_path / "data/hour-1").mkdir(parents=True)
    write_files(2000, seed=0)
    cluster = start_cluster(tmp_path / "data", replica_count=1)
    client = cluster.client
    cluster.pause_node("shard-1")
    retrain_id = client.submit_retrain("hour-1")
    wait_until(lambda: (progress := client.get_retrain(retrain_id).progress) and progress.coverage > 0)
    write_files(row_count, seed=1)
    cluster.resume_node("shard-1")
    status = client.wait_for_retrain(retrain_id, timeout_seconds=60)
    assert status.state == "published", status.reason
    paths = write_shards(tmp_path / "expected", shard_count=2, row_count=row_count, seed=1)
    assert compute_model_gap(client.get_model(), paths) <= 1e-8


def test_window_skips_the_snapshots_that_are_empty_or_were_refused(tmp_path, start_cluster):
    def write_hour(hour, **columns):
        path = write_columns(tmp_path / f"data/hour-{hour}/part.parquet", build_columns(seed=hour) | columns)
        (path.parent / "_SUCCESS").touch()
        return path

    def run_retrain(hour):
        return client.wait_for_retrain(client.submit_retrain(f"hour-{hour}", window=3), timeout_seconds=60)

    paths = [write_hour(1)]
    client = start_cluster(tmp_path / "data", "--workers", 1, replica_count=1).client
    assert run_retrain(1).state == "published"
    write_hour(2).unlink()
    write_hour(3).write_bytes(b"PAR1")
    write_hour(4, label=np.zeros(2000))
    write_hour(5, **build_columns(0))
    paths.append(write_hour(6))
    statuses = [run_retrain(hour) for hour in (3, 4, 5)]
    assert [status.state for status in statuses] == ["failed", "rejected", "failed"]
    assert "'hour-5' has no training row" in statuses[2].reason
    assert run_retrain(6).state == "published"
    assert compute_model_gap(client.get_model(), paths) <= 1e-8

    paths.append(write_hour(4))
    assert run_retrain(6).state == "published"
    assert client.get_model().older_snapshots == ["hour-4", "hour-1"]
    assert compute_model_gap(client.get_model(), paths) <= 1e-8


def test_pool_reads_the_copies_that_have_the_fingerprints_of_the_manifest(tmp_path):
    def write_copy(root, seed):
        (root / "hour-1").mkdir(parents=True)
        (root / "hour-1/_SUCCESS").touch()
        for index in range(4):
            table = pa.table(build_columns(seed=(seed, index)))
            feather.write_feather(table, root / f"hour-1/shard-{index}.arrow", "uncompressed")

    write_copy(tmp_path / "data", seed=0)
    write_copy(tmp_path / "stale", seed=1)
    for path in (tmp_path / "stale/hour-1").iterdir():
        os.utime(path, (1, 1))  # Files written in one clock tick would have the identities of the leader's.
    assert run_command("manifest", tmp_path / "data/hour-1", "--write").returncode == 0
    worker_options = [["--name", "pool-default", "--data-directory", tmp_path / name] for name in ("data", "stale")]
    with run_deployment(tmp_path, ["--data", tmp_path / "data"], worker_options) as client:
        wait_until(lambda: len(client.get_status().workers) == 2)
        model = publish_snapshot(client, "hour-1")
    assert compute_model_gap(model, write_shards(tmp_path / "expected")) <= 1e-8
