"""From a closed round to the commit that records it."""

import dataclasses
from dataclasses import dataclass
from typing import Any

from msgspec import UNSET
from msgspec.structs import replace

from detnewton.errors import MissingClassError
from detnewton.formats.codec import FORMAT_VERSION, compute_digest, encode_value
from detnewton.formats.reports import MAX_LISTED_SHARD_COUNT, Outcome, RetrainState, RoundSummary
from detnewton.formats.settings import RetrainSpec
from detnewton.id_optimizer.result import describe_field_fits
from detnewton.id_optimizer.sums import IdSums
from detnewton.id_optimizer.vectors import Vectors
from detnewton.model import ENCODED_FORMAT_VERSION, MODEL_FORMAT_VERSION, Model
from detnewton.optimizer.model_builder import build_model, convert_scalar
from detnewton.optimizer.responses import RoundInputs, get_part_key
from detnewton.optimizer.update import Update
from detnewton.training.retrain.conventions import check_integer_ranges, describe_conventions
from detnewton.training.retrain.coverage import Coverage
from detnewton.training.retrain.instructions import Commit
from detnewton.training.retrain.optimizers import add_id_coefficients
from detnewton.training.retrain.records import Checkpoint, Parent, RoundRecord
from detnewton.training.retrain.round import Round
from detnewton.training.retrain.split_reports import build_split_reports
from detnewton.training.scheduler.readers import Readers
from detnewton.training.scheduler.split_table import SplitTable
from detnewton.validation.baseline import Baseline
from detnewton.validation.snapshot_checks import validate_round
from detnewton.validation.totals import SnapshotTotals, SplitReport, sum_snapshots


def _remove_snapshot_sums(inputs: RoundInputs) -> RoundInputs:
    """The step does not depend on them, and in a model's first window they are most of a contribution."""
    responses = [
        replace(item, contribution=replace(item.contribution, snapshot_sums=None)) for item in inputs.responses
    ]
    return replace(inputs, responses=responses)


@dataclass(frozen=True)
class CommitDraft:
    """A commit whose record is not encoded yet. That has every contribution, and the next request does not need it."""

    record: RoundRecord
    blobs: dict[str, bytes]
    """The other new blobs, by digest."""
    reference_digest: str | None
    parent: Checkpoint
    baseline: Baseline | None
    """Set in the round in which the model converges."""
    id_sums: IdSums | None
    vectors: Vectors
    """Those that no earlier round has stored."""

    def set_version(self, version: int) -> "CommitDraft":
        """Return a copy with that number. Nothing else in a commit depends on it."""
        model, summary = replace(self.record.model, version=version), replace(self.record.summary, version=version)
        return dataclasses.replace(self, record=replace(self.record, model=model, summary=summary))

    def encode_record(self, stores_vectors: bool = True) -> Commit:
        record, vectors, vector_digests = self.record, dict(self.vectors), self.parent.list_vector_digests()
        if not stores_vectors:
            vectors, vector_digests = {}, []
        elif self.id_sums:
            sums_digest = compute_digest(sums_blob := encode_value(self.id_sums))
            record, vectors[sums_digest] = replace(record, id_sums_digest=sums_digest), sums_blob
        blob = encode_value(record)
        blobs = {(digest := compute_digest(blob)): blob, **self.blobs}
        references = filter(None, (self.parent.optimizer.reference_digest, self.reference_digest))
        inputs = record.spec_digest, record.parent_checkpoint_digest, *self.parent.table_digests
        return Commit(
            model=record.model,
            summary=record.summary,
            outcome=record.outcome,
            blobs=blobs | vectors,
            record_digest=digest,
            checkpoint_digest=record.checkpoint_digest,
            reference_digest=self.reference_digest,
            dependency_digests=sorted({*blobs, *inputs, *references}),
            baseline=self.baseline.encode_blob() if self.baseline else None,
            is_checkpoint=bool(record.id_step) and record.outcome is None,
            coefficient_digest=record.model.ids.sha256 if record.model.ids else None,
            vector_digests=tuple(sorted({*vectors, *vector_digests})),
        )


@dataclass(frozen=True, kw_only=True)
class ClosedRound:
    round: Round
    inputs: RoundInputs
    table: SplitTable
    coverage: Coverage
    split_errors: dict[int, str]
    shard_errors: dict[str, str]
    worker_count: int
    readers: Readers
    responsive_sites: frozenset[str]
    content_keys: list[str]
    newest_content: str
    summary_fields: dict[str, Any]
    """Those of the `RoundSummary` that describe the round's course, and not its result."""

    def build_commit(self, spec: RetrainSpec, version: int, published: Model | None) -> tuple[CommitDraft, Parent]:
        """`published` is this retrain's model if the round is its renewal.

        Raise `InputError` as `apply_round` and `check_integer_ranges` do, and `UnfitSnapshotsError` as
        `validate_round`.
        """
        parent, collector = self.round.parent, self.round.collector
        id_sums = collector.add_up_id_sums()
        try:
            update, ids, id_step, added_vectors = self.round.optimizer.apply_round(
                self.inputs, id_sums, collector.thread_count
            )
        except MissingClassError as error:
            if cause := next(iter(self.shard_errors.values()), None):
                raise MissingClassError(f"{error}, apart from the missing data: {cause}") from error
            raise
        # An earlier round's moments may lack the splits that widen a column's range.
        if (update.gap_bound is not None or update.failure is not None) and (moments := update.state.moments):
            names, encoding = update.state.feature_names, self.round.draft.encoding
            check_integer_ranges(self.table, self.round.is_included, names, encoding, moments)
        table_blobs = [table.encode_blob() for table in self.table.tables]
        checkpoint = replace(
            self.round.draft,
            format_version=FORMAT_VERSION,  # The draft has that of the parent checkpoint.
            optimizer=update.state,
            ids=ids,
            table_digests=[digest for digest, _ in table_blobs],
            split_errors=self.split_errors,
            worker_count=self.worker_count,
        )
        available_vectors = {**parent.vectors, **added_vectors}
        vectors = {digest: available_vectors[digest] for digest in checkpoint.list_vector_digests()}
        if published is None:
            model = replace(
                self._build_model(update, version),
                suspended_sites=list(spec.suspended_sites) or UNSET,
                table_version=spec.table_version or UNSET,
            )
            checkpoint, outcome = self._decide_outcome(update, checkpoint, id_sums, vectors)
            if ids and outcome:
                model = add_id_coefficients(model, ids, vectors)
        else:
            model, outcome = replace(published, version=version), None
        reference_digest, checkpoint_blob = update.state.reference_digest, encode_value(checkpoint)
        reference_blob = (update.reference_blob or parent.reference_blob) if reference_digest else None
        checkpoint_digest = compute_digest(checkpoint_blob)
        result = Parent(
            checkpoint, checkpoint_blob, checkpoint_digest, update.reference, reference_blob, vectors, dict(table_blobs)
        )
        spec_blob = encode_value(spec)
        record = RoundRecord(
            spec_digest=compute_digest(spec_blob),
            parent_checkpoint_digest=parent.checkpoint_digest,
            checkpoint_digest=result.checkpoint_digest,
            request=self.round.recorded_request,
            inputs=_remove_snapshot_sums(self.inputs),
            response_tags=[collector.tags[get_part_key(response)] for response in self.inputs.responses],
            step=update.step,
            model=model,
            summary=self._build_summary(update, version),
            outcome=outcome,
            id_step=id_step,
        )
        blobs = {result.checkpoint_digest: checkpoint_blob, **dict(table_blobs)}
        if reference_digest and update.reference_blob:
            blobs[reference_digest] = update.reference_blob
        if model.ids:
            blobs[model.ids.sha256] = bytes(model.ids.get_table().content)
        new_vectors = {digest: blob for digest, blob in vectors.items() if digest not in parent.vectors}
        if is_first := parent.checkpoint.optimizer.round_count == 0:
            new_vectors.update(parent.vectors)
        if is_first or published is not None:  # The log retains a round's inputs only between these two.
            blobs |= {record.spec_digest: spec_blob, parent.checkpoint_digest: parent.checkpoint_blob}
            blobs |= parent.table_blobs
            if parent.reference_blob:
                blobs[compute_digest(parent.reference_blob)] = parent.reference_blob
        baseline = checkpoint.review.baseline if checkpoint.review and outcome and model.converged else None
        return CommitDraft(record, blobs, reference_digest, parent.checkpoint, baseline, id_sums, new_vectors), result

    def _decide_outcome(
        self, update: Update, checkpoint: Checkpoint, id_sums: IdSums | None, vectors: dict[str, bytes]
    ) -> tuple[Checkpoint, Outcome | None]:
        assert checkpoint.review is not None
        field_fits = None
        if checkpoint.ids and id_sums and update.gap_bound is not None:
            field_fits = describe_field_fits(checkpoint.ids, vectors, id_sums.field_sums)
        review, violations, report, evaluation = validate_round(
            checkpoint.review.update_content(self.content_keys, self.newest_content),
            self.round.state,
            self.inputs.responses,
            update,
            self._sum_snapshots,
            field_fits,
        )
        checkpoint = replace(checkpoint, review=review)
        state, reason = RetrainState.PUBLISHED, f"converged in {update.state.round_count} rounds"
        if update.gap_bound is None:
            if update.failure is None:
                return checkpoint, None
            state, reason = RetrainState.FAILED, update.failure
        elif violations:
            state, reason = RetrainState.REJECTED, "; ".join(violations)
        outcome = Outcome(
            state=state, reason=reason, gate=report, shard_errors=self.shard_errors, served_evaluation=evaluation
        )
        return checkpoint, outcome

    def _sum_snapshots(self) -> dict[int, SnapshotTotals]:
        """Only a snapshot that is judged needs its sites, which take a pass over its splits to find."""
        query, is_included, reports = self.round.state.snapshot_query, self.round.is_included, []
        judged_ages = {0, *query.score_ages, *query.column_ages} if query else {0}
        for age, (table, mask) in enumerate(self.table.divide_by_snapshot(is_included)):
            if age in judged_ages:
                reports += build_split_reports(self.readers, age, is_included)
            else:
                summary = table.sum_summaries(mask)
                reports.append(SplitReport(age, frozenset(), 0.0, summary))
        return sum_snapshots(reports, self.responsive_sites)

    def _build_model(self, update: Update, version: int) -> Model:
        checkpoint, table = self.round.parent.checkpoint, self.table
        is_included = self.round.is_included
        return build_model(
            update,
            checkpoint.feature_names,
            version=version,
            snapshot=checkpoint.snapshots[0],
            older_snapshots=checkpoint.snapshots[1:],
            coverage=self.coverage.compute_share(is_included),
            missing_shards=list(table.group_by_name(~is_included)),
            retrain_id=checkpoint.retrain_id,
            row_count=self.inputs.row_count,
            encoding=checkpoint.encoding,
            **describe_conventions(table, is_included),
            format_version=ENCODED_FORMAT_VERSION if checkpoint.encoding else MODEL_FORMAT_VERSION,
        )

    def _build_summary(self, update: Update, version: int) -> RoundSummary:
        collector, table, plan = self.round.collector, self.table, self.round.state.plan
        is_covered, tag = self.round.is_included & ~table.build_mask(self.inputs.absent_splits), collector.request.tag
        is_absent = table.find_shards(~is_covered)
        shards, absent_shards = (table.list_shard_names(m, MAX_LISTED_SHARD_COUNT) for m in (~is_absent, is_absent))
        return RoundSummary(
            version=version,
            retrain_id=tag.retrain_id,
            round_number=tag.round_number,
            epoch=tag.epoch,
            kind=plan.kind,
            uses_reference=collector.request.reference_digest is not None,
            reason=plan.reason,
            shards=shards,
            absent_shards=absent_shards,
            unlisted_shard_count=int(table.name_counts[~is_absent].sum()) - len(shards),
            unlisted_absent_count=int(table.name_counts[is_absent].sum()) - len(absent_shards),
            coverage=self.coverage.compute_share(is_covered),
            loss=convert_scalar(update.loss),
            gap_estimate=convert_scalar(update.gap_estimate),
            weights=update.weights,
            contribution_bytes=collector.byte_count,
            worker_count=len({response.contribution.worker for response in self.inputs.responses}),
            reopen_count=self.round.reopen_count,
            **self.summary_fields,
        )
