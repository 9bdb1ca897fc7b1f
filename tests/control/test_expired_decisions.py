"""What a retrain's expiry must not forget, and a pause's effect on follow-ups."""

import pytest

from detnewton.control.state import Origin
from detnewton.formats.reports import RetrainState
from tests.control.expiring_world import DUE_SNAPSHOT, ExpiringWorld
from tests.control.world import World


@pytest.mark.parametrize("is_scheduled", [True, False])
def test_expired_cancellation_holds_until_a_later_request(is_scheduled):
    world = ExpiringWorld()
    assert world.write_files("hour-01", 3600) and world.set_schedule(True, "hour-%H")
    assert world.run_schedule() if is_scheduled else world.submit("hour-01", **DUE_SNAPSHOT)
    assert world.cancel() and world.expire_retrains()
    world.fail_over()
    assert world.run_schedule(advances=True) and not world.state.list_unfinished()
    assert not world.submit("hour-01", **DUE_SNAPSHOT, has_revision=False) and "was cancelled" in world.refusal
    assert world.submit("hour-01", **DUE_SNAPSHOT) and world.finish()
    assert not world.state.get_model("default").expired_cancellations


def test_revert_to_an_expired_retrain_without_a_stored_time_keeps_the_due_retrain():
    """`World` describes its versions as release 0.5.0 stored them."""
    world = ExpiringWorld()
    for time in (3600, 7200, 10_800):
        assert world.write_files("latest", time) and world.submit("latest", time=time) and world.finish()
    assert world.trained[0].retrain_id not in world.state.retrains
    assert (due_id := world.submit("latest", time=14_400)) and world.republish(0)
    assert world.get_attempt(due_id).state is RetrainState.PENDING
    assert world.write_files("latest", 14_400) and world.finish()
    assert world.state.get_model("default").publication.retrain_id == due_id


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize("is_command", [False, True])
def test_follow_up_waits_for_the_end_of_a_pause(is_command, is_running):
    def set_pause(is_paused):
        return world.set_pause(is_paused) if is_command else world.set_schedule(not is_paused)

    world = World()
    assert world.set_schedule(True) and world.run_schedule() and world.finish(coverage=0.95)
    [retrain_id] = world.state.retrains
    assert not is_running or world.return_data()
    assert set_pause(True) and not world.return_data()
    assert world.get_attempt(retrain_id).state is RetrainState.PUBLISHED
    assert set_pause(False) and world.return_data() and world.get_attempt(retrain_id).origin is Origin.RETURNED_DATA
    assert world.submit("hour-2") and set_pause(True) and world.finish()
