"""An open bug: snapshots that were copied into the root together give a wrong estimate of their interval."""

import os

from detnewton.nodes.coordinator.discovery import find_ignored_snapshot
from detnewton.nodes.coordinator.snapshots import create_location
from tests.support.known_issues import check_expectation, expect_known_issue

COPIED_AT = 20_000 * 86400


@expect_known_issue("the interval of a series is estimated from its markers' modification times")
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
    snapshot = find_reported_snapshot(marker_interval_seconds=1)
    check_expectation(snapshot is None, snapshot)
