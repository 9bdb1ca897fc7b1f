"""Write the archives in `release_0_1/`. They are committed, and must only ever be written by release 0.1.0:

    git worktree add ../release 69775b1
    PYTHONPATH=../release/src:../release python tests/upgrade/write_fixtures.py

The keys and tokens in the archives belong to no real deployment.
"""

import contextlib
import json
import shutil
import subprocess
import tempfile
from pathlib import Path

import detnewton.protocol  # noqa: F401  Only release 0.1.0 has this package.
import numpy as np
from scipy.special import expit

from tests.support.cluster import RunningCluster
from tests.support.commands import COMMAND, run_command
from tests.support.http import send_request
from tests.support.shards import write_columns

OUTPUT_DIRECTORY = Path(__file__).parent / "release_0_1"
ROW_COUNTS = {"shard-0": 700, "shard-1": 700, "shard-2": 700, "shard-3": 700, "small": 200}
REPLICA_PORTS = (9610, 9612, 9614)
"""etcd stores its peer URLs. These ports are outside the range from which other tests' clusters draw theirs."""
SCHEDULE = {"enabled": True, "interval_seconds": 0.5, "marker": "_READY", "preload_seconds": 0}
BASELINES = ("determinantal", "pooled", "mean", "raw-determinant", "corrected-mean", "reference-bfgs", "lbfgs")

# The only change to the release: its certificates are valid from 25 years ago for 500 years.
COMMAND[1:] = [
    "-c",
    "import datetime, runpy; from detnewton.security import certificates as c;"
    "c._VALIDITY, c._CLOCK_SKEW_ALLOWANCE = datetime.timedelta(500 * 365), datetime.timedelta(25 * 365);"
    "runpy.run_module('detnewton', run_name='__main__')",
]


def run_checked(*arguments):
    result = run_command(*arguments)
    assert result.returncode == 0, result.stderr


def write_data(directory):
    """The variance of `depth` differs between shards, which makes the first retrain pool. Hour 4 lacks most clicks."""
    for hour in range(7):
        for index, (shard, row_count) in enumerate(ROW_COUNTS.items()):
            generator = np.random.default_rng((hour, index))
            features = np.round(generator.standard_normal((3, row_count)) * [[1], [0.2 if index else 2], [1]], 1)
            probabilities = expit([0.8, -0.5, 0.4] @ features - 1.2) * (0.2 if hour == 4 else 1)
            columns = dict(zip(("position", "depth", "age"), features.astype(np.float32), strict=True))
            columns["label"] = (generator.random(row_count) < probabilities).astype(np.int8)
            write_columns(directory / f"hour-{hour}/{shard}.parquet", columns)
    run_checked("manifest", directory / "hour-6", "--write")


@contextlib.contextmanager
def run_cluster(data_directory, state_directory, replica_count):
    cluster = RunningCluster(data_directory, state_directory, "--sites", 2, replica_count=replica_count)
    try:
        cluster.wait_until_ready()
        yield cluster
    finally:
        cluster.stop()


def wait_for_state(cluster, retrain_id, expected_state="published"):
    status = cluster.client.wait_for_retrain(retrain_id, timeout_seconds=120)
    assert status.state == expected_state, status
    return status


def submit_with_paused_shard(cluster, snapshot):
    """Return once a round has been saved without the shard `small`."""
    version = cluster.client.get_model("latest").version
    cluster.pause_node("small")
    retrain_id = cluster.client.submit_retrain(snapshot)
    assert cluster.client.wait_for_model(version, channel="latest", timeout_seconds=120)
    return retrain_id


def write_history(cluster):
    client = cluster.client
    wait_for_state(cluster, client.submit_retrain("hour-0"))
    warm_version = wait_for_state(cluster, client.submit_retrain("hour-1")).version

    retrain_id = submit_with_paused_shard(cluster, "hour-2")
    cluster.resume_node("small")
    wait_for_state(cluster, retrain_id)

    cluster.kill_node("small")
    wait_for_state(cluster, client.submit_retrain("hour-3"))
    assert client.get_model().missing_shards == ["small"]
    cluster.restart_node("small")

    wait_for_state(cluster, client.submit_retrain("hour-4"), "rejected")
    client.revert_model(warm_version)
    assert send_request(f"{cluster.urls[0]}/v1/schedule", cluster.operator_token, "PUT", SCHEDULE)[0] == 200

    retrain_id = submit_with_paused_shard(cluster, "hour-5")
    cluster.kill_node("shard-0")
    status = client.wait_for_retrain(retrain_id, timeout_seconds=8)
    assert status.state == "delayed" and status.rounds, status
    cluster.kill_node("small")


def record_responses(cluster):
    """Return the body of each successful read, by path."""
    versions = range(1, cluster.client.get_model("latest").version + 1)
    paths = [f"/v1/{resource}/{version}" for resource in ("models", "rounds") for version in versions]
    paths += ["/v1/models/published", "/v1/models/latest", "/v1/models?limit=100", "/v1/retrains", "/v1/schedule"]
    responses = {path: send_request(cluster.urls[0] + path, cluster.reader_token) for path in paths}
    return {path: json.loads(body) for path, (status, _, body) in responses.items() if status == 200}


def write_state(directory, data_directory, replica_count):
    state_directory = directory / "state"
    state_directory.mkdir(parents=True)
    if replica_count > 1:
        # `cluster up` keeps the ports of an existing configuration.
        with tempfile.TemporaryDirectory() as template_directory:
            run_checked("init", template_directory, *(f"--replica=127.0.0.1:{port}" for port in REPLICA_PORTS))
            shutil.copy(Path(template_directory, "deployment.toml"), state_directory / "local-cluster.toml")
    with run_cluster(data_directory, state_directory, replica_count) as cluster:
        write_history(cluster)
        (directory / "responses.json").write_text(json.dumps(record_responses(cluster)))
        cluster.client.get_model().save(OUTPUT_DIRECTORY / "model.json")
    (state_directory / "nodes.log").unlink()


def write_baselines(directory, data_directory, state_directory):
    """Write a backup with a retrain for each other `curvature`, and one with standard errors and held-out rows."""
    with run_cluster(data_directory, state_directory, 1) as cluster:
        for curvature in BASELINES:
            settings = {"curvature": curvature, "warm_start": False, "gate": False, "max_rounds": 12}
            cluster.client.wait_for_retrain(cluster.client.submit_retrain("hour-0", **settings))
        wait_for_state(cluster, cluster.client.submit_retrain("hour-1", standard_errors=True, holdout_fraction=0.2))
    run_checked("backup", "--state-directory", state_directory, "--output", directory)


def write_fixtures(root):
    OUTPUT_DIRECTORY.mkdir(exist_ok=True)
    data_directory = root / "data"
    write_data(data_directory)
    write_state(root / "replicas-1", data_directory, 1)
    write_state(root / "replicas-3", data_directory, 3)
    run_checked("backup", "--state-directory", root / "replicas-3/state", "--output", root / "backup/backup")
    shutil.copy(root / "replicas-3/responses.json", root / "backup")
    write_baselines(root / "baselines", data_directory, root / "baseline-state")
    addresses = ["--replica", "127.0.0.1:7400", "--relay", "eu=127.0.0.1:7410"]
    snapshots = ["--data", data_directory, "--shards-from", data_directory / "hour-0", "--max-shard-rows", 700]
    run_checked("init", root / "deployment", *addresses, *snapshots, "--l2", 1e-4)
    for name in ("data", "replicas-1", "replicas-3", "backup", "baselines", "deployment"):
        # etcd preallocates 64 MB for each log file.
        options = ["--sparse", "--hole-detection=raw", "--sort=name", "--owner=0", "--group=0", "--numeric-owner"]
        subprocess.run(["tar", *options, "-cJf", OUTPUT_DIRECTORY / f"{name}.tar.xz", "-C", root, name], check=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_fixtures(Path(temporary_directory))
