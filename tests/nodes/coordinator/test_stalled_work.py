"""Open bugs that delay or fail a retrain of healthy data, or a read."""

import signal
from contextlib import ExitStack

import numpy as np
import pytest

from testing.commands import COMMAND
from testing.deployment import run_deployment
from testing.processes import run_process
from testing.retrains import publish_retrain, run_retrain
from testing.shards import build_columns, write_columns
from testing.snapshot_files import write_snapshot
from testing.waiting import wait_until


def test_correction_of_a_partial_model_may_lower_its_coverage(tmp_path):
    write_snapshot(tmp_path / "small", {"small.parquet": build_columns(300) | {"label": np.full(300, np.nan)}})
    write_snapshot(tmp_path / "large", {"large.parquet": build_columns(5000)})
    init_options = ["--shard=small", "--shard=large", "--max-shard-rows=5000"]
    with run_deployment(tmp_path, init_options, []) as client, ExitStack() as stack:
        for name in "small", "large":
            options = "--config", tmp_path / "deployment.toml", "--name", name, "--data-directory", tmp_path / name
            stack.enter_context(run_process([*COMMAND, "worker", *options], signal.SIGKILL))
        wait_until(lambda: len(client.get_status().workers) == 2)
        publish_retrain(client, "hour")
        assert client.get_model().missing_shards == ["small"]
        write_snapshot(tmp_path / "large", {"large.parquet": build_columns(4000)})
        status = run_retrain(client, "hour", timeout_seconds=60)
        assert client.get_model().row_count == 4000, status.reason


@pytest.mark.parametrize("memory_limit", ["300MB", "8MB"])
def test_column_of_a_far_larger_scale_is_trained_on(start_cluster, tmp_path, memory_limit):
    for hour, (mean, deviation) in enumerate([(0, 1e-40), (1e9, 1)], 1):
        for index in range(2):
            columns = build_columns(150_000, 4, seed=(hour, index))
            columns["x0"] = mean + deviation * np.float64(columns["x0"])
            write_columns(tmp_path / f"data/hour-{hour}/part-{index}.parquet", columns)
    client = start_cluster(tmp_path / "data", "--workers=2", f"--memory-limit={memory_limit}", replica_count=1).client
    settings = {"standardize": True, "l2": 1e-3, "gate": False, "warm_start": False}
    publish_retrain(client, "hour-1", **settings)
    for status in client.follow_retrain(client.submit_retrain("hour-2", **settings), timeout_seconds=60):
        assert "malformed" not in str(status).lower(), status.reason
    assert status.state == "published", status.reason
