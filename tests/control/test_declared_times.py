"""Requests that state their snapshot's logical time."""

from detnewton.control.state import FileSet
from tests.control.world import World


def publish_constant_name_twice():
    world = World()
    for time in 1000, 2000:
        world.write_files("latest")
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
    assert not world.finish() and "still has the files" in world.get_attempt(retrain_id).reason
    world.write_files("latest")
    assert world.finish()


def test_running_attempt_waits_once_the_earlier_files_return():
    world = publish_constant_name_twice()
    earlier_versions = world.file_versions
    world.write_files("latest")
    retrain_id = world.submit("latest", time=3000)
    world.file_versions = earlier_versions
    world.list_unfinished()
    assert not world.state.list_running() and "still has the files" in world.get_attempt(retrain_id).reason


def test_recurring_name_is_trained_again_if_the_leader_cannot_list_its_files():
    world = World()
    world.list_files = lambda name: FileSet(snapshot_key="configured shards", digest="configured shards")
    for time in 1000, 2000:
        assert world.submit("latest", time=time) and world.finish()
