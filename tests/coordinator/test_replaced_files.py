"""Repeating a finished retrain whose files differ from its own only in their change times."""

import os

import pytest
from msgspec.structs import replace

from detnewton.formats.reports import Outcome, RetrainState
from detnewton.nodes.coordinator.admission import PublishedModel
from detnewton.control.errors import ApiError
from detnewton.nodes.coordinator.queue import RetrainQueue
from detnewton.nodes.coordinator.records import ControlState
from tests.coordinator.test_authority import write_file, write_snapshot
from tests.coordinator.test_delayed_writes import run_retrain
from tests.coordinator.test_queue import PUBLISHED, build_input
from tests.support.reference import compute_model_gap
from tests.support.shards import build_columns


def test_repeated_retrain_reads_a_file_that_was_replaced_with_its_size_and_time(tmp_path, start_cluster):
    columns = build_columns()
    (path,) = write_snapshot(tmp_path / "data", {"part.parquet": columns})
    client = start_cluster(tmp_path / "data", replica_count=1).client
    first = run_retrain(client, "hour", gate=False)
    assert compute_model_gap(client.get_model(), [path]) <= 1e-8

    original = path.stat()
    write_file(path, columns | {"x0": -columns["x0"]})
    os.utime(path, ns=(original.st_atime_ns, original.st_mtime_ns))
    assert path.stat().st_size == original.st_size
    second = run_retrain(client, "hour", gate=False)
    assert compute_model_gap(client.get_model(), [path]) <= 1e-8
    assert client.get_retrain(first.id).version == first.version
    assert run_retrain(client, "hour", gate=False).version == second.version

    reverted = client.revert_model(first.version)
    path.chmod(0o600)
    assert run_retrain(client, "hour", gate=False).version == second.version
    assert client.get_model().version == reverted.version


def test_follow_up_does_not_publish_less_coverage_than_the_model_in_service(tmp_path, start_cluster):
    files = {f"part-{index}.parquet": build_columns(seed=index) for index in range(12)}
    path, *_ = write_snapshot(tmp_path / "data", files)
    client = start_cluster(
        tmp_path / "data", "--workers=1", "--set=snapshots.max_shard_rows=2000", replica_count=1
    ).client
    run_retrain(client, "hour", gate=False)
    content, original = path.read_bytes(), path.stat()
    for data, expected_state in (bytes(len(content)), "failed"), (content, "published"):
        path.write_bytes(data)
        os.utime(path, ns=(original.st_atime_ns, original.st_mtime_ns))
        status = client.wait_for_retrain(client.submit_retrain("hour", gate=False), timeout_seconds=120)
        assert (status.state, client.get_model().coverage) == (expected_state, 1)
        assert ("change times" in status.reason) == (expected_state == "failed"), status.reason


def submit_request(queue, change_digest, published=None, snapshot="hour-2", **fields):
    """`fields` are those of the input, or `publish`."""
    retrain = build_input(snapshot, publish=fields.pop("publish", True))
    retrain = replace(retrain, change_digest=change_digest, **{"revision": queue.control.revision, **fields})
    return queue.submit(retrain, 0.0, 0, published=published)


def finish_request(state=RetrainState.PUBLISHED, change_digest="old", **fields):
    """Return a queue, the id of its retrain, which has finished as version 5, and that retrain as a published model."""
    queue = RetrainQueue(ControlState(), {})
    retrain_id = submit_request(queue, change_digest, **fields)
    queue.records[retrain_id] = replace(queue.records[retrain_id], version=5)
    queue.finish(retrain_id, Outcome(state=state, reason=""), 0.0)
    return queue, retrain_id, PublishedModel(retrain_id=retrain_id, snapshot="hour-2")


@pytest.mark.parametrize("state", [RetrainState.PUBLISHED, RetrainState.REJECTED, RetrainState.CANDIDATE])
def test_only_other_change_times_start_a_follow_up(state):
    publish = state != RetrainState.CANDIDATE
    queue, first_id, published = finish_request(state, publish=publish)
    published = published if state == RetrainState.PUBLISHED else None
    assert submit_request(queue, "old", published, publish=publish) == first_id
    second_id = submit_request(queue, "new", published, publish=publish)
    assert submit_request(queue, "new", published, publish=publish) == second_id
    assert queue.control.runnable_ids == [second_id] == [queue.records[first_id].follow_up_id]


def test_record_of_an_earlier_release_is_not_retrained():
    queue, first_id, published = finish_request(change_digest="")
    assert submit_request(queue, "new", published) == first_id


@pytest.mark.parametrize("state", [RetrainState.PUBLISHED, RetrainState.REJECTED])
def test_other_change_times_replace_a_revert_only_with_allow_older(state):
    queue, first_id, _ = finish_request(state)
    queue.control.models["default"].published_version = 6
    reverted = PublishedModel(retrain_id="earlier", snapshot="hour-1", is_republished=True)
    assert (submit_request(queue, "new", reverted), queue.list_unfinished()) == (first_id, [])
    assert [submit_request(queue, "new", reverted, allows_older=True)] == queue.control.runnable_ids


def test_revert_ends_the_follow_up_and_its_repetition_starts_none():
    queue, first_id, published = finish_request()
    second_id = submit_request(queue, "new", published)
    queue.republish(replace(queue.records[first_id], id="earlier", snapshot="hour-1"), 6, 0.0)
    assert queue.records[second_id].state == RetrainState.FAILED
    reverted = PublishedModel(retrain_id="earlier", snapshot="hour-1", is_republished=True)
    assert (submit_request(queue, "new", reverted), queue.list_unfinished()) == (first_id, [])


def test_follow_up_does_not_undo_a_later_request():
    queue, first_id, published = finish_request()
    waiting_id = queue.submit(build_input("backfill"), 0.0, 0, "no marker", published)
    queue.finish(second_id := submit_request(queue, "new", published), PUBLISHED, 0.0)
    assert second_id != first_id and queue.control.waiting_ids == [waiting_id]

    published = PublishedModel(retrain_id=second_id, snapshot="hour-2")
    later_id = queue.submit(build_input("hour-2", l2=0.1), 0.0, 0, published=published)
    assert (submit_request(queue, "newer", published), queue.control.runnable_ids) == (second_id, [later_id])


def test_cancelled_follow_up_is_restarted_only_by_a_later_request():
    queue, first_id, published = finish_request()
    second_id, old_revision = submit_request(queue, "new", published), queue.control.revision
    queue.cancel(second_id, old_revision, 0.0)
    assert submit_request(queue, "new", published, is_scheduled=True, revision=None) == first_id
    with pytest.raises(ApiError, match="was cancelled"):
        submit_request(queue, "new", published, revision=old_revision)
    assert [submit_request(queue, "new", published)] == queue.control.runnable_ids == [second_id]
    with pytest.raises(ApiError, match="submitted again"):
        queue.cancel(second_id, old_revision, 0.0)
