"""The storage and the retention of the designated workers' listings."""

from detnewton.control.commands import RecordContent, RestoreCluster
from detnewton.control.documents import StateDecoder, encode_changes
from detnewton.control.transitions import apply_command
from detnewton.formats.reports import RetrainState
from detnewton.formats.shard_listings import ShardListing, ShardSeal
from detnewton.formats.splits import FileEntry
from tests.control.world import CONFIG, World

LISTING = ShardListing("s", [FileEntry(0, "s", "s/0", 1, False, "1")], {"s/0": "paged:1:a"})


def seal_retrain(world, snapshot):
    retrain_id = world.submit(snapshot)
    number = world.get_attempt(retrain_id).number
    seal = ShardSeal(attempt_number=number, request_revision=1, listings={"catalog": {"s": LISTING}})
    world.apply(RecordContent(retrain_id, number, "content", 0, seal))
    return retrain_id


def test_seal_is_stored_and_ends_with_a_restore():
    world = World(hours=(1,))
    retrain_id = seal_retrain(world, "hour-1")
    seals = StateDecoder().decode_state(encode_changes(None, world.state)).shard_seals
    assert seals[retrain_id].listings == {"catalog": {"s": LISTING}}
    assert not apply_command(world.state, RestoreCluster("other", {}), CONFIG, 0.0).shard_seals


def test_seal_lasts_while_its_retrain_is_unfinished_or_in_service():
    world = World(hours=(1, 2, 3))
    first_id = seal_retrain(world, "hour-1")
    world.finish()
    second_id = seal_retrain(world, "hour-2")
    assert world.state.shard_seals.keys() == {first_id, second_id}
    world.finish(RetrainState.REJECTED)
    assert world.state.shard_seals.keys() == {first_id}
    third_id = seal_retrain(world, "hour-3")
    world.finish()
    assert world.state.shard_seals.keys() == {third_id}
