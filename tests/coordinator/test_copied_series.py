"""A series that cannot be the renamed one of a schedule is not reported."""

import os

import pytest

from detnewton.config.coordinator import ScheduleSettings
from detnewton.nodes.coordinator.discovery import find_ignored_snapshot
from detnewton.nodes.coordinator.schedule import ScheduleRunner
from detnewton.nodes.coordinator.snapshots import create_location
from tests.coordinator.idle_leader import run_idle_leader
from tests.coordinator.test_queue import build_input
from tests.support.known_issues import check_expectation, expect_known_issue

COPIED_AT = 20_000 * 86400


def test_hourly_series_is_not_reported_beside_a_daily_series_that_was_just_copied(deployment, tmp_path):
    def find_reported_snapshot(marker_interval_seconds):
        marker_times = {f"day-{day}": COPIED_AT - (2 - day) * marker_interval_seconds for day in range(3)}
        marker_times |= {f"hour-{hour}": COPIED_AT + 3600 * (hour + 1) for hour in range(2)}
        for name, marker_time in marker_times.items():
            os.utime(tmp_path / "data" / name / "_SUCCESS", (marker_time, marker_time))
        return find_ignored_snapshot(create_location(deployment.config.snapshots), "_SUCCESS", "day-2")

    for name in "day-0", "day-1", "day-2", "hour-0", "hour-1":
        deployment.write_snapshot(name)
    assert find_reported_snapshot(marker_interval_seconds=86400) is None
    assert find_reported_snapshot(marker_interval_seconds=1) is None
    assert find_reported_snapshot(marker_interval_seconds=3000) == "hour-1"


@pytest.mark.parametrize("has_other_model", [False, True])
async def test_series_of_another_model_is_not_reported(deployment, tmp_path, has_other_model):
    for index, name in enumerate(["day-0", "day-1", "hour-0", "hour-1", "hour-2"]):
        deployment.write_snapshot(name)
        os.utime(tmp_path / "data" / name / "_SUCCESS", (COPIED_AT + index,) * 2)
    settings, problems = ScheduleSettings(enabled=True, interval_seconds=10, preload_seconds=0), {}
    async with run_idle_leader(deployment.config) as term:
        async with term.lock_queue() as queue:
            queue.control.schedule.last_snapshot = "day-1"
            if has_other_model:
                queue.submit(build_input("hour-0", model="hourly"), 0.0, 0)
            await term.save_changes()
        runner = ScheduleRunner(term, deployment.config, "default", problems)
        for now in (0, 10):
            await runner._process_due_times(settings, now)
    assert ("'hour-2' is ignored" in problems.get("default", "")) != has_other_model


@expect_known_issue("a renamed series has the same markers")
@pytest.mark.parametrize("day_count", [1, 3])
def test_backfill_is_not_reported_beside_a_series_without_a_known_interval(deployment, tmp_path, day_count):
    marker_times = {f"day-{day}": COPIED_AT + day for day in range(day_count)}
    marker_times |= {f"fill-{index}": COPIED_AT + 3600 + index for index in range(3)}
    for name, marker_time in marker_times.items():
        deployment.write_snapshot(name)
        os.utime(tmp_path / "data" / name / "_SUCCESS", (marker_time, marker_time))
    snapshot = find_ignored_snapshot(create_location(deployment.config.snapshots), "_SUCCESS", f"day-{day_count - 1}")
    check_expectation(snapshot is None, snapshot)
