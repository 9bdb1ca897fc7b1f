"""A later due time for the same snapshot name keeps an operator's promotion or cancellation."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.admission import PublishedModel
from detnewton.control.errors import ApiError
from detnewton.nodes.coordinator.name_cycle import NameCycle
from detnewton.nodes.coordinator.queue import RetrainQueue
from detnewton.nodes.coordinator.records import ControlState
from tests.coordinator.test_queue import PUBLISHED, build_input
from tests.coordinator.test_wrapping_names import MIDNIGHT
from tests.support.known_issues import check_expectation, expect_known_issue

INTERVAL_SECONDS = 300.0
LAG_SECONDS = 3600.0


def build_unlisted_input(cycle, snapshot):
    return replace(build_input(snapshot, shard_count=0, allows_older=True), is_scheduled=True, name_cycle=cycle)


def submit_due_retrain(queue, cycle, snapshot, published, *, is_listed):
    """Submit a due time's retrain. Unless `is_listed`, it first waits for its listing."""
    unlisted, now = build_unlisted_input(cycle, snapshot), cycle.named_at + LAG_SECONDS
    listed = replace(unlisted, spec=replace(unlisted.spec, listing_digest="files"))
    if is_listed:
        return queue.submit(listed, now, 0, "", published)
    waiting = queue.records[queue.submit(unlisted, now, 0, "not listed", published)]
    if waiting.is_finished:
        return waiting.id
    return queue.submit(listed, now + 1, 0, "", published, origin=waiting)


@pytest.mark.parametrize("is_listed", [False, True])
def test_next_due_time_does_not_replace_the_promoted_model_of_a_later_hour(is_listed):
    queue, named_at = RetrainQueue(ControlState(), {}), MIDNIGHT + 5 * 3600
    cycle = NameCycle("hour-%H", named_at, INTERVAL_SECONDS)
    waiting_id = queue.submit(build_unlisted_input(cycle, "hour-05"), named_at + LAG_SECONDS, 0, "no marker")
    candidate_id = queue.submit(build_input("hour-06", publish=False), named_at + 3660, 0)
    queue.finish(candidate_id, replace(PUBLISHED, state=RetrainState.CANDIDATE), named_at + 3670)
    queue.republish(queue.records[candidate_id], 9, named_at + 3680)
    assert queue.records[waiting_id].is_finished

    published = PublishedModel(retrain_id=candidate_id, snapshot="hour-06", is_republished=True)
    next_cycle = replace(cycle, named_at=named_at + INTERVAL_SECONDS)
    with pytest.raises(ApiError, match="'hour-05' is older than 'hour-06'"):
        submit_due_retrain(queue, next_cycle, "hour-05", published, is_listed=is_listed)
    for hour in (7, 29):
        later_cycle = replace(cycle, named_at=MIDNIGHT + hour * 3600)
        retrain_id = submit_due_retrain(queue, later_cycle, f"hour-{hour % 24:02}", published, is_listed=True)
        queue.check_publication(retrain_id, published)


@expect_known_issue("a due hour supersedes every request with allow_older")
@pytest.mark.parametrize("waiting_reason", ["", "no marker"])
def test_next_due_time_does_not_supersede_the_request_for_a_later_hour(waiting_reason):
    queue, cycle = RetrainQueue(ControlState(), {}), NameCycle("hour-%H", MIDNIGHT - 600, INTERVAL_SECONDS)
    retrain_id = queue.submit(build_input("hour-00", allows_older=True), MIDNIGHT + 60, 0, waiting_reason)
    with suppress(ApiError):
        submit_due_retrain(queue, cycle, "hour-23", None, is_listed=True)
    check_expectation(not queue.records[retrain_id].is_finished, queue.records[retrain_id].reason)


def test_outage_of_the_root_does_not_repeat_the_cancelled_retrain_of_a_constant_name():
    queue = RetrainQueue(ControlState(), {})
    cycles = [NameCycle("current", MIDNIGHT + index * INTERVAL_SECONDS, INTERVAL_SECONDS) for index in range(3)]
    cancelled_id = submit_due_retrain(queue, cycles[0], "current", None, is_listed=True)
    queue.cancel(cancelled_id, None, MIDNIGHT + LAG_SECONDS + 1)
    assert submit_due_retrain(queue, cycles[1], "current", None, is_listed=True) == cancelled_id
    assert not queue.list_unfinished()

    assert submit_due_retrain(queue, cycles[2], "current", None, is_listed=False) == cancelled_id
    assert not queue.control.runnable_ids

    (waiting,) = queue.list_unfinished()
    unlisted = build_unlisted_input(cycles[2], "current")
    delivery = replace(unlisted, spec=replace(unlisted.spec, listing_digest="other files"))
    assert [queue.submit(delivery, MIDNIGHT + 2 * LAG_SECONDS, 0, origin=waiting)] == queue.control.runnable_ids
