"""Assertions on the result of a submitted retrain."""

from testing.reference import compute_model_gap
from testing.waiting import wait_until


def wait_for_delay(client, retrain_id, cause):
    status = wait_until(lambda: (item := client.get_retrain(retrain_id)).state not in ("pending", "running") and item)
    if status.state == "delayed":
        status = wait_until(lambda: cause in (item := client.get_retrain(retrain_id)).reason and item)
    assert (status.state, status.rounds) == ("delayed", [])


def assert_optimal(client, retrain_id, paths):
    status = client.wait_for_retrain(retrain_id, timeout_seconds=60)
    assert status.state == "published", status.reason
    assert client.get_model().coverage == 1 and compute_model_gap(client.get_model(), paths) <= 1e-8
