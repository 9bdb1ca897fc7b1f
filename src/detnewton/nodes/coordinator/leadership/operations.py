"""Turns an operator's request into a command, with what that needs from the storage and the version log."""

import time
from contextlib import suppress

from msgspec.structs import replace

from detnewton.api import ErrorCode, RetrainRequest
from detnewton.control.commands import (
    CancelRetrain,
    ConfirmVersion,
    Listing,
    OperatorDecision,
    PublishVersion,
    SetSchedule,
    SubmitRetrain,
)
from detnewton.control.draft import StateDraft
from detnewton.control.errors import ApiError
from detnewton.control.order import parse_snapshot, resolve_snapshot
from detnewton.control.schedule import compute_due_time, list_schedules, name_due_snapshot
from detnewton.control.state import FileSet, Retrain, SnapshotId
from detnewton.control.stated_times import RECURRING_NAME_REMEDY
from detnewton.control.transitions import check_minimum_revision
from detnewton.formats.reports import RetrainState
from detnewton.formats.snapshot_pattern import is_wrapping
from detnewton.nodes.coordinator.inputs.listing import identify_files
from detnewton.nodes.coordinator.inputs.snapshots import FirstSnapshotAbsentError, create_location
from detnewton.nodes.coordinator.inputs.stated_times import read_snapshot_metadata
from detnewton.nodes.coordinator.leadership.term import LeaderTerm
from detnewton.nodes.coordinator.reporting.retrain_lookup import (
    find_retrain,
    read_converged_entry,
    read_trained_version,
)
from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.names import SUCCESS_MARKER
from detnewton.storage.errors import HistoryUnavailableError
from detnewton.storage.log.entry import Channel, Entry


async def resolve_request_snapshot(term: LeaderTerm, body: RetrainRequest) -> tuple[SnapshotId, str]:
    """Return the snapshot and its pattern. If neither the request nor the name gives a time, a manifest's applies."""
    model = term.state.get_model(body.model)
    patterns = [schedule.snapshot_pattern for schedule in list_schedules(term.config, model, body.model)]
    snapshot, pattern = resolve_snapshot(model, body.snapshot, patterns, body.snapshot_pattern, body.logical_time)
    has_time = body.logical_time is not None or parse_snapshot(pattern, body.snapshot).time is not None
    if has_time or body.manifest or body.files or not term.config.snapshots.has_root:
        return snapshot, pattern
    location = create_location(term.config.snapshots, suspended_sites=term.state.suspended_sites)
    metadata = await read_snapshot_metadata(location, body.snapshot, SUCCESS_MARKER)
    return resolve_snapshot(model, body.snapshot, patterns, body.snapshot_pattern, metadata.stated_time)


async def set_schedule(term: LeaderTerm, command: SetSchedule) -> None:
    """Refuse a schedule of names that recur if the snapshot that is due now is complete, and states no time."""
    settings = command.settings or term.config.get_schedule(command.model)
    pattern = settings.snapshot_pattern
    if settings.enabled and pattern and is_wrapping(pattern) and term.config.snapshots.has_root:
        snapshot = name_due_snapshot(settings, compute_due_time(settings, time.time()))
        assert snapshot is not None
        location = create_location(term.config.snapshots, suspended_sites=term.state.suspended_sites)
        metadata = await read_snapshot_metadata(location, snapshot.name, settings.marker or SUCCESS_MARKER)
        if metadata.is_marked and metadata.stated_time is None:
            cause = f"the names of snapshot_pattern {pattern!r} recur, and {snapshot.name!r} states no time"
            raise ApiError(ErrorCode.CONFLICT, f"{cause}; {RECURRING_NAME_REMEDY}")
    await term.execute_command(command)


async def submit_retrain(term: LeaderTerm, command: SubmitRetrain) -> str:
    """Execute `command` with a current listing, and return the retrain's id."""
    request, retrain_id = command.request, command.request.compute_id()
    while True:
        start_revision, listed = term.state.revision, await _add_listing(term, command)
        async with term.lock_writes((request.model, request.publish), is_request=True):
            if not _is_listing_superseded(term.state.retrains.get(retrain_id), listed.listing, start_revision):
                term.requested_ids |= {retrain.id for retrain in term.state.list_running()} & {retrain_id}
                await term.save_command(listed)
                return retrain_id


def _is_listing_superseded(retrain: Retrain | None, listing: Listing, start_revision: int) -> bool:
    """Return whether a request has fixed other files since `start_revision`, at which `listing` began."""
    if retrain is None or retrain.request_revision <= start_revision or retrain.attempt.files is None:
        return False
    return not (isinstance(listing, FileSet) and listing.has_same_keys(retrain.attempt.files))


async def _add_listing(term: LeaderTerm, command: SubmitRetrain) -> SubmitRetrain:
    """A new retrain checks its cached catalogs after it has published. A repetition may not run, so it uses none."""
    request, retrain_id = command.request, command.request.compute_id()
    try:
        if retrain_id in term.state.retrains:
            listing = await term.lister.list_files(term.state, request, trusts_cache=False)
        else:
            listing = await term.lister.list_new_request(term.state, request)
        command = replace(command, listing=identify_files(listing))
    except DataUnavailableError as error:
        if isinstance(error, FirstSnapshotAbsentError):  # Otherwise its first file would count as all of it.
            request = replace(request, markers=tuple(marker or SUCCESS_MARKER for marker in request.markers))
        command = replace(command, request=request, listing=str(error))
    return replace(command, unusable_version=await _find_unusable_version(term, retrain_id))


async def _find_unusable_version(term: LeaderTerm, retrain_id: str) -> int | None:
    """Return the version of the retrain's last converged attempt if no reachable replica has its coefficient file."""
    retrain, entry = term.state.retrains.get(retrain_id), None
    if retrain and (attempt := retrain.converged_attempt) and attempt.version:
        with suppress(HistoryUnavailableError):
            entry = await term.log.read_confirmed_version(attempt.version)
    if entry is None or entry.coefficient_digest is None:
        return None
    with suppress(HistoryUnavailableError):
        if await term.log.coefficients.find_file(entry.coefficient_digest):
            return None
    return entry.version


async def cancel_retrain(term: LeaderTerm, retrain_id: str, revision: int | None) -> Retrain:
    async with term.lock_writes():
        await term.log.get_next_version()
        retrain = await find_retrain(term.state, term.log, retrain_id)
        await term.save_command(CancelRetrain(retrain, revision=revision))
        return term.state.retrains.get(retrain.id, retrain)


async def override_gate(term: LeaderTerm, retrain_id: str, revision: int | None) -> Entry:
    """Publish a rejected retrain's model. Repeating the call returns the same version."""
    async with term.lock_writes():
        await term.log.get_next_version()
        retrain = await find_retrain(term.state, term.log, retrain_id)
        attempt = retrain.attempt
        entry = await term.log.read_version(attempt.version) if attempt.version else None
        if entry is not None and entry.source_version is not None:
            return await _confirm_copy(term, entry, revision)
        if attempt.state is not RetrainState.REJECTED:
            state = attempt.state if retrain.is_finished else "unfinished"
            raise ApiError(
                ErrorCode.CONFLICT, f"retrain {retrain.id} is {state}; only a rejected one can be overridden"
            )
        if entry is None or entry.outcome is None:
            raise ApiError(ErrorCode.CONFLICT, f"retrain {retrain.id} was rejected without a model: {attempt.reason}")
        return await _publish_copy(term, OperatorDecision.OVERRIDE, entry, revision)


async def promote_candidate(term: LeaderTerm, version: int, revision: int | None) -> Entry:
    """Publish a candidate. Repeating the call returns the same version."""
    async with term.lock_writes():
        entry = await read_converged_entry(term.log, version)
        if not entry.is_candidate:
            raise ApiError(ErrorCode.CONFLICT, f"version {version} is not a candidate; revert to it instead")
        if promoted_version := await term.log.read_republished_version(version):
            return await _confirm_copy(term, await read_converged_entry(term.log, promoted_version), revision)
        return await _publish_copy(term, OperatorDecision.PROMOTION, entry, revision)


async def revert_model(term: LeaderTerm, version: int, revision: int | None) -> Entry:
    """Publish `version` again, unless a copy of it is in service."""
    async with term.lock_writes():
        entry = await read_converged_entry(term.log, version)
        served = term.log.get_channel(Channel.PUBLISHED, entry.model_name)
        if served is not None and served.is_operator_choice and served.source_version in (version, entry.version):
            return await _confirm_copy(term, served, revision)
        is_promotion = entry.is_candidate and not await term.log.read_republished_version(entry.version)
        decision = OperatorDecision.PROMOTION if is_promotion else OperatorDecision.REVERT
        return await _publish_copy(term, decision, entry, revision)


async def prune_coefficients(term: LeaderTerm, before: int, revision: int | None) -> tuple[int, int]:
    """Return the count and the bytes of the removed files."""
    async with term.lock_writes():
        check_minimum_revision(StateDraft(term.state, term.config, time.time()), revision)
        if before >= await term.log.get_next_version():
            raise ApiError(ErrorCode.NOT_FOUND, f"version {before} does not exist")
        return await term.save_pruning(before)


async def _confirm_copy(term: LeaderTerm, copy: Entry, revision: int | None) -> Entry:
    """Return `copy`, which is the result of an earlier, equal write."""
    await term.save_command(ConfirmVersion(await read_trained_version(term.log, copy), revision=revision))
    return copy


async def _publish_copy(term: LeaderTerm, decision: OperatorDecision, entry: Entry, revision: int | None) -> Entry:
    if entry.coefficient_digest and not await term.log.coefficients.find_file(entry.coefficient_digest):
        raise ApiError(
            ErrorCode.CONFLICT,
            f"the coefficient file of version {entry.version} was removed by `detnewton model prune`",
        )
    source, version = await read_trained_version(term.log, entry), await term.log.get_next_version()
    return await term.save_republication(PublishVersion(decision, source, entry.version, version, revision=revision))
