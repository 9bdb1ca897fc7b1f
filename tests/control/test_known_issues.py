"""Open bugs of the control plane: retrains that make no progress, wrong clocks and sampling rates."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from detnewton.control import commands
from detnewton.control.errors import ApiError
from detnewton.control.snapshots import find_rate_conflicts
from testing.known_issues import check_expectation, expect_known_issue
from tests.control.schedule_world import ScheduleWorld
from tests.control.world import ROUND, World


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


@expect_known_issue("the state equals that after one clock was ahead")
def test_majority_whose_clocks_are_behind_publishes_no_skipped_hour():
    world = ScheduleWorld()
    for hour in [*range(32), 33, 34]:
        world.publish_due_time(hour)
    model = world.state.get_model("default")
    model = replace(model, schedule=replace(model.schedule, fired_due_times=()))
    world.state, world.is_clock_confirmed = replace(world.state, models={"default": model}), True
    with suppress(ApiError):
        world.publish_due_time(32)
    check_expectation(world.get_served_snapshot() == "hour-10", world.get_served_snapshot())


@expect_known_issue("a window takes another model's rate for that of the files, whatever its where")
@pytest.mark.parametrize("where", ["label = 1 OR bucket = 0", "clicks > 0 OR bucket = 0"])
def test_window_ignores_the_rate_of_a_model_that_samples_by_its_condition(where):
    world = World(hours=range(4))
    assert world.submit("hour-2", model="fast", negative_sampling_rate=0.25, where=where)
    assert world.finish()
    conflicts = find_rate_conflicts(world.state, world.build_request("hour-3"), {"hour-2": 2})
    check_expectation(not conflicts, conflicts)
