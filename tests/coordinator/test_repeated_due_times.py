"""Open bugs: a later due time for the same snapshot name undoes an operator's promotion or cancellation."""

from contextlib import suppress

from msgspec.structs import replace

from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.admission import PublishedModel
from detnewton.nodes.coordinator.errors import ApiError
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


@expect_known_issue("the schedule repeats a superseded retrain that never listed its files")
def test_next_due_time_does_not_replace_the_promoted_model_of_a_later_hour():
    queue, named_at = RetrainQueue(ControlState(), {}), MIDNIGHT + 5 * 3600
    cycle = NameCycle("hour-%H", named_at, INTERVAL_SECONDS)
    waiting_id = queue.submit(build_unlisted_input(cycle, "hour-05"), named_at + LAG_SECONDS, 0, "no marker")
    candidate_id = queue.submit(build_input("hour-06", publish=False), named_at + 3660, 0)
    queue.finish(candidate_id, replace(PUBLISHED, state=RetrainState.CANDIDATE), named_at + 3670)
    queue.republish(queue.records[candidate_id], 9, named_at + 3680)
    assert queue.records[waiting_id].is_finished

    published = PublishedModel(retrain_id=candidate_id, snapshot="hour-06", is_republished=True)
    next_cycle, may_publish = replace(cycle, named_at=named_at + INTERVAL_SECONDS), False
    with suppress(ApiError):
        retrain_id = submit_due_retrain(queue, next_cycle, "hour-05", published, is_listed=False)
        queue.check_publication(retrain_id, published)
        may_publish = not queue.records[retrain_id].is_finished
    check_expectation(not may_publish, "hour-05 may replace hour-06")


@expect_known_issue("a due time that waited for its listing repeats the cancelled retrain of the same files")
def test_outage_of_the_root_does_not_repeat_the_cancelled_retrain_of_a_constant_name():
    queue = RetrainQueue(ControlState(), {})
    cycles = [NameCycle("current", MIDNIGHT + index * INTERVAL_SECONDS, INTERVAL_SECONDS) for index in range(3)]
    cancelled_id = submit_due_retrain(queue, cycles[0], "current", None, is_listed=True)
    queue.cancel(cancelled_id, None, MIDNIGHT + LAG_SECONDS + 1)
    assert submit_due_retrain(queue, cycles[1], "current", None, is_listed=True) == cancelled_id
    assert not queue.list_unfinished()

    with suppress(ApiError):
        submit_due_retrain(queue, cycles[2], "current", None, is_listed=False)
    check_expectation(queue.records[cancelled_id].is_finished, "the cancelled retrain is queued")
