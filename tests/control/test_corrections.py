"""Requests that correct a running retrain, or that belong to another series."""

import pytest

from detnewton.control.commands import RecordContent
from detnewton.formats.reports import RetrainState
from tests.control.storage_world import StorageWorld, for_each_file_change
from tests.control.world import World


@for_each_file_change
def test_request_during_a_retrain_publishes_its_own_files(change):
    world = StorageWorld()
    retrain_id = world.submit("hour-2", window=2)
    files = world.set_files("hour-2", **change)
    assert world.submit("hour-2", window=2) == retrain_id
    attempt = world.get_attempt(retrain_id)
    assert (attempt.files, attempt.number) == (files, 2 if change else 1)


def test_late_request_of_an_abandoned_series_is_refused():
    world = StorageWorld()
    world.run_retrain("hour-7")
    world.run_retrain("dt=2027-01-07", allows_older=True)
    world.run_retrain("dt=2027-01-08")
    assert not world.submit("hour-8") and "nothing orders" in world.refusal
    assert world.republish(1)
    assert not world.submit("hour-8")


def record_content(world, retrain_id, digest="content"):
    world.apply(RecordContent(retrain_id, world.get_attempt(retrain_id).number, digest, world.state.revision))


def choose_second_hour(outcome):
    """Return a world without a root, in which an operator has chosen the model of hour-2, and that retrain's id."""
    world = World()
    for name, state in (("hour-1", RetrainState.PUBLISHED), ("hour-2", outcome)):
        record_content(world, retrain_id := world.submit(name))
        assert world.finish(state)
    assert world.republish(-1)
    return world, retrain_id


@pytest.mark.parametrize("has_revision", [True, False])
@pytest.mark.parametrize("outcome", [RetrainState.REJECTED, RetrainState.PUBLISHED])
@pytest.mark.parametrize(("digest", "expected"), [("content", "published"), ("corrected", "failed")])
def test_repetition_of_a_chosen_model_needs_allow_older_only_for_other_content(has_revision, outcome, digest, expected):
    world, retrain_id = choose_second_hour(outcome)
    version = world.version
    assert world.submit("hour-2", has_revision=has_revision), world.refusal
    record_content(world, retrain_id, digest)
    attempt = world.get_attempt(retrain_id)
    assert attempt.state == expected and ("--allow-older" in attempt.reason) == (expected == "failed")
    assert world.state.get_model("default").publication.version == version


def test_repetition_of_a_chosen_model_ends_no_queued_rollback():
    world, _ = choose_second_hour(RetrainState.REJECTED)
    rollback_id = world.submit("hour-1", allows_older=True)
    assert not world.submit("hour-2") and world.get_attempt(rollback_id).state == "running"
