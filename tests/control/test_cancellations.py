"""A cancellation ends its retrain whatever the files are, and only a request that knows of it starts that again."""

import pytest

from detnewton.control.commands import SkipSnapshots
from detnewton.validation.ledger import ValidationResult
from tests.control.storage_world import REJECTED, StorageWorld, for_each_file_change, publish_hours


@pytest.fixture
def world():
    return StorageWorld()


@pytest.mark.parametrize("is_complete", [False, True])
def test_cancellation_ends_a_shortened_window_and_its_repetition(world, is_complete):
    retrain_id = world.submit("hour-3")
    verdicts = {"hour-0": ValidationResult("original", "unusable")}
    world.apply(SkipSnapshots(retrain_id, 1, verdicts, False, None, world.set_files("hour-3", skipped_hours=(0,))))
    world.set_files("hour-3")
    other_ids = [world.submit("hour-3", l2=1.0), world.submit("hour-3", publish=False)]
    index = world.delay_cancellation(retrain_id)
    if not is_complete:
        world.remove_marker("hour-3")
    assert world.submit("hour-3") == retrain_id and world.get_attempt(retrain_id).number == 2
    assert not world.deliver(index) and "submitted again" in world.refusal
    assert world.cancel_retrain(retrain_id) and world.list_queued_ids() == other_ids


@for_each_file_change
@pytest.mark.parametrize("was_complete", [False, True])
def test_cancellation_ends_a_repetition_with_any_files(world, change, was_complete):
    if not was_complete:
        world.remove_marker("hour-2")
    retrain_id = world.submit("hour-2")
    world.set_files("hour-2", **change)
    assert world.submit("hour-2", has_revision=False) == retrain_id == world.get_running_id()
    assert world.cancel_retrain(retrain_id) and world.list_queued_ids() == []


@pytest.mark.parametrize("has_revision", [False, True])
def test_delayed_cancellation_does_not_end_a_later_request_for_corrected_files(world, has_revision):
    index = world.delay_cancellation(retrain_id := world.submit("hour-2"))
    world.set_files("hour-2", "corrected")
    assert world.submit("hour-2", has_revision=has_revision)
    assert not world.deliver(index) and "submitted again" in world.refusal
    assert not world.cancel_retrain(retrain_id, has_revision=False)
    assert world.list_queued_ids() == [retrain_id]


@for_each_file_change
@pytest.mark.parametrize("is_complete", [False, True])
def test_repetition_outlasts_a_cancellation_only_if_it_was_sent_after_it(world, change, is_complete):
    retrain_id = world.submit("hour-2")
    world.remove_marker("hour-2")
    assert world.submit("hour-2", has_revision=False)
    index = world.delay_submission("hour-2")
    assert world.cancel_retrain(retrain_id)
    if is_complete:
        world.set_files("hour-2", **change)
    assert not world.deliver(index) and "was cancelled" in world.refusal
    assert not world.submit("hour-2", has_revision=False) and "was cancelled" in world.refusal
    assert world.list_queued_ids() == [] and world.submit("hour-2")
    world.set_files("hour-2", **change)
    world.list_unfinished()
    assert world.get_running_id() == retrain_id


@pytest.mark.parametrize("has_other_files", [False, True])
def test_second_cancellation_ends_a_resubmission_unless_it_was_sent_before_it(world, has_other_files):
    retrain_id = world.submit("hour-2")
    assert world.cancel_retrain(retrain_id, has_revision=False)
    index = world.delay_cancellation(retrain_id)
    world.remove_marker("hour-2")
    if has_other_files:
        world.set_files("hour-2", change_time=1)  # A first manifest, too, changes only the digest.
    assert world.submit("hour-2")
    assert not world.deliver(index) and world.list_queued_ids() == [retrain_id]
    assert world.cancel_retrain(retrain_id) and world.list_queued_ids() == []


@pytest.mark.parametrize("is_cancelled", [False, True])
@pytest.mark.parametrize("was_complete", [False, True])
def test_resumed_schedule_does_not_repeat_a_cancelled_retrain(world, was_complete, is_cancelled):
    if not was_complete:
        world.remove_marker("hour-2")
    retrain_id = world.fire_schedule("hour-2")
    assert world.set_schedule(False) and world.list_queued_ids() == []
    if is_cancelled:
        assert world.cancel_retrain(retrain_id)
    world.set_files("hour-2")
    world.fire_schedule("hour-2")
    assert world.list_queued_ids() == [retrain_id] * (not is_cancelled)


@for_each_file_change
def test_schedule_does_not_repeat_a_cancelled_retrain_with_any_files(world, change):
    assert world.cancel_retrain(world.submit("hour-2"))
    world.set_files("hour-2", **change)
    world.fire_schedule("hour-2")
    assert world.list_queued_ids() == []


@pytest.mark.parametrize("is_rejected", [False, True])
def test_cancelled_follow_up_is_restarted_only_by_a_later_request(is_rejected):
    world, _ = publish_hours(1)
    retrain_id = world.run_retrain("hour-2", *(REJECTED, 0.95) * is_rejected)
    world.set_files("hour-2", change_time=int(not is_rejected))
    assert world.submit("hour-2") == world.get_running_id()
    submission_index, cancellation_index = world.delay_submission("hour-2"), world.delay_cancellation(retrain_id)
    assert world.deliver(cancellation_index)
    world.fire_schedule("hour-2")
    assert world.list_queued_ids() == []
    assert not world.deliver(submission_index) and "was cancelled" in world.refusal
    assert world.submit("hour-2") == world.get_running_id() == retrain_id
    assert not world.deliver(cancellation_index) and "submitted again" in world.refusal
