"""The storage and the retention of shard registrations."""

from unittest import mock

import pytest
from msgspec.structs import replace

from detnewton.control import registrations
from detnewton.control.commands import CancelRetrain, DeleteModel, RegisterShards, RestoreCluster, SubmitRetrain
from detnewton.control.documents import StateDecoder, encode_changes
from detnewton.control.draft import StateDraft
from detnewton.control.order import parse_snapshot
from detnewton.control.registrations import MAX_SNAPSHOT_COUNT, build_context, find_registrations
from detnewton.control.requests import build_retrain
from detnewton.control.state import (
    ClusterState,
    FileSet,
    LogicalTime,
    ModelRecord,
    Origin,
    SnapshotId,
    SnapshotRecord,
    StoredRegistration,
    TrainingRequest,
)
from detnewton.control.transitions import apply_command
from detnewton.formats.codec import decode_value, encode_value
from detnewton.formats.registrations import ShardRegistration, SnapshotRegistration
from detnewton.formats.settings import TrainingSettings
from detnewton.nodes.coordinator.inputs.listing import identify_snapshots
from tests.control.world import CONFIG

TODAY, TOMORROW = (SnapshotId("day/hour-05", LogicalTime("", seconds)) for seconds in (0, 86_400))


def register_files(state, name, file_count=1, time=None, shard_name="s", model="default", **fields):
    shard = ShardRegistration("s", "listing", {f"s/{index}": "1:a" for index in range(file_count)}, **fields)
    registration = SnapshotRegistration(name, "catalog", {shard_name: shard})
    command = RegisterShards([registration], [SnapshotId(name, time)], publishing_model=model)
    return apply_command(state, command, CONFIG, 0.0)


def get_other_cycle_keys(state, snapshot, allows_older=False, **fields):
    request = TrainingRequest(snapshot=snapshot, settings=TrainingSettings(), **fields)
    retrain = replace(build_retrain(StateDraft(state, CONFIG, 0.0), request, Origin.REQUEST), allows_older=allows_older)
    return build_context(state, retrain, [snapshot], False, 0.0).other_cycle_keys.get(snapshot.name, {}).get("s", set())


def test_stored_registration_applies_only_to_its_own_time():
    state = register_files(ClusterState(), TODAY.name, time=TODAY.time)
    assert StateDecoder().decode_state(encode_changes(None, state)) == state
    assert list(find_registrations(state, [TODAY])) == [TODAY.name] and not find_registrations(state, [TOMORROW])


def test_registration_ends_with_a_restore():
    state = register_files(ClusterState(), "hour-1")
    assert state.registrations and not apply_command(state, RestoreCluster("other", {}), CONFIG, 0.0).registrations


def test_concurrent_retrain_removes_no_shard_and_lowers_no_revision():
    state = register_files(register_files(ClusterState(), "hour", confirmed_revision=9), "hour", confirmed_revision=5)
    assert state.registrations["hour"].value.shards["s"].confirmed_revision == 9
    value = register_files(state, "hour", shard_name="other").registrations["hour"].value
    assert (list(value.shards), list(value.unconfirmed_shards)) == (["other"], ["s"])


def test_keys_of_a_recurring_name_outlast_its_registration():
    state = register_files(ClusterState(), TODAY.name, time=TODAY.time, file_keys=("key",))
    for index in range(MAX_SNAPSHOT_COUNT):
        state = register_files(state, f"hour-{index}")
    assert not state.registrations[TODAY.name].value.shards
    assert (get_other_cycle_keys(state, TOMORROW), get_other_cycle_keys(state, TODAY)) == ({"key"}, set())
    assert not get_other_cycle_keys(state, TOMORROW, allows_older=True)


def test_keys_of_a_recurring_name_outlast_a_restore():
    state = register_files(ClusterState(), TODAY.name, time=TODAY.time, file_keys=("key",))
    state = apply_command(state, RestoreCluster("other", {}), CONFIG, 0.0)
    assert not find_registrations(state, [TODAY])[TODAY.name].shards
    assert get_other_cycle_keys(state, TOMORROW) == {"key"}


@pytest.mark.parametrize("earlier_keys", [set(), {"old"}])
def test_candidate_assigns_its_files_to_no_time(earlier_keys):
    state = ClusterState()
    for key in earlier_keys:
        state = register_files(state, TODAY.name, time=TODAY.time, file_keys=(key,))
    state = register_files(state, TODAY.name, time=TODAY.time, file_keys=("new",), model=None)
    assert get_other_cycle_keys(state, TOMORROW) == earlier_keys


def test_each_model_has_its_own_times_until_it_is_deleted():
    state = register_files(ClusterState(), TODAY.name, time=TODAY.time, file_keys=("key",), model="first")
    assert not get_other_cycle_keys(state, TOMORROW, model="second")
    state = register_files(state, TODAY.name, time=TOMORROW.time, file_keys=("key",), model="second")
    assert get_other_cycle_keys(state, TOMORROW, model="first") == {"key"}
    state = apply_command(state, DeleteModel("first", revision=state.revision), CONFIG, 0.0)
    assert not get_other_cycle_keys(state, TOMORROW, model="first")
    assert get_other_cycle_keys(state, TODAY, model="second") == {"key"}


def test_dated_snapshot_has_its_declared_time_in_a_window():
    pattern, older = "%Y-%m-%d", SnapshotId("1970-01-01", LogicalTime("", 5 * 3600))
    state = register_files(ClusterState(), older.name, time=older.time, file_keys=("key",))
    assert not get_other_cycle_keys(state, SnapshotId(older.name, LogicalTime("", 0)), pattern=pattern)
    state = replace(state, models={"default": ModelRecord(snapshots={older.name: SnapshotRecord(time=older.time)})})
    newest = SnapshotId("1970-01-02", LogicalTime("", 29 * 3600))
    listing = mock.Mock(snapshots=[mock.Mock(catalog=mock.Mock(snapshot=item.name)) for item in (newest, older)])
    request = TrainingRequest(snapshot=newest, settings=TrainingSettings(), pattern=pattern)
    assert identify_snapshots(state, request, listing) == [newest, older]


def test_window_assigns_no_files_to_an_older_snapshots_time():
    shards = {"s": ShardRegistration("s", "listing", {"s/0": "1:a"}, file_keys=("key",))}
    newest = SnapshotId("day/hour-04", LogicalTime("", 82_800))
    command = RegisterShards([SnapshotRegistration(TODAY.name, "catalog", shards)], [newest, TODAY])
    assert not get_other_cycle_keys(apply_command(ClusterState(), command, CONFIG, 0.0), TOMORROW)


def test_replacing_files_have_a_time_only_once_they_are_trained_on():
    state = register_files(ClusterState(), TODAY.name, time=TODAY.time, file_keys=("first",))
    state = register_files(state, TODAY.name, time=TODAY.time, file_keys=("second",))
    assert get_other_cycle_keys(state, TOMORROW) == {"first"}
    draft, request = StateDraft(state, CONFIG, 0.0), TrainingRequest(snapshot=TODAY, settings=TrainingSettings())
    registrations.record_trained_files(draft, build_retrain(draft, request, Origin.REQUEST))
    assert get_other_cycle_keys(draft.state, TOMORROW) == {"second"}


@pytest.mark.parametrize("other_time", [None, TOMORROW.time])
def test_unfinished_retrain_keeps_its_registration_beside_another_time(other_time):
    request = TrainingRequest(snapshot=TODAY, settings=TrainingSettings())
    state = apply_command(ClusterState(), SubmitRetrain(request, FileSet(snapshot_key="a", digest="a")), CONFIG, 0.0)
    state = register_files(state, TODAY.name, 2, TODAY.time)
    state = register_files(state, TODAY.name, 1, other_time, model=None)
    state = StateDecoder().decode_state(encode_changes(None, state))
    for snapshot, file_count in (TODAY, 2), (SnapshotId(TODAY.name, other_time), 1):
        assert len(find_registrations(state, [snapshot])[TODAY.name].shards["s"].fingerprints) == file_count
    state = apply_command(state, CancelRetrain(state.retrains[request.compute_id()]), CONFIG, 0.0)
    assert register_files(state, "hour-1").registrations.keys() == {TODAY.name, "hour-1"}


def test_later_time_may_take_the_files_of_a_failed_request():
    request = TrainingRequest(snapshot=TODAY, settings=TrainingSettings())
    state = apply_command(ClusterState(), SubmitRetrain(request, FileSet(snapshot_key="a", digest="a")), CONFIG, 0.0)
    state = register_files(state, TODAY.name, time=TODAY.time, file_keys=("key",))
    assert get_other_cycle_keys(state, TOMORROW) == {"key"}
    state = apply_command(state, CancelRetrain(state.retrains[request.compute_id()]), CONFIG, 0.0)
    assert not get_other_cycle_keys(state, TOMORROW)


def test_files_of_a_superseded_request_keep_their_time():
    state, files = ClusterState(), FileSet(snapshot_key="a", digest="a")
    for snapshot in TODAY, TOMORROW:
        request = TrainingRequest(snapshot=snapshot, settings=TrainingSettings())
        state = apply_command(state, SubmitRetrain(request, files), CONFIG, 0.0)
        state = register_files(state, TODAY.name, time=TODAY.time, file_keys=("key",)) if snapshot is TODAY else state
    assert len(state.list_unfinished()) == 1 and get_other_cycle_keys(state, TOMORROW) == {"key"}


def test_registration_of_release_0_5_identifies_its_cycle_by_its_listing():
    shards = {"s": ["s", "listing", {"s/0": "1:a"}]}
    fields = [{"snapshot": TODAY.name, "catalog_digest": "catalog", "shards": shards}, TODAY.time, 1]
    state = ClusterState(registrations={TODAY.name: decode_value(encode_value(fields), StoredRegistration)})
    assert get_other_cycle_keys(state, TOMORROW) == {"listing"}


def test_least_recently_written_registrations_expire(monkeypatch):
    state, names = ClusterState(), [f"hour-{index}" for index in range(MAX_SNAPSHOT_COUNT + 1)]
    for name in names:
        state = register_files(state, name)
    assert state.registrations.keys() == set(names[1:])
    monkeypatch.setattr(registrations, "MAX_FILE_COUNT", 10)
    assert register_files(state, names[1], 9).registrations.keys() == {names[1], names[-1]}


@pytest.mark.parametrize(("pattern", "expected"), [("day/hour-%H", {"listing"}), ("day/hour-%N", set())])
def test_restore_keeps_the_cycle_of_a_recurring_name_of_release_0_5(pattern, expected):
    time = parse_snapshot(pattern, TODAY.name).time or TODAY.time
    value = SnapshotRegistration(TODAY.name, "catalog", {"s": ShardRegistration("s", "listing", {"s/0": "1:a"})})
    stored = {TODAY.name: StoredRegistration(value, time, 1)}
    state = ClusterState(models={"default": ModelRecord(pattern=pattern)}, registrations=stored)
    state = apply_command(state, RestoreCluster("other", {}), CONFIG, 0.0)
    assert get_other_cycle_keys(state, TOMORROW) == expected and bool(state.registrations) == bool(expected)
