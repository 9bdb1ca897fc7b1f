"""Handlers for models and rounds."""

import asyncio
from contextlib import nullcontext, suppress
from itertools import takewhile

from aiohttp import hdrs, web

from detnewton.api import (
    CHANNEL_VERSION_HEADER,
    EPOCH_HEADER,
    HEARTBEAT_HEADER,
    HEARTBEAT_OPTION,
    HEARTBEAT_SECONDS,
    LEADER_HEADER,
    MAX_WAIT_SECONDS,
    UNCONFIRMED_HEADER,
    ErrorCode,
    ModelDeleted,
    VersionList,
)
from detnewton.api.routes import ModelQuery, NumberedModelQuery, PublishedModelQuery, VersionListQuery, VersionQuery
from detnewton.control.commands import DeleteModel, ResetWatermark
from detnewton.control.errors import ApiError
from detnewton.control.lifecycle import RECORDED_DELETION_COUNT
from detnewton.errors import InputError
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.nodes.coordinator.http.call import Call, create_json_response
from detnewton.nodes.coordinator.leadership import operations
from detnewton.nodes.coordinator.leadership.term import LeaderTerm
from detnewton.nodes.coordinator.reporting.versions import describe_version
from detnewton.storage.errors import HistoryUnavailableError, ListingQueueTimeoutError
from detnewton.storage.log.entry import Channel, Entry
from detnewton.storage.log.version_log import VersionLog


def create_model_response(entry: Entry) -> web.Response:
    return create_json_response(entry.model_json)


async def _answer_model_query(call: Call, entry: Entry | None, absence_message: str) -> web.Response:
    """`Last-Modified` is the time of training, from which clients compute the model's age."""
    query: VersionQuery = call.query
    if entry is not None and entry.version > (query.after or 0):
        response = create_model_response(entry)
        response.headers[hdrs.LAST_MODIFIED] = await call.replica.training_dates.read_date(entry.version)
        return response
    if query.after is not None:
        return web.Response(status=204)
    raise ApiError(ErrorCode.NOT_FOUND, absence_message)


async def _get_channel_model(call: Call, channel: Channel) -> web.Response:
    query: ModelQuery = call.query
    replica, transport = call.replica, call.request.transport
    log = replica.require_log()
    has_heartbeats = HEARTBEAT_OPTION in call.request.headers.get(hdrs.CONNECTION, "")
    try:
        min_version = int(call.request.headers.get(CHANNEL_VERSION_HEADER, 0))
    except ValueError:
        raise InputError(f"the header {CHANNEL_VERSION_HEADER} must be an integer") from None
    with replica.heartbeats.register_transport(transport) if has_heartbeats and transport else nullcontext():
        entry = await log.wait_for_channel(
            channel, query.after or 0, min(query.wait, MAX_WAIT_SECONDS), query.model, min_version
        )
    subject = "model" if query.model == DEFAULT_MODEL else f"version of model {query.model!r}"
    response = await _answer_model_query(call, entry, f"there is no {channel} {subject} yet")
    if entry is None:
        current = log.get_channel(channel, query.model)
        response.headers[CHANNEL_VERSION_HEADER] = str(current.version if current else 0)
    if has_heartbeats:
        response.headers[HEARTBEAT_HEADER] = str(HEARTBEAT_SECONDS)
    if query.wait and replica.leader.term is not None:
        response.headers[EPOCH_HEADER] = str(replica.leader.term.epoch)
    elif query.wait and (leader := replica.consensus.election.leader) and leader.name in replica.consensus.peer_urls:
        response.headers[LEADER_HEADER] = replica.consensus.peer_urls[leader.name]
    return response


async def get_published_model(call: Call) -> web.Response:
    query: PublishedModelQuery = call.query
    log = call.replica.require_log()
    if _get_unconfirmed_entry(log, query) is None:
        return await _get_channel_model(call, Channel.PUBLISHED)
    if log.is_confirmed:
        with suppress(HistoryUnavailableError, TimeoutError):
            async with asyncio.timeout(call.replica.config.consensus.read):
                return await _get_channel_model(call, Channel.PUBLISHED)
    if (entry := _get_unconfirmed_entry(log, query)) is None:
        raise HistoryUnavailableError("the history has changed, and this replica cannot confirm the newest version")
    response = await _answer_model_query(call, entry, "")
    response.headers[UNCONFIRMED_HEADER] = "true"
    return response


def _get_unconfirmed_entry(log: VersionLog, query: PublishedModelQuery) -> Entry | None:
    """Return the publication that may answer `query` without a quorum. The absence of one always needs a quorum."""
    if not query.allow_unconfirmed or log.has_conflict:
        return None
    entry = log.get_channel(Channel.PUBLISHED, query.model)
    return entry if entry is not None and entry.version > (query.after or 0) else None


async def read_served_version(log: VersionLog, version: int, wait_seconds: float = 0.0) -> Entry | None:
    """Only a version that this replica has not confirmed yet needs a quorum."""
    if not log.has_conflict and (entry := await log.read_confirmed_version(version)):
        return entry
    await log.wait_for_channel(Channel.HEAD, version - 1, min(wait_seconds, MAX_WAIT_SECONDS))
    return await log.read_confirmed_version(version)


async def get_latest_model(call: Call) -> web.Response:
    return await _get_channel_model(call, Channel.LATEST)


async def get_model(call: Call) -> web.Response:
    query: NumberedModelQuery = call.query
    version = call.get_version()
    entry = await read_served_version(call.replica.require_log(), version, query.wait)
    if entry is not None and query.model not in (None, entry.model_name):
        raise ApiError(
            ErrorCode.NOT_FOUND, f"version {version} belongs to model {entry.model_name!r}, not {query.model!r}"
        )
    if entry is not None and entry.is_checkpoint:
        raise ApiError(
            ErrorCode.NOT_FOUND, f"number {version} is a checkpoint of an id model; only its last round is a version"
        )
    return await _answer_model_query(call, entry, f"version {version} does not exist")


async def get_round(call: Call) -> web.Response:
    version = call.get_version()
    entry = await read_served_version(call.replica.require_log(), version)
    if entry is None:
        raise ApiError(ErrorCode.NOT_FOUND, f"version {version} does not exist")
    if entry.summary_json is None:
        raise ApiError(ErrorCode.NOT_FOUND, f"version {version} has no round: it republishes {entry.source_version}")
    return create_json_response(entry.summary_json)


async def _read_page(call: Call, before: int | None, limit: int) -> list[Entry]:
    """Wait behind other listings for as long as the client stays connected."""
    while True:
        try:
            return await call.replica.require_log().read_page(before, limit)
        except ListingQueueTimeoutError:
            if call.request.transport is None:
                raise


async def _precedes_deletion(call: Call, model_name: str, before: int) -> bool:
    """Return whether any versions of the model below `before` are from before its last deletion."""
    log, deletions = call.replica.require_log(), (await call.replica.read_state()).deletion_revisions
    if model_name not in deletions and len(deletions) < RECORDED_DELETION_COUNT:
        return False
    oldest_version, published = None, log.get_channel(Channel.PUBLISHED, model_name)
    while published is not None and (oldest_version := published.version) >= before:
        published = await log.read_previous_publication(published.version, model_name)
    while oldest_version is None or oldest_version >= before:  # The rounds before the first publication.
        page = await _read_page(call, oldest_version, 1)
        if not page or not (oldest_version := page[0].get_state(model_name).get_newest_version()):
            return True
    return False


async def list_versions(call: Call) -> web.Response:
    """The list ends at the model's deletion, because no later entry refers to a version from before it."""
    query: VersionListQuery = call.query
    log, before = call.replica.require_log(), query.before
    if before is not None and await _precedes_deletion(call, query.model, before):
        return create_json_response(VersionList([]))
    entries: list[Entry] = []
    while len(entries) < query.limit and (page := await _read_page(call, before, query.limit)):
        current_entries = list(takewhile(lambda item: not (item.is_removal and item.model_name == query.model), page))
        listed_entries = (entry for entry in current_entries if not (entry.is_renewal or entry.is_checkpoint))
        own_entries = [entry for entry in listed_entries if entry.model_name == query.model]
        entries += [entry for entry in own_entries if entry.is_published or not query.published]
        if len(current_entries) < len(page):
            break
        state = page[-1].get_state(query.model)
        before = min(page[-1].version, 1 + (state.published_version if query.published else state.get_newest_version()))
    return create_json_response(VersionList([await describe_version(log, entry) for entry in entries[: query.limit]]))


async def revert_model(call: Call, term: LeaderTerm) -> web.Response:
    return create_model_response(await operations.revert_model(term, call.body.version, call.query.revision))


async def promote_candidate(call: Call, term: LeaderTerm) -> web.Response:
    return create_model_response(await operations.promote_candidate(term, call.body.version, call.query.revision))


async def reset_watermark(call: Call, term: LeaderTerm) -> web.Response:
    async with term.lock_writes():  # No deletion may come between the write and the read.
        await term.save_command(ResetWatermark(call.query.model, revision=call.query.revision))
        published = await term.log.read_channel(Channel.PUBLISHED, call.query.model)
    assert published is not None
    return create_model_response(published)


async def delete_model(call: Call, term: LeaderTerm) -> web.Response:
    async with term.lock_writes():
        await term.save_deletion(DeleteModel(call.query.model, revision=call.query.revision))
    return create_json_response(ModelDeleted(call.query.model))
