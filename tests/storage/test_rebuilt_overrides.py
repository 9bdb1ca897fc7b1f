"""Overrides of a rejected retrain whose record is rebuilt from the version log."""

import pytest

from detnewton.control.outcomes import RETAINED_RETRAIN_COUNT
from testing.retrains import retrain_hour, stop_follow_ups
from testing.snapshot_files import write_hours
from tests.storage.clusters import restore_cluster


def expire_records(client):
    """Finish `RETAINED_RETRAIN_COUNT` retrains, so that the queue deletes every earlier record."""
    for index in range(RETAINED_RETRAIN_COUNT):
        client.cancel_retrain(client.submit_retrain(f"absent-{index}", publish=False))


@pytest.mark.parametrize(
    ("hour", "event"),
    [
        (0, None),
        (1, None),
        (2, "expiry"),
        (0, "restore"),
        (0, "expiry"),
        (1, "expiry"),
    ],
)
def test_last_request_can_be_overridden(start_cluster, tmp_path, hour, event):
    """hour-1 is in service, and the request for `hour` is rejected."""
    cluster = start_cluster(write_hours(tmp_path / "data", 3, unfit_hours=set()), replica_count=1)
    client = cluster.client
    assert retrain_hour(cluster, 1).state == "published"
    stop_follow_ups(client)
    write_hours(tmp_path / "data", hour + 1, unfit_hours={hour})
    retrain_id = client.submit_retrain(f"hour-{hour}", allow_older=hour == 0)
    rejected = client.wait_for_retrain(retrain_id, timeout_seconds=120)
    assert rejected.state == "rejected"
    if event == "restore":
        client = restore_cluster(start_cluster, tmp_path, cluster, 0)
    elif event == "expiry":
        expire_records(client)

    client.override_gate(rejected.id)
    assert client.get_model().retrain_id == rejected.id
    assert client.get_retrain(rejected.id).state == "published"
