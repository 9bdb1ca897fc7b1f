"""A schedule without a pattern continues after its snapshots are renamed or its storage hangs, and says why."""

import asyncio
import json
import os
import threading
import time

import pytest

from detnewton.config.coordinator import ScheduleSettings
from detnewton.data.errors import DataUnavailableError
from detnewton.nodes.coordinator import discovery, schedule, storage_timeout
from tests.coordinator.test_follow_up import run_leader
from tests.support.waiting import wait_until, wait_until_async

DATED_NAMES = [f"2027-01-08T{hour:02}" for hour in range(3, 9)]


@pytest.mark.parametrize(
    ("arrivals", "expected_names", "expected_problem"),
    [
        pytest.param(["hour-1", "hour-2", *DATED_NAMES], ["hour-1", "hour-2", *DATED_NAMES[3:]], "", id="renamed"),
        pytest.param(
            ["hour-1", "hour-2", *DATED_NAMES[:3]], ["hour-1", "hour-2"], "once it has another", id="undecided"
        ),
        pytest.param(
            ["dt=1/hour=1", *(f"dt=2/h={hour}" for hour in range(5))],
            ["dt=1/hour=1", "dt=2/h=3", "dt=2/h=4"],
            "",
            id="renamed partition",
        ),
        pytest.param(["hour-1", "fill-1 fill-2 fill-3", "", "", "", "hour-2"], ["hour-1", "hour-2"], "", id="backfill"),
        pytest.param(
            ["hour-1", "hour-2", *(f"fill-{number}" for number in range(5)), *(f"hour-{n}" for n in range(3, 7))],
            ["hour-1", "hour-2", "fill-3", "fill-4", "hour-6"],
            "",
            id="return to the old form",
        ),
        pytest.param(
            ["hour-1", "other-1 hour-2", *(f"other-{number}" for number in range(2, 8))],
            ["hour-1", "hour-2"],
            "'other-7' has another form of name; to follow that form, set snapshot_pattern",
            id="another model's snapshots",
        ),
        pytest.param(["dt=1", *(f"dt={day}/part=0" for day in range(2, 8))], ["dt=1"], "", id="marked shards"),
    ],
)
async def test_schedule_follows_only_a_form_that_has_replaced_its_own(
    deployment, tmp_path, monkeypatch, arrivals, expected_names, expected_problem
):
    """`arrivals` has the snapshots that are completed before each due time."""
    settings = ScheduleSettings(enabled=True, interval_seconds=10, preload_seconds=0)
    monkeypatch.setattr(type(deployment.config), "get_schedule", lambda config, name: settings)
    monkeypatch.setattr(schedule.ScheduleRunner, "run", lambda _: asyncio.sleep(0))
    submitted_names, problems = {}, {}
    async with run_leader(deployment.config) as term:
        schedule_runner = schedule.ScheduleRunner(term, deployment.config, "default", problems)
        for index, names in enumerate(arrivals):
            for position, name in enumerate(names.split()):
                deployment.write_snapshot(name)
                os.utime(tmp_path / "data" / name / "_SUCCESS", (10 * index + position + 1,) * 2)
            for now in range(10 * index, 10 * index + 10, 3):
                await schedule_runner._process_due_times(settings, now)
                submitted_names[term.queue.control.schedule.last_snapshot] = None
    assert list(submitted_names) == expected_names
    assert expected_problem in problems["default"] if expected_problem else problems == {}


async def test_schedule_reports_a_hung_listing_and_continues_without_its_result(deployment, monkeypatch):
    is_repaired, may_return, list_child_names = threading.Event(), threading.Event(), discovery.list_child_names

    def list_after_hang(*arguments):
        if not is_repaired.is_set():
            may_return.wait()
        return list_child_names(*arguments)

    def read_causes():
        problems = json.loads(deployment.pool.read("/v1/status").body)["problems"]
        return [problem["cause"] for problem in problems if problem["message"] == "The schedule cannot proceed."]

    monkeypatch.setattr(discovery, "list_child_names", list_after_hang)
    deployment.write_snapshot("hour-1")
    async with run_leader(deployment.config) as term:
        try:
            await deployment.send_write("PUT", "schedule", {"enabled": True, "interval_seconds": 0.2})
            causes = await asyncio.to_thread(wait_until, read_causes)
            assert "the search for the newest snapshot in the data root has not returned within" in causes[0]
            is_repaired.set()
            assert await wait_until_async(lambda: term.queue.control.schedule.last_snapshot) == "hour-1"
            await asyncio.to_thread(wait_until, lambda: not read_causes())
        finally:
            may_return.set()


async def test_storage_that_is_slower_than_the_longest_timeout_is_not_starved(monkeypatch):
    monkeypatch.setattr(storage_timeout, "_MIN_TIMEOUT_SECONDS", 0.001)
    monkeypatch.setattr(storage_timeout, "LISTING_TIMEOUT_SECONDS", 0.01)
    timeout, error_count = storage_timeout.StorageTimeout("the call"), 0
    while error_count < 1000:
        try:
            await timeout.run_call(lambda: time.sleep(0.2), 0.001)
            break
        except DataUnavailableError:
            error_count += 1
    assert error_count < 1000
