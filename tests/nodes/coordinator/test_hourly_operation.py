"""A simulated day on three replicas, driven only by the built-in schedule."""

import json
import re
import threading
from pathlib import Path

import numpy as np
from scipy.special import expit

from testing.commands import run_command
from testing.reference import compute_model_gap
from testing.shards import write_columns
from testing.waiting import wait_until
from tests.nodes.coordinator.plain_http import send_request

SHARDS = [f"shard-{index}" for index in range(12)]
ROW_COUNT = 2000
NEW_FEATURE_HOUR, LATE_SHARD_HOUR, CORRUPT_HOUR, LEADER_FAILURE_HOUR, RESTART_HOUR = 5, 9, 13, 17, 20
FOLLOW_UP_HOUR = 2
"""Its last shard arrives while its partial model is in service. That of `LATE_SHARD_HOUR` arrives afterwards."""


def write_shard(data_directory, hour, shard):
    """The coefficients drift with the hour. The new feature is the first column, so the others move."""
    generator = np.random.default_rng((hour, SHARDS.index(shard)))
    names = ["new"] * (hour >= NEW_FEATURE_HOUR) + [f"x{index}" for index in range(6)]
    features = generator.standard_normal((len(names), ROW_COUNT), dtype=np.float32)
    coefficients = 0.6 * np.cos(np.arange(len(names))[::-1] + 0.03 * hour)
    labels = generator.random(ROW_COUNT) < expit(coefficients @ features - 2)
    if hour == CORRUPT_HOUR:
        labels &= generator.random(ROW_COUNT) < 0.1
    columns = dict(zip(names, features, strict=True)) | {"label": labels}
    return write_columns(data_directory / f"hour-{hour}" / f"{shard}.parquet", columns)


def load_documented_reader():
    page = (Path(__file__).parents[3] / "docs" / "serving.md").read_text()
    namespace = {}
    (script,) = (block for block in re.findall(r"```python\n(.*?)```", page, re.DOTALL) if "urllib" in block)
    exec(script, namespace)
    return namespace["follow_models"]


def start_reader(cluster, last_snapshot):
    """Return the list to which a thread appends each model that the documented reader yields."""
    models = []

    def read_models():
        for model in load_documented_reader()(cluster.urls, cluster.reader_token):
            models.append(model)
            if model["snapshot"] == last_snapshot:
                return

    threading.Thread(target=read_models, daemon=True).start()
    return models


def run_hour(cluster, hour, paths):
    """Mark the hour's snapshot as complete, and return its retrain once that has finished."""
    client, snapshot = cluster.client, f"hour-{hour}"
    if hour == LEADER_FAILURE_HOUR:
        for shard in SHARDS[:2]:  # The retrain cannot finish before the leader dies.
            cluster.pause_node(shard)
    (paths[0].parent / "_SUCCESS").touch()
    retrain = wait_until(lambda: next((r for r in client.list_retrains(limit=1) if r.snapshot == snapshot), None))
    if hour == LEADER_FAILURE_HOUR:
        cluster.kill_node(cluster.get_leader())
        for shard in SHARDS[:2]:
            cluster.resume_node(shard)
    return client.wait_for_retrain(retrain.id, timeout_seconds=60)


def deliver_late_shard(data_directory, hour):
    """The rename keeps the leader from listing a file that is still being written."""
    path = write_shard(data_directory.with_name("staging"), hour, SHARDS[-1])
    return path.rename(data_directory / f"hour-{hour}" / path.name)


def test_24_hours_publish_every_valid_hour_exactly_once(start_cluster, tmp_path):
    data_directory = tmp_path / "data"
    shards = {hour: SHARDS[:-1] if hour in (FOLLOW_UP_HOUR, LATE_SHARD_HOUR) else SHARDS for hour in range(24)}
    paths = {hour: [write_shard(data_directory, hour, shard) for shard in shards[hour]] for hour in range(24)}
    options = {
        "schedule.enabled": True,
        "schedule.interval_seconds": 0.1,
        "snapshots.shards": SHARDS,
        "snapshots.max_shard_rows": ROW_COUNT,
    }
    cluster = start_cluster(data_directory, *(f"--set={key}={json.dumps(value)}" for key, value in options.items()))
    client, seen_models = cluster.client, start_reader(cluster, "hour-23")

    for hour in range(24):
        retrain = run_hour(cluster, hour, paths[hour])
        model = client.get_model()
        if hour == CORRUPT_HOUR:
            assert retrain.state == "rejected" and "clicks are missing" in retrain.reason
            assert model.snapshot == f"hour-{hour - 1}"
            continue
        assert (retrain.state, retrain.attempt, retrain.version) == ("published", 1, model.version), retrain.reason
        assert ("new" in model.feature_names) == (hour >= NEW_FEATURE_HOUR)
        assert model.missing_shards == SHARDS[len(shards[hour]) :]
        assert model.coverage == len(shards[hour]) / len(SHARDS)
        assert compute_model_gap(model, paths[hour]) <= 1e-8
        wait_until(lambda model=model: seen_models and seen_models[-1]["version"] == model.version)
        if hour == FOLLOW_UP_HOUR:
            late_path = deliver_late_shard(data_directory, hour)
            model = client.wait_for_model(model.version, timeout_seconds=60)
            follow_up = client.get_retrain(client.get_retrain(retrain.id).follow_up_id)
            assert (model.retrain_id, model.coverage) == (retrain.id, 1) and follow_up.attempt > 1
            assert compute_model_gap(model, [*paths[hour], late_path]) <= 1e-8
            wait_until(lambda model=model: seen_models[-1]["version"] == model.version)
        if hour == LATE_SHARD_HOUR + 1:
            deliver_late_shard(data_directory, LATE_SHARD_HOUR)
        if hour == RESTART_HOUR:
            cluster.restart_node(next(r.name for r in client.get_status().replicas if not r.is_reachable))

    valid_snapshots = [f"hour-{hour}" for hour in sorted([*range(24), FOLLOW_UP_HOUR]) if hour != CORRUPT_HOUR]
    published = client.list_versions(limit=100, published_only=True)[::-1]
    assert [version.snapshot for version in published] == valid_snapshots
    assert [model["version"] for model in seen_models] == [version.version for version in published]
    assert len(client.list_retrains(limit=100)) == 24
    cluster.stop()
    audit = run_command("audit", "--state-directory", cluster.state_directory)
    assert audit.returncode == 0, audit.stderr


def test_schedule_set_over_http_survives_a_restart(start_cluster, tmp_path):
    for hour in (1, 2):
        write_shard(tmp_path / "data", hour, SHARDS[0])
    cluster = start_cluster(tmp_path / "data", replica_count=1)
    url, token = f"{cluster.urls[0]}/v1", cluster.operator_token
    assert send_request(f"{url}/preload", token, "POST", {"snapshot": "hour-1"})[1]["preloaded_snapshot"] == "hour-1"
    wait_until(lambda: '"hour-1","file_count":1' in (cluster.state_directory / "nodes.log").read_text())
    assert send_request(f"{url}/schedule", token, "PUT", {"enabled": True, "interval_seconds": 0.1})[0] == 200
    (tmp_path / "data" / "hour-1" / "_SUCCESS").touch()
    first = cluster.client.wait_for_model(timeout_seconds=60)
    leader = cluster.get_leader()
    cluster.kill_node(leader)
    (tmp_path / "data" / "hour-2" / "_SUCCESS").touch()
    cluster.restart_node(leader)
    second = cluster.client.wait_for_model(first.version, timeout_seconds=60)
    assert (first.snapshot, second.snapshot) == ("hour-1", "hour-2")
    schedule = send_request(f"{url}/schedule", token, "DELETE")[1]
    assert (schedule["settings"]["enabled"], schedule["next_due_at"]) == (False, None)
    assert (schedule["last_retrain_id"], schedule["preloaded_snapshot"]) == (second.retrain_id, None)
