"""Requests that state their snapshot's logical time."""

import pytest

from detnewton.formats.reports import RetrainState
from tests.control.world import World


def publish_constant_name_twice():
    world = World()
    for time in 1000, 2000:
        world.write_files("latest", time)
        world.submit("latest", time=time)
        world.finish()
    return world


def test_time_is_compared_with_a_counter_only_under_its_pattern():
    world = World()
    world.submit("hour-2")
    world.finish()
    assert not world.submit("hour-1", time=1_577_836_800) and "nothing orders" in world.refusal
    assert world.submit("backfill", time=3, pattern="hour-%N")


def test_later_time_does_not_republish_reverted_files():
    world = publish_constant_name_twice()
    assert world.republish(0)
    retrain_id = world.submit("latest", time=3000)
    assert not world.finish() and "states the time 2000" in world.get_attempt(retrain_id).reason
    world.write_files("latest", 3000)
    assert world.finish()


def test_running_attempt_waits_once_the_earlier_files_return():
    world = publish_constant_name_twice()
    earlier_versions = world.file_versions
    world.write_files("latest", 3000)
    retrain_id = world.submit("latest", time=3000)
    world.file_versions, world.stated_times = earlier_versions, {"latest": 2000}
    world.list_unfinished()
    assert not world.state.list_running() and "states the time 2000" in world.get_attempt(retrain_id).reason


HOURS, WRONG_TIME = [f"2027-03-01T0{hour}" for hour in (5, 6, 7)], 2_119_500_000


@pytest.mark.parametrize("is_cancelled", [True, False])
@pytest.mark.parametrize("published_count", [1, 2])
def test_wrong_time_of_a_failed_request_is_not_applied_to_the_next_one(is_cancelled, published_count):
    world = World(hours=())
    for name in HOURS[:published_count]:
        assert world.write_files(name) and world.submit(name) and world.finish()
    assert world.write_files(HOURS[1]) and world.submit(HOURS[1], time=WRONG_TIME, allows_older=True)
    assert world.cancel() if is_cancelled else world.finish(RetrainState.FAILED)
    for name in HOURS[1:]:
        assert world.write_files(name) and world.submit(name) and world.finish()
        assert world.get_served_snapshot() == name


def test_cancelled_time_of_a_name_without_one_must_be_declared_again():
    world = World(hours=())
    assert world.write_files("spring") and world.submit("spring", time=1000) and world.finish()
    assert world.submit("summer", time=WRONG_TIME) and world.cancel()
    assert not world.submit("summer") and "--logical-time" in world.refusal


def test_cancellation_keeps_a_declared_time_that_is_in_service():
    world = World(hours=())
    assert world.write_files(HOURS[0]) and world.submit(HOURS[0], time=WRONG_TIME) and world.finish()
    assert world.submit(HOURS[0], l2=1.0) and world.cancel()
    assert world.build_request(HOURS[0]).snapshot.time.value == WRONG_TIME
