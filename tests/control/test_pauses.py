"""Pausing and resuming a schedule, together with the other ways to change it."""

import pytest
from msgspec.structs import replace

from detnewton.config.coordinator import ScheduleSettings, SnapshotSettings
from detnewton.control import commands
from detnewton.control.schedule import get_settings
from tests.control.world import CONFIG, World

CONFIGURED = ScheduleSettings(enabled=True, interval_seconds=600)


@pytest.fixture
def world():
    world = World()
    world.config = replace(CONFIG, schedule=CONFIGURED)
    return world


def get_effective_settings(world):
    return get_settings(world.state, world.config, "default")


def test_pause_keeps_following_the_configuration(world):
    assert world.set_pause(True) and get_effective_settings(world) == replace(CONFIGURED, enabled=False)
    world.config = replace(CONFIG, schedule=(changed := replace(CONFIGURED, interval_seconds=30)))
    assert world.set_pause(False) and get_effective_settings(world) == changed


@pytest.mark.parametrize("settings", [None, replace(CONFIGURED, interval_seconds=5)])
def test_other_settings_do_not_end_a_pause(world, settings):
    assert world.set_pause(True)
    world.apply(commands.SetSchedule("default", settings, revision=world.state.revision))
    assert not get_effective_settings(world).enabled
    assert world.set_pause(False) and get_effective_settings(world) == (settings or CONFIGURED)


@pytest.mark.parametrize(("fields", "expected_interval"), [({}, 600), ({"interval_seconds": 5}, 5)])
def test_resumption_ends_a_pause_by_disabled_settings(world, fields, expected_interval):
    world.set_pause(False, is_delayed=True)
    assert world.send(commands.SetSchedule("default", ScheduleSettings(**fields)))
    assert not world.deliver(0)
    assert world.set_pause(False)
    assert get_effective_settings(world) == replace(CONFIGURED, interval_seconds=expected_interval)


def test_resumption_enables_no_invalid_settings():
    world = World()
    world.config = replace(CONFIG, snapshots=SnapshotSettings())
    assert world.set_schedule(False)
    assert not world.set_pause(False) and "needs snapshots.root" in world.refusal


def test_pause_ends_only_scheduled_retrains():
    world = World()
    assert world.set_schedule(True) and world.run_schedule()
    requested_ids = [world.submit("hour-3"), world.submit("hour-2", model="other")]
    assert len(world.state.list_unfinished()) == 3 and world.set_pause(True)
    assert [retrain.id for retrain in world.state.list_unfinished()] == requested_ids


@pytest.mark.parametrize("is_paused", [True, False])
def test_model_without_a_schedule_is_refused(is_paused):
    world = World()
    assert not world.set_pause(is_paused) and "no enabled schedule" in world.refusal
    assert not world.send(commands.SetSchedulePause("absent", is_paused)) and "does not exist" in world.refusal
    assert not world.state.models


def test_delayed_pause_does_not_undo_a_resumption(world):
    assert world.set_pause(True) and world.set_pause(False)
    assert not world.deliver(0) and get_effective_settings(world).enabled
