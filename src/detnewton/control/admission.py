"""Whether a retrain may replace the model in service. The same rule holds at its submission and its publication."""

from collections.abc import Iterator

from detnewton.api import ErrorCode
from detnewton.control.draft import StateDraft
from detnewton.control.errors import ApiError
from detnewton.control.order import parse_snapshot
from detnewton.control.site_rows import describe_site_loss
from detnewton.control.state import ClusterState, ModelRecord, Retrain, SnapshotId, TrainingRequest

_PERMISSION = "set allow_older (--allow-older)"


def describe_order_conflict(snapshot: SnapshotId, other: SnapshotId) -> str | None:
    """Return why `snapshot` may not follow `other`, which is published or queued."""
    if snapshot == other or snapshot.is_newer_than(other):
        return None
    if other.is_newer_than(snapshot):
        return (
            f"snapshot {snapshot.name!r} is older than {other.name!r}, which is published or queued; "
            f"to replace the newer model anyway, {_PERMISSION}"
        )
    return (
        f"nothing orders snapshot {snapshot.name!r} against {other.name!r}, which is published or queued; give both a "
        f"snapshot_pattern (--snapshot-pattern) or a logical_time (--logical-time), or to replace it, {_PERMISSION}"
    )


def continues_series(model: ModelRecord, snapshot: SnapshotId) -> bool:
    """Return whether `snapshot` is the next of the model's series, and the one in service has not begun another.

    That is one without a time, or a variant of a counter's name, such as `hour-3-fixed`.
    """
    time, served_time = snapshot.time, model.publication.snapshot.time if model.publication else None
    if time is None or (served_time and not (time.scale and served_time.scale.startswith(time.scale))):
        return False
    return time.value > model.newest_times.get(time.scale, time.value)


def describe_rollback(model: ModelRecord, snapshot: SnapshotId) -> str | None:
    """Return why a retrain of `snapshot` needs `allows_older` to publish."""
    if (publication := model.publication) is None:
        return None
    if (conflict := describe_order_conflict(snapshot, publication.snapshot)) and not continues_series(model, snapshot):
        return conflict
    if snapshot.time is None:
        is_withdrawn = publication.chosen_version is not None
    else:
        watermark = model.watermarks.get(snapshot.time.scale)
        is_withdrawn = watermark is not None and snapshot.time.value <= watermark
    if not is_withdrawn:
        return None
    return (
        f"snapshot {snapshot.name!r} is not newer than all that were in service up to an operator's last revert, "
        f"override, promotion or rollback; to replace the model in service anyway, {_PERMISSION}"
    ) + ", or run `detnewton model reset-watermark`" * snapshot.is_newer_than(publication.snapshot)


def describe_label_change(model_name: str, label: str | None, expected_label: str | None) -> str | None:
    if None in (label, expected_label) or label == expected_label:
        return None
    return (
        f"model {model_name!r} predicts the label {expected_label!r}, not {label!r}; train another model "
        "(--model NAME), or set allow_label_change (--allow-label-change) to replace this one"
    )


def get_served_label(model: ModelRecord) -> str | None:
    return model.label if model.publication else None


def describe_later_request(model: ModelRecord, retrain: Retrain) -> str | None:
    """Among retrains of which neither has the newer snapshot, the later request stays in service."""
    publication = model.publication
    if publication is None or retrain.request.snapshot.is_newer_than(publication.snapshot):
        return None
    if publication.request_revision <= retrain.request_revision:
        return None
    return f"superseded by version {publication.version} of snapshot {publication.snapshot.name!r}, a later request"


def permits_label_change(permitted: Retrain, retrain: Retrain) -> bool:
    return permitted.allows_label_change and permitted.request.settings.label == retrain.request.settings.label


def describe_refusal(state: ClusterState, retrain: Retrain) -> str | None:
    """Return why the publishing `retrain` may not replace the model in service."""
    request, model = retrain.request, state.get_model(retrain.request.model)
    refusal = None if retrain.allows_older else describe_rollback(model, request.snapshot)
    runnable = (other for other in state.list_publishing(request.model) if other.is_runnable)
    if not any(permits_label_change(other, retrain) for other in (retrain, *runnable)):
        refusal = refusal or describe_label_change(request.model, request.settings.label, get_served_label(model))
    return refusal or describe_later_request(model, retrain) or describe_site_loss(state, request)


def describe_queue_conflict(state: ClusterState, retrain: Retrain) -> str | None:
    """Return why `retrain` needs `allows_older` to follow the retrains that are about to publish."""
    others = (other for other in state.list_publishing(retrain.request.model) if other.is_runnable)
    model, snapshot = state.get_model(retrain.request.model), retrain.request.snapshot
    if continues_series(model, snapshot) or (model.publication and snapshot.is_newer_than(model.publication.snapshot)):
        others = (other for other in others if other.request.snapshot.is_newer_than(snapshot))
    conflicts = (describe_order_conflict(snapshot, other.request.snapshot) for other in others)
    return next(filter(None, conflicts), None)


def _describe_time_conflict(state: ClusterState, request: TrainingRequest) -> str | None:
    """Another reading of a name, such as month-first for day-first, could make an old snapshot the newest."""
    name, time = request.snapshot.name, request.snapshot.time
    recorded = record.time if (record := state.get_model(request.model).snapshots.get(name)) else None
    if not (time and recorded and time.scale == recorded.scale and time != recorded):
        return None
    if parse_snapshot(request.pattern, name).time != time:
        return None
    return (
        f"snapshot_pattern {request.pattern!r} gives snapshot {name!r} the logical time {time.value}, but "
        f"{recorded.value} is recorded; to replace that time, {_PERMISSION}"
    )


def check_admission(state: ClusterState, retrain: Retrain) -> None:
    """Raise `ApiError` unless `retrain` may be queued."""
    request = retrain.request
    if not request.publish:
        return
    refusal = describe_refusal(state, retrain)
    if not retrain.allows_older:
        refusal = refusal or describe_queue_conflict(state, retrain) or _describe_time_conflict(state, request)
    if not retrain.allows_label_change and (last := find_last_queued(state, request.model)):
        refusal = refusal or describe_label_change(request.model, request.settings.label, last.request.settings.label)
    if refusal:
        raise ApiError(ErrorCode.CONFLICT, refusal)


def find_last_queued(state: ClusterState, model_name: str) -> Retrain | None:
    runnable = (retrain for retrain in state.list_publishing(model_name) if retrain.is_runnable)
    return max(runnable, key=lambda retrain: retrain.request_revision, default=None)


def check_revision(draft: StateDraft, retrain: Retrain, revision: int | None) -> None:
    """Raise `ApiError` if the request for `retrain` may undo a change that came after it was sent.

    Without a `revision`, it counts as a copy of the last equal request, and may only move the model forward.
    """
    state, request = draft.state, retrain.request
    model, previous = state.get_model(request.model), state.retrains.get(retrain.id)
    changes = list(_iterate_undone_changes(state, retrain))
    if revision is not None:
        changes.append((model.expired_cancellation_revision, f"a retrain of model {request.model!r} was cancelled"))
        if request.publish:
            changes.append((model.decision_revision, f"the published version of model {request.model!r} has changed"))
    elif request.publish and (describe_rollback(model, request.snapshot) or describe_queue_conflict(state, retrain)):
        draft.require_revision(None, 0, "a newer snapshot or an operator's choice is published or queued")
    elif previous is None and not retrain.cancelled_revision:
        return
    for change_revision, change in sorted(changes, reverse=True):
        known_revision = previous.request_revision if revision is None and previous else revision
        draft.require_revision(known_revision, change_revision, change)


def _iterate_undone_changes(state: ClusterState, retrain: Retrain) -> Iterator[tuple[int, str]]:
    request, model = retrain.request, state.get_model(retrain.request.model)
    if retrain.cancelled_revision:
        yield retrain.cancelled_revision, f"retrain {retrain.id} was cancelled"
    if not request.publish:
        return
    for other in state.list_publishing(request.model):
        if request.snapshot.is_newer_than(other.request.snapshot):
            is_undone = other.allows_older or other.allows_label_change
        else:
            is_undone = other.is_runnable or not other.request.snapshot.is_newer_than(request.snapshot)
        if is_undone and other.id != retrain.id:
            yield other.request_revision, f"retrain {other.id} has been submitted"
    change, publication = f"the published version of model {request.model!r} has changed", model.publication
    if describe_rollback(model, request.snapshot):
        yield model.service_revision, change
    elif publication and publication.snapshot == request.snapshot and publication.retrain_id != retrain.id:
        yield publication.request_revision, change
