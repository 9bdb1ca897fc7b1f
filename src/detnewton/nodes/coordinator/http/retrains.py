"""Handlers for retrains and the schedule."""

import asyncio
import math
import time
from collections import Counter

from aiohttp import web
from msgspec.structs import replace

from detnewton.api import (
    FINISHED_STATES,
    MAX_COLUMN_NAME_BYTES,
    MAX_WAIT_SECONDS,
    ErrorCode,
    RetrainCreated,
    RetrainList,
    RetrainRequest,
)
from detnewton.api.routes import RetrainQuery
from detnewton.concurrency.tasks import run_in_daemon_thread, wait_for_event
from detnewton.control.commands import PreloadSnapshot, SetSchedule, SetSchedulePause, SubmitRetrain
from detnewton.control.documents import encode_document
from detnewton.control.errors import ApiError
from detnewton.control.schedule import list_schedules
from detnewton.control.snapshots import select_backtest_rate
from detnewton.control.state import TrainingRequest
from detnewton.errors import InputError
from detnewton.formats.settings import DEFAULT_MODEL, ManifestEntry, TrainingSettings
from detnewton.nodes.coordinator.http.call import Call, create_json_response
from detnewton.nodes.coordinator.http.models import create_model_response
from detnewton.nodes.coordinator.inputs.listing import LISTING_TIMEOUT_SECONDS
from detnewton.nodes.coordinator.inputs.snapshot_range import list_snapshot_range
from detnewton.nodes.coordinator.inputs.snapshots import create_location
from detnewton.nodes.coordinator.leadership import operations
from detnewton.nodes.coordinator.leadership.term import LeaderTerm
from detnewton.nodes.coordinator.reporting.retrain_lookup import read_converged_entry
from detnewton.nodes.coordinator.reporting.status import (
    describe_retrain,
    describe_schedule,
    read_recent_retrains,
    read_retrain_status,
)
from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.names import SUCCESS_MARKER, validate_name

PROGRESS_POLL_SECONDS = 0.5
"""A long poll wakes at once for a stored change. The leader's live reason is checked at this interval."""
MAX_REQUEST_BYTES = 1_000_000
MAX_ROW_COUNT = 2**53


async def create_retrain(call: Call, term: LeaderTerm) -> web.Response:
    body: RetrainRequest = call.body
    validate_name("snapshot", body.snapshot)
    _validate_manifest(body.manifest or [])
    _validate_files(body.files or [])
    _validate_column_names(body)
    settings = TrainingSettings(**{name: getattr(body, name) for name in TrainingSettings.__struct_fields__})
    model = term.state.get_model(body.model)
    schedules = list_schedules(term.config, model, body.model)
    snapshot, pattern = await operations.resolve_request_snapshot(term, body)
    request = TrainingRequest(
        snapshot=snapshot,
        settings=settings,
        model=body.model,
        publish=body.publish,
        pattern=pattern,
        manifest=sorted(body.manifest or [], key=lambda entry: entry.shard),
        files=tuple(sorted(body.files or ())),
        initial_model=body.initial_model,
        baseline_version=await _resolve_baseline_version(body, term),
        markers=("", *sorted({schedule.marker for schedule in schedules} - {"", SUCCESS_MARKER})),
        option_names=tuple(name for name in TrainingSettings.__struct_fields__ if name in call.given_names),
    )
    if (version := request.baseline_version) is not None:
        baseline = (await read_converged_entry(term.log, version)).decode_model() if version else None
        rate = select_backtest_rate(term.state, request, baseline)
        request = replace(request, settings=replace(settings, negative_sampling_rate=rate))
    if (byte_count := len(encode_document(request))) > MAX_REQUEST_BYTES:
        raise ApiError(
            ErrorCode.TOO_LARGE,
            f"the manifest or the files, the settings and the initial model compress to {byte_count} bytes; "
            f"the limit is {MAX_REQUEST_BYTES}",
        )
    command = SubmitRetrain(request, "", body.allow_older, body.allow_label_change, revision=call.query.revision)
    return create_json_response(RetrainCreated(await operations.submit_retrain(term, command)))


async def _resolve_baseline_version(body: RetrainRequest, term: LeaderTerm) -> int | None:
    if body.baseline_version is not None and body.publish:
        raise InputError("baseline_version needs publish = false: a publication is compared with the model in service")
    if not body.baseline_version:
        return body.baseline_version
    entry = await read_converged_entry(term.log, body.baseline_version)
    if entry.model_name != body.model:
        raise InputError(f"baseline_version {entry.version} belongs to model {entry.model_name!r}, not {body.model!r}")
    return entry.version


def _validate_column_names(settings: TrainingSettings) -> None:
    """These are stored with the model, and with the retrain's record even if that omits the other settings."""
    for name in ("label", "weight", "offset"):
        if (byte_count := len((getattr(settings, name) or "").encode())) > MAX_COLUMN_NAME_BYTES:
            raise InputError(f"{name} must have at most {MAX_COLUMN_NAME_BYTES} bytes, got {byte_count}")


def _validate_files(paths: list[str]) -> None:
    for path, count in Counter(paths).items():
        if count > 1:
            raise InputError(f"files has {path!r} {count} times")
        try:
            for component in path.split("/"):
                validate_name("file", component)
        except InputError as error:
            raise InputError(f"files has {path[:240]!r}, expected a path relative to the root: {error}") from None


def _validate_manifest(manifest: list[ManifestEntry]) -> None:
    shards = set()
    for entry in manifest:
        for component in entry.shard.split("/", 1):  # With `site_roots`, the name is SITE/SHARD.
            validate_name("shard", component)
        if entry.shard in shards:
            raise InputError(f"the manifest lists shard {entry.shard!r} twice")
        if entry.row_count > MAX_ROW_COUNT or not math.isfinite(entry.weight_sum * len(manifest)):
            raise InputError(f"the manifest's row_count or weight_sum for shard {entry.shard!r} is too large")
        shards.add(entry.shard)


async def get_retrain(call: Call) -> web.Response:
    query: RetrainQuery = call.query
    deadline = time.monotonic() + min(query.wait, MAX_WAIT_SECONDS)
    while True:
        changed = call.replica.require_log().changes.get_next_change()
        status = await read_retrain_status(call.replica, call.get_retrain_id())
        is_awaited = status.state in FINISHED_STATES or query.after not in (None, status.cursor)
        if is_awaited or time.monotonic() >= deadline or call.request.transport is None:
            return create_json_response(status)
        await wait_for_event(changed, min(PROGRESS_POLL_SECONDS, deadline - time.monotonic()))


async def list_retrains(call: Call) -> web.Response:
    return create_json_response(
        RetrainList(await read_recent_retrains(call.replica, call.query.limit, call.query.model))
    )


async def list_snapshots(call: Call) -> web.Response:
    config, query = call.replica.config.snapshots, call.query
    if not config.has_root:
        raise InputError("the cluster has no snapshots.root to list; name the snapshots (--snapshots)")
    model = (await call.replica.read_state()).get_model(query.model)
    schedules = list_schedules(call.replica.config, model, query.model)
    patterns = list(filter(None, [*(schedule.snapshot_pattern for schedule in schedules), model.pattern]))
    listing = run_in_daemon_thread(
        list_snapshot_range, create_location(config), query.first, query.last, query.pattern, patterns
    )
    try:
        return create_json_response(await asyncio.wait_for(listing, LISTING_TIMEOUT_SECONDS))
    except (DataUnavailableError, TimeoutError) as error:
        raise ApiError(ErrorCode.UNAVAILABLE, f"cannot list the snapshots: {str(error) or 'timeout'}") from error


async def cancel_retrain(call: Call, term: LeaderTerm) -> web.Response:
    retrain = await operations.cancel_retrain(term, call.get_retrain_id(), call.query.revision)
    return create_json_response(describe_retrain(call.replica, term.state, retrain, None))


async def override_gate(call: Call, term: LeaderTerm) -> web.Response:
    return create_model_response(await operations.override_gate(term, call.get_retrain_id(), call.query.revision))


async def get_schedule(call: Call) -> web.Response:
    return await _create_schedule_response(call, call.query.model)


async def _create_schedule_response(call: Call, model_name: str) -> web.Response:
    return create_json_response(describe_schedule(call.replica.config, await call.replica.read_state(), model_name))


async def set_schedule(call: Call, term: LeaderTerm) -> web.Response:
    await operations.set_schedule(term, SetSchedule(call.query.model, call.body, revision=call.query.revision))
    return await get_schedule(call)


async def reset_schedule(call: Call, term: LeaderTerm) -> web.Response:
    await operations.set_schedule(term, SetSchedule(call.query.model, None, revision=call.query.revision))
    return await get_schedule(call)


async def pause_schedule(call: Call, term: LeaderTerm) -> web.Response:
    await term.execute_command(SetSchedulePause(call.query.model, True, revision=call.query.revision))
    return await get_schedule(call)


async def resume_schedule(call: Call, term: LeaderTerm) -> web.Response:
    await term.execute_command(SetSchedulePause(call.query.model, False, revision=call.query.revision))
    return await get_schedule(call)


async def preload_snapshot(call: Call, term: LeaderTerm) -> web.Response:
    validate_name("snapshot", call.body.snapshot)
    await term.execute_command(PreloadSnapshot(call.body.snapshot, revision=call.query.revision))
    return await _create_schedule_response(call, DEFAULT_MODEL)
