"""A copy of a write that arrives late must not undo a later change."""

import http.client
import json
import shutil
from urllib.parse import urlsplit

import pytest

from detnewton.errors import DetnewtonError
from testing.commands import run_command
from testing.retrains import publish_retrain, stop_follow_ups
from testing.shards import write_shards
from testing.waiting import wait_until
from tests.nodes.coordinator.plain_http import read_revision, send_request, send_write

ABSENT_MANIFEST = [{"shard": "absent", "row_count": 1, "weight_sum": 1}]


@pytest.fixture
def data_directory(tmp_path):
    for hour in (1, 2, 3):
        write_shards(tmp_path / "data" / f"hour-{hour}", shard_count=2, seed=hour)
    return tmp_path / "data"


def test_reverts_in_a_paused_followers_socket_do_not_replace_a_newer_hour(start_cluster, data_directory):
    cluster = start_cluster(data_directory)
    client, leader = cluster.client, cluster.get_leader()
    versions = [publish_retrain(client, f"hour-{hour}").version for hour in (1, 2)]
    follower = next(replica for replica in client.get_status().replicas if replica.name != leader)
    cluster.pause_node(follower.name)
    repeated, abandoned = connections = [http.client.HTTPConnection(urlsplit(follower.url).netloc) for _ in versions]
    for connection, version in zip(connections, versions, strict=True):
        headers = {"Authorization": f"Bearer {cluster.operator_token}"}
        connection.request("POST", "/v1/models/revert", json.dumps({"version": version}), headers)
    abandoned.close()
    url = f"{cluster.get_node(leader)['url']}/v1/models/revert"
    assert send_request(url, cluster.operator_token, "POST", {"version": versions[0]})[0] == 409
    url += "?revision=" + str(send_request(f"{cluster.get_node(leader)['url']}/readyz", None)[1]["revision"])
    assert send_request(url, cluster.operator_token, "POST", {"version": versions[0]})[0] == 200
    newest = publish_retrain(client, "hour-3")

    cluster.resume_node(follower.name)

    assert repeated.getresponse().status == 409
    repeated.close()
    assert client.wait_for_model(newest.version, timeout_seconds=1) is None
    assert client.revert_model(versions[0]).snapshot == "hour-1"


def test_publication_with_an_outdated_revision_is_refused(start_cluster, data_directory):
    cluster = start_cluster(data_directory, replica_count=1)
    client = cluster.client
    first = publish_retrain(client, "hour-1")
    rejected = client.wait_for_retrain(client.submit_retrain("hour-2", l2=100))
    candidate = client.wait_for_retrain(client.submit_retrain("hour-2", publish=False))
    revision = read_revision(cluster)
    newest = publish_retrain(client, "hour-3")
    for path, body, expected_text in [
        ("models/revert", {"version": first.version}, f"?revision={read_revision(cluster)}"),
        ("models/promote", {"version": candidate.version}, f"?revision={read_revision(cluster)}"),
        (f"retrains/{rejected.id}/override", None, "is older than 'hour-3'"),  # No revision would permit it.
    ]:
        status, answer = send_write(cluster, f"{path}?revision={revision}", body)
        assert status == 409 and expected_text in answer["message"]
    assert client.get_model().version == newest.version
    path, body = f"models/revert?revision={read_revision(cluster)}", {"version": first.version}
    answer = send_write(cluster, path, body)
    assert send_write(cluster, path, body) == answer
    assert client.get_model().version == answer[1]["version"] > newest.version


def test_repeated_submission_cancellation_and_schedule_do_not_undo_later_ones(start_cluster, data_directory):
    cluster = start_cluster(data_directory, replica_count=1)
    client, body = cluster.client, {"snapshot": "hour-1", "manifest": ABSENT_MANIFEST}
    retrain_id = send_write(cluster, "retrains", body)[1]["id"]
    assert send_write(cluster, f"retrains/{retrain_id}/cancel")[0] == 200
    assert send_write(cluster, "retrains", body)[0] == send_write(cluster, "retrains?revision=1", body)[0] == 409
    assert client.submit_retrain(**body) == retrain_id
    assert [send_write(cluster, f"retrains/{retrain_id}/cancel{query}")[0] for query in ("", "?revision=1")] == [
        409
    ] * 2
    assert client.cancel_retrain(retrain_id).attempt == 2

    revision, settings = read_revision(cluster), {"interval_seconds": 60}
    assert [send_write(cluster, "schedule", settings, "PUT")[0] for _ in range(2)] == [200, 200]
    assert send_write(cluster, "schedule", method="DELETE")[0] == 200
    assert [send_write(cluster, f"schedule{query}", settings, "PUT")[0] for query in ("", f"?revision={revision}")] == [
        409
    ] * 2
    assert client.get_status().schedule.settings.interval_seconds == 3600
    assert send_write(cluster, f"schedule?revision={read_revision(cluster)}", settings, "PUT")[0] == 200
    assert send_write(cluster, "schedule", method="DELETE")[0] == 409


def test_waiting_succeeds_only_if_the_retrains_model_is_in_service(start_cluster, data_directory):
    cluster = start_cluster(data_directory, replica_count=1)
    client = cluster.client

    def run_retrain_command(*arguments):
        return run_command("retrain", *arguments, "--wait", "--state-directory", cluster.state_directory)

    good = publish_retrain(client, "hour-1")
    stop_follow_ups(client)
    (data_directory / "hour-1").rename(data_directory / ".good")
    write_shards(data_directory / "hour-1", shard_count=2, seed=9)
    corrected = publish_retrain(client, "hour-1")
    assert (corrected.id, corrected.attempt) == (good.id, 2) and corrected.version > good.version
    shutil.rmtree(data_directory / "hour-1")
    (data_directory / ".good").rename(data_directory / "hour-1")
    assert send_write(cluster, "retrains", {"snapshot": "hour-1"}) == (200, {"id": good.id})
    assert client.wait_for_retrain(good.id).version == client.get_model().version > corrected.version

    publish_retrain(client, "hour-1", l2=1e-3)
    assert send_write(cluster, "retrains", {"snapshot": "hour-1"})[0] == 409
    assert run_retrain_command("hour-1").returncode == 0
    assert client.get_model().retrain_id == good.id

    withdrawn = publish_retrain(client, "hour-2")
    result = run_retrain_command("hour-1")
    assert result.returncode == 1 and "no longer in service" in result.stderr and "published" not in result.stdout
    reverted = client.revert_model(good.version)
    assert run_retrain_command("hour-2").returncode == 1
    assert client.get_retrain(withdrawn.id).replaced_by == client.get_model().version == reverted.version
    assert run_retrain_command("hour-2", "--allow-older").returncode == 0
    assert client.get_model().retrain_id == withdrawn.id


def test_older_snapshot_or_another_label_replaces_the_model_only_on_request(start_cluster, data_directory):
    client = start_cluster(data_directory, replica_count=1).client
    publish_retrain(client, "hour-2")
    with pytest.raises(DetnewtonError, match="'hour-1' is older than 'hour-2'"):
        client.submit_retrain("hour-1", l2=1e-3)
    with pytest.raises(DetnewtonError, match="predicts the label 'label', not 'x0'"):
        client.submit_retrain("hour-3", label="x0", gate=False)
    assert client.submit_retrain("hour-3", label="x0", allow_label_change=True)


def test_revert_restarts_the_running_retrain_against_the_model_in_service(start_cluster, data_directory):
    cluster = start_cluster(data_directory, replica_count=1)
    client = cluster.client
    first = publish_retrain(client, "hour-1")
    expected = client.wait_for_retrain(client.submit_retrain("hour-3", l2=100)).gate.overall.current
    publish_retrain(client, "hour-2", l2=100, gate=False, allow_older=True)
    cluster.pause_node("shard-0")
    retrain_id = client.submit_retrain("hour-3")
    wait_until(lambda: client.get_retrain(retrain_id).progress)
    client.revert_model(first.version)
    cluster.resume_node("shard-0")
    status = client.wait_for_retrain(retrain_id, timeout_seconds=60)
    assert status.gate.overall.current.log_loss == pytest.approx(expected.log_loss, rel=1e-5)
