"""Write the archives in `decisions_0_N/`: clusters that stopped with operator decisions in force and retrains queued.

They are committed, and each must only ever be written by its release (69775b1, bd2dd1e, 3a04804 and f22f192):

    git worktree add ../release f22f192
    PYTHONPATH=../release/src:../release python tests/upgrade/write_decisions.py

The keys and tokens in the archives belong to no real deployment.
"""

import json
import os
import shutil
import tempfile
import tomllib
from pathlib import Path

from fixture_writing import (
    generate_shards,
    run_checked,
    run_cluster,
    set_replica_ports,
    wait_for_state,
    write_archives,
    write_responses,
)
from named_model_fixtures import MODIFICATION_TIME

import detnewton
from testing.http import send_request
from testing.shards import write_columns
from testing.waiting import wait_until

MODEL_NAMES = ("overridden", "promoted", "rollback", "sampled", "unfinished")
SCHEDULE_OPTIONS = [
    f"--set=schedule.{item}"
    for item in ("enabled=true", "interval_seconds=0.5", 'marker="_READY"', "preload_seconds=0")
]


def write_data(root):
    """`hour-2`, `hour-3` and `hour-6` start outside the data root, so that their retrains wait."""
    for relative_path, columns in generate_shards():
        write_columns(path := root / "data" / relative_path, columns)
        (path.parent / "_SUCCESS").touch()
        os.utime(path, (MODIFICATION_TIME, MODIFICATION_TIME))
    (root / "late").mkdir()
    for snapshot in ("hour-2", "hour-3", "hour-6"):
        (root / "data" / snapshot).rename(root / "late" / snapshot)


def train_model(cluster, snapshot, expected_state="published", **settings):
    return wait_for_state(cluster, cluster.client.submit_retrain(snapshot, **settings), expected_state)


def write_default_model(cluster, root):
    """Leave a revert from `hour-2` to `hour-1` in service and the schedule paused. Return retrain ids by role."""
    client = cluster.client
    first_version = train_model(cluster, "hour-0").version
    (root / "data/hour-1/_READY").touch()
    scheduled_model = client.wait_for_model(first_version, timeout_seconds=120)
    ids = {"alias": client.submit_retrain("hour-2")}
    (root / "late/hour-2").rename(root / "data/hour-2")
    ids["reverted"] = wait_for_state(cluster, ids["alias"]).id
    assert ids["reverted"] != ids["alias"]
    ids["cancelled"] = client.cancel_retrain(client.submit_retrain("hour-3")).id
    (root / "late/hour-3").rename(root / "data/hour-3")
    ids["rejected"] = train_model(cluster, "hour-4", "rejected").id
    client.revert_model(scheduled_model.version)
    assert send_request(f"{cluster.urls[0]}/v1/schedule", cluster.operator_token, "PUT", {"enabled": False})[0] == 200
    ids["waiting"] = client.submit_retrain("hour-6", l2=0.002)
    return ids


def write_named_models(cluster):
    client = cluster.client
    train_model(cluster, "hour-3", model="overridden")
    ids = {"overridden": train_model(cluster, "hour-4", "rejected", model="overridden").id}
    client.override_gate(ids["overridden"])

    train_model(cluster, "hour-2", model="promoted")
    candidate = train_model(cluster, "hour-2", "candidate", model="promoted", publish=False, l2=0.01)
    client.promote_candidate(candidate.version)
    ids["promoted"] = candidate.id

    train_model(cluster, "hour-2", model="rollback")
    train_model(cluster, "hour-1", model="rollback", allow_older=True)

    train_model(cluster, "hour-1", model="sampled", negative_sampling_rate=0.9)
    train_model(cluster, "hour-2", model="sampled", negative_sampling_rate=0.8)

    train_model(cluster, "hour-3", model="unfinished")
    cluster.pause_node("small")
    ids["unfinished"] = client.submit_retrain("hour-5", model="unfinished")
    wait_until(lambda: client.get_retrain(ids["unfinished"]).rounds, timeout_seconds=120)
    cluster.kill_node("shard-0")
    assert client.wait_for_retrain(ids["unfinished"], timeout_seconds=8).state == "delayed"
    cluster.kill_node("small")
    ids["queued"] = client.submit_retrain("hour-5", model="queued")
    return ids


def write_fixtures(root, minor_version):
    has_named_models = minor_version > 1
    first_port = 9640 + 10 * minor_version
    set_replica_ports(root / "replicas-3/state", range(first_port, first_port + 6, 2))
    for replica_count in (3, 1):
        directory = root / f"replicas-{replica_count}"
        for name in ("data", "late"):
            shutil.rmtree(root / name, ignore_errors=True)
        write_data(root)
        with run_cluster(root / "data", directory / "state", replica_count, *SCHEDULE_OPTIONS) as cluster:
            ids = write_default_model(cluster, root) | (write_named_models(cluster) if has_named_models else {})
            write_responses(cluster, directory, MODEL_NAMES if has_named_models else ())
        (directory / "options.json").write_text(json.dumps(SCHEDULE_OPTIONS))
        (directory / "ids.json").write_text(json.dumps(ids))
    run_checked("backup", "--state-directory", root / "replicas-1/state", "--output", root / "backup/backup")
    for path in (root / "replicas-1").glob("*.json"):
        shutil.copy(path, root / "backup")
    output_directory = Path(__file__).parent / f"decisions_0_{minor_version}"
    output_directory.mkdir(exist_ok=True)
    write_archives(root, ("data", "late", "replicas-1", "replicas-3", "backup"), output_directory)


if __name__ == "__main__":
    project = tomllib.loads((Path(detnewton.__file__).parents[2] / "pyproject.toml").read_text())["project"]
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_fixtures(Path(temporary_directory), int(project["version"].split(".")[1]))
