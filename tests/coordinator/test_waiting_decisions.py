"""Cancellations and reverts while a request has not yet been matched with its files."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from detnewton.nodes.coordinator import operations
from detnewton.nodes.coordinator.admission import PublishedModel
from detnewton.control.errors import ApiError
from detnewton.nodes.coordinator.name_cycle import NameCycle
from detnewton.nodes.coordinator.queue import RetrainQueue
from detnewton.nodes.coordinator.records import ControlState
from tests.coordinator.idle_leader import publish_active_retrain, run_idle_leader, submit_snapshot
from tests.coordinator.test_queue import PUBLISHED, build_input
from tests.support.known_issues import check_expectation, expect_known_issue


@pytest.fixture
def queue():
    return RetrainQueue(ControlState(), {})


def add_listing(retrain, listing_digest="files"):
    return replace(retrain, spec=replace(retrain.spec, listing_digest=listing_digest))


@pytest.mark.parametrize("is_delayed", [False, True])
def test_repetition_outlasts_a_cancellation_only_if_it_was_sent_after_it(queue, is_delayed):
    listed_id = queue.submit(listed := add_listing(unlisted := build_input("hour-2")), 0.0, 0)
    waiting_id = queue.submit(unlisted, 1.0, 0, "no marker")
    queue.cancel(listed_id, earlier_revision := queue.control.revision, 2.0)
    revision = earlier_revision if is_delayed else queue.control.revision
    assert queue.submit(replace(unlisted, revision=revision), 3.0, 0, "no marker") == waiting_id
    with suppress(ApiError):
        queue.submit(listed, 4.0, 0, origin=queue.records[waiting_id])
    assert queue.control.runnable_ids == ([] if is_delayed else [listed_id])


def test_cancellation_that_precedes_a_waiting_repetition_is_refused(queue):
    listed_id = queue.submit(add_listing(unlisted := build_input("hour-2")), 0.0, 0)
    earlier_revision = queue.control.revision
    queue.submit(unlisted, 1.0, 0, "no marker")
    with pytest.raises(ApiError, match="submitted again"):
        queue.cancel(listed_id, earlier_revision, 2.0)


@pytest.mark.parametrize(
    ("listing_digest", "is_repeated", "is_run"), [("files", False, False), ("files", True, True), ("new", False, True)]
)
def test_waiting_allow_older_does_not_undo_a_later_revert(queue, listing_digest, is_repeated, is_run):
    retrain_ids = []
    for snapshot in ("hour-1", "hour-2"):
        retrain_ids.append(queue.submit(add_listing(build_input(snapshot)), 0.0, 0))
        queue.finish(retrain_ids[-1], PUBLISHED, 0.0)
    unlisted = replace(build_input("hour-2", allows_older=True), revision=queue.control.revision)
    published = PublishedModel(retrain_id=retrain_ids[1], snapshot="hour-2")
    waiting_id = queue.submit(unlisted, 1.0, 2, "no marker", published)
    queue.republish(queue.records[retrain_ids[0]], 3, 2.0)
    published = PublishedModel(retrain_id=retrain_ids[0], snapshot="hour-1", is_republished=True)
    if is_repeated:
        queue.submit(replace(unlisted, revision=queue.control.revision), 3.0, 3, "no marker", published)
    queue.submit(add_listing(unlisted, listing_digest), 4.0, 3, published=published, origin=queue.records[waiting_id])
    assert bool(queue.control.runnable_ids) == is_run


def test_revert_keeps_the_allow_older_of_an_unpublished_snapshot(queue):
    queue.finish(source_id := queue.submit(build_input("hour-1"), 0.0, 0), PUBLISHED, 0.0)
    waiting_id = queue.submit(build_input("hour-2", allows_older=True), 1.0, 1, "no marker")
    queue.republish(queue.records[source_id], 2, 2.0)
    assert queue.records[waiting_id].allows_older


def test_cancellation_ends_a_repetition_whose_snapshot_has_only_gained_a_manifest(queue):
    first_id = queue.submit(add_listing(unlisted := build_input("hour-2")), 0.0, 0)
    queue.submit(replace(add_listing(unlisted, "manifest"), listing_digest_without_manifest="files"), 1.0, 0)
    assert not queue.records[first_id].is_finished
    queue.cancel(first_id, queue.control.revision, 2.0)
    assert queue.list_unfinished() == []


@pytest.mark.parametrize("is_delayed", [False, True])
def test_repeated_revert_withdraws_only_an_earlier_allow_older(queue, is_delayed):
    for snapshot in ("hour-2", "hour-1"):
        queue.finish(source_id := queue.submit(add_listing(build_input(snapshot)), 0.0, 0), PUBLISHED, 0.0)
    earlier_revision = queue.control.revision
    waiting_id = queue.submit(build_input("hour-2", allows_older=True), 1.0, 2, "no marker")
    revision = earlier_revision if is_delayed else queue.control.revision
    queue.confirm_publication(queue.records[source_id], revision, is_decision=True)
    assert queue.records[waiting_id].allows_older == is_delayed


def test_revert_keeps_the_order_of_a_due_retrain_that_was_also_requested(queue):
    queue.finish(source_id := queue.submit(build_input("hour-23"), 23 * 3600.0, 0), PUBLISHED, 23 * 3600.0)
    cycle = NameCycle(pattern="hour-%H", interval_seconds=3600, named_at=86400.0)
    due = replace(build_input("hour-00", allows_older=True), is_scheduled=True, name_cycle=cycle)
    waiting_id = queue.submit(due, 86400.0, 1, "no marker")
    assert queue.submit(build_input("hour-00"), 86401.0, 1, "no marker") == waiting_id
    queue.republish(queue.records[source_id], 2, 86402.0)
    assert queue.control.waiting_ids == [waiting_id] and queue.records[waiting_id].allows_older


@pytest.mark.parametrize("is_delayed", [False, True])
def test_second_cancellation_of_an_id_ends_its_waiting_resubmission(queue, is_delayed):
    listed_id = queue.submit(listed := add_listing(unlisted := build_input("hour-2")), 0.0, 0)
    queue.cancel(listed_id, None, 1.0)
    earlier_revision = queue.control.revision
    waiting_id = queue.submit(replace(unlisted, revision=earlier_revision), 2.0, 0, "no marker")
    queue.confirm_cancellation(queue.records[listed_id], earlier_revision if is_delayed else queue.control.revision)
    with suppress(ApiError):
        queue.submit(listed, 3.0, 0, origin=queue.records[waiting_id])
    assert queue.control.runnable_ids == ([listed_id] if is_delayed else [])


async def test_delayed_revert_does_not_undo_a_later_allow_older(deployment):
    async with run_idle_leader(deployment.config) as term:
        versions = []
        for name in ("hour-1", "hour-2", "hour-3"):
            deployment.write_snapshot(name)
            await submit_snapshot(term, deployment, name)
            versions.append(await publish_active_retrain(term))
        earlier_revision = term.queue.control.revision
        await submit_snapshot(term, deployment, "hour-2", allows_older=True)
        with pytest.raises(ApiError, match="has been submitted"):
            await operations.revert_model(term, versions[0], earlier_revision)
        await operations.revert_model(term, versions[0], term.queue.control.revision)


@expect_known_issue("a request that merges into a waiting retrain is checked only if it adds a permission")
def test_plain_repetition_after_a_cancellation_is_refused_at_once(queue):
    listed_id = queue.submit(add_listing(unlisted := build_input("hour-2")), 0.0, 0)
    queue.submit(unlisted, 1.0, 0, "no marker")
    queue.cancel(listed_id, queue.control.revision, 2.0)
    with suppress(ApiError):
        check_expectation(not queue.submit(unlisted, 3.0, 0, "no marker"), "it is accepted")


@expect_known_issue("only the newest name that has been in service is compared")
def test_revert_keeps_the_allow_older_of_a_skipped_snapshot(queue):
    for snapshot in ("hour-1", "hour-3"):
        queue.finish(queue.submit(build_input(snapshot), 0.0, 0), PUBLISHED, 0.0)
    waiting_id = queue.submit(build_input("hour-2", allows_older=True), 1.0, 2, "no marker")
    queue.republish(queue.records[build_input("hour-1").spec.compute_id()], 3, 2.0)
    check_expectation(queue.records[waiting_id].allows_older, "it is withdrawn")


@expect_known_issue("a request that merges into a due retrain takes the schedule's allows_older for its own")
def test_request_that_merges_into_a_due_retrain_does_not_undo_a_revert(queue):
    retrain_ids = []
    for snapshot in ("hour-01", "hour-02"):
        retrain_ids.append(queue.submit(add_listing(build_input(snapshot)), 7200.0, 0))
        queue.finish(retrain_ids[-1], PUBLISHED, 7200.0)
    cycle = NameCycle(pattern="hour-%H", interval_seconds=3600, named_at=7200.0)
    due = replace(build_input("hour-02", allows_older=True), is_scheduled=True, name_cycle=cycle)
    waiting_id = queue.submit(due, 7201.0, 2, "no marker")
    assert queue.submit(build_input("hour-02"), 7202.0, 2, "no marker") == waiting_id
    queue.republish(queue.records[retrain_ids[0]], 3, 7203.0)
    published = PublishedModel(retrain_id=retrain_ids[0], snapshot="hour-01", is_republished=True)
    queue.submit(add_listing(due), 7204.0, 3, published=published, origin=queue.records[waiting_id])
    check_expectation(not queue.control.runnable_ids, "it runs again")


@expect_known_issue("a repeated revert examines only waiting retrains")
def test_repeated_revert_ends_a_runnable_repetition(queue):
    for snapshot in ("hour-2", "hour-1"):
        queue.finish(source_id := queue.submit(add_listing(build_input(snapshot)), 0.0, 0), PUBLISHED, 0.0)
    published = PublishedModel(retrain_id=source_id, snapshot="hour-1", is_republished=True)
    repetition = replace(add_listing(build_input("hour-2", allows_older=True)), revision=queue.control.revision)
    assert [queue.submit(repetition, 1.0, 3, published=published)] == queue.control.runnable_ids
    queue.confirm_publication(queue.records[source_id], queue.control.revision, is_decision=True)
    check_expectation(not queue.control.runnable_ids, "it still runs")


@expect_known_issue("the cancellation of a failed retrain ends no retrain of another id")
def test_second_cancellation_ends_a_resubmission_with_a_first_manifest(queue):
    first_id = queue.submit(add_listing(unlisted := build_input("hour-2")), 0.0, 0)
    queue.cancel(first_id, None, 1.0)
    listed = replace(add_listing(unlisted, "manifest"), listing_digest_without_manifest="files")
    assert [queue.submit(replace(listed, revision=queue.control.revision), 2.0, 0)] == queue.control.runnable_ids
    queue.confirm_cancellation(queue.records[first_id], queue.control.revision)
    check_expectation(not queue.control.runnable_ids, "it still runs")
