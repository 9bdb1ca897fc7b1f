"""The queue and the leader loop, on real processes."""

import json

import pytest

from detnewton.errors import DetnewtonError
from testing.commands import run_command
from testing.reference import compute_model_gap
from testing.shards import build_columns, write_columns, write_shards
from testing.waiting import wait_until
from tests.nodes.coordinator.plain_http import send_request


def wait_for_state(client, retrain_id, state, reason=""):
    statuses = client.follow_retrain(retrain_id, timeout_seconds=60)
    return next(status for status in statuses if status.state == state and reason in status.reason)


@pytest.mark.parametrize("is_first", [True, False])
def test_retrain_waits_for_a_snapshot_that_does_not_exist_yet(start_cluster, tmp_path, is_first):
    (tmp_path / "data").mkdir()
    if not is_first:
        write_shards(tmp_path / "data" / "hour-1")
    client = start_cluster(tmp_path / "data", replica_count=1).client
    waiting_id = client.submit_retrain("hour-2")
    assert client.submit_retrain("hour-2") == waiting_id
    write_shards(tmp_path / "data" / "hour-2", shard_count=1)
    wait_for_state(client, waiting_id, "pending", "has no _SUCCESS file" if is_first else "lacks files of 3 of the 4")
    paths = write_shards(tmp_path / "data" / "hour-2")
    (tmp_path / "data" / "hour-2" / "_SUCCESS").touch()
    status = wait_for_state(client, waiting_id, "published")
    assert client.submit_retrain("hour-2") == status.id == waiting_id
    assert [retrain.id for retrain in client.list_retrains()] == [status.id]
    assert compute_model_gap(client.get_model(), paths) <= 1e-8


def test_delayed_retrain_is_superseded_cancelled_and_retried(start_cluster, tmp_path):
    for hour in (1, 2):
        write_shards(tmp_path / "data" / f"hour-{hour}", seed=hour)
    cluster = start_cluster(tmp_path / "data", replica_count=1)
    client = cluster.client
    cluster.kill_node("shard-0")
    older_id = client.submit_retrain("hour-1")
    assert wait_for_state(client, older_id, "delayed", "75.0%").progress.awaited_shards == ["shard-0"]
    newer_id = client.submit_retrain("hour-2")
    wait_for_state(client, older_id, "failed", f"superseded by retrain {newer_id}")
    assert client.cancel_retrain(newer_id).state == "failed"
    assert client.get_status().latest_version is None
    cluster.restart_node("shard-0")
    assert client.submit_retrain("hour-2") == newer_id
    assert wait_for_state(client, newer_id, "published").attempt == 2


def test_delayed_retrain_lets_a_queued_one_run(start_cluster, tmp_path):
    write_shards(tmp_path / "data" / "hour-1")
    client = start_cluster(tmp_path / "data", replica_count=1).client
    delayed_id = client.submit_retrain("hour-2", manifest=[{"shard": "absent", "row_count": 1, "weight_sum": 1}])
    queued_id = client.submit_retrain("hour-1", allow_older=True)
    assert client.get_status().queued_retrain_ids == [queued_id]
    wait_for_state(client, queued_id, "published")
    assert wait_for_state(client, delayed_id, "delayed").attempt == 1


@pytest.mark.parametrize("replica_count", [1, 3])
def test_retrain_resumes_from_its_last_round_after_the_leader_dies(start_cluster, tmp_path, replica_count):
    paths = write_shards(tmp_path / "data" / "hour-1", feature_count=20)
    cluster = start_cluster(tmp_path / "data", replica_count=replica_count)
    client, leader = cluster.client, cluster.get_leader()
    for attempt in range(20):
        # The pause may come after the last round; it must come before, for the retrain to need resuming.
        head_version = client.get_status().latest_version or 0
        retrain_id = client.submit_retrain("hour-1", l2=1e-4 * (1 + attempt), warm_start=False)
        client.wait_for_model(head_version, channel="latest")
        cluster.pause_node("shard-0")
        interrupted = client.wait_for_retrain(retrain_id, timeout_seconds=1)
        if interrupted.state != "published":
            break
        cluster.resume_node("shard-0")
    assert interrupted.state != "published"
    cluster.kill_node(leader)
    cluster.resume_node("shard-0")
    if replica_count == 1:
        cluster.restart_node(leader)
    status = wait_for_state(client, retrain_id, "published")
    assert status.rounds[: interrupted.round_count] == interrupted.rounds
    assert [item.round_number for item in status.rounds] == list(range(1, status.round_count + 1))
    assert [item.version for item in status.rounds] == list(range(status.rounds[0].version, status.version + 1))
    assert client.get_round(status.version).epoch > client.get_round(status.rounds[0].version).epoch
    assert compute_model_gap(client.get_model(), paths) <= 1e-8
    cluster.stop()
    assert run_command("audit", "--state-directory", cluster.state_directory).returncode == 0


def test_round_that_cannot_reach_a_majority_is_delayed_and_retried(start_cluster, tmp_path):
    """The followers' processes are paused while their etcd members run, so only the archive lacks a majority.

    The workers answer the second round of each failed attempt, and those answers must not be counted later.
    """
    paths = write_shards(tmp_path / "data" / "hour-1")
    cluster = start_cluster(tmp_path / "data", "--set", "history.transfer_timeout_seconds=1")
    leader = cluster.get_leader()
    url, token = cluster.get_node(leader)["url"], cluster.operator_token
    followers = [replica.name for replica in cluster.client.get_status().replicas if replica.name != leader]
    cluster.pause_node("shard-0")  # The submission needs a majority too, so it precedes the fault.
    retrain_id = send_request(f"{url}/v1/retrains", token, "POST", {"snapshot": "hour-1"})[1]["id"]
    # Commits are serialized. A confirmed write after the attempt's start ensures that the failing commit is a round's.
    wait_until(lambda: cluster.client.get_retrain(retrain_id).state != "pending")
    assert send_request(f"{url}/v1/schedule", token, "PUT", {"enabled": False})[0] == 200
    for name in followers:
        cluster.pause_node(name)
    cluster.resume_node("shard-0")

    def is_delayed_by_the_write():
        status = send_request(f"{url}/v1/retrains/{retrain_id}", token)[1]
        return status.get("state") == "delayed" and "retrying after a failed write" in status["reason"]

    wait_until(is_delayed_by_the_write)
    assert send_request(f"{url}/v1/models/latest", token)[0] == 404
    for name in followers:
        cluster.resume_node(name)
    assert wait_for_state(cluster.client, retrain_id, "published").attempt == 1
    assert compute_model_gap(cluster.client.get_model(), paths) <= 1e-8
    cluster.stop()
    assert run_command("audit", "--state-directory", cluster.state_directory).returncode == 0


def test_expired_record_is_still_published_only_once(start_cluster, tmp_path):
    for hour in (0, 1):
        write_shards(tmp_path / "data" / f"hour-{hour}", shard_count=1, seed=hour)
    client = start_cluster(tmp_path / "data", replica_count=1).client
    published, served = (client.wait_for_retrain(client.submit_retrain(f"hour-{hour}")) for hour in (0, 1))
    for hour in range(2, 103):
        last_id = client.submit_retrain(f"hour-{hour}", manifest=[{"shard": "absent", "row_count": 1, "weight_sum": 1}])
    assert published.id not in [retrain.id for retrain in client.list_retrains(limit=200)]
    assert client.submit_retrain("hour-1") == served.id
    with pytest.raises(DetnewtonError, match="'hour-0' is older than 'hour-1'"):
        client.submit_retrain("hour-0")
    expired = client.get_retrain(published.id)
    assert (expired.state, expired.version, expired.gate) == ("published", published.version, published.gate)
    status = client.get_status()
    assert (status.retrain.id, status.queued_retrain_ids, status.latest_version) == (last_id, [], served.version)


def test_override_outlives_the_expired_record(start_cluster, tmp_path):
    for hour in (0, 1):
        write_shards(tmp_path / "data" / f"hour-{hour}", shard_count=1, seed=hour)
    client = start_cluster(tmp_path / "data", replica_count=1).client
    first = client.wait_for_retrain(client.submit_retrain("hour-0"))
    rejected = client.wait_for_retrain(client.submit_retrain("hour-1", l2=100))
    assert rejected.state == "rejected"
    version = client.override_gate(rejected.id).version
    reverted_version = client.revert_model(first.version).version
    for hour in range(2, 103):
        client.submit_retrain(f"hour-{hour}", manifest=[{"shard": "absent", "row_count": 1, "weight_sum": 1}])
    assert rejected.id not in [retrain.id for retrain in client.list_retrains(limit=200)]

    expired = client.get_retrain(rejected.id)

    assert (expired.state, expired.version) == ("published", version)
    assert client.override_gate(rejected.id).version == version
    assert client.get_status().published_version == reverted_version


def test_shard_with_other_columns_is_declared_and_not_evaluated(start_cluster, tmp_path):
    write_shards(tmp_path / "data" / "hour-0", shard_count=2)
    write_columns(tmp_path / "data" / "hour-0" / "shard-2.parquet", build_columns(row_count=100, feature_count=4))
    cluster = start_cluster(tmp_path / "data", replica_count=1)

    retrain = cluster.client.wait_for_retrain(cluster.client.submit_retrain("hour-0"))

    assert cluster.client.get_model(retrain.version).missing_shards == ["shard-2"]
    cluster.stop()
    assert "cannot serve the shard" not in (cluster.state_directory / "nodes.log").read_text()


def test_late_shards_count_in_the_denominator_until_their_files_arrive(start_cluster, tmp_path):
    paths = write_shards(tmp_path / "data" / "hour-0")
    shards = json.dumps([path.stem for path in paths])
    options = (f"--set=snapshots.shards={shards}", "--set=snapshots.max_shard_rows=6000")
    client = start_cluster(tmp_path / "data", *options, replica_count=1).client
    (tmp_path / "data" / "hour-1").mkdir()
    for path in paths[:3]:
        (tmp_path / "data" / "hour-1" / path.name).hardlink_to(path)
    retrain_id = client.submit_retrain("hour-1")
    assert "shard-3" in wait_for_state(client, retrain_id, "delayed", "50.0%").progress.awaited_shards
    (tmp_path / "data" / "hour-1" / paths[3].name).hardlink_to(paths[3])
    model = client.get_model(wait_for_state(client, retrain_id, "published").version)
    assert (model.coverage, model.missing_shards) == (1.0, [])
    assert compute_model_gap(model, paths) <= 1e-8


def test_older_snapshot_replaces_a_newer_model_only_on_request(start_cluster, tmp_path):
    for hour in (1, 2, 3):
        write_shards(tmp_path / "data" / f"hour-{hour}", shard_count=1)
    client = start_cluster(tmp_path / "data", replica_count=1).client
    first = client.wait_for_retrain(client.submit_retrain("hour-1"))
    client.wait_for_retrain(client.submit_retrain("hour-3"))
    assert client.submit_retrain("hour-1") == first.id
    with pytest.raises(DetnewtonError, match="'hour-2' is older than 'hour-3'"):
        client.submit_retrain("hour-2")
    assert client.get_model().snapshot == "hour-3"
    wait_for_state(client, client.submit_retrain("hour-2", allow_older=True), "published")
    assert client.get_model().snapshot == "hour-2"


def test_snapshot_with_late_files_waits_for_its_marker(start_cluster, tmp_path):
    paths = write_shards(tmp_path / "data" / "hour-0")
    client = start_cluster(tmp_path / "data", "--set=snapshots.require_marker=true", replica_count=1).client
    directory = tmp_path / "data" / "hour-1"
    directory.mkdir()
    (directory / paths[0].name).hardlink_to(paths[0])
    retrain_id = client.submit_retrain("hour-1")
    wait_for_state(client, retrain_id, "pending", "has no _SUCCESS file")
    for path in paths[1:3]:  # The last shard has been removed, although its worker is connected.
        (directory / path.name).hardlink_to(path)
    (directory / "_SUCCESS").touch()
    model = client.get_model(wait_for_state(client, retrain_id, "published").version)
    assert (model.coverage, model.missing_shards) == (1.0, [])
    assert compute_model_gap(model, paths[:3]) <= 1e-8
