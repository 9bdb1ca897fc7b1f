"""Write `release_0_5/requests.tar.xz` and `conditions.json`, by commit 3fc2f09b, as `write_release_0_5.py` does."""

import json
import os
import tempfile
from datetime import datetime
from itertools import product
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from fixture_writing import run_checked, run_cluster, wait_for_state, write_archives
from named_model_fixtures import MODIFICATION_TIME

from detnewton.row_filter.parser import parse_filter

DATES = "2027-03-01", "20270301", "2027/03/01", "2027.03.01", "2027-3-1", "2027-03", "2027-W09-1", "03/01/2027", ""
TIMES = "", "T07", " 7:00", " 07:05", "T07-05", "T07-15", "T07-30", "T07.30", "T0705", " 07:05:09.5", " 07:05 PM"
ZONES = "", "Z", " UTC", "+01:00", " -0500"
TEMPLATES = (
    "ts >= TIMESTAMP '{}'",
    "ts IN (DATE '{}', NULL) OR age > 1",
    "NOT ('{}') < TIMESTAMP '2027-03-01 07:10'",
    "'{}' BETWEEN ts AND DATE '2027-03-02'",
    "zip = TEXT '{}'",
    "zip = '{}'",
)


def describe_parse_result(condition):
    try:
        return repr(parse_filter(condition))
    except ValueError:
        return None


def write_conditions(path):
    """Write the syntax tree of each condition, or null if the release refuses it."""
    texts = ["".join(parts) for parts in product(DATES, TIMES, ZONES)]
    conditions = [TEMPLATES[0].format(text) for text in texts]
    conditions += [template.format(text) for template in TEMPLATES[1:] for text in (*DATES, *texts[::23])]
    path.write_text(json.dumps({item: describe_parse_result(item) for item in conditions}, indent=0) + "\n")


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
        write_conditions(output_directory / "conditions.json")
        write_requests(root / "requests")
        write_archives(root, ("requests",), output_directory)
