"""Submitting, repeating and cancelling a retrain."""

from msgspec.structs import replace

from detnewton.api import ErrorCode
from detnewton.control import admission
from detnewton.control.attempts import apply_listing, is_in_service, is_settled, needs_worker_listings
from detnewton.control.commands import CancelRetrain, Listing, RecordContent, StartFollowUp, SubmitRetrain
from detnewton.control.draft import StateDraft, is_confirmed_since
from detnewton.control.errors import ApiError
from detnewton.control.labels import reserve_labels
from detnewton.control.outcomes import (
    finish_attempt,
    interrupt_attempt,
    record_attempt_sampling,
    record_expired_cancellation,
    report_outcome,
    restore_result,
)
from detnewton.control.publication import confirm_request
from detnewton.control.site_rows import describe_site_loss
from detnewton.control.state import (
    Attempt,
    ClusterState,
    FileSet,
    Interruption,
    Origin,
    Retrain,
    TrainingRequest,
)
from detnewton.control.stated_times import StatedTime, find_time_mismatch
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.reports import Outcome, RetrainState

MAX_QUEUED_COUNT = 100
"""For each target, so that neither a sweep nor another model can use up a model's limit."""
MAX_WAITING_COUNT = 8
_RECORDED_MANIFEST_COUNT = 100


def submit_retrain(draft: StateDraft, command: SubmitRetrain) -> None:
    """A request for the model in service refuses the decisions that were sent before it, unless it is a plain retry.

    That has neither a revision nor `allows_older`. It may predate the decision, and would not undo it either.
    """
    previous_revision, name = draft.state.revision, command.request.model
    _apply_request(draft, command)
    retrain, publication = draft.state.retrains[command.request.compute_id()], draft.state.get_model(name).publication
    is_new = retrain.request_revision > previous_revision and (command.revision is not None or command.allows_older)
    if is_new and retrain.request.publish and publication and publication.retrain_id == retrain.id:
        draft.update_model(name, service_revision=retrain.request_revision)


def _apply_request(draft: StateDraft, command: SubmitRetrain) -> None:
    _mark_unusable_attempt(draft, command)
    state, request = draft.state, command.request
    previous = state.retrains.get(request.compute_id())
    retrain = replace(
        build_retrain(draft, request, Origin.REQUEST),
        allows_older=command.allows_older,
        allows_label_change=command.allows_label_change,
    )
    if previous and previous.is_finished and is_repetition(draft, previous, command):
        _confirm_publication(draft, previous, command)
        return
    if previous and previous.request.declared_content != request.declared_content:
        digests = *previous.replaced_manifests, compute_manifest_digest(previous.request)
        retrain = replace(retrain, replaced_manifests=digests[-_RECORDED_MANIFEST_COUNT:])
    if previous and not previous.is_finished:
        _merge_request(draft, retrain, previous, command)
    else:
        may_repeat = _may_repeat_publication(draft, retrain, command.listing)
        if not (is_content_check := may_repeat and _is_content_check(state, retrain)):
            admission.check_admission(state, retrain)
        enqueue_retrain(draft, retrain, command.listing)
        # Only the workers' listings are outstanding, and an earlier request must not publish meanwhile.
        if may_repeat and not is_content_check:
            confirm_request(draft, retrain)


def _may_repeat_publication(draft: StateDraft, retrain: Retrain, files: Listing) -> bool:
    result = retrain.result
    if not (result and result.state is RetrainState.PUBLISHED and retrain.request.publish):
        return False
    return isinstance(files, FileSet) and is_settled(draft, retrain, result, files)


def _is_content_check(state: ClusterState, retrain: Retrain) -> bool:
    """Return whether `retrain`, which may repeat the model in service, does so unless the workers list other content.

    The watermark then applies only once they do, in `record_content`, provided that it would end no queued retrain.
    """
    result, request = retrain.result, retrain.request
    if not (result and result.content_digest):
        return False
    is_contended = any(other.is_runnable or other.allows_older for other in state.list_publishing(request.model))
    return not (is_contended or describe_site_loss(state, request))


def _mark_unusable_attempt(draft: StateDraft, command: SubmitRetrain) -> None:
    if command.unusable_version and (retrain := draft.state.retrains.get(command.request.compute_id())):
        for name, attempt in (("attempt", retrain.attempt), ("result", retrain.result)):
            if attempt and attempt.version == command.unusable_version:
                draft.update_retrain(retrain.id, **{name: replace(attempt, lacks_coefficients=True)})


def build_retrain(draft: StateDraft, request: TrainingRequest, origin: Origin) -> Retrain:
    """Return the retrain of `request` with a new attempt, as it will be stored at the next revision."""
    retrain_id, revision = request.compute_id(), draft.state.revision + 1
    offset = draft.state.discarded_attempt_number
    attempt = Attempt(number=offset + 1, origin=origin, submitted_at=draft.now, queue_position=revision)
    retrain = Retrain(
        id=retrain_id,
        request=request,
        attempt=attempt,
        attempt_count=attempt.number,
        attempt_offset=offset,
        requested_at=draft.now,
        request_revision=revision,
    )
    if (previous := draft.state.retrains.get(retrain_id)) is None:
        cancelled_revision = draft.state.get_model(request.model).expired_cancellations.get(retrain_id, 0)
        return replace(retrain, cancelled_revision=cancelled_revision, is_resubmitted=bool(cancelled_revision))
    result, number = previous.converged_attempt, previous.attempt_count + 1
    last, failure = previous.attempt, previous.failure
    if last is result:
        failure = None
    elif last.has_own_outcome and last.origin is not Origin.RETURNED_DATA:
        failure = replace(last, rounds=[])
    return replace(
        retrain,
        attempt=replace(attempt, number=number, is_follow_up=bool(result and result.shard_errors)),
        result=result,
        failure=failure,
        attempt_count=number,
        attempt_offset=previous.attempt_offset,
        is_resubmitted=True,
        replaced_manifests=previous.replaced_manifests,
        cancelled_revision=previous.cancelled_revision,
    )


def is_repetition(draft: StateDraft, finished: Retrain, command: SubmitRetrain) -> bool:
    """Return whether the outcome of `finished` also answers `command`."""
    state, request, attempt, files = draft.state, finished.request, finished.attempt, command.listing
    if not isinstance(files, FileSet) or (earlier_files := attempt.files) is None:
        return False
    if is_confirmed_since(command.revision, finished.request_revision):
        attempt = replace(attempt, shard_errors={})  # A delayed copy asks for no follow-up.
    elif needs_worker_listings(attempt, files):
        return False
    if is_settled(draft, finished, attempt, files):
        return True
    if command.allows_older or not request.publish or attempt.state is not RetrainState.PUBLISHED:
        return False
    rollback = admission.describe_rollback(state.get_model(request.model), request.snapshot)
    if is_in_service(state, finished, attempt):
        if attempt.lacks_coefficients or (attempt.shard_errors and rollback):
            return False  # Any refusal names the permission that its next attempt needs.
        if not attempt.shard_errors and files.has_same_keys(earlier_files):
            # Other change times alone do not undo a decision or a queued request.
            return bool(rollback or admission.find_last_queued(state, request.model))
    # If it may not run again, only a request with new data has to be told so.
    return bool(rollback or admission.describe_queue_conflict(state, request)) and (
        files.is_restriction_of(earlier_files)
        or (
            files.snapshot_key == earlier_files.snapshot_key
            and files.window_keys.items() <= earlier_files.window_keys.items()
        )
    )


def enqueue_retrain(draft: StateDraft, retrain: Retrain, listing: Listing) -> None:
    request = retrain.request
    draft.advance_revision()
    cancellations = draft.state.get_model(request.model).expired_cancellations
    remaining = {key: revision for key, revision in cancellations.items() if key != retrain.id}
    draft.update_model(request.model, expired_cancellations=remaining)
    reserve_labels(draft, [request.settings.label])
    draft.put_retrain(retrain)
    if request.publish:
        _record_time(draft, retrain)
    _check_stated_time(draft.state, retrain, listing)
    apply_listing(draft, retrain, listing)
    queued = [other for other in draft.state.list_unfinished() if other.target == retrain.target]
    waiting = [other for other in queued if not other.is_runnable]
    if request.publish and len(waiting) > MAX_WAITING_COUNT:
        reason = f"{MAX_WAITING_COUNT} later retrains also wait for a snapshot"
        report_outcome(draft, finish_attempt(draft, waiting[0].id, Outcome(state=RetrainState.FAILED, reason=reason)))
    elif len(queued) > MAX_QUEUED_COUNT:
        message = f"{MAX_QUEUED_COUNT} retrains of model {request.model!r} are queued; wait or cancel one"
        raise ApiError(ErrorCode.CONFLICT, message)


def _check_stated_time(state: ClusterState, retrain: Retrain, listing: Listing) -> None:
    """Refuse a complete snapshot whose manifest states a later time, or lacks a time that `retrain` needs.

    If the name's previous time had such a manifest, the retrain waits instead, because it may follow the marker.
    """
    mismatch = find_time_mismatch(state, retrain, listing) if isinstance(listing, FileSet) else None
    if mismatch is None or mismatch.stated_time is StatedTime.EARLIER:
        return
    record = state.get_model(retrain.request.model).snapshots.get(retrain.request.snapshot.name)
    expects_manifest = record is not None and record.has_stated_time and not record.key
    if mismatch.stated_time is StatedTime.LATER or not expects_manifest:
        raise ApiError(ErrorCode.CONFLICT, mismatch.description)


def _record_time(draft: StateDraft, retrain: Retrain) -> None:
    """If the name has recurred, the files that appear under it are no longer those of its earlier time."""
    model_name, snapshot = retrain.request.model, retrain.request.snapshot
    record = draft.state.get_model(model_name).snapshots.get(snapshot.name)
    if record is not None and record.time == snapshot.time:
        return
    previous_key = (record.key or record.previous_key) if record and record.time else ""
    draft.update_snapshot(model_name, snapshot.name, time=snapshot.time, key="", previous_key=previous_key)
    if record and previous_key:
        draft.update_snapshot(model_name, snapshot.name, sampling=None)
    for other in draft.state.list_publishing(model_name):
        is_replaced = other.request.snapshot.name == snapshot.name and snapshot.is_newer_than(other.request.snapshot)
        if is_replaced and not other.is_runnable:
            interrupt_attempt(draft, other, Interruption.SUPERSEDED, f"superseded by retrain {retrain.id}")


def compute_manifest_digest(request: TrainingRequest) -> str:
    return compute_digest(encode_value(request.declared_content))[:16]


def _merge_request(draft: StateDraft, retrain: Retrain, unfinished: Retrain, command: SubmitRetrain) -> None:
    """A request that adds nothing, and was sent before the one that is being served, keeps that one's revision."""
    attempt, files, listing = unfinished.attempt, unfinished.attempt.files, command.listing
    is_requested = attempt.origin is not Origin.RETURNED_DATA
    retrain = replace(
        retrain,
        attempt=replace(attempt, origin=Origin.REQUEST),
        attempt_count=unfinished.attempt_count,
        is_resubmitted=unfinished.is_resubmitted,
        allows_older=retrain.allows_older or unfinished.allows_older,
        allows_label_change=retrain.allows_label_change or unfinished.allows_label_change,
    )
    has_new_manifest = retrain.request.declared_content != unfinished.request.declared_content
    is_correction = isinstance(listing, FileSet) and files is not None and listing.digest != files.digest
    if isinstance(listing, FileSet) and attempt.verdicts:  # The request was listed without them.
        is_correction &= not listing.has_same_keys(files)
    permissions = [(item.allows_older, item.allows_label_change) for item in (retrain, unfinished)]
    is_unchanged = not (has_new_manifest or is_correction) and permissions[0] == permissions[1]
    if is_unchanged and is_confirmed_since(command.revision, unfinished.request_revision):
        retrain = replace(unfinished, attempt=retrain.attempt)
        if not is_requested:
            retrain = replace(retrain, requested_at=draft.now)
    if retrain.request_revision > draft.state.revision:
        draft.advance_revision()
    draft.put_retrain(retrain)
    if has_new_manifest or is_correction:
        retrain = draft.update_retrain(retrain.id, is_resubmitted=True)
    if has_new_manifest:
        retrain = draft.restart_attempt(retrain.id, state=RetrainState.PENDING, files=None, verdicts={})
    if retrain.attempt.files is None or is_correction:
        apply_listing(draft, retrain, listing)


def _confirm_publication(draft: StateDraft, retrain: Retrain, command: SubmitRetrain) -> None:
    publication = draft.state.get_model(retrain.request.model).publication
    if not (retrain.request.publish and publication and publication.retrain_id == retrain.id):
        return
    if not is_confirmed_since(command.revision, retrain.request_revision):
        record_attempt_sampling(draft, retrain.request, retrain.attempt)
        retrain = draft.update_retrain(retrain.id, request_revision=draft.advance_revision())
        permissions = {"allows_older": command.allows_older, "allows_label_change": command.allows_label_change}
        confirm_request(draft, replace(retrain, **permissions))
        last = draft.state.retrains.get(draft.state.get_model(retrain.request.model).last_retrain_id)
        if last and last.request.snapshot == retrain.request.snapshot:  # Another snapshot's failure still applies.
            report_outcome(draft, retrain)


def record_content(draft: StateDraft, command: RecordContent) -> None:
    retrain = draft.update_attempt(command.retrain_id, content_digest=command.content_digest)
    if command.seal is not None:
        draft.update_cluster(shard_seals=draft.state.shard_seals | {retrain.id: command.seal})
    result, files = retrain.result, retrain.attempt.files
    is_confirmed = command.confirmed_revision >= retrain.request_revision
    if not (is_confirmed and result and files):
        return
    if result.content_digest == command.content_digest and is_settled(draft, retrain, result, files):
        report_outcome(draft, restore_result(draft, retrain))
        if retrain.request.publish and result.state is RetrainState.PUBLISHED:
            record_attempt_sampling(draft, retrain.request, result)
    elif retrain.request.publish and (refusal := admission.describe_refusal(draft.state, retrain)):
        outcome = Outcome(state=RetrainState.FAILED, reason=f"the workers' listings have changed: {refusal}")
        report_outcome(draft, finish_attempt(draft, retrain.id, outcome))


def start_follow_up(draft: StateDraft, command: StartFollowUp) -> None:
    """It has the permissions, the deadline and the position among requests of the attempt that it repeats."""
    partial = draft.state.retrains[command.retrain_id]
    assert partial.attempt.files is not None
    new = build_retrain(draft, partial.request, Origin.RETURNED_DATA)
    draft.advance_revision()
    retrain = draft.update_retrain(
        partial.id, attempt=new.attempt, result=new.result, failure=new.failure, attempt_count=new.attempt_count
    )
    apply_listing(draft, retrain, command.corrected_files or partial.attempt.files)


def cancel_retrain(draft: StateDraft, command: CancelRetrain) -> None:
    retrain = draft.state.retrains.get(command.retrain.id, command.retrain)
    if retrain.attempt.state is RetrainState.FAILED:
        if retrain.is_cancelled and is_confirmed_since(command.revision, retrain.cancelled_revision):
            return
        if retrain.id in draft.state.retrains:
            draft.update_retrain(retrain.id, cancelled_revision=draft.advance_revision())
        elif retrain.request.model in draft.state.models:
            record_expired_cancellation(draft, replace(retrain, cancelled_revision=draft.advance_revision()))
        return
    if retrain.is_finished:
        raise ApiError(ErrorCode.CONFLICT, f"retrain {retrain.id} is already {retrain.attempt.state}")
    retrain = draft.update_retrain(retrain.id, cancelled_revision=draft.advance_revision())
    report_outcome(draft, interrupt_attempt(draft, retrain, Interruption.CANCELLED, "cancelled by an operator"))
