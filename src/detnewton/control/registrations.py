"""The shard registrations that the cluster stores, so that they outlast their workers, retrains and leaders."""

from collections.abc import Iterable

from msgspec.structs import replace

from detnewton.control.commands import RegisterShards
from detnewton.control.draft import StateDraft
from detnewton.control.state import ClusterState, Origin, Retrain, SnapshotId, StoredRegistration
from detnewton.formats.registrations import RegistrationContext, ShardRegistration, SnapshotRegistration

MAX_SNAPSHOT_COUNT = 64
MAX_FILE_COUNT = 500_000
"""Of all snapshots together. An expired registration is made again whenever its designated worker is up."""


def register_shards(draft: StateDraft, command: RegisterShards) -> None:
    """The registrations of a window's newest snapshots expire last."""
    number = max((item.number for item in draft.state.registrations.values()), default=0)
    stored, values = draft.state.registrations.copy(), {item.snapshot: item for item in command.registrations}
    for snapshot in reversed(command.snapshots):
        number += 1
        if (value := values.get(snapshot.name)) is None:
            continue
        old = _find_stored(stored, snapshot)
        if old and old.value.catalog_digest == value.catalog_digest:
            value = _merge_registrations(old.value, value)
        stored[snapshot.name] = StoredRegistration(value, snapshot.time, number)
    draft.update_cluster(registrations=_expire_registrations(stored))


def find_registrations(state: ClusterState, snapshots: Iterable[SnapshotId]) -> dict[str, SnapshotRegistration]:
    """Return `RetrainStart.registrations`. One of another time of a recurring name does not apply."""
    return {item.name: stored.value for item in snapshots if (stored := _find_stored(state.registrations, item))}


def build_context(retrain: Retrain, trusts_unverified_copies: bool) -> RegistrationContext:
    return RegistrationContext(
        request_revision=retrain.request_revision,
        cancelled_revision=retrain.cancelled_revision,
        is_operator_request=retrain.attempt.origin is Origin.REQUEST,
        queue_position=retrain.attempt.queue_position,
        trusts_unverified_copies=trusts_unverified_copies,
    )


def _find_stored(stored: dict[str, StoredRegistration], snapshot: SnapshotId) -> StoredRegistration | None:
    main = stored.get(snapshot.name)
    return main if main and main.time == snapshot.time else None


def _merge_registrations(old: SnapshotRegistration, new: SnapshotRegistration) -> SnapshotRegistration:
    """Concurrent retrains write the same snapshot. None removes a shard, or the evidence for another's request."""
    old_shards = old.shards | old.unconfirmed_shards

    def merge_revisions(shards: dict[str, ShardRegistration]) -> dict[str, ShardRegistration]:
        return {
            name: replace(item, confirmed_revision=max(item.confirmed_revision, other.confirmed_revision))
            if (other := old_shards.get(name)) and other.fingerprints == item.fingerprints
            else item
            for name, item in shards.items()
        }

    unconfirmed = {name: item for name, item in old_shards.items() if name not in new.shards}
    unconfirmed |= merge_revisions(new.unconfirmed_shards)
    return replace(new, shards=merge_revisions(new.shards), unconfirmed_shards=unconfirmed)


def _expire_registrations(stored: dict[str, StoredRegistration]) -> dict[str, StoredRegistration]:
    retained: dict[str, StoredRegistration] = {}
    snapshot_count = total_file_count = 0
    for name, item in sorted(stored.items(), key=lambda pair: -pair[1].number):
        shards = item.value.shards | item.value.unconfirmed_shards
        file_count = sum(len(shard.fingerprints) for shard in shards.values())
        if 0 < file_count <= MAX_FILE_COUNT - total_file_count and snapshot_count < MAX_SNAPSHOT_COUNT:
            retained[name], snapshot_count, total_file_count = item, snapshot_count + 1, total_file_count + file_count
    return retained
