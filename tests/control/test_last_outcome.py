"""The outcome that `status` and the metrics show for a model."""

import pytest

from detnewton.formats.reports import RetrainState
from tests.control.world import World


@pytest.mark.parametrize(
    ("failed_snapshot", "expected"), [("hour-1", RetrainState.PUBLISHED), ("hour-2", RetrainState.FAILED)]
)
def test_repeated_request_for_the_model_in_service_ends_only_its_own_snapshots_failure(failed_snapshot, expected):
    world = World()
    assert world.submit("hour-1") and world.finish()
    assert world.submit(failed_snapshot, l2=5.0) and world.finish(RetrainState.FAILED)
    assert world.submit("hour-1")
    assert not world.state.list_unfinished()
    assert world.state.get_model("default").last_outcome is expected
