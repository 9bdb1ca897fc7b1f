"""The order of clients' writes: a write is refused if its effect would undo a change that came after its revision.

The transitions only record the revision of what they set or confirm. This module compares the states before and after
a write, so the rule holds for every command, whichever way it reaches that effect.
"""

from collections.abc import Iterator
from typing import NamedTuple

from detnewton.api import ErrorCode
from detnewton.config.deployment import DeploymentConfig
from detnewton.control import admission, commands
from detnewton.control.commands import ClientCommand, OperatorDecision
from detnewton.control.errors import ApiError
from detnewton.control.publication import find_source_retrain
from detnewton.control.requests import compute_manifest_digest
from detnewton.control.schedule import compute_override_digest
from detnewton.control.state import ClusterState, Origin, Retrain, ScheduleState, SnapshotId
from detnewton.formats.reports import RetrainState

_UNKNOWN_REVISION = -1
"""It precedes every change, also one whose revision a stored state lacks."""


class Change(NamedTuple):
    revision: int
    description: str


def is_repeated_deletion(state: ClusterState, command: ClientCommand) -> bool:
    if not isinstance(command, commands.DeleteModel) or command.model in state.models or command.revision is None:
        return False
    return state.minimum_revision <= command.revision < state.deletion_revisions.get(command.model, 0)


def check_write_order(
    before: ClusterState, after: ClusterState, command: ClientCommand, config: DeploymentConfig
) -> None:
    """Raise `ApiError` if `command`, which turns `before` into `after`, undoes a change after its revision."""
    changes = list(_iterate_cluster_changes(before, after))
    if (name := command.get_model_name()) is not None:
        changes += _iterate_model_changes(before, after, name, config, command.revision is not None)
    revision = _infer_revision(before, command, config) if command.revision is None else command.revision
    if changes and (last_change := max(changes)).revision > revision:
        raise create_conflict(before, last_change.description)


def create_conflict(state: ClusterState, change: str) -> ApiError:
    return ApiError(
        ErrorCode.CONFLICT,
        f"{change}, and this request may be a delayed copy of an earlier one; "
        f"to apply it now, send it with ?revision={state.revision}",
    )


def _infer_revision(state: ClusterState, command: ClientCommand, config: DeploymentConfig) -> int:
    """Return the revision of a write that states none: the current one, unless it may be a copy of an earlier write."""
    model = state.get_model(command.get_model_name() or "")
    match command:
        case commands.SubmitRetrain():
            return _infer_request_revision(state, command)
        case commands.ConfirmVersion():
            return model.decision_revision
        case commands.PublishVersion(source=source):
            retrain = find_source_retrain(state, source)
            # An override names no version, so it may have meant an earlier attempt's model.
            is_ambiguous = bool(command.decision is OperatorDecision.OVERRIDE and retrain and retrain.result)
            is_replaced = model.publication is not None and model.publication.version > command.named_version
            may_be_copy = is_ambiguous or is_replaced or source.model not in state.models
        case commands.CancelRetrain(retrain=retrain):
            may_be_copy = state.retrains.get(retrain.id, retrain).is_resubmitted
        case commands.SetSchedule(settings=settings):
            schedule, is_enabled = model.schedule, (settings or config.get_schedule(command.model)).enabled
            ends_pause = is_enabled and schedule.override is not None and not schedule.override.enabled
            ends_resumption = not is_enabled and bool(schedule.pause_revision) and not schedule.is_stopped
            may_be_copy = (
                ends_pause or ends_resumption or compute_override_digest(settings) in schedule.override_digests
            )
        case commands.SetSchedulePause():
            may_be_copy = not command.is_paused or bool(model.schedule.pause_revision)
        case commands.SetSiteSuspension():
            may_be_copy = command.site in state.site_revisions
        case commands.PreloadSnapshot() | commands.ForgetWorkers():
            may_be_copy = False
        case _:
            may_be_copy = True
    return _UNKNOWN_REVISION if may_be_copy else state.revision


def _infer_request_revision(state: ClusterState, command: commands.SubmitRetrain) -> int:
    """It counts as a copy of the last equal request, and may only move the model forward."""
    request, retrain_id = command.request, command.request.compute_id()
    model, previous = state.get_model(request.model), state.retrains.get(retrain_id)
    has_other_content = previous is not None and previous.request.declared_content != request.declared_content
    if previous and has_other_content and compute_manifest_digest(request) in previous.replaced_manifests:
        return _UNKNOWN_REVISION
    is_queued = previous is not None and not previous.is_finished and previous.allows_older >= command.allows_older
    needs_older = admission.describe_rollback(model, request.snapshot) or admission.describe_queue_conflict(
        state, request
    )
    if request.publish and needs_older and not is_queued:
        return _UNKNOWN_REVISION
    if previous:
        return previous.request_revision
    return _UNKNOWN_REVISION if retrain_id in model.expired_cancellations else state.revision


def _iterate_cluster_changes(before: ClusterState, after: ClusterState) -> Iterator[Change]:
    for site in set(before.suspended_sites).symmetric_difference(after.suspended_sites):
        yield Change(before.site_revisions.get(site, 0), f"site {site!r} has been suspended or resumed")
    if after.preloaded_snapshot not in (None, before.preloaded_snapshot):
        yield Change(before.preload_revision, "a snapshot has been preloaded")
    for name in before.workers.keys() - after.workers.keys():
        yield Change(before.workers[name].disconnect_revision, f"worker {name!r} has disconnected since its revision")


def _iterate_model_changes(
    before: ClusterState, after: ClusterState, name: str, config: DeploymentConfig, has_revision: bool
) -> Iterator[Change]:
    """Yield the changes of model `name` that hold in `before`, and that `after` has undone or will undo."""
    if name in before.models and name not in after.models:
        yield Change(_find_last_write_revision(before, name), f"model {name!r} has been changed")
        return
    old, new = before.get_model(name), after.get_model(name)
    yield from _iterate_schedule_changes(old.schedule, new.schedule, config.get_schedule(name).enabled)
    old_version, new_version = (model.publication and model.publication.version for model in (old, new))
    if (old_version, old.newest_times) != (new_version, new.newest_times):
        yield Change(old.service_revision, _describe_publication(before, name))
        if new.publication:
            yield from _iterate_served_request(before, name, new.publication.snapshot, new.publication.retrain_id)
    changed = [retrain for key, retrain in after.retrains.items() if retrain is not before.retrains.get(key)]
    for retrain in changed:
        yield from _iterate_retrain_changes(before, retrain, has_revision)
    requested = next((retrain for retrain in changed if retrain.request_revision > before.revision), None)
    if requested is None or requested.is_finished:
        yield from _iterate_ended_requests(before, changed)
    elif requested.request.publish:
        yield from _iterate_replaced_requests(before, requested, has_revision)


def _describe_publication(state: ClusterState, name: str) -> str:
    if name in state.deletion_revisions and name not in state.models:
        return f"model {name!r} has been deleted"
    return f"the published version of model {name!r} has changed or been confirmed"


def _find_last_write_revision(state: ClusterState, name: str) -> int:
    """What the schedule submits, and what a retrain publishes, only carries out an earlier write."""
    model = state.get_model(name)
    revisions = [model.decision_revision, model.schedule.override_revision, model.schedule.pause_revision]
    for retrain in (item for item in state.retrains.values() if item.request.model == name):
        attempt = retrain.attempt
        if attempt.origin is not Origin.SCHEDULE or retrain.request_revision > attempt.queue_position:
            revisions.append(retrain.request_revision)
    return max(revisions)


def _iterate_schedule_changes(old: ScheduleState, new: ScheduleState, is_configured: bool) -> Iterator[Change]:
    """`is_configured` is whether the configured settings are enabled."""
    was_enabled, is_enabled = (item.override.enabled if item.override else is_configured for item in (old, new))
    if old.override != new.override:
        yield Change(old.override_revision, "the schedule has been changed")
    if old.is_paused != new.is_paused or (was_enabled and not is_enabled and not old.is_paused):
        yield Change(old.pause_revision, "the schedule has been paused or resumed")


def _iterate_retrain_changes(before: ClusterState, new: Retrain, has_revision: bool) -> Iterator[Change]:
    old, model = before.retrains.get(new.id), before.get_model(new.request.model)
    if new.cancelled_revision and new.request_revision > before.revision:
        yield Change(new.cancelled_revision, f"retrain {new.id} was cancelled")
    if old is None:
        if has_revision:
            yield Change(model.expired_cancellation_revision, f"a retrain of model {new.request.model!r} was cancelled")
        return
    if old.request.declared_content != new.request.declared_content:
        subject = "other files" if old.request.files else "another manifest"
        yield Change(old.request_revision, f"retrain {old.id} has been submitted with {subject}")
    if new.is_cancelled and not old.is_cancelled:
        yield Change(old.request_revision, f"retrain {old.id} has been submitted again")
    if old.attempt.state is RetrainState.REJECTED and new.attempt.state is RetrainState.PUBLISHED:
        yield Change(old.attempt.queue_position, f"retrain {old.id} has been submitted again")


def _iterate_ended_requests(before: ClusterState, changed: list[Retrain]) -> Iterator[Change]:
    for new in (retrain for retrain in changed if retrain.request_revision <= before.revision):
        old = before.retrains[new.id]
        is_requested = not old.is_finished and old.attempt.origin is Origin.REQUEST
        if is_requested and (new.is_finished or _has_more_permissions(old, new)):
            yield Change(old.request_revision, f"retrain {old.id} has been submitted")


def _has_more_permissions(retrain: Retrain, other: Retrain) -> bool:
    return retrain.allows_older > other.allows_older or retrain.allows_label_change > other.allows_label_change


def _iterate_replaced_requests(before: ClusterState, new: Retrain, has_revision: bool) -> Iterator[Change]:
    """Yield the requests and decisions whose model the unfinished `new` will replace."""
    name, snapshot, old = new.request.model, new.request.snapshot, before.retrains.get(new.id)
    for other in before.list_publishing(name):
        if snapshot.is_newer_than(other.request.snapshot):
            is_undone = other.allows_older or other.allows_label_change
        else:
            is_undone = other.is_runnable or not other.request.snapshot.is_newer_than(snapshot)
        if is_undone and other.id != new.id:
            yield Change(other.request_revision, f"retrain {other.id} has been submitted")
    if old and not old.is_finished and not _has_more_permissions(new, old):
        return  # It would replace the model in service without this write too.
    model, description = before.get_model(name), _describe_publication(before, name)
    if admission.describe_rollback(model, snapshot) and not new.allows_older:
        return  # It can only confirm the model in service.
    if has_revision:
        yield Change(model.decision_revision, description)
    if admission.describe_rollback(model, snapshot):
        yield Change(model.service_revision, description)
    yield from _iterate_served_request(before, name, snapshot, new.id)


def _iterate_served_request(before: ClusterState, name: str, snapshot: SnapshotId, retrain_id: str) -> Iterator[Change]:
    """Yield the last request for the model in service, if `retrain_id` trains its snapshot with other settings."""
    publication = before.get_model(name).publication
    if publication and publication.snapshot == snapshot and publication.retrain_id != retrain_id:
        served = before.retrains.get(publication.retrain_id)
        revision = max(publication.request_revision, served.request_revision if served else 0)
        yield Change(revision, _describe_publication(before, name))
