"""Converts the records of retrains. Those of one request, which had an id for each set of files, become attempts."""

from collections.abc import Iterator

from msgspec import UNSET
from msgspec.structs import replace

from detnewton.config.deployment import DeploymentConfig
from detnewton.control.state import Attempt, FileSet, Interruption, Origin, Retrain, TrainingRequest
from detnewton.formats.reports import RetrainState
from detnewton.formats.settings import TrainingSettings
from detnewton.legacy.records import LegacyInput, LegacyRetrain, LegacySchedule, LegacyState
from detnewton.legacy.schedules import SnapshotResolver

_CANCELLATION_REASON = "cancelled by an operator"
"""Format version 1 has no other sign of a cancellation."""


def convert_retrain(
    record: LegacyRetrain,
    legacy: LegacyState,
    config: DeploymentConfig,
    resolver: SnapshotResolver,
    revisions: Iterator[int],
) -> Retrain:
    """`revisions` supplies those that `record` lacks."""
    stored_input = legacy.inputs.get(record.id, LegacyInput())
    if stored_input.is_scheduled is None and stored_input.allows_older:
        last_snapshot = legacy.schedules.get(record.model, LegacySchedule()).last_snapshot
        is_scheduled = last_snapshot == record.snapshot or bool(last_snapshot and stored_input.marker)
        stored_input = replace(stored_input, is_scheduled=is_scheduled)
    snapshot, pattern = resolver.resolve_name(record.snapshot, record.submitted_at, record.name_cycle)
    settings, option_names = _find_requested_settings(record, legacy, config), stored_input.option_names
    request = TrainingRequest(
        snapshot=snapshot,
        settings=settings or config.get_training(record.model, {"label": record.label} if record.label else None),
        model=record.model,
        publish=record.publish,
        pattern=pattern,
        manifest=[] if stored_input.is_manifest_current else stored_input.spec.manifest,
        initial_model=stored_input.initial_model,
        markers=(stored_input.marker, *stored_input.schedule_markers),
        option_names=TrainingSettings.__struct_fields__ if option_names is None else option_names,
    )

    def get_flag(name: str) -> bool:
        return bool(getattr(stored_input if getattr(record, name) is None else record, name))

    request_revision = record.request_revision or record.submitted_revision or next(revisions)
    cancelled_revision = max(record.cancelled_revision, record.late_cancellation_revision)
    if record.reason == _CANCELLATION_REASON and cancelled_revision <= request_revision:
        cancelled_revision = next(revisions)
    files = FileSet(
        snapshot_key=record.snapshot_key,
        digest="",
        file_count=stored_input.file_count,
        window_keys=record.window_keys,
        skipped_snapshots=record.skipped_snapshots,
    )
    attempt = Attempt(
        number=record.attempt,
        origin=Origin.SCHEDULE if get_flag("is_scheduled") else Origin.REQUEST,
        submitted_at=record.submitted_at,
        queue_position=request_revision,
        files=files if record.snapshot_key else None,
    )
    return Retrain(
        # The configured settings are only a guess. It is safe for a cancellation, which can only refuse a request.
        id=request.compute_id() if settings or (cancelled_revision and not legacy.inputs) else record.id,
        request=request,
        attempt=_add_outcome(attempt, record) if record.is_finished else attempt,
        attempt_count=record.attempt,
        requested_at=record.submitted_at,
        request_revision=max(request_revision, record.confirmation_revision),
        is_resubmitted=record.is_resubmitted,
        cancelled_revision=cancelled_revision,
        # A schedule had this permission for names that recur, which their logical times now order.
        allows_older=get_flag("allows_older") and attempt.origin is Origin.REQUEST,
        allows_label_change=get_flag("allows_label_change"),
    )


def _find_requested_settings(
    record: LegacyRetrain, legacy: LegacyState, config: DeploymentConfig
) -> TrainingSettings | None:
    """Return the stored settings without the `reserved_columns` that other models imply."""
    spec = legacy.inputs.get(record.id, LegacyInput()).spec
    if (settings := spec.settings or record.settings) is None or not settings.reserved_columns:
        return settings
    labels = (model.label or model.unpublished_label for name, model in legacy.models.items() if name != record.model)
    implied = {*spec.implied_columns, *labels, *config.list_implied_columns(record.model, settings.label)}
    implied.difference_update(config.get_training(record.model).reserved_columns or ())
    requested = tuple(name for name in settings.reserved_columns if name not in implied)
    return replace(settings, reserved_columns=requested or UNSET)


def _add_outcome(attempt: Attempt, record: LegacyRetrain) -> Attempt:
    interruption = None
    if record.reason == _CANCELLATION_REASON:
        interruption = Interruption.CANCELLED
    elif record.superseding_snapshot is not None:
        interruption = Interruption.SUPERSEDED
    elif record.is_withdrawn:
        interruption = Interruption.PAUSED
    return replace(
        attempt,
        state=record.state,
        reason=record.reason,
        rounds=record.rounds,
        version=record.version,
        finished_at=record.finished_at,
        interruption=interruption,
        is_input_error=record.is_input_error,
        gate=record.gate,
        shard_errors=record.shard_errors,
    )


def merge_retrains(earlier: Retrain, later: Retrain, is_automatic_follow_up: bool) -> Retrain:
    """Make `later` the next attempt of `earlier`. An automatic follow-up counts only once it has converged."""
    if is_automatic_follow_up and later.attempt.state in (RetrainState.PENDING, RetrainState.FAILED):
        return earlier
    has_converged = earlier.is_finished and earlier.attempt.state is not RetrainState.FAILED
    number = earlier.attempt_count + later.attempt_count
    return replace(
        later,
        attempt=replace(later.attempt, number=number),
        result=earlier.attempt if has_converged else earlier.result,
        attempt_count=number,
        is_resubmitted=True,
        cancelled_revision=max(earlier.cancelled_revision, later.cancelled_revision),
    )
