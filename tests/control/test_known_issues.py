"""Open bugs of the control plane: retrains that make no progress."""

from detnewton.control import commands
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
