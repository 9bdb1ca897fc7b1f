"""Open bugs of the choice and the reading of a retrain's files."""

import subprocess
import sys
import time
from contextlib import ExitStack, suppress

import numpy as np

from detnewton.config.coordinator import SnapshotSettings
from detnewton.data.errors import DataUnavailableError
from tests.coordinator.test_authority import write_snapshot
from tests.coordinator.test_snapshots import create_files, run_listing
from tests.support.commands import run_command
from tests.support.deployment import run_deployment, run_node
from tests.support.known_issues import check_expectation, expect_known_issue
from tests.support.reference import compute_model_gap
from tests.support.shards import build_columns
from tests.support.waiting import wait_until

SHARD_OPTIONS = ["--shard", "part", "--max-shard-rows", 4000]
UNFINISHED_STATES = "pending", "running", "delayed"
HUNG_WORKER = """
import runpy, threading
from detnewton.nodes.worker import inventory
inventory.list_snapshot_files = lambda *arguments, **options: threading.Event().wait()
runpy.run_module("detnewton", run_name="__main__")
"""


def run_standby(directory):
    config = "--config", directory / "deployment.toml"
    assert run_command("credential", "worker", *config, "--name", "standby", "--shard", "part").returncode == 0
    return run_node("worker", *config, "--name", "standby", "--data-directory", directory / "standby")


@expect_known_issue("a finished snapshot of three files looks the same")
def test_half_written_first_snapshot_is_incomplete(tmp_path):
    create_files(tmp_path / "hour-1", *(f"part-{index:05}.parquet" for index in range(3)))
    with suppress(DataUnavailableError):
        run_listing(SnapshotSettings(root=str(tmp_path), require_marker=False))
        check_expectation(False, "3 of 8 files were accepted as the whole snapshot")


@expect_known_issue("a connected worker's inventory is awaited for only timing.minor_timeout_seconds")
def test_stale_standby_is_not_trained_on_while_the_primarys_listing_hangs(tmp_path):
    columns = build_columns()
    paths = write_snapshot(tmp_path / "primary", {"part/0.parquet": columns})
    write_snapshot(tmp_path / "standby", {"part/0.parquet": columns | {"x0": -columns["x0"]}})
    config = "--config", tmp_path / "deployment.toml"
    arguments = "worker", *config, "--name", "part", "--data-directory", tmp_path / "primary"
    with run_deployment(tmp_path, SHARD_OPTIONS, []) as client, run_standby(tmp_path), ExitStack() as stack:
        primary = stack.enter_context(subprocess.Popen([sys.executable, "-c", HUNG_WORKER, *map(str, arguments)]))
        stack.callback(primary.kill)
        wait_until(lambda: len(client.get_status().workers) == 2)
        retrain_id, deadline = client.submit_retrain("hour"), time.monotonic() + 100
        while (status := client.get_retrain(retrain_id)).state in UNFINISHED_STATES and time.monotonic() < deadline:
            time.sleep(0.1)
        gap = compute_model_gap(client.get_model(), paths) if status.state == "published" else 0
    check_expectation(gap <= 1e-8, gap)


@expect_known_issue("each worker judges the range of an integer column from its own files")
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
    assert status.state == "published" or "float64 cannot represent" in status.reason, status.reason
    check_expectation(status.state == "published", status.reason)
