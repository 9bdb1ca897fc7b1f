"""The storage and the retention of shard registrations."""

from unittest import mock

from msgspec.structs import replace

from detnewton.control import registrations
from detnewton.control.commands import RegisterShards, RestoreCluster
from detnewton.control.documents import StateDecoder, encode_changes
from detnewton.control.registrations import MAX_SNAPSHOT_COUNT, find_registrations
from detnewton.control.state import (
    ClusterState,
    LogicalTime,
    ModelRecord,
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


def register_files(state, name, file_count=1, time=None, shard_name="s", **fields):
    shard = ShardRegistration("s", "listing", {f"s/{index}": "1:a" for index in range(file_count)}, **fields)
    registration = SnapshotRegistration(name, "catalog", {shard_name: shard})
    command = RegisterShards([registration], [SnapshotId(name, time)])
    return apply_command(state, command, CONFIG, 0.0)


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


def test_dated_snapshot_has_its_declared_time_in_a_window():
    pattern, older = "%Y-%m-%d", SnapshotId("1970-01-01", LogicalTime("", 5 * 3600))
    state = register_files(ClusterState(), older.name, time=older.time, file_keys=("key",))
    state = replace(state, models={"default": ModelRecord(snapshots={older.name: SnapshotRecord(time=older.time)})})
    newest = SnapshotId("1970-01-02", LogicalTime("", 29 * 3600))
    listing = mock.Mock(snapshots=[mock.Mock(snapshot=item.name) for item in (newest, older)])
    request = TrainingRequest(snapshot=newest, settings=TrainingSettings(), pattern=pattern)
    assert identify_snapshots(state, request, listing) == [newest, older]


def test_least_recently_written_registrations_expire(monkeypatch):
    state, names = ClusterState(), [f"hour-{index}" for index in range(MAX_SNAPSHOT_COUNT + 1)]
    for name in names:
        state = register_files(state, name)
    assert state.registrations.keys() == set(names[1:])
    monkeypatch.setattr(registrations, "MAX_FILE_COUNT", 10)
    assert register_files(state, names[1], 9).registrations.keys() == {names[1], names[-1]}


def test_registration_with_the_retired_fields_of_recurring_names_decodes():
    shard = ["s", "listing", {"s/0": "1:a"}, 3, ["key"], [], False, {}, 0, "marker", 10**18]
    cycles = {"s": [[TODAY.time, ["key"], "default"]]}
    fields = [{"snapshot": TODAY.name, "catalog_digest": "catalog", "shards": {"s": shard}}, TODAY.time, 1, cycles]
    stored = decode_value(encode_value(fields), StoredRegistration)
    assert stored.value.shards == {"s": ShardRegistration("s", "listing", {"s/0": "1:a"}, 3, ("key",))}
