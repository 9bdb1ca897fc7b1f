"""The repetition of a retrain that lacked data, and was rejected or is a candidate."""

from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from detnewton.api import Action
from detnewton.formats.reports import Outcome, RetrainState
from detnewton.nodes.coordinator import operations, problems
from detnewton.nodes.coordinator import queue as limits
from detnewton.nodes.coordinator.admission import PublishedModel
from detnewton.control.errors import ApiError
from detnewton.nodes.coordinator.queue import RetrainQueue
from detnewton.nodes.coordinator.records import ControlState
from tests.coordinator.idle_leader import publish_active_retrain, run_idle_leader, submit_snapshot
from tests.coordinator.test_queue import PUBLISHED, build_input
from tests.coordinator.test_repeated_requests import write_hour
from tests.history.replicas import build_commit

SHARD_ERRORS = {"shard-0": "its worker is disconnected"}


def finish_partial(state=RetrainState.REJECTED, shard_errors=SHARD_ERRORS):
    queue, retrain = RetrainQueue(ControlState(), {}), build_input("hour-3", publish=state != RetrainState.CANDIDATE)
    retrain_id = queue.submit(retrain, 0.0, 0)
    queue.finish(retrain_id, Outcome(state=state, reason="", shard_errors=shard_errors), 0.0)
    return queue, replace(retrain, revision=queue.control.revision), retrain_id


@pytest.mark.parametrize("state", [RetrainState.REJECTED, RetrainState.CANDIDATE])
def test_request_starts_follow_ups_until_one_has_all_data(state):
    queue, retrain, partial_id = finish_partial(state)
    assert queue.submit(replace(retrain, is_scheduled=True, revision=None), 0.0, 0) == partial_id
    for shard_errors in (SHARD_ERRORS, {}):
        follow_up_id = queue.submit(retrain, 0.0, 0)
        assert queue.control.runnable_ids == [follow_up_id] == [queue.submit(retrain, 0.0, 0)]
        assert (queue.records[partial_id].state, queue.records[partial_id].follow_up_id) == (state, follow_up_id)
        queue.finish(partial_id := follow_up_id, Outcome(state=state, reason="", shard_errors=shard_errors), 0.0)
    assert (queue.submit(retrain, 0.0, 0), queue.list_unfinished()) == (follow_up_id, [])


def test_follow_up_does_not_undo_a_later_hour_or_a_cancellation():
    queue, retrain, _ = finish_partial()
    with pytest.raises(ApiError, match="'hour-3' is older than 'hour-4'"):
        queue.submit(retrain, 0.0, 0, published=PublishedModel(retrain_id="later", snapshot="hour-4"))
    queue.cancel(queue.submit(retrain, 0.0, 0), None, 0.0)
    with pytest.raises(ApiError, match="was cancelled"):
        queue.submit(retrain, 0.0, 0)


@pytest.mark.parametrize("has_expired", [False, True])
def test_repetition_does_not_undo_the_revert_of_a_follow_up(has_expired):
    queue, retrain, partial_id = finish_partial()
    queue.finish(follow_up_id := queue.submit(retrain, 0.0, 0), PUBLISHED, 0.0)
    assert follow_up_id != partial_id
    expired, withdrawn = None, []
    if has_expired:
        expired, withdrawn = queue.records[partial_id], [queue.records[follow_up_id]]
        queue = RetrainQueue(ControlState(revision=queue.control.revision), {})
    reverted = PublishedModel(retrain_id="earlier", snapshot="hour-2", is_republished=True)
    retrain = replace(retrain, revision=queue.control.revision)
    assert queue.submit(retrain, 0.0, 0, "", reverted, expired, None, withdrawn) == follow_up_id
    assert queue.list_unfinished() == []


def test_status_names_the_missing_shards_of_a_rejected_retrain():
    queue, _, retrain_id = finish_partial()
    record = replace(queue.records[retrain_id], gate=SimpleNamespace(violations=["clicks are missing"]))
    model = SimpleNamespace(name="default", published=None)
    (problem,) = problems._check_last_retrain(model, record, Action("submit it again:"))
    assert problem.cause == "clicks are missing; it lacked shard-0"
    assert problem.actions[0].text == "Once the missing data has returned, submit it again:"


@pytest.mark.parametrize("repetition_count", [1, 2])
def test_overridden_partial_model_gets_a_follow_up_after_rejected_repetitions(repetition_count):
    queue, retrain, partial_id = finish_partial()
    for _ in range(repetition_count):
        outcome = Outcome(state=RetrainState.REJECTED, reason="", shard_errors=SHARD_ERRORS)
        queue.finish(queue.submit(retrain, 0.0, 0), outcome, 0.0)
    queue.republish(queue.records[partial_id], 9, 0.0)
    published = PublishedModel(retrain_id=partial_id, snapshot="hour-3", is_republished=True, is_partial=True)
    queue.submit(retrain, 0.0, 0, published=published)
    assert queue.list_unfinished() == [], "the request precedes the override"
    follow_up_id = queue.submit(replace(retrain, revision=queue.control.revision), 0.0, 0, published=published)
    assert queue.control.runnable_ids == [follow_up_id]


async def test_repetition_finds_a_published_follow_up_whose_record_has_expired(deployment, monkeypatch):
    monkeypatch.setattr(limits, "RETAINED_RECORD_COUNT", 1)
    for hour in range(2):
        write_hour(Path(deployment.config.snapshots.root), hour, seed=hour)
    async with run_idle_leader(deployment.config) as term:
        partial_id = await submit_snapshot(term, deployment, "hour-0")
        commit = build_commit(1, state=RetrainState.REJECTED, retrain_id=partial_id)
        outcome, model = replace(commit.outcome, shard_errors=SHARD_ERRORS), replace(commit.model, snapshot="hour-0")
        async with term.lock_queue():
            await term.save_commit(replace(commit, outcome=outcome, model=model), 0.0)
        follow_up_id = await submit_snapshot(term, deployment, "hour-0")
        await publish_active_retrain(term)
        await operations.cancel_retrain(term, await submit_snapshot(term, deployment, "hour-1"), None)
        assert follow_up_id not in (partial_id, *term.queue.records)
        assert await submit_snapshot(term, deployment, "hour-0") == follow_up_id
        assert term.queue.list_unfinished() == []
