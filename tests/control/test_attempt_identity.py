"""No attempt gets the retrain id and the number of an earlier one."""

import pytest

from detnewton.control import commands, outcomes
from detnewton.control.errors import StaleRoundError
from detnewton.formats.reports import Outcome, RetrainState
from tests.control.world import ROUND, World


def delete_model(world):
    assert world.send(commands.DeleteModel("default"))


def expire_retrain(world):
    assert world.cancel()
    for l2 in (1.0, 2.0):
        assert world.submit("hour-1", l2=l2) and world.finish(RetrainState.FAILED)


@pytest.mark.parametrize("discard_retrain", [delete_model, expire_retrain])
def test_runner_of_a_discarded_retrain_does_not_change_its_successor(discard_retrain, monkeypatch):
    monkeypatch.setattr(outcomes, "RETAINED_RETRAIN_COUNT", 1)
    world, stale_numbers = World(), []
    for _ in range(3):
        retrain_id = world.submit("hour-1")
        assert world.state.retrains[retrain_id].attempt_ordinal == 1
        state = world.state
        for number in stale_numbers:
            with pytest.raises(StaleRoundError):
                world.apply(commands.CommitRound(retrain_id, number, ROUND))
            world.apply(commands.FailAttempt(retrain_id, number, Outcome(state=RetrainState.FAILED, reason="")))
        assert world.state == state
        stale_numbers.append(world.get_attempt(retrain_id).number)
        assert world.write_files("hour-1") and world.state.retrains[retrain_id].attempt_ordinal == 2
        stale_numbers.append(world.get_attempt(retrain_id).number)
        discard_retrain(world)
        assert retrain_id not in world.state.retrains
        world.fail_over()
