"""The verdict that the end of a retrain records for its snapshot."""

import pytest

from detnewton.control.commands import FailAttempt
from detnewton.formats.reports import Outcome, RetrainState
from tests.control.world import World


def get_verdict(world):
    record = world.state.get_model("default").snapshots.get("hour-1")
    return record and record.verdict


@pytest.mark.parametrize("publish", [False, True])
@pytest.mark.parametrize("is_input_error", [False, True])
def test_input_error_of_a_publishing_retrain_is_recorded_until_the_files_are_published(is_input_error, publish):
    world, outcome = World(), Outcome(state=RetrainState.FAILED, reason="corrupt", is_input_error=is_input_error)
    world.apply(FailAttempt(world.submit("hour-1", publish=publish), 1, outcome))
    world.fail_over()
    verdict = get_verdict(world)
    assert (verdict and (verdict.cause, verdict.is_failure)) == (
        ("corrupt", True) if is_input_error and publish else None
    )
    assert world.submit("hour-1") and world.finish() and get_verdict(world) is None
