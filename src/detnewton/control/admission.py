"""Whether a retrain may replace the model in service. The same rule holds at its submission and its publication."""

from detnewton.api import ErrorCode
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


def describe_queue_conflict(state: ClusterState, request: TrainingRequest) -> str | None:
    """Return why `request` needs `allows_older` to follow the retrains that are about to publish."""
    others = (other for other in state.list_publishing(request.model) if other.is_runnable)
    model, snapshot = state.get_model(request.model), request.snapshot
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
        refusal = refusal or describe_queue_conflict(state, request) or _describe_time_conflict(state, request)
    if not retrain.allows_label_change and (last := find_last_queued(state, request.model)):
        refusal = refusal or describe_label_change(request.model, request.settings.label, last.request.settings.label)
    if refusal:
        raise ApiError(ErrorCode.CONFLICT, refusal)


def find_last_queued(state: ClusterState, model_name: str) -> Retrain | None:
    runnable = (retrain for retrain in state.list_publishing(model_name) if retrain.is_runnable)
    return max(runnable, key=lambda retrain: retrain.request_revision, default=None)
