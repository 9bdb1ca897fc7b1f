"""Changes of the model in service, and the watermark that makes an operator's decision hold."""

from msgspec.structs import replace

from detnewton.api import ErrorCode
from detnewton.control import admission
from detnewton.control.commands import ConfirmVersion, OperatorDecision, PublishVersion, ResetWatermark, TrainedVersion
from detnewton.control.draft import StateDraft, is_confirmed_since
from detnewton.control.errors import ApiError
from detnewton.control.labels import reserve_labels
from detnewton.control.order import resolve_snapshot
from detnewton.control.outcomes import interrupt_attempt
from detnewton.control.site_rows import record_published_sites
from detnewton.control.snapshots import compute_condition_key
from detnewton.control.state import (
    Attempt,
    ClusterState,
    Interruption,
    LogicalTime,
    ModelRecord,
    Origin,
    Publication,
    Retrain,
    SnapshotId,
    SnapshotRecord,
)
from detnewton.formats.reports import RetrainState
from detnewton.formats.snapshot_pattern import is_wrapping


def publish_attempt(draft: StateDraft, retrain: Retrain, coverage: float) -> None:
    """Put the last round of the finished `retrain` in service."""
    request, attempt, model = retrain.request, retrain.attempt, draft.state.get_model(retrain.request.model)
    assert attempt.version is not None and attempt.files is not None
    changes_label = admission.get_served_label(model) not in (None, request.settings.label)
    is_rollback = admission.describe_rollback(model, request.snapshot) is not None
    publication = Publication(
        version=attempt.version,
        retrain_id=retrain.id,
        snapshot=request.snapshot,
        coverage=coverage,
        snapshot_key=attempt.files.snapshot_key,
        content_digest=attempt.content_digest,
        request_revision=retrain.request_revision,
    )
    served = model.publication
    if served and served.retrain_id == retrain.id and attempt.is_follow_up and not is_rollback:
        # A follow-up ends no queued retrain. `confirm_answered_requests` does so for one that a client has requested.
        queued_revisions = (other.request_revision for other in draft.state.list_publishing(request.model))
        publication = replace(publication, request_revision=min([retrain.request_revision, *queued_revisions]))
    if is_rollback:
        draft.update_model(request.model, watermarks=model.newest_times)
    if is_rollback or changes_label:
        draft.update_model(request.model, decision_revision=max(model.decision_revision, retrain.request_revision))
    _replace_publication(draft, request.model, publication, request.settings.label, request.pattern)
    record_published_sites(draft, request.model, request.snapshot, attempt.files, attempt.files.suspended_sites)
    end_refused_retrains(draft, request.model)


def confirm_request(draft: StateDraft, retrain: Retrain) -> None:
    """Let the last request for `retrain`, whose model is in service, end the earlier requests that would replace it.

    Those stay whose publication it could replace only with a permission that it lacks.
    """
    request, model = retrain.request, draft.state.get_model(retrain.request.model)
    assert model.publication is not None
    is_withdrawn = admission.describe_rollback(model, request.snapshot) is not None
    revisions = [retrain.request_revision]
    for other in draft.state.list_publishing(request.model):
        needs_older = is_withdrawn or other.request.snapshot != request.snapshot
        changes_label = other.request.settings.label != request.settings.label
        is_protected = needs_older > retrain.allows_older or changes_label > retrain.allows_label_change
        if is_protected and not other.request.snapshot.is_newer_than(request.snapshot):
            revisions.append(other.request_revision)
    if (revision := min(revisions)) > model.publication.request_revision:
        draft.update_model(request.model, publication=replace(model.publication, request_revision=revision))
        end_refused_retrains(draft, request.model)


def confirm_answered_requests(draft: StateDraft, before: ClusterState) -> None:
    """Apply `confirm_request` to each retrain in service whose requested attempt has ended since `before`."""
    for publication in filter(None, (model.publication for model in draft.state.models.values())):
        old, new = (state.retrains.get(publication.retrain_id) for state in (before, draft.state))
        if old and new and new.attempt is not old.attempt and new.attempt.state is RetrainState.PUBLISHED:
            is_requested = old.attempt.origin is not Origin.RETURNED_DATA or new.request_revision > old.request_revision
            if is_requested and new.request.publish:
                confirm_request(draft, new)


def publish_version(draft: StateDraft, command: PublishVersion) -> None:
    source, model = command.source, draft.state.get_model(command.source.model)
    retrain = find_source_retrain(draft.state, source)
    if command.decision is OperatorDecision.OVERRIDE:
        _check_override(draft.state, source)
    label = admission.get_served_label(model)
    if command.decision is OperatorDecision.PROMOTION and label not in (None, source.label):
        raise ApiError(
            ErrorCode.CONFLICT,
            f"model {source.model!r} predicts the label {label!r}, and candidate version {source.version} predicts "
            f"{source.label!r}; to change the label, retrain with allow_label_change (--allow-label-change)",
        )
    if retrain and retrain.attempt.version == source.version and source.state is not RetrainState.PUBLISHED:
        draft.update_retrain(retrain.id, attempt=mark_published(retrain.attempt, command.version))
    choose_version(draft, source, command.version)


def mark_published(attempt: Attempt, version: int) -> Attempt:
    """Return the rejected or candidate `attempt` as published in `version`."""
    action = "published by an operator, although the release gate rejected it"
    if attempt.state is RetrainState.CANDIDATE:
        action = f"promoted by an operator from version {attempt.version}"
    return replace(attempt, state=RetrainState.PUBLISHED, version=version, reason=f"{action}: {attempt.reason}")


def choose_version(draft: StateDraft, source: TrainedVersion, version: int) -> None:
    """Put a copy of `source` in service as `version`, by an operator's decision."""
    retrain, (snapshot, pattern) = find_source_retrain(draft.state, source), _identify_snapshot(draft.state, source)
    attempts = (retrain.attempt, retrain.result) if retrain else ()
    chosen = next((a for a in attempts if a and a.rounds and a.rounds[-1].version == source.version), None)
    files = chosen.files if chosen else None
    publication = Publication(
        version=version,
        retrain_id=retrain.id if retrain else source.retrain_id,
        snapshot=snapshot,
        coverage=source.coverage,
        snapshot_key=files.snapshot_key if files else source.snapshot_key,
        content_digest=chosen.content_digest if chosen else "",
        chosen_version=source.version,
    )
    _replace_publication(draft, source.model, publication, source.label, pattern)
    record_published_sites(draft, source.model, snapshot, files, source.suspended_sites)
    reserve_labels(draft, [source.label])  # An earlier release may have forgotten it.
    _record_chosen_sampling(draft, source, publication)
    _record_decision(draft, source.model)
    if last := draft.state.retrains.get(draft.state.get_model(source.model).last_retrain_id):
        is_withheld, last_snapshot = source.state is not RetrainState.PUBLISHED, last.request.snapshot
        if snapshot.is_newer_than(last_snapshot) or (is_withheld and not last_snapshot.is_newer_than(snapshot)):
            draft.update_model(source.model, last_outcome=RetrainState.PUBLISHED)
    for other in draft.state.list_unfinished():
        # Their warm start and their verdicts rest on the replaced model. A candidate's checkpoint has its own.
        attempt = other.attempt
        has_started = attempt.state is RetrainState.RUNNING or attempt.rounds or attempt.verdicts
        if other.request.model == source.model and has_started and (other.request.publish or not attempt.rounds):
            reason = f"restarted, because version {version} was published"
            draft.restart_attempt(other.id, reason=reason, verdicts={}, failed_check=None)


def _record_chosen_sampling(draft: StateDraft, source: TrainedVersion, publication: Publication) -> None:
    """A rate that was stated after `source` stays, unless it is known to be for the same files."""
    model, key = draft.state.get_model(source.model), publication.snapshot_key
    record = model.snapshots.get(source.snapshot, SnapshotRecord())
    is_outdated = record.sampling_version > source.version and record.sampling_key != key
    if source.sampling is not None and not is_outdated and not _has_recurred(model, publication.snapshot):
        version = max(source.version, record.sampling_version)
        retrain = find_source_retrain(draft.state, source)
        draft.update_snapshot(
            source.model,
            source.snapshot,
            sampling=source.sampling,
            sampling_key=key,
            sampling_version=version,
            interrupted_columns=None,
            sampling_condition=compute_condition_key(retrain.request.settings)
            if retrain
            else record.sampling_condition,
        )


def confirm_version(draft: StateDraft, command: ConfirmVersion) -> None:
    model = draft.state.get_model(command.source.model)
    is_chosen = model.publication is not None and model.publication.chosen_version == command.source.version
    if is_chosen and not is_confirmed_since(command.revision, model.decision_revision):
        _record_decision(draft, command.source.model)


def reset_watermark(draft: StateDraft, command: ResetWatermark) -> None:
    """Let every snapshot that is newer than the one in service publish again."""
    model = draft.state.get_model(command.model)
    if model.publication is None:
        raise ApiError(ErrorCode.NOT_FOUND, f"model {command.model!r} has no published version")
    time = model.publication.snapshot.time
    times = {time.scale: time.value} if time else {}
    if model.newest_times != times:
        revision = draft.advance_revision()
        draft.update_model(
            command.model, newest_times=times, watermarks=times, service_revision=revision, decision_revision=revision
        )
        draft.update_schedule(command.model, last_snapshot=None)
    elif not is_confirmed_since(command.revision, model.service_revision):
        draft.update_model(command.model, service_revision=draft.advance_revision())


def find_source_retrain(state: ClusterState, source: TrainedVersion) -> Retrain | None:
    return state.retrains.get(state.aliases.get(source.retrain_id, source.retrain_id))


def _identify_snapshot(state: ClusterState, source: TrainedVersion) -> tuple[SnapshotId, str]:
    if retrain := find_source_retrain(state, source):
        return retrain.request.snapshot, retrain.request.pattern
    if source.snapshot_id:
        return source.snapshot_id, source.pattern
    model = state.get_model(source.model)
    snapshot, pattern = resolve_snapshot(model, source.snapshot)
    record = model.snapshots.get(source.snapshot)
    if snapshot.time and ((pattern and is_wrapping(pattern)) or (record and record.previous_key)):
        # The recorded time is the name's newest. That of `source` is unknown, so it counts as the oldest.
        snapshot = SnapshotId(snapshot.name, LogicalTime(snapshot.time.scale, min(0, snapshot.time.value)))
    return snapshot, pattern


def _check_override(state: ClusterState, source: TrainedVersion) -> None:
    """An override waives the release gate and the watermark, but no other rule."""
    model, retrain = state.get_model(source.model), find_source_retrain(state, source)
    if (publication := model.publication) is None:
        return
    refusal, snapshot = None, _identify_snapshot(state, source)[0]
    if not (retrain and retrain.allows_older) and not admission.continues_series(model, snapshot):
        refusal = admission.describe_order_conflict(snapshot, publication.snapshot)
    if not (retrain and retrain.allows_label_change):
        refusal = refusal or admission.describe_label_change(source.model, source.label, model.label)
    if retrain and publication.chosen_version is None:
        refusal = refusal or admission.describe_later_request(model, retrain)
    if refusal:
        raise ApiError(
            ErrorCode.CONFLICT,
            f"retrain {source.retrain_id} cannot be overridden: {refusal}. "
            f"To publish its model anyway, revert to version {source.version}",
        )


def _replace_publication(
    draft: StateDraft, model_name: str, publication: Publication, label: str | None, pattern: str
) -> None:
    model, name, time = draft.state.get_model(model_name), publication.snapshot.name, publication.snapshot.time
    newest_times = model.newest_times
    if time is not None:
        newest_times = newest_times | {time.scale: max(time.value, newest_times.get(time.scale, time.value))}
    draft.update_model(
        model_name,
        publication=publication,
        label=label or model.label,
        pattern=pattern or model.pattern,
        newest_times=newest_times,
        service_revision=draft.advance_revision(),
    )
    if (record := model.snapshots.get(name)) is None or record.time is None:
        draft.update_snapshot(model_name, name, time=time)
    if record and record.time == time and publication.snapshot_key:
        draft.update_snapshot(model_name, name, key=publication.snapshot_key)
    verdict = record.verdict if record and not _has_recurred(model, publication.snapshot) else None
    if verdict and publication.snapshot_key in ("", verdict.key):
        draft.update_snapshot(model_name, name, verdict=None)


def _has_recurred(model: ModelRecord, snapshot: SnapshotId) -> bool:
    """Return whether the record of the snapshot's name describes the files of another time."""
    record = model.snapshots.get(snapshot.name)
    return record is not None and bool(record.previous_key) and record.time != snapshot.time


def _record_decision(draft: StateDraft, model_name: str) -> None:
    model, revision = draft.state.get_model(model_name), draft.advance_revision()
    assert model.publication is not None
    draft.update_model(
        model_name,
        publication=replace(model.publication, request_revision=revision),
        watermarks=model.newest_times,
        service_revision=revision,
        decision_revision=revision,
    )
    end_refused_retrains(draft, model_name)


def end_refused_retrains(draft: StateDraft, model_name: str) -> None:
    """End the unfinished retrains that may not replace the new model in service."""
    model = draft.state.get_model(model_name)
    assert model.publication is not None
    for retrain in draft.state.list_publishing(model_name):
        if retrain.request_revision < model.decision_revision:
            draft.update_retrain(retrain.id, allows_older=False, allows_label_change=False)
    for retrain in draft.state.list_publishing(model_name):
        if refusal := admission.describe_refusal(draft.state, retrain):
            prefix = f"superseded by version {model.publication.version}"
            reason = refusal if refusal.startswith(prefix) else f"{prefix}: {refusal}"
            interrupt_attempt(draft, retrain, Interruption.SUPERSEDED, reason)
