"""Write the archives in `release_0_3/`. They are committed, and must only ever be written by commit 3a04804:

    git worktree add ../release 3a04804
    PYTHONPATH=../release/src:../release python tests/upgrade/write_release_0_3.py

The keys and tokens in the archives belong to no real deployment.
"""

import tempfile
from pathlib import Path

import numpy as np
from fixture_writing import wait_for_state
from named_model_fixtures import write_data, write_fixtures

from testing.http import send_request

OPTIONS = [
    '--set=models.lasso={training={l1=0.075}, schedule={enabled=true, interval_seconds=0.5, marker="_LASSO", '
    "preload_seconds=0}}"
]
LARGE_FILES = (("hour-3", "shard-0"), ("hour-6", "shard-0"))
"""These have a manifest, and exceed the 4 MiB up to which the release's fingerprint covers every byte."""


def extend_columns(path, columns):
    columns["converted"] = (columns["label"] & (columns["age"] > -0.5)).astype(np.int8)
    if (path.parent.name, path.stem) in LARGE_FILES:
        columns["padding"] = ["x" * 6500] * len(columns["label"])


def write_other_models(cluster):
    """Only a request gives the label of `conversion`. The configured schedule of `lasso` is paused."""
    client = cluster.client
    wait_for_state(cluster, client.submit_retrain("hour-1", model="conversion", label="converted"))
    for snapshot in ("hour-1", "hour-2"):
        status = wait_for_state(cluster, client.submit_retrain(snapshot, model="lasso"))
    assert 0 < np.count_nonzero(client.get_model(status.version).coefficients) < 3
    url = f"{cluster.urls[0]}/v1/schedule?model=lasso"
    assert send_request(url, cluster.operator_token, "PUT", {"enabled": False})[0] == 200
    return "conversion", "lasso"


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        root = Path(temporary_directory)
        write_data(root / "data", extend_columns)
        write_fixtures(root, Path(__file__).parent / "release_0_3", (9630, 9632, 9634), OPTIONS, write_other_models)
