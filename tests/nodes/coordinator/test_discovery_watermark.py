"""A schedule without a pattern does not submit a snapshot that an operator has taken out of service."""

import asyncio
import os
import shutil
import time

import pytest

from detnewton.config.coordinator import ScheduleSettings
from detnewton.control.commands import ResetWatermark
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.leadership import operations, schedule
from testing.commands import run_command
from testing.shards import write_shards
from testing.waiting import wait_until
from tests.nodes.coordinator.idle_leader import publish_active_retrain, run_idle_leader, run_step_at, submit_snapshot

SETTINGS = ScheduleSettings(enabled=True, interval_seconds=10, preload_seconds=0)


@pytest.fixture
def deployment(deployment, monkeypatch):
    """Its schedule runs only in `run_schedule`."""
    monkeypatch.setattr(schedule.ScheduleRunner, "run", lambda _: asyncio.Event().wait())
    monkeypatch.setattr(type(deployment.config), "get_schedule", lambda *_: SETTINGS)
    return deployment


async def run_schedule(term, now=0):
    """Return the unfinished snapshots and the schedule's problem after one step."""
    problems = {}
    await run_step_at(schedule.ScheduleRunner(term, "default", problems), SETTINGS, now)
    return [retrain.request.snapshot.name for retrain in term.state.list_unfinished()], problems.get("default", "")


async def withdraw_snapshots(term, deployment, names, is_revert=True):
    """Publish `names` with other settings than the schedule's, and return to the first."""
    versions = []
    for name in names:
        deployment.write_snapshot(name)
        await submit_snapshot(term, deployment, name, allows_older=names[0] == "bootstrap", l2=0.1)
        versions.append(await publish_active_retrain(term))
    if is_revert:
        await operations.revert_model(term, versions[0], term.state.revision)
    else:
        await submit_snapshot(term, deployment, names[0], allows_older=True)
        await publish_active_retrain(term)


@pytest.mark.parametrize("is_revert", [True, False])
@pytest.mark.parametrize("change", [None, "rewrite", "marker", "newest_deleted", "retrained", "other_form"])
async def test_withdrawn_name_is_not_discovered_again(deployment, tmp_path, change, is_revert):
    names = "bootstrap" if change == "other_form" else "hour-1", "hour-2", "hour-3"
    async with run_idle_leader(deployment.config) as term:
        await withdraw_snapshots(term, deployment, names, is_revert)
        if change in ("newest_deleted", "retrained"):
            shutil.rmtree(tmp_path / "data/hour-3")
        if change == "retrained":
            await submit_snapshot(term, deployment, "hour-1", allows_older=True, l2=0.25)
            await publish_active_retrain(term)
        if change in ("rewrite", "marker"):
            for path in (tmp_path / "data/hour-3").glob("*" if change == "rewrite" else "_SUCCESS"):
                os.utime(path, (time.time() + 1,) * 2)
        assert await run_schedule(term) == ([], "")
        deployment.write_snapshot("hour-4")
        assert await run_schedule(term, 3) == (["hour-4"], "")


@pytest.mark.parametrize("marker_time", [1, 2**32])
async def test_snapshot_below_a_reverted_name_is_reported_until_the_reset(deployment, tmp_path, marker_time):
    async with run_idle_leader(deployment.config) as term:
        await withdraw_snapshots(term, deployment, ["hour-2", "hour-30"])
        deployment.write_snapshot("hour-3")
        os.utime(tmp_path / "data/hour-3/_SUCCESS", (marker_time,) * 2)
        names, problem = await run_schedule(term)
        assert not names and "'hour-3' is skipped, because 'hour-30'" in problem
        shutil.rmtree(tmp_path / "data/hour-30")
        names, problem = await run_schedule(term, 1)
        assert not names and "'hour-3'" in problem and "reset-watermark" in problem
        await term.execute_command(ResetWatermark("default", revision=term.state.revision))
        assert await run_schedule(term, 2) == (["hour-3"], "")


@pytest.mark.parametrize("outcome", [RetrainState.REJECTED, RetrainState.FAILED])
async def test_each_new_snapshot_below_an_unpublished_name_is_submitted_once(deployment, outcome):
    steps = [("hour-2", RetrainState.PUBLISHED), ("hour-100", outcome), ("hour-3", RetrainState.PUBLISHED)]
    steps += [("hour-4", outcome), ("hour-5", RetrainState.PUBLISHED), ("hour-101", RetrainState.PUBLISHED)]
    async with run_idle_leader(deployment.config) as term:
        for index, (name, state) in enumerate(steps):
            assert await run_schedule(term, 10 * index) == ([], "")  # The due time is not used up.
            deployment.write_snapshot(name)
            assert await run_schedule(term, 10 * index + 1) == ([name], "")
            await publish_active_retrain(term, state)


async def test_snapshot_below_a_rejected_name_is_submitted_before_the_first_publication(deployment):
    async with run_idle_leader(deployment.config) as term:
        deployment.write_snapshot("hour-100")
        assert await run_schedule(term) == (["hour-100"], "")
        await publish_active_retrain(term, RetrainState.REJECTED)
        deployment.write_snapshot("hour-3")
        assert await run_schedule(term, 10) == (["hour-3"], "")
        await publish_active_retrain(term)
        deployment.write_snapshot("hour-2")
        assert await run_schedule(term, 20) == ([], "")


async def test_delayed_retrain_below_a_rejected_name_is_superseded(deployment):
    async with run_idle_leader(deployment.config) as term:
        for now, name, state in ((0, "hour-2", RetrainState.PUBLISHED), (10, "hour-100", RetrainState.REJECTED)):
            deployment.write_snapshot(name)
            assert await run_schedule(term, now) == ([name], "")
            await publish_active_retrain(term, state)
        for now, name in ((20, "hour-3"), (30, "hour-4")):
            deployment.write_snapshot(name)
            assert await run_schedule(term, now) == ([name], "")


@pytest.mark.parametrize("is_revert", [False, True])
async def test_reused_name_is_submitted_after_a_reset(deployment, tmp_path, is_revert):
    async with run_idle_leader(deployment.config) as term:
        await withdraw_snapshots(term, deployment, ["run-1", "run-2", "run-3"], is_revert)
        for name in ("run-2", "run-3"):
            shutil.rmtree(tmp_path / "data" / name)
        deployment.write_snapshot("run-2")
        assert await run_schedule(term) == ([], "")
        await term.execute_command(ResetWatermark("default", revision=term.state.revision))
        assert await run_schedule(term, 1) == (["run-2"], "")


def test_reset_watermark_command_lets_the_schedule_continue_below_a_misnamed_snapshot(start_cluster, tmp_path):
    for hour in (1, 2, 9999):
        write_shards(tmp_path / f"data/hour-{hour}", shard_count=1, seed=hour)
    options = "--set=schedule.enabled=true", "--set=schedule.interval_seconds=0.1"
    cluster = start_cluster(tmp_path / "data", *options, replica_count=1)
    client, versions = cluster.client, [0]
    for hour in (1, 9999):
        (tmp_path / f"data/hour-{hour}/_SUCCESS").touch()
        versions.append(client.wait_for_model(versions[-1], timeout_seconds=60).version)
    reverted = client.revert_model(versions[1])
    shutil.rmtree(tmp_path / "data/hour-9999")
    (tmp_path / "data/hour-2/_SUCCESS").touch()
    wait_until(lambda: any("reset-watermark" in problem.cause for problem in client.get_status().problems))
    assert client.get_model().version == reverted.version
    result = run_command("model", "reset-watermark", "--state-directory", cluster.state_directory)
    assert result.returncode == 0, result.stderr
    assert client.wait_for_model(reverted.version, timeout_seconds=60).snapshot == "hour-2"


async def test_cancelled_first_retrain_is_followed_by_no_older_snapshot(deployment):
    async with run_idle_leader(deployment.config) as term:
        for name in ("hour-4", "hour-5"):
            deployment.write_snapshot(name)
        assert await run_schedule(term) == (["hour-5"], "")
        await operations.cancel_retrain(term, term.state.list_unfinished()[0].id, term.state.revision)
        assert await run_schedule(term, 10) == ([], "")
