"""The changes that operators and the schedule ask of the leader."""

import asyncio
import time
from collections.abc import Callable

from msgspec.structs import replace

from detnewton.api import ErrorCode
from detnewton.concurrency.tasks import run_in_daemon_thread
from detnewton.config.coordinator import ScheduleSettings, SnapshotSettings
from detnewton.data.errors import DataUnavailableError
from detnewton.data.names import SUCCESS_MARKER
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.errors import ApiError
from detnewton.nodes.coordinator.records import RetrainInput, RetrainRecord
from detnewton.nodes.coordinator.snapshots import find_manifest
from detnewton.nodes.coordinator.stored_state import read_input, read_record, rebuild_expired_record
from detnewton.nodes.coordinator.term import Term
from detnewton.storage.archive.entry import Entry

SNAPSHOT_POLL_SECONDS = 0.5


async def _attach_manifest(config: SnapshotSettings, retrain: RetrainInput) -> RetrainInput:
    """Return `retrain` with its snapshot's manifest; raise `DataUnavailableError` or `InputError` if there is none."""
    spec = retrain.spec
    settings = spec.settings.get_data_settings()
    manifest = await run_in_daemon_thread(find_manifest, config, spec.snapshot, settings, retrain.marker)
    return replace(retrain, spec=replace(spec, manifest=manifest))


async def submit_retrain(
    term: Term,
    config: SnapshotSettings,
    retrain: RetrainInput,
    *,
    waits_on: type[Exception] = DataUnavailableError,
    before_submit: Callable[[], None] = lambda: None,
    on_submit: Callable[[str], None] = lambda retrain_id: None,
) -> str:
    """Queue a retrain and return its id. If building its manifest raises `waits_on`, it waits for the snapshot.

    `before_submit()` runs after every wait that precedes the transaction, and may raise to refuse the submission.
    `on_submit(retrain_id)` may change the queue in the same transaction.
    """
    waiting_reason = ""
    if not retrain.spec.manifest:
        try:
            retrain = await _attach_manifest(config, retrain)
        except waits_on as error:
            waiting_reason = f"waiting for the snapshot: {error}"
            if config.root is not None and not (retrain.marker or config.shards or config.require_marker):
                # Nothing else would show that the snapshot is complete, and its first file would count as all of it.
                retrain = replace(retrain, marker=SUCCESS_MARKER)
    async with term.lock_queue():
        retrain_id = await _enqueue_retrain(term, retrain, waiting_reason, before_submit)
        on_submit(retrain_id)
        await term.save_changes()
    return retrain_id


async def _enqueue_retrain(
    term: Term,
    retrain: RetrainInput,
    waiting_reason: str = "",
    before_submit: Callable[[], None] = lambda: None,
) -> str:
    retrain_id = retrain.spec.compute_id()
    if retrain_id not in term.queue.records:
        expired = await rebuild_expired_record(term.log, retrain_id)
        if expired is not None and expired.state != RetrainState.FAILED:
            return retrain_id
    head_version = await term.read_head_version()
    now = time.time()
    before_submit()
    return term.queue.submit(retrain, now, head_version, waiting_reason, term.log.get_published_snapshot())


async def resolve_waiting_retrains(term: Term, config: SnapshotSettings) -> None:
    """Queue each waiting retrain as soon as its manifest can be built. Runs until the term ends."""
    while True:
        changed = term.changes.get_next_change()
        if not term.queue.control.waiting_ids:
            await changed.wait()
            continue
        await asyncio.sleep(SNAPSHOT_POLL_SECONDS)
        for waiting_id in list(term.queue.control.waiting_ids):
            if retrain := await read_input(term.store, waiting_id):
                await _resolve_retrain(term, config, waiting_id, retrain)


async def _resolve_retrain(term: Term, config: SnapshotSettings, waiting_id: str, retrain: RetrainInput) -> None:
    problem = None
    try:
        retrain = await _attach_manifest(config, retrain)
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


async def cancel_retrain(term: Term, retrain_id: str) -> RetrainRecord:
    async with term.lock_queue() as queue:
        record = await read_record(term.store, term.log, retrain_id)
        if record.state == RetrainState.FAILED:
            return record
        if record.is_finished:
            raise ApiError(ErrorCode.CONFLICT, f"retrain {record.id} is already {record.state}")
        queue.fail(record.id, "cancelled by an operator", time.time())
        await term.save_changes()
        return queue.records[record.id]


async def override_gate(term: Term, retrain_id: str) -> Entry:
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
        return await term.save_republication(entry.version, record)


async def revert_model(term: Term, version: int) -> Entry:
    async with term.lock_queue():
        entry = await term.log.read_version(version)
        if entry is None:
            raise ApiError(ErrorCode.NOT_FOUND, f"version {version} does not exist")
        if not entry.decode_model().converged:
            raise ApiError(ErrorCode.CONFLICT, f"version {version} has not converged; choose a published version")
        return await term.save_republication(version)


async def set_schedule(term: Term, settings: ScheduleSettings | None) -> None:
    """Store `settings` as the schedule; None returns to the configured one."""
    async with term.lock_queue() as queue:
        queue.control.schedule.override = settings
        await term.save_changes()


async def preload_snapshot(term: Term, snapshot: str) -> None:
    async with term.lock_queue() as queue:
        queue.control.schedule.preloaded_snapshot = snapshot
        await term.save_changes()
