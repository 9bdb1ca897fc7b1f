"""What the scripts `write_release_*.py` share. It imports `detnewton` and `testing` from a release."""

import contextlib
import json
import shutil
import subprocess
import tempfile
from pathlib import Path

import numpy as np
from scipy.special import expit

from testing.cluster import RunningCluster
from testing.commands import COMMAND, run_command
from testing.http import send_request

ROW_COUNTS = {"shard-0": 700, "shard-1": 700, "shard-2": 700, "shard-3": 700, "small": 200}
SCHEDULE = {"enabled": True, "interval_seconds": 0.5, "marker": "_READY", "preload_seconds": 0}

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


def generate_shards():
    """Yield each file's relative path and columns.

    The variance of `depth` differs between shards, which makes the first retrain pool. Hour 4 lacks most clicks.
    """
    for hour in range(7):
        for index, (shard, row_count) in enumerate(ROW_COUNTS.items()):
            generator = np.random.default_rng((hour, index))
            features = np.round(generator.standard_normal((3, row_count)) * [[1], [0.2 if index else 2], [1]], 1)
            probabilities = expit([0.8, -0.5, 0.4] @ features - 1.2) * (0.2 if hour == 4 else 1)
            columns = dict(zip(("position", "depth", "age"), features.astype(np.float32), strict=True))
            columns["label"] = (generator.random(row_count) < probabilities).astype(np.int8)
            yield f"hour-{hour}/{shard}.parquet", columns


@contextlib.contextmanager
def run_cluster(data_directory, state_directory, replica_count, *options):
    cluster = RunningCluster(data_directory, state_directory, "--sites", 2, *options, replica_count=replica_count)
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


def write_rejection_and_revert(cluster, version):
    wait_for_state(cluster, cluster.client.submit_retrain("hour-4"), "rejected")
    cluster.client.revert_model(version)
    assert send_request(f"{cluster.urls[0]}/v1/schedule", cluster.operator_token, "PUT", SCHEDULE)[0] == 200


def write_history(cluster):
    """On one worker for each shard: absent and missing shards, a rejection, a revert and an unfinished retrain."""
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

    write_rejection_and_revert(cluster, warm_version)

    retrain_id = submit_with_paused_shard(cluster, "hour-5")
    cluster.kill_node("shard-0")
    status = client.wait_for_retrain(retrain_id, timeout_seconds=8)
    assert status.state == "delayed" and status.rounds, status
    cluster.kill_node("small")


def write_responses(cluster, directory, model_names=()):
    """Write the body of each successful read, by path."""
    versions = range(1, cluster.client.get_model("latest").version + 1)
    paths = [f"/v1/{resource}/{version}" for resource in ("models", "rounds") for version in versions]
    paths += ["/v1/models/published", "/v1/models/latest", "/v1/models?limit=100", "/v1/retrains", "/v1/schedule"]
    paths += [f"/v1/models/published?model={name}" for name in model_names]
    responses = {path: send_request(cluster.urls[0] + path, cluster.reader_token) for path in paths}
    bodies = {path: json.loads(body) for path, (status, _, body) in responses.items() if status == 200}
    (directory / "responses.json").write_text(json.dumps(bodies))


def set_replica_ports(state_directory, ports):
    """etcd stores its peer URLs, so `ports` must be outside the range from which other tests' clusters draw theirs."""
    state_directory.mkdir(parents=True)
    # `cluster up` keeps the ports of an existing configuration.
    with tempfile.TemporaryDirectory() as template_directory:
        run_checked("init", template_directory, *(f"--replica=127.0.0.1:{port}" for port in ports))
        shutil.copy(Path(template_directory, "deployment.toml"), state_directory / "local-cluster.toml")


def write_archives(root, names, output_directory):
    # etcd preallocates 64 MB for each log file.
    options = ["--sparse", "--hole-detection=raw", "--sort=name", "--owner=0", "--group=0", "--numeric-owner"]
    for name in names:
        archive_path = output_directory / f"{name}.tar.xz"
        subprocess.run(["tar", *options, "--exclude=nodes.log", "-cJf", archive_path, "-C", root, name], check=True)
