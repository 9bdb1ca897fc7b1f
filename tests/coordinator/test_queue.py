import dataclasses
import os

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from detnewton.api import ErrorCode
from detnewton.errors import DetnewtonError
from detnewton.formats.reports import Outcome, RetrainState
from detnewton.formats.settings import ManifestEntry, RetrainSpec, TimingSettings, TrainingSettings
from detnewton.nodes.coordinator import queue as limits
from detnewton.nodes.coordinator.admission import PublishedModel
from detnewton.control.errors import ApiError
from detnewton.nodes.coordinator.queue import RetrainQueue
from detnewton.nodes.coordinator.records import (
    CONTROL_KEY,
    INPUT_PREFIX,
    RECORD_PREFIX,
    ControlState,
    RetrainInput,
    RetrainRecord,
    decode_stored,
    encode_stored,
)
from detnewton.nodes.coordinator.snapshot_order import is_older
from detnewton.nodes.coordinator.yielding import YieldTimer
from detnewton.storage.consensus.store import MAX_OPERATION_COUNT

PUBLISHED = Outcome(state=RetrainState.PUBLISHED, reason="converged")
TARGETS = [{}, {"publish": False}, {"model": "other"}]


def build_input(snapshot, l2=1e-6, shard_count=2, allows_older=False, **target):
    manifest = [
        ManifestEntry(shard=f"shard-{index}", row_count=10, weight_sum=10.0, fingerprint=f"{snapshot}/{index}")
        for index in range(shard_count)
    ]
    spec = RetrainSpec(snapshot=snapshot, manifest=manifest, settings=TrainingSettings(l2=l2), **target)
    return RetrainInput(spec=spec, allows_older=allows_older)


@pytest.fixture
def queue():
    return RetrainQueue(ControlState(), {})


def submit_retrain(queue, snapshot, **options):
    retrain = replace(build_input(snapshot, **options), revision=queue.control.revision)
    return queue.submit(retrain, now=0.0, head_version=0, waiting_reason="" if retrain.spec.manifest else "no shards")


def build_published(snapshot):
    return PublishedModel(retrain_id="published", snapshot=snapshot)


def apply_writes(store, queue):
    writes = queue.take_writes()
    assert len(writes) < MAX_OPERATION_COUNT - 2, "the version log needs operations in the same transaction"
    for key, value in writes.items():
        store.pop(key, None)
        if value is not None:
            store[key] = value


@pytest.mark.parametrize(
    ("snapshot", "other_snapshot", "expected"),
    [
        ("hour-9", "hour-10", True),
        ("hour-10", "hour-9", False),
        ("2027-01-07T23", "2027-01-08T00", True),
        ("hour-1", "hour-1", False),
        ("backfill", "hour-1", False),
        ("hour-1", "backfill", False),
        ("a", "b", False),
    ],
)
def test_snapshots_are_ordered_only_by_their_numbers(snapshot, other_snapshot, expected):
    assert is_older(snapshot, other_snapshot) == expected


@pytest.mark.parametrize("state", [None, RetrainState.PUBLISHED, RetrainState.REJECTED])
def test_repeated_submission_changes_nothing(queue, state):
    retrain_id = submit_retrain(queue, "hour-1")
    if state:
        queue.finish(retrain_id, Outcome(state=state, reason=""), 1.0)
    queue.take_writes()
    for revision in (None, 0):
        assert queue.submit(replace(build_input("hour-1"), revision=revision), 0.0, 0) == retrain_id
        assert queue.take_writes() == {}
    # With the current revision it is no copy, so it is recorded for the order of writes.
    record, runnable_ids = queue.records[retrain_id], queue.control.runnable_ids.copy()
    assert submit_retrain(queue, "hour-1") == retrain_id
    assert replace(queue.records[retrain_id], confirmation_revision=0) == record
    assert queue.control.runnable_ids == runnable_ids
    assert queue.take_writes().keys() <= ({CONTROL_KEY, RECORD_PREFIX + retrain_id} if state is None else set())


def test_failed_retrain_starts_a_new_attempt_above_the_head(queue):
    retrain_id = submit_retrain(queue, "hour-1")
    queue.fail(retrain_id, "cancelled", 1.0)
    assert queue.submit(build_input("hour-1"), now=2.0, head_version=7) == retrain_id
    record = queue.get_active()
    assert (record.state, record.attempt, record.after_version) == (RetrainState.PENDING, 2, 7)
    assert queue.control.finished_ids == []


def test_newer_snapshot_supersedes_every_unfinished_older_one(queue):
    older_ids = [submit_retrain(queue, "hour-9", l2=l2) for l2 in (1.0, 2.0)]
    older_ids.append(submit_retrain(queue, "hour-8", shard_count=0, allows_older=True))
    newer_id = submit_retrain(queue, "hour-10")
    assert queue.list_unfinished() == [queue.records[newer_id]]
    for older_id in older_ids:
        assert queue.records[older_id].state == RetrainState.FAILED
        assert queue.records[older_id].reason == f"superseded by retrain {newer_id} of snapshot 'hour-10'"


def test_older_snapshot_and_other_settings_queue_behind(queue):
    ids = [submit_retrain(queue, "hour-2"), submit_retrain(queue, "hour-2", l2=1.0)]
    ids.append(submit_retrain(queue, "hour-1", allows_older=True))
    assert queue.control.runnable_ids == ids


@pytest.mark.parametrize("is_published", [False, True])
@pytest.mark.parametrize(("older", "newer"), [("hour-9", "hour-10"), ("monday", "tuesday")])
def test_retry_of_a_superseded_retrain_is_refused(queue, older, newer, is_published):
    submit_retrain(queue, older)
    newer_id = submit_retrain(queue, newer)
    if is_published:
        queue.finish(newer_id, PUBLISHED, 1.0)
    queue.take_writes()
    with pytest.raises(ApiError, match=f"'{older}' is older than '{newer}'"):
        queue.submit(build_input(older), 2.0, 5, published=build_published(newer) if is_published else None)
    assert queue.take_writes() == {}


def test_older_snapshot_is_refused_whatever_its_settings(queue):
    queue.finish(submit_retrain(queue, "hour-2"), PUBLISHED, 1.0)
    with pytest.raises(ApiError, match="'hour-1' is older than 'hour-2'"):
        queue.submit(build_input("hour-1", l2=1e-3), 2.0, 5, published=build_published("hour-2"))


@pytest.mark.parametrize("target", TARGETS[1:])
@pytest.mark.parametrize("shard_count", [0, 2])
def test_other_retrains_neither_supersede_nor_delay_the_default_model(queue, target, shard_count):
    waiting_id = submit_retrain(queue, "day-1", shard_count=0)
    for index in range(limits.MAX_RUNNABLE_COUNT):
        submit_retrain(queue, "hour-2", l2=float(index), shard_count=shard_count, **target)
    assert not queue.records[waiting_id].is_finished
    others = [record for record in queue.list_unfinished() if not record.has_priority]
    for snapshot in ("hour-1", "hour-3"):
        assert submit_retrain(queue, snapshot) == queue.get_active().id
        assert queue.list_unfinished()[1:] == others


def test_publication_of_a_newer_candidate_supersedes_an_older_retrain(queue):
    candidate_id = submit_retrain(queue, "hour-2", publish=False)
    queue.finish(candidate_id, Outcome(state=RetrainState.CANDIDATE, reason=""), 1.0)
    older_id, other_id = submit_retrain(queue, "hour-1"), submit_retrain(queue, "hour-1", model="other")
    queue.republish(queue.records[candidate_id], 9, 2.0)
    assert queue.records[older_id].reason == "superseded by version 9 of snapshot 'hour-2'"
    assert (queue.get_active().id, queue.get_active().attempt) == (other_id, 1)


def test_superseded_retrain_can_be_retried_if_its_successor_has_failed(queue):
    older_id = submit_retrain(queue, "hour-1")
    queue.fail(submit_retrain(queue, "hour-2"), "cancelled", 1.0)
    assert (
        queue.submit(build_input("hour-1"), 2.0, 5, published=build_published("hour-0"))
        == queue.get_active().id
        == older_id
    )


def test_changed_files_supersede_the_same_snapshot(queue):
    submit_retrain(queue, "hour-1")
    complete_id = submit_retrain(queue, "hour-1", shard_count=3)
    assert queue.control.runnable_ids == [complete_id]


def test_snapshot_without_a_manifest_supersedes_nothing(queue):
    active_id = submit_retrain(queue, "hour-1")
    waiting_id = submit_retrain(queue, "hour-2", shard_count=0)
    assert (queue.control.runnable_ids, queue.control.waiting_ids) == ([active_id], [waiting_id])


def test_oldest_waiting_retrain_fails_beyond_the_limit(queue):
    ids = [submit_retrain(queue, f"hour-{hour}", shard_count=0) for hour in range(limits.MAX_WAITING_COUNT + 1)]
    assert queue.control.waiting_ids == ids[1:]
    assert queue.records[ids[0]].state == RetrainState.FAILED


def test_full_queue_refuses_more_but_accepts_a_newer_snapshot(queue):
    store = {}
    for hour in range(limits.RETAINED_RECORD_COUNT):
        queue.finish(submit_retrain(queue, f"old-{hour}"), PUBLISHED, 1.0)
        apply_writes(store, queue)
    for index in range(limits.MAX_RUNNABLE_COUNT + limits.MAX_WAITING_COUNT):
        submit_retrain(queue, "hour-1", l2=float(index), shard_count=2 if index < limits.MAX_RUNNABLE_COUNT else 0)
        apply_writes(store, queue)
    with pytest.raises(ApiError, match="32 retrains are queued") as refusal:
        submit_retrain(queue, "hour-1", l2=0.5)
    assert refusal.value.code == ErrorCode.CONFLICT
    assert queue.take_writes() == {}
    newer_id = submit_retrain(queue, "hour-2")
    apply_writes(store, queue)
    assert [record.id for record in queue.list_unfinished()] == [newer_id]


def test_oversized_input_is_refused_and_supersedes_nothing(queue):
    active_id = submit_retrain(queue, "hour-1")
    retrain = build_input("hour-2")
    retrain.spec.manifest.append(ManifestEntry(shard=os.urandom(2_000_000).hex(), row_count=1, weight_sum=1.0))
    with pytest.raises(ApiError, match="the limit is 1000000"):
        queue.submit(retrain, 0.0, 0)
    assert queue.control.runnable_ids == [active_id]


def test_stored_size_is_flat_over_a_month(queue):
    store, sizes = {}, []
    for hour in range(720):
        queue.finish(submit_retrain(queue, f"hour-{hour}", shard_count=100), PUBLISHED, 1.0)
        apply_writes(store, queue)
        sizes.append(sum(map(len, store.values())))
    assert len(store) == limits.RETAINED_RECORD_COUNT + 2
    assert sizes[-1] == pytest.approx(sizes[150], rel=0.02)


@settings(derandomize=True, deadline=None, database=None)
@given(
    st.lists(
        st.tuples(st.sampled_from("sswpfr"), st.integers(0, 4), st.integers(0, 1), st.sampled_from(TARGETS)),
        max_size=60,
    )
)
def test_store_matches_the_queue_after_any_sequence(operations):
    queue, store = RetrainQueue(ControlState(), {}), {CONTROL_KEY: encode_stored(ControlState())}
    for kind, hour, l2, target in operations:
        if kind in "sw":
            submit_retrain(
                queue, f"hour-{hour}", l2=float(l2), shard_count=2 if kind == "s" else 0, allows_older=True, **target
            )
        elif (active := queue.get_active()) is None:
            continue
        elif kind == "p":
            queue.finish(active.id, PUBLISHED, 1.0)
        elif kind == "f":
            queue.fail(active.id, "cancelled", 1.0)
        else:
            queue.yield_active("delayed", 1.0 + hour)
        apply_writes(store, queue)
        control = decode_stored(store[CONTROL_KEY], ControlState)
        assert control == queue.control
        priorities = [queue.records[retrain_id].has_priority for retrain_id in control.runnable_ids[1:]]
        assert priorities == sorted(priorities, reverse=True)
        assert sorted(control.runnable_ids + control.waiting_ids + control.finished_ids) == sorted(queue.records)
        for record in queue.records.values():
            assert decode_stored(store[RECORD_PREFIX + record.id], RetrainRecord) == record
            model = control.get_model(record.model)
            is_retained = not record.is_finished or record.id in (model.last_retrain_id, model.published_retrain_id)
            assert (INPUT_PREFIX + record.id in store) == is_retained


@pytest.mark.parametrize("target", [*TARGETS[1:], {"model": "other", "publish": False}])
def test_many_retrains_of_one_target_do_not_evict_the_records_of_another(queue, target):
    for hour in range(24):
        queue.finish(submit_retrain(queue, f"hour-{hour}"), PUBLISHED, 1.0)
    expected_ids = set(queue.records)
    for index in range(2 * limits.RETAINED_RECORD_COUNT):
        queue.fail(last_id := submit_retrain(queue, "hour-1", l2=float(index), **target), "invalid", 2.0)
    assert expected_ids | {last_id} <= queue.records.keys() and len(queue.records) == limits.RETAINED_RECORD_COUNT


def measure_turn(queue, delay="no worker", round_time=None):
    """Return the seconds after which the active retrain yields, or None if it does not."""
    record = queue.get_active()
    timer = YieldTimer(record, TimingSettings(), lambda: delay)
    for now in range(1000):
        if now == round_time:
            queue.records[record.id] = replace(record, version=(record.version or 0) + 1)
        if timer.check_due(queue, now):
            queue.yield_active(delay, 1 + max(other.yielded_at or 0 for other in queue.records.values()))
            return now
    return None


def test_delayed_default_model_runs_after_each_other_retrain_and_starves_none(queue):
    default, candidate, named = (submit_retrain(queue, "hour-1", **target) for target in TARGETS)
    turns = [(queue.get_active().id, measure_turn(queue)) for _ in range(8)]
    assert turns[::2] == [(default, 15), (default, 15), (default, 135), (default, 135)]
    assert turns[1::2] == [(candidate, 15), (named, 15)] * 2


def test_wait_behind_a_delayed_candidate_does_not_grow(queue):
    for l2 in (1.0, 2.0):
        submit_retrain(queue, "hour-1", l2=l2, publish=False)
    assert (measure_turn(queue), measure_turn(queue)) == (15, 15)
    for hour in range(5):
        named_id = submit_retrain(queue, f"hour-{hour}", model="other")
        assert (measure_turn(queue), queue.get_active().id) == (15, named_id)
        queue.finish(named_id, PUBLISHED, 1.0)


def test_delay_counts_from_before_another_retrain_is_queued(queue):
    submit_retrain(queue, "hour-1")
    timer = YieldTimer(queue.get_active(), TimingSettings(), lambda: "no worker")
    assert not timer.check_due(queue, 0) and not timer.check_due(queue, 20)
    submit_retrain(queue, "hour-1", model="other")
    assert timer.check_due(queue, 20)


def test_long_retrain_yields_to_the_default_model_only_after_it_has_saved_a_round(queue):
    default_id, named_id = submit_retrain(queue, "hour-1"), submit_retrain(queue, "hour-1", model="other")
    assert measure_turn(queue, delay=None, round_time=1) is None
    assert (measure_turn(queue), measure_turn(queue, delay=None, round_time=100)) == (15, 115)
    assert (queue.get_active().id, queue.records[named_id].yielded_at) == (default_id, None)


def publish_partial_model(queue, snapshot="monday"):
    queue.finish(retrain_id := submit_retrain(queue, snapshot), PUBLISHED, 1.0)
    return PublishedModel(retrain_id=retrain_id, snapshot=snapshot, is_partial=True)


@pytest.mark.parametrize(
    ("fields", "is_repeated"),
    [({}, True), ({"revision": 2}, True), ({"revision": 0}, False), ({"is_scheduled": True}, False)],
)
def test_partial_retrain_is_repeated_for_an_operator_but_not_for_a_delayed_copy(queue, fields, is_repeated):
    published, retrain = publish_partial_model(queue), replace(build_input("monday"), **fields)
    [retrain_id] = {queue.submit(retrain, 2.0, 5, published=published) for _ in range(2)}
    partial = queue.records[published.retrain_id]
    assert (partial.state, partial.follow_up_id) == (RetrainState.PUBLISHED, retrain_id if is_repeated else None)
    assert queue.control.runnable_ids == [retrain_id] * is_repeated


@pytest.mark.parametrize("replacement", ["revert", "other settings", "newer snapshot"])
def test_automatic_follow_up_ends_when_the_partial_model_is_replaced(queue, replacement):
    earlier, published = publish_partial_model(queue, "sunday"), publish_partial_model(queue)
    waiting_id = submit_retrain(queue, "tuesday", shard_count=0)
    retrain = replace(build_input("monday"), is_automatic_follow_up=True)
    follow_up_id = queue.submit_follow_up(queue.records[published.retrain_id], retrain, 2.0, 5)
    assert queue.control.waiting_ids == [waiting_id]
    if replacement == "revert":
        queue.republish(queue.records[earlier.retrain_id], 6, 3.0)
        scheduled = replace(build_input("monday"), is_scheduled=True)
        queue.submit(scheduled, 4.0, 6, published=dataclasses.replace(earlier, is_republished=True))
    else:
        other_id = submit_retrain(queue, "monday" if replacement == "other settings" else "tuesday", l2=1.0)
        queue.yield_active("no worker", 3.0)
        queue.finish(other_id, PUBLISHED, 4.0)
    assert (queue.records[follow_up_id].state, queue.get_active()) == (RetrainState.FAILED, None)
    assert queue.control.get_model("default").last_outcome == RetrainState.PUBLISHED


def test_unknown_format_version_is_refused():
    with pytest.raises(DetnewtonError, match="ControlState has format version 5"):
        decode_stored(b"\x05" + encode_stored(ControlState())[1:], ControlState)


@pytest.mark.parametrize(("snapshot", "is_superseded"), [("hour-2", True), ("hour-1", False)])
def test_yielded_retrain_does_not_undo_a_later_request(queue, snapshot, is_superseded):
    """It replaces the later request's model only if its own snapshot is newer."""
    earlier_id = submit_retrain(queue, "hour-2")
    later_id = submit_retrain(queue, snapshot, l2=1.0, allows_older=True)
    queue.yield_active("no worker", 1.0)
    queue.finish(later_id, PUBLISHED, 2.0)
    assert queue.records[earlier_id].is_finished == is_superseded
    assert queue.control.get_model("default").last_outcome == RetrainState.PUBLISHED


def test_scheduled_snapshot_supersedes_a_late_one_whose_name_is_higher_after_a_wraparound(queue):
    late, newer = (replace(build_input(name, allows_older=True), is_scheduled=True) for name in ("hour-23", "hour-00"))
    late_id = queue.submit(late, 0.0, 0, "no marker")
    queue.submit(newer, 0.0, 0)
    assert queue.records[late_id].superseding_snapshot == "hour-00"


def test_schedule_does_not_preempt_the_label_of_a_waiting_first_retrain(queue):
    retrain = build_input("hour-2")
    queue.submit(
        replace(retrain, spec=replace(retrain.spec, settings=TrainingSettings(label="sale"))), 0.0, 0, "absent"
    )
    with pytest.raises(ApiError, match="predicts the label 'sale'"):
        queue.submit(replace(build_input("hour-1"), is_scheduled=True), 0.0, 0)


def test_repetition_of_a_retrain_of_format_version_3_under_another_id_keeps_a_revert(queue):
    retrain_id, retrain = submit_retrain(queue, "hour-2"), build_input("hour-2")
    queue.finish(retrain_id, PUBLISHED, 0.0)
    queue.records[retrain_id] = replace(queue.records[retrain_id], request_id="")
    repeated = replace(retrain, spec=replace(retrain.spec, snapshot_ages=(0, 2)), revision=queue.control.revision)
    reverted = PublishedModel(retrain_id="earlier", snapshot="hour-1", is_republished=True)
    assert queue.submit(repeated, 0.0, 0, published=reverted) == retrain_id
    assert queue.list_unfinished() == []
