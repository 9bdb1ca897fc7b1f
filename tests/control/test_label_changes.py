"""A model's label changes only while a request with `allow_label_change` stands."""

import pytest

from detnewton.control.attempts import decide_outcome
from detnewton.control.commands import FireSchedule
from detnewton.control.errors import ApiError
from detnewton.formats.reports import Outcome
from tests.control.storage_world import PUBLISHED, StorageWorld, publish_hours


def test_schedule_does_not_preempt_the_label_of_a_waiting_first_retrain():
    world = StorageWorld()
    world.remove_marker("hour-2")
    world.submit("hour-2", label="sale")
    with pytest.raises(ApiError, match="predicts the label 'sale'"):
        world.apply(FireSchedule(world.build_request("hour-1"), world.list_files("hour-1"), world.now))


@pytest.mark.parametrize("name", ["hour-2", "hour-3"])
def test_request_may_follow_or_supersede_a_permitted_change_of_the_label(name):
    world, _ = publish_hours(1)
    world.submit("hour-2")
    world.submit("hour-2", label="sale", allows_label_change=True)
    retrain_id = world.submit(name, label="sale", l2=1.0)
    while world.finish():
        pass
    assert world.get_reported_outcome() == (retrain_id, PUBLISHED)


def test_cancellation_withdraws_the_permission_from_the_requests_that_relied_on_it():
    world, _ = publish_hours(1)
    permitted_id = world.submit("hour-1", label="sale", allows_label_change=True)
    other_id = world.submit("hour-1", label="sale", l2=1.0)
    assert world.cancel_retrain(permitted_id)
    with pytest.raises(ApiError, match="predicts the label 'label'"):
        decide_outcome(world.state, other_id, Outcome(state=PUBLISHED, reason=""), 1.0)
