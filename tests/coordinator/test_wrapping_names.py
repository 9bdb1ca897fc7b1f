"""The order of requests and of scheduled retrains whose names wrap around."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from detnewton.config.coordinator import ScheduleSettings
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.admission import PublishedModel, check_publication
from detnewton.control.errors import ApiError
from detnewton.nodes.coordinator.name_cycle import NameCycle
from detnewton.nodes.coordinator.queue import RetrainQueue
from detnewton.nodes.coordinator.records import ControlState, decode_stored, encode_stored
from detnewton.nodes.coordinator.schedule_codec import ControlScheduleCodec
from tests.coordinator.test_follow_up import run_leader
from tests.coordinator.test_queue import PUBLISHED, build_input
from tests.support.known_issues import check_expectation, expect_known_issue
from tests.support.waiting import wait_until_async

MIDNIGHT = 20_000 * 86400.0
"""Of Friday, 4 October 2024."""
REJECTED = replace(PUBLISHED, state=RetrainState.REJECTED)
ORDERED_BY_NUMBERS = expect_known_issue("hour-00 is ordered before hour-23 by its number")


def build_scheduled_input(hour, snapshot=None, pattern="hour-%H"):
    retrain = build_input(snapshot or f"hour-{hour:02}", allows_older=True)
    return replace(retrain, is_scheduled=True, name_cycle=NameCycle(pattern, MIDNIGHT + 3600 * hour, 3600.0))


def is_superseded(scheduled, snapshot, delay_hours=0.1, allows_older=False):
    """Publish a request for `snapshot` while the retrain `scheduled` waits."""
    queue, now = RetrainQueue(ControlState(), {}), scheduled.name_cycle.named_at + 3600 * delay_hours
    scheduled_id = queue.submit(scheduled, 0.0, 0, "no marker")
    retrain = replace(build_input(snapshot, allows_older=allows_older), revision=queue.control.revision)
    queue.finish(queue.submit(retrain, now, 0), PUBLISHED, now)
    if queue.records[scheduled_id].is_finished:
        return True
    listed = replace(scheduled, spec=replace(scheduled.spec, listing_digest="files"))
    published = PublishedModel(retrain_id="requested", snapshot=snapshot)
    queue.check_publication(queue.submit(listed, now, 0, "", published, origin=queue.records[scheduled_id]), published)
    return False


@pytest.mark.parametrize("allows_older", [False, True])
@pytest.mark.parametrize(("scheduled_hour", "hour"), [(12, 10), (0, 23), (1, 20), (0, 12), (5, 15), (23, 22)])
def test_request_for_an_earlier_hour_keeps_the_waiting_scheduled_retrain(scheduled_hour, hour, allows_older):
    assert not is_superseded(build_scheduled_input(scheduled_hour), f"hour-{hour:02}", allows_older=allows_older)


@pytest.mark.parametrize(("scheduled_hour", "hour", "delay_hours"), [(12, 13, 0.1), (23, 0, 0.1), (22, 3, 5.5)])
def test_request_for_a_later_hour_supersedes_the_waiting_scheduled_retrain(scheduled_hour, hour, delay_hours):
    assert is_superseded(build_scheduled_input(scheduled_hour), f"hour-{hour:02}", delay_hours)


@pytest.mark.parametrize(("snapshot", "expected"), [("Thu-23", False), ("Fri-01", True), ("backfill", True)])
def test_names_of_other_forms_are_ordered_by_the_pattern_or_else_by_their_requests(snapshot, expected):
    assert is_superseded(build_scheduled_input(0, "Fri-00", "%a-%H"), snapshot) == expected


def test_request_from_before_a_wraparound_is_older_than_the_queued_scheduled_retrain():
    queue = RetrainQueue(ControlState(), {})
    queue.submit(build_scheduled_input(0), MIDNIGHT, 0)
    with pytest.raises(ApiError, match="'hour-23' is older than 'hour-00'"):
        queue.submit(build_input("hour-23"), MIDNIGHT, 0)


@pytest.mark.parametrize(("scheduled_hour", "hour", "expected"), [(0, 23, True), (23, 0, False), (5, 7, False)])
def test_scheduled_retrain_supersedes_only_the_waiting_requests_for_earlier_hours(scheduled_hour, hour, expected):
    queue = RetrainQueue(ControlState(), {})
    waiting_id = queue.submit(build_input(f"hour-{hour:02}"), MIDNIGHT, 0, "no marker")
    queue.submit(build_scheduled_input(scheduled_hour), MIDNIGHT, 0)
    assert queue.records[waiting_id].is_finished == expected


@pytest.mark.parametrize("is_scheduled", [True, False])
@pytest.mark.parametrize(("hour", "is_repeated"), [(5.2, False), (5.99, False), (29, True), (53, True), (101.5, True)])
def test_schedule_repeats_a_cancelled_waiting_retrain_only_in_a_later_cycle(is_scheduled, hour, is_repeated):
    queue = RetrainQueue(ControlState(), {})
    retrain = build_scheduled_input(5) if is_scheduled else build_input("hour-05")
    queue.cancel(queue.submit(retrain, MIDNIGHT + 4.5 * 3600, 0, "no marker"), None, 0.0)
    queue.submit(build_scheduled_input(hour, "hour-05"), MIDNIGHT + hour * 3600, 0, "no marker")
    assert len(queue.list_unfinished()) == is_repeated


@pytest.mark.parametrize(("pattern", "is_cyclic"), [("hour-%H", True), ("%Y-%m-%dT%H", False)])
async def test_schedule_records_the_cycle_of_its_names(deployment, pattern, is_cyclic):
    settings = {"enabled": True, "snapshot_pattern": pattern, "snapshot_lag_seconds": 7200.0}
    async with run_leader(deployment.config) as term:
        await deployment.send_write("PUT", "schedule", settings)
        record, *_ = await wait_until_async(term.queue.list_unfinished)
        named_at = term.queue.control.schedule.fired_due_times[0] - 7200
    expected = NameCycle(pattern, named_at, ScheduleSettings().interval_seconds)
    assert record.name_cycle == (expected if is_cyclic else None)


@pytest.mark.parametrize("snapshot", ["current", "100%"])
def test_schedule_with_a_constant_name_continues_after_a_cancellation(snapshot):
    queue, pattern = RetrainQueue(ControlState(), {}), snapshot.replace("%", "%%")
    queue.cancel(queue.submit(build_scheduled_input(5, snapshot, pattern), MIDNIGHT, 0, "no marker"), None, 0.0)
    queue.submit(build_scheduled_input(6, snapshot, pattern), MIDNIGHT, 0, "no marker")
    assert len(queue.list_unfinished()) == 1


@pytest.mark.parametrize(
    ("scheduled_hour", "hour", "delay_hours", "expected"),
    [(5, 6, 1.1, True), (23, 0, 1.1, True), (5, 4, 0.1, False), (0, 23, 0.1, False), (5, 6, -22.9, False)],
)
def test_promotion_supersedes_only_the_scheduled_retrain_of_an_earlier_hour(
    scheduled_hour, hour, delay_hours, expected
):
    """The promoted retrain was submitted `delay_hours` after the scheduled one."""
    queue, due_at = RetrainQueue(ControlState(), {}), MIDNIGHT + 3600 * scheduled_hour
    source_id = queue.submit(build_input(f"hour-{hour:02}", publish=False), due_at + 3600 * delay_hours, 0)
    queue.finish(source_id, replace(PUBLISHED, state=RetrainState.CANDIDATE), due_at)
    scheduled_id = queue.submit(build_scheduled_input(scheduled_hour), due_at, 0, "no marker")
    queue.republish(queue.records[source_id], 9, due_at + 7200)
    assert queue.records[scheduled_id].is_finished == expected


@pytest.mark.parametrize("is_cyclic_first", [True, False])
def test_scheduled_retrain_supersedes_that_of_the_previous_pattern(is_cyclic_first):
    cyclic = build_scheduled_input(0, "04-10-2024", "%d-%m-%Y")
    ordered = replace(build_input("2024-10-03" if not is_cyclic_first else "2024-10-05"), is_scheduled=True)
    first, second = (cyclic, ordered) if is_cyclic_first else (ordered, cyclic)
    queue = RetrainQueue(ControlState(), {})
    waiting_id = queue.submit(first, MIDNIGHT, 0, "no marker")
    queue.submit(second, MIDNIGHT + 86400, 0)
    assert queue.records[waiting_id].is_finished


def publish_scheduled_hour(hour, lag_hours=0):
    queue, retrain = RetrainQueue(ControlState(), {}), build_scheduled_input(hour)
    now = MIDNIGHT + 3600 * (hour + lag_hours)
    queue.finish(retrain_id := queue.submit(retrain, now, 0), PUBLISHED, now)
    return queue, PublishedModel(retrain_id=retrain_id, snapshot=retrain.spec.snapshot), now


def build_listed_input(hour, **fields):
    retrain = build_input(f"hour-{hour:02}")
    return replace(retrain, spec=replace(retrain.spec, listing_digest="files"), **fields)


@pytest.mark.parametrize("lag_hours", [0, 1, 15])
@pytest.mark.parametrize(("published_hour", "hour"), [(0, 23), (3, 20)])
def test_request_from_before_a_wraparound_is_older_than_the_model_in_service(published_hour, hour, lag_hours):
    queue, published, now = publish_scheduled_hour(published_hour, lag_hours)
    with pytest.raises(ApiError, match=f"'hour-{hour}' is older than"):
        queue.submit(build_listed_input(hour, revision=queue.control.revision), now + 60, 0, published=published)
    for revision in (None, queue.control.revision - 1):
        with pytest.raises(ApiError, match="delayed copy"):
            queue.submit(build_listed_input(hour, allows_older=True, revision=revision), now + 60, 0, "", published)
    retrain = build_listed_input(hour, allows_older=True, revision=queue.control.revision)
    queue.check_publication(queue.submit(retrain, now + 60, 0, published=published), published)


@pytest.mark.parametrize("lag_hours", [0, 1, 25])
@pytest.mark.parametrize(("hour", "delay_hours"), [(1, 0.1), (13, 13), (23, 23), (23, 24.1), (5, 100)])
def test_request_for_a_later_hour_replaces_the_scheduled_model(hour, delay_hours, lag_hours):
    queue, published, now = publish_scheduled_hour(0, lag_hours)
    retrain_id = queue.submit(build_listed_input(hour), now + 3600 * delay_hours, 0, published=published)
    queue.check_publication(retrain_id, published)
    assert queue.control.runnable_ids == [retrain_id]


@expect_known_issue("the name may be that of a snapshot within the lag")
@pytest.mark.parametrize(("published_hour", "hour", "lag_hours"), [(0, 23, 25), (3, 20, 25), (4, 9, 0)])
def test_request_for_an_ambiguous_hour_of_the_previous_cycle_is_refused(published_hour, hour, lag_hours):
    queue, published, now = publish_scheduled_hour(published_hour, lag_hours)
    with suppress(ApiError):
        queue.submit(build_listed_input(hour, modified_at=now - 86400), now + 60, 0, published=published)
    check_expectation(not queue.list_unfinished(), f"hour-{hour:02} is queued")


@pytest.mark.parametrize(("pattern", "snapshot", "delay_hours"), [("hour-%H", "hour-13", 12.3), ("%H%M", "2143", 40)])
def test_request_for_a_name_that_has_recurred_replaces_the_scheduled_model(pattern, snapshot, delay_hours):
    queue, cycle = RetrainQueue(ControlState(), {}), NameCycle(pattern, MIDNIGHT + 3000, 300.0)
    published = publish_input(queue, replace(build_scheduled_input(0, cycle.get_snapshot()), name_cycle=cycle), 1)
    retrain = build_listed_input(0)
    publish_input(queue, replace(retrain, spec=replace(retrain.spec, snapshot=snapshot)), 0.83 + delay_hours, published)


@pytest.mark.parametrize("hour", [9, 20])
def test_request_may_wait_for_a_future_hour(hour):
    queue, published, now = publish_scheduled_hour(4)
    waiting = queue.records[queue.submit(build_input(f"hour-{hour:02}"), now, 0, "no marker", published)]
    retrain_id = queue.submit(build_listed_input(hour), now + (hour - 3) * 3600, 0, "", published, origin=waiting)
    queue.check_publication(retrain_id, published)


@pytest.mark.parametrize("lag_hours", [0, 25])
@pytest.mark.parametrize("hour", [1, 13, 23, 29])
def test_schedule_continues_after_any_number_of_unpublished_hours(hour, lag_hours):
    queue, published, now = publish_scheduled_hour(0, lag_hours)
    retrain = build_scheduled_input(hour, f"hour-{hour % 24:02}")
    queue.check_publication(queue.submit(retrain, now + 3600 * hour, 0, published=published), published)


def test_schedule_continues_after_a_publication_by_a_leader_whose_clock_was_ahead():
    queue = RetrainQueue(ControlState(), {})
    published = publish_input(queue, build_scheduled_input(365 * 24 + 3, "hour-03"), 365 * 24 + 3)
    retrain_id = queue.submit(build_scheduled_input(4), MIDNIGHT + 4 * 3600, 0, published=published)
    queue.check_publication(retrain_id, published)


def test_override_of_an_hour_from_before_a_wraparound_is_refused():
    queue, published, _ = publish_scheduled_hour(0)
    other = RetrainQueue(ControlState(), {})
    other.finish(rejected_id := other.submit(build_scheduled_input(-1, "hour-23"), MIDNIGHT - 3600, 0), REJECTED, 0.0)
    with pytest.raises(ApiError, match="'hour-23' is older than 'hour-00'"):
        check_publication(other.records[rejected_id], published, queue.control.models["default"])


def build_due_input(hour, lag_hours, modified_hour):
    """`hour` is the due time."""
    retrain = build_scheduled_input(hour - lag_hours, f"hour-{(hour - lag_hours) % 24:02}")
    return replace(retrain, modified_at=get_modification_time(modified_hour))


def get_modification_time(hour):
    return 0.0 if hour is None else MIDNIGHT + 3600 * hour


def build_request(queue, hour, modified_hour, **fields):
    modified_at = get_modification_time(modified_hour)
    return build_listed_input(hour, modified_at=modified_at, revision=queue.control.revision, **fields)


def publish_input(queue, retrain, hour, published=None):
    retrain_id = queue.submit(retrain, MIDNIGHT + 3600 * hour, 0, published=published)
    queue.check_publication(retrain_id, published)
    queue.finish(retrain_id, PUBLISHED, MIDNIGHT + 3600 * hour)
    return PublishedModel(retrain_id=retrain_id, snapshot=retrain.spec.snapshot)


@pytest.mark.parametrize(("stale_hour", "fresh_hour"), [(-7, 12.05), (11.9, 12.05), (-7, -8), (None, None)])
def test_schedule_publishes_the_due_hour_after_its_lag_is_corrected(stale_hour, fresh_hour):
    queue = RetrainQueue(ControlState(), {})
    published = publish_input(queue, build_due_input(12, 1, stale_hour), 12)
    assert publish_input(queue, build_due_input(13, 7, fresh_hour), 13, published).snapshot == "hour-06"


@pytest.mark.parametrize("modified_hour", [-9, 12.1, None])
def test_schedule_continues_after_a_request_for_an_hour_of_the_previous_cycle(modified_hour):
    queue = RetrainQueue(ControlState(), {})
    published = publish_input(queue, build_due_input(12, 3, 11.9), 12)
    published = publish_input(queue, build_request(queue, 12, modified_hour, allows_older=True), 12.2, published)
    assert publish_input(queue, build_due_input(13, 3, 12.9), 13, published).snapshot == "hour-10"


@expect_known_issue("a due hour replaces a requested one")
@pytest.mark.parametrize("modified_hour", [11, 12.9])
def test_schedule_keeps_a_requested_later_hour(modified_hour):
    queue = RetrainQueue(ControlState(), {})
    published = publish_input(queue, build_due_input(12, 3, 10), 12)
    published = publish_input(queue, build_request(queue, 11, 12.1), 12.2, published)
    with suppress(ApiError):
        queue.submit(build_due_input(13, 3, modified_hour), MIDNIGHT + 13 * 3600, 0, published=published)
    check_expectation(not queue.list_unfinished(), "hour-10 is queued")


@pytest.mark.parametrize("modified_hour", [pytest.param(25, marks=ORDERED_BY_NUMBERS), 1, None])
def test_request_after_a_wraparound_is_newer_only_if_its_files_are(modified_hour):
    queue = RetrainQueue(ControlState(), {})
    published = publish_input(queue, build_due_input(24, 1, 23.9), 24)
    if modified_hour == 25:
        with suppress(ApiError):
            published = publish_input(queue, build_request(queue, 0, modified_hour), 25.1, published)
        check_expectation(published.snapshot == "hour-00", published.snapshot)
    else:
        with pytest.raises(ApiError, match="'hour-00' is older than 'hour-23'"):
            publish_input(queue, build_request(queue, 0, modified_hour), 25.1, published)


@ORDERED_BY_NUMBERS
@pytest.mark.parametrize("allows_older", [False, True])
def test_request_after_a_wraparound_supersedes_the_delayed_request(allows_older):
    queue = RetrainQueue(ControlState(), {})
    published = publish_input(queue, build_due_input(23, 1, 22.9), 23)
    delayed_id = queue.submit(build_request(queue, 23, 24), MIDNIGHT + 24.1 * 3600, 0, published=published)
    with suppress(ApiError):
        publish_input(queue, build_request(queue, 0, 25, allows_older=allows_older), 25.1, published)
    check_expectation(queue.records[delayed_id].superseding_snapshot == "hour-00", queue.records[delayed_id].state)


@ORDERED_BY_NUMBERS
def test_override_keeps_the_failure_of_the_hour_after_a_wraparound():
    queue = RetrainQueue(ControlState(), {})
    publish_input(queue, build_due_input(23, 1, 22.9), 23)
    for hour in (24, 25):
        queue.finish(queue.submit(build_due_input(hour, 1, hour), MIDNIGHT + hour * 3600, 0), REJECTED, 0.0)
    queue.republish(queue.records[queue.control.finished_ids[-2]], 9, MIDNIGHT + 26 * 3600)
    last_outcome = queue.control.models["default"].last_outcome
    check_expectation(last_outcome == RetrainState.REJECTED, last_outcome)


def test_restore_keeps_the_cycle():
    (queue, _, _), codec = publish_scheduled_hour(0), ControlScheduleCodec()
    restored = codec.insert_schedules(None, codec.extract_schedules(encode_stored(queue.control)))
    cycle = decode_stored(restored, ControlState).get_model("default").name_cycle
    assert cycle == build_scheduled_input(0).name_cycle


@pytest.mark.parametrize("lag_hours", [0, 1, 6, 19, 25])
def test_corrected_hour_with_a_lower_number_never_replaces_the_scheduled_model(lag_hours):
    for published_hour in range(24):
        queue, now_hour = RetrainQueue(ControlState(), {}), published_hour + lag_hours
        published = publish_input(queue, build_due_input(now_hour, lag_hours, now_hour), now_hour)
        for hour in range(published_hour):
            with pytest.raises(ApiError, match="is older than"):
                publish_input(queue, build_request(queue, hour, now_hour + 0.1), now_hour + 0.2, published)


@pytest.mark.parametrize("lag_hours", [0, 1, 6, 19, 25])
@pytest.mark.parametrize("due_hour", [0, 13, 23])
def test_due_hour_supersedes_the_delayed_retrain_of_any_rewritten_hour(due_hour, lag_hours):
    for hour in set(range(24)) - {due_hour}:
        queue, now_hour = RetrainQueue(ControlState(), {}), due_hour + lag_hours
        published = publish_input(queue, build_due_input(now_hour - 1, lag_hours, now_hour - 1), now_hour - 1)
        retrain = build_request(queue, hour, now_hour - 0.5, allows_older=True)
        delayed_id = queue.submit(retrain, MIDNIGHT + 3600 * (now_hour - 0.4), 0, published=published)
        publish_input(queue, build_due_input(now_hour, lag_hours, now_hour), now_hour, published)
        assert queue.records[delayed_id].is_finished


@pytest.mark.parametrize("is_scheduled", [False, True])
def test_counters_after_a_wrapping_schedule_are_ordered_by_their_numbers(is_scheduled):
    queue, published, _ = publish_scheduled_hour(2)
    for hour in (5, 9, 20):
        published = publish_input(queue, build_request(queue, hour, 2.1, is_scheduled=is_scheduled), 2.2, published)
    with pytest.raises(ApiError, match="'hour-03' is older than 'hour-20'"):
        publish_input(queue, build_request(queue, 3, 2.1), 2.3, published)


@expect_known_issue("the name may be that of an hour of the previous cycle")
def test_counter_that_skips_12_names_after_a_wrapping_schedule_is_accepted():
    queue, published, _ = publish_scheduled_hour(2)
    with suppress(ApiError):
        published = publish_input(queue, build_request(queue, 14, 2.1), 2.2, published)
    check_expectation(published.snapshot == "hour-14", published.snapshot)


def test_next_due_time_repeats_the_hour_that_a_request_with_allow_older_has_superseded():
    queue, retrain = RetrainQueue(ControlState(), {}), build_scheduled_input(5)
    waiting_id = queue.submit(retrain, MIDNIGHT + 11 * 3600, 0, "no marker")
    published = publish_input(queue, build_request(queue, 9, -15, allows_older=True), 11.1)
    assert queue.records[waiting_id].superseding_snapshot == "hour-09"
    assert publish_input(queue, build_scheduled_input(5.5, "hour-05"), 11.5, published).snapshot == "hour-05"
