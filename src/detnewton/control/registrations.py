"""The shard registrations that the cluster stores, so that they outlast their workers, retrains and leaders."""

from collections.abc import Iterable

from msgspec.structs import replace

from detnewton.control.commands import RegisterShards
from detnewton.control.draft import StateDraft
from detnewton.control.order import parse_snapshot
from detnewton.control.state import (
    ClusterState,
    CycleKeys,
    LogicalTime,
    Origin,
    Retrain,
    SnapshotId,
    StoredRegistration,
)
from detnewton.formats.file_summaries import compute_earliest_write_time
from detnewton.formats.registrations import RegistrationContext, RequestedCycle, ShardRegistration, SnapshotRegistration

MAX_SNAPSHOT_COUNT = 64
MAX_FILE_COUNT = 500_000
"""Of all snapshots together. An expired registration is made again whenever its designated worker is up."""
MAX_RECURRING_NAME_COUNT = 2100
MAX_CYCLE_KEY_COUNT = 2_000_000
"""The limits of `StoredRegistration.cycles`, for all names together."""


def register_shards(draft: StateDraft, command: RegisterShards) -> None:
    """The registrations of a window's newest snapshots expire last."""
    number = max((item.number for item in draft.state.registrations.values()), default=0)
    stored, values = draft.state.registrations.copy(), {item.snapshot: item for item in command.registrations}
    active = {retrain.request.snapshot for retrain in draft.state.list_unfinished() if retrain.attempt.files}
    for snapshot in reversed(command.snapshots):
        main, value, number = stored.get(snapshot.name), values.get(snapshot.name), number + 1
        if value is None:
            continue
        cycles = _get_cycles(main, command.pattern) if main else {}
        # An older snapshot of a window may already have the files of its next cycle.
        is_requested = snapshot == command.snapshots[0] and _is_recurring(snapshot, command.pattern)
        if command.publishing_model and snapshot.time and is_requested:
            cycles = _add_cycle(cycles, command.publishing_model, snapshot.time, value, is_trained=False)
        old = _find_stored(stored, snapshot)
        if old and old.value.catalog_digest == value.catalog_digest:
            value = _merge_registrations(old.value, value)
        if main and main.time != snapshot.time:
            stored[_format_key(SnapshotId(snapshot.name, main.time))] = replace(main, cycles={})
        stored.pop(_format_key(snapshot), None)
        stored[snapshot.name] = StoredRegistration(value, snapshot.time, number, cycles)
    active_keys = set(map(_format_key, active))
    stored = {key: item for key, item in stored.items() if key == item.value.snapshot or key in active_keys}
    draft.update_cluster(registrations=_expire_registrations(stored))


def record_trained_files(draft: StateDraft, retrain: Retrain) -> None:
    """Give the files of a published attempt its time, also if they have replaced those of its first listing."""
    request, stored = retrain.request, draft.state.registrations
    snapshot, own = request.snapshot, _find_stored(stored, request.snapshot)
    if (
        request.publish
        and snapshot.time
        and own
        and snapshot.name in stored
        and _is_recurring(snapshot, request.pattern)
    ):
        main = stored[snapshot.name]
        cycles = _add_cycle(main.cycles, request.model, snapshot.time, own.value, is_trained=True)
        draft.update_cluster(registrations=stored | {snapshot.name: replace(main, cycles=cycles)})


def release_untrained_files(draft: StateDraft, retrain: Retrain) -> None:
    """Let a later time take the files of a request that has ended without a publication."""
    snapshot, stored = retrain.request.snapshot, draft.state.registrations
    if (main := stored.get(snapshot.name)) and main.cycles:
        owner = retrain.request.model, snapshot.time
        cycles = {shard: [x for x in items if (x.model, x.time) != owner] for shard, items in main.cycles.items()}
        draft.update_cluster(registrations=stored | {snapshot.name: replace(main, cycles=cycles)})


def discard_registrations(draft: StateDraft) -> None:
    """Keep only which files belong to earlier times of a recurring name."""
    state, retained = draft.state, {}
    patterns = {item.pattern for item in state.models.values()} | {x.request.pattern for x in state.retrains.values()}
    for name, item in state.registrations.items():
        snapshot = SnapshotId(item.value.snapshot, item.time)
        is_recurring = name == snapshot.name and all(_is_recurring(snapshot, pattern) for pattern in patterns)
        if cycles := _get_cycles(item, "") if is_recurring else item.cycles:
            retained[name] = _keep_cycles(replace(item, cycles=cycles))
    draft.update_cluster(registrations=retained)


def discard_cycles(draft: StateDraft, model_name: str) -> None:
    stored = draft.state.registrations.copy()
    for name, item in stored.items():
        cycles = {shard: [keys for keys in items if keys.model != model_name] for shard, items in item.cycles.items()}
        stored[name] = item if cycles == item.cycles else replace(item, cycles=cycles)
    draft.update_cluster(registrations=stored)


def find_registrations(state: ClusterState, snapshots: Iterable[SnapshotId]) -> dict[str, SnapshotRegistration]:
    """Return `RetrainStart.registrations`. One of another time of a recurring name does not apply."""
    return {item.name: stored.value for item in snapshots if (stored := _find_stored(state.registrations, item))}


def build_context(
    state: ClusterState, retrain: Retrain, snapshots: list[SnapshotId], trusts_unverified_copies: bool, now: float
) -> RegistrationContext:
    """`snapshots` are the attempt's window, newest first. `allows_older` accepts any files for the newest one."""
    pattern, model_name = retrain.request.pattern, retrain.request.model
    times = {x.name: x.time for x in snapshots[retrain.allows_older :] if x.time and _is_recurring(x, pattern)}
    other_cycle_keys = {
        name: _list_other_cycle_keys(_get_cycles(stored, pattern), model_name, time)
        for name, time in times.items()
        if (stored := state.registrations.get(name))
    }
    name = retrain.request.snapshot.name
    cycle = RequestedCycle(name, pattern, times[name].value, retrain.requested_at) if name in times else None
    return RegistrationContext(
        request_revision=retrain.request_revision,
        cancelled_revision=retrain.cancelled_revision,
        is_operator_request=retrain.attempt.origin is Origin.REQUEST,
        queue_position=retrain.attempt.queue_position,
        other_cycle_keys=other_cycle_keys,
        earliest_write_times={name: compute_earliest_write_time(pattern, x.value, now) for name, x in times.items()},
        requested_cycle=cycle,
        trusts_unverified_copies=trusts_unverified_copies,
    )


def _format_key(snapshot: SnapshotId) -> str:
    """Return the key of an unfinished retrain's registration while another time has that of the snapshot's name."""
    return f"{snapshot.name}//{snapshot.time.scale}:{snapshot.time.value}" if snapshot.time else f"{snapshot.name}//"


def _find_stored(stored: dict[str, StoredRegistration], snapshot: SnapshotId) -> StoredRegistration | None:
    main = stored.get(snapshot.name)
    return main if main and main.time == snapshot.time else stored.get(_format_key(snapshot))


def _is_recurring(snapshot: SnapshotId, pattern: str) -> bool:
    return parse_snapshot(pattern, snapshot.name).time != snapshot.time


def _get_cycles(stored: StoredRegistration, pattern: str) -> dict[str, list[CycleKeys]]:
    """A registration of release 0.5.0 has neither `cycles` nor `file_keys`, so its listing's digest is its key."""
    if stored.cycles or not (stored.time and _is_recurring(SnapshotId(stored.value.snapshot, stored.time), pattern)):
        return stored.cycles
    shards = stored.value.shards.items()
    return {name: [CycleKeys(stored.time, (item.listing_digest,))] for name, item in shards if not item.file_keys}


def _list_other_cycle_keys(
    cycles: dict[str, list[CycleKeys]], model_name: str, time: LogicalTime
) -> dict[str, frozenset[str]]:
    def is_other_cycle(item: CycleKeys) -> bool:
        return item.model in ("", model_name) and item.time.scale == time.scale and item.time != time

    return {
        shard: frozenset(key for item in filter(is_other_cycle, items) for key in item.keys)
        for shard, items in cycles.items()
    }


def _add_cycle(
    cycles: dict[str, list[CycleKeys]],
    model_name: str,
    time: LogicalTime,
    value: SnapshotRegistration,
    is_trained: bool,
) -> dict[str, list[CycleKeys]]:
    """A file belongs to the time for which it was registered last, which only `allows_older` changes.

    Unless `is_trained`, a time keeps its first files, because those that replace them may be of the next time.
    """
    cycles = cycles.copy()
    for shard, registration in (value.shards | value.unconfirmed_shards).items():
        keys = tuple(filter(None, [*registration.file_keys, registration.marker_key]))
        own = [item for item in cycles.get(shard, ()) if item.model in ("", model_name)]
        if not is_trained and any(item.time == time and item.model for item in own):
            continue
        foreign = [item for item in cycles.get(shard, ()) if item.model not in ("", model_name)]
        earlier = [item for item in own if item.time != time and set(keys).isdisjoint(item.keys)]
        cycles[shard] = [*foreign, *earlier[-1:], CycleKeys(time, keys, model_name)]
    return cycles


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
    snapshot_count = total_file_count = total_key_count = 0
    for name, item in sorted(stored.items(), key=lambda pair: -pair[1].number):
        shards = item.value.shards | item.value.unconfirmed_shards
        file_count = sum(len(shard.fingerprints) for shard in shards.values())
        total_key_count += sum(len(cycle.keys) for cycles in item.cycles.values() for cycle in cycles)
        if 0 < file_count <= MAX_FILE_COUNT - total_file_count and snapshot_count < MAX_SNAPSHOT_COUNT:
            retained[name], snapshot_count, total_file_count = item, snapshot_count + 1, total_file_count + file_count
        elif item.cycles and total_key_count <= MAX_CYCLE_KEY_COUNT and len(retained) < MAX_RECURRING_NAME_COUNT:
            retained[name] = _keep_cycles(item)
    return retained


def _keep_cycles(stored: StoredRegistration) -> StoredRegistration:
    return replace(stored, value=replace(stored.value, shards={}, unconfirmed_shards={}))
