"""Cancellations, reverts and rejections while another retrain of the same model is unfinished."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from detnewton.formats.reports import Outcome, RetrainState
from detnewton.nodes.coordinator import operations
from detnewton.nodes.coordinator.admission import PublishedModel
from detnewton.control.errors import ApiError
from detnewton.nodes.coordinator.follow_up import COVERAGE_ADVICE, _find_request_time, _may_repeat
from detnewton.nodes.coordinator.queue import RetrainQueue
from detnewton.nodes.coordinator.records import ControlState
from tests.coordinator.idle_leader import publish_active_retrain, run_idle_leader, submit_snapshot
from tests.coordinator.test_queue import PUBLISHED, build_input, publish_partial_model, submit_retrain
from tests.support.known_issues import check_expectation, expect_known_issue


@pytest.fixture
def queue():
    return RetrainQueue(ControlState(), {})


@pytest.mark.parametrize("cancels_repetition", [True, False])
@pytest.mark.parametrize("waiting_reason", ["", "no marker"])
def test_cancellation_ends_every_retrain_of_its_request(queue, waiting_reason, cancels_repetition):
    retrain = build_input("hour-3")
    successor = replace(retrain, spec=replace(retrain.spec, window_digest="shorter"))
    alias = queue.submit(retrain, 0.0, 0, waiting_reason)
    origin = queue.records[alias]
    queue.resolve(alias, successor_id := successor.spec.compute_id(), {})
    assert queue.submit(successor, 0.0, 0, origin=origin) == successor_id
    other_ids = [submit_retrain(queue, "hour-3", **fields) for fields in ({"l2": 1.0}, {"publish": False})]
    earlier_revision = queue.control.revision
    assert queue.submit(replace(retrain, revision=earlier_revision), 0.0, 0, waiting_reason) == alias
    retrain_id = alias if cancels_repetition else successor_id
    for revision in (None, earlier_revision):
        with pytest.raises(ApiError, match="submitted again"):
            queue.cancel(retrain_id, revision, 0.0)
    queue.cancel(retrain_id, queue.control.revision, 0.0)
    assert [record.id for record in queue.list_unfinished()] == other_ids


@pytest.mark.parametrize("source", ["earlier", "candidate", "partial"])
def test_revert_ends_a_requested_follow_up(queue, source):
    retrain_ids = {"earlier": publish_partial_model(queue, "hour-1").retrain_id}
    retrain_ids["candidate"] = submit_retrain(queue, "hour-2", l2=1.0, publish=False)
    queue.finish(retrain_ids["candidate"], Outcome(state=RetrainState.CANDIDATE, reason=""), 0.0)
    published = publish_partial_model(queue, "hour-2")
    retrain_ids["partial"] = published.retrain_id
    follow_up_id = queue.submit(build_input("hour-2"), 2.0, 5, published=published)
    assert queue.control.runnable_ids == [follow_up_id]
    queue.republish(queue.records[retrain_ids[source]], 6, 3.0)
    assert queue.control.runnable_ids == [follow_up_id] * (source == "partial")


def test_requested_follow_up_keeps_the_coverage(queue):
    published = publish_partial_model(queue, "hour-2")
    follow_up_id = queue.submit(build_input("hour-2"), 2.0, 5, published=published)
    assert queue.submitted_inputs[follow_up_id].keeps_coverage
    queue.fail(follow_up_id, f"its coverage is lower; {COVERAGE_ADVICE}", 3.0)
    partial = queue.records[published.retrain_id]
    assert _may_repeat(queue.records, partial)
    retrain = replace(build_input("hour-2"), is_automatic_follow_up=True)
    queue.finish(queue.submit_follow_up(partial, retrain, 4.0, 5), PUBLISHED, 5.0)
    assert queue.control.get_model("default").last_outcome == RetrainState.PUBLISHED


@pytest.mark.parametrize("follow_up_state", [RetrainState.PUBLISHED, RetrainState.REJECTED])
@pytest.mark.parametrize("state", [RetrainState.REJECTED, RetrainState.FAILED, None])
def test_automatic_follow_up_keeps_the_outcome_of_a_later_request(queue, state, follow_up_state):
    partial = queue.records[publish_partial_model(queue, "hour-2").retrain_id]
    if state:
        queue.finish(later_id := submit_retrain(queue, "hour-3"), Outcome(state=state, reason=""), 2.0)
    follow_up_id = queue.submit_follow_up(partial, replace(build_input("hour-2"), is_automatic_follow_up=True), 3.0, 5)
    queue.finish(follow_up_id, Outcome(state=follow_up_state, reason=""), 4.0)
    model = queue.control.get_model("default")
    expected = (later_id, state) if state else (follow_up_id, follow_up_state)
    assert (model.last_retrain_id, model.last_outcome) == expected
    assert (model.published_retrain_id == follow_up_id) == (follow_up_state == RetrainState.PUBLISHED)


@pytest.mark.parametrize(("model", "round_count", "attempt"), [("default", 0, 2), ("default", 1, 1), ("other", 0, 1)])
def test_republication_restarts_a_candidate_without_a_saved_round(queue, model, round_count, attempt):
    earlier, _ = (publish_partial_model(queue, snapshot) for snapshot in ("hour-1", "hour-2"))
    candidate_id = submit_retrain(queue, "hour-3", publish=False, model=model)
    queue.records[candidate_id] = replace(queue.records[candidate_id], round_count=round_count)
    queue.republish(queue.records[earlier.retrain_id], 9, 2.0)
    assert (queue.get_active().id, queue.get_active().attempt) == (candidate_id, attempt)


def test_automatic_follow_up_replaces_the_outcome_of_its_own_repeated_request(queue):
    partial = queue.records[publish_partial_model(queue, "hour-2").retrain_id]
    corrected = replace(retrain := build_input("hour-2"), spec=replace(retrain.spec, window_digest="corrected"))
    queue.fail(queue.submit(corrected, 2.0, 5), "no convergence", 2.0)
    queue.finish(queue.submit_follow_up(partial, replace(retrain, is_automatic_follow_up=True), 3.0, 5), PUBLISHED, 4.0)
    assert queue.control.get_model("default").last_outcome == RetrainState.PUBLISHED


@pytest.mark.parametrize("is_cancelled", [True, False])
@pytest.mark.parametrize("waiting_reason", ["", "no marker"])
def test_resumed_schedule_does_not_repeat_a_cancelled_retrain(queue, waiting_reason, is_cancelled):
    retrain = replace(build_input("hour-2"), is_scheduled=True)
    retrain_id = queue.submit(retrain, 0.0, 0, waiting_reason)
    queue.withdraw_scheduled("default", 1.0)
    if is_cancelled:
        queue.confirm_cancellation(queue.records[retrain_id], queue.control.revision)
    queue.submit(replace(retrain, spec=replace(retrain.spec, listing_digest="files" * bool(waiting_reason))), 2.0, 0)
    assert len(queue.list_unfinished()) == (not is_cancelled)


@pytest.mark.parametrize(("listing_digest", "is_requested"), [("corrected", True), ("corrected", False), ("", True)])
def test_request_for_corrected_files_outlasts_a_revert(queue, listing_digest, is_requested):
    earlier, published = (publish_partial_model(queue, snapshot) for snapshot in ("hour-1", "hour-2"))
    retrain = replace(retrain := build_input("hour-2"), spec=replace(retrain.spec, listing_digest=listing_digest))
    automatic = replace(retrain, is_automatic_follow_up=True)
    follow_up_id = queue.submit_follow_up(queue.records[published.retrain_id], automatic, 2.0, 5)
    if is_requested:
        assert queue.submit(retrain, 2.0, 5, published=published) == follow_up_id
    queue.republish(queue.records[earlier.retrain_id], 6, 3.0)
    assert queue.control.runnable_ids == [follow_up_id] * (is_requested and bool(listing_digest))


@expect_known_issue("only the newest snapshot's files are compared with those in service")
def test_request_for_a_corrected_window_outlasts_a_revert(queue):
    earlier = publish_partial_model(queue, "hour-1")
    retrain = replace(build_input("hour-2"), window_keys={"hour-1": "original"})
    queue.finish(partial_id := queue.submit(retrain, 1.0, 0), PUBLISHED, 1.0)
    retrain = replace(retrain, spec=replace(retrain.spec, window_digest="other"), window_keys={"hour-1": "corrected"})
    follow_up_id = queue.submit_follow_up(
        queue.records[partial_id], replace(retrain, is_automatic_follow_up=True), 2, 5
    )
    published = PublishedModel(retrain_id=partial_id, snapshot="hour-2", is_partial=True)
    assert queue.submit(retrain, 2.0, 5, published=published) == follow_up_id
    queue.republish(queue.records[earlier.retrain_id], 6, 3.0)
    check_expectation(queue.control.runnable_ids == [follow_up_id], queue.records[follow_up_id].reason)


@pytest.mark.parametrize("is_same_request", [False, True])
def test_override_ends_a_repetition_of_the_replaced_retrain(queue, is_same_request):
    published = publish_partial_model(queue, "hour-2")
    rejected_id = queue.submit(build_input("hour-2", l2=1e-6 if is_same_request else 1.0), 2.0, 5, published=published)
    queue.finish(rejected_id, Outcome(state=RetrainState.REJECTED, reason="", shard_errors={"shard-0": "absent"}), 2.0)
    follow_up_id = queue.submit(build_input("hour-2"), 3.0, 6, published=published)
    assert queue.control.runnable_ids == [follow_up_id]
    queue.republish(queue.records[rejected_id], 7, 4.0)
    assert queue.control.runnable_ids == [follow_up_id] * is_same_request


def test_request_that_precedes_a_confirmed_revert_starts_no_follow_up(queue):
    partial_id = publish_partial_model(queue, "hour-1").retrain_id
    publish_partial_model(queue, "hour-2")
    queue.republish(queue.records[partial_id], 6, 2.0)
    delayed = replace(build_input("hour-1"), revision=queue.control.revision)
    queue.confirm_publication(queue.records[partial_id], queue.control.revision, is_decision=True)
    published = PublishedModel(retrain_id=partial_id, snapshot="hour-1", is_republished=True, is_partial=True)
    assert (queue.submit(delayed, 3.0, 6, published=published), queue.list_unfinished()) == (partial_id, [])
    follow_up_id = queue.submit(replace(delayed, revision=queue.control.revision), 4.0, 6, published=published)
    assert queue.control.runnable_ids == [follow_up_id]


@expect_known_issue("new files do not show that the request was sent after the revert")
def test_new_files_need_no_revision_after_a_revert(queue):
    retrain = build_input("latest")
    *earlier, newest = (replace(retrain, spec=replace(retrain.spec, listing_digest=digest)) for digest in "abc")
    for item in earlier:
        queue.finish(queue.submit(item, 0.0, 0), PUBLISHED, 0.0)
    queue.republish(source := queue.records[earlier[0].spec.compute_id()], 9, 1.0)
    with suppress(ApiError):
        queue.submit(newest, 2.0, 9, "", PublishedModel(retrain_id=source.id, snapshot="latest", is_republished=True))
    check_expectation(queue.list_unfinished(), "it is refused")


@pytest.mark.parametrize("is_automatic", [False, True])
def test_requested_follow_up_of_a_corrected_window_may_have_less_coverage(queue, is_automatic):
    partial = queue.records[publish_partial_model(queue, "hour-2").retrain_id]
    retrain = replace(build_input("hour-2"), is_automatic_follow_up=is_automatic, keeps_coverage=True)
    origin = queue.records[queue.submit_follow_up(partial, retrain, 2.0, 5)]
    retrain = queue.submitted_inputs[origin.id]
    corrected = replace(retrain, spec=replace(retrain.spec, window_digest="corrected"))
    queue.resolve(origin.id, corrected.spec.compute_id(), {})
    assert queue.submitted_inputs[queue.submit(corrected, 3.0, 5, origin=origin)].keeps_coverage == is_automatic


def test_follow_ups_have_the_deadline_of_the_last_repetition(queue):
    published = publish_partial_model(queue, "hour-2")
    follow_up_id = queue.submit(build_input("hour-2"), 5000.0, 5, published=published)
    queue.fail(follow_up_id, f"its coverage is lower; {COVERAGE_ADVICE}", 5001.0)
    partial = queue.records[published.retrain_id]
    assert _find_request_time(queue.records, partial) == 5000
    retrain = replace(build_input("hour-2"), is_automatic_follow_up=True)
    queue.finish(queue.submit_follow_up(partial, retrain, 5002.0, 5), PUBLISHED, 5003.0)
    assert _find_request_time(queue.records, queue.records[follow_up_id]) == 5000


@pytest.mark.parametrize("listing_digest", ["faulty", "corrected"])
def test_later_waiting_request_outlasts_a_cancellation_only_with_other_files(queue, listing_digest):
    unlisted = build_input("hour-2")
    faulty_id = queue.submit(replace(unlisted, spec=replace(unlisted.spec, listing_digest="faulty")), 0.0, 0)
    waiting_id = queue.submit(unlisted, 1.0, 0, "no marker")
    queue.cancel(faulty_id, queue.control.revision, 2.0)
    assert queue.control.waiting_ids == [waiting_id]
    listed = replace(unlisted, spec=replace(unlisted.spec, listing_digest=listing_digest))
    with suppress(ApiError):
        queue.submit(listed, 3.0, 0, origin=queue.records[waiting_id])
    assert len(queue.control.runnable_ids) == (listing_digest == "corrected")


def test_rejected_follow_up_replaces_the_outcome_of_a_cancelled_request(queue):
    partial = queue.records[publish_partial_model(queue, "hour-2").retrain_id]
    queue.cancel(submit_retrain(queue, "hour-9"), None, 2.0)
    follow_up_id = queue.submit_follow_up(partial, replace(build_input("hour-2"), is_automatic_follow_up=True), 3.0, 5)
    queue.finish(follow_up_id, Outcome(state=RetrainState.REJECTED, reason=""), 4.0)
    assert queue.control.get_model("default").last_outcome == RetrainState.REJECTED


@pytest.mark.parametrize(("listing_digest", "expected_outcome"), [("", "rejected"), ("corrected", "published")])
def test_follow_up_of_corrected_files_replaces_the_rejection_of_the_old_ones(queue, listing_digest, expected_outcome):
    partial = queue.records[publish_partial_model(queue, "hour-2").retrain_id]
    queue.finish(submit_retrain(queue, "hour-2", l2=10.0), Outcome(state=RetrainState.REJECTED, reason=""), 2.0)
    retrain = replace(build_input("hour-2"), is_automatic_follow_up=True)
    retrain = replace(retrain, spec=replace(retrain.spec, listing_digest=listing_digest))
    queue.finish(queue.submit_follow_up(partial, retrain, 3.0, 5), PUBLISHED, 4.0)
    assert queue.control.get_model("default").last_outcome == expected_outcome


async def test_second_revert_ends_the_follow_up_of_the_model_in_service(deployment):
    async with run_idle_leader(deployment.config) as term:
        versions = []
        for name in ("hour-1", "hour-2", "hour-3"):
            deployment.write_snapshot(name)
            await submit_snapshot(term, deployment, name)
            versions.append(await publish_active_retrain(term, coverage=0.99))
        await operations.revert_model(term, versions[1], term.queue.control.revision)
        assert [await submit_snapshot(term, deployment, "hour-2")] == term.queue.control.runnable_ids
        await operations.revert_model(term, versions[0], term.queue.control.revision)
        assert term.queue.list_unfinished() == []


def test_cancellation_of_a_waiting_retrain_ends_its_listed_repetition(queue):
    waiting_id = queue.submit(unlisted := build_input("hour-2"), 0.0, 0, "no marker")
    queue.submit(replace(unlisted, spec=replace(unlisted.spec, listing_digest="files")), 1.0, 0)
    queue.cancel(waiting_id, queue.control.revision, 2.0)
    assert queue.list_unfinished() == []
