"""A leader in the test's process. An idle one runs no retrain, so that the test saves their rounds."""

import asyncio
import time
from contextlib import asynccontextmanager
from types import SimpleNamespace
from unittest.mock import patch

from msgspec.structs import replace

from detnewton.control.commands import SubmitRetrain
from detnewton.control.order import resolve_snapshot
from detnewton.control.state import TrainingRequest
from detnewton.formats.reports import RetrainState
from detnewton.formats.settings import DEFAULT_MODEL, TrainingSettings
from detnewton.nodes.coordinator.leadership import operations
from detnewton.nodes.coordinator.leadership.leader import Leader
from detnewton.nodes.coordinator.process import open_replica
from testing.waiting import wait_until_async
from tests.storage.replicas import build_commit


@asynccontextmanager
async def run_replica(config):
    """Run the replica in this process, and yield it once it leads."""
    async with open_replica(config, "replica-0") as replica, asyncio.TaskGroup() as tasks:
        await replica.history.catch_up(force=False)
        task = tasks.create_task(replica.run())
        await wait_until_async(lambda: replica.leader.term)
        yield replica
        task.cancel()


@asynccontextmanager
async def run_leader(config):
    async with run_replica(config) as replica:
        yield replica.leader.term


@asynccontextmanager
async def run_idle_leader(config):
    with patch.object(Leader, "_run_target", lambda *_: asyncio.Event().wait()):
        async with run_leader(config) as term:
            yield term


def build_request(state, name, model=DEFAULT_MODEL, publish=True, **settings):
    snapshot, pattern = resolve_snapshot(state.get_model(model), name)
    fields = {"model": model, "publish": publish, "pattern": pattern}
    return TrainingRequest(snapshot=snapshot, settings=TrainingSettings(**settings), **fields)


async def submit_snapshot(term, _deployment, snapshot, allows_older=False, revision=None, **fields):
    revision = term.state.revision if revision is None else revision
    command = SubmitRetrain(build_request(term.state, snapshot, **fields), "", allows_older, revision=revision)
    return await operations.submit_retrain(term, command)


def list_running_ids(term):
    return [retrain.id for retrain in term.state.list_running()]


async def publish_active_retrain(term, state=RetrainState.PUBLISHED, retrain=None, **fields):
    """Save the last round of the running retrain, and return its version. `fields` are those of its model."""
    async with term.lock_writes():
        [retrain], version = [retrain] if retrain else term.state.list_running(), await term.log.get_next_version()
        commit = build_commit(version, state=state, retrain_id=retrain.id)
        model = replace(commit.model, snapshot=retrain.request.snapshot.name, **fields)
        await term.save_commit(retrain, replace(commit, model=model), 0.0)
    return version


async def run_step_at(schedule_runner, settings, now):
    with patch(
        "detnewton.nodes.coordinator.leadership.term.time", SimpleNamespace(time=lambda: now, monotonic=time.monotonic)
    ):
        await schedule_runner.run_step(settings, now)
