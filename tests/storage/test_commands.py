"""The history through the real commands, on replica processes."""

import json
import shutil
import subprocess
from pathlib import Path

from detnewton.cluster.ports import HOST, PortReservations
from detnewton.config.deployment import load_config
from detnewton.formats.reports import RetrainState
from detnewton.storage.backup.operations import _create_history
from detnewton.storage.log.entry import build_round_entry
from detnewton.storage.log.index import VersionIndex
from testing.commands import COMMAND, run_audit, run_command, run_successfully
from testing.http import send_request
from testing.retrains import publish_snapshot
from testing.snapshot_files import write_snapshots
from testing.waiting import wait_until
from tests.storage.replicas import build_commit, flip_byte


def count_renewals(data_directory, version):
    """Return whether the stopped replica has a renewal after the published `version`, as 0 or 1."""
    index = VersionIndex(data_directory)
    return int(index.read_state().version > version and index.read_entry(version + 1).entry.is_renewal)


def test_p2_history_survives_the_loss_of_every_disk_in_turn(start_cluster, tmp_path):
    cluster = start_cluster(write_snapshots(tmp_path / "data", 4))
    first_model = publish_snapshot(cluster, "hour-0")
    coordinators = cluster.read_description()["coordinators"]
    for hour, coordinator in enumerate(coordinators, start=1):
        cluster.kill_node(coordinator["name"])
        shutil.rmtree(coordinator["data_directory"])
        model = publish_snapshot(cluster, f"hour-{hour}")
        cluster.restart_node(coordinator["name"])
        wait_until(lambda: all(replica.is_ready for replica in cluster.client.get_status().replicas))
    assert cluster.client.get_model(first_model.version) == first_model
    wait_until(lambda: not run_audit(cluster.state_directory)["lagging_replicas"])
    for coordinator in coordinators:
        cluster.kill_node(coordinator["name"])
    report = run_audit(cluster.state_directory)
    renewal_count = max(count_renewals(Path(item["data_directory"]), model.version) for item in coordinators)
    assert (report["replica_count"], report["replayed_count"]) == (3, model.version + renewal_count)
    index = VersionIndex(Path(coordinators[1]["data_directory"]))
    flip_byte(index.blobs.get_path(index.read_entry(2).entry.record_digest))
    result = run_command("audit", "--state-directory", cluster.state_directory)
    assert result.returncode == 1
    assert "version 2" in result.stderr


def test_backup_of_a_running_replica_restores_into_three(start_cluster, tmp_path):
    data_directory = write_snapshots(tmp_path / "data", 2)
    original = start_cluster(data_directory, replica_count=1)
    saved_model = publish_snapshot(original, "hour-0")
    backup = run_command("backup", "--state-directory", original.state_directory, "--output", tmp_path / "backup")
    assert backup.returncode == 0
    original.stop()
    for number in range(3):
        replica_directory = tmp_path / "restored" / "replicas" / f"replica-{number}"
        restore = run_command(
            "restore", tmp_path / "backup", "--data-directory", replica_directory, "--minimum-version", 20
        )
        assert restore.returncode == 0
    restored = start_cluster(data_directory, state_directory=tmp_path / "restored")
    model = restored.client.get_model()
    assert (model.version, model.coefficients) == (21, saved_model.coefficients)
    model = publish_snapshot(restored, "hour-1")
    assert model.version == 21 + model.round_count
    restored.stop()
    renewal_count = count_renewals(tmp_path / "backup", saved_model.version)
    renewal_count += max(count_renewals(path, model.version) for path in restored.state_directory.glob("replicas/*"))
    expected_count = saved_model.round_count + model.round_count + renewal_count
    assert run_audit(restored.state_directory)["replayed_count"] == expected_count


def test_restored_cluster_keeps_its_schedule_paused(start_cluster, tmp_path):
    data_directory = write_snapshots(tmp_path / "data", 2)
    options = "--set=schedule.enabled=true", "--set=schedule.interval_seconds=0.1"
    original = start_cluster(data_directory, *options, replica_count=1)
    assert send_request(f"{original.urls[0]}/v1/schedule", original.operator_token, "PUT", {"enabled": False})[0] == 200
    publish_snapshot(original, "hour-0")
    original.stop()
    (data_directory / "hour-1/_SUCCESS").touch()
    backup = run_command("backup", "--state-directory", original.state_directory, "--output", tmp_path / "backup")
    assert backup.returncode == 0
    for index in range(3):
        target = ["--data-directory", tmp_path / f"restored/replicas/replica-{index}", "--minimum-version", 20]
        run_successfully("restore", tmp_path / "backup", *target)
    restored = start_cluster(data_directory, *options, state_directory=tmp_path / "restored")
    assert restored.client.wait_for_model(21, timeout_seconds=2) is None
    revision = json.loads(send_request(f"{restored.urls[0]}/readyz", restored.operator_token)[2])["revision"]
    url = f"{restored.urls[0]}/v1/schedule?revision={revision}"
    assert send_request(url, restored.operator_token, "DELETE")[0] == 200
    assert restored.client.wait_for_model(21, timeout_seconds=120).snapshot == "hour-1"


def test_restore_requires_the_version_that_readers_have_seen(tmp_path):
    backup = VersionIndex(tmp_path / "backup")
    backup.open_for_writing()
    backup.append_entries([build_round_entry(build_commit(1, state=RetrainState.PUBLISHED), None, committed_at=0.0)])
    result = run_command("restore", tmp_path / "backup", "--data-directory", tmp_path / "restored")
    assert result.returncode == 2
    assert "--minimum-version" in result.stderr
    assert not (tmp_path / "restored").exists()


def test_replica_refuses_the_directory_of_an_interrupted_restore(tmp_path):
    with PortReservations() as ports:
        run_successfully("init", tmp_path, "--replica", f"{HOST}:{ports.reserve_free_port()}", "--data", tmp_path)
        [replica] = load_config(tmp_path / "deployment.toml").coordinators
        command = [*COMMAND, "coordinator", "--config", tmp_path / "deployment.toml", "--name", replica.name]
        with _create_history(replica.data_directory):
            result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 2
    assert "holds an unfinished restore" in result.stderr
