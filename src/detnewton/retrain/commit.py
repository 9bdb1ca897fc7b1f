"""From a closed round to the commit that records it."""

from dataclasses import dataclass
from functools import cached_property

from msgspec.structs import replace

from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.reports import Outcome, RetrainState, RoundSummary
from detnewton.formats.settings import RetrainSpec
from detnewton.model import ENCODED_FORMAT_VERSION, MODEL_FORMAT_VERSION, Model
from detnewton.optimizer.model_builder import build_model, convert_scalar
from detnewton.optimizer.responses import RoundInputs
from detnewton.optimizer.update import Update, apply_round
from detnewton.retrain.coverage import Coverage
from detnewton.retrain.instructions import Commit
from detnewton.retrain.records import Checkpoint, Parent, RoundRecord
from detnewton.retrain.round import Round
from detnewton.retrain.split_table import SplitTable
from detnewton.verdicts.judge import judge_round
from detnewton.verdicts.totals import SnapshotTotals, SplitReport, sum_snapshots


class FrozenTable:
    """A copy of the split table that a thread may read. Rounds share it while the table does not change."""

    def __init__(self, table: SplitTable) -> None:
        self.table = table.create_copy()

    @cached_property
    def blob(self) -> bytes:
        return self.table.encode_blob()

    @cached_property
    def coverage(self) -> Coverage:
        return Coverage(self.table)


@dataclass(frozen=True, kw_only=True)
class ClosedRound:
    """Nothing that it refers to changes any more."""

    round: Round
    inputs: RoundInputs
    frozen: FrozenTable
    split_errors: dict[int, str]
    shard_errors: dict[str, str]
    worker_count: int
    has_shared_files: bool
    timings: dict[str, float]
    rejection_counts: dict[str, int]
    read_byte_counts: dict[str, int]

    def build_commit(self, spec: RetrainSpec, version: int, published: Model | None) -> tuple[Commit, Parent]:
        """`published` is this retrain's model if the round is its renewal. Raise InputError as `apply_round` does."""
        parent, collector = self.round.parent, self.round.collector
        update = apply_round(self.round.state, parent.reference, self.inputs)
        checkpoint = replace(
            parent.checkpoint,
            optimizer=update.state,
            split_table=self.frozen.blob,
            included_splits=self.round.included_splits,
            split_errors=self.split_errors,
            worker_count=self.worker_count,
        )
        if published is None:
            model = self._build_model(update, version)
            checkpoint, outcome = self._decide_outcome(update, checkpoint)
        else:
            model, outcome = replace(published, version=version), None
        reference_digest, checkpoint_blob = update.state.reference_digest, encode_value(checkpoint)
        reference_blob = (update.reference_blob or parent.reference_blob) if reference_digest else None
        result = Parent(checkpoint, checkpoint_blob, compute_digest(checkpoint_blob), update.reference, reference_blob)
        spec_blob = encode_value(spec)
        record = RoundRecord(
            spec_digest=compute_digest(spec_blob),
            parent_checkpoint_digest=parent.checkpoint_digest,
            checkpoint_digest=result.checkpoint_digest,
            request=collector.request,
            inputs=self.inputs,
            response_tags=collector.response_tags,
            step=update.step,
            model=model,
            summary=self._build_summary(update, version),
            outcome=outcome,
        )
        record_blob = encode_value(record)
        record_digest = compute_digest(record_blob)
        blobs = {record_digest: record_blob, result.checkpoint_digest: checkpoint_blob}
        if reference_digest and update.reference_blob:
            blobs[reference_digest] = update.reference_blob
        if parent.checkpoint.optimizer.round_count == 0:
            blobs |= {record.spec_digest: spec_blob, parent.checkpoint_digest: parent.checkpoint_blob}
        references = filter(None, (parent.checkpoint.optimizer.reference_digest, reference_digest))
        commit = Commit(
            model=model,
            summary=record.summary,
            outcome=outcome,
            blobs=blobs,
            record_digest=record_digest,
            checkpoint_digest=result.checkpoint_digest,
            reference_digest=reference_digest,
            dependency_digests=sorted({*blobs, record.spec_digest, parent.checkpoint_digest, *references}),
        )
        return commit, result

    def _decide_outcome(self, update: Update, checkpoint: Checkpoint) -> tuple[Checkpoint, Outcome | None]:
        assert checkpoint.review is not None
        review, violations, report = judge_round(
            checkpoint.review, self.round.state, self.inputs.responses, update, self._sum_snapshots
        )
        checkpoint = replace(checkpoint, review=review)
        if update.gap_bound is None:
            if update.failure is None:
                return checkpoint, None
            return checkpoint, Outcome(state=RetrainState.FAILED, reason=update.failure, shard_errors=self.shard_errors)
        state, reason = RetrainState.PUBLISHED, f"converged in {update.state.round_count} rounds"
        if violations:
            state, reason = RetrainState.REJECTED, "; ".join(violations)
        outcome = Outcome(state=state, reason=reason, gate=report, shard_errors=self.shard_errors)
        return checkpoint, outcome

    def _sum_snapshots(self) -> dict[int, SnapshotTotals]:
        table, included = self.frozen.table, set(self.round.included_splits)
        reports = (
            SplitReport(
                item.split.file.age, item.site, item.split.byte_count, item.summary if index in included else None
            )
            for index, item in enumerate(table.records)
            if item.split and not item.is_retired
        )
        return sum_snapshots(reports, self.has_shared_files)

    def _build_model(self, update: Update, version: int) -> Model:
        checkpoint, table = self.round.parent.checkpoint, self.frozen.table
        is_included = table.build_mask(self.round.included_splits)
        return build_model(
            update,
            checkpoint.feature_names,
            version=version,
            snapshot=checkpoint.snapshots[0],
            older_snapshots=checkpoint.snapshots[1:],
            coverage=self.frozen.coverage.compute_share(is_included),
            missing_shards=list(table.group_by_name(table.columns.is_active & ~is_included)),
            retrain_id=checkpoint.retrain_id,
            row_count=self.inputs.row_count,
            encoding=checkpoint.encoding,
            format_version=ENCODED_FORMAT_VERSION if checkpoint.encoding else MODEL_FORMAT_VERSION,
        )

    def _build_summary(self, update: Update, version: int) -> RoundSummary:
        collector, table, plan = self.round.collector, self.frozen.table, self.round.state.plan
        is_covered, tag = table.build_mask(collector.covered_splits), collector.request.tag
        is_absent = table.find_shards(table.columns.is_active & ~is_covered)
        return RoundSummary(
            version=version,
            retrain_id=tag.retrain_id,
            round_number=tag.round_number,
            epoch=tag.epoch,
            kind=plan.kind,
            uses_reference=collector.request.reference_digest is not None,
            reason=plan.reason,
            shards=table.get_shard_names(~is_absent),
            absent_shards=table.get_shard_names(is_absent),
            coverage=self.frozen.coverage.compute_share(is_covered),
            loss=convert_scalar(update.loss),
            gap_estimate=convert_scalar(update.gap_estimate),
            weights=update.weights,
            rejections=self.rejection_counts,
            contribution_bytes=collector.byte_count,
            timings=self.timings,
            slowest_shards=self.round.find_slowest_workers(),
            worker_count=len(self.inputs.responses),
            read_byte_counts=self.read_byte_counts,
            moved_split_count=self.round.moved_split_count,
            moves=self.round.moves,
            reopen_count=self.round.reopen_count,
        )
