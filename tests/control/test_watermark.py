"""After a decision, only a snapshot above the watermark or a later request with `allow_older` publishes."""

import pytest

from tests.control.storage_world import PUBLISHED, REJECTED, StorageWorld, for_each_file_change, publish_hours
from tests.control.world import ROUND

WINDOW_CHANGES = [
    ([4, 3], [3], ()),
    ([4, 3], [4], ()),
    ([4, 3], [3, 2], ()),
    ([4, 3], [2, 1], ()),
    ([4, 3], [4, 2], ()),
    ([4, 3], [4, 0], ()),
    ([4], [4, 3], ()),
    ([3], [4, 3], ()),
    ([3, 2], [4, 3], ()),
    ([4, 3], [3, 2], (4,)),
    ([4, 3], [4, 2], (2,)),
    ([4, 3], [4, 3, 2], (3,)),
]


@pytest.mark.parametrize("has_later_retrain", [False, True])
@pytest.mark.parametrize(("earlier_hours", "hours", "skipped_hours"), WINDOW_CHANGES)
def test_changed_window_undoes_a_revert_only_with_a_later_allow_older(
    earlier_hours, hours, skipped_hours, has_later_retrain
):
    world, _ = publish_hours(1)
    world.set_files("hour-5", window=dict.fromkeys(earlier_hours, "key"))
    retrain_id = world.run_retrain("hour-5")
    world.set_files("hour-5", window=dict.fromkeys(hours, "key"), skipped_hours=skipped_hours)
    index = world.delay_submission("hour-5", allows_older=True)
    assert world.republish(0)
    if has_later_retrain:
        world.run_retrain("hour-3", allows_older=True)
    for has_revision in (False, True):
        # A window without new data is answered by the replaced retrain.
        assert bool(world.submit("hour-5", has_revision=has_revision)) == (set(hours) < set(earlier_hours))
        assert world.refusal is None or "--allow-older" in world.refusal
    assert not world.deliver(index) and not world.submit("hour-5", allows_older=True, has_revision=False)
    world.fire_schedule("hour-5")
    assert world.list_queued_ids() == []
    assert world.run_retrain("hour-5", allows_older=True) == retrain_id
    assert world.get_served_snapshot() == "hour-5"


@for_each_file_change
def test_changed_files_undo_a_revert_only_with_allow_older(change):
    world, retrain_id = publish_hours(1, 2)
    assert world.republish(0)
    world.set_files("hour-2", **change)
    assert world.submit("hour-2") == (False if change.keys() & {"key", "window"} else retrain_id)
    assert world.list_queued_ids() == []
    world.run_retrain("hour-2", allows_older=True)
    assert world.get_served_snapshot() == "hour-2"


@pytest.mark.parametrize("hour", [2, 3])
def test_rejected_snapshot_is_repeated_after_a_revert_only_above_the_watermark(hour):
    world, _ = publish_hours(1, 2)
    retrain_id = world.run_retrain(name := f"hour-{hour}", REJECTED, l2=1.0)
    assert world.republish(0)
    world.set_files(name, change_time=1)
    world.submit(name, l2=1.0)
    assert world.list_queued_ids() == [retrain_id] * (hour == 3)
    assert world.submit(name, l2=1.0, allows_older=True) == world.get_running_id()


def test_new_files_of_a_published_name_need_a_newer_logical_time_or_allow_older():
    world = StorageWorld()
    for time in (1, 2):
        world.set_files("latest", key=time, stated_time=time)
        world.run_retrain("latest", time=time)
    assert world.republish(0)
    world.set_files("latest", key=3)
    assert not world.submit("latest", has_revision=False) and "--allow-older" in world.refusal
    assert not world.submit("latest", allows_older=True, has_revision=False) and "?revision=" in world.refusal
    world.copy().run_retrain("latest", allows_older=True)
    world.set_files("latest", key=3, stated_time=3)
    assert world.run_retrain("latest", time=3, has_revision=False) == world.get_reported_outcome()[0]


@for_each_file_change
@pytest.mark.parametrize("origins", [{"automatic"}, {"request"}, {"automatic", "request"}], ids=["1", "2", "both"])
@pytest.mark.parametrize("source_index", [0, 1, 2], ids=["earlier", "candidate", "partial"])
def test_decision_ends_a_follow_up_or_a_correction_and_names_the_remedy(change, origins, source_index):
    world, _ = publish_hours(1)
    world.run_retrain("hour-2", l2=1.0, publish=False)
    retrain_id = world.run_retrain("hour-2", coverage=0.95)
    world.set_files("hour-2", **change)
    assert "automatic" not in origins or world.return_data()
    assert "request" not in origins or world.submit("hour-2", has_revision=False)
    assert world.get_running_id() == retrain_id
    assert world.republish(source_index) and world.list_queued_ids() == []
    assert "request" not in origins or "--allow-older" in world.get_attempt(retrain_id).reason
    assert world.get_reported_outcome() == (retrain_id, PUBLISHED)
    world.submit("hour-2")
    assert not world.return_data() and world.list_queued_ids() == []
    world.run_retrain("hour-2", allows_older=True)
    assert world.state.get_model("default").publication.version == world.version


@for_each_file_change
@pytest.mark.parametrize("is_repeated", [False, True])
def test_waiting_allow_older_does_not_undo_a_later_revert(change, is_repeated):
    world, retrain_id = publish_hours(1, 2)
    world.remove_marker("hour-2")
    assert [world.submit("hour-2", allows_older=True)] == world.list_queued_ids()
    assert world.republish(0)
    assert not is_repeated or world.submit("hour-2", allows_older=True)
    world.set_files("hour-2", **change)
    world.list_unfinished()
    assert world.get_running_id() == (retrain_id if is_repeated else None)


@pytest.mark.parametrize("hour", [2, 4])
def test_revert_ends_the_waiting_request_for_an_unpublished_snapshot_only_below_the_watermark(hour):
    world, _ = publish_hours(1, 3)
    world.remove_marker(name := f"hour-{hour}")
    retrain_id = world.submit(name, allows_older=True)
    assert world.republish(0) and world.list_queued_ids() == [retrain_id] * (hour == 4)
    if hour == 2:
        assert "--allow-older" in world.get_attempt(retrain_id).reason and world.submit(name, allows_older=True)
    world.set_files(name)
    world.list_unfinished()
    assert world.finish() and world.get_served_snapshot() == name


@pytest.mark.parametrize("is_complete", [False, True])
def test_repeated_revert_withdraws_only_an_earlier_allow_older(is_complete):
    world, retrain_id = publish_hours(1, 2)
    assert world.republish(0) and world.republish(0, is_delayed=True)
    if not is_complete:
        world.remove_marker("hour-2")
    assert world.submit("hour-2", allows_older=True)
    world.deliver(len(world.network) - 2)
    assert world.list_queued_ids() == [retrain_id]
    assert world.republish(0) and world.list_queued_ids() == []


def test_delayed_revert_does_not_undo_a_later_allow_older():
    world, _ = publish_hours(1, 2, 3)
    assert world.republish(0, is_delayed=True) and world.submit("hour-2", allows_older=True)
    assert not world.deliver(len(world.network) - 2) and "has been submitted" in world.refusal
    assert world.republish(0)


@pytest.mark.parametrize("hour", [23, 24])
def test_due_retrain_that_was_also_requested_outlasts_a_revert_only_above_the_watermark(hour):
    world, name, fields = StorageWorld(), f"hour-{hour % 24:02}", {"pattern": "hour-%H"}
    for published_hour in (22, 23):
        world.run_retrain(f"hour-{published_hour}", time=published_hour * 3600, l2=1.0, **fields)
    world.remove_marker(name)
    retrain_id = world.fire_schedule(name, time=hour * 3600, **fields)
    assert [world.submit(name, has_revision=False)] == world.list_queued_ids() == [retrain_id]
    assert world.republish(0)
    world.set_files(name)
    world.list_unfinished()
    assert world.get_running_id() == (retrain_id if hour == 24 else None)


@pytest.mark.parametrize("settings", [{}, {"l2": 1.0}])
def test_override_ends_a_repetition_of_the_replaced_retrain(settings):
    world, retrain_id = publish_hours(2, coverage=0.95)
    world.run_retrain("hour-2", REJECTED, 0.95, **settings)
    assert world.submit("hour-2") == world.get_running_id() == retrain_id
    assert world.republish(1) and world.list_queued_ids() == []


@pytest.mark.parametrize("has_expired", [False, True])
def test_chosen_partial_model_gets_a_follow_up_by_allow_older_until_the_next_revert(monkeypatch, has_expired):
    if has_expired:
        monkeypatch.setattr("detnewton.control.outcomes.RETAINED_RETRAIN_COUNT", 1)
    world, _ = publish_hours(1, 2, 3, coverage=0.99)
    assert world.republish(1) and (world.trained[1].retrain_id not in world.state.retrains) == has_expired
    world.submit("hour-2")
    assert not world.return_data() and world.list_queued_ids() == []
    assert world.submit("hour-2", allows_older=True) == world.get_running_id()
    assert world.republish(0) and world.list_queued_ids() == []


def test_request_for_a_chosen_partial_model_is_told_that_it_needs_allow_older():
    world, _ = publish_hours(1, 2, coverage=0.95)
    assert world.republish(0)
    assert not world.submit("hour-1") and "--allow-older" in world.refusal


def test_request_that_precedes_a_confirmed_revert_starts_no_follow_up():
    world, _ = publish_hours(1, 2, coverage=0.95)
    assert world.republish(0)
    index = world.delay_submission("hour-1", allows_older=True)
    assert world.republish(0)
    world.deliver(index)
    assert world.list_queued_ids() == []
    assert world.submit("hour-1", allows_older=True) == world.get_running_id()


@pytest.mark.parametrize("repetition_count", [0, 1, 2])
def test_overridden_partial_model_gets_a_follow_up_after_rejected_repetitions(repetition_count):
    world = StorageWorld()
    for _ in range(1 + repetition_count):
        retrain_id = world.run_retrain("hour-3", REJECTED, 0.95)
    index = world.delay_submission("hour-3", allows_older=True)
    assert world.republish(0)
    world.deliver(index)
    assert world.list_queued_ids() == [], "the request precedes the override"
    assert world.submit("hour-3", allows_older=True) == world.get_running_id() == retrain_id


@pytest.mark.parametrize(("model", "round_count", "attempt"), [("default", 0, 2), ("default", 1, 1), ("other", 0, 1)])
def test_republication_restarts_a_candidate_without_a_saved_round(model, round_count, attempt):
    world, _ = publish_hours(1, 2)
    candidate_id = world.submit("hour-3", publish=False, model=model)
    if round_count:
        world.commit_round(ROUND)
    assert world.republish(0)
    assert (world.get_running_id(), world.get_attempt(candidate_id).number) == (candidate_id, attempt)
