"""Handlers for models and rounds."""

from aiohttp import web

from detnewton.api import MAX_WAIT_SECONDS, ErrorCode, ModelDeleted, VersionList
from detnewton.api_routes import ModelQuery, NumberedModelQuery, VersionListQuery, VersionQuery
from detnewton.control.commands import DeleteModel, ResetWatermark
from detnewton.control.errors import ApiError
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.nodes.coordinator import operations
from detnewton.nodes.coordinator.http.call import Call, create_json_response
from detnewton.nodes.coordinator.term import LeaderTerm
from detnewton.nodes.coordinator.versions import describe_version, read_trained_entry
from detnewton.storage.archive.entry import Channel, Entry
from detnewton.storage.archive.log import VersionLog


def create_model_response(entry: Entry) -> web.Response:
    return create_json_response(entry.model_json)


async def _answer_model_query(
    log: VersionLog, entry: Entry | None, query: VersionQuery, absence_message: str
) -> web.Response:
    """`Last-Modified` is the time of training, from which clients compute the model's age."""
    if entry is not None and entry.version > (query.after or 0):
        response = create_model_response(entry)
        response.last_modified = int((await read_trained_entry(log, entry)).committed_at)
        return response
    if query.after is not None:
        return web.Response(status=204)
    raise ApiError(ErrorCode.NOT_FOUND, absence_message)


async def _get_channel_model(call: Call, channel: Channel) -> web.Response:
    query: ModelQuery = call.query
    log = call.replica.require_log()
    entry = await log.wait_for_channel(channel, query.after or 0, min(query.wait, MAX_WAIT_SECONDS), query.model)
    subject = "model" if query.model == DEFAULT_MODEL else f"version of model {query.model!r}"
    return await _answer_model_query(log, entry, query, f"there is no {channel} {subject} yet")


async def get_published_model(call: Call) -> web.Response:
    return await _get_channel_model(call, Channel.PUBLISHED)


async def get_latest_model(call: Call) -> web.Response:
    return await _get_channel_model(call, Channel.LATEST)


async def get_model(call: Call) -> web.Response:
    query: NumberedModelQuery = call.query
    log, version = call.replica.require_log(), call.get_version()
    if query.wait:
        await log.wait_for_channel(Channel.HEAD, version - 1, min(query.wait, MAX_WAIT_SECONDS))
    entry = await log.read_version(version)
    if entry is not None and query.model not in (None, entry.model_name):
        raise ApiError(
            ErrorCode.NOT_FOUND, f"version {version} belongs to model {entry.model_name!r}, not {query.model!r}"
        )
    if entry is not None and entry.is_checkpoint:
        raise ApiError(
            ErrorCode.NOT_FOUND, f"number {version} is a checkpoint of an id model; only its last round is a version"
        )
    return await _answer_model_query(log, entry, query, f"version {version} does not exist")


async def get_round(call: Call) -> web.Response:
    version = call.get_version()
    entry = await call.replica.require_log().read_version(version)
    if entry is None:
        raise ApiError(ErrorCode.NOT_FOUND, f"version {version} does not exist")
    if entry.summary_json is None:
        raise ApiError(ErrorCode.NOT_FOUND, f"version {version} has no round: it republishes {entry.source_version}")
    return create_json_response(entry.summary_json)


async def list_versions(call: Call) -> web.Response:
    query: VersionListQuery = call.query
    log, before = call.replica.require_log(), query.before
    entries: list[Entry] = []
    while len(entries) < query.limit and (page := await log.read_page(before, query.limit)):
        listed_entries = (entry for entry in page if not (entry.is_renewal or entry.is_checkpoint))
        own_entries = [entry for entry in listed_entries if entry.model_name == query.model]
        entries += [entry for entry in own_entries if entry.is_published or not query.published]
        state = page[-1].get_state(query.model)
        before = min(page[-1].version, 1 + (state.published_version if query.published else state.get_newest_version()))
    return create_json_response(VersionList([await describe_version(log, entry) for entry in entries[: query.limit]]))


async def revert_model(call: Call, term: LeaderTerm) -> web.Response:
    return create_model_response(await operations.revert_model(term, call.body.version, call.query.revision))


async def promote_candidate(call: Call, term: LeaderTerm) -> web.Response:
    return create_model_response(await operations.promote_candidate(term, call.body.version, call.query.revision))


async def reset_watermark(call: Call, term: LeaderTerm) -> web.Response:
    await term.execute_command(ResetWatermark(call.query.model, revision=call.query.revision))
    published = await term.log.read_channel(Channel.PUBLISHED, call.query.model)
    assert published is not None
    return create_model_response(published)


async def delete_model(call: Call, term: LeaderTerm) -> web.Response:
    async with term.lock_writes():
        await term.save_deletion(DeleteModel(call.query.model, revision=call.query.revision))
    return create_json_response(ModelDeleted(call.query.model))
