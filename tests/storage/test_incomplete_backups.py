"""Backups that lack versions, on replica processes."""

import shutil

import pytest

from detnewton.storage.backup.operations import create_backup, restore_backup
from detnewton.storage.errors import HistoryUnavailableError
from detnewton.storage.log.index import VersionIndex
from testing.retrains import publish_snapshot
from testing.snapshot_files import write_snapshots
from testing.waiting import wait_until
from tests.storage.clusters import get_data_directory
from tests.storage.replicas import flip_byte


@pytest.mark.parametrize("has_replica_list", [True, False], ids=["no replica answers", "source before 0.4.0"])
def test_backup_of_a_stale_source_is_refused(start_cluster, tmp_path, has_replica_list):
    cluster = start_cluster(write_snapshots(tmp_path / "data", 2))
    version = publish_snapshot(cluster, "hour-0").version
    source = get_data_directory(cluster, "replica-2")
    wait_until(lambda: VersionIndex(source).read_state().complete_version > version)
    cluster.kill_node("replica-2")
    version = publish_snapshot(cluster, "hour-1").version
    if has_replica_list:
        for name in ("replica-0", "replica-1"):
            cluster.kill_node(name)
    else:
        (source / "history/replicas").unlink()

    with pytest.raises(HistoryUnavailableError, match="--allow-stale"):
        create_backup(source, tmp_path / "backup")
    backup = create_backup(source, tmp_path / "backup", allows_stale=True)
    assert backup.version < version and f"versions above {backup.version}" in backup.omissions[0]


def test_repeated_request_does_not_undo_a_revert_after_all_its_entries_are_lost(start_cluster, tmp_path):
    """`test_intact_copy_stands_for_a_lost_publication` keeps the renewal's entry."""
    data_directory = write_snapshots(tmp_path / "data", 2)
    original = start_cluster(data_directory, replica_count=1)
    index, versions = VersionIndex(original.state_directory / "replicas/replica-0"), []
    for snapshot in ("hour-0", "hour-1"):
        versions.append(publish_snapshot(original, snapshot).version)
        wait_until(lambda: index.read_state().version > versions[-1])
    revert_version = original.client.revert_model(versions[0]).version
    original.stop()
    for version in range(versions[0] + 2, revert_version):  # From the first round of `hour-1` to its renewal.
        flip_byte(index.get_entry_path(version))
    create_backup(original.state_directory, tmp_path / "backup", skips_damaged=True)
    restore_backup(tmp_path / "backup", tmp_path / "restored/replicas/replica-0", revert_version)

    client = start_cluster(data_directory, replica_count=1, state_directory=tmp_path / "restored").client
    assert client.get_model().snapshot == "hour-0"
    assert client.wait_for_retrain(client.submit_retrain("hour-1"), timeout_seconds=60).version == versions[1]
    assert client.get_model().snapshot == "hour-0"
    shutil.copytree(data_directory / "hour-1", data_directory / "hour-2", copy_function=shutil.copyfile)
    assert client.wait_for_retrain(client.submit_retrain("hour-2"), timeout_seconds=60).state == "published"


@pytest.mark.parametrize("has_gate", [True, False])
def test_repeated_request_does_not_undo_allow_older_after_all_its_entries_are_lost(start_cluster, tmp_path, has_gate):
    data_directory = write_snapshots(tmp_path / "data", 4)
    original = start_cluster(data_directory, replica_count=1)
    index, versions = VersionIndex(original.state_directory / "replicas/replica-0"), []

    def run_retrain(client, snapshot, **options):
        return client.wait_for_retrain(client.submit_retrain(snapshot, gate=has_gate, **options), timeout_seconds=60)

    for snapshot in ("hour-0", "hour-2"):
        versions.append(run_retrain(original.client, snapshot).version)
        wait_until(lambda: index.read_state().version > versions[-1])
    replacement = run_retrain(original.client, "hour-1", allow_older=True)
    run_retrain(original.client, "hour-2")
    assert original.client.get_model().snapshot == "hour-1"
    original.stop()
    for version in range(versions[0] + 2, versions[1] + 2):  # From the first round of `hour-2` to its renewal.
        flip_byte(index.get_entry_path(version))
    create_backup(original.state_directory, tmp_path / "backup", skips_damaged=True)
    restore_backup(tmp_path / "backup", tmp_path / "restored/replicas/replica-0", replacement.version)

    client = start_cluster(data_directory, replica_count=1, state_directory=tmp_path / "restored").client
    assert run_retrain(client, "hour-2").version == versions[1]
    assert client.get_model().snapshot == "hour-1"
    assert run_retrain(client, "hour-1", l2=0.01, allow_older=True).state == "published"
    assert run_retrain(client, "hour-2").version == versions[1]
    assert client.get_model().snapshot == "hour-1"
    assert run_retrain(client, "hour-3").state == "published"  # Its files are as old, but it has never been in service.
