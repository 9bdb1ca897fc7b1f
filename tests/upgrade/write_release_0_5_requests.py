"""Write `release_0_5/requests.tar.xz` by commit 3fc2f09b, as `write_release_0_5.py` does."""

import os
import tempfile
from datetime import datetime
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from fixture_writing import run_checked, run_cluster, wait_for_state, write_archives
from named_model_fixtures import MODIFICATION_TIME


def write_snapshot(directory):
    directory.mkdir(parents=True)
    for index in range(2):
        generator = np.random.default_rng(index)
        values = generator.normal(size=500).round(1)
        labels = (generator.random(500) < 1 / (1 + np.exp(1 - values))).astype(np.int8)
        table = pa.table({"x": values, "ts": [datetime(2027, 3, 2)] * 500, "label": labels})
        pq.write_table(table, directory / f"part-{index}.parquet")
    (directory / "_SUCCESS").touch()
    for path in directory.iterdir():
        os.utime(path, (MODIFICATION_TIME, MODIFICATION_TIME))


def write_requests(directory):
    """`default` has published `latest`. `finished` and `waiting` have a time that the release reads as a UTC offset."""
    write_snapshot(directory / "data/latest")
    options = "--workers=1", '--set=training.features=["x"]'
    with run_cluster(directory / "data", directory.parent / "state", 1, *options) as cluster:
        client, where = cluster.client, "ts >= TIMESTAMP '2027-03-01T07-05'"
        wait_for_state(cluster, client.submit_retrain("latest", snapshot_pattern="latest", logical_time=1000))
        wait_for_state(cluster, client.submit_retrain("latest", model="finished", where=where))
        client.submit_retrain("absent", model="waiting", where=where)
    run_checked("backup", "--state-directory", directory.parent / "state", "--output", directory / "backup")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        root, output_directory = Path(temporary_directory), Path(__file__).parent / "release_0_5"
        write_requests(root / "requests")
        write_archives(root, ("requests",), output_directory)
