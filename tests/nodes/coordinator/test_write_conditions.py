"""A write's conditions hold when it takes effect, for every writer. An outdated `revision` stands for a delay."""

import shlex
import time

import numpy as np
import pytest

from detnewton import Client
from detnewton.errors import DetnewtonError
from testing.commands import run_command
from testing.retrains import publish_retrain
from testing.shards import build_columns, write_columns
from testing.waiting import wait_until
from tests.nodes.coordinator.plain_http import read_revision, send_request, send_write


@pytest.fixture
def write_snapshot(tmp_path):
    (tmp_path / "data").mkdir()

    def write_snapshot(name, is_complete=True, **changes):
        columns = build_columns(seed=sum(name.encode()))
        columns["sale"] = columns["label"] * (columns["x4"] > -1)
        write_columns(tmp_path / "data" / name / "shard-0.parquet", columns | changes)
        if is_complete:
            (tmp_path / "data" / name / "_SUCCESS").touch()

    return write_snapshot


@pytest.fixture
def start_pool(start_cluster, tmp_path, write_snapshot):
    write_snapshot("hour-1")

    def start_pool(*options):
        options = ("--workers=1", "--set=snapshots.require_marker=true", *options)
        return start_cluster(tmp_path / "data", *options, replica_count=1)

    return start_pool


@pytest.fixture
def cluster(start_pool):
    return start_pool("--features=x*", "--no-gate")


def put_schedule(cluster, model="default", **settings):
    return send_write(cluster, f"schedule?model={model}&revision={read_revision(cluster)}", settings, "PUT")


def get_schedule(cluster):
    return cluster.client.get_status().schedule


def get_worker_name(cluster):
    [worker] = cluster.read_description()["workers"]
    return worker.get("name") or worker["shard"]


def test_schedule_does_not_change_a_label(cluster, write_snapshot):
    client = cluster.client
    publish_retrain(client, "hour-1", model="sales", label="sale")
    status, answer = put_schedule(cluster, "sales", enabled=True)
    assert status == 409 and "[models.sales.training]" in answer["message"]

    publish_retrain(client, "hour-1")
    assert put_schedule(cluster, enabled=True, interval_seconds=0.1)[0] == 200
    changed = publish_retrain(client, "hour-1", label="sale", allow_label_change=True)
    write_snapshot("hour-2")
    assert client.wait_for_model(changed.version, timeout_seconds=2) is None
    assert "its schedule would train on 'label'" in client.get_status().problems[0].cause


def test_another_models_label_changes_no_id(start_pool, write_snapshot):
    client = start_pool("--no-gate").client
    write_snapshot("hour-2")
    first, second = publish_retrain(client, "hour-1"), publish_retrain(client, "hour-2")
    reverted = client.revert_model(first.version)
    publish_retrain(client, "hour-1", model="sales", label="sale")
    assert client.submit_retrain("hour-2") == second.id
    assert client.get_status().retrain is None and client.get_model() == reverted
    write_snapshot("hour-3")
    assert "sale" not in client.get_model(publish_retrain(client, "hour-3").version).feature_names


def test_pause_ends_the_schedules_pending_retrain_until_it_resumes(cluster, write_snapshot):
    client = cluster.client
    first = publish_retrain(client, "hour-1", logical_time=0)
    schedule = {"enabled": True, "snapshot_pattern": "ts=%s", "interval_seconds": 1e9}
    put_schedule(cluster, **schedule)
    retrain_id = wait_until(lambda: get_schedule(cluster).last_retrain_id)
    put_schedule(cluster, enabled=False)
    assert client.get_retrain(retrain_id).state == "failed" and client.get_status().problems == []
    write_snapshot(name := client.get_retrain(retrain_id).snapshot)
    assert client.wait_for_model(first.version, timeout_seconds=1.5) is None
    assert send_write(cluster, "schedule", schedule | {"offset_seconds": 1}, "PUT")[0] == 409
    put_schedule(cluster, **schedule)
    assert client.wait_for_model(first.version, timeout_seconds=60).snapshot == name


def test_delayed_first_copy_of_a_submission_undoes_nothing(cluster, write_snapshot):
    client = cluster.client
    for name in ("hour-2", "hour-3", "hour-4"):
        write_snapshot(name)
    first, _ = publish_retrain(client, "hour-1"), publish_retrain(client, "hour-2")

    def send_submission(revision, snapshot, **settings):
        query = "" if revision is None else f"?revision={revision}"
        return send_write(cluster, f"retrains{query}", {"snapshot": snapshot, "l2": 0.01, **settings})[0]

    revision = read_revision(cluster)
    client.revert_model(first.version)
    assert send_submission(revision, "hour-2") == send_submission(revision, "hour-3") == 409
    assert send_submission(None, "hour-2") == 409
    revision = read_revision(cluster)
    newest = publish_retrain(client, "hour-3")
    assert send_submission(revision, "hour-3") == send_submission(revision, "hour-1", allow_older=True) == 409
    assert send_submission(None, "hour-1", allow_older=True) == 409
    assert send_write(cluster, "models/revert", {"version": first.version})[0] == 409
    assert send_submission(10**30, "hour-4") == 400
    assert client.get_status().retrain is None and client.get_model().version == newest.version
    assert send_submission(revision, "hour-4") == 200


def test_cancellation_and_resubmission_survive_the_completion_of_the_snapshot(cluster, write_snapshot):
    client, body = cluster.client, {"snapshot": "hour-2"}
    write_snapshot("hour-2", is_complete=False)
    submission_revision = read_revision(cluster)
    pending_id = client.submit_retrain("hour-2")
    cancellation_revision = read_revision(cluster)
    client.cancel_retrain(pending_id)
    write_snapshot("hour-2")
    for query in ("", f"?revision={submission_revision}"):
        assert send_write(cluster, f"retrains{query}", body)[0] == 409

    (cluster.data_directory / "hour-2/_SUCCESS").unlink()
    assert client.submit_retrain("hour-2") == pending_id
    cluster.pause_node(get_worker_name(cluster))
    write_snapshot("hour-2")
    wait_until(lambda: client.get_retrain(pending_id).progress)
    for query in ("", f"?revision={cancellation_revision}"):
        assert send_write(cluster, f"retrains/{pending_id}/cancel{query}")[0] == 409
    cluster.resume_node(get_worker_name(cluster))
    assert client.wait_for_retrain(pending_id, timeout_seconds=60).state == "published"


def test_pending_retrains_of_unordered_names_keep_the_order_of_their_requests(cluster, write_snapshot):
    publish_retrain(cluster.client, "hour-1")
    retrain_ids = {name: cluster.client.submit_retrain(name, allow_older=True) for name in ("Mon-23", "Tue-00")}
    for name, retrain_id in retrain_ids.items():
        write_snapshot(name)
        assert cluster.client.wait_for_retrain(retrain_id, timeout_seconds=60).state == "published"


def test_repeated_pending_request_adds_its_permission(cluster, write_snapshot):
    client = cluster.client
    retrain_id = client.submit_retrain("hour-2", label="sale")
    publish_retrain(client, "hour-1")
    assert client.submit_retrain("hour-2", label="sale", allow_label_change=True) == retrain_id
    write_snapshot("hour-2")
    assert client.wait_for_retrain(retrain_id, timeout_seconds=60).state == "published"


def test_label_is_kept_if_the_request_that_allowed_its_change_is_cancelled(cluster):
    client = cluster.client
    first = publish_retrain(client, "hour-1")
    cluster.pause_node(get_worker_name(cluster))
    allowed_id = client.submit_retrain("hour-1", label="sale", allow_label_change=True)
    other_id = client.submit_retrain("hour-1", label="sale", l2=0.01)
    client.cancel_retrain(allowed_id)
    cluster.resume_node(get_worker_name(cluster))
    assert "predicts the label 'label'" in client.wait_for_retrain(other_id, timeout_seconds=60).reason
    assert client.get_model().version == first.version


@pytest.mark.parametrize("is_complete", [False, True])
def test_schedule_does_not_repeat_a_cancelled_retrain(cluster, write_snapshot, is_complete):
    client, now = cluster.client, time.time()
    # The lag puts the due time in the middle of a year.
    settings = {"snapshot_pattern": "%Y", "snapshot_lag_seconds": (time.gmtime(now).tm_yday + 180) * 86400}
    snapshot = str(time.gmtime(now - settings["snapshot_lag_seconds"]).tm_year)
    write_snapshot(snapshot, is_complete)
    cluster.pause_node(get_worker_name(cluster))
    put_schedule(cluster, enabled=True, interval_seconds=0.2, **settings)
    cancelled = client.cancel_retrain(wait_until(lambda: get_schedule(cluster).last_retrain_id))
    (cluster.data_directory / snapshot / "_SUCCESS").touch()
    cluster.resume_node(get_worker_name(cluster))
    due_at = get_schedule(cluster).last_due_at
    wait_until(lambda: get_schedule(cluster).last_due_at > due_at + 0.5)
    assert [(item.id, item.state, item.attempt) for item in client.list_retrains()] == [(cancelled.id, "failed", 1)]


def test_pending_retrain_outlasts_a_full_queue(cluster, write_snapshot):
    client = cluster.client
    cluster.pause_node(get_worker_name(cluster))
    pending_id = client.submit_retrain("hour-2", model="other")
    candidate_ids = [client.submit_retrain("hour-1", publish=False, l2=1.0 + index) for index in range(100)]
    with pytest.raises(DetnewtonError, match="100 retrains of model 'default' are queued"):
        client.submit_retrain("hour-1", publish=False, l2=0.5)
    assert pending_id in [item.id for item in client.list_retrains(limit=1)]
    write_snapshot("hour-2")
    wait_until(lambda: not client.get_retrain(pending_id).reason.startswith("waiting for the snapshot"))
    assert client.get_retrain(pending_id).state in ("pending", "running", "delayed")
    for candidate_id in candidate_ids:
        client.cancel_retrain(candidate_id)
    cluster.resume_node(get_worker_name(cluster))
    assert client.wait_for_retrain(pending_id, timeout_seconds=60).state == "published"


def test_promotion_ends_older_retrains_and_the_advice_to_override_them(start_pool, write_snapshot):
    client = start_pool("--features=x*").client
    for name in ("hour-2", "hour-4"):
        write_snapshot(name)
    publish_retrain(client, "hour-1")
    rejected = client.wait_for_retrain(client.submit_retrain("hour-2", l2=100))
    assert rejected.state == "rejected" and client.get_status().problems
    pending_id = client.submit_retrain("hour-3")
    promoted = client.promote_candidate(client.wait_for_retrain(client.submit_retrain("hour-4", publish=False)).version)
    assert client.get_status().problems == []
    assert client.get_retrain(pending_id).state == "failed"
    with pytest.raises(DetnewtonError, match=f"'hour-2' is older than 'hour-4'.*revert to version {rejected.version}"):
        client.override_gate(rejected.id)
    assert client.get_model() == promoted


def test_revert_leaves_the_record_of_a_later_attempt(start_pool, write_snapshot):
    client = start_pool("--features=x*").client
    poor = publish_retrain(client, "hour-1", l2=100)
    publish_retrain(client, "hour-1")
    assert client.wait_for_retrain(client.submit_retrain("hour-1", l2=100)).state == "rejected"
    assert client.revert_model(poor.version).l2 == 100
    assert client.get_retrain(poor.id).state == "rejected"


def test_advised_command_keeps_settings_that_another_label_does_not_inherit(start_pool, write_snapshot):
    cluster = start_pool("--features=x[0-2]", "--negative-sampling-rate=0.5", "--offset=x3")
    settings = {"label": "sale", "negative_sampling_rate": 0.5, "offset": "x3", "delimiter": "\t"}
    client = Client(cluster.urls, cluster.operator_token, model="sales")
    write_snapshot("hour-2", sale=np.full(2000, 2))
    assert client.wait_for_retrain(client.submit_retrain("hour-2", **settings)).state == "failed"
    [problem] = client.get_status().problems
    write_snapshot("hour-2")
    command = " ".join(problem.actions[0].command.split())
    result = run_command(*shlex.split(command)[1:], "--wait", "--state-directory", cluster.state_directory)
    assert result.returncode == 0, result.stderr
    assert client.get_model().retrain_id == client.submit_retrain("hour-2", publish=True, **settings)
    assert (client.get_model().negative_sampling_rate, client.get_model().offset_column) == (0.5, "x3")


def test_delayed_preload_does_not_replace_a_later_one(cluster):
    path = f"{cluster.urls[0]}/v1/preload?revision={read_revision(cluster)}"
    statuses = [send_request(path, cluster.operator_token, "POST", {"snapshot": name})[0] for name in "bba"]
    assert statuses == [200, 200, 409] and get_schedule(cluster).preloaded_snapshot == "b"


def test_delayed_forget_does_not_hide_a_later_failure(cluster):
    client, revision = cluster.client, read_revision(cluster)
    cluster.kill_node(get_worker_name(cluster))
    workers = wait_until(lambda: client.get_status().disconnected_workers)
    assert send_write(cluster, f"workers/forget?revision={revision}", {})[0] == 409
    assert client.forget_workers() == workers


def test_client_changes_schedules_and_sends_numpy_values(cluster):
    client = Client(cluster.urls, cluster.operator_token, model="other")
    assert client.set_schedule(enabled=np.False_, interval_seconds=np.float32(7)) == client.get_schedule()
    assert [item.get_schedule().settings.interval_seconds for item in (client, cluster.client)] == [7, 3600]
    assert client.reset_schedule().settings.interval_seconds == 3600
    assert client.preload_snapshot("hour-1").preloaded_snapshot == "hour-1"
    status = publish_retrain(client, np.str_("hour-1"), l2=np.float64(0.5), features=np.array(["x0", "x1"]))
    assert client.revert_model(np.int64(status.version)).l2 == 0.5


def test_configured_label_is_no_feature_and_no_part_of_the_id(start_pool):
    client = start_pool('--set=models.sales={training={label="sale"}}').client
    status = publish_retrain(client, "hour-1")
    assert "sale" not in client.get_model().feature_names
    assert client.submit_retrain("hour-1", reserved_columns=[]) == status.id
    assert client.submit_retrain("hour-1", reserved_columns=["sale"]) != status.id


def test_request_accepts_the_marker_of_its_models_schedule(start_pool, write_snapshot):
    cluster = start_pool("--features=x*", '--set=schedule.marker="_READY"')
    write_snapshot("hour-2", is_complete=False)
    retrain_id = cluster.client.submit_retrain("hour-2")
    assert cluster.client.get_retrain(retrain_id).state == "pending"
    (cluster.data_directory / "hour-2/_READY").touch()
    assert cluster.client.wait_for_retrain(retrain_id, timeout_seconds=30).state == "published"
