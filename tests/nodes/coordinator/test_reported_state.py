"""What `status` and the alerts report after an override, a pause or a restore."""

import pytest
from msgspec.structs import replace

from detnewton.config.coordinator import ScheduleSettings
from detnewton.control.commands import FailAttempt, SetSchedule
from detnewton.formats.reports import Outcome, RetrainState
from detnewton.nodes.coordinator.reporting.status import _find_last_outcome, compute_max_age_seconds
from tests.control.world import CONFIG, World

FAILED = Outcome(state=RetrainState.FAILED, reason="corrupt")


@pytest.mark.parametrize("state", [RetrainState.REJECTED, RetrainState.CANDIDATE])
@pytest.mark.parametrize(("failed_hour", "expected"), [(2, RetrainState.FAILED), (1, RetrainState.PUBLISHED)])
def test_override_or_promotion_keeps_only_the_failure_of_a_newer_hour(state, failed_hour, expected):
    world = World()
    assert world.submit("hour-1", publish=state == RetrainState.REJECTED) and world.finish(state)
    world.apply(FailAttempt(failed_id := world.submit(f"hour-{failed_hour}", l2=0.1), 1, FAILED))
    assert world.republish(0)
    model = world.state.get_model("default")
    assert (model.last_outcome, model.publication.version) == (expected, world.version)
    if expected == RetrainState.FAILED:
        assert model.last_retrain_id == failed_id and failed_id in world.state.retrains


@pytest.mark.parametrize(
    "states", [("rejected",), ("failed",), ("rejected", "failed"), ("failed", "rejected"), ("failed", "published")]
)
def test_cancelled_resubmissions_keep_the_last_outcome_of_their_snapshot(states):
    world = World()
    for state in states:
        world.now += 1
        assert world.write_files("hour-1") and world.submit("hour-1") and world.finish(RetrainState(state))
    for _ in range(2):
        world.now += 1
        assert world.write_files("hour-1") and (retrain_id := world.submit("hour-1"))
        assert _find_last_outcome(world.state, "default", None)[1] == states[-1]
        assert world.cancel()
        world.fail_over()
        retrain, outcome = _find_last_outcome(world.state, "default", None)
        assert (retrain.id, retrain.attempt.state, outcome) == (retrain_id, states[-1], states[-1])


def test_pause_keeps_the_interval_by_which_a_model_is_stale():
    config, pause = replace(CONFIG, schedule=ScheduleSettings(interval_seconds=86400)), ScheduleSettings()
    steps = [(pause, 86400), (ScheduleSettings(enabled=True, interval_seconds=7200), 7200), (pause, 7200)]
    steps += [(ScheduleSettings(interval_seconds=900), 900), (None, 86400), (pause, 86400)]
    world = World()
    for settings, expected in steps:
        world.apply(SetSchedule("default", settings, revision=world.state.revision))
        world.fail_over()
        assert compute_max_age_seconds(config, world.state, "default") == expected + config.timing.deadline_seconds


def test_unconfigured_model_can_be_stale_from_its_first_schedule_until_that_is_deleted():
    world, pause = World(), ScheduleSettings(enabled=False)
    assert world.submit("hour-1", model="other") and world.finish()
    max_age = 60 + CONFIG.timing.deadline_seconds
    steps = [(pause, None), (ScheduleSettings(enabled=True, interval_seconds=60), max_age), (pause, max_age)]
    for settings, expected in [*steps, (None, None)]:
        world.apply(SetSchedule("other", settings, revision=world.state.revision))
        assert compute_max_age_seconds(CONFIG, world.state, "other") == expected


def test_restore_keeps_the_last_failure_although_no_version_follows_it():
    world = World(hours=(1, 2, 3))
    assert world.submit("hour-1") and world.finish()
    for name in ("hour-2", "hour-3"):
        world.apply(FailAttempt(failed_id := world.submit(name), 1, FAILED))
    world.fail_over()
    assert world.take_backup() and world.restore_backup()
    model = world.state.get_model("default")
    assert (model.last_retrain_id, model.last_outcome) == (failed_id, RetrainState.FAILED)
