"""Finds a retrain by any id that it has had: in the control state, or once it has expired, in the version log."""

from msgspec import UNSET
from msgspec.structs import replace

from detnewton.api import ErrorCode, RoundOverview
from detnewton.control.commands import TrainedVersion
from detnewton.control.errors import ApiError
from detnewton.control.publication import mark_published
from detnewton.control.state import (
    Attempt,
    ClusterState,
    FileSet,
    LogicalTime,
    Origin,
    Retrain,
    SnapshotId,
    TrainingRequest,
)
from detnewton.formats.reports import Outcome, RetrainState, RoundSummary
from detnewton.formats.settings import TrainingSettings
from detnewton.legacy.publications import get_stated_sampling
from detnewton.nodes.coordinator.reporting.versions import read_trained_entry
from detnewton.storage.log.entry import Entry
from detnewton.storage.log.version_log import VersionLog


async def find_retrain(state: ClusterState, log: VersionLog, retrain_id: str) -> Retrain:
    """An expired retrain has only its last round, and default settings. The head of `log` must be confirmed."""
    resolved_id = state.aliases.get(retrain_id, retrain_id)
    current_id = state.aliases.get(resolved_id, resolved_id)
    if current_id in state.retrains:
        return state.retrains[current_id]
    # The log has the outcome of an imported retrain under the id that it had before the upgrade.
    former_ids = [alias for alias, target in state.aliases.items() if target == current_id]
    for key in dict.fromkeys([current_id, resolved_id, retrain_id, *former_ids]):
        if (entry := await log.read_outcome(key, is_head_current=True)) and entry.outcome:
            return await _rebuild_retrain(log, entry)
    raise ApiError(ErrorCode.NOT_FOUND, f"retrain {retrain_id!r} does not exist")


async def _rebuild_retrain(log: VersionLog, entry: Entry) -> Retrain:
    model, summary, outcome = entry.decode_model(), entry.decode_summary(), entry.outcome
    assert outcome is not None
    attempt = Attempt(
        number=1,
        origin=Origin.REQUEST,
        submitted_at=entry.committed_at,
        finished_at=entry.committed_at,
        state=outcome.state,
        reason=outcome.reason,
        rounds=[summarize_round(summary, entry.committed_at)] if summary else [],
        version=entry.version,
        is_input_error=outcome.is_input_error,
        gate=outcome.gate,
        served_evaluation=outcome.served_evaluation,
        shard_errors=outcome.shard_errors,
        files=FileSet(snapshot_key="", digest="", suspended_sites=tuple(model.suspended_sites or ())),
    )
    is_withheld = outcome.state in (RetrainState.REJECTED, RetrainState.CANDIDATE)
    if is_withheld and (version := await log.read_republished_version(entry.version)):
        attempt = mark_published(attempt, version)
    request = TrainingRequest(snapshot=SnapshotId(model.snapshot), settings=TrainingSettings(), model=entry.model_name)
    request = replace(request, publish=not entry.is_candidate)
    return Retrain(id=entry.retrain_id, request=request, attempt=attempt, requested_at=0.0, request_revision=0)


async def read_converged_entry(log: VersionLog, version: int) -> Entry:
    """A renewal stands for the publication before it, which has the same model and the outcome."""
    entry = await log.read_version(version)
    if entry is None:
        raise ApiError(ErrorCode.NOT_FOUND, f"version {version} does not exist")
    if not entry.decode_model().converged:
        raise ApiError(ErrorCode.CONFLICT, f"version {version} has not converged; choose a retrain's last version")
    if entry.is_renewal:
        return await read_converged_entry(log, entry.get_state(entry.model_name).published_version)
    return entry


async def read_trained_version(log: VersionLog, entry: Entry) -> TrainedVersion:
    """Describe the round that computed the converged model of `entry`."""
    while (entry := await read_trained_entry(log, entry)).is_renewal:
        entry = await read_converged_entry(log, entry.version)
    model = entry.decode_model()
    return TrainedVersion(
        version=entry.source_version or entry.version,  # A backup may have skipped the source.
        model=entry.model_name,
        retrain_id=entry.retrain_id,
        snapshot=model.snapshot,
        state=entry.outcome.state if entry.outcome else RetrainState.PUBLISHED,
        label=model.label,
        coverage=model.coverage,
        sampling=get_stated_sampling(model, entry.format_version),
        snapshot_id=_get_snapshot_id(model.snapshot, entry.outcome),
        pattern=(entry.outcome and entry.outcome.snapshot_pattern) or "",
        snapshot_key=(entry.outcome and entry.outcome.snapshot_key) or "",
        suspended_sites=tuple(model.suspended_sites or ()),
    )


def _get_snapshot_id(name: str, outcome: Outcome | None) -> SnapshotId | None:
    if outcome is None or outcome.logical_time is UNSET:
        return None
    return SnapshotId(name, LogicalTime(*outcome.logical_time) if outcome.logical_time else None)


def summarize_round(summary: RoundSummary, committed_at: float) -> RoundOverview:
    slowest = max(summary.slowest_shards.items(), key=lambda item: item[1], default=(None, None))
    return RoundOverview(
        version=summary.version,
        round_number=summary.round_number,
        kind=summary.kind,
        uses_reference=summary.uses_reference,
        shard_count=len(summary.shards) + summary.unlisted_shard_count,
        absent_shard_count=len(summary.absent_shards) + summary.unlisted_absent_count,
        coverage=summary.coverage,
        loss=summary.loss,
        gap_estimate=summary.gap_estimate,
        weights=summary.weights,
        rejections=summary.rejections,
        contribution_bytes=summary.contribution_bytes,
        timings=summary.timings,
        committed_at=committed_at,
        worker_count=summary.worker_count,
        moved_split_count=summary.moved_split_count,
        slowest_worker=slowest[0],
        slowest_worker_seconds=slowest[1],
    )
