"""The end of an attempt, what its model records of it, and the expiry of finished retrains."""

from collections import defaultdict

from detnewton.control.draft import StateDraft
from detnewton.control.order import parse_snapshot
from detnewton.control.snapshots import compute_condition_key, list_omitted_columns
from detnewton.control.state import Attempt, Interruption, Origin, Retrain, Sampling, SnapshotRecord, TrainingRequest
from detnewton.formats.reports import GateMeasure, Outcome, RetrainState
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.formats.snapshot_pattern import is_wrapping
from detnewton.validation.ledger import ValidationResult, compute_settings_digest

MAX_REASON_LENGTH = 4000
RETAINED_RETRAIN_COUNT = 100
"""Besides the last one of each named model, which never expires."""
RECORDED_CANCELLATION_COUNT = 2100
"""For each model, of retrains that have expired."""
_MODEL_MEASURES = GateMeasure.EXPECTED_LOG_LOSS, GateMeasure.BASELINE
"""A failure of these says nothing about the newest snapshot."""


def finish_attempt(
    draft: StateDraft, retrain_id: str, outcome: Outcome, interruption: Interruption | None = None
) -> Retrain:
    retrain = draft.update_attempt(
        retrain_id,
        state=outcome.state,
        reason=outcome.reason[:MAX_REASON_LENGTH],
        is_input_error=outcome.is_input_error,
        gate=outcome.gate,
        served_evaluation=outcome.served_evaluation,
        shard_errors=outcome.shard_errors,
        reserved_features=outcome.reserved_features or [],
        finished_at=draft.now,
        interruption=interruption,
    )
    request = retrain.request
    if outcome.state is not RetrainState.FAILED and draft.state.get_model(request.model).publication is None:
        draft.update_model(request.model, label=request.settings.label)
    if request.publish:
        _record_sampling(draft, retrain)
        _record_verdict(draft, retrain)
        _record_served_evaluation(draft, retrain)
        if outcome.state is RetrainState.FAILED and retrain.result is None and _may_have_wrong_time(retrain):
            _discard_time(draft, retrain.request)
    return retrain


def _may_have_wrong_time(failed: Retrain) -> bool:
    """Return whether it has declared a time that its name contradicts, or that its cancellation has withdrawn."""
    request, time = failed.request, failed.request.snapshot.time
    if time is None or (request.pattern and is_wrapping(request.pattern)):
        return False
    stated_time = parse_snapshot(request.pattern, request.snapshot.name).time
    return time != stated_time and (
        failed.is_cancelled or (stated_time is not None and stated_time.scale == time.scale)
    )


def _discard_time(draft: StateDraft, request: TrainingRequest) -> None:
    """Return the name's record to the time that it had before `request`, unless another retrain has the same time."""
    model, name = draft.state.get_model(request.model), request.snapshot.name
    retrains = sorted(draft.state.retrains.values(), key=lambda item: item.request_revision)
    valid = [
        item
        for item in retrains
        if item.target == (request.model, True) and (item.converged_attempt or not item.is_finished)
    ]
    snapshots = [item.request.snapshot for item in valid] + ([model.publication.snapshot] if model.publication else [])
    record = model.snapshots.get(name)
    if record is None or record.time != request.snapshot.time or record.key or request.snapshot in snapshots:
        return
    times = [snapshot.time for snapshot in snapshots if snapshot.name == name]
    time = times[-1] if times else parse_snapshot(request.pattern, name).time
    if time is not None or not record.previous_key:
        draft.update_snapshot(request.model, name, time=time, key=record.previous_key, previous_key="")


def interrupt_attempt(draft: StateDraft, retrain: Retrain, interruption: Interruption, reason: str) -> Retrain:
    """A superseded follow-up that nobody requested leaves its retrain as it was."""
    if retrain.attempt.origin is Origin.RETURNED_DATA and interruption is Interruption.SUPERSEDED:
        return restore_result(draft, retrain)
    return finish_attempt(draft, retrain.id, Outcome(state=RetrainState.FAILED, reason=reason), interruption)


def restore_result(draft: StateDraft, retrain: Retrain) -> Retrain:
    """Discard the current attempt, which has nothing to add to the last converged one."""
    assert retrain.result is not None
    if draft.state.get_model(retrain.request.model).last_retrain_id == retrain.id:
        draft.update_model(retrain.request.model, last_outcome=retrain.result.state)
    return draft.update_retrain(retrain.id, attempt=retrain.result, result=None)


def report_outcome(draft: StateDraft, retrain: Retrain) -> None:
    """Make the finished `retrain` the one that `status` and the metrics show for its model."""
    request, attempt = retrain.request, retrain.attempt
    if request.publish and (attempt.origin is not Origin.RETURNED_DATA or _is_follow_up_reported(draft, retrain)):
        draft.update_model(request.model, last_retrain_id=retrain.id, last_outcome=attempt.state)


def _is_follow_up_reported(draft: StateDraft, retrain: Retrain) -> bool:
    """A follow-up that nobody requested reports no failure, and hides none of another retrain that still applies."""
    model, attempt = draft.state.get_model(retrain.request.model), retrain.attempt
    last = draft.state.retrains.get(model.last_retrain_id, retrain)
    if attempt.state is RetrainState.FAILED:
        return False
    if last.id == retrain.id or model.last_outcome is RetrainState.PUBLISHED:
        return True
    attempts = last.attempt, retrain.result, attempt
    failed_key, old_key, key = (item.files.snapshot_key if item and item.files else None for item in attempts)
    return failed_key == old_key != key or (attempt.state is RetrainState.REJECTED and bool(last.attempt.interruption))


def _record_sampling(draft: StateDraft, retrain: Retrain) -> None:
    """A request that failed before its first round may be a mistake, and an interrupted one corrects no other.

    Neither does an unpublished one that changes only the weight or the offset for the same files.
    """
    request, attempt = retrain.request, retrain.attempt
    record = draft.state.get_model(request.model).snapshots.get(request.snapshot.name)
    is_stated = has_statement = bool(attempt.rounds) or attempt.interruption is Interruption.SUPERSEDED
    if record and record.sampling:
        has_same_files = attempt.files is not None and attempt.files.snapshot_key == record.sampling_key
        has_same_rate = has_same_files and record.sampling.rate == request.settings.negative_sampling_rate
        is_stated &= not attempt.interruption and (attempt.state is RetrainState.PUBLISHED or not has_same_rate)
    if is_stated and record and list_omitted_columns(record, request.settings):
        # Later windows must skip these too, and only the record that is replaced here has shown that.
        for name in attempt.verdicts:
            if not draft.state.get_model(request.model).snapshots.get(name, SnapshotRecord()).sampling:
                draft.update_snapshot(request.model, name, **record.get_sampling_fields())
    if is_stated:
        record_attempt_sampling(draft, request, attempt)
    if attempt.interruption and has_statement:
        _record_interrupted_columns(draft, request)


def _record_interrupted_columns(draft: StateDraft, request: TrainingRequest) -> None:
    """Nothing has confirmed or refuted them, so none replaces those of another interrupted attempt."""
    record = draft.state.get_model(request.model).snapshots[request.snapshot.name]
    columns = Sampling.from_settings(request.settings).columns
    if record.interrupted_columns is not None and columns not in record.interrupted_columns:
        interrupted_columns = *record.interrupted_columns, columns
        draft.update_snapshot(request.model, request.snapshot.name, interrupted_columns=interrupted_columns)


def record_attempt_sampling(draft: StateDraft, request: TrainingRequest, attempt: Attempt) -> None:
    sampling = Sampling.from_settings(request.settings)
    record = draft.state.get_model(request.model).snapshots.get(request.snapshot.name, SnapshotRecord())
    has_published_columns = (
        record.sampling is not None and record.sampling.columns == sampling.columns
    ) and not record.is_sampling_unpublished
    is_unpublished = attempt.state is not RetrainState.PUBLISHED and not has_published_columns
    interrupted_columns = (record.interrupted_columns or ()) if record.sampling else ()
    draft.update_snapshot(
        request.model,
        request.snapshot.name,
        sampling=sampling,
        sampling_key=attempt.files.snapshot_key if attempt.files else "",
        sampling_version=attempt.rounds[-1].version if attempt.rounds else 0,
        interrupted_columns=interrupted_columns if is_unpublished else None,
        sampling_condition=compute_condition_key(request.settings),
    )


def _record_served_evaluation(draft: StateDraft, retrain: Retrain) -> None:
    """The metrics are for new traffic, so a correction of the snapshot in service or a backfill does not set them."""
    snapshot, evaluation = retrain.request.snapshot, retrain.attempt.served_evaluation
    publication = draft.state.get_model(retrain.request.model).publication
    if evaluation is None or evaluation.is_in_sample or publication is None:
        return
    if not (publication.snapshot.is_newer_than(snapshot) or (snapshot.time and snapshot == publication.snapshot)):
        draft.update_model(retrain.request.model, served_evaluation=evaluation)


def _record_verdict(draft: StateDraft, retrain: Retrain) -> None:
    request, attempt = retrain.request, retrain.attempt
    if attempt.files is None:
        return
    model, name, key = draft.state.get_model(request.model), request.snapshot.name, attempt.files.snapshot_key
    checks = attempt.gate.failed_checks if attempt.gate else []
    causes = [check.message for check in checks if check.measure not in _MODEL_MEASURES]
    if attempt.state is RetrainState.REJECTED and causes and not attempt.shard_errors:
        # Before the first publication, the older snapshots are the baseline. They may be wrong, and must age out.
        verdict = ValidationResult(key, "; ".join(causes), is_replaced=model.publication is not None)
        draft.update_snapshot(request.model, name, verdict=verdict)
    elif attempt.is_input_error:
        stored = record.verdict if (record := model.snapshots.get(name)) else None
        if stored is None or stored.key != key or stored.settings_digest:
            verdict = ValidationResult(key, attempt.reason, True, compute_settings_digest(request.settings))
            draft.update_snapshot(request.model, name, verdict=verdict)


def record_expired_cancellation(draft: StateDraft, retrain: Retrain) -> None:
    """Keep any cancellation of `retrain`, whose record has expired, in its model's."""
    model = draft.state.get_model(retrain.request.model)
    cancellations = model.expired_cancellations
    if retrain.is_cancelled and retrain.request.publish:
        cancellations = cancellations | {retrain.id: retrain.cancelled_revision}
        if len(cancellations) > RECORDED_CANCELLATION_COUNT:
            del cancellations[min(cancellations, key=cancellations.__getitem__)]
    revision = max(model.expired_cancellation_revision, retrain.cancelled_revision)
    draft.update_model(
        retrain.request.model, expired_cancellation_revision=revision, expired_cancellations=cancellations
    )


def expire_retrains(draft: StateDraft) -> None:
    """Delete the oldest finished retrains of the target that has the most, except those that a model refers to."""
    state = draft.state
    finished = [retrain for retrain in state.retrains.values() if retrain.is_finished]
    named_count = sum(bool(model.last_retrain_id) for name, model in state.models.items() if name != DEFAULT_MODEL)
    if (excess_count := len(finished) - named_count - RETAINED_RETRAIN_COUNT) <= 0:
        return
    pinned_ids = {model.last_retrain_id for model in state.models.values()}
    pinned_ids |= {model.schedule.last_retrain_id or "" for model in state.models.values()}
    pinned_ids |= {model.publication.retrain_id for model in state.models.values() if model.publication}
    targets: dict[tuple[str, bool], list[Retrain]] = defaultdict(list)
    for retrain in sorted(finished, key=lambda item: (item.attempt.finished_at or 0.0, item.request_revision)):
        targets[retrain.target].append(retrain)
    # A target's newest retrain stays too, so that its client can read the outcome.
    groups = [[retrain for retrain in group[:-1] if retrain.id not in pinned_ids] for group in targets.values()]
    expired_ids = set()
    for _ in range(min(excess_count, sum(map(len, groups)))):
        expired = max(groups, key=len).pop(0)
        expired_ids.add(expired.id)
        record_expired_cancellation(draft, expired)
    draft.discard_retrains(expired_ids)
