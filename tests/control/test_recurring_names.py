"""The order of requests and of scheduled retrains whose names recur."""

import pytest
from msgspec.structs import replace

from detnewton.control import commands
from detnewton.control.errors import ApiError
from detnewton.control.planning import YIELD_SECONDS, Activity, list_partial_retrains
from detnewton.formats.reports import RetrainState
from tests.control.schedule_world import ScheduleWorld, compute_unix_time, format_hour


def publish_scheduled_hour(hour, lag_hours=0, **settings):
    world = ScheduleWorld(lag_hours=lag_hours, **settings)
    world.publish_due_time(hour + lag_hours)
    return world


@pytest.mark.parametrize("allows_older", [False, True])
@pytest.mark.parametrize(
    ("due_hour", "hour"), [(12, 10), (0, -1), (1, -4), (0, -12), (5, -9), (23, 22), (12, 13), (23, 24), (22, 27)]
)
def test_only_a_request_for_a_later_hour_supersedes_the_waiting_scheduled_retrain(due_hour, hour, allows_older):
    world = ScheduleWorld()
    scheduled_id = world.fire_due_time(due_hour, writes_files=False)
    world.request_hour(hour, allows_older=allows_older)
    assert world.finish() and world.is_finished(scheduled_id) == (hour > due_hour)
    world.write_files(format_hour(due_hour))
    world.finish()
    assert world.get_served_snapshot() == format_hour(max(hour, due_hour))


@pytest.mark.parametrize(
    ("name", "hour", "expected"), [("Thu-23", -1, False), ("Fri-01", 1, True), ("backfill", None, True)]
)
def test_names_are_ordered_by_their_times_or_else_by_their_requests(name, hour, expected):
    world = ScheduleWorld("%a-%H")
    scheduled_id = world.fire_due_time(0, writes_files=False)
    world.request_name(name, hour)
    assert world.finish() and world.is_finished(scheduled_id) == expected


def test_request_from_before_a_wraparound_is_older_than_the_queued_scheduled_retrain():
    world = ScheduleWorld()
    world.fire_due_time(0)
    with pytest.raises(ApiError, match="'hour-23' is older than 'hour-00'"):
        world.request_hour(-1)


@pytest.mark.parametrize("allows_older", [False, True])
@pytest.mark.parametrize(("due_hour", "hour"), [(0, -1), (23, 24), (5, 7)])
def test_due_hour_supersedes_only_the_waiting_requests_for_earlier_hours(due_hour, hour, allows_older):
    world = ScheduleWorld()
    waiting_id = world.request_hour(hour, writes_files=False, allows_older=allows_older)
    world.fire_due_time(due_hour)
    assert world.is_finished(waiting_id) == (hour < due_hour)


@pytest.mark.parametrize("allows_older", [False, True])
@pytest.mark.parametrize("is_published", [False, True])
def test_schedule_keeps_a_requested_later_hour(is_published, allows_older):
    world = publish_scheduled_hour(22, lag_hours=3)
    world.request_hour(24, allows_older=allows_older)
    if is_published:
        world.finish()
    with pytest.raises(ApiError, match="'hour-23' is older than 'hour-00'"):
        world.fire_due_time(26)
    assert world.publish_due_time(28) == "hour-01"


@pytest.mark.parametrize("is_scheduled", [True, False])
@pytest.mark.parametrize(("hour", "is_repeated"), [(5.2, False), (5.99, False), (29, True), (53, True), (101.5, True)])
def test_schedule_repeats_a_cancelled_waiting_retrain_only_in_a_later_cycle(is_scheduled, hour, is_repeated):
    world = ScheduleWorld(interval_seconds=300)
    world.cancel_retrain((world.fire_due_time if is_scheduled else world.request_hour)(5, writes_files=False))
    world.fire_due_time(hour, writes_files=False)
    assert len(world.state.list_unfinished()) == is_repeated


def test_period_has_one_retrain_for_all_its_due_times_and_declared_times():
    world = publish_scheduled_hour(5, interval_seconds=600)
    retrain_ids = {world.fire_due_time(5 + index / 6, writes_files=False) for index in range(1, 6)}
    assert retrain_ids == {world.request_name("hour-05", 5.7, writes_files=False)} == world.state.retrains.keys()
    assert not world.state.list_unfinished()


def test_schedule_waits_while_a_name_has_the_files_of_its_previous_time():
    world = publish_scheduled_hour(5)
    for hour in (29, 53):
        retrain_id = world.fire_due_time(hour, writes_files=False)
        assert f"states the time {compute_unix_time(5)}, but" in world.get_attempt(retrain_id).reason
        assert len(world.state.list_unfinished()) == 1 and not world.state.list_running()
    world.write_files("hour-05")
    assert world.finish() and world.get_attempt(retrain_id).state == "published"


@pytest.mark.parametrize("has_outage", [False, True])
@pytest.mark.parametrize("name", ["current", "100%"])
def test_cancelled_retrain_of_a_constant_name_is_repeated_only_for_other_files(name, has_outage):
    world = ScheduleWorld(name.replace("%", "%%"))
    world.cancel_retrain(world.fire_due_time(0))
    file_versions = world.file_versions
    for hour in (1, 2):
        world.file_versions = {} if has_outage else file_versions
        world.fire_due_time(hour, writes_files=False)
        world.file_versions = file_versions
        world.list_unfinished()
        assert not world.state.list_running()
    world.write_files(name)
    assert world.finish() and world.get_served_snapshot() == name


@pytest.mark.parametrize(("due_hour", "hour"), [(5, 6), (23, 24), (5, 4), (0, -1), (5, -18)])
def test_promotion_supersedes_only_the_scheduled_retrain_of_an_earlier_hour(due_hour, hour):
    world = ScheduleWorld(interval_seconds=300)
    world.request_hour(hour, publish=False)
    world.finish()
    scheduled_id = world.fire_due_time(due_hour, writes_files=False)
    assert world.republish(0) and world.is_finished(scheduled_id) == (hour > due_hour)
    if hour > due_hour:
        world.fire_due_time(due_hour + 0.1, writes_files=False)
        with pytest.raises(ApiError, match="is older than"):
            world.fire_due_time(due_hour + 0.2)
        assert not world.state.list_unfinished()
    for later_hour in (due_hour + 2, due_hour + 24):
        assert world.publish_due_time(later_hour) == format_hour(later_hour)


@pytest.mark.parametrize("lag_hours", [0, 1, 15, 25])
@pytest.mark.parametrize(("published_hour", "hour"), [(0, -1), (3, -4), (4, -15)])
def test_request_without_a_time_has_the_recorded_one(published_hour, hour, lag_hours):
    world, name = publish_scheduled_hour(hour, lag_hours), format_hour(hour)
    world.publish_due_time(published_hour + lag_hours)
    with pytest.raises(ApiError, match=f"'{name}' is older than"):
        world.request_name(name)
    for revision in (None, world.state.revision - 1):
        with pytest.raises(ApiError, match="delayed copy"):
            world.request_name(name, allows_older=True, revision=revision)
    world.request_name(name, allows_older=True)
    assert world.finish() and world.get_served_snapshot() == name


@pytest.mark.parametrize("lag_hours", [0, 1, 25])
@pytest.mark.parametrize(
    ("pattern", "published_hour", "name", "hour"),
    [
        *(("hour-%H", 0, format_hour(hour), hour) for hour in (1, 13, 23, 101)),
        ("hour-%H", 23, "hour-00", 24),
        ("%H%M", 0, "2143", 21.72),
    ],
)
def test_request_for_an_unrecorded_name_needs_a_logical_time(pattern, published_hour, name, hour, lag_hours):
    world = publish_scheduled_hour(published_hour, lag_hours, pattern=pattern)
    with pytest.raises(ApiError, match=r"nothing orders.*--logical-time"):
        world.request_name(name, writes_files=False)
    world.request_name(name, hour, writes_files=False)
    world.write_files(name)
    assert world.finish() and world.get_served_snapshot() == name


@pytest.mark.parametrize("lag_hours", [0, 25])
@pytest.mark.parametrize("hour", [1, 13, 23, 29])
def test_schedule_continues_after_any_number_of_unpublished_hours(hour, lag_hours):
    assert publish_scheduled_hour(0, lag_hours).publish_due_time(hour + lag_hours) == format_hour(hour)


def test_waiting_retrain_of_a_leader_whose_clock_was_ahead_never_publishes():
    world = publish_scheduled_hour(3)
    future_id = world.fire_due_time(365 * 24 + 5, writes_files=False)
    assert [world.publish_due_time(hour) for hour in (4, 5, 6)] == ["hour-04", "hour-05", "hour-06"]
    assert world.get_attempt(future_id).interruption == "superseded"


@pytest.mark.parametrize("offset_hours", [5, 24, 1000])
@pytest.mark.parametrize("pattern", ["hour-%H", "latest"])
def test_clock_that_is_ahead_publishes_nothing_and_stops_no_later_due_time(pattern, offset_hours):
    world = ScheduleWorld(pattern)
    for hour in range(24):
        world.publish_due_time(hour)
    world.fire_due_time(26 + offset_hours, writes_files=False)
    assert not world.finish()
    retrain_id = world.fire_due_time(25, writes_files=False)
    assert not world.finish() and "states the time" in world.get_attempt(retrain_id).reason
    world.write_files(world.state.retrains[retrain_id].request.snapshot.name)
    assert world.finish() and world.get_attempt(retrain_id).state == "published"
    assert world.fire_due_time(26) and world.finish()
    assert world.fire_due_time(26 + offset_hours) and world.finish()


@pytest.mark.parametrize("published_hours", [[10], [8, 10]])
@pytest.mark.parametrize("hour", [-10, 8, 9])
def test_leader_whose_clock_is_behind_publishes_no_earlier_hour(published_hours, hour):
    world = ScheduleWorld()
    for published_hour in published_hours:
        world.publish_due_time(published_hour)
    world.state = replace(world.state, models={"default": forget_due_times(world.state.get_model("default"))})
    with pytest.raises(ApiError, match="is older than"):
        world.fire_due_time(hour)


@pytest.mark.parametrize(("hour", "has_due_times"), [(32, True), (32, False), (8, False), (-16, False)])
def test_leader_whose_clock_is_behind_does_not_publish_an_hour_that_was_skipped(hour, has_due_times):
    world = ScheduleWorld()
    for published_hour in [*range(32), 33, 34]:
        world.publish_due_time(published_hour)
    if not has_due_times:
        world.state = replace(world.state, models={"default": forget_due_times(world.state.get_model("default"))})
    with pytest.raises(ApiError, match="'hour-08' is older than 'hour-10'"):
        world.fire_due_time(hour)


def test_due_time_fires_again_after_its_early_retrain_was_superseded():
    world = publish_scheduled_hour(1)
    world.fire_due_time(4, writes_files=False)
    assert [world.publish_due_time(hour) for hour in (2, 3, 4)] == ["hour-02", "hour-03", "hour-04"]


def forget_due_times(model):
    return replace(model, schedule=replace(model.schedule, fired_due_times=()))


def test_future_snapshot_that_counts_as_complete_blocks_no_earlier_due_time():
    world = publish_scheduled_hour(3, pattern="ts=%s")
    future_id = world.fire_due_time(27)
    assert world.publish_due_time(4) == f"ts={compute_unix_time(4)}"
    assert world.get_attempt(future_id).interruption == "superseded"
    assert world.fire_due_time(27, writes_files=False) == future_id and world.finish()


def test_schedule_with_a_longer_lag_continues_above_the_time_in_service():
    world = publish_scheduled_hour(11, lag_hours=1)
    world.configure_schedule("hour-%H", lag_hours=7)
    with pytest.raises(ApiError, match=r"'hour-06' is older than 'hour-11'.*--allow-older"):
        world.fire_due_time(13)
    assert world.publish_due_time(19) == "hour-12"


@pytest.mark.parametrize("hour", [-12, None])
def test_schedule_continues_after_a_request_for_an_hour_of_the_previous_cycle(hour):
    world = publish_scheduled_hour(9, lag_hours=3)
    world.request_name("hour-12", hour, allows_older=True)
    assert world.finish()
    with pytest.raises(ApiError, match="--logical-time"):
        world.request_name("hour-23")
    assert world.publish_due_time(13) == "hour-10"


@pytest.mark.parametrize("allows_older", [False, True])
def test_request_after_a_wraparound_supersedes_the_delayed_request(allows_older):
    world = publish_scheduled_hour(22)
    delayed_id = world.request_hour(23)
    world.request_hour(24, allows_older=allows_older)
    assert world.get_attempt(delayed_id).interruption == "superseded"
    assert world.finish() and world.get_served_snapshot() == "hour-00"


@pytest.mark.parametrize("state", [RetrainState.PUBLISHED, RetrainState.REJECTED])
def test_override_keeps_the_outcome_of_the_hour_after_a_wraparound(state):
    world = publish_scheduled_hour(22)
    for hour, outcome in ((23, RetrainState.REJECTED), (24, state)):
        world.fire_due_time(hour)
        world.finish(outcome)
    assert world.republish(1) == (state is RetrainState.REJECTED)
    assert state is RetrainState.REJECTED or "'hour-23' is older than 'hour-00'" in world.refusal
    assert world.state.get_model("default").last_outcome is state


def test_restore_keeps_the_recorded_times():
    world = publish_scheduled_hour(23)
    world.publish_due_time(24)
    world.fail_over()
    assert world.take_backup() and world.restore_backup()
    with pytest.raises(ApiError, match="'hour-23' is older than 'hour-00'"):
        world.request_name("hour-23")
    assert world.publish_due_time(25) == "hour-01"


@pytest.mark.parametrize("lag_hours", [0, 1, 6, 19, 25])
def test_corrected_earlier_hour_never_replaces_the_scheduled_model(lag_hours):
    world = ScheduleWorld(lag_hours=lag_hours)
    for published_hour in range(48):
        world.publish_due_time(published_hour + lag_hours)
        for hour in range(max(0, published_hour - 23), published_hour):
            with pytest.raises(ApiError, match="is older than"):
                world.request_name(format_hour(hour))


@pytest.mark.parametrize("lag_hours", [0, 1, 6, 19, 25])
@pytest.mark.parametrize("due_hour", [0, 13, 23])
@pytest.mark.parametrize("has_time", [False, True])
def test_due_hour_supersedes_the_delayed_retrain_of_any_rewritten_hour(due_hour, lag_hours, has_time):
    for hour in range(due_hour - 23, due_hour):
        world = publish_scheduled_hour(due_hour - 1, lag_hours)
        delayed_id = world.request_name(format_hour(hour), hour if has_time else None, allows_older=True)
        world.fire_due_time(due_hour + lag_hours)
        world.apply(activities={delayed_id: Activity("a worker is absent", YIELD_SECONDS)})
        assert world.finish() and world.get_served_snapshot() == format_hour(due_hour)
        assert world.is_finished(delayed_id)


@pytest.mark.parametrize("first_counter", [5, 14])
def test_counters_after_a_deleted_wrapping_schedule_need_allow_older_once(first_counter):
    world = publish_scheduled_hour(-4)
    world.publish_due_time(2)
    world.configure_schedule(None)
    with pytest.raises(ApiError, match=r"nothing orders.*--allow-older"):
        world.request_name(format_hour(first_counter))
    for counter in (first_counter, 19, 20, 40):
        world.request_name(name := f"hour-{counter:02}", allows_older=counter == first_counter)
        assert world.finish() and world.get_served_snapshot() == name
    with pytest.raises(ApiError, match="'hour-02' is older than 'hour-40'"):
        world.request_name("hour-02")


def test_next_due_time_repeats_the_hour_that_a_request_with_allow_older_has_superseded():
    world = publish_scheduled_hour(4, interval_seconds=1800)
    waiting_id = world.fire_due_time(5, writes_files=False)
    world.request_name("hour-09", allows_older=True)
    assert world.finish() and world.is_finished(waiting_id)
    assert world.publish_due_time(5.5) == "hour-05"


@pytest.mark.parametrize("due_hours", [(), (4, 5)], ids=["pause_at_once", "pause_after_due_times"])
def test_future_due_times_of_dated_names_fire_again_after_a_pause(due_hours):
    world = publish_scheduled_hour(3, pattern="ts=%s")
    future_ids = [world.fire_due_time(hour, writes_files=False) for hour in (8, 9)]
    world.now = compute_unix_time(3.5)
    for hour in due_hours:
        world.publish_due_time(hour)
        assert all(map(world.is_finished, future_ids))
    for is_paused in (True, False):
        world.apply(commands.SetSchedulePause("default", is_paused, revision=world.state.revision))
    assert [world.publish_due_time(hour) for hour in (7, 8, 9)] == [f"ts={compute_unix_time(x)}" for x in (7, 8, 9)]


def test_pause_while_the_clock_is_ahead_loses_no_due_time():
    world = publish_scheduled_hour(3, pattern="ts=%s")
    for hour in (7, 8, 9):
        world.fire_due_time(hour, writes_files=False)
    world.apply(commands.SetSchedulePause("default", True, revision=world.state.revision))
    world.now = compute_unix_time(3.5)
    world.apply(commands.SetSchedulePause("default", False, revision=world.state.revision))
    assert [world.publish_due_time(hour) for hour in (7, 8, 9)] == [f"ts={compute_unix_time(x)}" for x in (7, 8, 9)]


def test_retrain_in_service_stays_published_if_its_follow_up_meets_the_next_times_files():
    world = ScheduleWorld("latest")
    retrain_id = world.request_name("latest", 5, pattern="latest")
    assert world.finish(coverage=0.95)
    published = world.get_attempt(retrain_id)
    world.request_name("latest", 6, pattern="latest", writes_files=False)
    assert world.return_data()
    world.file_versions, world.stated_times = {"latest": 1}, {}  # The next time's manifest is yet to be written.
    world.apply(listings={(retrain_id, world.get_attempt(retrain_id).number): world.list_files("latest")})
    assert published.state == "published" and world.get_attempt(retrain_id) == published
    assert list_partial_retrains(world.state, world.config, world.now) == []
    world.request_name("latest", 5, pattern="latest")
    assert world.finish(coverage=0.95)
    assert [item.id for item in list_partial_retrains(world.state, world.config, world.now)] == [retrain_id]


def publish_partial_latest(**options):
    world = ScheduleWorld("latest")
    retrain_id = world.request_name("latest", 5, pattern="latest", **options)
    assert world.finish(coverage=0.95)
    return world, retrain_id


@pytest.mark.parametrize("allows_older", [False, True])
@pytest.mark.parametrize("ending", ["cancelled", "cancelled_while_waiting", "rejected"])
def test_follow_up_leaves_the_files_of_a_later_time_that_has_ended(ending, allows_older):
    world, retrain_id = publish_partial_latest(allows_older=allows_older)
    published = world.get_attempt(retrain_id)
    later_id = world.request_name("latest", 6, pattern="latest", writes_files=ending != "cancelled_while_waiting")
    if ending == "rejected":
        assert world.finish(RetrainState.REJECTED)
    else:
        world.cancel_retrain(later_id)
    if ending == "cancelled_while_waiting":
        world.write_files("latest")
    assert world.return_data()
    world.apply(listings={(retrain_id, world.get_attempt(retrain_id).number): world.list_files("latest")})
    assert world.get_attempt(retrain_id) == published and not world.return_data()
    model = world.state.get_model("default")
    assert (model.last_retrain_id, model.last_outcome) == (later_id, "rejected" if ending == "rejected" else "failed")
    world.request_name("latest", 5, pattern="latest")  # The manifest now declares them a correction.
    assert world.finish() and world.get_attempt(retrain_id).state == "published"
    assert world.get_attempt(retrain_id).files.snapshot_key == world.list_files("latest").snapshot_key


@pytest.mark.parametrize("later_request", ["none", "candidate", "other_name", "cancelled"])
def test_follow_up_takes_its_own_files_or_their_correction(later_request):
    world, retrain_id = publish_partial_latest()
    if later_request == "cancelled":
        world.cancel_retrain(world.request_name("latest", 6, pattern="latest", writes_files=False))
    else:
        world.write_files("latest")
    if later_request == "candidate":
        world.request_name("latest", 5, pattern="latest", writes_files=False, publish=False)
        assert world.finish()
    if later_request == "other_name":
        world.cancel_retrain(world.request_name("other", 6, pattern="other"))
    assert world.return_data()
    world.apply(listings={(retrain_id, world.get_attempt(retrain_id).number): world.list_files("latest")})
    assert world.finish() and world.state.get_model("default").publication.coverage == 1


@pytest.mark.parametrize("is_complete", [False, True], ids=["later_time_waits", "later_time_runs"])
def test_superseded_follow_up_keeps_the_rejection_of_another_retrain(is_complete):
    world, retrain_id = publish_partial_latest()
    rejected_id = world.request_name("latest", 6, pattern="latest")
    assert world.finish(RetrainState.REJECTED)
    world.apply(returned_ids={retrain_id})
    key = retrain_id, world.get_attempt(retrain_id).number
    assert world.state.find_attempt(*key)
    world.request_name("latest", 7, pattern="latest", writes_files=is_complete)
    if not is_complete:
        world.apply(listings={key: world.list_files("latest")})
    model = world.state.get_model("default")
    assert world.is_finished(retrain_id) and (model.last_retrain_id, model.last_outcome) == (rejected_id, "rejected")
