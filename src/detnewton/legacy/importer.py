"""Converts what releases 0.1.0 to 0.4.0 stored into a `ClusterState`. See journal/decisions/state-importer.md."""

import logging
import time
from collections.abc import Iterator
from contextlib import suppress
from itertools import count

from msgspec.structs import replace

from detnewton.config.deployment import DeploymentConfig
from detnewton.control.draft import MAX_SNAPSHOT_COUNT, StateDraft
from detnewton.control.labels import reserve_labels
from detnewton.control.lifecycle import REVISIONS_PER_SECOND
from detnewton.control.publication import end_refused_retrains
from detnewton.control.state import (
    ClusterState,
    ExpectedWorker,
    ModelRecord,
    Publication,
    Retrain,
    Sampling,
    SnapshotId,
    SnapshotRecord,
)
from detnewton.formats.reports import RetrainState
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.legacy.publications import PublicationHistory, read_history, read_logged_labels
from detnewton.legacy.records import (
    KEY_PREFIX,
    PAGE_LENGTH,
    LegacyModel,
    LegacyRetrain,
    LegacySchedule,
    read_legacy_state,
)
from detnewton.legacy.retrains import convert_retrain, merge_retrains
from detnewton.legacy.schedules import SnapshotResolver, convert_schedule
from detnewton.storage.consensus.store import Condition, Delete, Store, StoreReader
from detnewton.storage.errors import HistoryUnavailableError
from detnewton.storage.log.version_log import VersionLog

logger = logging.getLogger(__name__)


async def import_state(store: StoreReader, log: VersionLog, config: DeploymentConfig) -> ClusterState:
    """Return the state, without a `cluster_id`. It writes nothing, so any later leader can repeat it."""
    head = await log.confirm_head()
    legacy = await read_legacy_state(store, log.read_legacy_schedules())
    # A backup lacks the revision, and clients may know of any that was issued before now.
    minimum_revision = int(time.time() * REVISIONS_PER_SECOND) if head and not legacy.has_store_keys else 0
    revisions, aliases = count(max(legacy.revision, minimum_revision) + 1), _flatten_aliases(legacy.aliases)
    models: dict[str, ModelRecord] = {}
    retrains: dict[str, Retrain] = {}
    names = {*legacy.models, *legacy.schedules, *(record.model for record in legacy.retrains)}
    for name in sorted(names.union(head.models if head else ())):
        stored = legacy.models.get(name, LegacyModel())
        schedule = convert_schedule(legacy.schedules.get(name, LegacySchedule()))
        resolver = SnapshotResolver([schedule.override, config.get_schedule(name)], stored.name_cycle)
        converted: dict[str, Retrain] = {}
        for record in legacy.retrains:
            if record.model == name and not await _is_outdated(log, record):
                converted[record.id] = retrain = convert_retrain(record, legacy, config, resolver, revisions)
                if earlier := retrains.get(retrain.id):
                    retrain = merge_retrains(earlier, retrain, record.is_automatic_follow_up)
                retrains[retrain.id] = retrain
        if (last_id := schedule.last_retrain_id) and (scheduled := converted.get(aliases.get(last_id, last_id))):
            schedule = replace(schedule, last_retrain_id=scheduled.id)
        model = _convert_model(name, stored, await read_history(log, name), converted, resolver, revisions)
        models[name] = replace(model, schedule=schedule)
        aliases |= {old_id: retrain.id for old_id, retrain in converted.items() if old_id != retrain.id}

    default_schedule = legacy.schedules.get(DEFAULT_MODEL, LegacySchedule())
    state = ClusterState(
        revision=next(revisions) - 1,
        minimum_revision=minimum_revision,
        preloaded_snapshot=default_schedule.preloaded_snapshot,
        preload_revision=default_schedule.preload_revision,
        models=models,
        retrains=retrains,
        workers={status.worker: ExpectedWorker(status) for status in legacy.workers},
        aliases=aliases,
    )
    draft = StateDraft(state, config, time.time())
    reserve_labels(draft, await read_logged_labels(log))  # A backup may have skipped a damaged control state.
    for name in (name for name, model in models.items() if model.publication):
        end_refused_retrains(draft, name)
    return draft.state


async def delete_legacy_keys(store: Store, fence: Condition) -> None:
    """Call it once the imported state is saved. It stops if `fence` fails, and is one read if no key remains."""
    while entries := await store.get_range(KEY_PREFIX, limit=PAGE_LENGTH):
        if await store.transact([fence], [Delete(entry.key) for entry in entries]) is None:
            return


def _flatten_aliases(aliases: dict[str, str]) -> dict[str, str]:
    """Map each alias to the id under which its retrain ran, which the log resolves after the retrain expires."""
    flattened = {}
    for alias, target in aliases.items():
        visited = {alias}
        while target in aliases and target not in visited:
            visited.add(target)
            target = aliases[target]
        if target not in visited:
            flattened[alias] = target
    return flattened


async def _is_outdated(log: VersionLog, record: LegacyRetrain) -> bool:
    """Return whether the log has the outcome of the unfinished `record`, as it can after a forced recovery."""
    with suppress(HistoryUnavailableError):
        entry = None if record.is_finished else await log.read_outcome(record.id, is_head_current=True)
        return entry is not None and entry.version > record.after_version
    return False


def _convert_model(
    name: str,
    stored: LegacyModel,
    history: PublicationHistory,
    retrains: dict[str, Retrain],
    resolver: SnapshotResolver,
    revisions: Iterator[int],
) -> ModelRecord:
    """`retrains` are the model's, by their old ids."""
    publishing = [retrain for retrain in retrains.values() if retrain.request.publish]
    finished = [retrain for retrain in publishing if retrain.is_finished]
    # Format version 1 stores no `LegacyModel`.
    last = finished[-1] if finished and stored == LegacyModel() else retrains.get(stored.last_retrain_id)
    resolved = [
        (retrain.request.snapshot, retrain.request.pattern)
        if (retrain := retrains.get(item.retrain_id))
        else resolver.resolve_name(item.snapshot, item.trained_at)
        for item in history.publications
    ]
    snapshots = [snapshot for snapshot, _ in resolved]
    model = ModelRecord(
        label=history.label or stored.label or stored.unpublished_label,
        expired_cancellation_revision=stored.expired_cancellation_revision,
        last_retrain_id=last.id if last else stored.last_retrain_id,
        last_outcome=stored.last_outcome or (last.attempt.state if last else None),
        snapshots=_build_snapshot_records(stored, history, snapshots, publishing),
    )
    if not snapshots:
        return model
    if unordered_names := sorted({snapshot.name for snapshot in snapshots if snapshot.time is None}):
        logger.warning("no pattern gives a logical time to these snapshots of model %r: %s", name, unordered_names)

    decision_count = _count_until_last_decision(history, snapshots)
    if history.is_damaged:  # The unreadable entry may be a decision.
        earlier = [item.request.snapshot for item in finished if item.attempt.state is RetrainState.PUBLISHED]
        if stored.newest_snapshot:
            earlier.append(resolver.resolve_name(stored.newest_snapshot, history.publications[-1].trained_at)[0])
        snapshots = earlier + snapshots
        decision_count = len(snapshots)
    served, watermarks = history.publications[-1], _find_newest_times(snapshots[:decision_count])
    if (served_time := snapshots[-1].time) and served_time.value < watermarks.get(served_time.scale, served_time.value):
        logger.warning(
            "model %r serves %r, and publishes only above the watermarks %s", name, served.snapshot, watermarks
        )

    if not stored.publication_revision or stored.published_version not in (None, served.version):
        stored = replace(stored, publication_revision=next(revisions), request_revision=0, decision_revision=0)
    request_revision = retrain.request_revision if (retrain := retrains.get(served.retrain_id)) else 0
    request_revision = (
        stored.publication_revision if served.chosen_version else stored.request_revision or request_revision
    )
    return replace(
        model,
        pattern=next((pattern for _, pattern in reversed(resolved) if pattern), ""),
        publication=Publication(
            version=served.version,
            retrain_id=retrain.id if retrain else served.retrain_id,
            snapshot=snapshots[-1],
            coverage=served.coverage,
            snapshot_key=retrain.attempt.files.snapshot_key if retrain and retrain.attempt.files else "",
            request_revision=request_revision,
            chosen_version=served.chosen_version,
        ),
        newest_times=_find_newest_times(snapshots),
        watermarks=watermarks,
        service_revision=max(stored.publication_revision, stored.confirmation_revision),
        decision_revision=max(stored.decision_revision, request_revision if decision_count == len(snapshots) else 0),
    )


def _count_until_last_decision(history: PublicationHistory, snapshots: list[SnapshotId]) -> int:
    """Return the number of publications up to and including the last revert, override, promotion or rollback."""
    for index in reversed(range(len(snapshots))):
        snapshot, previous = snapshots[index], snapshots[max(0, index - 1)]
        if history.publications[index].chosen_version or not (snapshot == previous or snapshot.is_newer_than(previous)):
            return index + 1
    return 0


def _find_newest_times(snapshots: list[SnapshotId]) -> dict[str, int]:
    return dict(sorted((snapshot.time.scale, snapshot.time.value) for snapshot in snapshots if snapshot.time))


def _build_snapshot_records(
    stored: LegacyModel, history: PublicationHistory, published: list[SnapshotId], retrains: list[Retrain]
) -> dict[str, SnapshotRecord]:
    """Of several statements of a snapshot's sampling rate, the last one below applies."""
    samplings = {item.snapshot: item.sampling for item in history.publications if item.sampling}
    samplings |= history.baseline_samplings
    with_settings = (retrain for retrain in retrains if retrain.id == retrain.request.compute_id())
    trained = (item.request for item in with_settings if item.attempt.rounds and not item.attempt.interruption)
    samplings |= {request.snapshot.name: Sampling.from_settings(request.settings) for request in trained}
    samplings |= history.window_samplings
    samplings |= {name: Sampling(rate, stored.rate_columns) for name, rate in stored.stated_rates.items()}
    times = {snapshot.name: snapshot.time for snapshot in (*published, *(item.request.snapshot for item in retrains))}
    keys = {item.request.snapshot.name: item.attempt.files.snapshot_key for item in retrains if item.attempt.files}
    return {
        name: SnapshotRecord(
            time=times.get(name),
            key=keys.get(name, ""),
            sampling=samplings.get(name),
            verdict=stored.verdicts.get(name),
        )
        for name in list({**samplings, **times, **stored.verdicts})[-MAX_SNAPSHOT_COUNT:]
    }
