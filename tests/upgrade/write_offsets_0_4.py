"""Writes `offsets_0_4.tar.xz`. Run it from a checkout of f22f192: `PYTHONPATH=. python THIS_FILE`."""

import tarfile
import tempfile
from pathlib import Path

import numpy as np
from scipy.special import expit

from testing.cluster import RunningCluster
from testing.shards import write_columns

FIXTURE_PATH = Path(__file__).with_name("offsets_0_4.tar.xz")


def write_hour(data_directory, hour, names=("x", "age", "prior"), click_share=1.0):
    generator = np.random.default_rng(hour)
    columns = {name: generator.normal(mean, 1, 20_000) for name, mean in [("x", 0), ("age", 15), ("prior", -2)]}
    labels = generator.random(20_000) < click_share * expit(columns["x"] + 0.3 * columns["age"] + columns["prior"] - 5)
    write_columns(
        data_directory / f"hour-{hour}/part.parquet", {name: columns[name] for name in names} | {"label": labels}
    )


def write_fixture(directory):
    """hour-1 adds an offset, and hour-2 has it without the gate."""
    for hour in range(3):
        write_hour(directory / "data", hour)
    cluster = RunningCluster(directory / "data", directory / "state", "--workers=1", replica_count=1)
    try:
        cluster.wait_until_ready()
        for hour, settings in enumerate([{}, {"offset": "prior"}, {"offset": "prior", "gate": False}]):
            status = cluster.client.wait_for_retrain(cluster.client.submit_retrain(f"hour-{hour}", **settings))
            assert status.state == "published", status.reason
    finally:
        cluster.stop()
    with tarfile.open(FIXTURE_PATH, "w:xz") as archive:
        archive.add(directory / "state/replicas", "state/replicas")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        write_fixture(Path(name))
