"""The leader of three replica processes is killed or paused inside a commit without a version."""

import json
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from acceptance.processes import is_stopped
from detnewton import Client
from testing.http import send_request
from testing.retrains import retrain_hour
from testing.snapshot_files import deliver_snapshot, write_hours
from testing.waiting import wait_until
from tests.storage import breakpoint_replica
from tests.storage.clusters import REPLICA_NAMES, get_data_directory, list_cancelled_ids

REASON = breakpoint_replica.CANCELLATION_REASON


def send_cancellation(cluster, name, retrain_id):
    """Return whether replica `name` confirms it. Unlike `Client`, this sends one request."""
    url = f"{cluster.get_node(name)['url']}/v1/retrains/{retrain_id}/cancel"
    try:
        return send_request(url, cluster.operator_token, "POST")[0] == 200
    except ConnectionError:
        return False


def read_revision(url):
    return wait_until(lambda: json.loads(send_request(f"{url}/readyz")[2]).get("revision"))


def is_cancelled(cluster, url, retrain_id, former_revision):
    """A cancellation changes the documents of the retrain, the model and the cluster. Assert that they agree."""
    client = Client(url, cluster.operator_token)
    is_retrain_changed = client.get_retrain(retrain_id).reason == REASON
    is_model_changed = retrain_id in list_cancelled_ids(client)
    assert is_retrain_changed == is_model_changed == (read_revision(url) > former_revision)
    return is_retrain_changed


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("stage", ["blobs_stored", "transaction_applied", "confirmed"])
def test_cancellation_is_atomic_and_durable_once_confirmed(start_cluster, tmp_path, stage, fault):
    write_hours(tmp_path / "staged", 3, unfit_hours=set())
    cluster = start_cluster(write_hours(tmp_path / "data", 1, unfit_hours=set()))
    cluster.get_leader()
    for name in REPLICA_NAMES:
        cluster.kill_node(name)
    for name in REPLICA_NAMES:
        cluster.restart_node(name, entry_point=[sys.executable, breakpoint_replica.__file__, tmp_path])
    retrain_id = cluster.client.submit_retrain("hour-1")
    for url in cluster.urls:
        Client(url, cluster.operator_token).get_retrain(retrain_id)
    wait_until(lambda: all(send_request(f"{url}/readyz")[0] == 200 for url in cluster.urls))
    worker_count = len(cluster.read_description()["workers"])
    wait_until(lambda: len(cluster.client.get_status().workers) == worker_count)  # An absence advances the revision.
    leader, revision = cluster.get_leader(), read_revision(cluster.urls[0])
    follower_urls = [cluster.get_node(name)["url"] for name in REPLICA_NAMES if name != leader]

    (tmp_path / stage).touch()
    with ThreadPoolExecutor(1) as executor:
        confirmation = executor.submit(send_cancellation, cluster, leader, retrain_id)
        if stage == "confirmed":
            assert confirmation.result()
            cluster.pause_node(leader)
        wait_until(lambda: is_stopped(cluster.get_process(leader)))
        assert confirmation.done() == (stage == "confirmed")
        if fault == "kill":
            cluster.kill_node(leader)
            shutil.rmtree(get_data_directory(cluster, leader))
        follower_client = Client(follower_urls, cluster.operator_token)
        wait_until(lambda: follower_client.get_status().leader not in (None, leader))
        is_saved = stage != "blobs_stored"
        assert [is_cancelled(cluster, url, retrain_id, revision) for url in follower_urls] == [is_saved] * 2
        (cluster.restart_node if fault == "kill" else cluster.resume_node)(leader)
        is_saved = confirmation.result() or is_saved  # A resumed replica may forward the request to the new leader.

    assert [is_cancelled(cluster, url, retrain_id, revision) for url in cluster.urls] == [is_saved] * 3
    deliver_snapshot(tmp_path / "staged/hour-1", tmp_path / "data/hour-1")
    cluster.client.wait_for_retrain(retrain_id, timeout_seconds=120)
    deliver_snapshot(tmp_path / "staged/hour-2", tmp_path / "data/hour-2")
    assert retrain_hour(cluster, 2).state == "published"
    retrain = cluster.client.get_retrain(retrain_id)
    assert (retrain.state, retrain.reason == REASON) == ("failed" if is_saved else "published", is_saved)
