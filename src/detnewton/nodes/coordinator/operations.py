"""The changes that operators and the schedule ask of the leader."""

import asyncio
import time
from collections.abc import Callable

from msgspec.structs import replace

from detnewton.api import ErrorCode
from detnewton.config.coordinator import ScheduleSettings, SnapshotSettings
from detnewton.config.deployment import reserve_columns
from detnewton.data.errors import DataUnavailableError
from detnewton.data.names import SUCCESS_MARKER
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.admission import describe_published_model, require_revision
from detnewton.nodes.coordinator.errors import ApiError
from detnewton.nodes.coordinator.file_watcher import list_retrain_files
from detnewton.nodes.coordinator.records import RetrainInput, RetrainRecord
from detnewton.nodes.coordinator.snapshots import FirstSnapshotAbsentError
from detnewton.nodes.coordinator.stored_state import read_input, read_record, rebuild_expired_record
from detnewton.nodes.coordinator.term import LeaderTerm
from detnewton.storage.archive.entry import Channel, Entry

SNAPSHOT_POLL_SECONDS = 0.5
RECORDED_SCHEDULE_COUNT = 100


async def _identify_retrain(term: LeaderTerm, config: SnapshotSettings, retrain: RetrainInput) -> RetrainInput:
    """Return `retrain` with the digests of its files, or raise `DataUnavailableError` or `InputError`.

    A new retrain checks its cached catalogs while it runs. A repetition may not run, so they are checked here.
    """
    listed, listing = await list_retrain_files(term, config, retrain, trusts_cache=True)
    retrain_id = listed.spec.compute_id()
    if listing.has_cached_snapshots and (
        retrain_id in term.queue.records or await _read_expired_record(term, retrain_id)
    ):
        listed, _ = await list_retrain_files(term, config, retrain, trusts_cache=False)
    return listed


async def _read_expired_record(term: LeaderTerm, retrain_id: str) -> RetrainRecord | None:
    if retrain_id in term.queue.records:
        return None
    await term.read_head_version()
    return await rebuild_expired_record(term.log, retrain_id, is_head_current=True)


async def submit_retrain(
    term: LeaderTerm,
    config: SnapshotSettings,
    retrain: RetrainInput,
    *,
    waits_on: type[Exception] = DataUnavailableError,
    before_submit: Callable[[], None] = lambda: None,
    on_submit: Callable[[str], None] = lambda retrain_id: None,
) -> str:
    """Queue a retrain and return its id. If its listing raises `waits_on`, it waits for the snapshot.

    `before_submit()` runs after every wait that precedes the transaction, and may raise to refuse the submission.
    `on_submit(retrain_id)` may change the queue in the same transaction.
    """
    settings = reserve_columns(retrain.spec.settings, term.queue.list_other_labels(retrain.spec.model))
    retrain, waiting_reason = replace(retrain, spec=replace(retrain.spec, settings=settings)), ""
    try:
        retrain = await _identify_retrain(term, config, retrain)
    except waits_on as error:
        waiting_reason = f"waiting for the snapshot: {error}"
        if isinstance(error, FirstSnapshotAbsentError):
            retrain = replace(retrain, marker=SUCCESS_MARKER)  # Otherwise its first file would count as all of it.
    async with term.lock_queue():
        retrain_id = await _enqueue_retrain(term, retrain, waiting_reason, before_submit)
        on_submit(retrain_id)
        await term.save_changes()
    return retrain_id


async def _enqueue_retrain(
    term: LeaderTerm,
    retrain: RetrainInput,
    waiting_reason: str = "",
    before_submit: Callable[[], None] = lambda: None,
) -> str:
    retrain_id = retrain.spec.compute_id()
    head_version, expired = await term.read_head_version(), await _read_expired_record(term, retrain_id)
    before_submit()
    published, previous = describe_published_model(term.log, retrain.spec.model), term.queue.get_active()
    retrain_id = term.queue.submit(retrain, time.time(), head_version, waiting_reason, published, expired)
    if (active := term.queue.get_active()) is not None and active is not previous and active.id == retrain_id:
        term.on_listed(active)
    return retrain_id


async def resolve_waiting_retrains(term: LeaderTerm, config: SnapshotSettings) -> None:
    """Queue each waiting retrain as soon as its snapshot is complete. Runs until the term ends."""
    while True:
        changed = term.changes.get_next_change()
        if not term.queue.control.waiting_ids:
            await changed.wait()
            continue
        await asyncio.sleep(SNAPSHOT_POLL_SECONDS)
        records = term.queue.records
        for waiting_id in sorted(term.queue.control.waiting_ids, key=lambda other: not records[other].has_priority):
            if retrain := await read_input(term.store, waiting_id):
                await _resolve_retrain(term, config, waiting_id, retrain)


async def _resolve_retrain(term: LeaderTerm, config: SnapshotSettings, waiting_id: str, retrain: RetrainInput) -> None:
    problem = None
    try:
        retrain = await _identify_retrain(term, config, retrain)
    except Exception as error:  # Whatever the files contain, it must not end the term.
        problem = f"waiting for the snapshot: {error}"
    async with term.lock_queue() as queue:
        if waiting_id not in queue.control.waiting_ids:
            return
        if problem is None:
            try:
                resolved_id = await _enqueue_retrain(term, retrain)
            except ApiError as error:
                queue.fail(waiting_id, str(error), time.time())
            else:
                queue.resolve(waiting_id, resolved_id)
        elif not queue.set_reason(waiting_id, problem):
            return
        await term.save_changes()


async def replace_retrain(term: LeaderTerm, record: RetrainRecord, retrain: RetrainInput) -> None:
    """Queue `retrain` for the active retrain `record`, whose files have changed. The old id becomes an alias."""
    async with term.lock_queue() as queue:
        if not term.is_active(record):
            return
        queue.resolve(record.id, retrain.spec.compute_id())  # First, or the new retrain would supersede it.
        try:
            await _enqueue_retrain(term, retrain)
        except ApiError as error:
            queue.fail(record.id, f"its files have changed, and cannot be submitted: {error}", time.time())
        except BaseException as error:
            term.end(str(error) or repr(error))  # The queue holds an unsaved change.
            raise
        await term.save_changes()


async def cancel_retrain(term: LeaderTerm, retrain_id: str, revision: int | None) -> RetrainRecord:
    async with term.lock_queue() as queue:
        record = await read_record(term.store, term.log, retrain_id)
        if record.state == RetrainState.FAILED:
            return record
        if record.is_finished:
            raise ApiError(ErrorCode.CONFLICT, f"retrain {record.id} is already {record.state}")
        queue.cancel(record.id, revision, time.time())
        await term.save_changes()
        return queue.records[record.id]


async def override_gate(term: LeaderTerm, retrain_id: str, revision: int | None) -> Entry:
    """Publish a rejected retrain's model. Repeating the call returns the same version."""
    async with term.lock_queue():
        record = await read_record(term.store, term.log, retrain_id)
        entry = await term.log.read_version(record.version) if record.version else None
        if entry is not None and entry.source_version is not None:
            return entry
        if record.state != RetrainState.REJECTED:
            state = record.state if record.is_finished else "unfinished"
            raise ApiError(ErrorCode.CONFLICT, f"retrain {record.id} is {state}; only a rejected one can be overridden")
        if entry is None or entry.outcome is None:
            raise ApiError(ErrorCode.CONFLICT, f"retrain {record.id} was rejected without a model: {record.reason}")
        return await _republish_entry(term, entry, revision)


async def promote_candidate(term: LeaderTerm, version: int, revision: int | None) -> Entry:
    """Publish a candidate. Repeating the call returns the same version."""
    async with term.lock_queue():
        entry = await _read_converged_entry(term, version)
        if not entry.is_candidate:
            raise ApiError(ErrorCode.CONFLICT, f"version {version} is not a candidate; revert to it instead")
        if promoted_version := await term.log.read_republished_version(version):
            return await _read_converged_entry(term, promoted_version)
        return await _republish_entry(term, entry, revision)


async def revert_model(term: LeaderTerm, version: int, revision: int | None) -> Entry:
    """Publish `version` again, unless a copy of it is in service."""
    async with term.lock_queue() as queue:
        entry = await _read_converged_entry(term, version)
        published = term.log.get_channel(Channel.PUBLISHED, entry.model_name)
        if published is not None and published.source_version == version:
            return published
        if revision is None and (copy_version := await term.log.read_republished_version(version)):
            change = f"version {version} was republished as version {copy_version} and then replaced"
            require_revision(revision, 0, queue.control.revision, change)
        return await _republish_entry(term, entry, revision)


async def _read_converged_entry(term: LeaderTerm, version: int) -> Entry:
    entry = await term.log.read_version(version)
    if entry is None:
        raise ApiError(ErrorCode.NOT_FOUND, f"version {version} does not exist")
    if not entry.decode_model().converged:
        raise ApiError(ErrorCode.CONFLICT, f"version {version} has not converged; choose a retrain's last version")
    return entry


async def _republish_entry(term: LeaderTerm, entry: Entry, revision: int | None) -> Entry:
    control = term.queue.control
    if revision is not None:
        change = f"the published version of model {entry.model_name!r} has changed since revision {revision}"
        require_revision(revision, control.get_model(entry.model_name).publication_revision, control.revision, change)
    source = await read_record(term.store, term.log, entry.retrain_id)
    published, new_label = term.log.get_channel(Channel.PUBLISHED, entry.model_name), entry.decode_model().label
    label = (published.decode_model().label if published else None) or control.get_model(entry.model_name).label
    if source.state == RetrainState.CANDIDATE and label not in (None, new_label):
        raise ApiError(
            ErrorCode.CONFLICT,
            f"model {entry.model_name!r} predicts the label {label!r}, and candidate version {entry.version} predicts "
            f"{new_label!r}; to change the label, retrain with allow_label_change (--allow-label-change)",
        )
    return await term.save_republication(entry.version, source)


async def set_schedule(
    term: LeaderTerm, model_name: str, settings: ScheduleSettings | None, revision: int | None
) -> None:
    """Store `settings` as the model's schedule; None returns to the configured one."""
    async with term.lock_queue() as queue:
        queue.check_model_count(model_name)
        control, digest = queue.control, compute_digest(encode_value(settings))[:16]
        state = control.get_schedule(model_name)
        if settings != state.override and (revision is not None or digest in state.override_digests):
            require_revision(revision, state.override_revision, control.revision, "the schedule has been changed")
        state = control.ensure_schedule(model_name)
        other_digests = [other for other in state.override_digests if other != digest]
        state.override_digests = [*other_digests, digest][-RECORDED_SCHEDULE_COUNT:]
        state.override, state.override_revision = settings, control.advance_revision()
        await term.save_changes()


async def preload_snapshot(term: LeaderTerm, snapshot: str) -> None:
    async with term.lock_queue() as queue:
        queue.control.schedule.preloaded_snapshot = snapshot
        await term.save_changes()
