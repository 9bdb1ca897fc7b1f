"""Writes `repeated_rounds_0_5.tar.xz`. Run it from a checkout of 3fc2f09b: `PYTHONPATH=. python THIS_FILE`."""

import tarfile
import tempfile
from pathlib import Path

import numpy as np
from scipy.special import expit

from testing.cluster import run_cluster
from testing.commands import run_successfully
from testing.shards import write_columns

FIXTURE_PATH = Path(__file__).with_name("repeated_rounds_0_5.tar.xz")
OPTIONS = "--workers=1", "--set=snapshots.require_marker=true", "--set=history.record_retention_hours=1e7"


def write_hour(data_directory, hour):
    generator = np.random.default_rng(hour)
    features = generator.normal(size=4000)
    labels = generator.random(4000) < expit(features - 1)
    write_columns(data_directory / f"hour-{hour}/part.parquet", {"x": features, "label": labels})
    (data_directory / f"hour-{hour}/_SUCCESS").touch()


def write_fixture(directory):
    """hour-1 and hour-2 wait for their files during a restart, so each has two runners. hour-3 follows another."""
    data_directory, state_directory = directory / "data", directory / "state"
    write_hour(data_directory, 0)
    for waiting_hours, trained_hours in [((1, 2), (0,)), ((), (1, 2)), ((), (3,))]:
        with run_cluster(data_directory, state_directory, *OPTIONS, replica_count=1) as cluster:
            for hour in trained_hours:
                write_hour(data_directory, hour)
                status = cluster.client.wait_for_retrain(cluster.client.submit_retrain(f"hour-{hour}"))
                assert status.state == "published", status.reason
            for hour in waiting_hours:
                cluster.client.submit_retrain(f"hour-{hour}")
    run_successfully("backup", "--state-directory", state_directory, "--output", directory / "backup")
    with tarfile.open(FIXTURE_PATH, "w:xz") as archive:
        archive.add(state_directory / "replicas", "state/replicas")
        archive.add(directory / "backup", "backup")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        write_fixture(Path(name))
