"""Input errors that workers find before any feature name is known, such as an absent column, on real processes."""

import os

import pytest

from testing.deployment import run_deployment, run_node
from testing.shards import build_columns, write_columns
from testing.snapshot_files import write_snapshot
from testing.waiting import wait_until

ROW_COUNTS = {"a": 5000, "b": 5000, "tiny": 100}
FAILURE_TIMEOUT_SECONDS = 10


def check_retrain_fails(client):
    retrain_id = client.submit_retrain("hour", offset="absent")
    wait_until(lambda: client.get_retrain(retrain_id).state in ("failed", "delayed"))
    status = client.wait_for_retrain(retrain_id, timeout_seconds=FAILURE_TIMEOUT_SECONDS)
    assert status.state == "failed", status.reason
    assert "column 'absent' is missing" in status.reason


@pytest.mark.parametrize("has_files", [True, False])
def test_retrain_fails_although_a_worker_has_no_files(tmp_path, has_files):
    for shard, row_count in ROW_COUNTS.items():
        (tmp_path / shard).mkdir()
        if has_files or shard != "tiny":
            write_snapshot(tmp_path / shard, {f"{shard}.parquet": build_columns(row_count)})
    init_options = [*(f"--shard={shard}" for shard in ROW_COUNTS), "--max-shard-rows", 5000]
    workers = [["--name", shard, "--data-directory", tmp_path / shard] for shard in ROW_COUNTS]
    with run_deployment(tmp_path, init_options, workers) as client:
        wait_until(lambda: len(client.get_status().workers) == len(ROW_COUNTS))
        check_retrain_fails(client)


@pytest.mark.parametrize("is_frozen", [False, True])
def test_retrain_fails_although_a_worker_is_frozen(tmp_path, start_cluster, is_frozen):
    for shard, row_count in ROW_COUNTS.items():
        write_columns(tmp_path / f"data/hour/{shard}.parquet", build_columns(row_count))
    timeouts = "--set=timing.straggler_timeout_seconds=1", "--set=timing.minor_timeout_seconds=1"
    cluster = start_cluster(tmp_path / "data", *timeouts, replica_count=1)
    if is_frozen:
        cluster.pause_node("tiny")
    try:
        check_retrain_fails(cluster.client)
    finally:
        cluster.resume_node("tiny")


def test_small_invalid_shard_does_not_fail_the_retrain_before_the_other_worker_connects(tmp_path):
    [path] = write_snapshot(tmp_path / "small", {"small.parquet": build_columns(100)})
    os.truncate(path, path.stat().st_size // 2)
    write_snapshot(tmp_path / "large", {"large.parquet": build_columns(4000)})
    options = {name: ["--name", name, "--data-directory", tmp_path / name] for name in ("small", "large")}
    row_counts = {"small": 100, "large": 4000}
    manifest = [{"shard": name, "row_count": count, "weight_sum": count} for name, count in row_counts.items()]
    with run_deployment(
        tmp_path, ["--shard=small", "--shard=large", "--max-shard-rows=4000"], [options["small"]]
    ) as client:
        wait_until(lambda: client.get_status().workers)
        retrain_id = client.submit_retrain("hour", manifest=manifest)
        wait_until(lambda: client.get_retrain(retrain_id).state in ("failed", "delayed"))
        status = client.wait_for_retrain(retrain_id, timeout_seconds=60)
        assert status.state == "delayed", status.reason
        with run_node("worker", "--config", tmp_path / "deployment.toml", *options["large"]):
            assert client.wait_for_retrain(retrain_id, timeout_seconds=60).state == "published"
