"""A retrain whose round fits on no majority of the disks waits within the leader's term."""

import shutil
from types import SimpleNamespace

import pytest

from detnewton.api import FINISHED_STATES
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.leadership import leader
from detnewton.nodes.coordinator.retrains import runner
from detnewton.storage.log.entry import Channel
from testing.waiting import wait_until_async
from tests.nodes.coordinator.idle_leader import run_leader, submit_snapshot
from tests.storage.replicas import build_commit


@pytest.mark.parametrize("is_cancelled", [False, True])
async def test_retrain_waits_for_free_space_until_it_is_cancelled(deployment, monkeypatch, is_cancelled):
    usage, runs = SimpleNamespace(free=deployment.config.history.min_free_bytes + 50_000), []

    async def save_round(self):
        runs.append(self._term)
        commit = build_commit(1, state=RetrainState.PUBLISHED, retrain_id=self.retrain.id, record_bytes=60_000)
        async with self._term.lock_writes():
            await self._term.save_commit(self.retrain, commit, 0.0)

    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    monkeypatch.setattr(runner.RetrainRunner, "run", save_round)
    monkeypatch.setattr(leader, "FULL_DISK_BACKOFF_SECONDS", 0.05, raising=False)
    deployment.write_snapshot("hour-1")
    async with run_leader(deployment.config) as term:

        async def read_state():
            async with term.lock_writes():
                return term.state.retrains[retrain_id].attempt.state

        retrain_id = await submit_snapshot(term, deployment, "hour-1")
        await wait_until_async(lambda: len(runs) > 8, timeout_seconds=30)
        assert await read_state() not in FINISHED_STATES and set(runs) == {term}
        if is_cancelled:
            await deployment.send_write("POST", f"retrains/{retrain_id}/cancel", None)
        else:
            usage.free += 10**6
            await wait_until_async(lambda: term.state.get_model("default").publication)
            await wait_until_async(lambda: term.log.get_channel(Channel.HEAD))
        assert await read_state() is (RetrainState.FAILED if is_cancelled else RetrainState.PUBLISHED)
