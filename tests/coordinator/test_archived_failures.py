"""The archive's copy of a model's last failure, after a forced recovery and after an upgrade."""

import time

import pytest
from msgspec.structs import replace

from detnewton.formats.reports import Outcome, RetrainState
from detnewton.nodes.coordinator.operations import _resolve_retrain
from detnewton.nodes.coordinator.queue import RetrainQueue
from detnewton.nodes.coordinator.reconciliation import reconcile_queue
from detnewton.nodes.coordinator.records import CONTROL_KEY, ControlState, decode_stored, encode_stored
from detnewton.nodes.coordinator.schedule_codec import ControlScheduleCodec
from detnewton.nodes.coordinator.stored_state import read_queue
from detnewton.verdicts.ledger import Verdict
from tests.coordinator.idle_leader import publish_active_retrain, run_idle_leader, submit_snapshot
from tests.coordinator.test_queue import PUBLISHED, build_input
from tests.history.replicas import build_commit
from tests.support.known_issues import check_expectation, expect_known_issue


def copy_queue(queue):
    return RetrainQueue(decode_stored(encode_stored(queue.control), ControlState), dict(queue.records))


async def recover_queue(deployment, stored, archived):
    """Return the queue that a leader saves if the store holds `stored`, and the archive a copy of `archived`."""
    codec = ControlScheduleCodec()
    schedules = codec.extract_schedules(encode_stored(archived.control))
    control = decode_stored(codec.insert_schedules(encode_stored(stored.control), schedules), ControlState)
    async with run_idle_leader(deployment.config) as term:
        async with term.lock_queue() as queue:
            queue.control = control
            for record in stored.records.values():
                queue._put_record(record)
        await reconcile_queue(term, deployment.config)
        return await read_queue(term.store)


@pytest.mark.parametrize(("is_listed", "clock_offset"), [(False, 1), (False, -60), (True, 1)])
async def test_cancellation_ends_the_recovered_retrain(deployment, is_listed, clock_offset):
    stored, now = RetrainQueue(ControlState(), {}), time.time()
    other_id = stored.submit(build_input("hour-2"), now, 0, "no marker")
    retrain_id = cancelled_id = stored.submit(retrain := build_input("hour-1"), now, 0, "no marker")
    archived = copy_queue(stored)
    if is_listed:
        listed = replace(retrain, spec=replace(retrain.spec, listing_digest="files"))
        cancelled_id = archived.submit(listed, now, 0, origin=archived.records[retrain_id])
        archived.resolve(retrain_id, cancelled_id, {})
    archived.cancel(cancelled_id, None, now + clock_offset)
    queue = await recover_queue(deployment, stored, archived)
    assert [record.id for record in queue.list_unfinished()] == [other_id]
    assert queue.records[retrain_id].reason == "cancelled by an operator"
    assert queue.records[cancelled_id].cancelled_revision and not queue.control.archived_models


async def test_later_failure_is_recovered_with_its_verdicts_and_rates(deployment):
    stored = RetrainQueue(ControlState(), {})
    stored.fail(stored.submit(build_input("hour-1"), 1.0, 0), "corrupt", 2.0)
    archived = copy_queue(stored)
    archived.fail(failed_id := archived.submit(build_input("hour-2"), 3.0, 0), "truncated", 4.0)
    expected = archived.control.get_model("default")
    expected.verdicts, expected.stated_rates = {"hour-2": Verdict("key", "truncated", True)}, {"hour-2": 0.2}
    queue = await recover_queue(deployment, stored, archived)
    model = queue.control.get_model("default")
    assert (model.last_outcome, queue.records[model.last_retrain_id].reason) == (RetrainState.FAILED, "truncated")
    assert (model.last_failure.id, model.verdicts, model.stated_rates) == (
        failed_id,
        expected.verdicts,
        {"hour-2": 0.2},
    )


@pytest.mark.parametrize("has_failed_again", [False, True])
async def test_older_copy_changes_nothing(deployment, has_failed_again):
    archived = RetrainQueue(ControlState(), {})
    retrain_id = archived.submit(build_input("hour-1"), 1.0, 0, "no marker")
    archived.cancel(retrain_id, None, 2.0)
    stored = copy_queue(archived)
    stored.submit(replace(build_input("hour-1"), revision=stored.control.revision), 3.0, 0, "no marker")
    if has_failed_again:
        stored.fail(retrain_id, "corrupt", 4.0)
    stored.control.get_model("default").stated_rates["hour-1"] = 0.2
    queue = await recover_queue(deployment, stored, archived)
    assert (queue.records, queue.control.models) == (stored.records, stored.control.models)
    assert queue.records[retrain_id].is_finished == has_failed_again


@pytest.mark.parametrize("state", [RetrainState.REJECTED, RetrainState.FAILED, RetrainState.PUBLISHED])
async def test_archive_gets_the_last_failure_that_an_earlier_release_stored(deployment, state):
    stored, codec = RetrainQueue(ControlState(), {}), ControlScheduleCodec()
    stored.finish(stored.submit(build_input("hour-1"), 1.0, 0), replace(PUBLISHED, state=state), 2.0)
    expected = codec.extract_schedules(encode_stored(stored.control)).failures
    assert bool(expected) == (state != RetrainState.PUBLISHED)
    stored.control.get_model("default").last_failure = None
    queue = await recover_queue(deployment, stored, stored)
    assert codec.extract_schedules(encode_stored(queue.control)).failures == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the archive has only the last publishing retrain")
@pytest.mark.parametrize("publish", [False, True])
async def test_every_cancellation_is_recovered(deployment, publish):
    stored = RetrainQueue(ControlState(), {})
    retrain_ids = [stored.submit(build_input(f"hour-{hour}", publish=publish), 1.0, 0, "no marker") for hour in (1, 2)]
    archived = copy_queue(stored)
    for retrain_id in retrain_ids:
        archived.cancel(retrain_id, None, 2.0)
    assert (await recover_queue(deployment, stored, archived)).list_unfinished() == []


UNKNOWN_ID_XFAIL = pytest.mark.xfail(strict=True, reason="the control state does not map a listed id to its request")


@pytest.mark.parametrize("listing_digest", ["", pytest.param("files", marks=UNKNOWN_ID_XFAIL)])
async def test_resubmission_after_a_cancellation_stays_queued(deployment, listing_digest):
    stored = RetrainQueue(ControlState(), {})
    retrain_id = stored.submit(retrain := build_input("hour-1"), 1.0, 0, "no marker")
    archived = copy_queue(stored)
    archived.cancel(retrain_id, None, 2.0)
    spec = replace(retrain.spec, listing_digest=listing_digest or retrain.spec.listing_digest)
    archived.submit(replace(retrain, spec=spec, revision=archived.control.revision), 3.0, 0)
    queue = await recover_queue(deployment, stored, archived)
    assert [record.id for record in queue.list_unfinished()] == [retrain_id]


async def test_unlisted_id_resolves_to_the_archived_rejection(deployment):
    deployment.write_snapshot("hour-1")
    async with run_idle_leader(deployment.config) as term:
        rejected_id = await submit_snapshot(term, deployment, "hour-1")
        listed, stored = term.queue.submitted_inputs[rejected_id], RetrainQueue(ControlState(), {})
        commit = build_commit(1, state=RetrainState.REJECTED, retrain_id=rejected_id)
        async with term.lock_queue():
            await term.save_commit(replace(commit, outcome=replace(commit.outcome, reason="worse loss")), time.time())
        unlisted = replace(listed, spec=replace(listed.spec, listing_digest="", window_digest=""))
        waiting_id, codec = stored.submit(unlisted, 1.0, 0, "no marker"), ControlScheduleCodec()
        schedules = codec.extract_schedules(encode_stored(term.queue.control))
        control = decode_stored(codec.insert_schedules(encode_stored(stored.control), schedules), ControlState)
        async with term.lock_queue() as queue:
            queue.control, queue.records = control, stored.records
        await reconcile_queue(term, deployment.config)
        await _resolve_retrain(term, deployment.config.snapshots, term.queue.records[waiting_id], unlisted)
        queue = await read_queue(term.store)
    assert queue.records[waiting_id].resolved_id == rejected_id and not queue.list_unfinished()
    assert (queue.records[rejected_id].state, queue.records[rejected_id].reason) == ("rejected", "worse loss")


def save_copy(queue):
    return ControlScheduleCodec().extract_schedules(queue.take_writes()[CONTROL_KEY])


def test_copy_that_follows_a_resolved_rejection_is_newer():
    queue = RetrainQueue(ControlState(), {})
    queue.finish(queue.submit(build_input("hour-1"), 1.0, 0), replace(PUBLISHED, state=RetrainState.REJECTED), 2.0)
    stale = save_copy(queue)
    queue.finish(queue.submit(build_input("hour-2"), 3.0, 0), PUBLISHED, 4.0)
    current = save_copy(queue)
    assert stale.failures and not current.failures
    assert current.is_newer_than(stale) and not stale.is_newer_than(current)
    assert current.is_newer_than(replace(stale, save_count=0))
    restored = RetrainQueue(decode_stored(ControlScheduleCodec().insert_schedules(None, current), ControlState), {})
    restored.submit(build_input("hour-3"), 5.0, 0)
    assert save_copy(restored).is_newer_than(current)


@pytest.mark.parametrize("rates", [{}, {"hour-1": 0.05}])
async def test_later_copy_without_a_failure_replaces_the_verdicts_and_rates(deployment, rates):
    stored = RetrainQueue(ControlState(), {})
    model = stored.control.ensure_model("default")
    model.verdicts, model.stated_rates = {"hour-1": Verdict("key", "overridden", True)}, {"hour-1": 0.5}
    save_copy(stored)
    archived = copy_queue(stored)
    model = archived.control.get_model("default")
    model.verdicts, model.stated_rates = {}, rates
    save_copy(archived)
    model = (await recover_queue(deployment, stored, archived)).control.get_model("default")
    assert (model.verdicts, model.stated_rates) == ({}, rates)


@pytest.mark.parametrize("is_listed", [False, True])
async def test_resubmission_after_a_rejection_stays_queued(deployment, is_listed):
    stored = RetrainQueue(ControlState(), {})
    retrain_id = stored.submit(retrain := build_input("hour-1"), 1.0, 0, "no marker")
    archived = copy_queue(stored)
    listed = replace(retrain, spec=replace(retrain.spec, listing_digest="files"))
    rejected_id = archived.submit(listed, 2.0, 0, origin=archived.records[retrain_id])
    archived.resolve(retrain_id, rejected_id, {})
    archived.finish(rejected_id, Outcome(state=RetrainState.REJECTED, reason="worse loss"), 3.0)
    if is_listed:
        archived.submit(replace(retrain, spec=replace(retrain.spec, listing_digest="repaired")), 4.0, 0)
    else:
        archived.submit(retrain, 4.0, 0, "no marker")
    queue = await recover_queue(deployment, stored, archived)
    assert (queue.control.waiting_ids, queue.control.get_model("default").last_retrain_id) == (
        [retrain_id],
        rejected_id,
    )


def test_copy_whose_due_retrain_is_unfinished_is_newer():
    queue = RetrainQueue(ControlState(), {})
    queue.control.schedule.fired_due_times = [3600.0]
    stale = save_copy(queue)
    queue.control.schedule.fired_due_times = [3600.0, 7200.0]
    queue.control.schedule.last_retrain_id = queue.submit(build_input("hour-2"), 7200.0, 0, "no marker")
    current = save_copy(queue)
    assert stale.firings and not current.firings and current.is_newer_than(stale)


@expect_known_issue("a recovery does not compare a waiting request with the published outcome's request")
async def test_unlisted_id_resolves_to_the_retrain_that_was_published_later(deployment):
    deployment.write_snapshot("hour-1")
    async with run_idle_leader(deployment.config) as term:
        published_id = await submit_snapshot(term, deployment, "hour-1")
        retrain, stored = term.queue.submitted_inputs[published_id], RetrainQueue(ControlState(), {})
        await publish_active_retrain(term)
        unlisted = replace(retrain, spec=replace(retrain.spec, listing_digest="", window_digest=""))
        waiting_id = stored.submit(unlisted, 1.0, 0, "no marker")
        async with term.lock_queue() as queue:
            queue.control, queue.records = stored.control, stored.records
        await reconcile_queue(term, deployment.config)
        record = term.queue.records[waiting_id]
    check_expectation(record.resolved_id == published_id, record.reason)


@pytest.mark.parametrize("is_cancelled", [False, True])
async def test_runnable_retrain_runs_again_unless_it_was_cancelled(deployment, is_cancelled):
    stored = RetrainQueue(ControlState(), {})
    retrain_id = stored.submit(build_input("hour-1"), 1.0, 0)
    archived = copy_queue(stored)
    if is_cancelled:
        archived.cancel(retrain_id, None, 2.0)
    else:
        archived.fail(retrain_id, "out of memory", 2.0)
        assert archived.submit(build_input("hour-1"), 3.0, 0) == retrain_id
    queue = await recover_queue(deployment, stored, archived)
    assert queue.control.runnable_ids == ([] if is_cancelled else [retrain_id])


@expect_known_issue("the archive's copy of a failure lacks a later cancellation")
async def test_failed_retrain_that_was_then_cancelled_does_not_run_again(deployment):
    stored = RetrainQueue(ControlState(), {})
    retrain_id = stored.submit(build_input("hour-1"), 1.0, 0)
    archived = copy_queue(stored)
    archived.fail(retrain_id, "truncated", 2.0)
    archived.confirm_cancellation(archived.records[retrain_id], archived.control.revision)
    runnable_ids = (await recover_queue(deployment, stored, archived)).control.runnable_ids
    check_expectation(not runnable_ids, runnable_ids)


@expect_known_issue("only a listing of the snapshot leads to its rejection")
async def test_unlisted_id_resolves_to_the_rejection_of_a_deleted_snapshot(deployment):
    stored = RetrainQueue(ControlState(), {})
    retrain_id = stored.submit(retrain := build_input("hour-1"), 1.0, 0, "no marker")
    archived = copy_queue(stored)
    listed = replace(retrain, spec=replace(retrain.spec, listing_digest="files"))
    rejected_id = archived.submit(listed, 2.0, 0, origin=archived.records[retrain_id])
    archived.resolve(retrain_id, rejected_id, {})
    archived.finish(rejected_id, Outcome(state=RetrainState.REJECTED, reason="worse loss"), 3.0)
    queue = await recover_queue(deployment, stored, archived)
    check_expectation(queue.records[retrain_id].resolved_id == rejected_id, queue.list_unfinished())
