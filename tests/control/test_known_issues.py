"""Open bugs of the control plane: retrains and schedules that make no progress."""

from detnewton.config.coordinator import ScheduleSettings
from detnewton.control import commands
from detnewton.nodes.coordinator.reporting.status import compute_max_age_seconds
from testing.known_issues import check_expectation, expect_known_issue
from tests.control.world import CONFIG, ROUND, World


@expect_known_issue("each revert starts another attempt")
def test_revert_keeps_the_rounds_of_a_running_retrain():
    world = World(hours=(1, 2, 3))
    for name in "hour-1", "hour-2":
        assert world.submit(name) and world.finish()
    retrain_id = world.submit("hour-3")
    world.apply(commands.CommitRound(retrain_id, world.get_attempt(retrain_id).number, ROUND))
    assert len(world.get_attempt(retrain_id).rounds) == 1
    assert world.republish(0)
    attempt = world.get_attempt(retrain_id)
    assert attempt.state == "running"
    check_expectation(len(attempt.rounds) == 1, attempt.reason)


@expect_known_issue("a disabled schedule of an unconfigured model does not count as periodic")
def test_model_whose_schedule_was_disabled_through_the_api_has_a_maximum_age():
    world = World()
    assert world.submit("hour-1", model="other") and world.finish()
    assert world.send(commands.SetSchedule("other", ScheduleSettings(enabled=True, interval_seconds=60)))
    expected = compute_max_age_seconds(CONFIG, world.state, "other")
    assert expected is not None
    assert world.send(commands.SetSchedule("other", ScheduleSettings(enabled=False)))
    max_age_seconds = compute_max_age_seconds(CONFIG, world.state, "other")
    check_expectation(max_age_seconds == expected, max_age_seconds)
