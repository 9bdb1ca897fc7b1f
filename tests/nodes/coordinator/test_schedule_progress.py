"""A schedule without a pattern says why it cannot proceed: its series is renamed or ambiguous, or its storage hangs."""

import asyncio
import json
import os
import threading
import time

import pytest

from detnewton.config.coordinator import ScheduleSettings
from detnewton.nodes.coordinator.inputs import series, storage_timeout
from detnewton.nodes.coordinator.leadership import schedule
from detnewton.readers.errors import DataUnavailableError
from testing.known_issues import check_expectation, expect_known_issue
from testing.waiting import wait_until, wait_until_async
from tests.nodes.coordinator.idle_leader import run_leader, run_step_at

DATED_NAMES = [f"2027-01-08T{hour:02}" for hour in range(3, 9)]


@pytest.fixture
def run_due_times(deployment, tmp_path, monkeypatch):
    async def run_arrivals(arrivals):
        """`arrivals` has the snapshots that are completed before each due time. `PATTERN:` sets a pattern for it.

        Return the submitted names, and the problem after each step.
        """
        submitted_names, problems, causes = {}, {}, []
        async with run_leader(deployment.config) as term:
            schedule_runner = schedule.ScheduleRunner(term, "default", problems)
            for index, arrival in enumerate(arrivals):
                pattern, _, names = arrival.rpartition(":")
                settings = ScheduleSettings(
                    enabled=True, interval_seconds=10, preload_seconds=0, snapshot_pattern=pattern or None
                )
                monkeypatch.setattr(type(deployment.config), "get_schedule", lambda *_, settings=settings: settings)
                for position, name in enumerate(names.split()):
                    deployment.write_snapshot(name)
                    os.utime(tmp_path / "data" / name / "_SUCCESS", (1000 * index + position + 1,) * 2)
                for now in range(10 * index, 10 * index + 10, 3):
                    await run_step_at(schedule_runner, settings, now)
                    submitted_names[term.state.get_model("default").schedule.last_snapshot] = None
                    causes.append(problems.get("default", ""))
        return list(submitted_names), causes

    monkeypatch.setattr(schedule.ScheduleRunner, "run", lambda _: asyncio.Event().wait())
    return run_arrivals


@pytest.mark.parametrize(
    ("own_names", "other_names"),
    [
        (["hour-1", "hour-2"], DATED_NAMES),
        (["dt=1/hour=1"], [f"dt=2/h={hour}" for hour in range(5)]),
        (["hour-1", "hour-2"], [f"v2-hour-{hour}" for hour in range(3, 9)]),
        (["hour-1", "hour-2"], [f"hour-{hour}-v2" for hour in range(3, 9)]),
        (["hour-1", "hour-2"], [f"0{day}-01-2027" for day in range(3, 9)]),
    ],
)
async def test_schedule_names_the_snapshot_that_it_ignores_after_a_rename(run_due_times, own_names, other_names):
    names, causes = await run_due_times([*own_names, *other_names])
    assert names == own_names
    assert f"{other_names[-1]!r} is ignored" in causes[-1] and "set snapshot_pattern" in causes[-1]


@expect_known_issue("a backfill or another model's new series looks the same")
async def test_schedule_follows_renamed_snapshots(run_due_times):
    names, _ = await run_due_times(["hour-1", "hour-2", *DATED_NAMES])
    check_expectation(names[-1] == DATED_NAMES[-1], names)


async def test_pattern_of_another_counter_needs_allow_older(run_due_times):
    names, causes = await run_due_times(["hour-1", "run-1", "run-%N:run-2"])
    assert names == ["hour-1"] and "'run-2'" in causes[-1] and "--allow-older" in causes[-1]


async def test_schedule_asks_for_a_pattern_if_the_root_starts_with_two_series(run_due_times):
    names, causes = await run_due_times(["hour-0 day-1"])
    assert names == [None] and all("set snapshot_pattern" in cause for cause in causes)


async def test_schedule_keeps_its_form_during_a_long_backfill(run_due_times):
    names, causes = await run_due_times(["hour-1", "hour-2", *(f"fill-{number}" for number in range(5)), "hour-3"])
    assert (names, causes[-1]) == (["hour-1", "hour-2", "hour-3"], "")


def list_hours(start, stop):
    return [f"hour-{hour}" for hour in range(start, stop)]


@pytest.mark.parametrize(
    "arrivals",
    [
        pytest.param(["day-%N:hour-0 day-1", *list_hours(1, 8), "day-2"], id="one snapshot"),
        pytest.param(["day-0", "hour-0 day-1", *list_hours(1, 8), "day-2"], id="two snapshots"),
        pytest.param(["day-0", "hour-0 day-1", " ".join(list_hours(1, 50)), *list_hours(50, 56)], id="long series"),
        pytest.param(["day-0", "", "", "", "day-1", *list_hours(0, 6), "day-2"], id="new series"),
        pytest.param(["dt=1", *(f"dt={day}/part=0" for day in range(2, 8))], id="marked shards"),
    ],
)
async def test_healthy_schedule_beside_another_series_has_no_problem(run_due_times, arrivals):
    names, causes = await run_due_times(arrivals)
    assert names == [name for name in " ".join(arrivals).split() if "hour" not in name and "part" not in name]
    assert not any(causes)


async def test_schedule_reports_a_hung_listing_and_continues_without_its_result(deployment, monkeypatch):
    is_repaired, may_return, list_child_names = threading.Event(), threading.Event(), series.list_child_names

    def list_after_hang(*arguments):
        if not is_repaired.is_set():
            may_return.wait()
        return list_child_names(*arguments)

    def read_causes():
        problems = json.loads(deployment.pool.read("/v1/status").body)["problems"]
        return [problem["cause"] for problem in problems if problem["message"] == "The schedule cannot proceed."]

    monkeypatch.setattr(series, "list_child_names", list_after_hang)
    deployment.write_snapshot("hour-1")
    async with run_leader(deployment.config) as term:
        try:
            await deployment.send_write("PUT", "schedule", {"enabled": True, "interval_seconds": 0.2})
            causes = await asyncio.to_thread(wait_until, read_causes)
            assert "the search for the newest snapshot in the data root has not returned within" in causes[0]
            is_repaired.set()
            assert await wait_until_async(lambda: term.state.get_model("default").schedule.last_snapshot) == "hour-1"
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


async def test_schedule_discovers_nested_dates(run_due_times):
    names, causes = await run_due_times(expected := [f"2027/03/01/{hour}" for hour in (21, 22, 23)])
    assert names == expected and not any(causes)


async def test_first_snapshot_with_a_marked_shard_waits_for_its_own_marker(run_due_times):
    names, causes = await run_due_times(["hour-1/us-east-1", "", "", "hour-1"])
    assert names[1:] == ["hour-1"] and not any(causes[12:])
    assert all("'hour-1/us-east-1'" in cause and "set snapshot_pattern" in cause for cause in causes[:12])
