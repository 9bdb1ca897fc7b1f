"""A schedule does not train on a window whose names do not sort by time."""

import pytest
from msgspec.structs import replace

from detnewton.config.coordinator import ScheduleSettings, SnapshotSettings
from detnewton.nodes.coordinator import schedule
from tests.coordinator.idle_leader import run_idle_leader
from tests.coordinator.test_snapshots import create_files, get_names, run_listing
from tests.support.known_issues import check_expectation, expect_known_issue


@pytest.mark.parametrize("pattern", ["%d-%m-%Y", "%m%d%y", "%Y-%d-%m", "%-d.%-m.%Y", "hour=%H/dt=%F", "%j-%Y", "%D"])
def test_field_before_a_longer_one_is_misordered(pattern):
    assert schedule.has_misordered_fields(pattern)


@pytest.mark.parametrize(
    "pattern",
    ["latest", "hour-%H", "%H-%d", "dt=%F/hour=%H", "%y%j", "%G-W%V-%u", "%Y/%m/%d/%H_%d-%m-%Y", "%s-%d", "%%d-%Y%m"],
)
def test_other_patterns_are_not_misordered(pattern):
    assert not schedule.has_misordered_fields(pattern)


@pytest.mark.parametrize(
    ("pattern", "window_size", "expected"),
    [("%d-%m-%Y", 2, None), ("%d-%m-%Y", 1, "01-01-1970"), ("%Y-%m-%d", 2, "1970-01-01")],
)
async def test_schedule_refuses_only_a_window_of_misordered_names(
    deployment, monkeypatch, pattern, window_size, expected
):
    config = replace(deployment.config, training=replace(deployment.config.training, window=window_size))
    settings = ScheduleSettings(enabled=True, interval_seconds=86400, preload_seconds=0, snapshot_pattern=pattern)
    monkeypatch.setattr(schedule, "compute_due_time", lambda _settings, _now, count=0: 86400 * count)
    problems = {}
    async with run_idle_leader(config) as term:
        runner = schedule.ScheduleRunner(term, config, "default", problems)
        monkeypatch.setattr(runner, "_get_settings", lambda: settings)
        await runner._process_due_times(settings, 0)
        assert term.queue.control.schedule.last_snapshot == expected
    assert ("set window=1" in problems.get("default", "")) == (not expected)


@expect_known_issue("a request has no pattern, so its window orders names by their numbers")
def test_requested_window_of_day_first_names_takes_the_previous_day(tmp_path):
    for name in ("07-12-2026", "07-01-2027", "08-01-2027"):
        create_files(tmp_path / name, "a.parquet", "_SUCCESS")
    names = get_names(run_listing(SnapshotSettings(root=str(tmp_path)), "08-01-2027", window=2))
    check_expectation(names == ["08-01-2027", "07-01-2027"], names)


@pytest.mark.parametrize(
    ("pattern", "expected"), [("%d-%b-%Y", False), ("%B-%d-%Y", False), ("%d%b%y/%H", False), ("%H-%d-%b-%Y", True)]
)
def test_only_fields_within_a_named_month_must_be_ordered(pattern, expected):
    assert schedule.has_misordered_fields(pattern) == expected


@expect_known_issue("these patterns sort by time only while the root has less than a month or a year of snapshots")
@pytest.mark.parametrize(
    ("pattern", "snapshots"),
    [("%d-%m", "09-01 08-01 07-01 08-12"), ("%d-%b-%Y", "09-Jan-2027 08-Jan-2027 07-Jan-2027 08-Jan-2026")],
)
def test_accepted_pattern_has_a_window_of_consecutive_days(tmp_path, pattern, snapshots):
    for name in snapshots.split():
        create_files(tmp_path / name, "a.parquet", "_SUCCESS")
    expected = snapshots.split()[:3]
    names = get_names(run_listing(SnapshotSettings(root=str(tmp_path)), expected[0], window=3))
    check_expectation(schedule.has_misordered_fields(pattern) or names == expected, names)
