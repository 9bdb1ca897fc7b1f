"""Open bugs of the schedule, the choice of a retrain's files, verdicts and the leader's writes."""

import asyncio
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, suppress

import numpy as np

from detnewton.config.coordinator import ScheduleSettings, SnapshotSettings
from detnewton.data.errors import DataUnavailableError
from detnewton.nodes.coordinator import discovery, schedule
from detnewton.retrain import copies
from tests.coordinator.test_authority import write_file, write_manifest, write_snapshot
from tests.coordinator.test_follow_up import run_leader
from tests.coordinator.test_snapshots import create_files, run_listing
from tests.support.commands import run_command
from tests.support.deployment import run_deployment, run_node
from tests.support.known_issues import check_expectation, expect_known_issue
from tests.support.reference import compute_model_gap
from tests.support.shards import build_columns
from tests.support.waiting import wait_until, wait_until_async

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


def write_hours(root):
    for number in (1, 2):
        write_file(root / f"hour-{number}/part/0.parquet", build_columns(seed=number))
        (root / f"hour-{number}/_SUCCESS").touch()


@expect_known_issue("without a marker, a staging entry or a predecessor, the files present count as all")
def test_half_written_first_snapshot_is_incomplete(tmp_path):
    create_files(tmp_path / "hour-1", *(f"part-{index:05}-of-00008.parquet" for index in range(3)))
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


@expect_known_issue("discovery follows the form of the last snapshot's name while that form occurs in the root")
async def test_schedule_follows_snapshots_whose_names_take_a_new_form(deployment, monkeypatch):
    settings = ScheduleSettings(enabled=True, interval_seconds=10, preload_seconds=0)
    names = ["hour-1", "hour-2", *(f"2027-01-08T{hour:02}" for hour in range(3, 9))]
    monkeypatch.setattr(type(deployment.config), "get_schedule", lambda config, name: settings)
    monkeypatch.setattr(schedule.ScheduleRunner, "run", lambda _: asyncio.sleep(0))
    submitted_names = []
    async with run_leader(deployment.config) as term:
        schedule_runner = schedule.ScheduleRunner(term, deployment.config, "default")
        for index, name in enumerate(names):
            deployment.write_snapshot(name)
            await schedule_runner._process_due_times(settings, index * settings.interval_seconds)
            submitted_names.append(term.queue.control.schedule.last_snapshot)
    assert submitted_names[:2] == names[:2]
    check_expectation(submitted_names[-1] == names[-1], submitted_names)


@expect_known_issue("the search for the newest snapshot has no timeout")
async def test_schedule_continues_while_one_listing_hangs(deployment, monkeypatch):
    """Only the first listing hangs, for 15 intervals of the schedule."""
    has_started, may_return, list_child_names = threading.Event(), threading.Event(), discovery.list_child_names

    def list_after_hang(*arguments):
        if not has_started.is_set():
            has_started.set()
            may_return.wait()
        return list_child_names(*arguments)

    monkeypatch.setattr(discovery, "list_child_names", list_after_hang)
    deployment.write_snapshot("hour-1")
    async with run_leader(deployment.config) as term:
        try:
            await deployment.send_write("PUT", "schedule", {"enabled": True, "interval_seconds": 0.2})
            await wait_until_async(has_started.is_set)
            with suppress(TimeoutError):
                await asyncio.wait_for(wait_until_async(lambda: term.queue.control.schedule.last_snapshot), 3)
            submitted_name = term.queue.control.schedule.last_snapshot
        finally:
            may_return.set()
        await wait_until_async(lambda: term.queue.control.schedule.last_snapshot)
    check_expectation(submitted_name == "hour-1", submitted_name)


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


@expect_known_issue("every input error stores a verdict, whose key does not change with the workers' copies")
def test_snapshot_enters_the_next_window_after_its_conflicting_copies_are_repaired(tmp_path):
    """The root has only the markers, so the workers' agreement is the authority."""
    for name in ("primary", "standby"):
        write_hours(tmp_path / name)
    for number in (1, 2):
        create_files(tmp_path / "data", f"hour-{number}/_SUCCESS")
    write_file(path := tmp_path / "standby/hour-1/part/0.parquet", build_columns(seed=0))
    workers = [["--name", "part", "--data-directory", tmp_path / "primary"]]
    init_options = ["--data", tmp_path / "data", *SHARD_OPTIONS]
    with run_deployment(tmp_path, init_options, workers) as client, run_standby(tmp_path):
        wait_until(lambda: len(client.get_status().workers) == 2)
        failed = client.wait_for_retrain(client.submit_retrain("hour-1", window=2), timeout_seconds=120)
        assert failed.state == "failed" and "have different" in failed.reason, failed.reason
        write_file(path, build_columns(seed=1))
        status = client.wait_for_retrain(client.submit_retrain("hour-2", window=2), timeout_seconds=120)
        assert status.state == "published", status.reason
        check_expectation(client.get_model().older_snapshots == ["hour-1"], status.skipped_snapshots)


@expect_known_issue("every input error stores a verdict, whose key does not change with the manifest")
async def test_snapshot_enters_the_next_window_after_its_manifest_is_written(deployment, tmp_path, monkeypatch):
    async def run_retrain(snapshot):
        await deployment.send_write("POST", "retrains", {"snapshot": snapshot, "window": 2})
        return await wait_until_async(
            lambda: next((r for r in term.queue.records.values() if r.snapshot == snapshot and r.is_finished), None)
        )

    monkeypatch.setattr(copies, "MAX_ROOT_BYTE_COUNT", 0)
    for name in ("data", "disk"):
        write_hours(tmp_path / name)
    config = "--config", tmp_path / "deployment/deployment.toml"
    with run_node("worker", *config, "--name", "pool-default", "--data-directory", tmp_path / "disk"):
        async with run_leader(deployment.config) as term:
            failed = await run_retrain("hour-1")
            assert "that no manifest verifies" in failed.reason, failed.reason
            for number in (1, 2):
                await asyncio.to_thread(write_manifest, tmp_path / f"data/hour-{number}")
            record = await run_retrain("hour-2")
    assert record.state == "published", record.reason
    check_expectation(not record.skipped_snapshots, record.skipped_snapshots)
