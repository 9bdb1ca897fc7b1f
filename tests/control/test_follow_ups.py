"""Further attempts of a retrain that lacked data, or whose files have other change times."""

import pytest
from msgspec.structs import replace

from detnewton.formats.reports import RetrainState
from tests.control.storage_world import FAILED, PUBLISHED, REJECTED, StorageWorld, for_each_file_change, publish_hours
from tests.control.world import CONFIG


def get_served_coverage(world):
    return world.state.get_model("default").publication.coverage


@pytest.mark.parametrize("sender", ["plain", "operator", "delayed copy", "schedule"])
def test_partial_retrain_is_repeated_for_an_operator_but_not_for_a_delayed_copy(sender):
    world, retrain_id = publish_hours(2, coverage=0.95)
    for _ in range(2):
        if is_repeated := sender in ("plain", "operator"):
            assert world.submit("hour-2", has_revision=sender == "operator")
        else:
            assert world.fire_schedule("hour-2") if sender == "schedule" else world.deliver(0)
    attempt = world.get_attempt(retrain_id)
    assert (attempt.number, attempt.is_follow_up) == (1 + is_repeated, is_repeated)
    assert world.list_queued_ids() == [retrain_id] * is_repeated


@pytest.mark.parametrize("replacement", ["revert", "hour-2", "hour-3"])
def test_automatic_follow_up_ends_when_the_partial_model_is_replaced(replacement):
    world, partial_id = publish_hours(1, 2, coverage=0.95)
    world.remove_marker("hour-4")
    partial, waiting_id = world.get_attempt(partial_id), world.submit("hour-4")
    assert world.return_data() and world.list_queued_ids() == [partial_id, waiting_id]
    if replacement == "revert":
        assert world.republish(0) and world.fire_schedule("hour-2")
    else:
        assert world.submit(replacement, l2=1.0)
        world.yield_running_retrain()
        world.finish()
    assert (world.get_attempt(partial_id), world.list_queued_ids()) == (partial, [waiting_id])
    assert world.get_reported_outcome()[1] is PUBLISHED


@for_each_file_change
@pytest.mark.parametrize("is_automatic", [False, True])
def test_only_a_requested_correction_may_lower_the_coverage(change, is_automatic):
    world, retrain_id = publish_hours(2, coverage=0.95)
    assert world.return_data() if is_automatic else world.submit("hour-2")
    world.set_files("hour-2", **change)
    world.list_unfinished()
    world.finish(coverage=0.92)
    is_published = not is_automatic and bool(change.keys() & {"key", "window"})
    assert get_served_coverage(world) == (0.92 if is_published else 0.95)
    assert world.get_reported_outcome() == (retrain_id, PUBLISHED if is_published or is_automatic else FAILED)
    assert world.return_data() and world.finish()
    assert (get_served_coverage(world), world.get_reported_outcome()) == (1, (retrain_id, PUBLISHED))


@pytest.mark.parametrize("ending", ["failure", "cancellation", "late cancellation"])
def test_only_lower_coverage_permits_another_automatic_follow_up(ending):
    world, retrain_id = publish_hours(2, coverage=0.95)
    world.run_retrain("hour-2", coverage=0.92)
    assert world.list_partial_ids() == [retrain_id]
    assert ending == "late cancellation" or world.return_data()
    assert world.finish(FAILED) if ending == "failure" else world.cancel_retrain(retrain_id)
    assert world.list_partial_ids() == []


def test_abandoned_follow_up_keeps_the_retrain_and_its_reported_outcome_consistent():
    world, retrain_id = publish_hours(2, coverage=0.95)
    world.run_retrain("hour-2", coverage=0.92)
    assert world.return_data() and world.finish(coverage=0.93)
    assert world.get_reported_outcome() == (retrain_id, world.get_attempt(retrain_id).state)


@pytest.mark.parametrize("follow_up_state", [PUBLISHED, REJECTED])
@pytest.mark.parametrize("state", [REJECTED, FAILED, None])
@pytest.mark.parametrize("name", ["hour-2", "hour-3"])
def test_automatic_follow_up_keeps_the_outcome_of_a_later_request(name, state, follow_up_state):
    world, partial_id = publish_hours(2, coverage=0.95)
    expected = (world.run_retrain(name, state, l2=1.0), state) if state else (partial_id, follow_up_state)
    assert world.return_data() and world.finish(follow_up_state)
    assert world.get_reported_outcome() == expected
    assert (get_served_coverage(world) == 1) == (follow_up_state is PUBLISHED)


def test_rejected_follow_up_replaces_the_outcome_of_a_cancelled_request():
    world, partial_id = publish_hours(2, coverage=0.95)
    assert world.cancel_retrain(world.submit("hour-9"))
    assert world.return_data() and world.finish(REJECTED)
    assert world.get_reported_outcome() == (partial_id, REJECTED)


@pytest.mark.parametrize("key", ["original", "corrected"])
def test_follow_up_of_corrected_files_replaces_the_rejection_of_the_old_ones(key):
    world, partial_id = publish_hours(2, coverage=0.95)
    rejected_id = world.run_retrain("hour-2", REJECTED, l2=10.0)
    world.set_files("hour-2", key)
    assert world.return_data() and world.finish()
    assert world.get_reported_outcome() == ((partial_id, PUBLISHED) if key == "corrected" else (rejected_id, REJECTED))


@pytest.mark.parametrize("is_follow_up_queued", [False, True])
@pytest.mark.parametrize("coverage", [0.92, 0.96])
def test_follow_ups_have_the_deadline_of_the_last_request(is_follow_up_queued, coverage):
    world, retrain_id = publish_hours(2, coverage=0.95)
    assert not is_follow_up_queued or world.return_data()
    world.now += 5000
    world.run_retrain("hour-2", coverage=coverage, has_revision=False)
    world.now += 100
    world.set_files("hour-2", window={0: "corrected"})
    assert world.return_data() and world.finish(coverage=0.97)
    remaining_seconds = CONFIG.timing.deadline_seconds - 100
    assert [world.list_partial_ids(remaining_seconds + offset) for offset in (-1, 0)] == [[retrain_id], []]


@pytest.mark.parametrize("publish", [False, True])
def test_request_starts_follow_ups_until_one_has_all_data(publish):
    world = StorageWorld()
    retrain_id = world.run_retrain("hour-3", REJECTED, 0.95, publish=publish)
    assert not publish or (world.fire_schedule("hour-3"), world.list_queued_ids()) == (retrain_id, [])
    for number, coverage in ((2, 0.95), (3, 1.0)):
        assert world.submit("hour-3", publish=publish) == world.run_retrain(
            "hour-3", REJECTED, coverage, publish=publish
        )
        attempt = world.get_attempt(retrain_id)
        assert (attempt.number, attempt.is_follow_up) == (number, True)
        assert attempt.state is (REJECTED if publish else RetrainState.CANDIDATE)
    assert (world.submit("hour-3", publish=publish), world.list_queued_ids()) == (retrain_id, [])


def test_follow_up_does_not_undo_a_later_hour():
    world = StorageWorld()
    world.run_retrain("hour-3", REJECTED, 0.95)
    world.run_retrain("hour-4")
    assert not world.submit("hour-3") and "'hour-3' is older than 'hour-4'" in world.refusal


@pytest.mark.parametrize("is_reverted", [False, True])
@pytest.mark.parametrize("retained_count", [1, 100])
def test_published_follow_up_is_not_repeated(monkeypatch, retained_count, is_reverted):
    monkeypatch.setattr("detnewton.control.outcomes.RETAINED_RETRAIN_COUNT", retained_count)
    world, _ = publish_hours(2)
    retrain_id = world.run_retrain("hour-3", REJECTED, 0.95)
    assert world.run_retrain("hour-3") == retrain_id
    assert not is_reverted or world.republish(0)
    assert world.cancel_retrain(world.submit("hour-4"))
    has_expired = is_reverted and retained_count == 1
    assert (world.submit("hour-3"), world.list_queued_ids()) == (False if has_expired else retrain_id, [])


@pytest.mark.parametrize(("state", "publish"), [(PUBLISHED, True), (REJECTED, True), (PUBLISHED, False)])
def test_only_other_change_times_start_a_follow_up(state, publish):
    world = StorageWorld()
    retrain_id = world.run_retrain("hour-2", state, publish=publish)
    assert (world.submit("hour-2", publish=publish), world.list_queued_ids()) == (retrain_id, [])
    world.set_files("hour-2", change_time=1)
    for _ in range(2):
        assert world.submit("hour-2", publish=publish) == world.get_running_id() == retrain_id
    assert (world.get_attempt(retrain_id).number, world.get_attempt(retrain_id).is_follow_up) == (2, True)


def test_follow_up_does_not_undo_a_later_request():
    world, retrain_id = publish_hours(2)
    world.remove_marker("backfill")
    waiting_id = world.submit("backfill", allows_older=True)
    world.set_files("hour-2", change_time=1)
    world.run_retrain("hour-2")
    assert world.list_queued_ids() == [waiting_id]
    later_id = world.submit("hour-2", l2=0.1)
    world.set_files("hour-2", change_time=2)
    assert (world.submit("hour-2"), world.list_queued_ids()) == (retrain_id, [later_id, waiting_id])


def observe_correction(world, retrain_id, **changes):
    files = replace(world.set_files("hour-2", key="corrected"), **changes)
    world.apply(corrections={(retrain_id, world.get_attempt(retrain_id).number): files})
    return world.list_queued_ids() == [retrain_id]


def test_correction_after_a_publication_starts_a_follow_up_until_the_requests_deadline():
    world, retrain_id = publish_hours(2)
    assert observe_correction(world, retrain_id) and world.finish()
    assert world.state.get_model("default").publication.snapshot_key == "hour-2/corrected"
    assert not observe_correction(world, retrain_id)
    world.now += CONFIG.timing.deadline_seconds
    assert not observe_correction(world, retrain_id, digest="corrected again")


def test_imported_attempt_without_a_digest_gets_no_follow_up():
    world = StorageWorld()
    world.listings = {"hour-2": replace(world.set_files("hour-2"), digest="", window_keys={})}
    assert not observe_correction(world, world.run_retrain("hour-2"), snapshot_key="hour-2/original")


def test_retrain_that_has_missed_its_deadline_gets_one_follow_up_for_a_correction():
    world = StorageWorld()
    retrain_id = world.submit("hour-2")
    world.now += 2 * CONFIG.timing.deadline_seconds
    assert world.finish() and observe_correction(world, retrain_id)


@pytest.mark.parametrize("obstacle", ["revert", "pause", "newer retrain", "newer model"])
def test_correction_starts_no_follow_up_against_a_decision_or_a_later_retrain(obstacle):
    world, retrain_id = publish_hours(1, 2)
    if obstacle == "revert":
        assert world.republish(0)
    elif obstacle == "pause":
        assert world.set_schedule(True) and world.set_pause(True)
    else:
        assert world.submit("hour-3") and (obstacle == "newer retrain" or world.finish())
    observe_correction(world, retrain_id)
    assert retrain_id not in world.list_queued_ids()


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"file_count": 3}, True),
        ({"file_count": 1}, False),
        ({"older_file_count": 1}, False),
        ({"window_keys": {}}, False),
        ({"window_keys": {"hour-1": "late"}, "older_file_count": 1}, True),
    ],
    ids=str,
)
def test_automatic_follow_up_drops_no_file(changes, expected):
    world, counts = StorageWorld(), {"file_count": 2, "older_file_count": 2}
    world.listings = {"hour-2": replace(world.set_files("hour-2"), **counts)}
    assert observe_correction(world, world.run_retrain("hour-2"), **counts | changes) == expected
