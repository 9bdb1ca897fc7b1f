"""Each attempt has one runner, and a round is saved only if it continues its attempt's last one."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from detnewton.control.commands import CancelRetrain, DeleteModel
from detnewton.control.errors import StaleRoundError
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.retrains.admission import MemoryAdmission
from detnewton.nodes.coordinator.retrains.file_watcher import FileWatcher
from detnewton.nodes.coordinator.retrains.runner import RetrainRunner
from testing.waiting import wait_until_async
from tests.nodes.coordinator.idle_leader import run_idle_leader, run_leader, submit_snapshot
from tests.storage.replicas import build_commit


async def save_round(term, retrain, round_number, state=None):
    """`retrain` is the runner's copy. Return the stored one after the commit."""
    async with term.lock_writes():
        commit = build_commit(await term.log.get_next_version(), state=state, retrain_id=retrain.id)
        await term.save_commit(retrain, replace(commit, summary=replace(commit.summary, round_number=round_number)), 0)
    return term.state.retrains[retrain.id]


async def test_restarted_leader_starts_one_runner_for_several_unfinished_retrains(deployment, monkeypatch):
    started_ids = []

    async def record_start(runner):
        started_ids.append(runner.retrain.id)
        await asyncio.Future()

    deployment.write_snapshot("hour-1")
    async with run_idle_leader(deployment.config) as term:
        retrain_ids = [await submit_snapshot(term, deployment, f"hour-{hour}") for hour in (1, 2, 3)]
    monkeypatch.setattr(RetrainRunner, "run", record_start)
    async with run_leader(deployment.config) as term:
        await wait_until_async(lambda: started_ids)
        await term.confirm_leadership()
        assert started_ids == retrain_ids[:1]


async def test_round_that_does_not_continue_its_attempt_saves_no_version(deployment):
    deployment.write_snapshot("hour-1")
    async with run_idle_leader(deployment.config) as term:
        retrain_id = await submit_snapshot(term, deployment, "hour-1")
        at_start = term.state.retrains[retrain_id]
        after_first = await save_round(term, at_start, 1)
        with pytest.raises(StaleRoundError, match="last round is version 1"):
            await save_round(term, at_start, 1)
        after_second = await save_round(term, after_first, 2)
        for round_number in (2, 3):
            with pytest.raises(StaleRoundError, match="last round is version 2"):
                await save_round(term, after_first, round_number, RetrainState.PUBLISHED)
        for round_number in (2, 4):
            with pytest.raises(ValueError, match="last round is 2"):
                await save_round(term, after_second, round_number)
        assert await term.log.get_next_version() == 3

        after_restart = await save_round(term, after_second, 1)
        assert [(item.round_number, item.version) for item in after_restart.attempt.rounds] == [(1, 3)]
        await term.execute_command(CancelRetrain(after_restart))
        with pytest.raises(StaleRoundError, match="the attempt has ended"):
            await save_round(term, after_restart, 2)
        assert await term.log.get_next_version() == 4


async def test_runner_of_a_deleted_model_saves_no_round_of_its_successor(deployment):
    deployment.write_snapshot("hour-1")
    async with run_idle_leader(deployment.config) as term:
        retrain_id = await submit_snapshot(term, deployment, "hour-1")
        deleted = term.state.retrains[retrain_id]
        await term.execute_command(DeleteModel("default", revision=term.state.revision))
        assert await submit_snapshot(term, deployment, "hour-1") == retrain_id
        assert not term.is_running(deleted)
        with pytest.raises(StaleRoundError, match="the attempt has ended"):
            await save_round(term, deleted, 1, RetrainState.PUBLISHED)
        assert term.state.get_model("default").publication is None


async def test_runner_ends_if_its_report_of_changed_files_has_no_effect(deployment, monkeypatch):
    deployment.write_snapshot("hour-1")
    async with run_idle_leader(deployment.config) as term:
        retrain_id = await submit_snapshot(term, deployment, "hour-1")
        retrain = term.state.retrains[retrain_id]
        files = FileWatcher(term, retrain)
        files.changed_files = retrain.attempt.files
        monkeypatch.setattr("detnewton.nodes.coordinator.retrains.runner.FileWatcher", lambda *_: files)
        monkeypatch.setattr(RetrainRunner, "_run_machine", lambda *_: asyncio.Event().wait())
        monkeypatch.setattr(term, "execute_plan", AsyncMock(side_effect=[None, AssertionError("the runner spins")]))
        driver = SimpleNamespace(machine=None)
        await RetrainRunner(term, retrain, driver, lambda _: None, MemoryAdmission()).run()
        term.execute_plan.assert_awaited_once()
