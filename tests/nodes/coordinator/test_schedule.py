"""The schedule and the waiting retrains, on a replica in this process whose listings and clock the test controls."""

import asyncio
import threading
from types import SimpleNamespace

import pytest

from detnewton.config.coordinator import ScheduleSettings
from detnewton.nodes.coordinator.inputs import listing
from detnewton.nodes.coordinator.leadership import schedule
from detnewton.nodes.coordinator.retrains import runner
from testing.waiting import wait_until_async
from tests.nodes.coordinator.idle_leader import run_leader, run_step_at


@pytest.fixture
def stall(monkeypatch):
    """Listings of the snapshots whose names begin with `stalled` block until `end` is set."""
    stall, list_window = SimpleNamespace(start=threading.Event(), end=threading.Event()), listing.list_window
    stall.is_enabled = True

    def list_after_stall(config, spec, *arguments):
        if stall.is_enabled and spec.snapshot.startswith("stalled"):
            stall.start.set()
            stall.end.wait()
        return list_window(config, spec, *arguments)

    monkeypatch.setattr(listing, "list_window", list_after_stall)
    yield stall
    stall.end.set()


async def test_schedule_that_is_paused_during_its_listing_submits_nothing(deployment, stall, monkeypatch):
    has_returned, run_step = asyncio.Event(), schedule.ScheduleRunner.run_step

    async def record_step(*arguments):
        await run_step(*arguments)
        has_returned.set()

    monkeypatch.setattr(schedule.ScheduleRunner, "run_step", record_step)
    deployment.write_snapshot("stalled-1")
    async with run_leader(deployment.config) as term:
        await deployment.send_write("PUT", "schedule", {"enabled": True, "interval_seconds": 1e9})
        await wait_until_async(stall.start.is_set)
        await deployment.send_write("PUT", "schedule", {"enabled": False})
        stall.end.set()
        await wait_until_async(has_returned.is_set)
        assert term.state.retrains == {}


async def test_stalled_listing_delays_no_other_waiting_retrain(deployment, stall):
    stall.is_enabled = False
    async with run_leader(deployment.config) as term:
        await deployment.send_write("POST", "retrains", {"snapshot": "stalled-1", "model": "other"})
        await deployment.send_write("POST", "retrains", {"snapshot": "hour-1"})
        stall.is_enabled = True
        await wait_until_async(stall.start.is_set)
        deployment.write_snapshot("hour-1")
        [running] = await wait_until_async(lambda: term.state.list_running(), timeout_seconds=30)
        assert running.request.snapshot.name == "hour-1"


@pytest.mark.parametrize(
    ("completion_times", "expected_times"),
    [
        pytest.param([1, 21, 23, 31, 41], [1, 21, 23, 31, 41], id="one snapshot is an interval late"),
        pytest.param([0, 2, 12, 22, 32], [0, 10, 12, 22, 32], id="the first due time takes an old snapshot"),
        pytest.param([0, 4, 8, 14, 18], [0, 10, 20], id="snapshots are more frequent than due times"),
        pytest.param([0, 9, 19], [0, 10, 20], id="snapshots are complete before their due times"),
    ],
)
async def test_discovery_does_not_stay_behind(deployment, completion_times, expected_times, monkeypatch):
    settings, submission_times = ScheduleSettings(enabled=True, interval_seconds=10, preload_seconds=0), []
    monkeypatch.setattr(type(deployment.config), "get_schedule", lambda config, name: settings)
    monkeypatch.setattr(schedule.ScheduleRunner, "run", lambda _: asyncio.Event().wait())
    async with run_leader(deployment.config) as term:
        schedule_runner = schedule.ScheduleRunner(term, "default", {})
        for now in range(45):
            if now in completion_times:
                deployment.write_snapshot(f"hour-{now}")
            last_snapshot = term.state.get_model("default").schedule.last_snapshot
            await run_step_at(schedule_runner, settings, now)
            submission_times += [now] * (term.state.get_model("default").schedule.last_snapshot != last_snapshot)
    assert submission_times == expected_times


async def test_waiting_retrain_keeps_its_id_once_its_snapshot_is_complete(deployment):
    async with run_leader(deployment.config) as term:
        await deployment.send_write("POST", "retrains", {"snapshot": "hour-1"})
        [retrain_id] = term.state.retrains
        deployment.write_snapshot("hour-1")
        await wait_until_async(lambda: term.state.list_running())
        assert list(term.state.retrains) == [retrain_id]


@pytest.mark.parametrize(("error_count", "is_failed"), [(2, False), (3, True)])
async def test_unexpected_exception_restarts_a_retrain_twice(deployment, monkeypatch, error_count, is_failed):
    attempts, run_retrain = [], runner.RetrainRunner.run

    async def run_after_errors(self):
        attempts.append(self.retrain)
        if len(attempts) <= error_count:
            raise MemoryError
        await run_retrain(self)

    monkeypatch.setattr(runner.RetrainRunner, "run", run_after_errors)
    deployment.write_snapshot("hour-1")
    async with run_leader(deployment.config) as term:
        await deployment.send_write("POST", "retrains", {"snapshot": "hour-1"})
        await wait_until_async(lambda: len(attempts) > error_count or not term.state.list_unfinished())
        [retrain] = term.state.retrains.values()
        assert (retrain.is_finished, retrain.attempt.number) == (is_failed, 3)
