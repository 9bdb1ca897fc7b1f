"""Which due times the snapshots below a rejected name use up."""

import asyncio

import pytest

from detnewton.config.coordinator import ScheduleSettings
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.leadership.schedule import ScheduleRunner
from tests.nodes.coordinator.idle_leader import publish_active_retrain, run_idle_leader, run_step_at

SETTINGS = ScheduleSettings(enabled=True, interval_seconds=10, preload_seconds=0)


@pytest.fixture
async def term(deployment, monkeypatch):
    monkeypatch.setattr(ScheduleRunner, "run", lambda _: asyncio.Event().wait())
    monkeypatch.setattr(type(deployment.config), "get_schedule", lambda *_: SETTINGS)
    async with run_idle_leader(deployment.config) as term:
        yield term


@pytest.fixture
def run_step(deployment, term):
    runner = ScheduleRunner(term, "default", {})

    async def run_step(now, new_hours=(), outcome=RetrainState.PUBLISHED):
        """Write `new_hours`, and return the names that the step submits. Their retrain ends with `outcome`."""
        for hour in new_hours:
            deployment.write_snapshot(f"hour-{hour}")
        await run_step_at(runner, SETTINGS, now)
        if names := [retrain.request.snapshot.name for retrain in term.state.list_unfinished()]:
            await publish_active_retrain(term, outcome)
        return names

    return run_step


@pytest.mark.parametrize("search_time", [12, 18, 19.9])
async def test_skipped_snapshot_leaves_the_due_time_to_the_next_hour(run_step, search_time):
    assert await run_step(0, [2]) == ["hour-2"]
    assert await run_step(10, [3, 4], RetrainState.REJECTED) == ["hour-4"]
    assert await run_step(search_time) == []
    assert await run_step(20) == ["hour-3"]
    assert await run_step(21, [5]) == ["hour-5"]


async def test_new_snapshots_below_a_misnamed_one_keep_the_interval(run_step):
    assert await run_step(0, [2]) == ["hour-2"]
    assert await run_step(10, [100], RetrainState.REJECTED) == ["hour-100"]
    assert await run_step(12) == []
    assert await run_step(20, [3]) == ["hour-3"]
    assert await run_step(27, [4]) == []
    assert await run_step(30) == ["hour-4"]
    assert await run_step(31, [5]) == []
