"""The release gate of a real cluster whose checkpoints are damaged or have expired."""

import shutil

import numpy as np
import pytest

from detnewton.storage.log.offline import open_indexes
from testing.checkpoints import read_published_checkpoint
from testing.retrains import retrain_hour, stop_follow_ups
from testing.shards import build_columns, write_columns
from testing.snapshot_files import write_hours
from testing.waiting import wait_until
from tests.storage.replicas import flip_byte


@pytest.mark.parametrize("field", ["reference_digest", "digest"])
def test_damaged_checkpoint_does_not_disable_the_gate(start_cluster, tmp_path, field):
    data_directory = write_hours(tmp_path / "data", 4, unfit_hours={1})
    cluster = start_cluster(data_directory, "--curvature", "pooled", replica_count=1)
    version = retrain_hour(cluster, 0).version
    cluster.client.get_model()
    cluster.stop()
    (index,) = open_indexes(cluster.state_directory)
    for digest in {getattr(read_published_checkpoint(index, v), field) for v in (version, index.state.version)}:
        flip_byte(index.blobs.get_path(digest))

    cluster = start_cluster(data_directory, "--curvature", "pooled", replica_count=1)
    status = retrain_hour(cluster, 1)
    assert status.state == "rejected" and "click_rate" in {check.measure for check in status.gate.failed_checks}
    assert [retrain_hour(cluster, hour).state for hour in (2, 3)] == ["published"] * 2


def test_revert_to_an_expired_version_withdraws_the_later_snapshots(start_cluster, tmp_path):
    options = "--set=history.record_retention_hours=0", "--set=history.maintenance_interval_seconds=0.05"
    cluster = start_cluster(write_hours(tmp_path / "data", 4, unfit_hours={1, 2}), *options, replica_count=1)
    version = retrain_hour(cluster, 0).version
    cluster.client.override_gate(retrain_hour(cluster, 1).id)
    (index,) = open_indexes(cluster.state_directory)
    wait_until(lambda: not index.blobs.has_blob(read_published_checkpoint(index, version).digest))
    cluster.client.revert_model(version)
    assert [retrain_hour(cluster, hour).state for hour in (2, 3)] == ["rejected", "published"]


def revert_after_expiry(start_cluster, tmp_path, mistake):
    """hour-2 repeats the fault of the withdrawn hour-1. Without a mistake, it has new wrong units."""
    for hour in range(4):
        columns = build_columns(8000, seed=hour)
        columns["converted"] = columns["label"] * (np.arange(8000) % 10 == 0)
        if mistake == "label" and hour == 2:
            columns["label"] = columns["converted"]
        elif hour == 2 or (mistake == "units" and hour == 1):
            columns["x0"] = 1000 * columns["x0"]
        write_columns(tmp_path / f"data/hour-{hour}/part.parquet", columns)
    options = "--set=history.record_retention_hours=0", "--set=history.maintenance_interval_seconds=0.05"
    cluster = start_cluster(tmp_path / "data", *options, "--window=3", "--exclude=converted", replica_count=1)
    client, version = cluster.client, retrain_hour(cluster, 0).version
    changes = {"label": "converted", "exclude": ["label"], "allow_label_change": True} if mistake == "label" else {}
    status = client.wait_for_retrain(client.submit_retrain("hour-1", **changes), timeout_seconds=120)
    if mistake == "units":
        client.override_gate(status.id)
    assert client.get_model().snapshot == "hour-1"
    (index,) = open_indexes(cluster.state_directory)
    wait_until(lambda: not index.blobs.has_blob(read_published_checkpoint(index, version).digest))
    client.revert_model(version)
    return cluster


@pytest.mark.parametrize("mistake", ["label", "units", None])
def test_revert_to_an_expired_version_does_not_judge_by_a_mistake(start_cluster, tmp_path, mistake):
    cluster = revert_after_expiry(start_cluster, tmp_path, mistake)
    assert retrain_hour(cluster, 2).state == "rejected"
    assert retrain_hour(cluster, 3).state == "published"
    model = cluster.client.get_model()
    assert model.snapshot == "hour-3" and "hour-2" not in model.older_snapshots


def test_healthy_hour_needs_no_override_after_a_revert_to_an_expired_version(start_cluster, tmp_path):
    status = retrain_hour(revert_after_expiry(start_cluster, tmp_path, "label"), 3)
    assert status.state == "published", status.reason


def test_revert_to_an_expired_version_withdraws_a_rewrite_of_its_own_snapshot(start_cluster, tmp_path):
    options = "--set=history.record_retention_hours=0", "--set=history.maintenance_interval_seconds=0.05"
    cluster = start_cluster(write_hours(tmp_path / "data", 3, unfit_hours=()), *options, "--window=3", replica_count=1)
    version = [retrain_hour(cluster, hour).version for hour in (0, 1)][-1]
    stop_follow_ups(cluster.client)
    for path in (write_hours(tmp_path / "backfill", 2, unfit_hours={1}) / "hour-1").iterdir():
        path.replace(tmp_path / "data/hour-1" / path.name)
    cluster.client.override_gate(retrain_hour(cluster, 1).id)
    (index,) = open_indexes(cluster.state_directory)
    wait_until(lambda: not index.blobs.has_blob(read_published_checkpoint(index, version).digest))
    cluster.client.revert_model(version)
    assert retrain_hour(cluster, 2).state == "published"
    assert cluster.client.get_model().older_snapshots == ["hour-0"]


@pytest.mark.parametrize("names", [["bootstrap", "hour-1", "hour-2"], ["latest"] * 3, ["hour-23", "hour-0", "hour-1"]])
def test_revert_to_an_expired_version_does_not_depend_on_the_order_of_names(start_cluster, tmp_path, names):
    options = "--set=history.record_retention_hours=0", "--set=history.maintenance_interval_seconds=0.05"
    staging_directory = write_hours(tmp_path / "staging", 5, unfit_hours={2, 3})
    (tmp_path / "data").mkdir()
    cluster = start_cluster(tmp_path / "data", *options, "--workers=1", replica_count=1)
    client = cluster.client

    def train_hour(hour, name):
        shutil.rmtree(tmp_path / "data" / name, ignore_errors=True)
        (staging_directory / f"hour-{hour}/_SUCCESS").touch()
        (staging_directory / f"hour-{hour}").rename(tmp_path / "data" / name)
        return client.wait_for_retrain(client.submit_retrain(name, allow_older=True), timeout_seconds=120)

    *_, healthy, mistake = [train_hour(hour, name) for hour, name in enumerate(names)]
    client.override_gate(mistake.id)
    (index,) = open_indexes(cluster.state_directory)
    wait_until(lambda: not index.blobs.has_blob(read_published_checkpoint(index, healthy.version).digest))
    client.revert_model(healthy.version)
    assert "clicks are missing" in train_hour(3, "next-3").reason
    assert train_hour(4, "next-4").state == "published"


def test_revert_to_a_later_expired_version_does_not_use_the_volume_of_the_earlier_one(start_cluster, tmp_path):
    for hour, row_count in enumerate([2000, 50_000, 400, 2000, 50_000]):
        write_columns(tmp_path / f"data/hour-{hour}/part.parquet", build_columns(row_count, 80, seed=hour))
    cluster = start_cluster(tmp_path / "data", replica_count=1)
    earlier_version, later_version = (retrain_hour(cluster, hour).version for hour in (0, 1))
    cluster.client.revert_model(earlier_version)
    assert retrain_hour(cluster, 2).state == "rejected"  # Otherwise the newest checkpoint would be the later one.
    cluster.stop()
    options = "--set=history.record_retention_hours=0", "--set=history.maintenance_interval_seconds=0.05"
    cluster = start_cluster(tmp_path / "data", *options, replica_count=1)
    (index,) = open_indexes(cluster.state_directory)
    wait_until(lambda: not index.blobs.has_blob(read_published_checkpoint(index, later_version).digest))
    cluster.client.revert_model(later_version)
    assert [retrain_hour(cluster, hour).state for hour in (3, 4)] == ["rejected", "published"]
