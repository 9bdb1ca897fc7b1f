"""A restore keeps each model's last rejection, failure or cancellation."""

import pytest
from tests.history.test_schedules import restore_control

from detnewton.nodes.coordinator.queue import RetrainQueue
from detnewton.nodes.coordinator.records import ControlState
from detnewton.storage.archive.backup import restore_backup
from detnewton.storage.archive.index import VersionIndex
from tests.coordinator.test_queue import build_input
from tests.history.test_gate_commands import run_retrain, write_hours
from tests.support.waiting import wait_until


def restore_cluster(start_cluster, tmp_path, original, minimum_version):
    wait_until(lambda: VersionIndex(original.state_directory / "replicas/replica-0").read_schedules().failures)
    original.stop()
    restore_backup(original.state_directory, tmp_path / "restored/replicas/replica-0", minimum_version)
    return start_cluster(tmp_path / "data", replica_count=1, state_directory=tmp_path / "restored").client


def list_retrain_problems(client):
    return [(item.retrain_id, item.cause) for item in client.get_status().problems if item.retrain_id]


@pytest.mark.parametrize("minimum_version", [0, 60])
def test_status_reports_a_rejection_after_a_restore(start_cluster, tmp_path, minimum_version):
    original = start_cluster(write_hours(tmp_path / "data", 2, unfit_hours={1}), replica_count=1)
    run_retrain(original, 0)
    rejected = run_retrain(original, 1)
    problems = list_retrain_problems(original.client)
    assert rejected.state == "rejected" and problems[0][0] == rejected.id
    client = restore_cluster(start_cluster, tmp_path, original, minimum_version)
    assert wait_until(lambda: list_retrain_problems(client)) == problems
    assert client.override_gate(rejected.id).snapshot == "hour-1"
    assert list_retrain_problems(client) == []


def test_status_reports_a_cancellation_after_a_restore_until_the_request_is_repeated(start_cluster, tmp_path):
    data_directory = write_hours(tmp_path / "data", 2, unfit_hours=set())
    original = start_cluster(data_directory, replica_count=1)
    run_retrain(original, 0)
    (data_directory / "hour-1").rename(tmp_path / "late")
    cancelled = original.client.cancel_retrain(original.client.submit_retrain("hour-1"))
    client = restore_cluster(start_cluster, tmp_path, original, 60)
    assert wait_until(lambda: list_retrain_problems(client)) == [(cancelled.id, cancelled.reason)]

    (tmp_path / "late").rename(data_directory / "hour-1")
    (data_directory / "hour-1/_SUCCESS").touch()
    client.set_schedule(enabled=True)
    assert wait_until(lambda: client.get_schedule().last_retrain_id) == cancelled.id
    assert client.wait_for_retrain(client.submit_retrain("hour-1"), timeout_seconds=120).state == "published"
    assert list_retrain_problems(client) == []


@pytest.mark.parametrize("is_cancelled", [True, False])
async def test_cancelled_alias_does_not_fire_again_beside_a_queued_retrain(start_replicas, tmp_path, is_cancelled):
    (replica,) = await start_replicas(1)
    queue = RetrainQueue(ControlState(), {})
    schedule, alias = queue.control.schedule, queue.submit(build_input("hour-1", shard_count=0), 0.0, 0, "no marker")
    schedule.fired_due_times, schedule.last_retrain_id, schedule.resolved_retrain_id = [3600.0], alias, alias
    queue.resolve(alias, retrain_id := queue.submit(build_input("hour-1"), 0.0, 0, origin=queue.records[alias]), {})
    if is_cancelled:
        queue.cancel(retrain_id, None, 0.0)
    queue.submit(build_input("hour-1", model="other"), 0.0, 0)
    restored = await restore_control(start_replicas, tmp_path, replica, queue.control)
    assert restored.schedule.fired_due_times == [3600.0] * is_cancelled


def test_revert_to_the_restored_model_in_service_is_an_operators_choice(start_cluster, tmp_path):
    original = start_cluster(write_hours(tmp_path / "data", 2, unfit_hours={1}), replica_count=1)
    version = run_retrain(original, 0).version
    run_retrain(original, 1)
    client = restore_cluster(start_cluster, tmp_path, original, 60)
    restored_version = client.get_model().version
    assert restored_version < client.revert_model(version).version == client.revert_model(version).version


def test_rejected_rewrite_of_the_snapshot_in_service_can_be_overridden_after_a_restore(start_cluster, tmp_path):
    """Equal names are ordered by their requests, and the restore renumbers the request of the model in service."""
    original = start_cluster(write_hours(tmp_path / "data", 1, unfit_hours=set()), replica_count=1)
    run_retrain(original, 0)
    write_hours(tmp_path / "data", 1, unfit_hours={0})
    rejected = run_retrain(original, 0)
    assert rejected.state == "rejected"
    client = restore_cluster(start_cluster, tmp_path, original, 0)
    client.override_gate(rejected.id)
    assert client.get_model().retrain_id == rejected.id
