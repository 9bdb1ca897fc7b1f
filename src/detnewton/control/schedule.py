"""The built-in schedule. A due time is recorded with the retrain that it submits, so it fires once."""

import math
from typing import NamedTuple

from msgspec.structs import replace

from detnewton.api import ErrorCode
from detnewton.config.coordinator import ScheduleSettings
from detnewton.config.deployment import DeploymentConfig
from detnewton.control import admission
from detnewton.control.commands import (
    EndScheduledRetrains,
    FireSchedule,
    Listing,
    PreloadSnapshot,
    SetSchedule,
    SetSchedulePause,
)
from detnewton.control.draft import StateDraft, is_confirmed_since
from detnewton.control.errors import ApiError
from detnewton.control.order import parse_snapshot
from detnewton.control.outcomes import interrupt_attempt, restore_result
from detnewton.control.requests import build_retrain, enqueue_retrain
from detnewton.control.state import (
    ClusterState,
    FileSet,
    Interruption,
    LogicalTime,
    ModelRecord,
    Origin,
    Retrain,
    SnapshotId,
    TrainingRequest,
)
from detnewton.control.stated_times import RECURRING_NAME_REMEDY
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.formats.snapshot_pattern import find_period_start, format_snapshot_name, get_time_scale, is_wrapping

RECORDED_DUE_TIME_COUNT = 100
_RECORDED_OVERRIDE_COUNT = 100


class Discovery(NamedTuple):
    """The newest complete snapshot of a schedule whose due times name none."""

    name: str
    pattern: str
    found_at: float
    """The Unix time at which the leader first found it complete."""
    is_below_newest: bool = False
    """It is the newest that has had no retrain, below one for which `is_blocking_snapshot` holds."""


class DueRetrain(NamedTuple):
    request: TrainingRequest
    due_time: float | None
    """See `FireSchedule`."""


def get_settings(state: ClusterState, config: DeploymentConfig, model_name: str) -> ScheduleSettings:
    """Return the settings in effect. Those of a paused schedule are not `enabled`."""
    schedule = state.get_model(model_name).schedule
    settings = schedule.override or config.get_schedule(model_name)
    return replace(settings, enabled=False) if schedule.is_paused else settings


def list_schedules(config: DeploymentConfig, model: ModelRecord, model_name: str) -> list[ScheduleSettings]:
    """Return the settings whose patterns and markers apply to the model's requests."""
    return [item for item in (model.schedule.override, config.get_schedule(model_name)) if item]


def is_plain_pause(override: ScheduleSettings) -> bool:
    """Return whether `override` is disabled, and has the `interval_seconds` of a body that omits it."""
    return not override.enabled and override.interval_seconds == ScheduleSettings().interval_seconds


def compute_due_time(settings: ScheduleSettings, now: float, interval_count: int = 0) -> float:
    """Return the latest due time at or before `now`, moved forward by `interval_count` intervals."""
    index = math.floor((now - settings.offset_seconds) / settings.interval_seconds) + interval_count
    return index * settings.interval_seconds + settings.offset_seconds


def name_due_snapshot(settings: ScheduleSettings, due_time: float) -> SnapshotId | None:
    """Return the snapshot of `due_time`, or None if the schedule discovers its snapshots."""
    unix_time, pattern = math.floor(due_time - settings.snapshot_lag_seconds), settings.snapshot_pattern
    if pattern is None or (name := format_snapshot_name(pattern, unix_time)) is None:
        return None
    return SnapshotId(
        name, parse_snapshot(pattern, name).time or LogicalTime("", find_period_start(pattern, unix_time))
    )


def get_followed_pattern(state: ClusterState, settings: ScheduleSettings, model_name: str) -> str:
    """Return the pattern of the series in which to discover snapshots. It is empty until the model has one."""
    model = state.get_model(model_name)
    last = state.retrains.get(model.schedule.last_retrain_id or "")
    queued_patterns = (retrain.request.pattern for retrain in state.list_publishing(model_name))
    patterns = settings.snapshot_pattern, last.request.pattern if last else "", model.pattern, *queued_patterns
    return next(filter(None, patterns), "")


def find_unfired_time(state: ClusterState, settings: ScheduleSettings, model_name: str, now: float) -> float | None:
    """A due time that discovered no snapshot can still fire during the next interval."""
    fired_times, due_time = state.get_model(model_name).schedule.fired_due_times, compute_due_time(settings, now)
    if due_time not in fired_times:
        return due_time
    previous_time = compute_due_time(settings, now, -1)
    is_missed = previous_time not in fired_times and previous_time > fired_times[0]
    return previous_time if is_missed and name_due_snapshot(settings, due_time) is None else None


def find_due_retrain(
    state: ClusterState, config: DeploymentConfig, model_name: str, discovery: Discovery | None, now: float
) -> DueRetrain | None:
    settings, due_time = get_settings(state, config, model_name), None
    if not settings.enabled or (due_time := find_unfired_time(state, settings, model_name, now)) is None:
        return None
    snapshot, pattern, is_overdue = name_due_snapshot(settings, due_time), settings.snapshot_pattern or "", False
    if snapshot is None:
        if discovery is None or pattern not in ("", discovery.pattern):
            return None
        snapshot, pattern = parse_snapshot(discovery.pattern, discovery.name), discovery.pattern
        if _is_known_snapshot(state, model_name, snapshot):
            return None
        # Otherwise, one late snapshot would keep the schedule an interval behind.
        is_overdue = discovery.found_at <= due_time - settings.interval_seconds / 2
    request = TrainingRequest(
        snapshot=snapshot,
        settings=config.get_training(model_name),
        model=model_name,
        pattern=pattern,
        markers=(settings.marker,),
    )
    return DueRetrain(request, None if is_overdue else due_time)


def _is_known_snapshot(state: ClusterState, model_name: str, snapshot: SnapshotId) -> bool:
    model = state.get_model(model_name)
    known = [retrain.request.snapshot for retrain in state.list_publishing(model_name) if retrain.is_runnable]
    known += [model.publication.snapshot] if model.publication else []
    if snapshot.name == model.schedule.last_snapshot or any(s == snapshot or s.is_newer_than(snapshot) for s in known):
        return True
    return snapshot.name in model.snapshots and admission.describe_rollback(model, snapshot) is not None


def is_blocking_snapshot(state: ClusterState, model_name: str, discovery: Discovery) -> bool:
    """Return whether the newest snapshot has failed, or was rejected or withdrawn, so that it may hide new ones."""
    model, snapshot = state.get_model(model_name), parse_snapshot(discovery.pattern, discovery.name)
    is_queued = any(not snapshot.is_newer_than(item.request.snapshot) for item in state.list_publishing(model_name))
    if snapshot.name not in model.snapshots or is_queued:
        return False
    if model.publication is None:  # A cancellation asks for no first model of an older snapshot.
        last = state.retrains.get(model.schedule.last_retrain_id or "")
        return not (last and last.is_cancelled) and _is_known_snapshot(state, model_name, snapshot)
    return snapshot.is_newer_than(model.publication.snapshot) and _is_known_snapshot(state, model_name, snapshot)


def fire_schedule(draft: StateDraft, command: FireSchedule) -> None:
    state, request = draft.state, command.request
    retrain = build_retrain(draft, request, Origin.SCHEDULE)
    previous = state.retrains.get(retrain.id)
    if _needs_attempt(previous, command.listing) if previous else not retrain.cancelled_revision:
        _check_label(draft, request.model)
        _end_premature_retrains(draft, retrain)
        admission.check_admission(draft.state, retrain)
        _end_outdated_retrains(draft, retrain)
        enqueue_retrain(draft, retrain, command.listing)
    fired_times = draft.state.get_model(request.model).schedule.fired_due_times
    if command.due_time is not None:
        fired_times = (*fired_times, command.due_time)[-RECORDED_DUE_TIME_COUNT:]
    draft.update_schedule(request.model, fired_due_times=fired_times, last_retrain_id=retrain.id)
    if not command.is_below_newest:  # Otherwise the newest would count as new again.
        draft.update_schedule(request.model, last_snapshot=request.snapshot.name)


def _is_premature(draft: StateDraft, retrain: Retrain, due: TrainingRequest) -> bool:
    """Return whether the schedule has submitted `retrain`, which is newer than `due`, at a time that is yet to come."""
    origins = {attempt.origin for attempt in (retrain.attempt, retrain.result) if attempt}
    is_newer = retrain.request.snapshot.is_newer_than(due.snapshot)
    return Origin.SCHEDULE in origins and retrain.requested_at > draft.now and is_newer


def _end_premature_retrains(draft: StateDraft, due: Retrain) -> None:
    """One that has saved a round stays, because that snapshot then exists."""
    name = due.request.model
    for other in draft.state.list_publishing(name):
        if not other.attempt.rounds and _is_premature(draft, other, due.request):
            reason = f"superseded by retrain {due.id}, because the leader's clock has been set back since its due time"
            interrupt_attempt(draft, other, Interruption.SUPERSEDED, reason)
            _discard_future_due_times(draft, name)


def _discard_future_due_times(draft: StateDraft, model_name: str) -> None:
    fired_times = draft.state.get_model(model_name).schedule.fired_due_times
    draft.update_schedule(model_name, fired_due_times=tuple(time for time in fired_times if time <= draft.now))


def _end_outdated_retrains(draft: StateDraft, due: Retrain) -> None:
    """End scheduled retrains that `due` cannot supersede, because another pattern, lag or clock gave their times."""
    for other in draft.state.list_publishing(due.request.model):
        pattern, is_older = other.request.pattern, due.request.snapshot.is_newer_than(other.request.snapshot)
        is_waiting = other.attempt.origin is Origin.SCHEDULE and not other.is_runnable
        if is_waiting and not is_older and (pattern != due.request.pattern or is_wrapping(pattern)):
            interrupt_attempt(draft, other, Interruption.SUPERSEDED, f"superseded by retrain {due.id}")


def _needs_attempt(previous: Retrain, listing: Listing) -> bool:
    """A schedule repeats a retrain for other files, or if it has ended that itself, and never a cancelled one."""
    if not previous.is_finished or previous.is_cancelled:
        return False
    files = previous.attempt.files
    if isinstance(listing, FileSet) and files and listing.is_restriction_of(files):
        listing = files
    has_other_files = isinstance(listing, FileSet) and (files is None or files.snapshot_key != listing.snapshot_key)
    interruption, finished_at = previous.attempt.interruption, previous.attempt.finished_at or 0.0
    was_premature = interruption is Interruption.SUPERSEDED and finished_at < previous.requested_at
    return has_other_files or was_premature or interruption is Interruption.PAUSED


def describe_label_mismatch(model_name: str, label: str | None, configured_label: str) -> tuple[str, str]:
    """Return why the schedule of `model_name` cannot publish, and the remedy."""
    table = "training" if model_name == DEFAULT_MODEL else f"models.{model_name}.training"
    return (
        f"model {model_name!r} predicts the label {label!r}, but its schedule would train on {configured_label!r}",
        f"configure the model's label and other settings in [{table}], or retrain it once with --allow-label-change",
    )


def _check_label(draft: StateDraft, model_name: str) -> None:
    pending_labels = [retrain.request.settings.label for retrain in draft.state.list_publishing(model_name)]
    label = admission.get_served_label(draft.state.get_model(model_name)) or next(reversed(pending_labels), None)
    if label not in (None, configured_label := draft.config.get_training(model_name).label):
        raise ApiError(ErrorCode.CONFLICT, "; ".join(describe_label_mismatch(model_name, label, configured_label)))


def _check_pattern(draft: StateDraft, model_name: str, pattern: str | None) -> None:
    model = draft.state.get_model(model_name)
    if pattern and (publication := model.publication) and get_time_scale(pattern) not in model.newest_times:
        raise ApiError(
            ErrorCode.CONFLICT,
            f"nothing orders the snapshots of snapshot_pattern {pattern!r} against {publication.snapshot.name!r}, "
            "which is in service; first retrain one of them with --snapshot-pattern and --allow-older, "
            "and with a manifest that states its time if their names recur",
        )


def _check_manifest_root(draft: StateDraft, pattern: str | None) -> None:
    if pattern and is_wrapping(pattern) and not draft.config.snapshots.has_root:
        raise ApiError(ErrorCode.CONFLICT, f"the names of snapshot_pattern {pattern!r} recur; {RECURRING_NAME_REMEDY}")


def compute_override_digest(settings: ScheduleSettings | None) -> str:
    return compute_digest(encode_value(settings))[:16]


def set_schedule(draft: StateDraft, command: SetSchedule) -> None:
    name, settings = command.model, command.settings
    schedule, digest = draft.state.get_model(name).schedule, compute_override_digest(settings)
    effective = settings or draft.config.get_schedule(name)
    try:
        draft.config.snapshots.validate_schedule(effective)
    except ValueError as error:
        raise ApiError(ErrorCode.INVALID_REQUEST, str(error)) from error
    if effective.enabled:
        _check_label(draft, name)
        _check_pattern(draft, name, effective.snapshot_pattern)
        _check_manifest_root(draft, effective.snapshot_pattern)
    digests = (*(other for other in schedule.override_digests if other != digest), digest)[-_RECORDED_OVERRIDE_COUNT:]
    draft.update_schedule(name, override=settings, override_revision=draft.advance_revision(), override_digests=digests)
    if settings is None or not is_plain_pause(settings):
        draft.update_schedule(name, stated_interval_seconds=settings.interval_seconds if settings else None)


def set_schedule_pause(draft: StateDraft, command: SetSchedulePause) -> None:
    name = command.model
    if name not in (DEFAULT_MODEL, *draft.config.models, *draft.state.models):
        raise ApiError(ErrorCode.NOT_FOUND, f"model {name!r} does not exist")
    schedule = draft.state.get_model(name).schedule
    if not command.is_paused and schedule.override and not schedule.override.enabled:
        _enable_override(draft, command, schedule.override)
    if not (
        schedule.is_paused or any(s.enabled for s in list_schedules(draft.config, draft.state.get_model(name), name))
    ):
        raise ApiError(ErrorCode.CONFLICT, f"model {name!r} has no enabled schedule; it retrains only on request")
    if command.is_paused != schedule.is_paused or not is_confirmed_since(command.revision, schedule.pause_revision):
        draft.update_schedule(
            name, is_paused=command.is_paused, pause_cause="", pause_revision=draft.advance_revision()
        )


def _enable_override(draft: StateDraft, command: SetSchedulePause, override: ScheduleSettings) -> None:
    """End a pause by `SetSchedule`. If that has stated no other setting, the configured ones apply again."""
    settings = None if override == ScheduleSettings() else replace(override, enabled=True)
    set_schedule(draft, SetSchedule(command.model, settings))


def is_paused(state: ClusterState, config: DeploymentConfig, retrain: Retrain) -> bool:
    """Return whether the unfinished `retrain` must end. Only a requested one runs during a pause."""
    if retrain.attempt.origin is Origin.RETURNED_DATA:
        return state.get_model(retrain.request.model).schedule.is_stopped
    return retrain.attempt.origin is Origin.SCHEDULE and not get_settings(state, config, retrain.request.model).enabled


def end_scheduled_retrains(draft: StateDraft, command: EndScheduledRetrains) -> None:
    """If the schedule resumes within their interval, or for a follow-up within its deadline, they start again."""
    has_future_retrain = False
    for retrain in draft.state.list_publishing(command.model):
        if not is_paused(draft.state, draft.config, retrain):
            continue
        if retrain.attempt.origin is Origin.RETURNED_DATA:
            restore_result(draft, retrain)
        else:
            interrupt_attempt(draft, retrain, Interruption.PAUSED, "cancelled, because its schedule was paused")
            schedule = draft.state.get_model(command.model).schedule
            if retrain.id == schedule.last_retrain_id:
                draft.update_schedule(command.model, fired_due_times=schedule.fired_due_times[:-1], last_snapshot=None)
            _release_due_time(draft, retrain)
            if retrain.requested_at > draft.now:  # The clock was ahead, so its due time is yet to come.
                has_future_retrain = True
    if has_future_retrain:
        _discard_future_due_times(draft, command.model)


def _release_due_time(draft: StateDraft, retrain: Retrain) -> None:
    """The clock may be ahead now, so that the due time which names the snapshot of `retrain` comes again."""
    name, snapshot = retrain.request.model, retrain.request.snapshot
    settings, fired_times = (
        get_settings(draft.state, draft.config, name),
        draft.state.get_model(name).schedule.fired_due_times,
    )
    remaining = tuple(time for time in fired_times if name_due_snapshot(settings, time) != snapshot)
    draft.update_schedule(name, fired_due_times=remaining)


def preload_snapshot(draft: StateDraft, command: PreloadSnapshot) -> None:
    state = draft.state
    is_preloaded = command.snapshot == state.preloaded_snapshot
    if not (is_preloaded and is_confirmed_since(command.revision, state.preload_revision)):
        draft.update_cluster(preloaded_snapshot=command.snapshot, preload_revision=draft.advance_revision())
