"""The storage and the retention of shard registrations."""

from detnewton.control import registrations
from detnewton.control.commands import RegisterShards, RestoreCluster
from detnewton.control.documents import StateDecoder, encode_changes
from detnewton.control.registrations import MAX_SNAPSHOT_COUNT, find_registrations
from detnewton.control.state import ClusterState, LogicalTime, SnapshotId
from detnewton.control.transitions import apply_command
from detnewton.formats.registrations import ShardRegistration, SnapshotRegistration
from tests.control.world import CONFIG

TODAY, TOMORROW = (SnapshotId("day/hour-05", LogicalTime("", seconds)) for seconds in (0, 86_400))


def register_files(state, name, file_count=1, newest_snapshot=None):
    shard = ShardRegistration("s", "listing", {f"s/{index}": "1:a" for index in range(file_count)})
    registration = SnapshotRegistration(name, "catalog", {"s": shard} if file_count else {})
    return apply_command(state, RegisterShards([registration], newest_snapshot or SnapshotId(name)), CONFIG, 0.0)


def test_stored_registration_applies_only_to_its_own_time():
    state = register_files(ClusterState(), TODAY.name, newest_snapshot=TODAY)
    assert StateDecoder().decode_state(encode_changes(None, state)) == state
    assert list(find_registrations(state, TODAY)) == [TODAY.name] and not find_registrations(state, TOMORROW)


def test_registration_ends_with_its_withdrawal_a_change_in_a_later_window_or_a_restore():
    state = register_files(ClusterState(), "hour-1")
    assert not register_files(state, "hour-1", file_count=0).registrations
    assert not register_files(state, "hour-1", 2, SnapshotId("hour-2")).registrations
    assert not apply_command(state, RestoreCluster("other", {}), CONFIG, 0.0).registrations


def test_least_recently_written_registrations_expire(monkeypatch):
    state, names = ClusterState(), [f"hour-{index}" for index in range(MAX_SNAPSHOT_COUNT + 1)]
    for name in names:
        state = register_files(state, name)
    assert state.registrations.keys() == set(names[1:])
    monkeypatch.setattr(registrations, "MAX_FILE_COUNT", 10)
    assert register_files(state, names[1], 9).registrations.keys() == {names[1], names[-1]}
