"""A restore keeps each model's last rejection, failure or cancellation."""

import pytest

from testing.retrains import retrain_hour
from testing.snapshot_files import write_hours
from testing.waiting import wait_until
from tests.storage.clusters import list_cancelled_ids, list_retrain_problems, restore_cluster


@pytest.mark.parametrize("minimum_version", [0, 60])
def test_status_reports_a_rejection_after_a_restore(start_cluster, tmp_path, minimum_version):
    original = start_cluster(write_hours(tmp_path / "data", 2, unfit_hours={1}), replica_count=1)
    retrain_hour(original, 0)
    rejected = retrain_hour(original, 1)
    problems = list_retrain_problems(original.client)
    assert rejected.state == "rejected" and problems[0][0] == rejected.id
    client = restore_cluster(start_cluster, tmp_path, original, minimum_version)
    assert wait_until(lambda: list_retrain_problems(client)) == problems
    assert client.override_gate(rejected.id).snapshot == "hour-1"
    assert list_retrain_problems(client) == []


def test_status_reports_a_cancellation_after_a_restore_until_the_request_is_repeated(start_cluster, tmp_path):
    data_directory = write_hours(tmp_path / "data", 2, unfit_hours=set())
    original = start_cluster(data_directory, replica_count=1)
    retrain_hour(original, 0)
    (data_directory / "hour-1").rename(tmp_path / "late")
    cancelled = original.client.cancel_retrain(original.client.submit_retrain("hour-1"))
    client = restore_cluster(start_cluster, tmp_path, original, 60)
    assert wait_until(lambda: list_cancelled_ids(client)) == [cancelled.id]
    assert client.get_retrain(cancelled.id).reason == cancelled.reason

    (tmp_path / "late").rename(data_directory / "hour-1")
    (data_directory / "hour-1/_SUCCESS").touch()
    client.set_schedule(enabled=True)
    assert wait_until(lambda: client.get_schedule().last_retrain_id) == cancelled.id
    assert client.wait_for_retrain(client.submit_retrain("hour-1"), timeout_seconds=120).state == "published"
    assert list_retrain_problems(client) == list_cancelled_ids(client) == []


def test_queued_retrain_runs_after_a_restore(start_cluster, tmp_path):
    data_directory = write_hours(tmp_path / "data", 2, unfit_hours=set())
    original = start_cluster(data_directory, replica_count=1)
    retrain_hour(original, 0)
    (data_directory / "hour-1").rename(tmp_path / "late")
    retrain_id = original.client.submit_retrain("hour-1")
    client = restore_cluster(start_cluster, tmp_path, original, 60)
    (tmp_path / "late/_SUCCESS").touch()
    (tmp_path / "late").rename(data_directory / "hour-1")
    assert client.wait_for_retrain(retrain_id, timeout_seconds=60).state == "published"


def test_revert_to_the_restored_model_in_service_is_an_operators_choice(start_cluster, tmp_path):
    original = start_cluster(write_hours(tmp_path / "data", 2, unfit_hours={1}), replica_count=1)
    version = retrain_hour(original, 0).version
    retrain_hour(original, 1)
    client = restore_cluster(start_cluster, tmp_path, original, 60)
    restored_version = client.get_model().version
    assert restored_version < client.revert_model(version).version == client.revert_model(version).version


def test_rejected_rewrite_of_the_snapshot_in_service_can_be_overridden_after_a_restore(start_cluster, tmp_path):
    """Equal names are ordered by their requests, and the restore renumbers the request of the model in service."""
    original = start_cluster(write_hours(tmp_path / "data", 1, unfit_hours=set()), replica_count=1)
    retrain_hour(original, 0)
    write_hours(tmp_path / "data", 1, unfit_hours={0})
    rejected = retrain_hour(original, 0)
    assert rejected.state == "rejected"
    client = restore_cluster(start_cluster, tmp_path, original, 0)
    client.override_gate(rejected.id)
    assert client.get_model().retrain_id == rejected.id
