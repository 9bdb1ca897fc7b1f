"""The changes that operators and the schedule ask of the leader."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from detnewton.api import ErrorCode
from detnewton.concurrency.tasks import start_task
from detnewton.config.coordinator import ScheduleSettings, SnapshotSettings
from detnewton.config.deployment import DeploymentConfig
from detnewton.data.errors import DataUnavailableError
from detnewton.data.names import SUCCESS_MARKER
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.reports import SNAPSHOT_WAIT_PREFIX, RetrainState
from detnewton.nodes.coordinator.admission import (
    check_publication,
    describe_published_model,
    get_label_in_service,
    get_pending_label,
    is_new_write,
    require_revision,
)
from detnewton.nodes.coordinator.errors import ApiError
from detnewton.nodes.coordinator.file_watcher import list_retrain_files
from detnewton.nodes.coordinator.identity import adopt_issued_id, read_expired_record, reserve_requested_labels
from detnewton.nodes.coordinator.problems import describe_label_mismatch
from detnewton.nodes.coordinator.queue import QueueFullError, derive_follow_up, may_repeat_publication
from detnewton.nodes.coordinator.records import RetrainInput, RetrainRecord, is_plain_pause
from detnewton.nodes.coordinator.snapshot_order import is_older
from detnewton.nodes.coordinator.snapshots import FirstSnapshotAbsentError, IncompleteSnapshotError
from detnewton.nodes.coordinator.stored_state import read_aliases, read_input, read_record, rebuild_record
from detnewton.nodes.coordinator.term import LeaderTerm
from detnewton.nodes.coordinator.withdrawn_retrains import read_earlier_publications, read_withdrawn_retrains
from detnewton.storage.archive.entry import Channel, Entry

SNAPSHOT_POLL_SECONDS = 0.5
RECORDED_SCHEDULE_COUNT = 100
_QUEUE_FULL_REASON = "its snapshot is complete, and the queue is full"


async def _identify_retrain(term: LeaderTerm, config: SnapshotSettings, retrain: RetrainInput) -> RetrainInput:
    """Return `retrain` with the digests of its files, or raise `DataUnavailableError` or `InputError`.

    A new retrain checks its cached catalogs while it runs. A repetition may not run, so they are checked here.
    """
    try:
        listed, listing = await list_retrain_files(term, config, retrain, trusts_cache=True)
    except IncompleteSnapshotError:
        for marker in retrain.schedule_markers:
            with suppress(IncompleteSnapshotError):
                return await _identify_retrain(term, config, replace(retrain, marker=marker, schedule_markers=[]))
        raise
    was_published = bool(await read_earlier_publications(term, listed))
    if listing.has_cached_snapshots:
        retrain_id = (await adopt_issued_id(term, listed)).spec.compute_id()
        is_known = retrain_id in term.queue.records or await read_expired_record(term, retrain_id)
        if is_known or was_published or _may_repeat(term, listed):
            listed, _ = await list_retrain_files(term, config, retrain, trusts_cache=False)
    return listed


def _may_repeat(term: LeaderTerm, retrain: RetrainInput) -> bool:
    """Return whether `retrain` may turn out to repeat a retrain of another id."""
    spec = retrain.spec
    return any(
        (record.model, record.snapshot) == (spec.model, spec.snapshot)
        for record in term.queue.records.values()
        if record.state == RetrainState.PUBLISHED or record.cancelled_revision
    )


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
    retrain, waiting_reason = reserve_requested_labels(term, retrain), ""
    try:
        retrain = await _identify_retrain(term, config, retrain)
    except waits_on as error:
        waiting_reason = f"{SNAPSHOT_WAIT_PREFIX}{error}"
        if isinstance(error, FirstSnapshotAbsentError):
            retrain = replace(retrain, marker=SUCCESS_MARKER)  # Otherwise its first file would count as all of it.
    async with term.lock_queue():
        retrain = await adopt_issued_id(term, retrain)
        retrain_id = await _enqueue_retrain(term, retrain, waiting_reason, before_submit)
        on_submit(retrain_id)
        await term.save_changes()
    return retrain_id


async def _enqueue_retrain(
    term: LeaderTerm,
    retrain: RetrainInput,
    waiting_reason: str = "",
    before_submit: Callable[[], None] = lambda: None,
    origin: RetrainRecord | None = None,
) -> str:
    retrain_id = retrain.spec.compute_id()
    head_version, expired = await term.read_head_version(), await read_expired_record(term, retrain_id)
    known = term.queue.records.get(retrain_id, expired)
    follow_ups = await _read_follow_ups(term, retrain) if known else []
    known = follow_ups[-1] if follow_ups else known
    is_new = not waiting_reason and (
        known is None or known.state == RetrainState.FAILED or known.is_unpublished_partial
    )
    if origin is not None:  # A revert or a repetition may have changed the permission since the input was stored.
        retrain = replace(retrain, allows_older=origin.allows_older)
    withdrawn = await read_withdrawn_retrains(term, retrain) if is_new else []
    before_submit()
    published, previous = describe_published_model(term.log, retrain.spec.model), term.queue.get_active()
    retrain_id = term.queue.submit(
        retrain, time.time(), head_version, waiting_reason, published, expired, origin, withdrawn, follow_ups
    )
    active = term.queue.get_active()
    if active is not None and active.id == retrain_id and (previous is None or previous.id != retrain_id):
        term.on_listed(active)
    return retrain_id


async def _read_follow_ups(term: LeaderTerm, retrain: RetrainInput) -> list[RetrainRecord]:
    """Return the chain of follow-ups before the first that has failed, from the queue or else the version log."""
    follow_ups: list[RetrainRecord] = []
    while True:
        retrain = derive_follow_up(retrain)
        retrain_id = retrain.spec.compute_id()
        record = term.queue.records.get(retrain_id) or await read_expired_record(term, retrain_id)
        if record is None or record.state == RetrainState.FAILED:
            return follow_ups
        follow_ups.append(record)


async def resolve_waiting_retrains(term: LeaderTerm, config: SnapshotSettings) -> None:
    """Queue each waiting retrain as soon as its snapshot is complete. Runs until the term ends.

    Each has its own task, so that none waits for another's listing.
    """
    tasks: dict[tuple[str, int], asyncio.Task[None]] = {}
    try:
        while True:
            changed = term.changes.get_next_change()
            tasks = {key: task for key, task in tasks.items() if not task.done()}
            for record in (term.queue.records[waiting_id] for waiting_id in term.queue.control.waiting_ids):
                if (key := (record.id, record.submitted_revision)) not in tasks:
                    tasks[key] = start_task(_wait_for_snapshot(term, config, record))
            await changed.wait()
    finally:
        for task in tasks.values():
            task.cancel()


def _is_waiting(term: LeaderTerm, record: RetrainRecord) -> bool:
    """Return whether this submission of `record.id` still waits. A later one may have another input."""
    is_listed = record.id in term.queue.control.waiting_ids
    return is_listed and term.queue.records[record.id].submitted_revision == record.submitted_revision


async def _wait_for_snapshot(term: LeaderTerm, config: SnapshotSettings, record: RetrainRecord) -> None:
    retrain = None
    try:
        while True:
            await asyncio.sleep(SNAPSHOT_POLL_SECONDS)
            if not _is_waiting(term, record):
                return
            if term.queue.records[record.id].reason == _QUEUE_FULL_REASON and term.queue.is_full(record):
                continue
            if retrain := retrain or await read_input(term.store, record.id):
                await _resolve_retrain(term, config, record, reserve_requested_labels(term, retrain))
    except Exception as error:
        term.end(str(error) or repr(error))


async def _resolve_retrain(
    term: LeaderTerm, config: SnapshotSettings, waiting: RetrainRecord, retrain: RetrainInput
) -> None:
    problem = None
    try:
        retrain = await _identify_retrain(term, config, retrain)
    except Exception as error:  # Whatever the files contain, it must not end the term.
        problem = f"{SNAPSHOT_WAIT_PREFIX}{error}"
    async with term.lock_queue() as queue:
        if not _is_waiting(term, waiting):
            return
        if problem is None:
            aliases = await read_aliases(term.store, waiting.id)
            try:
                retrain = await adopt_issued_id(term, retrain)
                resolved_id = await _enqueue_retrain(term, retrain, origin=queue.records[waiting.id])
            except QueueFullError:
                problem = _QUEUE_FULL_REASON
            except ApiError as error:
                queue.refuse(waiting.id, error, time.time())
            else:
                queue.resolve(waiting.id, resolved_id, aliases)
        if problem is not None and not queue.set_reason(waiting.id, problem):
            return
        try:
            await term.save_changes()
        except ApiError as error:
            term.queue.refuse(waiting.id, error, time.time())
            await term.save_changes()


async def replace_retrain(term: LeaderTerm, record: RetrainRecord, retrain: RetrainInput) -> None:
    """Queue `retrain` for the active retrain `record`, whose files have changed. The old id becomes an alias."""
    async with term.lock_queue() as queue:
        if not term.is_active(record):
            return
        origin, retrain = queue.records[record.id], await adopt_issued_id(term, retrain)
        aliases = await read_aliases(term.store, record.id)
        queue.resolve(record.id, retrain.spec.compute_id(), aliases)  # First, or the new retrain would supersede it.
        try:
            if (resolved_id := await _enqueue_retrain(term, retrain, origin=origin)) != retrain.spec.compute_id():
                queue.resolve(record.id, resolved_id, aliases)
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
            queue.confirm_cancellation(record, revision)
            await term.save_changes()
            return record
        if record.is_finished:
            raise ApiError(ErrorCode.CONFLICT, f"retrain {record.id} is already {record.state}")
        queue.cancel(record.id, revision, time.time())
        await term.save_changes()
        return queue.records[record.id]


async def override_gate(term: LeaderTerm, retrain_id: str, revision: int | None) -> Entry:
    """Publish a rejected retrain's model. Repeating the call returns the same version."""
    async with term.lock_queue() as queue:
        record = await read_record(term.store, term.log, retrain_id)
        entry = await term.log.read_version(record.version) if record.version else None
        if entry is not None and entry.source_version is not None:
            return await _confirm_republication(term, entry, revision)
        if record.state != RetrainState.REJECTED:
            state = record.state if record.is_finished else "unfinished"
            raise ApiError(ErrorCode.CONFLICT, f"retrain {record.id} is {state}; only a rejected one can be overridden")
        if entry is None or entry.outcome is None:
            raise ApiError(ErrorCode.CONFLICT, f"retrain {record.id} was rejected without a model: {record.reason}")
        _check_republication_revision(term, entry, revision)
        if revision is not None or (record.id != retrain_id and record.is_resubmitted):  # An alias follows the files.
            submitted_revision = max(
                item.submitted_revision for item in (record, queue.records.get(retrain_id, record))
            )
            change = f"retrain {retrain_id} has been submitted again"
            require_revision(revision, submitted_revision, queue.control.revision, change)
        published = describe_published_model(term.log, record.model)
        try:
            check_publication(record, published, term.queue.control.get_model(record.model))
        except ApiError as error:
            raise ApiError(
                ErrorCode.CONFLICT,
                f"retrain {record.id} cannot be overridden: {error}. "
                f"To publish its model anyway, revert to version {entry.version}",
            ) from error
        return await _republish_entry(term, entry)


async def promote_candidate(term: LeaderTerm, version: int, revision: int | None) -> Entry:
    """Publish a candidate. Repeating the call returns the same version."""
    async with term.lock_queue():
        entry = await _read_converged_entry(term, version)
        if not entry.is_candidate:
            raise ApiError(ErrorCode.CONFLICT, f"version {version} is not a candidate; revert to it instead")
        if promoted_version := await term.log.read_republished_version(version):
            return await _confirm_republication(term, await _read_converged_entry(term, promoted_version), revision)
        _check_republication_revision(term, entry, revision)
        return await _republish_entry(term, entry)


async def revert_model(term: LeaderTerm, version: int, revision: int | None) -> Entry:
    """Publish `version` again, unless a copy of it is in service."""
    async with term.lock_queue():
        entry = await _read_converged_entry(term, version)
        published = term.log.get_channel(Channel.PUBLISHED, entry.model_name)
        if (
            published is not None
            and published.is_operator_choice
            and published.source_version in (version, entry.version)
        ):
            return await _confirm_republication(term, published, revision)
        _check_republication_revision(term, entry, revision)
        return await _republish_entry(term, entry)


async def _confirm_republication(term: LeaderTerm, entry: Entry, revision: int | None) -> Entry:
    """Return `entry`, which is the result of an earlier, equal write."""
    published = term.log.get_channel(Channel.PUBLISHED, entry.model_name)
    if published is not None and published.source_version == entry.source_version:
        term.queue.confirm_publication(await _read_source_record(term, entry), revision, is_decision=True)
        await term.save_changes()
    return entry


async def _read_converged_entry(term: LeaderTerm, version: int) -> Entry:
    """A renewal stands for the publication before it, which has the same model, and the outcome and its baseline."""
    entry = await term.log.read_version(version)
    if entry is None:
        raise ApiError(ErrorCode.NOT_FOUND, f"version {version} does not exist")
    if not entry.decode_model().converged:
        raise ApiError(ErrorCode.CONFLICT, f"version {version} has not converged; choose a retrain's last version")
    if entry.is_renewal:
        return await _read_converged_entry(term, entry.get_state(entry.model_name).published_version)
    return entry


def _check_republication_revision(term: LeaderTerm, entry: Entry, revision: int | None) -> None:
    """Without `revision`, all that is known is that the request was sent after `entry` was saved."""
    control, published = term.queue.control, term.log.get_channel(Channel.PUBLISHED, entry.model_name)
    if revision is not None:
        change = f"the published version of model {entry.model_name!r} has changed since revision {revision}"
        require_revision(revision, control.get_model(entry.model_name).service_revision, control.revision, change)
        snapshot = entry.decode_model().snapshot
        for record in term.queue.list_unfinished_publishing(entry.model_name):
            # The publication would supersede it, or could end it as a repetition that its `allows_older` permits.
            if is_older(record.snapshot, snapshot) or may_repeat_publication(record, control.get_model(record.model)):
                change = f"retrain {record.id} has been submitted"
                require_revision(revision, record.last_request_revision, control.revision, change)
    elif published is not None and published.version > entry.version:
        change = f"version {published.version} was published after version {entry.version}"
        require_revision(None, 0, control.revision, change)


async def _read_source_record(term: LeaderTerm, entry: Entry) -> RetrainRecord:
    """Return the record of the attempt that trained `entry`. Its id may since have become an alias, or run again."""
    while entry.source_version is not None and await term.log.read_version(entry.source_version):
        entry = await _read_converged_entry(term, entry.source_version)
    record = term.queue.records.get(entry.retrain_id)
    if record is None or not record.is_finished or record.version != entry.version:
        record = await rebuild_record(term.log, entry)
    if record is None:
        raise ApiError(ErrorCode.CONFLICT, f"version {entry.version} is not a retrain's last version")
    return record


async def _republish_entry(term: LeaderTerm, entry: Entry) -> Entry:
    source, new_label = await _read_source_record(term, entry), entry.decode_model().label
    label = _get_label_in_service(term, entry.model_name)
    if source.state == RetrainState.CANDIDATE and label not in (None, new_label):
        raise ApiError(
            ErrorCode.CONFLICT,
            f"model {entry.model_name!r} predicts the label {label!r}, and candidate version {entry.version} predicts "
            f"{new_label!r}; to change the label, retrain with allow_label_change (--allow-label-change)",
        )
    return await term.save_republication(entry.version, source)


def _get_label_in_service(term: LeaderTerm, model_name: str) -> str | None:
    published = describe_published_model(term.log, model_name)
    return get_label_in_service(published, term.queue.control.get_model(model_name))


async def set_schedule(
    term: LeaderTerm, config: DeploymentConfig, model_name: str, settings: ScheduleSettings | None, revision: int | None
) -> None:
    """Store `settings` as the model's schedule; None returns to the configured one."""
    async with term.lock_queue() as queue:
        queue.check_model_count(model_name)
        control, digest = queue.control, compute_digest(encode_value(settings))[:16]
        state, is_enabled = control.get_schedule(model_name), (settings or config.get_schedule(model_name)).enabled
        ends_pause = is_enabled and state.override is not None and not state.override.enabled
        if settings != state.override and (revision is not None or ends_pause or digest in state.override_digests):
            require_revision(revision, state.override_revision, control.revision, "the schedule has been changed")
        await term.read_head_version()
        label, configured_label = _get_label_in_service(term, model_name), config.get_training(model_name).label
        label = label or get_pending_label(queue.list_unfinished_publishing(model_name))
        if is_enabled and label not in (None, configured_label):
            raise ApiError(ErrorCode.CONFLICT, "; ".join(describe_label_mismatch(model_name, label, configured_label)))
        state = control.ensure_schedule(model_name)
        other_digests = [other for other in state.override_digests if other != digest]
        state.override_digests = [*other_digests, digest][-RECORDED_SCHEDULE_COUNT:]
        state.override, state.override_revision = settings, control.advance_revision()
        if settings is None or not is_plain_pause(settings):
            state.stated_interval_seconds = settings.interval_seconds if settings else None
        if not is_enabled:
            queue.withdraw_scheduled(model_name, time.time())
        await term.save_changes()


async def preload_snapshot(term: LeaderTerm, snapshot: str, revision: int | None = None) -> None:
    async with term.lock_queue() as queue:
        control, state = queue.control, queue.control.schedule
        if snapshot != state.preloaded_snapshot:
            if revision is not None:
                require_revision(revision, state.preload_revision, control.revision, "a snapshot has been preloaded")
            state.preloaded_snapshot, state.preload_revision = snapshot, control.advance_revision()
        elif is_new_write(revision, state.preload_revision):
            state.preload_revision = control.advance_revision()
        await term.save_changes()
