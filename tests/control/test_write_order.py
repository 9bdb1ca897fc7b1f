"""Sequences of writes, each of which `OrderedWorld` also checks against the sequential model."""

import pytest

from detnewton.control.commands import OperatorDecision, PublishVersion, RecordContent
from detnewton.formats.reports import RetrainState
from tests.control.ordered_world import OrderedWorld
from tests.control.world import World


@pytest.fixture
def world():
    world = OrderedWorld()
    assert world.submit("hour-1") and world.finish()
    return world


def finish_retrains(world):
    """Return the snapshot and the `l2` in service."""
    while world.finish():
        world.check_queue()
    return world.observe_model().in_service


def test_repetition_ends_the_earlier_request_for_its_snapshot(world):
    expected, earlier_id = finish_retrains(world), world.submit("hour-1", l2=1.0)
    assert world.submit("hour-1") and finish_retrains(world) == expected
    assert "a later request" in world.get_attempt(earlier_id).reason


@pytest.mark.parametrize("allows_older", [False, True])
def test_repetition_ends_a_queued_rollback_only_with_allow_older(world, allows_older):
    assert world.submit("hour-2") and world.finish() and world.submit("hour-1", allows_older=True)
    assert world.submit("hour-2", allows_older=allows_older)
    assert finish_retrains(world)[0] == ("hour-2" if allows_older else "hour-1")


def test_delayed_request_is_refused_after_a_repetition_while_the_next_snapshot_is_awaited(world):
    assert world.submit("hour-3") and world.submit("hour-1", l2=1.0, is_delayed=True) and world.submit("hour-1")
    assert not world.deliver(2) and "delayed copy" in world.refusal


def test_deletion_of_an_unknown_model_refuses_its_delayed_first_request():
    world = OrderedWorld()
    assert world.submit("hour-1", is_delayed=True) and world.delete_model()
    assert not world.deliver(0) and "has been deleted" in world.refusal


def test_repeated_deletion_succeeds_until_the_model_is_created_again(world):
    assert world.delete_model() and world.deliver(1)
    assert world.submit("hour-1") and not world.deliver(1)


def test_deletion_succeeds_after_the_publication_of_an_earlier_request(world):
    assert world.submit("hour-2") and world.delete_model(is_delayed=True) and world.finish()
    assert world.deliver(2) and finish_retrains(world) is None


def test_deletion_succeeds_after_a_due_time(world):
    assert world.set_schedule(True) and world.delete_model(is_delayed=True) and world.run_schedule()
    assert world.deliver(2) and finish_retrains(world) is None


def test_cancellation_without_a_revision_outlasts_a_pause(world):
    assert world.set_schedule(True) and world.run_schedule() and world.set_pause(True)
    assert world.cancel_scheduled(has_revision=False) and world.set_pause(False)
    world.run_schedule()
    assert finish_retrains(world)[0] == "hour-1"


def test_delayed_disabled_settings_do_not_undo_a_resumption(world):
    assert world.set_schedule(True) and world.set_schedule(False, is_delayed=True) and world.set_pause(False)
    assert not world.deliver(2) and "paused or resumed" in world.refusal


def test_delayed_revert_does_not_undo_a_reset_that_changed_nothing(world):
    assert world.submit("hour-2") and world.finish() and world.republish(0, is_delayed=True)
    assert world.reset_watermark() and not world.deliver(2)


def test_delayed_override_is_refused_after_a_later_decision(world):
    assert world.submit("hour-2") and world.finish(RetrainState.REJECTED) and world.republish(-1, is_delayed=True)
    assert world.republish(0) and not world.deliver(2) and "delayed copy" in world.refusal


def test_concurrent_independent_writes_are_all_accepted():
    world = World(hours=(1, 2, 3))
    assert world.submit("hour-1") and world.finish() and world.set_schedule(True)
    first_index = len(world.network)
    for l2 in (1.0, 2.0):
        world.submit("hour-1", publish=False, l2=l2, is_delayed=True)
    for hour in (2, 3):
        world.submit(f"hour-{hour}", is_delayed=True)
        world.submit(f"hour-{hour}", model="other", is_delayed=True)
    world.set_pause(True, is_delayed=True)
    assert all(world.deliver(index) for index in range(first_index, len(world.network))), world.refusal


@pytest.mark.parametrize("decision", [OperatorDecision.REVERT, OperatorDecision.PROMOTION])
def test_only_a_promotion_must_keep_the_label(decision):
    world = World()
    assert world.submit("hour-1", publish=False) and world.finish() and world.republish(0)
    assert world.submit("hour-2", label="other", allows_label_change=True) and world.finish()
    source = world.trained[0]
    assert world.send(PublishVersion(decision, source, source.version, 0)) == (decision is OperatorDecision.REVERT)


@pytest.mark.parametrize("is_revert_first", [True, False])
def test_revert_and_plain_repetition_succeed_in_either_order(world, is_revert_first):
    expected = finish_retrains(world)
    assert world.submit("hour-2") and world.finish() and world.republish(0, is_delayed=not is_revert_first)
    assert (retrain_id := world.submit("hour-2", has_revision=False))
    assert is_revert_first or world.deliver(2), world.refusal
    assert finish_retrains(world) == expected and world.get_attempt(retrain_id).state == "published"


@pytest.mark.parametrize("options", [{}, {"allows_older": True, "has_revision": False}])
def test_delayed_revert_is_refused_after_a_repetition_with_a_revision_or_allow_older(world, options):
    assert world.submit("hour-2") and world.finish() and world.republish(0, is_delayed=True)
    assert world.submit("hour-2", **options)
    assert not world.deliver(2) and "delayed copy" in world.refusal


def test_delayed_revert_to_other_settings_is_refused_after_a_repetition(world):
    assert world.submit("hour-1", l2=1.0) and world.finish() and world.republish(0, is_delayed=True)
    assert world.submit("hour-1", l2=1.0, has_revision=False)
    assert not world.deliver(2) and "delayed copy" in world.refusal


@pytest.mark.parametrize("has_revision", [False, True])
def test_repetition_that_waits_for_the_workers_refuses_a_delayed_revert_only_with_a_revision(has_revision):
    world = World()

    def record_content(retrain_id):
        world.apply(RecordContent(retrain_id, world.get_attempt(retrain_id).number, "content", world.state.revision))

    for name in "hour-1", "hour-2":
        record_content(world.submit(name))
        assert world.finish()
    assert world.republish(0, is_delayed=True)
    record_content(retrain_id := world.submit("hour-2", has_revision=has_revision))
    assert world.get_attempt(retrain_id).state == "published"
    assert world.deliver(2) != has_revision
