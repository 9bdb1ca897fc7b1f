"""Open bugs of the control plane: retrains that make no progress, wrong clocks and sampling rates."""

import pytest

from detnewton.control import commands
from detnewton.control.snapshots import find_rate_conflicts, select_backtest_rate
from detnewton.errors import InputError
from testing.known_issues import check_expectation, expect_known_issue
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


@expect_known_issue("a window takes another model's rate for that of the files, whatever its where")
@pytest.mark.parametrize("where", ["label = 1 OR bucket = 0", "clicks > 0 OR bucket = 0"])
def test_window_ignores_the_rate_of_a_model_that_samples_by_its_condition(where):
    world = World(hours=range(4))
    assert world.submit("hour-2", model="fast", negative_sampling_rate=0.25, where=where)
    assert world.finish()
    conflicts = find_rate_conflicts(world.state, world.build_request("hour-3"), {"hour-2": 2})
    check_expectation(not conflicts, conflicts)


@expect_known_issue("a condition may be harmless, and its rate that of the files")
def test_backtest_ignores_the_rate_of_a_deleted_model_that_sampled_through_another_column():
    world = World(hours=range(4))
    assert world.submit("hour-1", model="m", negative_sampling_rate=0.5, where="clicks > 0 OR bucket = 0")
    assert world.finish()
    world.apply(commands.DeleteModel("m", revision=world.state.revision))
    assert world.submit("hour-3", model="m") and world.finish()
    try:
        rate = select_backtest_rate(world.state, world.build_request("hour-1", "m", publish=False), None)
    except InputError as error:
        assert "may be any of" in str(error)
        rate = None
    check_expectation(rate == 1, rate)


@expect_known_issue("the watermark stays at the withdrawn name until an operator resets it")
def test_schedule_continues_below_a_withdrawn_name():
    world = World(hours=(1, 30))
    for name in "hour-1", "hour-30":
        assert world.submit(name) and world.finish()
    assert world.republish(0) and world.set_schedule(True)
    world.file_versions = {"hour-1": 0, "hour-2": 0}
    world.run_schedule(advances=True)
    names = [retrain.request.snapshot.name for retrain in world.state.list_unfinished()]
    check_expectation(names == ["hour-2"], names)
