"""Inspects and restores the replicas of a `RunningCluster`."""

from contextlib import suppress
from pathlib import Path

from detnewton.storage.backup.operations import restore_backup
from testing.http import send_request

REPLICA_NAMES = [f"replica-{index}" for index in range(3)]


def restore_cluster(start_cluster, tmp_path, original, minimum_version):
    original.stop()
    restore_backup(original.state_directory, tmp_path / "restored/replicas/replica-0", minimum_version)
    return start_cluster(tmp_path / "data", replica_count=1, state_directory=tmp_path / "restored").client


def list_retrain_problems(client):
    return [(item.retrain_id, item.cause) for item in client.get_status().problems if item.retrain_id]


def list_cancelled_ids(client):
    """Return the id of each cancelled retrain that its model's record names as the last one."""
    return [model.retrain_id for model in client.get_status().models if model.is_retrain_cancelled]


def get_data_directory(cluster, name):
    return Path(cluster.get_node(name)["data_directory"])


def send_health_request(url):
    with suppress(OSError):
        return send_request(f"{url}/readyz", None)[0]
    return None
