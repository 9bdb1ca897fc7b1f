"""Brings the stored queue in line with the version log and the configuration, before a term accepts any request.

The log is ahead of the queue after a restore or a forced recovery. Otherwise one transaction changes both.
"""

import time
from contextlib import suppress

from msgspec.structs import replace

from detnewton.config.deployment import DeploymentConfig
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.admission import describe_published_model
from detnewton.nodes.coordinator.publications import Publication
from detnewton.nodes.coordinator.queue import RetrainQueue, shorten_record
from detnewton.nodes.coordinator.records import ModelRecord, RetrainRecord
from detnewton.nodes.coordinator.schedule_codec import is_model_reconciled
from detnewton.nodes.coordinator.snapshot_order import is_older
from detnewton.nodes.coordinator.stated_rates import MAX_MODEL_RATE_COUNT, store_sampling
from detnewton.nodes.coordinator.stored_state import read_input, rebuild_expired_record
from detnewton.nodes.coordinator.term import LeaderTerm
from detnewton.storage.archive.entry import Channel, ModelState
from detnewton.storage.archive.errors import HistoryUnavailableError


async def reconcile_queue(term: LeaderTerm, config: DeploymentConfig) -> None:
    """Each step is its own transaction, because their number of operations is limited, and may be repeated."""
    async with term.lock_queue() as queue:
        await term.read_head_version()
        queue.control.archived_models = {
            name: archived
            for name, archived in queue.control.archived_models.items()
            if archived.last_failure is None or _is_newer_than_queue(queue, archived.last_failure)
        }
        for record in queue.list_unfinished():
            finished = await rebuild_expired_record(term.log, record.id, is_head_current=True)
            if finished is not None and (finished.version or 0) > record.after_version:
                queue.adopt_outcome(finished)
            elif not record.request_id and (retrain := await read_input(term.store, record.id)):
                queue.migrate_record(record.id, retrain)
            await _save_if_changed(term)
        head = term.log.get_channel(Channel.HEAD)
        for name in sorted({*queue.control.models, *(head.models if head else ())}):
            failure = None if is_model_reconciled(queue.control, name) else queue.control.get_model(name).last_failure
            await _reconcile_model(term, name, head.get_state(name) if head else ModelState())
            if archived := queue.control.archived_models.pop(name, None):
                failure = archived.last_failure
                unfinished_ids = queue.control.runnable_ids + queue.control.waiting_ids
                if failure and not failure.cancelled_revision and failure.id in unfinished_ids:
                    # It runs again, because its cause may have been removed, and the request repeated.
                    failure, archived.last_failure = None, queue.control.get_model(name).last_failure
                _adopt_archived_model(queue, name, archived, failure)
            if failure is not None:
                await _restore_failure(term, failure)
            _migrate_last_failure(queue, name)
            if not (queue.control.get_schedule(name).override or config.get_schedule(name)).enabled:
                queue.withdraw_scheduled(name, time.time())
            await _save_if_changed(term)


def _migrate_last_failure(queue: RetrainQueue, name: str) -> None:
    """Fill in `last_failure`, which earlier releases did not store, and from which the archive takes its copy."""
    model = queue.control.get_model(name)
    last = queue.records.get(model.last_retrain_id)
    if model.last_failure or last is None or last.superseding_snapshot is not None:
        return
    if last.state == model.last_outcome and last.state in (RetrainState.REJECTED, RetrainState.FAILED):
        model.last_failure = shorten_record(last)


def _is_newer_than_queue(queue: RetrainQueue, failure: RetrainRecord) -> bool:
    """Return whether `failure` ended a submission that is still queued, or followed every stored event of its model."""
    if any(
        (record.id, record.submitted_at) == (failure.id, failure.submitted_at) for record in queue.list_unfinished()
    ):
        return True
    stored = [*queue.records.values(), queue.control.get_model(failure.model).last_failure]
    return all(
        (record.finished_at or record.submitted_at) < (failure.finished_at or 0.0)
        for record in stored
        if record and record.model == failure.model
    )


def _adopt_archived_model(queue: RetrainQueue, name: str, archived: ModelRecord, failure: RetrainRecord | None) -> None:
    """A cancelled request may be queued under the id that it had before its files were listed.

    After another failure it stays queued: its listing leads to that failure, unless the files have been repaired.
    """
    if failure and failure.cancelled_revision:
        for record in queue.list_unfinished_publishing(name):
            if record.id != failure.id and failure.request_id and record.request_id == failure.request_id:
                queue.withdraw(record.id, failure.reason, time.time())
    model = queue.control.ensure_model(name)
    model.last_failure, model.verdicts, model.name_cycle = archived.last_failure, archived.verdicts, archived.name_cycle
    model.stated_rates, model.rate_columns = archived.stated_rates, archived.rate_columns


async def _reconcile_model(term: LeaderTerm, name: str, state: ModelState) -> None:
    queue, is_recorded = term.queue, is_model_reconciled(term.queue.control, name)
    model, published = queue.control.ensure_model(name), describe_published_model(term.log, name)
    if published is None and not is_recorded:
        entry = await term.log.read_version(state.get_newest_version())
        if entry is not None and not (entry.outcome and entry.outcome.state is RetrainState.FAILED):
            model.unpublished_label = entry.decode_model().label
    is_behind = model.published_version not in (None, state.published_version)
    if is_behind and (is_recorded or not model.stated_rates):  # Otherwise the backup had the rates.
        await _rebuild_rates(term, name, model.published_version or 0)
    model.published_version = state.published_version
    if published is None:
        return
    model.label = published.label or model.label
    if not is_behind:
        return
    model.publication_revision = model.request_revision = model.decision_revision = queue.control.advance_revision()
    model.content_digest, model.request_id, model.newest_snapshot, model.last_outcome = "", "", "", None
    for record in queue.list_unfinished_publishing(name):
        if published.is_republished or record.allows_older or not is_older(published.snapshot, record.snapshot):
            reason = f"superseded by version {state.published_version}, which the recovered queue precedes"
            queue.withdraw(record.id, reason, time.time())


async def _rebuild_rates(term: LeaderTerm, name: str, after_version: int) -> None:
    """Store the sampling rates of the model's recent publications above `after_version`."""
    publications: list[Publication] = []
    with suppress(HistoryUnavailableError):
        async for publication in term.publications.iterate_publications(name):
            if publication.version <= after_version or len(publications) == MAX_MODEL_RATE_COUNT:
                break
            publications.append(publication)
    for publication in reversed(publications):
        store_sampling(term.queue.control, name, publication.snapshot, publication.sampling)


async def _restore_failure(term: LeaderTerm, failure: RetrainRecord) -> None:
    """Give the restored `last_failure` a record. A rejection whose model the backup lacks can only be repeated."""
    record = await _read_outcome(term, failure.id) if failure.state == RetrainState.REJECTED else None
    if record is None or record.version != failure.version:
        cancelled_revision = term.queue.control.advance_revision() if failure.cancelled_revision else 0
        record = replace(failure, state=RetrainState.FAILED, version=None, cancelled_revision=cancelled_revision)
    term.queue.adopt_outcome(replace(record, request_revision=term.queue.control.revision))  # It was the last.
    model = term.queue.control.ensure_model(failure.model)
    model.last_outcome, model.last_retrain_id = record.state, record.id


async def _read_outcome(term: LeaderTerm, retrain_id: str) -> RetrainRecord | None:
    """A damaged entry must not prevent the term from starting."""
    with suppress(HistoryUnavailableError):
        return await rebuild_expired_record(term.log, retrain_id, is_head_current=True)
    return None


async def _save_if_changed(term: LeaderTerm) -> None:
    if term.queue.has_writes():
        await term.save_changes()
