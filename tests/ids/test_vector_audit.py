"""The audit of an id model's rounds whose vectors are absent."""

import shutil

import numpy as np
import pytest

from detnewton.storage.log.index import VersionIndex
from testing.commands import run_audit, run_command, run_successfully
from testing.retrains import publish_retrain
from testing.shards import build_columns, write_columns
from testing.waiting import wait_until


@pytest.fixture
def start_id_cluster(start_cluster, tmp_path):
    write_columns(tmp_path / "data/hour-1/part.parquet", build_columns(4000) | {"ad": np.arange(4000) % 20})
    return lambda *options: start_cluster(tmp_path / "data", "--workers=1", "--ids=ad", *options, replica_count=1)


def get_counts(directory):
    report = run_audit(directory)
    return report["replayed_count"], report["expired_count"], report["unavailable_count"]


def delete_vector(data_directory, version):
    index = VersionIndex(data_directory)
    index.blobs.get_path(index.read_entry(version).entry.vector_digests[0]).unlink()


def test_audit_reports_a_lost_vector_of_a_retained_round(start_id_cluster, tmp_path):
    cluster = start_id_cluster()
    status = publish_retrain(cluster.client, "hour-1")
    cluster.stop()
    assert get_counts(cluster.state_directory) == (status.round_count, 0, 0)
    replicas = cluster.state_directory / "replicas"
    shutil.copytree(replicas / "replica-0", replicas / "replica-1")
    delete_vector(replicas / "replica-0", status.version)
    assert get_counts(cluster.state_directory) == (status.round_count, 0, 0)
    delete_vector(replicas / "replica-1", status.version)
    result = run_command("audit", "--state-directory", cluster.state_directory)
    assert result.returncode == 1
    assert "P5 cannot be checked in " in result.stderr and f"version {status.version}: a stored vector" in result.stderr


def test_rounds_of_a_backup_are_unavailable_and_not_expired(start_id_cluster, tmp_path):
    cluster = start_id_cluster()
    round_count = publish_retrain(cluster.client, "hour-1").round_count
    run_successfully("backup", "--state-directory", cluster.state_directory, "--output", tmp_path / "backup")
    assert get_counts(tmp_path / "backup") == (0, 0, round_count)
    output = run_command("audit", "--state-directory", tmp_path / "backup").stdout
    assert f"P5 is unchecked in {round_count} rounds" in output


def test_size_limit_expires_old_vectors_and_hides_no_loss_of_a_newer_one(start_id_cluster):
    cluster = start_id_cluster()
    status = publish_retrain(cluster.client, "hour-1")
    cluster.stop()
    index = VersionIndex(cluster.state_directory / "replicas/replica-0")
    last_round_bytes = sum(map(index.blobs.get_size, index.read_entry(status.version).entry.vector_digests))
    limit_option = f"--set=history.max_vector_bytes={last_round_bytes}"
    cluster = start_id_cluster(limit_option, "--set=history.maintenance_interval_seconds=0.2")
    wait_until(lambda: get_counts(cluster.state_directory)[1])
    cluster.stop()
    replayed_count, expired_count, unavailable_count = get_counts(cluster.state_directory)
    assert replayed_count > 0 and (replayed_count + expired_count, unavailable_count) == (status.round_count, 0)
    delete_vector(cluster.state_directory / "replicas/replica-0", status.version)
    assert "P5 cannot be checked" in run_command("audit", "--state-directory", cluster.state_directory).stderr
