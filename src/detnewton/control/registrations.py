"""The shard registrations that the cluster stores, so that a standby can replace a designated worker later."""

from detnewton.control.commands import RegisterShards
from detnewton.control.draft import StateDraft
from detnewton.control.state import ClusterState, SnapshotId, StoredRegistration
from detnewton.formats.registrations import SnapshotRegistration

MAX_SNAPSHOT_COUNT = 64
MAX_FILE_COUNT = 500_000
"""Of all snapshots together. An expired registration is made again whenever its designated worker is up."""


def register_shards(draft: StateDraft, command: RegisterShards) -> None:
    number = 1 + max((item.number for item in draft.state.registrations.values()), default=0)
    stored = draft.state.registrations.copy()
    for registration in command.registrations:
        stored.pop(registration.snapshot, None)
        if registration.snapshot == command.newest_snapshot.name:
            stored[registration.snapshot] = StoredRegistration(registration, command.newest_snapshot.time, number)
    retained: dict[str, StoredRegistration] = {}
    total_count = 0
    for name, item in sorted(stored.items(), key=lambda pair: -pair[1].number):
        file_count = sum(len(shard.fingerprints) for shard in item.value.shards.values())
        if 0 < file_count <= MAX_FILE_COUNT - total_count and len(retained) < MAX_SNAPSHOT_COUNT:
            retained[name], total_count = item, total_count + file_count
    draft.update_cluster(registrations=retained)


def find_registrations(state: ClusterState, snapshot: SnapshotId) -> dict[str, SnapshotRegistration]:
    """Return `RetrainStart.registrations`. One of an earlier time of a recurring name does not apply."""
    stored = state.registrations.get(snapshot.name)
    return {snapshot.name: stored.value} if stored and stored.time == snapshot.time else {}
