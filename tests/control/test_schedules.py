"""The snapshots that due times name, and changes of a model's series."""

import time

import pytest

from detnewton.config.coordinator import ScheduleSettings
from detnewton.control.errors import ApiError
from detnewton.control.schedule import get_followed_pattern, name_due_snapshot
from detnewton.formats.reports import RetrainState
from tests.control.schedule_world import ScheduleWorld, compute_unix_time


def test_epoch_pattern_ignores_the_local_time_zone(monkeypatch):
    settings = ScheduleSettings(snapshot_pattern="ts=%s-%H-%%s", snapshot_lag_seconds=3600)
    with monkeypatch.context() as patch:
        patch.setenv("TZ", "JST-9")
        time.tzset()
        snapshot = name_due_snapshot(settings, 90_000.0)
    time.tzset()
    assert snapshot.name == "ts=86400-00-%s"


@pytest.mark.parametrize(
    ("pattern", "expected_hour"),
    [("hour-%H", 5), ("%FT%H", 5), ("%H%{Asia/Kolkata}z", 4.5), ("%a", 0), ("month-%m", -72), ("current", 5.25)],
)
def test_due_snapshot_has_the_start_of_its_period(pattern, expected_hour):
    settings = ScheduleSettings(snapshot_pattern=pattern, snapshot_lag_seconds=7200)
    assert name_due_snapshot(settings, compute_unix_time(7.25)).time.value == compute_unix_time(expected_hour)


@pytest.mark.parametrize("lag_hours", [0, 48])
@pytest.mark.parametrize("patterns", [("%d-%m-%Y", "%F"), ("%F", "%d-%m-%Y"), ("%d-%m", "%F"), ("%F", "%d-%m")])
def test_scheduled_retrain_supersedes_that_of_the_previous_pattern(patterns, lag_hours):
    world = ScheduleWorld(patterns[0])
    waiting_id = world.fire_due_time(0, writes_files=False)
    world.configure_schedule(patterns[1], lag_hours)
    world.fire_due_time(24)
    assert world.is_finished(waiting_id)


@pytest.mark.parametrize("state", [RetrainState.PUBLISHED, RetrainState.REJECTED])
@pytest.mark.parametrize("name", ["backfill", "hour-1-fixed"])
def test_series_continues_after_a_snapshot_with_another_form_of_name(name, state):
    world = ScheduleWorld("hour-%N")
    world.write_files("hour-1")
    assert world.run_schedule() and world.finish()
    world.request_name(name, allows_older=True)
    assert world.finish() and get_followed_pattern(world.state, ScheduleSettings(), "default") == "hour-%N"
    with pytest.raises(ApiError, match="--allow-older"):
        world.request_name("hour-1")
    world.request_name("hour-2")
    assert world.finish(state) and (state is RetrainState.PUBLISHED or world.republish(-1))
    assert world.get_served_snapshot() == "hour-2"


@pytest.mark.parametrize("name", ["bootstrap", "hour-11"])
def test_schedule_is_refused_if_nothing_orders_it_against_the_model_in_service(name):
    world = ScheduleWorld(None)
    world.request_name(name)
    world.finish()
    with pytest.raises(ApiError, match="--snapshot-pattern and --allow-older"):
        world.configure_schedule("hour-%H")
    world.request_hour(11, pattern="hour-%H", allows_older=True)
    world.finish()
    world.configure_schedule("hour-%H")
    assert world.publish_due_time(12) == "hour-12"


def test_pattern_that_contradicts_the_recorded_time_needs_allow_older():
    world = ScheduleWorld(None)
    for name in ("08-01-2027", "09-01-2027"):
        world.request_name(name, pattern="%d-%m-%Y")
        world.finish()
    with pytest.raises(ApiError, match=r"is recorded.*--allow-older"):
        world.request_name("08-01-2027", pattern="%m-%d-%Y")
    world.request_name("08-01-2027", pattern="%m-%d-%Y", allows_older=True)
    assert world.finish() and world.get_served_snapshot() == "08-01-2027"


def test_schedule_follows_a_renamed_counter_after_allow_older_and_a_pattern_for_one_due_time():
    world = ScheduleWorld("run-%N")
    world.request_name("run-7")
    world.finish()
    world.request_name("hour-1", allows_older=True)
    world.finish()
    world.configure_schedule("hour-%N", interval_seconds=60)
    for hour in (2, 3):
        world.file_versions = {f"hour-{hour}": 0}
        assert world.run_schedule(advances=True) and world.finish() and world.set_schedule(True)
        assert world.get_served_snapshot() == f"hour-{hour}"
    assert get_followed_pattern(world.state, ScheduleSettings(), "default") == "hour-%N"


def test_due_time_fires_if_its_listing_outlasts_the_interval():
    world = ScheduleWorld()
    for hour in (1, 2):
        retrain_id = world.fire_due_time(hour, delay_seconds=3599 - compute_unix_time(hour) % 3600, listing_seconds=2)
        assert [retrain.id for retrain in world.state.list_running()] == [retrain_id]
