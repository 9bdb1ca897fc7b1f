"""Follow-ups of partial retrains, with real workers."""

import asyncio
import contextlib
import math
import shutil
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from detnewton import Client
from detnewton.cluster.ports import HOST, PortReservations
from detnewton.config.deployment import load_config
from detnewton.nodes.coordinator import leader
from detnewton.nodes.coordinator.follow_up import (
    COVERAGE_ADVICE,
    _find_request_time,
    list_partial_retrains,
    submit_follow_up,
)
from detnewton.nodes.coordinator.process import open_replica
from detnewton.nodes.coordinator.records import RetrainRecord
from detnewton.nodes.coordinator.return_watch import _select_probe_input
from tests.support.commands import run_command
from tests.support.deployment import run_node
from tests.support.known_issues import check_expectation, expect_known_issue
from tests.support.reference import compute_model_gap
from tests.support.shards import build_columns, write_columns
from tests.support.waiting import wait_until_async


@pytest.fixture
def paths(tmp_path, request):
    directory = tmp_path / "data/hour-1"
    paths = [
        write_columns(directory / f"{name}.parquet", build_columns(row_count, seed=row_count))
        for name, row_count in getattr(request, "param", {"large": 10_000, "small": 500}).items()
    ]
    (directory / "_SUCCESS").touch()
    return paths


@contextlib.asynccontextmanager
async def run_leader(config):
    """Run the replica in this process, and yield its term."""
    async with open_replica(config, "replica-0") as replica, asyncio.TaskGroup() as tasks:
        await replica.history.catch_up(force=False)
        task = tasks.create_task(replica.run())
        yield await wait_until_async(lambda: replica.leader.term)
        task.cancel()


@pytest.fixture
def deployment(tmp_path, paths):
    def run_worker(name):
        return run_node("worker", "--config", directory / "deployment.toml", "--name", name)

    async def wait_for_retrain(retrain_id):
        return await asyncio.to_thread(client.wait_for_retrain, retrain_id, timeout_seconds=60)

    with PortReservations() as ports:
        directory, address = tmp_path / "deployment", f"{HOST}:{ports.reserve_free_port()}"
        options = ["--replica", address, "--data", tmp_path / "data", "--shards-from", paths[0].parent]
        assert run_command("init", directory, *options).returncode == 0
        config, token = (
            load_config(directory / "deployment.toml"),
            (directory / "credentials/operator.token").read_text(),
        )
        config = replace(config, timing=replace(config.timing, disconnect_grace_seconds=0.2))
        client = Client(f"https://{address}", token.strip(), ca_file=directory / "credentials/ca.crt")
        yield config, client, run_worker, wait_for_retrain


async def run_with_workers(deployment, name, submit_retrain):
    _, client, run_worker, wait_for_retrain = deployment
    with run_worker(name):
        while not (await asyncio.to_thread(client.get_status)).workers:
            await asyncio.sleep(0.02)
        with run_worker("large"):
            return await wait_for_retrain(await submit_retrain())


async def test_follow_up_is_submitted_once_across_leaders_and_keeps_the_options(deployment, paths):
    config, client, run_worker, wait_for_retrain = deployment
    async with run_leader(config):
        with run_worker("large"):
            partial = await wait_for_retrain(await asyncio.to_thread(client.submit_retrain, "hour-1", l2=0.01))
    async with run_leader(config) as term:
        assert await list_partial_retrains(term, deadline_seconds=0.001) == []
        [listed] = await list_partial_retrains(term, deadline_seconds=600)
        assert (listed.record.id, listed.retrain.spec.settings.l2) == (partial.id, 0.01)
        follow_up_id = await submit_follow_up(term, partial.id)
    async with run_leader(config) as term:
        assert await submit_follow_up(term, partial.id) is None
        status = await asyncio.to_thread(client.get_retrain, partial.id)
        assert status == replace(partial, follow_up_id=follow_up_id)
        with run_worker("small"):
            while not (await asyncio.to_thread(client.get_status)).workers:
                await asyncio.sleep(0.02)
            with run_worker("large"):
                follow_up = await wait_for_retrain(follow_up_id)
        assert follow_up.gate.overall.current and follow_up.round_count < partial.round_count
        model = await asyncio.to_thread(client.get_model)
        assert (model.retrain_id, model.coverage, model.l2) == (follow_up_id, 1, 0.01)
        assert compute_model_gap(model, paths) <= 1e-8
        assert await list_partial_retrains(term, deadline_seconds=600) == []
        assert await asyncio.to_thread(client.submit_retrain, "hour-1", l2=0.01) == follow_up_id
        assert term.queue.get_active() is None


@pytest.mark.parametrize("paths", [{"large": 10_000, "small": 500, "tiny": 200}], indirect=True)
async def test_automatic_follow_up_does_not_publish_less_coverage(deployment):
    config, client, *_ = deployment
    async with run_leader(config):
        partial = await run_with_workers(
            deployment, "small", lambda: asyncio.to_thread(client.submit_retrain, "hour-1")
        )
    async with run_leader(config) as term:
        follow_up_id = await submit_follow_up(term, partial.id)
        follow_up = await run_with_workers(deployment, "tiny", lambda: asyncio.sleep(0, follow_up_id))
        assert follow_up.state == "failed" and "coverage" in follow_up.reason
        assert (await asyncio.to_thread(client.get_model)).retrain_id == partial.id
        failed = term.queue.records[follow_up_id]
        for changes in ({"reason": "no convergence in 50 rounds"}, {"late_cancellation_revision": 1}):
            term.queue.records[follow_up_id] = replace(failed, **changes)
            assert await list_partial_retrains(term, deadline_seconds=600) == []
        term.queue.records[follow_up_id] = failed
        assert await submit_follow_up(term, partial.id) == follow_up_id
        await asyncio.to_thread(client.cancel_retrain, follow_up_id)
        assert await list_partial_retrains(term, deadline_seconds=600) == []


def test_operator_repeats_a_partial_retrain_whose_files_are_unchanged(tmp_path, start_cluster, paths):
    cluster = start_cluster(tmp_path / "data", "--set", "timing.disconnect_grace_seconds=0.2", replica_count=1)
    client = cluster.client
    cluster.kill_node("small")
    retrains = [client.wait_for_retrain(client.submit_retrain("hour-1")) for _ in range(3)]
    assert [client.get_retrain(item.id).follow_up_id for item in retrains] == [retrains[1].id, retrains[2].id, None]
    assert {client.get_retrain(item.id).state for item in retrains} == {"published"}
    assert (client.get_model().retrain_id, client.get_model().missing_shards) == (retrains[2].id, ["small"])
    cluster.stop()
    assert run_command("audit", "--state-directory", cluster.state_directory).returncode == 0


@pytest.mark.parametrize("cause", ["killed", "paused", "truncated"])
def test_cluster_retrains_by_itself_when_missing_data_returns(tmp_path, start_cluster, paths, cause):
    settings = ["timing.disconnect_grace_seconds=0.2", "timing.straggler_timeout_seconds=1"]
    assert run_command("manifest", paths[0].parent, "--write").returncode == 0
    cluster = start_cluster(tmp_path / "data", *(f"--set={item}" for item in settings), replica_count=1)
    client, content = cluster.client, paths[1].read_bytes()
    start_fault, end_fault = {
        "killed": (cluster.kill_node, cluster.restart_node),
        "paused": (cluster.pause_node, cluster.resume_node),
        "truncated": (lambda _: paths[1].write_bytes(content[:100]), lambda _: paths[1].write_bytes(content)),
    }[cause]
    start_fault("small")
    partial = client.wait_for_retrain(client.submit_retrain("hour-1"), timeout_seconds=60)
    assert client.get_model().missing_shards == ["small"]
    assert client.wait_for_model(partial.version, timeout_seconds=2) is None
    end_fault("small")
    model = client.wait_for_model(partial.version, timeout_seconds=60)
    assert (model.coverage, model.retrain_id) == (1, client.get_retrain(client.get_retrain(partial.id).follow_up_id).id)
    assert compute_model_gap(model, paths) <= 1e-8


def test_data_that_returns_after_a_partial_follow_up_starts_another(tmp_path, start_cluster, paths):
    paths.append(write_columns(paths[0].with_name("tiny.parquet"), build_columns(200, seed=200)))
    assert run_command("manifest", paths[0].parent, "--write").returncode == 0
    cluster = start_cluster(tmp_path / "data", "--set=timing.disconnect_grace_seconds=0.2", replica_count=1)
    client = cluster.client
    for name in ("small", "tiny"):
        cluster.kill_node(name)
    version = client.wait_for_retrain(client.submit_retrain("hour-1"), timeout_seconds=60).version
    for name, missing_shards in (("small", ["tiny"]), ("tiny", [])):
        cluster.restart_node(name)
        model = client.wait_for_model(version, timeout_seconds=60)
        assert model is not None and model.missing_shards == missing_shards
        version = model.version
    assert compute_model_gap(model, paths) <= 1e-8


@pytest.mark.parametrize(("first_index", "expected_time"), [(0, 100), (1, -math.inf)])
def test_follow_ups_share_the_deadline_of_their_request(first_index, expected_time):
    records = [
        RetrainRecord(
            id=str(index),
            snapshot="hour",
            settings=None,
            submitted_at=100 + index,
            follow_up_id=str(index + 1),
            is_automatic_follow_up=index > 0,
        )
        for index in range(first_index, 3)
    ]
    assert _find_request_time({record.id: record for record in records}, records[-1]) == expected_time


def test_follow_up_that_gets_a_new_id_keeps_the_deadline():
    fields = {"request": {"follow_up_id": "alias"}, "alias": {"resolved_id": "last"}, "last": {}}
    records = {
        name: RetrainRecord(
            id=name, snapshot="hour", settings=None, submitted_at=100 + index, is_automatic_follow_up=index > 0, **item
        )
        for index, (name, item) in enumerate(fields.items())
    }
    assert _find_request_time(records, records["last"]) == 100


async def test_watch_for_missing_data_starts_again_after_its_probe_has_ended(monkeypatch):
    partial = SimpleNamespace(record=SimpleNamespace(id="partial"), deadline=time.time() + 600)
    monkeypatch.setattr(leader, "RETURN_WATCH_SECONDS", 0.01)
    monkeypatch.setattr(leader, "list_partial_retrains", AsyncMock(return_value=[partial]))
    monkeypatch.setattr(leader, "wait_for_return", AsyncMock(side_effect=[False, True]))
    replica = Mock(_use_driver=contextlib.nullcontext)
    assert await asyncio.wait_for(leader.Leader._find_returned_data(replica, None, None), 30) == "partial"


async def fail_follow_up(deployment, paths, change_older_snapshot):
    """Publish a window without the worker `tiny`, and run its follow-up without `small`. Return the partial retrain."""
    config, client, *_ = deployment
    older_directory = paths[0].parent.with_name("hour-0")
    shutil.copytree(paths[0].parent, older_directory)
    async with run_leader(config):
        partial = await run_with_workers(
            deployment, "small", lambda: asyncio.to_thread(client.submit_retrain, "hour-1", window=2)
        )
    if change_older_snapshot:
        change_older_snapshot(older_directory / "large.parquet")
    async with run_leader(config) as term:
        follow_up_id = await submit_follow_up(term, partial.id)
        follow_up = await run_with_workers(deployment, "tiny", lambda: asyncio.sleep(0, follow_up_id))
        assert follow_up.state == "failed" and follow_up.reason.endswith(COVERAGE_ADVICE), follow_up.reason
        assert (follow_up.id != follow_up_id) == bool(change_older_snapshot)
        assert (await asyncio.to_thread(client.get_model)).retrain_id == partial.id
    return partial


def correct_file(path):
    write_columns(path, build_columns(10_000, seed=1))


def truncate_file(path):
    path.write_bytes(path.read_bytes()[:100])


@pytest.mark.parametrize("change_older_snapshot", [None, correct_file])
@pytest.mark.parametrize("paths", [{"large": 10_000, "small": 500, "tiny": 200}], indirect=True)
async def test_follow_up_that_loses_coverage_is_repeated(deployment, paths, change_older_snapshot):
    config, client, run_worker, _ = deployment
    partial = await fail_follow_up(deployment, paths, change_older_snapshot)
    async with run_leader(config) as term:
        assert [item.record.id for item in await list_partial_retrains(term, deadline_seconds=600)] == [partial.id]
        revision = term.queue.control.revision
        with run_worker("large"), run_worker("tiny"):
            await asyncio.sleep(3)
            assert term.queue.control.revision == revision, "it was repeated although no data has returned"
            with run_worker("small"):
                model = await asyncio.to_thread(client.wait_for_model, partial.version, timeout_seconds=60)
    assert (model.coverage, model.older_snapshots) == (1, ["hour-0"])
    assert compute_model_gap(model, sorted(paths[0].parent.parent.glob("*/*.parquet"))) <= 1e-8


@pytest.mark.parametrize("paths", [{"large": 10_000, "small": 500, "tiny": 200}], indirect=True)
async def test_cancellation_of_a_follow_up_that_failed_under_a_new_id_ends_the_chain(deployment, paths):
    config, client, *_ = deployment
    partial = await fail_follow_up(deployment, paths, correct_file)
    async with run_leader(config) as term:
        assert await list_partial_retrains(term, deadline_seconds=600)
        await asyncio.to_thread(client.cancel_retrain, term.queue.records[partial.id].follow_up_id)
        assert await list_partial_retrains(term, deadline_seconds=600) == []


@expect_known_issue("the failed follow-up's verdicts are not stored, so its window cannot be probed")
@pytest.mark.parametrize("paths", [{"large": 10_000, "small": 500, "tiny": 200}], indirect=True)
async def test_follow_up_that_skips_a_snapshot_and_loses_coverage_is_repeated(deployment, paths):
    config, *_ = deployment
    await fail_follow_up(deployment, paths, truncate_file)
    async with run_leader(config) as term:
        [partial] = await list_partial_retrains(term, deadline_seconds=600)
        retrain = await _select_probe_input(term, config, partial)
    check_expectation(retrain is not None, retrain)


def publish_shortened_window(start_cluster, paths, missing_shards):
    """Return the cluster and its partial retrain. That has skipped hour-0, whose clicks only `small` has."""
    shutil.copytree(paths[0].parent, directory := paths[0].parent.with_name("hour-0"))
    is_click = (columns := build_columns(3000))["label"] == 1
    for shard, rows in {"large": ~is_click, "small": is_click}.items():
        write_columns(directory / f"{shard}.parquet", {name: cells[rows] for name, cells in columns.items()})
    cluster = start_cluster(paths[0].parents[1], "--set=timing.disconnect_grace_seconds=0.2", replica_count=1)
    for name in missing_shards:
        cluster.kill_node(name)
    partial = cluster.client.wait_for_retrain(cluster.client.submit_retrain("hour-1", window=2), timeout_seconds=60)
    assert (partial.state, list(partial.skipped_snapshots)) == ("published", ["hour-0"])
    return cluster, partial


@expect_known_issue("an automatic follow-up keeps the verdicts of the partial retrain")
def test_follow_up_includes_an_older_snapshot_whose_clicks_were_missing(start_cluster, paths):
    cluster, partial = publish_shortened_window(start_cluster, paths, ["small"])
    cluster.restart_node("small")
    model = cluster.client.wait_for_model(partial.version, timeout_seconds=60)
    assert model.coverage == 1
    check_expectation(model.older_snapshots == ["hour-0"], model.older_snapshots)


@expect_known_issue("a repetition does not find a follow-up whose window is shorter than the request's")
@pytest.mark.parametrize("paths", [{"large": 10_000, "small": 100, "tiny": 200}], indirect=True)
def test_repetition_does_not_replace_a_complete_shortened_window_by_a_partial_model(start_cluster, paths):
    cluster, partial = publish_shortened_window(start_cluster, paths, ["small"])
    client = cluster.client
    cluster.restart_node("small")
    assert client.wait_for_model(partial.version, timeout_seconds=60).coverage == 1
    cluster.kill_node("tiny")
    client.wait_for_retrain(client.submit_retrain("hour-1", window=2), timeout_seconds=60)
    check_expectation(client.get_model().coverage == 1, client.get_model().coverage)
