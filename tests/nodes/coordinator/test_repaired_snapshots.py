"""A snapshot whose own retrain failed or was rejected enters later windows once the cause has passed."""

import asyncio

import pytest

from detnewton.training.retrain import copies
from testing.commands import run_command
from testing.deployment import run_deployment, run_node
from testing.listings import create_files
from testing.reference import compute_model_gap
from testing.retrains import run_retrain
from testing.shards import build_columns
from testing.snapshot_files import write_file, write_manifest
from testing.waiting import wait_until, wait_until_async
from tests.nodes.coordinator.idle_leader import run_leader

SHARD_OPTIONS = ["--shard", "part", "--max-shard-rows", 4000]


def retrain_two_snapshots(client, snapshot, **settings):
    return run_retrain(client, snapshot, timeout_seconds=120, window=2, **settings)


def write_hours(root, numbers=(1, 2)):
    for number in numbers:
        write_file(root / f"hour-{number}/part/0.parquet", build_columns(seed=number))
        (root / f"hour-{number}/_SUCCESS").touch()


def test_failed_snapshot_enters_the_next_window_after_a_repair_on_its_workers_disk(tmp_path):
    """The root has only the markers, so the repair does not change the snapshot's key."""
    write_hours(disk := tmp_path / "disk")
    create_files(tmp_path / "data", "hour-1/_SUCCESS", "hour-2/_SUCCESS")
    columns = build_columns(seed=1)
    write_file(path := disk / "hour-1/part/0.parquet", columns | {"label": columns["label"] + 2})
    workers = [["--name", "part", "--data-directory", disk]]
    with run_deployment(tmp_path, ["--data", tmp_path / "data", *SHARD_OPTIONS], workers) as client:
        failed = retrain_two_snapshots(client, "hour-1")
        assert failed.state == "failed" and failed.is_input_error and "label" in failed.reason, failed.reason
        write_file(path, columns)
        status = retrain_two_snapshots(client, "hour-2")
        assert status.state == "published", status.reason
        assert client.get_model().older_snapshots == ["hour-1"], status.skipped_snapshots


def test_snapshot_enters_the_next_window_after_its_conflicting_copies_are_repaired(tmp_path):
    """The root has only the markers. The designated worker defines the shard, so the standby's copy is never used."""
    for name in ("primary", "standby"):
        write_hours(tmp_path / name)
    create_files(tmp_path / "data", "hour-1/_SUCCESS", "hour-2/_SUCCESS")
    write_file(path := tmp_path / "standby/hour-1/part/0.parquet", build_columns(seed=0))
    workers = [["--name", "part", "--data-directory", tmp_path / "primary"]]
    config = "--config", tmp_path / "deployment.toml"
    with run_deployment(tmp_path, ["--data", tmp_path / "data", *SHARD_OPTIONS], workers) as client:
        assert run_command("credential", "worker", *config, "--name", "standby", "--shard", "part").returncode == 0
        with run_node("worker", *config, "--name", "standby", "--data-directory", tmp_path / "standby"):
            wait_until(lambda: len(client.get_status().workers) == 2)
            first = retrain_two_snapshots(client, "hour-1")
            assert first.state == "published", first.reason
            assert compute_model_gap(client.get_model(), [tmp_path / "primary/hour-1/part/0.parquet"]) <= 1e-8
            write_file(path, build_columns(seed=1))
            status = retrain_two_snapshots(client, "hour-2")
            assert status.state == "published", status.reason
            assert client.get_model().older_snapshots == ["hour-1"], status.skipped_snapshots


@pytest.mark.parametrize("is_repaired", [True, False])
async def test_snapshot_that_lacked_a_manifest_is_skipped_only_while_it_does(
    deployment, tmp_path, monkeypatch, is_repaired
):
    def find_finished(snapshot):
        retrains = (retrain for retrain in term.state.retrains.values() if retrain.request.snapshot.name == snapshot)
        return next((retrain.attempt for retrain in retrains if retrain.is_finished), None)

    async def run_window(snapshot):
        await deployment.send_write("POST", "retrains", {"snapshot": snapshot, "window": 2})
        return await wait_until_async(lambda: find_finished(snapshot))

    monkeypatch.setattr(copies, "MAX_ROOT_BYTE_COUNT", 0)
    for name in ("data", "disk"):
        write_hours(tmp_path / name)
    config = "--config", tmp_path / "deployment/deployment.toml"
    with run_node("worker", *config, "--name", "pool-default", "--data-directory", tmp_path / "disk"):
        async with run_leader(deployment.config) as term:
            failed = await run_window("hour-1")
            assert "that no manifest verifies" in failed.reason, failed.reason
            for number in (1, 2) if is_repaired else (2,):
                await asyncio.to_thread(write_manifest, tmp_path / f"data/hour-{number}")
            attempt = await run_window("hour-2")
    assert attempt.state == "published", attempt.reason
    assert list(attempt.files.skipped_snapshots) == ([] if is_repaired else ["hour-1"])


@pytest.mark.parametrize("is_corrupt", [True, False])
def test_failed_snapshot_that_is_still_damaged_is_replaced_by_the_next_older_one(start_cluster, tmp_path, is_corrupt):
    write_hours(tmp_path / "data", (1, 2, 3))
    if is_corrupt:
        (tmp_path / "data/hour-2/part/0.parquet").write_bytes(b"PAR1" * 100)
    else:
        columns = {name: cells for name, cells in build_columns(seed=9).items() if name != "x1"}
        write_file(tmp_path / "data/hour-2/part/1.parquet", columns)
    client = start_cluster(tmp_path / "data", "--workers=1", replica_count=1).client
    assert retrain_two_snapshots(client, "hour-2").state == "failed"
    status = retrain_two_snapshots(client, "hour-3")
    assert (status.state, list(status.skipped_snapshots)) == ("published", ["hour-2"])
    assert client.get_model().older_snapshots == ["hour-1"]


def test_rejected_snapshot_enters_the_next_window_after_a_rewrite_that_the_root_does_not_show(tmp_path):
    write_hours(disk := tmp_path / "disk", (1, 2, 3, 4))
    create_files(tmp_path / "data", *(f"hour-{number}/_SUCCESS" for number in (1, 2, 3, 4)))
    columns = build_columns(seed=2)
    lost_clicks = {"label": columns["label"] * (columns["label"].cumsum() % 10 == 0)}
    write_file(path := disk / "hour-2/part/0.parquet", columns | lost_clicks)
    workers = [["--name", "part", "--data-directory", disk]]
    with run_deployment(tmp_path, ["--data", tmp_path / "data", *SHARD_OPTIONS], workers) as client:
        assert retrain_two_snapshots(client, "hour-1").state == "published"
        assert retrain_two_snapshots(client, "hour-2").state == "rejected"
        assert "clicks are missing" in retrain_two_snapshots(client, "hour-3").skipped_snapshots["hour-2"]
        write_file(path, columns)
        status = client.wait_for_retrain(client.submit_retrain("hour-4", window=3), timeout_seconds=120)
        assert (status.state, status.skipped_snapshots) == ("published", {})
        assert client.get_model().older_snapshots == ["hour-3", "hour-2"]
