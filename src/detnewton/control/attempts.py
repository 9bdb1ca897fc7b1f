"""The course of an attempt: its files, its rounds and its outcome."""

from msgspec.structs import replace

from detnewton.api import ErrorCode
from detnewton.control import commands
from detnewton.control.admission import describe_refusal, permits_label_change
from detnewton.control.draft import StateDraft
from detnewton.control.errors import ApiError, LowerCoverageError, StaleRoundError
from detnewton.control.labels import list_reserved_columns
from detnewton.control.order import parse_snapshot
from detnewton.control.outcomes import (
    MAX_REASON_LENGTH,
    finish_attempt,
    interrupt_attempt,
    report_outcome,
    restore_result,
)
from detnewton.control.publication import publish_attempt
from detnewton.control.site_rows import describe_site_loss
from detnewton.control.state import Attempt, ClusterState, FileSet, Interruption, Origin, Publication, Retrain
from detnewton.control.stated_times import StatedTime, find_time_mismatch
from detnewton.formats.content_digests import has_changed_shard
from detnewton.formats.reports import SNAPSHOT_WAIT_PREFIX, Outcome, RetrainState
from detnewton.formats.settings import DEFAULT_MODEL

MAX_RECORDED_ROUND_COUNT = 100
MAX_ERROR_COUNT = 2
SUSPENSION_CHANGE = "it is listed again, because a site was suspended or resumed"


def is_in_service(state: ClusterState, retrain: Retrain, attempt: Attempt) -> bool:
    publication = state.get_model(retrain.request.model).publication
    if publication is None or publication.retrain_id != state.aliases.get(retrain.id, retrain.id):
        return False
    return publication.chosen_version in (None, attempt.rounds[-1].version if attempt.rounds else attempt.version)


def is_settled(draft: StateDraft, retrain: Retrain, attempt: Attempt, files: FileSet) -> bool:
    """Return whether another attempt on `files` would only reproduce the finished `attempt`, which still applies."""
    if attempt.files is None or attempt.shard_errors or attempt.lacks_coefficients:
        return False
    is_restriction = attempt.state is RetrainState.PUBLISHED and files.is_restriction_of(attempt.files)
    if attempt.files.digest != files.digest and not is_restriction:
        return False
    if attempt.state is RetrainState.PUBLISHED and retrain.request.publish:
        return is_in_service(draft.state, retrain, attempt)
    is_scored = not retrain.request.publish and retrain.request.settings.holdout_fraction > 0
    if is_scored and attempt.files.table_version != files.table_version:
        return False  # A compaction may have changed the held-out rows, on which candidates are compared.
    if not set(attempt.reserved_columns).issuperset(list_reserved_columns(draft.state, draft.config, retrain.request)):
        return False  # Its model may have a later label as a feature.
    return attempt.state is not RetrainState.FAILED


def needs_worker_listings(attempt: Attempt, files: FileSet) -> bool:
    """Return whether only new listings of the workers' disks can show that `files` are those of `attempt`."""
    return files.is_unidentified or bool(attempt.content_digest)


def apply_listing(draft: StateDraft, retrain: Retrain, listing: commands.Listing) -> None:
    """Fix the files of the current attempt, or of a new one if it already has others."""
    request, attempt = retrain.request, retrain.attempt
    record = draft.state.get_model(request.model).snapshots.get(request.snapshot.name)
    is_recorded = request.publish and record is not None and record.time == request.snapshot.time
    if isinstance(listing, FileSet) and listing.suspended_sites != draft.state.suspended_sites:
        listing = SUSPENSION_CHANGE
    if isinstance(listing, FileSet) and (mismatch := find_time_mismatch(draft.state, retrain, listing)):
        if mismatch.stated_time is StatedTime.LATER or attempt.origin is Origin.RETURNED_DATA:
            retrain = draft.update_retrain(retrain.id, is_overwritten=True)
            _supersede_attempt(draft, retrain, f"superseded by the files of another time: {mismatch.description}")
            return
        listing = mismatch.description  # A producer may write the manifest after the marker.
    if isinstance(listing, str):
        if attempt.files is not None:
            draft.restart_attempt(retrain.id, state=RetrainState.PENDING, files=None, verdicts={}, failed_check=None)
        draft.update_attempt(retrain.id, reason=(SNAPSHOT_WAIT_PREFIX + listing)[:MAX_REASON_LENGTH])
        return
    if attempt.files is not None:
        if attempt.files.digest == listing.digest and not listing.replaces_version(attempt.files):
            return
        draft.restart_attempt(retrain.id)
        if attempt.files.snapshot_key != listing.snapshot_key:
            draft.update_attempt(retrain.id, verdicts={}, failed_check=None)  # They may rest on the replaced files.
    result = retrain.result
    if result and not needs_worker_listings(result, listing) and is_settled(draft, retrain, result, listing):
        report_outcome(draft, restore_result(draft, retrain))
        return
    if refusal := describe_site_loss(draft.state, request):  # The site was suspended after the admission.
        _supersede_attempt(draft, retrain, f"superseded by the snapshot's published model: {refusal}")
        return
    reserved_columns = list_reserved_columns(draft.state, draft.config, retrain.request)
    draft.update_attempt(retrain.id, files=listing, reserved_columns=reserved_columns, reason="queued")
    if result and not result.shard_errors:
        is_changed = listing.omit_table_versions() != (result.files and result.files.omit_table_versions())
        draft.update_attempt(retrain.id, is_follow_up=is_changed and listing.has_same_keys(result.files))
    if is_recorded and record and record.has_stated_time != (listing.stated_time is not None):
        draft.update_snapshot(request.model, request.snapshot.name, has_stated_time=not record.has_stated_time)
    if is_recorded and attempt.origin is Origin.SCHEDULE:
        draft.update_snapshot(request.model, request.snapshot.name, key=listing.snapshot_key)
    if request.publish and attempt.origin is not Origin.RETURNED_DATA:
        _supersede_retrains(draft, retrain)
        _end_preload(draft, retrain)


def _supersede_attempt(draft: StateDraft, retrain: Retrain, reason: str) -> None:
    """A follow-up that nobody requested restores its retrain's earlier result, which is no new outcome to report."""
    finished = interrupt_attempt(draft, retrain, Interruption.SUPERSEDED, reason)
    if retrain.attempt.origin is not Origin.RETURNED_DATA:
        report_outcome(draft, finished)


def _supersede_retrains(draft: StateDraft, retrain: Retrain) -> None:
    """A complete snapshot ends the retrains of older ones, except a rollback that was requested after it."""
    snapshot = retrain.request.snapshot
    for other in draft.state.list_publishing(retrain.request.model):
        is_later_rollback = other.allows_older and other.request_revision > retrain.request_revision
        if snapshot.is_newer_than(other.request.snapshot) and not is_later_rollback:
            if permits_label_change(other, retrain):
                draft.update_retrain(retrain.id, allows_label_change=True)
            _supersede_attempt(draft, other, f"superseded by retrain {retrain.id} of snapshot {snapshot.name!r}")


def _end_preload(draft: StateDraft, retrain: Retrain) -> None:
    request, name = retrain.request, draft.state.preloaded_snapshot
    is_ahead = name and parse_snapshot(request.pattern, name).is_newer_than(request.snapshot)
    if request.model == DEFAULT_MODEL and not is_ahead:
        draft.update_cluster(preloaded_snapshot=None)


def record_listing(draft: StateDraft, command: commands.RecordListing) -> None:
    retrain, listing = draft.state.retrains[command.retrain_id], command.listing
    if isinstance(listing, FileSet) or not retrain.is_runnable:  # Otherwise a later listing has succeeded.
        apply_listing(draft, retrain, listing)


def start_attempt(draft: StateDraft, command: commands.StartAttempt) -> None:
    draft.update_attempt(command.retrain_id, state=RetrainState.RUNNING)


def suspend_attempt(draft: StateDraft, command: commands.SuspendAttempt) -> None:
    reason, yielded_at = command.reason[:MAX_REASON_LENGTH], draft.now if command.is_delayed else None
    draft.update_attempt(command.retrain_id, state=RetrainState.PENDING, reason=reason, yielded_at=yielded_at)


def skip_snapshots(draft: StateDraft, command: commands.SkipSnapshots) -> None:
    retrain = draft.state.retrains[command.retrain_id]
    for name, verdict in command.verdicts.items():
        if command.is_permanent and retrain.request.publish and not verdict.is_failure:
            draft.update_snapshot(retrain.request.model, name, verdict=verdict)
    verdicts, check = retrain.attempt.verdicts | command.verdicts, retrain.attempt.failed_check or command.failed_check
    apply_listing(draft, draft.update_attempt(retrain.id, verdicts=verdicts, failed_check=check), command.files)


def retry_attempt(draft: StateDraft, command: commands.RetryAttempt) -> None:
    error_count = draft.state.retrains[command.retrain_id].attempt.error_count
    if error_count < MAX_ERROR_COUNT:
        reason = f"restarted after an {command.reason}"[:MAX_REASON_LENGTH]
        draft.restart_attempt(command.retrain_id, reason=reason, error_count=error_count + 1)
    else:
        outcome = Outcome(state=RetrainState.FAILED, reason=command.reason)
        report_outcome(draft, finish_attempt(draft, command.retrain_id, outcome))


def fail_attempt(draft: StateDraft, command: commands.FailAttempt) -> None:
    request = draft.state.retrains[command.retrain_id].request
    if command.verdict and request.publish:
        draft.update_snapshot(request.model, request.snapshot.name, verdict=command.verdict)
    report_outcome(draft, finish_attempt(draft, command.retrain_id, command.outcome))


def decide_outcome(state: ClusterState, retrain_id: str, outcome: Outcome, coverage: float) -> Outcome:
    """Return the outcome of an attempt whose optimizer and release gate have given `outcome`."""
    retrain = state.retrains[retrain_id]
    time, files = retrain.request.snapshot.time, retrain.attempt.files
    outcome = replace(
        outcome,
        logical_time=time and (time.scale, time.value),
        snapshot_pattern=retrain.request.pattern,
        snapshot_key=files.snapshot_key if files else "",
    )
    if not retrain.request.publish:
        if outcome.state is RetrainState.REJECTED:
            outcome = replace(outcome, reason=f"converged, but the release gate would reject it: {outcome.reason}")
        return outcome if outcome.state is RetrainState.FAILED else replace(outcome, state=RetrainState.CANDIDATE)
    if outcome.state is RetrainState.PUBLISHED:
        if refusal := describe_refusal(state, retrain):
            raise ApiError(ErrorCode.CONFLICT, refusal)
        served = state.get_model(retrain.request.model).publication
        if served and coverage < served.coverage and _must_keep_coverage(retrain, served):
            raise LowerCoverageError(
                ErrorCode.CONFLICT,
                f"its coverage of {coverage:.4g} is below the {served.coverage:.4g} of version {served.version}, and "
                "its files are no correction; repeat the request once the missing data is available",
            )
    return outcome


def _must_keep_coverage(retrain: Retrain, served: Publication) -> bool:
    """Only a request for corrected files may replace its own retrain's model by one with less coverage."""
    files, earlier_files = retrain.attempt.files, retrain.result.files if retrain.result else None
    if served.retrain_id != retrain.id or files is None:
        return False
    earlier_keys = earlier_files.window_keys if earlier_files else {}
    has_same_keys = all(earlier_keys.get(name, key) == key for name, key in files.window_keys.items())
    is_correction = files.snapshot_key != served.snapshot_key or not has_same_keys
    served_digest = served.content_digest or (retrain.result.content_digest if retrain.result else "")
    is_correction |= has_changed_shard(served_digest, retrain.attempt.content_digest)
    return retrain.attempt.origin is Origin.RETURNED_DATA or not is_correction


def abandon_attempt(draft: StateDraft, command: commands.AbandonAttempt) -> None:
    """A follow-up that nobody requested leaves its retrain as it was, so that another can start."""
    retrain = draft.state.retrains[command.retrain_id]
    if (attempt := retrain.attempt).origin is Origin.RETURNED_DATA:
        # Only files that change again are a reason for the next follow-up.
        draft.update_attempt(restore_result(draft, retrain).id, files=attempt.files, verdicts=attempt.verdicts)
    else:
        outcome = Outcome(state=RetrainState.FAILED, reason=command.reason)
        report_outcome(draft, finish_attempt(draft, retrain.id, outcome, Interruption.LOWER_COVERAGE))


def check_round_order(state: ClusterState, command: commands.CommitRound) -> None:
    """Refuse a round unless it follows its attempt's last one, or restarts the attempt in knowledge of that one."""
    number = command.round.round_number
    subject = f"round {number} of attempt {command.attempt_number} of retrain {command.retrain_id}"
    if (retrain := state.find_attempt(command.retrain_id, command.attempt_number)) is None:
        raise StaleRoundError(f"{subject} is refused: the attempt has ended")
    attempt = retrain.attempt
    if attempt.version != command.previous_version:
        raise StaleRoundError(
            f"{subject} is refused: it follows version {command.previous_version}, "
            f"but the attempt's last round is version {attempt.version}"
        )
    last_number = attempt.rounds[-1].round_number if attempt.rounds else 0
    if number not in (1, last_number + 1):
        raise ValueError(f"{subject} is refused: the attempt's last round is {last_number}")


def commit_round(draft: StateDraft, command: commands.CommitRound) -> None:
    retrain, added = draft.state.retrains[command.retrain_id], replace(command.round, committed_at=draft.now)
    # An attempt that could not read its checkpoint has started again from round 1.
    rounds = [*(item for item in retrain.attempt.rounds if item.round_number < added.round_number), added]
    draft.update_attempt(
        retrain.id, rounds=rounds[-MAX_RECORDED_ROUND_COUNT:], version=added.version, reason="queued", yielded_at=None
    )
    draft.update_attempt(retrain.id, seal_digest=command.seal_digest)
    for other in draft.state.list_unfinished():
        if other.id != retrain.id and other.target == retrain.target and other.attempt.rounds:
            draft.restart_attempt(other.id)  # The version log holds one checkpoint for each target.
    if command.outcome is not None:
        outcome = decide_outcome(draft.state, retrain.id, command.outcome, command.coverage)
        report_outcome(draft, retrain := finish_attempt(draft, retrain.id, outcome))
        if outcome.state is RetrainState.PUBLISHED:
            publish_attempt(draft, retrain, command.coverage)
