"""Cancellations and reverts while a request has not yet been matched with its files."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from detnewton.nodes.coordinator.admission import PublishedModel
from detnewton.nodes.coordinator.errors import ApiError
from detnewton.nodes.coordinator.name_cycle import NameCycle
from detnewton.nodes.coordinator.queue import RetrainQueue
from detnewton.nodes.coordinator.records import ControlState
from tests.coordinator.test_queue import PUBLISHED, build_input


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
