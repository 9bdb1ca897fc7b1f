"""Open bugs that delay or fail a retrain of healthy data, or a read."""

import asyncio
import os
import shutil
import signal
from contextlib import ExitStack, suppress
from unittest.mock import Mock

import numpy as np
import pytest

from detnewton import Client
from detnewton.client.errors import UnavailableError
from detnewton.config.coordinator import ScheduleSettings
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.inputs.root_probe import RootProbe
from detnewton.nodes.coordinator.leadership import handover, schedule
from detnewton.nodes.coordinator.leadership.handover import Reachability
from testing.commands import COMMAND
from testing.deployment import run_deployment, run_node
from testing.known_issues import check_expectation, expect_known_issue
from testing.processes import run_process
from testing.retrains import publish_retrain, run_retrain
from testing.shards import build_columns, write_columns
from testing.snapshot_files import write_hour, write_snapshot
from testing.waiting import wait_until
from tests.nodes.coordinator.idle_leader import publish_active_retrain, run_idle_leader, run_step_at


async def measure_reachability(root):
    probe, roots = RootProbe(), [None]
    while None in roots:
        roots = await probe.probe_roots([str(root)])
    return Reachability(frozenset({1}), roots)


@pytest.mark.parametrize(
    "is_empty", [True, pytest.param(False, marks=expect_known_issue("the probe does not compare the roots' snapshots"))]
)
async def test_leader_hands_over_if_its_mount_lacks_the_newest_snapshot(tmp_path, is_empty):
    (stale_root := tmp_path / "stale").mkdir()
    write_hour(root := tmp_path / "current", 1, 1)
    if not is_empty:
        shutil.copytree(root / "hour-1", stale_root / "hour-1")
    write_hour(root, 2, 2)
    replicas = {"leader": await measure_reachability(stale_root), "peer": await measure_reachability(root)}
    leader = Mock(**{"get_live_state.return_value.running": {}, "term.state.models": {}})
    successor = handover._find_successor("leader", leader, leader.term, replicas)
    check_expectation(successor is not None and successor.name == "peer", successor)


@expect_known_issue("the retrain fails once every connected worker has invalid input")
def test_small_invalid_shard_does_not_fail_the_retrain_before_the_other_worker_connects(tmp_path):
    [path] = write_snapshot(tmp_path / "small", {"small.parquet": build_columns(100)})
    os.truncate(path, path.stat().st_size // 2)
    write_snapshot(tmp_path / "large", {"large.parquet": build_columns(4000)})
    options = {name: ["--name", name, "--data-directory", tmp_path / name] for name in ("small", "large")}
    row_counts = {"small": 100, "large": 4000}
    manifest = [{"shard": name, "row_count": count, "weight_sum": count} for name, count in row_counts.items()]
    with run_deployment(
        tmp_path, ["--shard=small", "--shard=large", "--max-shard-rows=4000"], [options["small"]]
    ) as client:
        wait_until(lambda: client.get_status().workers)
        retrain_id = client.submit_retrain("hour", manifest=manifest)
        status = client.wait_for_retrain(retrain_id, timeout_seconds=60)
        check_expectation(status.state != "failed", status.reason)
        with run_node("worker", "--config", tmp_path / "deployment.toml", *options["large"]):
            assert client.wait_for_retrain(retrain_id, timeout_seconds=60).state == "published"


@expect_known_issue("discovery returns only the highest name")
async def test_schedule_submits_a_new_snapshot_below_a_rejected_name(deployment, monkeypatch):
    settings = ScheduleSettings(enabled=True, interval_seconds=10, preload_seconds=0)
    monkeypatch.setattr(schedule.ScheduleRunner, "run", lambda _: asyncio.Event().wait())
    monkeypatch.setattr(type(deployment.config), "get_schedule", lambda *_: settings)
    async with run_idle_leader(deployment.config) as term:

        async def list_submitted_names(name, now):
            deployment.write_snapshot(name)
            await run_step_at(schedule.ScheduleRunner(term, "default", {}), settings, now)
            return [retrain.request.snapshot.name for retrain in term.state.list_unfinished()]

        for now, name, state in (0, "hour-2", RetrainState.PUBLISHED), (10, "hour-100", RetrainState.REJECTED):
            assert await list_submitted_names(name, now) == [name]
            await publish_active_retrain(term, state)
        names = await list_submitted_names("hour-3", 20)
    check_expectation(names == ["hour-3"], names)


@expect_known_issue("a client keeps the URLs that it was given")
def test_client_reaches_a_replica_that_it_was_not_given(start_cluster, tmp_path):
    write_hour(tmp_path / "data", 1, 1)
    cluster = start_cluster(tmp_path / "data", "--workers=1")
    version = publish_retrain(cluster.client, "hour-1").version
    client = Client([cluster.get_node("replica-0")["url"]], cluster.reader_token, timeout_seconds=3)
    wait_until(lambda: read_version(client) == version)
    cluster.kill_node("replica-0")
    assert cluster.client.get_model().version == version
    check_expectation(read_version(client) == version, "no replica answered")


def read_version(client):
    with suppress(UnavailableError):
        return client.get_model().version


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


@pytest.mark.parametrize(
    "memory_limit",
    ["300MB", pytest.param("8MB", marks=expect_known_issue("beyond memory, the contributions are malformed"))],
)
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
        check_expectation("malformed" not in str(status).lower(), status.reason)
    assert status.state == "published", status.reason
