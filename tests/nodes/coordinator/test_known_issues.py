"""Open bugs of the choice and the reading of a retrain's files."""

import numpy as np

from testing.deployment import run_deployment
from testing.snapshot_files import write_snapshot
from testing.waiting import wait_until


def test_shard_with_few_nanosecond_timestamps_is_trained_on(tmp_path):
    """`test_small_last_file_of_timestamps_is_trained_on` has the same rows in one directory."""
    columns = {"time": 1_800_000_000 * 10**9 + np.arange(1003) * 10**7, "label": np.arange(1003) % 2}
    for shard, rows in {"large": slice(1000), "small": slice(1000, None)}.items():
        write_snapshot(tmp_path / shard, {f"{shard}.parquet": {name: cells[rows] for name, cells in columns.items()}})
    init_options = ["--shard", "large", "--shard", "small", "--max-shard-rows", 1000]
    workers = [["--name", shard, "--data-directory", tmp_path / shard] for shard in ("large", "small")]
    with run_deployment(tmp_path, init_options, workers) as client:
        wait_until(lambda: len(client.get_status().workers) == 2)
        retrain_id = client.submit_retrain("hour", standardize=True, minimum_coverage=1.0, gate=False)
        status = client.wait_for_retrain(retrain_id, timeout_seconds=120)
    assert status.state == "published", status.reason
