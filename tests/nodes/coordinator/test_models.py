"""Named models and candidates, on real processes."""

import json

import pytest

from detnewton import Client
from detnewton.client import NotFoundError
from detnewton.errors import DetnewtonError, InputError
from testing import http
from testing.commands import run_command
from testing.deployment import run_deployment
from testing.reference import compute_model_gap
from testing.shards import build_columns, write_columns, write_shards
from testing.waiting import wait_until
from tests.nodes.coordinator.plain_http import send_request


def run_client(cluster, *arguments):
    result = run_command(*arguments, "--state-directory", cluster.state_directory)
    assert result.returncode == 0, result.stderr
    return result.stdout


def test_named_model_has_its_own_settings_schedule_and_channels(start_cluster, tmp_path):
    paths = [write_shards(tmp_path / "data" / f"hour-{hour}", shard_count=2, seed=hour) for hour in (0, 1)]
    option = "--set=models.small={training={l2=0.01}, schedule={enabled=true, interval_seconds=0.1}}"
    cluster = start_cluster(tmp_path / "data", option, "--exclude=x4")
    client, small_client = cluster.client, Client(cluster.urls, cluster.reader_token, model="small")
    default = client.wait_for_retrain(client.submit_retrain("hour-1"))
    with pytest.raises(NotFoundError, match="no published version of model 'small'"):
        small_client.get_model()

    (tmp_path / "data" / "hour-0" / "_SUCCESS").touch()
    small = small_client.wait_for_model(timeout_seconds=60)

    assert (small.snapshot, small.l2, len(small.feature_names)) == ("hour-0", 0.01, 4)
    assert client.get_retrain(small.retrain_id).gate.overall.current is None
    assert client.get_model().version == client.get_model("latest").version == default.version
    assert [item.version for item in client.list_versions()] == list(range(default.version, 0, -1))
    small_versions = range(small.version, small.version - small.round_count, -1)
    assert [item.version for item in small_client.list_versions()] == list(small_versions)
    with pytest.raises(NotFoundError, match="belongs to model 'default'"):
        small_client.get_model(default.version)
    run_client(cluster, "retrain", "hour-0", "--model", "other", "--wait")
    other = Client(cluster.urls, cluster.reader_token, model="other").get_model()
    assert compute_model_gap(other, paths[0]) <= 1e-8
    reverted = client.revert_model(small.version)
    assert json.loads(run_client(cluster, "model", "get", "--model", "small"))["version"] == reverted.version
    expected = {"default": default.version, "other": other.version, "small": reverted.version}
    assert {model.name: model.published_version for model in client.get_status().models} == expected
    assert "other" in run_client(cluster, "status")
    metrics = http.send_request(f"{cluster.urls[0]}/metrics", cluster.reader_token)[2].decode()
    assert f'detnewton_model_published_version{{model="small"}} {reverted.version}.0' in metrics
    assert f"detnewton_published_version {default.version}.0" in metrics
    for url in cluster.urls:
        answer = send_request(f"{url}/v1/schedule?model=small", cluster.operator_token, "PUT", {"interval_seconds": 7})
        assert (answer[1]["last_snapshot"], answer[1]["next_due_at"]) == ("hour-0", None)
    assert client.get_status().schedule.settings.interval_seconds == 3600
    with pytest.raises(InputError, match=r"\$\.model"):
        client.submit_retrain("hour-0", model="small\n")
    cluster.stop()
    run_client(cluster, "audit")


def test_candidate_moves_no_channel_until_it_is_promoted(start_cluster, tmp_path):
    paths = [write_shards(tmp_path / "data" / f"hour-{hour}", shard_count=2, seed=hour) for hour in (0, 1)]
    cluster = start_cluster(tmp_path / "data", replica_count=1)
    client = cluster.client
    published = client.wait_for_retrain(client.submit_retrain("hour-1"))
    candidate = json.loads(run_client(cluster, "retrain", "hour-0", "--no-publish", "--wait", "--json"))
    poor = client.wait_for_retrain(client.submit_retrain("hour-1", l2=100, publish=False))
    failed = client.wait_for_retrain(client.submit_retrain("hour-1", max_rounds=1, warm_start=False, publish=False))

    assert (candidate["state"], poor.state, failed.state) == ("candidate", "candidate", "failed")
    assert "the release gate would reject it" in poor.reason
    assert client.get_model().version == client.get_model("latest").version == published.version
    for version, message in [(published.version, "is not a candidate"), (failed.version, "has not converged")]:
        with pytest.raises(DetnewtonError, match=message):
            client.promote_candidate(version)
    run_client(cluster, "model", "promote", candidate["version"])
    promoted = client.get_model()
    assert promoted.version == client.get_retrain(candidate["id"]).version == failed.version + 1
    assert compute_model_gap(promoted, paths[0]) <= 1e-8
    reverted = client.revert_model(published.version)
    assert (client.promote_candidate(candidate["version"]), client.get_model()) == (promoted, reverted)
    result = run_command("model", "promote", candidate["version"], "--state-directory", cluster.state_directory)
    assert result.returncode == 1 and "no longer in service" in result.stderr
    cluster.stop()
    run_client(cluster, "audit")


@pytest.mark.parametrize(
    ("target", "other_target"), [({"publish": False}, {}), ({"model": "other"}, {}), ({}, {"model": "other"})]
)
def test_delayed_retrain_lets_another_run_and_then_resumes(start_cluster, tmp_path, target, other_target):
    paths = write_shards(tmp_path / "data" / "hour-1", shard_count=2, feature_count=20)
    write_shards(tmp_path / "data" / "hour-2", shard_count=1, feature_count=20, seed=1)
    (tmp_path / "data" / "hour-2" / "_SUCCESS").touch()
    cluster = start_cluster(tmp_path / "data", replica_count=1)
    client = cluster.client

    def has_stopped_advancing(status):
        """A round that shard-1 has answered before its pause is still committed."""
        return status.finished_at is not None or (status.state == "delayed" and "shard-1" in status.reason)

    for attempt in range(20):
        # The pause may come after the last round; it must come before, for the retrain to need resuming.
        retrain_id = client.submit_retrain("hour-1", l2=1e-4 * (1 + attempt), warm_start=False, **target)
        assert any(status.round_count for status in client.follow_retrain(retrain_id, timeout_seconds=60))
        cluster.pause_node("shard-1")
        statuses = client.follow_retrain(retrain_id, timeout_seconds=60)
        if (interrupted := next(filter(has_stopped_advancing, statuses))).finished_at is None:
            break
        cluster.resume_node("shard-1")
    assert interrupted.finished_at is None and interrupted.round_count > 0

    other = client.wait_for_retrain(client.submit_retrain("hour-2", **other_target), timeout_seconds=60)
    assert (other.state, client.get_retrain(retrain_id).round_count) == ("published", interrupted.round_count)
    cluster.resume_node("shard-1")

    resumed = client.wait_for_retrain(retrain_id, timeout_seconds=60)
    assert (resumed.attempt, resumed.rounds[: interrupted.round_count]) == (1, interrupted.rounds)
    assert compute_model_gap(client.get_model(resumed.version), paths) <= 1e-8
    assert client.get_model().version == (other if target else resumed).version
    cluster.stop()
    run_client(cluster, "audit")


def test_schedule_follows_nested_snapshots_and_ignores_a_backfill(start_cluster, tmp_path):
    def write_snapshot(name):
        paths = write_shards(tmp_path / "data" / name, shard_count=2, seed=len(name))
        (tmp_path / "data" / name / "_SUCCESS").touch()
        return paths

    write_snapshot("rerun")
    options = ("--set=schedule.enabled=true", "--set=schedule.interval_seconds=0.1")
    client = start_cluster(tmp_path / "data", *options, replica_count=1).client
    version = 0
    for name in ("dt=2027-03-01/hour=23", "dt=2027-03-02/hour=00"):
        paths = write_snapshot(name)
        model = client.wait_for_model(version, timeout_seconds=60)
        assert model.snapshot == name and compute_model_gap(model, paths) <= 1e-8
        version = model.version
    write_snapshot("dt=2027-03-01/hour=22")
    with pytest.raises(DetnewtonError, match="is older than"):
        client.submit_retrain("dt=2027-03-01/hour=22")
    assert wait_until(lambda: len(client.list_retrains()) == 2)


def test_candidate_of_another_label_cannot_replace_the_model(start_cluster, tmp_path):
    columns = build_columns()
    write_columns(tmp_path / "data/hour-0/part.parquet", columns | {"other": columns["label"][::-1].copy()})
    client = start_cluster(tmp_path / "data", "--features=x*", replica_count=1).client
    published = client.wait_for_retrain(client.submit_retrain("hour-0"))
    candidate = client.wait_for_retrain(client.submit_retrain("hour-0", label="other", publish=False))
    for publish_version in (client.promote_candidate, client.revert_model):
        with pytest.raises(DetnewtonError, match="predicts the label 'label'"):
            publish_version(candidate.version)
    assert client.get_model().version == published.version


def test_label_of_a_requested_model_is_no_feature_of_another(start_cluster, tmp_path):
    columns = build_columns()
    labels = {"sale": columns["label"][::-1].copy(), "visit": (columns["x0"] > 0) ^ (columns["x1"] > 0)}
    write_columns(tmp_path / "data/hour-0/part.parquet", columns | labels)
    cluster = start_cluster(tmp_path / "data", "--no-gate", replica_count=1)

    def list_label_features(model_name, *options):
        run_client(cluster, "retrain", "hour-0", "--model", model_name, "--wait", *options)
        model = Client(cluster.urls, cluster.reader_token, model=model_name).get_model()
        return {"label", *labels}.intersection(model.feature_names)

    assert "label" not in list_label_features("sales", "--label=sale")
    assert list_label_features("visits", "--label=visit") == list_label_features("default") == set()
    assert list_label_features("default", "--features=x*,sale") == {"sale"}


def test_labels_are_known_after_a_restore(tmp_path):
    columns, state_directory = build_columns(), tmp_path / "first/state/replica-0"
    write_columns(tmp_path / "data/hour-0/part.parquet", columns | {"other": columns["label"][::-1].copy()})
    (tmp_path / "data/hour-0/_SUCCESS").touch()
    options = ["--data", tmp_path / "data", "--features=x*"]
    with run_deployment(tmp_path / "first", options, [["--name", "pool-default"]]) as client:
        client.wait_for_retrain(client.submit_retrain("hour-0"))
        candidate = client.wait_for_retrain(client.submit_retrain("hour-0", l2=0.01, publish=False))
    assert run_command("backup", "--state-directory", state_directory, "--output", tmp_path / "backup").returncode == 0
    arguments = ["--data-directory", tmp_path / "restored/replica-0", "--minimum-version", 40]
    assert run_command("restore", tmp_path / "backup", *arguments).returncode == 0
    with run_deployment(tmp_path / "second", [*options, "--state-root", tmp_path / "restored"], []) as client:
        with pytest.raises(DetnewtonError, match="predicts the label 'label'"):
            client.submit_retrain("hour-0", label="other")
        assert client.promote_candidate(candidate.version).l2 == 0.01
