"""A leader in the test's process that runs no retrain, so that the test saves their rounds."""

import asyncio
from contextlib import asynccontextmanager
from unittest.mock import patch

from msgspec.structs import replace

from detnewton.formats.settings import RetrainSpec, TrainingSettings
from detnewton.nodes.coordinator import operations
from detnewton.nodes.coordinator.leader import Leader
from detnewton.nodes.coordinator.records import RetrainInput
from tests.coordinator.test_follow_up import run_leader
from tests.coordinator.test_queue import PUBLISHED
from tests.history.replicas import build_commit


@asynccontextmanager
async def run_idle_leader(config):
    with patch.object(Leader, "_run_queue", lambda *_: asyncio.Event().wait()):
        async with run_leader(config) as term:
            yield term


async def submit_snapshot(term, deployment, snapshot, allows_older=False, revision=None, **settings):
    spec = RetrainSpec(snapshot=snapshot, manifest=[], settings=TrainingSettings(**settings))
    revision = term.queue.control.revision if revision is None else revision
    retrain = RetrainInput(spec=spec, allows_older=allows_older, revision=revision)
    return await operations.submit_retrain(term, deployment.config.snapshots, retrain)


async def publish_active_retrain(term, state=PUBLISHED.state, **fields):
    record = term.queue.get_active()
    commit = build_commit(await term.read_head_version() + 1, state=state, retrain_id=record.id)
    async with term.lock_queue():
        await term.save_commit(replace(commit, model=replace(commit.model, snapshot=record.snapshot, **fields)), 0.0)
    return await term.read_head_version()
