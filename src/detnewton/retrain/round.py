"""One round at the leader, from its request to the commit that records it."""

import heapq
from collections import Counter, defaultdict
from typing import Self

import msgspec
import numpy as np

from detnewton.errors import DetnewtonError
from detnewton.formats.codec import FORMAT_VERSION, compute_digest, encode_value
from detnewton.formats.reports import RoundSummary
from detnewton.formats.settings import RetrainSpec
from detnewton.retrain.collector import Collector
from detnewton.retrain.coverage import compute_table_coverage
from detnewton.retrain.instructions import Commit
from detnewton.retrain.messages import Contribution, Rejection, RejectionReason, Submission, get_arrays
from detnewton.retrain.optimizer.anchors import apply_exclusion
from detnewton.retrain.optimizer.checkpoint import Checkpoint
from detnewton.retrain.optimizer.initialization import compute_column_ranges
from detnewton.retrain.optimizer.request import build_request, build_task
from detnewton.retrain.optimizer.update import Update
from detnewton.retrain.records import RoundInputs, RoundRecord, combine_round, decode_stored
from detnewton.retrain.roster import Roster
from detnewton.retrain.task import Reference

_SLOWEST_SHARD_COUNT = 3


class Parent(msgspec.Struct, frozen=True, eq=False):
    """The committed state that a round starts from, both encoded and decoded."""

    checkpoint: Checkpoint
    checkpoint_blob: bytes
    reference: Reference | None
    reference_blob: bytes | None

    @classmethod
    def load(cls, checkpoint_blob: bytes, reference_blob: bytes | None) -> Self:
        """`reference_blob` is ignored if the checkpoint names no reference."""
        checkpoint = decode_stored(checkpoint_blob, Checkpoint)
        if checkpoint.reference_digest is None:
            return cls(checkpoint, checkpoint_blob, None, None)
        if reference_blob is None or compute_digest(reference_blob) != checkpoint.reference_digest:
            raise DetnewtonError(f"the checkpoint's reference {checkpoint.reference_digest} is missing or corrupt")
        return cls(checkpoint, checkpoint_blob, decode_stored(reference_blob, Reference), reference_blob)


class Round:
    def __init__(self, parent: Parent, roster: Roster, excluded_shards: list[str], epoch: int, now: float) -> None:
        opening = apply_exclusion(parent.checkpoint, excluded_shards)
        task = build_task(opening, parent.reference)
        self.plan = opening.plan
        self.collector = Collector(build_request(opening, task, epoch), task, excluded_shards)
        self.is_reported = roster.build_mask([])
        self._parent = parent
        self._roster = roster
        self._excluded_shards = excluded_shards
        self._start_time = now
        self._response_seconds: dict[str, float] = {}
        self._closed: tuple[RoundInputs, dict[str, float], dict[str, int]] | None = None

    def add_submission(self, submission: Submission, now: float) -> list[Rejection]:
        accepted_count = len(self.collector.submissions)
        weight_sums = [self._get_announced_weight(item) for item in submission.contributions]
        rejections = self.collector.add_submission(submission, weight_sums)
        for accepted in self.collector.submissions[accepted_count:]:
            for item in accepted.contributions:
                self.is_reported[self._roster.indices[item.shard]] = True
                self._response_seconds[item.shard] = now - self._start_time
        return rejections

    def close(self, quorum_time: float, rejection_counts: Counter[str], now: float) -> None:
        """Fix the round's inputs. Nothing that `build_commit` reads changes afterwards."""
        self.collector.is_closed = True
        inputs = RoundInputs(
            excluded_shards=self._excluded_shards,
            request=self.collector.request,
            submissions=self.collector.submissions,
            shards=list(self._roster.shards),
            column_ranges=self._merge_column_ranges(),
        )
        timings = {"quorum": quorum_time - self._start_time, "gather": now - self._start_time}
        self._closed = inputs, timings, dict(rejection_counts)

    def build_commit(self, spec: RetrainSpec, version: int) -> tuple[Commit, Parent]:
        assert self._closed is not None
        parent, inputs = self._parent, self._closed[0]
        update, model, outcome = combine_round(parent.checkpoint, parent.reference, inputs, version)
        reference_blob = parent.reference_blob if update.reference else None
        if update.reference and update.reference is not parent.reference:
            reference_blob = encode_value(update.reference)
        result = Parent(update.checkpoint, encode_value(update.checkpoint), update.reference, reference_blob)
        spec_blob = encode_value(spec)
        record = RoundRecord(
            format_version=FORMAT_VERSION,
            spec_digest=compute_digest(spec_blob),
            parent_checkpoint_digest=compute_digest(parent.checkpoint_blob),
            checkpoint_digest=compute_digest(result.checkpoint_blob),
            inputs=inputs,
            origin=update.point.coordinates,
            step=update.step,
            model=model,
            summary=self._build_summary(update, version),
            outcome=outcome,
        )
        record_blob = encode_value(record)
        record_digest, reference_digest = compute_digest(record_blob), update.checkpoint.reference_digest
        blobs = {record_digest: record_blob, record.checkpoint_digest: result.checkpoint_blob}
        if reference_digest and reference_blob and reference_digest != parent.checkpoint.reference_digest:
            blobs[reference_digest] = reference_blob
        if parent.checkpoint.round_count == 0:
            blobs |= {record.spec_digest: spec_blob, record.parent_checkpoint_digest: parent.checkpoint_blob}
        inherited = (record.spec_digest, record.parent_checkpoint_digest, parent.checkpoint.reference_digest)
        commit = Commit(
            model=model,
            summary=record.summary,
            outcome=outcome,
            blobs=blobs,
            record_digest=record_digest,
            checkpoint_digest=record.checkpoint_digest,
            reference_digest=reference_digest,
            dependency_digests=sorted({*blobs, *filter(None, inherited)}),
        )
        return commit, result

    def _get_announced_weight(self, item: Contribution) -> float | RejectionReason:
        if item.shard not in self._roster.indices:
            return RejectionReason.UNKNOWN_SHARD
        if not self._roster.has_announced(item.shard, item.worker):
            return RejectionReason.NOT_ANNOUNCED
        return self._roster.shards[self._roster.indices[item.shard]].training_weight_sum

    def _merge_column_ranges(self) -> np.ndarray:
        """Include the shards that announced themselves after the parent checkpoint."""
        checkpoint = self._parent.checkpoint
        ranges = checkpoint.column_ranges
        for info in checkpoint.shards:
            summary = self._roster.summaries.get(info.shard) if info.click_weight_sum is None else None
            if summary is not None and summary.training_weight_sum > 0:
                order = np.argsort(summary.feature_names)
                shard_ranges = compute_column_ranges(checkpoint.basis, summary.minima[order], summary.maxima[order])
                ranges = np.maximum(ranges, shard_ranges)
        return ranges

    def _build_summary(self, update: Update, version: int) -> RoundSummary:
        assert self._closed is not None
        inputs, timings, rejection_counts = self._closed
        checkpoint, tag, seconds = update.checkpoint, inputs.request.tag, self._response_seconds
        shards_by_site = defaultdict(list)
        for info in inputs.shards:
            if info.shard in seconds:
                shards_by_site[info.site].append(info.shard)
        byte_count = sum(
            array.nbytes for batch in inputs.submissions for item in batch.contributions for array in get_arrays(item)
        )
        return RoundSummary(
            version=version,
            retrain_id=tag.retrain_id,
            round_number=tag.round_number,
            epoch=tag.epoch,
            kind=self.plan.kind,
            uses_reference=inputs.request.reference_digest is not None,
            reason=self.plan.reason,
            shards=sorted(seconds),
            absent_shards=[info.shard for info in inputs.shards if info.shard not in seconds],
            coverage=compute_table_coverage(inputs.shards, set(seconds)),
            loss=update.point.loss,
            gap_estimate=checkpoint.gap_bound or (checkpoint.gap_estimates[-1] if checkpoint.gap_estimates else None),
            weights=update.weights,
            rejections=rejection_counts,
            contribution_bytes=byte_count + sum(b.hessian.nbytes for b in inputs.submissions if b.hessian is not None),
            timings=timings,
            slowest_shards={
                shard: seconds[shard]
                for shards in shards_by_site.values()
                for shard in heapq.nlargest(_SLOWEST_SHARD_COUNT, shards, key=seconds.__getitem__)
            },
        )
