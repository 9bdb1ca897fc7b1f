"""A forced recovery of three replica processes, from etcd data in which a finished retrain is still queued."""

import shutil
from pathlib import Path

import pytest

from detnewton.storage.log.index import VersionIndex
from testing.retrains import retrain_hour
from testing.shards import build_columns, write_columns
from testing.snapshot_files import deliver_snapshot, write_hours
from tests.storage.clusters import REPLICA_NAMES, get_data_directory


def get_store_path(cluster, name):
    return VersionIndex(get_data_directory(cluster, name)).store_path


def list_sockets(directory, names):
    return [name for name in names if Path(directory, name).is_socket()]


def save_etcd_data(cluster, output_directory):
    for name in REPLICA_NAMES:
        cluster.kill_node(name)
    for name in REPLICA_NAMES:
        shutil.copytree(get_store_path(cluster, name), output_directory / name, ignore=list_sockets)
        cluster.restart_node(name)


def force_recovery(cluster, source_directory):
    for name in REPLICA_NAMES:
        cluster.kill_node(name)
        shutil.rmtree(get_store_path(cluster, name))
        (source_directory / name).rename(get_store_path(cluster, name))
    cluster.restart_node(REPLICA_NAMES[0], "--force-recovery")
    for name in REPLICA_NAMES[1:]:
        cluster.restart_node(name)


@pytest.fixture
def queued_retrain(start_cluster, tmp_path):
    """A cluster, and the id of a retrain that waits for hour-1. `tmp_path / "etcd"` has the etcd data of that time."""
    write_hours(tmp_path / "staged", 4, unfit_hours={1})
    cluster = start_cluster(write_hours(tmp_path / "data", 1, unfit_hours=set()))
    assert retrain_hour(cluster, 0).state == "published"
    retrain_id = cluster.client.submit_retrain("hour-1")
    save_etcd_data(cluster, tmp_path / "etcd")
    return cluster, retrain_id


def assert_outcome_is_final(cluster, tmp_path, expected):
    """A runnable retrain of hour-1 would precede that of hour-2, and a waiting one would be superseded by it."""
    assert cluster.client.get_retrain(expected.id) == expected
    assert cluster.client.get_model().snapshot == "hour-0"
    deliver_snapshot(tmp_path / "staged/hour-2", tmp_path / "data/hour-2")
    assert retrain_hour(cluster, 2).state == "published"
    actual = cluster.client.get_retrain(expected.id)
    assert (actual.state, actual.reason, actual.rounds) == (expected.state, expected.reason, expected.rounds)


def test_failed_retrain_that_was_then_cancelled_does_not_run_again(queued_retrain, tmp_path):
    cluster, retrain_id = queued_retrain
    for seed, path in enumerate(sorted((tmp_path / "staged/hour-1").iterdir())):
        write_columns(path, (columns := build_columns(seed=seed)) | {"label": 0 * columns["label"]})
    deliver_snapshot(tmp_path / "staged/hour-1", tmp_path / "data/hour-1")
    assert cluster.client.wait_for_retrain(retrain_id, timeout_seconds=120).state == "failed"
    cluster.client.cancel_retrain(retrain_id)
    expected = cluster.client.get_retrain(retrain_id)
    shutil.rmtree(tmp_path / "data/hour-1")
    deliver_snapshot(tmp_path / "staged/hour-3", tmp_path / "data/hour-1")  # Another attempt would publish.
    force_recovery(cluster, tmp_path / "etcd")
    assert_outcome_is_final(cluster, tmp_path, expected)


def test_rejected_retrain_does_not_wait_for_its_deleted_snapshot(queued_retrain, tmp_path):
    cluster, retrain_id = queued_retrain
    deliver_snapshot(tmp_path / "staged/hour-1", tmp_path / "data/hour-1")
    expected = cluster.client.wait_for_retrain(retrain_id, timeout_seconds=120)
    assert expected.state == "rejected"
    shutil.rmtree(tmp_path / "data/hour-1")
    force_recovery(cluster, tmp_path / "etcd")
    assert_outcome_is_final(cluster, tmp_path, expected)
